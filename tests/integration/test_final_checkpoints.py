"""The ends of a client or a cluster with checkpoint=url, and the process that writes in place of a client."""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
import pytest
from click.testing import CliRunner
from jupyter_client.manager import start_new_kernel

import reorder as ro
from reorder.cli.admin import stop_cluster
from reorder.cli.checkpoint_standby import finish_checkpoints
from reorder.coordinator.admin import request_shutdown
from reorder.deploy.checkpointing import final_writers
from reorder.driver.frontend.session import notify_shutdown
from reorder.files.checkpoints import final_writes
from reorder.files.object_store.block_store import open_block_store
from reorder.notebook.variable_files import VariableDirectory
from reorder.primitives.block_store import BlockStore
from tests.checkpoint_support import read_saved_arrays
from tests.faults.checkpoint_histories import runner
from tests.integration.test_automatic_checkpoints import (
    connect_to_new_cluster,
    list_latest_names,
    run_down_command,
    start_cluster,
)
from tests.support import wait_until

pytestmark = pytest.mark.long

PUBLICATIONS = """
x = (ro.arange(9, chunks=3) * 2).persist()
client.publish("first", x)
client.publish("second", (x + 1).persist())
"""
CLIENT_PROGRAM = f"import os, signal, sys, reorder as ro\nclient = ro.connect(sys.argv[1]){PUBLICATIONS}"


@contextmanager
def suspend_standby(cluster):
    (process := cluster._standby_writer._process).send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("is_store_broken", [False, True])
def test_script_that_exits_without_close_writes_or_fails(tmp_path, is_store_broken):
    damage = "os.rename(sys.argv[2], sys.argv[2] + '.old'); open(sys.argv[2], 'w').close()"
    with start_cluster(url := tmp_path / "store") as cluster, suspend_standby(cluster):
        program = CLIENT_PROGRAM + (damage if is_store_broken else "")
        command = [sys.executable, "-c", program, cluster.address, url]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if is_store_broken:
            assert result.returncode == 1
            assert "ClusterError: the published names were not written" in result.stderr
            url.unlink()
            url.with_suffix(".old").rename(url)
        else:
            assert (result.returncode, result.stderr) == (0, "")
            assert list_latest_names(url) == ["first", "second"]
    assert list_latest_names(url) == ["first", "second"]


def test_exit_after_a_publish_that_the_wall_time_has_ended_is_no_failure(tmp_path):
    program = """
import sys, time, reorder as ro
from reorder.driver.frontend.session import Session
from reorder.xarray import automatic_checkpoints

def publish_and_end_jobs(session, *arguments):
    publish(session, *arguments)
    cluster.kill_node(0)
    while session.channel.view.members:
        time.sleep(0.01)

automatic_checkpoints.find_write_deadline = lambda *_: 0.0
cluster = ro.LocalCluster(1, "256MiB", executors_per_node=1, checkpoint=sys.argv[1])
client = ro.connect(cluster)
client.publish("x", ro.zeros(1))
publish, Session.publish = Session.publish, publish_and_end_jobs
try:
    client.publish("x", ro.random.default_rng(0).random(1000).persist())
except ro.NodeLostError:
    print("raised")
"""
    result = subprocess.run(
        [sys.executable, "-c", program, tmp_path], capture_output=True, text=True, check=False
    )
    assert (result.returncode, result.stdout) == (0, "raised\n"), result.stderr


def test_thread_that_outlives_the_main_thread_writes_checkpoints(tmp_path):
    program = (
        "import os, sys, threading, reorder as ro\n"
        "client = ro.connect(sys.argv[1])\n"
        "import reorder.xarray.publishing\n"
        "def publish_late():\n"
        "    threading.main_thread().join()\n"
        "    client.publish('x', ro.arange(4).persist())\n"
        "    os._exit(0 if os.path.exists(sys.argv[2]) else 1)\n"
        "threading.Thread(target=publish_late).start()"
    )
    with start_cluster(tmp_path, nodes=1) as cluster:
        subprocess.run([sys.executable, "-c", program, cluster.address, tmp_path / "manifest-1"], check=True)


def test_restarted_kernel_resumes_the_write_that_has_outlived_it(tmp_path):
    url, fault_path = tmp_path / "store", tmp_path / "store.fault"
    cell = (
        "import reorder as ro\n"
        f"cluster = ro.LocalCluster(2, '256MiB', executors_per_node=1, checkpoint='{url}')\n"
        "client = ro.connect(cluster)\n"
    )
    environment = runner.make_faulty_environment() | {"IPYTHONDIR": str(tmp_path)}
    manager, connection = start_new_kernel(env=environment)
    try:
        assert connection.execute_interactive(cell + PUBLICATIONS, timeout=180)["content"]["status"] == "ok"
        descendants = psutil.Process(manager.provisioner.pid).children(recursive=True)
        fault_path.write_text("blocked")
        manager.restart_kernel()
        wait_until(lambda: any(url.glob("closing/*")))
        assert list_latest_names(url) == ["first"]
    except BaseException:
        fault_path.unlink(missing_ok=True)
        raise
    finally:
        connection.stop_channels()
        manager.shutdown_kernel(now=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(final_writes._logger, "warning", lambda *_: fault_path.unlink())
        with connect_to_new_cluster(url, nodes=1) as client:
            assert int(client.get_published("second").sum()) == 81
    wait_until(lambda: all(map(runner.has_exited, descendants)))


def test_next_cluster_reports_a_failed_final_write_and_ignores_a_killed_one(tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(final_writes, "EXPIRY_SECONDS", 30)
    with (
        pytest.raises(ro.ClusterError),
        final_writes.announce_final_write(store := open_block_store(tmp_path)),
    ):
        raise ro.ClusterError("no space")
    monkeypatch.setattr(final_writes, "EXPIRY_SECONDS", 0.5)
    store.put_object("closing/killed", [b"0"])
    final_writes.wait_for_final_writes(store)
    assert "The final checkpoint of an earlier cluster has failed: no space" in caplog.text
    assert store.list_names("closing") == []


def test_standby_writes_for_a_suspended_client_which_then_continues(tmp_path):
    program = CLIENT_PROGRAM + "os.kill(os.getpid(), signal.SIGSTOP)\nassert int(x.sum()) == 72"
    with start_cluster(tmp_path, driver_timeout=3) as cluster:
        process = subprocess.Popen([sys.executable, "-c", program, cluster.address], start_new_session=True)
        try:
            wait_until(lambda: list_latest_names(tmp_path) == ["first", "second"])
            assert read_saved_arrays(tmp_path)["second"].sum() == 81
            process.send_signal(signal.SIGCONT)
            assert process.wait(120) == 0
        finally:
            process.kill()
            process.wait()


def test_final_writer_leaves_the_names_of_variables_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(VariableDirectory, "read_labels", lambda _: pytest.fail("the index was opened"))
    with start_cluster(tmp_path) as cluster, suspend_standby(cluster):
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + "os._exit(0)", cluster.address], check=True)
        with finish_checkpoints(cluster.address, 60) as message:
            assert message is None
        assert list_latest_names(tmp_path) == ["first", "second"]


@pytest.mark.parametrize("is_saved", [False, True])
def test_down_without_a_node_fails_only_if_a_name_is_unsaved(tmp_path, is_saved):
    program = CLIENT_PROGRAM + ("client.close()" if is_saved else "os._exit(0)")
    with start_cluster(tmp_path, nodes=1) as cluster, suspend_standby(cluster):
        subprocess.run([sys.executable, "-c", program, cluster.address], check=True)
        cluster.kill_node(0)
        wait_until(lambda: not cluster.get_status().members)
        result = run_down_command(cluster)
    assert result.returncode == (0 if is_saved else 1)
    assert ("lacks the last changes of the published names ['second']" in result.stderr) != is_saved


def test_close_raises_if_the_coordinators_have_stopped_before(tmp_path):
    with start_cluster(tmp_path, nodes=1) as cluster:
        client = ro.connect(cluster)
        client._checkpointer.stop_thread()  # As for a client in another process.
        cluster._standby_writer._process.kill()  # It may have last seen a cluster without a client.
        cluster.launcher.kill_servers([path.name for path in cluster.coordinator_directories])
        with pytest.raises(ro.ClusterError, match="not written: the coordinators had stopped before"):
            cluster.close()
        client.close()


def test_standby_is_restarted_and_writes_for_a_killed_owner(tmp_path):
    program = f"""
import os, signal, sys, time, reorder as ro
cluster = ro.LocalCluster(1, "256MiB", executors_per_node=1, checkpoint=sys.argv[1])
client = ro.connect(cluster){PUBLICATIONS}
sys.modules["reorder.deploy.checkpointing"].RESTART_INTERVAL = 3600
for _ in range(2):
    (process := (writer := cluster._standby_writer)._process).kill()
    while writer._process is process:
        time.sleep(0.01)
with writer._process_lock:
    print(cluster.launcher.pid, flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
"""
    result = subprocess.run(
        [sys.executable, "-c", program, tmp_path], stdout=subprocess.PIPE, timeout=180, check=False
    )
    with suppress(psutil.NoSuchProcess):
        launcher = psutil.Process(int(result.stdout))
        wait_until(lambda: runner.has_exited(launcher), 180)
    assert list_latest_names(tmp_path) == ["first", "second"]


def test_close_during_the_write_of_down_reports_no_failure(tmp_path):
    with start_cluster(tmp_path, nodes=1) as cluster, ThreadPoolExecutor() as pool:
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + "os._exit(0)", cluster.address], check=True)
        with finish_checkpoints(cluster.address, 60) as message:
            assert message is None
            del final_writers[cluster.connection.credentials.certificate]  # `down` is another process.
            closes = [pool.submit(cluster._standby_writer.close) for _ in range(2)]
            wait_until(
                lambda: (
                    "Waiting for" in (cluster.data_directory / "checkpoint-standby/process.log").read_text()
                )
            )
            request_shutdown(cluster.connection, 60)
            notify_shutdown(cluster.connection.coordinators)
        assert [item.result(180) for item in closes] == [None, None]
    assert list_latest_names(tmp_path) == ["first", "second"]
    assert not any(tmp_path.glob("closing/*"))


def test_down_on_a_host_without_the_directory_leaves_the_cluster_running(tmp_path, monkeypatch):
    """Only the requests of this process go to another directory."""
    url, local_url = tmp_path / "store", tmp_path / "local"
    with start_cluster(url, nodes=1) as cluster, suspend_standby(cluster):
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + "os._exit(0)", cluster.address], check=True)
        with monkeypatch.context() as patch:
            patch.setattr(BlockStore, "get_url", lambda store, key: f"{local_url}/{key}")
            result = CliRunner().invoke(stop_cluster, ["-c", cluster.address])
        assert "the cluster was not stopped" in str(result.exception)
        assert cluster.get_status().members
    assert list_latest_names(url) == ["first", "second"]


def test_detached_up_closes_its_output(tmp_path):
    options = [
        "--nodes=1",
        "--executors-per-node=1",
        "--memory-limit=256MiB",
        "--checkpoint",
        tmp_path / "store",
    ]
    address = ["-c", tmp_path / "connection.json"]
    try:
        subprocess.run(
            [*runner.REORDER, "up", "--detach", *options, *address],
            capture_output=True,
            timeout=120,
            check=True,
        )
    finally:
        subprocess.run([*runner.REORDER, "down", *address], check=True)


def test_restored_backup_supersedes_no_checkpoint_until_it_publishes(tmp_path, caplog):
    url, data, backup = tmp_path / "store", tmp_path / "data", tmp_path / "backup"
    for step in (1, 2):
        with connect_to_new_cluster(url, nodes=1, data_directory=data) as client:
            client.publish("x", ro.full(3, step))
            client.publish(f"step {step}", ro.full(3, step))
        if step == 1:
            subprocess.run(["cp", "-a", data, backup], check=True)
    subprocess.run(
        [*runner.REORDER, "restore", "--backup", backup, "--data-directory", tmp_path / "new"], check=True
    )
    with connect_to_new_cluster(url, nodes=1, data_directory=tmp_path / "new") as client:
        assert int(client.get_published("x")[0]) == 1
        assert "have the values of the restored backup" in caplog.text
    assert read_saved_arrays(url)["x"][0] == 2
    with connect_to_new_cluster(url, nodes=1, data_directory=tmp_path / "new") as client:
        client.publish("x", ro.full(3, 3))
    assert {name: item[0] for name, item in read_saved_arrays(url).items()} == {
        "x": 3,
        "step 1": 1,
        "step 2": 2,
    }
