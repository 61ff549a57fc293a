"""SlurmCluster and PBSCluster, on stubs of the schedulers' commands."""

import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.coordinator.admin import drain_nodes, request_shutdown
from reorder.errors import SHUTDOWN_MESSAGE
from tests.batch_support import check_run_times, get_max_startup_time, install_stub_scheduler
from tests.slurm_support import ROOT_DIRECTORY
from tests.support import wait_until

SMALL = {"cores": 1, "memory": "512MiB", "interface": "lo"}
CLUSTER_TYPES = pytest.mark.parametrize("cluster_type", [ro.SlurmCluster, ro.PBSCluster])


@pytest.fixture
def scheduler(tmp_path, monkeypatch):
    with install_stub_scheduler(tmp_path, monkeypatch) as scheduler:
        yield scheduler


@pytest.fixture
def start_cluster(scheduler):
    with ExitStack() as stack:
        yield lambda kind=ro.SlurmCluster, **options: stack.enter_context(kind(**SMALL | options))


def get_job_ids(cluster):
    return {entry.member.job_id for entry in cluster.get_status().members}


def make_array(size=1 << 20):
    return ro.arange(size, chunks=size // 16) * 2


def check_array(array):
    np.testing.assert_array_equal(np.asarray(array), np.arange(array.size) * 2)


def test_one_job_computes_and_refuses_a_durable_sync(start_cluster, scheduler, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    text = "a b'$(touch injected)%j\"#"
    cluster = start_cluster(
        n_workers=1,
        log_directory=tmp_path / text,
        shared_temp_directory=tmp_path / text,
        job_name=text,
        job_script_prologue=["export SCRATCH=$PWD/scratch"],
        local_directory="$SCRATCH/nodes",
    )
    with ro.connect(cluster) as client:
        check_array(x := make_array())
        with pytest.raises(ro.ClusterError, match=r"batch jobs end \(job_id=1\)"):
            client.sync(durable=True)
        check_array(x)
        assert 0 < cluster.get_status().members[0].member.job_end_time - time.time() <= 1800
        assert "nodes=2 serving_jobs=1" in repr(cluster)
    assert f"{tmp_path}/scratch/nodes/" in (tmp_path / text / "reorder-1.out").read_text()
    assert "'$(touch" not in cluster._repr_html_()
    cluster.close()
    wait_until(lambda: scheduler.get_states() == ["CANCELLED"])
    assert not (tmp_path / "injected").exists()
    assert not Path(cluster.address).parent.exists()


def test_client_connects_before_the_cluster_is_scaled(start_cluster):
    cluster = start_cluster()
    with ro.connect(cluster) as client:
        assert ro.connect(cluster, "deferred") is client
        assert "unattached" in repr(client)
        cluster.scale(2)
        check_array(make_array())
        assert client.mode == "deferred"
    with pytest.raises(ro.ClusterError, match="no client is connected"):
        make_array()


def test_dashboard_and_setups_are_available_before_scale(start_cluster, tmp_path):
    def fetch_state():
        with urlopen(link + "summary.json") as response:
            return json.load(response)["state"]

    def fail_in_executors(client_pid):
        assert os.getpid() == client_pid, "no license"

    cluster = start_cluster()
    with ro.connect(cluster) as client:
        link = client.dashboard_link
        client.register_setup(partial(fail_in_executors, os.getpid()))
        client.register_setup(lambda: (tmp_path / f"setup-{os.getpid()}").touch())
        assert fetch_state() == "not attached" and (tmp_path / f"setup-{os.getpid()}").exists()
        cluster.scale(2)
        with pytest.raises(AssertionError, match="no license"):
            make_array()
        assert all((tmp_path / f"setup-{pid}").exists() for pid in ro.map(lambda _: os.getpid(), range(4)))
        wait_until(lambda: fetch_state() == "idle")
        assert client.dashboard_link == link


@pytest.mark.parametrize("method_name", ["to_netcdf", "to_zarr"])
def test_write_of_numpy_data_does_not_wait_for_jobs(start_cluster, scheduler, tmp_path, method_name):
    scheduler.configure(max_running_count=0)
    cluster, dataset = start_cluster(), xr.Dataset({"a": ("x", np.arange(9.0))})
    with ro.connect(cluster) as client:
        cluster.scale(2)
        (timer := threading.Timer(30, scheduler.configure)).start()  # Ends the wait if the write blocks.
        getattr(dataset, method_name)(tmp_path / "output")
        timer.cancel()
        assert "unattached" in repr(client)
    engine = "zarr" if method_name == "to_zarr" else None
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "output", engine=engine), dataset)


def test_unattached_client_reports_a_closed_cluster(start_cluster):
    cluster = start_cluster()
    with ro.connect(cluster):
        cluster.close()
        with pytest.raises(ro.ClusterError, match=re.escape(SHUTDOWN_MESSAGE)):
            make_array()


@pytest.mark.long
def test_first_use_of_an_older_client_does_not_make_it_current(start_cluster):
    older_cluster, newer_cluster = start_cluster(), start_cluster()
    with ro.connect(older_cluster) as older_client:
        older_cluster.scale(1)
        with ro.connect(newer_cluster):
            assert older_client.get_published_names() == []
            with pytest.raises(ro.ClusterError, match=r"call cluster\.scale"):
                make_array()
        check_array(make_array())


@pytest.mark.long
def test_running_task_survives_the_joins_and_drains_of_other_jobs(start_cluster, tmp_path):
    def wait_for_file(tile, *other_tiles):
        with (tmp_path / "starts").open("a") as file:
            file.write("x")
        while not (tmp_path / "end").exists():
            time.sleep(0.05)
        return tile

    def cycle_jobs():
        try:
            wait_until(lambda: (tmp_path / "starts").exists() and (tmp_path / "starts").read_text() == "xxx")
            cluster.scale(8)
            cluster.wait_for_nodes()
            for entry in cluster.get_status().members:
                if int(entry.member.job_id) > 3:
                    drain_nodes(cluster.connection, [entry.member.node_id], timeout=120)
        finally:
            (tmp_path / "end").touch()

    cluster = start_cluster(n_workers=3)
    cluster.wait_for_nodes()
    with ro.connect(cluster, recovery_timeout=5) as client, ThreadPoolExecutor() as executor:
        x = ro.asarray(np.arange(6 << 19), chunks=1 << 19)
        operands = [x[i << 19 : (i + 3) << 19] for i in range(4)]  # Each task reads another node's blocks.
        client.sync()
        cycling = executor.submit(cycle_jobs)
        check_array(ro.map_blocks(wait_for_file, *operands, dtype=x.dtype, side_effects=True) * 2)
        cycling.result()
    assert (tmp_path / "starts").read_text() == "xxx"


@pytest.mark.long
def test_example_of_the_manual_runs(scheduler):
    source = re.search(
        r"```py\n(.*?)```", (ROOT_DIRECTORY / "docs/operations/batch.md").read_text(), re.DOTALL
    )[1]
    source = source.replace("ro.SlurmCluster(", "ro.SlurmCluster(interface='lo', ")
    assert subprocess.check_output([sys.executable, "-c", source], text=True) == "499999500000.0\n"


@CLUSTER_TYPES
@pytest.mark.long_except("PBSCluster")
def test_rejected_queued_and_failed_jobs_are_reported(start_cluster, scheduler, cluster_type):
    cluster = start_cluster(cluster_type, job_script_prologue=["echo no such module; exit 1"])
    with ro.connect(cluster), pytest.raises(ro.ClusterError, match=r"call cluster\.scale"):
        make_array()
    scheduler.configure(rejection="Invalid account")
    with pytest.raises(ro.ClusterError, match="Invalid account"):
        cluster.scale(2)
    scheduler.configure(max_running_count=0)
    cluster.scale(2)
    reason = "Resources" if cluster_type is ro.SlurmCluster else "Insufficient amount of resource: ncpus"
    wait_until(lambda: reason in cluster._repr_html_())
    with pytest.raises(TimeoutError, match=reason):
        cluster.wait_for_nodes(2, timeout=0.1)
    scheduler.configure()
    with pytest.raises(ro.ClusterError, match="no such module"):
        cluster.wait_for_nodes(2)
    assert len(scheduler.get_jobs()) == 2


@pytest.mark.long
@CLUSTER_TYPES
def test_scaling_down_drains_or_refuses(start_cluster, scheduler, cluster_type):
    cluster = start_cluster(cluster_type, memory="256MiB", worker_extra_args=["--disk-limit=1MiB"])
    cluster.scale(jobs=4)
    cluster.wait_for_nodes()
    with ro.connect(cluster.address) as client:
        x, parts = make_array(), [make_array() for _ in range(7)]
        with pytest.raises(ro.ClusterError, match="remaining 2 nodes hold"):
            cluster.scale(2)
        assert scheduler.get_states() == ["RUNNING"] * 4
        del parts
        cluster.scale(2)
        assert len(get_job_ids(cluster)) == 2
        wait_until(lambda: scheduler.get_states().count("COMPLETED") == 2)
        check_array(x)
        for job_count in (1, 0):
            with pytest.raises(ro.ClusterError, match="cannot scale down"):
                cluster.scale(job_count)
        del x
        cluster.scale(0)
        wait_until(lambda: not scheduler.count_active_jobs())
        cluster.scale(2)
        cluster.wait_for_nodes()
        check_array(make_array())
        client.sync()


@pytest.mark.long
def test_failed_job_loses_nothing_and_is_replaced(start_cluster, scheduler):
    prologue = ['[ "$SLURM_JOB_ID" != 3 ] || exit 1']  # The first replacement starts on a broken host.
    cluster = start_cluster(n_workers=4, cores=2, processes=2, memory="1GiB", job_script_prologue=prologue)
    cluster.wait_for_nodes()
    with ro.connect(cluster) as client:
        x = make_array(1 << 22)
        client.sync()
        scheduler.end_jobs([1], "NODE_FAIL", signal.SIGKILL)
        check_array(x)
        wait_until(lambda: get_job_ids(cluster) == {"2", "4"})


@pytest.mark.long
def test_commit_waits_for_a_queued_replacement(start_cluster, scheduler, capsys):
    cluster = start_cluster(n_workers=2)
    with ro.connect(cluster, recovery_timeout=5) as client:
        scheduler.configure(max_running_count=0)
        scheduler.end_jobs([1], "NODE_FAIL", signal.SIGKILL)
        wait_until(lambda: len(cluster.get_jobs()) == 3)
        threading.Timer(7, scheduler.configure).start()
        x = make_array()
        client.sync()
        check_array(x)
    assert "Waiting for job 3: PENDING (Resources)" in capsys.readouterr().err


@pytest.mark.long
def test_block_waits_for_a_queued_replacement_while_the_program_is_idle(start_cluster, scheduler):
    cluster = start_cluster(n_workers=2)
    with ro.connect(cluster, recovery_timeout=3):
        x = make_array().persist()
        scheduler.configure(max_running_count=0)
        scheduler.end_jobs([1], "NODE_FAIL", signal.SIGKILL)
        wait_until(lambda: len(cluster.get_jobs()) == 3)
        threading.Timer(5, scheduler.configure).start()
        with ro.deferred(wait=False) as job:
            x = ro.map_blocks(ro.declare_irreproducible(lambda tile: tile), x, dtype=x.dtype)
        wait_until(job.done, timeout=60)
        job.result()
        check_array(x)


@pytest.mark.long
def test_end_of_all_jobs_is_reported_by_the_next_operation(start_cluster, scheduler, caplog):
    cluster = start_cluster(n_workers=2)
    with ro.connect(cluster, recovery_timeout=1000) as client:
        x = make_array()
        client.sync()
        scheduler.end_jobs([1, 2])
        wait_until(lambda: not scheduler.count_active_jobs())
        with pytest.raises(ro.NodeLostError, match="jobs 1, 2: CANCELLED"):
            float(x.sum())
        wait_until(lambda: "CANCELLED" in caplog.text)
        assert len(scheduler.get_jobs()) == 2
        del x
        cluster.scale(2)
        cluster.wait_for_nodes()
        check_array(make_array())


@pytest.mark.long
@pytest.mark.parametrize(
    ("cluster_type", "job_count", "max_running_count"), [(ro.PBSCluster, 2, 100), (ro.SlurmCluster, 4, 4)]
)
def test_jobs_are_replaced_while_the_program_holds_the_gil(
    start_cluster, scheduler, cluster_type, job_count, max_running_count
):
    scheduler.configure(max_running_count, overtime=60)
    walltime = 40 if max_running_count > job_count else 90
    cluster = start_cluster(cluster_type, n_workers=job_count, walltime=f"00:00:{walltime}")
    cluster.wait_for_nodes()
    with ro.connect(cluster) as client:
        client.publish("x", make_array())
    ctypes.PyDLL(None).sleep(walltime + 1)
    wait_until(lambda: "RUNNING" not in scheduler.get_states()[:job_count])
    states, run_times = scheduler.get_states()[:job_count], scheduler.get_run_times()[:job_count]
    # Under a job limit, the controller cancels a job in the last twelfth of its wall time if the
    # replacements are still starting.
    is_limited = max_running_count == job_count
    assert states.count("COMPLETED") >= job_count - is_limited
    for state, run_time in zip(states, run_times, strict=True):
        assert state == "COMPLETED" or (state == "CANCELLED" and run_time > 0.9 * walltime)
    check_run_times(run_times, walltime, get_max_startup_time(cluster))
    with ro.connect(cluster) as client:
        check_array(client.get_published("x"))


@pytest.mark.long
def test_two_jobs_are_replaced_under_a_limit_of_two(start_cluster, scheduler):
    scheduler.configure(max_running_count=2, overtime=60)
    cluster = start_cluster(n_workers=2, walltime="00:01:30")
    with ro.connect(cluster) as client:
        x = make_array()
        client.sync()
        wait_until(lambda: set(scheduler.get_states()[:2]).isdisjoint(["PENDING", "RUNNING"]), timeout=180)
        check_array(x + 0)
        client.sync()
    assert scheduler.get_states()[:2] == ["CANCELLED"] * 2
    check_run_times(scheduler.get_run_times()[:2], 90, get_max_startup_time(cluster))


@pytest.mark.long
def test_adapt_grows_under_load_and_shrinks_once(start_cluster, scheduler):
    cluster = start_cluster()
    cluster.adapt(maximum_jobs=4, interval="2s", wait_count=2)
    with ro.connect(cluster) as client:
        x = make_array()
        while len(get_job_ids(cluster)) < 4:
            ro.map(time.sleep, [0.2] * 16)
        client.sync()
        wait_until(lambda: scheduler.count_active_jobs() == 2, timeout=120)
        check_array(x)
    assert sorted(scheduler.get_states()) == ["COMPLETED"] * 2 + ["RUNNING"] * 2


@pytest.mark.long
@pytest.mark.parametrize("victim", ["program", "program and controller"])
def test_jobs_end_with_a_killed_program(scheduler, victim):
    scheduler.configure(max_running_count=2)
    source = (
        f"import reorder as ro; cluster = ro.SlurmCluster(3, death_timeout=5, **{SMALL}); "
        "cluster.wait_for_nodes(2); print(cluster._controller.pid, flush=True); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", source], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as user:
        controller_pid = int(user.stdout.readline())
        if victim != "program":
            user.send_signal(signal.SIGSTOP)  # It would cancel the jobs.
            os.kill(controller_pid, signal.SIGKILL)
        user.kill()
    wait_until(lambda: not scheduler.count_active_jobs(), timeout=120)
    assert scheduler.get_states() == ["CANCELLED" if victim == "program" else "FAILED"] * 3


@pytest.mark.long
def test_wait_for_nodes_ends_although_the_table_cannot_be_written(start_cluster, scheduler, caplog):
    scheduler.configure(max_running_count=0)
    cluster = start_cluster(n_workers=2)
    blocking_path = Path(cluster.address).with_name("jobs.json.new")
    wait_until(lambda: not subprocess.run(["mkdir", blocking_path]).returncode)  # It may be in use.
    scheduler.configure()
    cluster.wait_for_nodes(timeout=120)
    assert "Cannot write the table of jobs" in caplog.text


def kill_controller(cluster):
    os.kill(cluster._controller.pid, signal.SIGKILL)


@pytest.mark.long
def test_killed_controller_loses_nothing_and_is_restarted(start_cluster, scheduler, caplog, monkeypatch):
    prologue = ['echo "$PWD $TMPDIR"']
    cluster = start_cluster(n_workers=2, log_directory="${HOME}/logs", job_script_prologue=prologue)
    assert cluster.log_directory == Path.home() / "logs"
    monkeypatch.chdir(cluster.log_directory)
    monkeypatch.setenv("TMPDIR", str(cluster.log_directory))
    with ro.connect(cluster) as client:
        x = ro.map_blocks(ro.declare_irreproducible(lambda tile: tile), make_array(), dtype=int)
        client.sync()
        kill_controller(cluster)
        cluster.scale(3)  # The request is repeated for the next process.
        kill_controller(cluster)
        scheduler.end_jobs([1], "NODE_FAIL", signal.SIGKILL)
        check_array(x)
        wait_until(lambda: get_job_ids(cluster) == {"2", "3", "4"}, timeout=120)
        check_array(x)
    assert scheduler.get_states() == ["NODE_FAIL", "RUNNING", "RUNNING", "RUNNING"]
    assert len({path.read_text().splitlines()[0] for path in cluster.log_directory.glob("*.out")}) == 1
    assert "exited with status -9, and is restarted" in caplog.text


def test_jobs_are_cancelled_at_close_although_the_controller_was_killed(start_cluster, scheduler):
    scheduler.configure(max_running_count=0)
    cluster = start_cluster(n_workers=2)
    kill_controller(cluster)
    cluster.close()
    wait_until(lambda: scheduler.get_states() == ["CANCELLED"] * 2)


def test_jobs_are_cancelled_after_the_coordinators_have_stopped(start_cluster, scheduler):
    scheduler.configure(max_running_count=0)
    cluster = start_cluster(n_workers=2)
    os.kill(cluster._controller.pid, signal.SIGTERM)
    request_shutdown(cluster.connection)
    wait_until(lambda: scheduler.get_states() == ["CANCELLED"] * 2)
    with pytest.raises(ro.ClusterError, match="the cluster is closed"):
        cluster.scale(1)


@pytest.mark.long
def test_task_that_outlasts_two_generations_of_jobs_raises(start_cluster, scheduler):
    cluster = start_cluster(n_workers=2)

    def replace_jobs():
        for job_ids in ([1, 2], [3, 4]):
            wait_until(
                lambda: any(item.metrics.get("running_tasks") for item in cluster.get_status().members)
            )
            cluster._controller.call_method("scale_jobs", 4)
            cluster.wait_for_nodes()
            cluster._controller.call_method("scale_jobs", 2)
            wait_until(lambda ids=job_ids: get_job_ids(cluster).isdisjoint(map(str, ids)), timeout=120)

    with ro.connect(cluster) as client, ThreadPoolExecutor() as executor:
        x = make_array()
        client.sync()
        replacement = executor.submit(replace_jobs)
        with pytest.raises(ro.ClusterError, match="all batch jobs were replaced 2 times"):
            ro.map(time.sleep, [200])
        replacement.result()
        check_array(x)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"queue": "a\nrm x"}, "queue=.* must not contain"),
        ({"job_extra_directives": ["-C a\nrm x"]}, "one printable line"),
        ({"job_script_prologue": "module load x"}, "must be a list of strings"),
        ({"walltime": "1h"}, "walltime='1h'"),
        ({"processes": 2}, "exceeds cores=1"),
        ({"interface": "missing0"}, "interface='missing0'"),
    ],
)
def test_invalid_option_is_rejected(start_cluster, tmp_path, options, message):
    with pytest.raises((TypeError, ValueError), match=message):
        start_cluster(**options)
    assert not list(tmp_path.glob(".reorder/*"))


@pytest.mark.long
def test_durable_sync_with_a_checkpoint_outlasts_the_jobs(start_cluster, scheduler, tmp_path):
    cluster = start_cluster(ro.PBSCluster, n_workers=2, checkpoint=tmp_path / "store")
    with ro.connect(cluster) as client:
        array = make_array().persist()
        client.publish("first", array)
        client.publish("second", array)
        client.sync(durable=True)
        scheduler.end_jobs(scheduler.get_jobs(), signal_number=signal.SIGKILL)
        wait_until(lambda: all(job.phase.value == "ended" for job in cluster.get_jobs()))
        wait_until(lambda: client.get_stats()["node_count"] == 0)
        cluster.scale(2)
        cluster.wait_for_nodes()
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        check_array(client.get_published("second"))
        (restored,) = ro.restore(tmp_path / "store/durable").values()
        check_array(restored)


@pytest.mark.long
def test_client_closes_after_all_jobs_have_ended(start_cluster, scheduler, tmp_path, caplog):
    cluster = start_cluster(n_workers=2, checkpoint=tmp_path / "store")
    with ro.connect(cluster) as client:
        client.publish("x", array := make_array().persist())
        check_array(array)
        scheduler.end_jobs(scheduler.get_jobs(), signal_number=signal.SIGKILL)
        wait_until(lambda: client.get_stats()["node_count"] == 0)
    assert "lacks its last changes" not in caplog.text


def test_read_only_client_follows_the_jobs(start_cluster):
    cluster = start_cluster()
    reader = ro.connect(cluster.address, read_only=True)
    assert reader.get_published_names() == []
    cluster.scale(jobs=3)
    with ro.connect(cluster) as client:
        cluster.wait_for_nodes(3)
        client.publish("x", make_array())
    check_array(x := reader.get_published("x"))
    cluster.scale(jobs=2)
    check_array(x)
    cluster.close()
    with pytest.raises(ro.ClusterError, match="shut down"):
        x.compute()
