"""Defaults and validation of a node's limits, addresses and Slurm placement."""

import os
import socket
from unittest.mock import Mock

import pytest

import reorder as ro
from reorder.deploy import addresses, resources
from reorder.deploy.addresses import find_advertised_host, get_bind_host, reserve_port
from reorder.deploy.directories import load_node_id
from reorder.deploy.launcher import Launcher
from reorder.deploy.slurm import SlurmTask


@pytest.mark.parametrize(
    ("size", "expected"),
    [("4GiB", 4 << 30), ("1.5 gb", 1_500_000_000), ("2097152", 2 << 20), (4e9, 4 * 10**9)],
)
def test_parse_size(size, expected):
    assert resources.parse_size(size, "memory_limit") == expected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"nodes": 0}, "nodes=0"),
        ({"nodes": 1.5}, "nodes=1.5"),
        ({"replicas": 0}, "replicas=0"),
        ({"memory_limit": "lots"}, "memory_limit='lots'"),
        ({"memory_limit": "4G"}, "memory_limit='4G'"),
        ({"memory_limit": 4}, "memory_limit=4 is less than"),
        ({"disk_limit": "-1GiB"}, "disk_limit='-1GiB'"),
        ({"executors_per_node": 0}, "executors_per_node=0"),
        ({"hosts": 5}, "hosts=5"),
        ({"hosts": ["a"]}, "one string for each"),
        ({"failure_timeout": 0}, "failure_timeout=0"),
        ({"advertised_host": "0.0.0.0"}, "advertised_host=0.0.0.0"),
    ],
)
def test_invalid_cluster_option_is_named(options, message):
    with pytest.raises(ValueError, match=message):
        ro.LocalCluster(**options)


def test_nodes_share_the_host(monkeypatch, tmp_path):
    monkeypatch.setattr(resources, "get_usable_core_count", lambda: 10)
    monkeypatch.setattr(resources, "get_usable_memory", lambda: 64 << 20)
    assert resources.divide_resources(4, tmp_path / "new", None, None, None) == resources.NodeResources(
        2, 8 << 20, 160 << 20
    )
    assert resources.divide_resources(16, None, None, None, None).executor_count == 1


def test_control_group_and_slurm_limit_the_defaults(monkeypatch, tmp_path):
    monkeypatch.setattr(resources, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setenv("SLURM_CPUS_ON_NODE", "1")
    monkeypatch.setenv("SLURM_MEM_PER_CPU", "100")
    assert (resources.get_usable_core_count(), resources.get_usable_memory()) == (1, 100 << 20)
    (tmp_path / "memory").mkdir()
    (tmp_path / "memory/memory.limit_in_bytes").write_text("5000000\n")
    (tmp_path / "memory.max").write_text("5000000\n")
    assert resources.get_usable_memory() == 5_000_000


def test_memory_domain_depends_on_the_host_label():
    assert resources.get_memory_domain("a") == resources.get_memory_domain("a")
    assert resources.get_memory_domain("a") != resources.get_memory_domain("b")


def test_reserved_port_admits_one_listener():
    with (
        reserve_port("127.0.0.1", 0) as reservation,
        socket.create_server(reservation.getsockname()),
        pytest.raises(ro.ClusterError, match="Address already in use"),
    ):
        reserve_port(*reservation.getsockname())


def test_released_port_is_not_selected_again_within_four_minutes(monkeypatch):
    """It can belong to a cluster that is restarting."""
    clock = Mock(time=Mock(return_value=1000.01))
    clock.sleep = lambda seconds: setattr(clock.time, "return_value", clock.time() + seconds)
    monkeypatch.setattr(addresses, "time", clock)
    ports = []
    while clock.time() < 1240:
        # Concurrent tests listen on 127.0.0.1, and need their ports.
        with reserve_port("127.0.0.77", 0) as first, reserve_port("127.0.0.77", 0) as second:
            ports += [first.getsockname()[1], second.getsockname()[1]]
        clock.sleep(0.1)
    assert len(set(ports)) == len(ports) > 1000


def test_loopback_coordinators_keep_nodes_on_loopback():
    for host in ("127.0.0.1", "localhost"):
        assert get_bind_host(find_advertised_host([f"{host}:7000"])) == "127.0.0.1"


@pytest.mark.parametrize(
    ("host_count", "expected"), [(1, [[0, 1, 2]]), (2, [[0, 2], [1]]), (6, [[0], [], [1], [], [], [2]])]
)
def test_slurm_spreads_coordinators_over_hosts(host_count, expected):
    tasks = [SlurmTask("1.0.0", index, host_count) for index in range(host_count)]
    assert [list(task.get_coordinator_indices()) for task in tasks] == expected


def test_slurm_environment_is_validated():
    with pytest.raises(ro.ClusterError, match="run this command under srun"):
        SlurmTask.read_environment({})
    names = ["JOB_ID", "STEP_ID", "STEP_NUM_NODES", "NODEID"]
    environment = {f"SLURM_{name}": "1" for name in names} | {"SLURM_STEP_NUM_TASKS": "8"}
    with pytest.raises(ro.ClusterError, match="--ntasks-per-node=1"):
        SlurmTask.read_environment(environment)


@pytest.mark.parametrize(
    ("variables", "expected"),
    [({}, 36), ({"SLURM_CPUS_PER_TASK": "1"}, 1), ({"SLURM_STEP_NUM_TASKS": "6"}, 1)],
)
def test_only_task_of_a_host_uses_the_cores_of_its_job(monkeypatch, variables, expected):
    monkeypatch.setattr(resources.os, "sched_getaffinity", lambda pid: range(128))
    monkeypatch.setattr(resources, "_read_cgroup_limits", lambda file_name: [])
    step = {"SLURM_CPUS_ON_NODE": "1", "SLURM_STEP_NUM_TASKS": "3", "SLURM_STEP_NUM_NODES": "3"}
    for name, value in (step | {"SLURM_JOB_CPUS_PER_NODE": "72(x2),36"} | variables).items():
        monkeypatch.setenv(name, value)
    assert resources.get_usable_core_count() == expected


def test_home_directory_is_expanded(monkeypatch, tmp_path):
    monkeypatch.setenv("HOME", str(tmp_path))
    with Launcher("~/data") as launcher:
        assert launcher.data_directory == tmp_path / "data"


def test_default_disk_limit_counts_hard_links_once(monkeypatch, tmp_path):
    monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=8 << 20))
    (directory := tmp_path / "node-0").mkdir()
    (directory / "segment").write_bytes(os.urandom(2 << 20))
    for index in range(10):
        os.link(directory / "segment", directory / f"link-{index}")
    assert resources.divide_resources(1, tmp_path, 1, "1GiB", None).disk_limit < 9 << 20


def test_restored_node_id_is_synced(monkeypatch, tmp_path):
    (path := tmp_path / "node-id").write_text("restored\n")
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    assert load_node_id(tmp_path) == "restored"
    assert synced_inodes[:2] == [path.stat().st_ino, tmp_path.stat().st_ino]
