"""The reorder command, end to end."""

import json
import os
import signal
import subprocess
import sys
import urllib.request
from contextlib import ExitStack

import numpy as np
import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from reorder.coordinator.admin import get_status, request_shutdown, wait_for_members
from reorder.deploy.addresses import reserve_port
from reorder.transport.credentials import read_connection_file
from tests.integration.network_namespaces import ADDRESSES, namespace_pair  # noqa: F401
from tests.integration.processes import get_live_processes, get_process_tree
from tests.support import wait_until

REORDER = [sys.executable, "-m", "reorder"]
SMALL = ["--executors-per-node", "1", "--memory-limit", "128MiB"]
OUTPUT_OPTIONS = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}


@pytest.fixture(autouse=True)
def connection_file(tmp_path, monkeypatch):
    """The default location, under a temporary home directory."""
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.delenv("REORDER_CONNECTION_FILE", raising=False)
    return tmp_path / ".reorder" / "connection.json"


@pytest.fixture
def start_command():
    with ExitStack() as stack:

        def start_process(*arguments, **environment):
            command = [*REORDER, *map(str, arguments)]
            process = stack.enter_context(
                subprocess.Popen(command, env=os.environ | environment, **OUTPUT_OPTIONS)
            )
            stack.callback(process.kill)
            return process

        yield start_process


def invoke_command(*arguments, exit_code=0):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def check_computation(connection_file):
    with ro.connect(connection_file, min_block_elements=1):
        assert np.asarray((ro.arange(1000, chunks=10) * 2).sum()) == 999_000


def test_every_command_has_help():
    overview = invoke_command("--help")
    for name in main.list_commands(None):
        assert f"\n  {name} " in overview
        assert "Options:" in invoke_command(name, "--help")


def test_bad_input_gives_one_clear_line(connection_file):
    assert "does not exist" in invoke_command("status", exit_code=1)
    assert "host:port" in invoke_command("init", "localhost", exit_code=1)
    with reserve_port("127.0.0.1", 0) as reservation:
        invoke_command("init", f"127.0.0.1:{reservation.getsockname()[1]}")
        assert "is reachable" in invoke_command("status", "--timeout", 0.2, exit_code=1)
    content = connection_file.read_bytes()
    assert "already exists" in invoke_command("init", "localhost:1", exit_code=1)
    assert "already exists" in invoke_command("up", exit_code=1)
    assert "--replace" in invoke_command("coordinator", "localhost:1", exit_code=2)
    assert connection_file.read_bytes() == content


@pytest.mark.parametrize("command", [["up"], ["init", "localhost:1"]])
def test_existing_connection_file_is_described_as_a_key(command):
    invoke_command("init", "localhost:1")
    output = invoke_command(*command, exit_code=1)
    assert "cannot be read without" in output
    assert "remove it" not in output


def test_detached_cluster(connection_file, start_command):
    failed = start_command("up", "--detach", "--memory-limit", "lots")
    assert "memory_limit='lots'" in failed.communicate()[0]
    assert failed.returncode == 1

    up = start_command("up", "--detach", "--nodes", 2, *SMALL)
    assert str(connection_file) in up.communicate()[0]
    assert up.returncode == 0
    try:
        launcher_pid = int((connection_file.resolve().parent / "process.lock").read_text().split()[1])
        processes = get_process_tree(launcher_pid)
        processes.append(processes[0].parent())
        data_directory = connection_file.resolve().parent
        check_computation(connection_file)
        assert "running cluster" in invoke_command("up", exit_code=1)
        assert "node-1" in invoke_command("status")
        status = json.loads(invoke_command("status", "--json"))
        assert [member["node_id"] for member in status["members"]] == ["node-0", "node-1"]

        watch = start_command("status", "--watch", "--json")
        assert [len(json.loads(watch.stdout.readline())["members"]) for _ in range(2)] == [2, 2]
        watch.send_signal(signal.SIGINT)
        assert watch.wait() == 0

        metrics_url = start_command("metrics", "--port", 0, "--timeout", 2).stdout.readline().split()[-1]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(metrics_url).read().decode()
        assert "reorder_nodes 2.0" in metrics
        assert 'node="node-1"' in metrics
    finally:
        invoke_command("down")
    wait_until(lambda: not get_live_processes(processes))
    assert not connection_file.is_symlink()
    assert not data_directory.exists()
    assert "reorder_up 0.0" in opener.open(metrics_url).read().decode()


def test_node_with_another_numpy_is_rejected(connection_file, start_command, tmp_path):
    """Scenario S11."""
    up = start_command("up", "--nodes", 1, *SMALL)
    assert "Started 1 node" in up.stdout.readline()
    (tmp_path / "numpy-2.99.0.dist-info").mkdir()
    (tmp_path / "numpy-2.99.0.dist-info" / "METADATA").write_text("Name: numpy\nVersion: 2.99.0\n")
    data_directory = tmp_path / "data"
    node = start_command("node", "--data-directory", data_directory, *SMALL, PYTHONPATH=str(tmp_path))
    output = node.communicate()[0]
    assert node.returncode == 1
    assert (data_directory / "node-0" / "node-id").read_text().strip() in output
    assert f"runs NumPy 2.99, but the cluster runs NumPy {np.__version__.rsplit('.', 1)[0]}" in output
    assert len(get_status(read_connection_file(connection_file)).members) == 1

    processes = get_process_tree(up.pid)
    up.terminate()
    assert up.wait() == 0
    assert get_live_processes(processes) == []


@pytest.mark.long
def test_separate_commands_and_coordinator_replacement(connection_file, start_command, tmp_path):
    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_port("127.0.0.1", 0)).getsockname()[1] for _ in range(4)]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        invoke_command("init", *addresses[:3])
        node_arguments = ["node", "--count", 2, "--data-directory", tmp_path / "nodes", *SMALL]
        nodes = start_command(*node_arguments)
        coordinators = [
            start_command("coordinator", address, "--bootstrap", "--expected-nodes", 2)
            for address in addresses[:3]
        ]
        connection = read_connection_file(connection_file)
        node_ids = {entry.member.node_id for entry in wait_for_members(connection, 2).members}
        # A replica that started after the first election counts for a majority only once it has caught up.
        wait_until(
            lambda: all(item.is_reachable and item.is_voting for item in get_status(connection).replicas)
        )

        for process in (coordinators.pop(0), nodes):
            process.terminate()
            assert process.wait() == 0
        coordinators.append(start_command("coordinator", addresses[3], "--replace", addresses[0]))
        assert "Replaced" in coordinators[-1].stdout.readline()
        connection = read_connection_file(connection_file)
        assert sorted(connection.coordinators) == sorted(addresses[1:])

        nodes = start_command(*node_arguments)
        assert "Started 2 node" in nodes.stdout.readline()
        check_computation(connection_file)
        assert {entry.member.node_id for entry in wait_for_members(connection, 2).members} == node_ids
        invoke_command("down")
        assert [process.wait() for process in (*coordinators, nodes)] == [0] * 4


@pytest.mark.long
def test_slurm_tasks_meet_in_a_shared_directory(connection_file, start_command):
    step = {
        "SLURM_JOB_ID": "7",
        "SLURM_STEP_ID": "0",
        "SLURM_STEP_NUM_TASKS": "2",
        "SLURM_STEP_NUM_NODES": "2",
    }
    tasks = [
        start_command("slurm", "--interface", "lo", *SMALL, SLURM_NODEID=index, **step) for index in "01"
    ]
    assert "Connect with" in tasks[0].stdout.readline()
    check_computation(connection_file)
    assert len(get_status(read_connection_file(connection_file)).members) == 2

    content = connection_file.read_bytes()
    other_step = step | {"SLURM_JOB_ID": "8", "SLURM_STEP_NUM_TASKS": "1", "SLURM_STEP_NUM_NODES": "1"}
    other_job = start_command("slurm", "--interface", "lo", *SMALL, SLURM_NODEID="0", **other_step)
    other_file = other_job.stdout.readline().split("'")[1]
    assert len(wait_for_members(read_connection_file(other_file), 1).members) == 1
    invoke_command("down", "-c", other_file)
    assert (other_job.wait(), connection_file.read_bytes()) == (0, content)

    invoke_command("down")
    assert [task.wait() for task in tasks] == [0, 0]
    assert list(connection_file.parent.iterdir()) == []


@pytest.mark.long
def test_end_of_a_slurm_job_is_reported_without_a_timeout(connection_file, start_command):
    step = {
        "SLURM_JOB_ID": "7",
        "SLURM_STEP_ID": "0",
        "SLURM_NODEID": "0",
        "SLURM_JOB_END_TIME": "2000000000",
    }
    task = start_command(
        "slurm", "--interface", "lo", *SMALL, SLURM_STEP_NUM_TASKS="1", SLURM_STEP_NUM_NODES="1", **step
    )
    assert "Connect with" in task.stdout.readline()
    client = ro.connect(connection_file, recovery_timeout=1000)
    assert get_status(read_connection_file(connection_file)).members[0].member.job_end_time == 2e9
    x = ro.arange(1000).persist()
    with pytest.raises(ro.ClusterError, match="cannot make arrays durable"):
        client.sync(durable=True)
    task.terminate()
    task.wait()
    with pytest.raises(ro.ClusterError, match=r"end of a batch job \(job_ids=\[7\]\)"), client:
        float(x.sum())


@pytest.mark.long
def test_slurm_job_keeps_its_connection_file_when_the_first_host_stops(connection_file, start_command):
    step = {
        "SLURM_JOB_ID": "7",
        "SLURM_STEP_ID": "0",
        "SLURM_STEP_NUM_TASKS": "3",
        "SLURM_STEP_NUM_NODES": "3",
    }
    first, *others = (
        start_command("slurm", "--interface", "lo", *SMALL, SLURM_NODEID=index, **step) for index in "012"
    )
    assert "Connect with" in first.stdout.readline()
    wait_for_members(connection := read_connection_file(connection_file), 3)
    wait_until(lambda: all(replica.is_voting for replica in get_status(connection).replicas))
    first.terminate()
    assert first.wait() == 0
    with ro.connect(connection_file) as client:
        client.publish("result", ro.arange(1000).persist())
    for task in others:
        task.terminate()
    assert [task.wait() for task in others] == [0, 0]
    assert list(connection_file.parent.iterdir()) == []


@pytest.mark.long
@pytest.mark.parametrize("is_coordinator_stopped", [False, True])
def test_node_without_receivers_keeps_its_temporary_directory(
    connection_file, start_command, tmp_path, is_coordinator_stopped
):
    with reserve_port("127.0.0.1", 0) as reservation:
        invoke_command("init", address := f"127.0.0.1:{reservation.getsockname()[1]}")
        arguments = ["coordinator", address, "--replicas", 1, "--data-directory", tmp_path / "coordinator"]
        coordinator = start_command(*arguments, "--bootstrap")
        node = start_command("node", *SMALL, TMPDIR=str(tmp_path))
        with ro.connect(connection_file) as client:
            client.publish("result", ro.arange(1000).persist())
    directory = node.stdout.readline().split()[-1]
    if is_coordinator_stopped:
        coordinator.terminate()
        assert coordinator.wait() == 0
    node.terminate()
    assert f"data_directory={directory}" in node.communicate()[0]
    assert node.returncode == 1
    if is_coordinator_stopped:
        start_command(*arguments)
    start_command("node", *SMALL, "--data-directory", directory)
    with ro.connect(connection_file) as client:
        assert client.get_published("result").sum().item() == 499_500


@pytest.mark.long
def test_cluster_with_a_data_directory_refuses_temporary_servers(start_command, tmp_path):
    with ro.LocalCluster(1, "128MiB", executors_per_node=1, data_directory=tmp_path / "data") as cluster:
        replacement = ["coordinator", "127.0.0.1:1", "--replace", cluster.connection.coordinators[0]]
        for arguments in (["node"], replacement):
            process = start_command(*arguments, *SMALL, "-c", cluster.address)
            assert "pass --data-directory" in process.communicate(timeout=60)[0]


@pytest.mark.long
def test_cluster_across_network_namespaces(namespace_pair, connection_file):  # noqa: F811
    first, second = namespace_pair
    up = first.start_process(
        [*REORDER, "up", "--nodes", "1", "--advertised-host", ADDRESSES[0], *SMALL], **OUTPUT_OPTIONS
    )
    assert "Started 1 node" in up.stdout.readline()
    node = second.start_process([*REORDER, "node", "--host-label", "second", *SMALL], **OUTPUT_OPTIONS)
    script = f"""
import numpy as np, reorder as ro
from reorder.coordinator.admin import wait_for_members
from reorder.transport.credentials import read_connection_file

status = wait_for_members(read_connection_file({str(connection_file)!r}), 2)
print(sorted(entry.member.address.split(":")[0] for entry in status.members))
values = np.random.default_rng(0).random((1000, 1000))
with ro.connect({str(connection_file)!r}):
    print(np.array_equal(np.asarray(ro.asarray(values, chunks=100).T + 1), values.T + 1))
"""
    client = second.start_process([sys.executable, "-c", script], **OUTPUT_OPTIONS)
    assert client.communicate()[0].splitlines() == [str(list(ADDRESSES)), "True"]
    second.start_process([*REORDER, "down"], **OUTPUT_OPTIONS).wait()
    assert (up.wait(), node.wait()) == (0, 0)


@pytest.mark.long
def test_replacement_inherits_replicas_and_can_be_repeated(connection_file, start_command, tmp_path):
    def start_coordinator(index, *arguments):
        directory = tmp_path / f"coordinator-{index}"
        return start_command("coordinator", addresses[index], "--data-directory", directory, *arguments)

    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_port("127.0.0.1", 0)).getsockname()[1] for _ in range(2)]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        invoke_command("init", addresses[0])
        original = start_coordinator(0, "--bootstrap", "--replicas", 3, "--expected-nodes", 3)
        nodes = start_command("node", "--count", 3, "--data-directory", tmp_path / "nodes", *SMALL)
        wait_for_members(read_connection_file(connection_file), 3)
        replacement = start_coordinator(1, "--replace", addresses[0])
        assert "Replaced" in replacement.stdout.readline()
        check_computation(connection_file)
        assert get_status(read_connection_file(connection_file)).replica_count == 3
        invoke_command("down")
        assert [process.wait() for process in (replacement, nodes)] == [0, 0]
        original.terminate()
        original.wait()
        assert "Started" in start_coordinator(1, "--replace", addresses[0]).stdout.readline()


@pytest.mark.long
def test_down_stops_a_cluster_whose_leader_is_paused(connection_file, start_command, tmp_path):
    up = start_command("up", "--nodes", 1, *SMALL)
    assert "Started 1 node" in up.stdout.readline()
    node = start_command("node", *SMALL, TMPDIR=str(tmp_path))
    connection = read_connection_file(connection_file)
    leader_index = connection.coordinators.index(wait_for_members(connection, 2).leader)
    with ro.connect(connection_file) as client:
        client.publish("result", ro.arange(1000).persist())
    lock_path = connection_file.resolve().parent / f"coordinator-{leader_index}" / "process.lock"
    os.kill(int(lock_path.read_text().split()[1]), signal.SIGSTOP)
    request_shutdown(connection)
    assert [process.wait(60) for process in (node, up)] == [0, 0]


@pytest.mark.long
def test_up_does_not_take_sigterm_of_its_coordinators_for_down(connection_file, start_command):
    """An operator ends the old processes after moving them with --replace."""
    up = start_command("up", "--nodes", 1, *SMALL)
    assert "Started 1 node" in up.stdout.readline()
    directory = connection_file.resolve().parent
    for index in range(3):
        pid = int((directory / f"coordinator-{index}" / "process.lock").read_text().split()[1])
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda pid=pid: not os.path.exists(f"/proc/{pid}"))
    with pytest.raises(subprocess.TimeoutExpired):
        up.wait(3)
    assert (directory / "node-0").exists()
    up.terminate()
    assert up.wait(60) == 0


def test_logs_of_a_stopped_cluster_name_its_stored_connection_file():
    assert "--connection-file DATA_DIRECTORY/connection.json" in invoke_command("logs", exit_code=1)
