"""A stop and a restart of the whole cluster change no value, or the command fails."""

import os
import pickle
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from unittest.mock import Mock, patch

import numpy as np
import psutil
import pytest
import xarray as xr
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from reorder.coordinator import shutdown
from reorder.coordinator.admin import get_status, request_shutdown, wait_for_members
from reorder.coordinator.config import ClusterSettings
from reorder.transport.credentials import read_connection_file, write_connection_file
from tests.support import wait_until
from tests.unit.storage_harness import corrupt_file

pytestmark = pytest.mark.long


def start_cluster(directory, nodes=2, **options):
    return ro.LocalCluster(nodes, "128MiB", executors_per_node=1, data_directory=directory, **options)


def test_restart_does_not_migrate_descriptions_again(tmp_path):
    dataset = xr.Dataset({"t": ("x", np.arange(100.0))})
    dataset.encoding["source"] = dataset.attrs["source"] = "https://example.org/era5?tab=overview"
    expected = np.bytes_(pickle.dumps(dataset))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("records", ro.full(3, expected))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        assert client.get_published("records").compute()[0] == expected


def publish_range(cluster, start, length=1000):
    with ro.connect(cluster, min_block_elements=1) as client:
        client.publish("result", ro.arange(start, start + length, chunks=length // 16).persist())


def check_range(cluster, start, length=1000):
    with ro.connect(cluster, data_loss_timeout=1) as client:
        assert np.array_equal(client.get_published("result").compute(), np.arange(start, start + length))


@pytest.mark.parametrize("replicas", [1, 2])
def test_down_returns_when_more_than_the_disk_limit_is_saved(tmp_path, replicas):
    options = {"disk_limit": "4MiB", "replicas": replicas}
    with start_cluster(tmp_path / "data", **options) as cluster:
        publish_range(cluster, 0, 1 << 22)
        assert CliRunner().invoke(main, ["down", "-c", cluster.address]).exit_code == 0
        shutil.copytree(tmp_path / "data", tmp_path / "backup")
    with start_cluster(tmp_path / "backup", **options) as cluster:
        check_range(cluster, 0, 1 << 22)


def test_down_and_close_report_a_failed_save(tmp_path):
    with start_cluster(tmp_path) as cluster:
        for directory in cluster.node_directories:
            (directory / "blocks").rename(directory / "unavailable")
        publish_range(cluster, 0)
        result = CliRunner().invoke(main, ["down", "-c", cluster.address])
        assert (result.exit_code, "did not save" in result.output) == (1, True)
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


@pytest.mark.parametrize("is_failing", [False, True])
def test_down_on_another_host_waits_for_the_confirmation_of_each_node(tmp_path, is_failing):
    with start_cluster(tmp_path / "data") as cluster:
        connection_file = shutil.copy(cluster.address, tmp_path)
        if is_failing:
            (cluster.node_directories[1] / "blocks").rename(tmp_path / "unavailable")
        publish_range(cluster, 0, 1 << 22)
        result = CliRunner().invoke(main, ["down", "-c", connection_file])
        saved_names = sorted(path.parent.name for path in tmp_path.glob("data/*/blocks-saved"))
        with suppress(ro.ClusterError):
            cluster.close()
    assert saved_names == (["node-0"] if is_failing else ["node-0", "node-1"])
    assert (result.exit_code, "['node-1'] did not save" in result.output) == (is_failing, is_failing)


def test_down_fails_if_a_node_is_killed_before_its_confirmation(tmp_path, monkeypatch):
    monkeypatch.setenv("KILL_POINT", "node-0:write_segment:1")
    with start_cluster(tmp_path, preload=["tests.integration.kill_points"]) as cluster:
        with ro.connect(cluster) as client:
            client.publish("result", ro.arange(1000, chunks=1000).persist())
        result = CliRunner().invoke(main, ["down", "-c", cluster.address])
        with suppress(ro.ClusterError):
            cluster.close()
    assert (result.exit_code, "['node-0'] did not save" in result.output) == (1, True)


@pytest.mark.parametrize(("absent_count", "expected_exit_code"), [(1, 0), (2, 1)])
def test_down_fails_if_evicted_nodes_have_the_only_copies(tmp_path, absent_count, expected_exit_code):
    with start_cluster(tmp_path, 3) as cluster:
        publish_range(cluster, 0)
        for index in range(absent_count):
            cluster.pause_node(index)
        wait_until(lambda: len(cluster.get_status().members) == 3 - absent_count)
        connection_file = shutil.copy(cluster.address, tmp_path / "node-2")
        result = CliRunner().invoke(main, ["down", "-c", connection_file, "--timeout", "6"])
    assert result.exit_code == expected_exit_code
    assert ("['node-0', 'node-1'] are absent" in result.output) == bool(expected_exit_code)


def test_down_names_the_nodes_that_it_waits_for(tmp_path, monkeypatch):
    def pause_node_and_request_shutdown(*arguments):
        cluster.pause_node(1)
        request_shutdown(*arguments)

    def resume_node(message):
        messages.append(message)
        cluster.resume_node(1)

    messages = []
    monkeypatch.setattr(shutdown, "request_shutdown", pause_node_and_request_shutdown)
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        assert shutdown.shut_down_cluster(cluster.connection, 4, 60, resume_node) is None
    assert [("'node-1'" in message, "Ctrl-C" in message) for message in messages] == [(True, True)]


def test_down_without_a_leader_stops_the_nodes_and_fails(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        leader_index = cluster.get_leader_index()
        for index in (leader_index - 1, leader_index):  # In the other order, the last two elect a leader.
            cluster.kill_coordinator(index)
        result = CliRunner().invoke(main, ["down", "-c", cluster.address, "--timeout", "4"])
        assert (result.exit_code, "none has confirmed" in result.output) == (1, True)
        wait_until(lambda: len(cluster.launcher.get_exit_codes()) == 5)
    with start_cluster(tmp_path) as cluster:
        check_range(cluster, 0)


def test_node_starts_with_a_segment_whose_format_version_is_corrupt(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
    path = min(tmp_path.glob("node-0/blocks/*.segment"))
    corrupt_file(path, 8)
    with start_cluster(tmp_path) as cluster:
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        cluster.kill_node(1)
        check_range(cluster, 0)
    assert path.exists()


def test_renamed_node_directories_are_refused(tmp_path):
    def rotate_names(step):
        for index in range(4):
            (tmp_path / f"node-{index}").rename(tmp_path / str((index + step) % 4))
        for index in range(4):
            (tmp_path / str(index)).rename(tmp_path / f"node-{index}")

    with start_cluster(tmp_path, 4) as cluster:
        publish_range(cluster, 0)
    rotate_names(1)
    with pytest.raises(ro.ClusterError, match="has the blocks of node_id"):
        start_cluster(tmp_path, 4).close()
    rotate_names(-1)
    with start_cluster(tmp_path, 4) as cluster:
        check_range(cluster, 0)


def test_old_coordinator_directories_are_refused(tmp_path):
    def copy_coordinators(source, target):
        for directory in (tmp_path / source).glob("coordinator-*"):
            shutil.copytree(directory, tmp_path / target / directory.name, dirs_exist_ok=True)

    for start in (0, 10):
        with start_cluster(tmp_path / "data") as cluster:
            publish_range(cluster, start)
        copy_coordinators("data", f"backup-{start}")
    copy_coordinators("backup-0", "data")
    with pytest.raises(ro.ClusterError, match="another history"):
        start_cluster(tmp_path / "data").close()
    copy_coordinators("backup-10", "data")
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 10)


def test_drained_node_needs_no_disk_to_stop(tmp_path):
    with start_cluster(tmp_path, 2) as cluster:
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        publish_range(cluster, 0)
        os.kill(cluster.node_pids[0], signal.SIGTERM)
        assert wait_until(cluster.launcher.get_exit_codes) == {"node-0": 0}


def test_down_ignores_a_directory_of_another_cluster(tmp_path):
    with start_cluster(tmp_path, 1) as cluster, start_cluster(tmp_path / "node-alpha", 1):
        assert CliRunner().invoke(main, ["down", "-c", cluster.address]).exit_code == 0


@pytest.mark.parametrize("seed", range(10))
def test_one_fault_during_a_drain_or_an_orderly_stop_loses_nothing(tmp_path, seed):
    def damage_segments(index):
        for path in (cluster.node_directories[index] / "blocks").glob("*.segment"):
            with suppress(FileNotFoundError):
                generator.choice([os.unlink, lambda path: corrupt_file(path, 100)])(path)

    generator = random.Random(seed)
    with start_cluster(tmp_path, 4, hosts=4) as cluster:
        publish_range(cluster, seed, 1 << 23)
        faults = [cluster.kill_node, cluster.pause_node, cluster.kill_coordinator, cluster.pause_coordinator]
        inject_fault = [*faults, damage_segments][seed // 2]
        timer = threading.Timer(generator.uniform(0, 0.3), inject_fault, [generator.randrange(3)])
        timer.start()
        if seed % 2:
            with suppress(ro.ClusterError):
                cluster.drain_node(0, 1)
                for index in (0, 1):
                    cluster.kill_node(index)
                    shutil.rmtree(cluster.node_directories[index])
        request_shutdown(cluster.connection)
        timer.join()
    with start_cluster(tmp_path, 4, hosts=4) as cluster:
        check_range(cluster, seed, 1 << 23)


@pytest.mark.parametrize("seed", range(6))
def test_drain_of_the_only_copies_succeeds_only_after_their_handover(tmp_path, seed):
    def has_reached_step():
        status = cluster.get_status()
        is_requested = any(entry.is_draining for entry in status.members)
        return drain.done() or (is_requested if seed % 2 else status.epoch > initial_epoch)

    leaving_index, receiver_index = random.Random(seed).sample(range(3), 2)
    with start_cluster(tmp_path, 3, replicas=1) as cluster, ThreadPoolExecutor(1) as executor:
        with ro.connect(cluster, min_block_elements=1) as client:
            client.publish("result", ro.arange(seed, seed + 1000, chunks=10).persist())
            client.sync(durable=True)
        wait_until(lambda: cluster.get_status().driver is None)
        initial_epoch = cluster.get_status().epoch
        cluster.pause_node(receiver_index)
        drain = executor.submit(cluster.drain_node, leaving_index)
        wait_until(has_reached_step)
        inject_fault, repair_fault = [
            (cluster.kill_node, cluster.restart_node),
            (cluster.pause_node, cluster.resume_node),
            (lambda _: cluster.kill_coordinator(cluster.get_leader_index()), lambda _: None),
        ][seed // 2]
        inject_fault(leaving_index)
        cluster.resume_node(receiver_index)
        try:
            drain.result()
        except ro.ClusterError:
            repair_fault(leaving_index)
            wait_for_members(cluster.connection, 3)
        else:
            cluster.kill_node(leaving_index)
            wait_for_members(cluster.connection, 2)
        check_range(cluster, seed)


def test_drained_node_that_is_killed_in_its_final_save_does_not_fail_the_close(tmp_path, monkeypatch):
    monkeypatch.setenv("KILL_POINT", "node-0:write_segment:1")
    with start_cluster(tmp_path, 2, replicas=1, preload=["tests.integration.kill_points"]) as cluster:
        with ro.connect(cluster, min_block_elements=1) as client:
            client.publish("result", ro.arange(1000, chunks=10).persist())
        cluster.drain_node(0)
        wait_until(lambda: cluster.launcher.get_exit_codes().get("node-0") == -signal.SIGKILL)
    with start_cluster(tmp_path, 2, replicas=1) as cluster:
        check_range(cluster, 0)


@pytest.mark.parametrize("call_count", range(1, 10))
def test_node_that_is_killed_at_any_step_of_its_final_save_is_repaired(tmp_path, monkeypatch, call_count):
    monkeypatch.setenv("KILL_POINT", f"node-0:write_segment,_sync_path,_run_sync_step:{call_count}")
    preload = ["tests.integration.kill_points"]
    with start_cluster(tmp_path, preload=preload) as cluster, ro.connect(cluster) as client:
        client.publish("result", ro.arange(1000, chunks=1000).persist())
    assert [path.parent.name for path in tmp_path.glob("*/blocks-saved")] == ["node-1"]
    with start_cluster(tmp_path) as cluster:
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        cluster.kill_node(1)
        check_range(cluster, 0)


def test_node_whose_files_were_deleted_starts_after_an_orderly_stop(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        wait_until(lambda: cluster.get_status().driver is None)
        status, path = cluster.get_status(), tmp_path / "node-0/blocks/identity"
        wait_until(lambda: f",{status.epoch},{status.cut_number}]" in path.read_text())
        path.unlink()
    with start_cluster(tmp_path) as cluster:
        check_range(cluster, 0)


def test_old_coordinator_directories_find_blocks_on_nodes_without_a_role(tmp_path):
    data_directory = tmp_path / "data"
    with start_cluster(data_directory, 1) as cluster:
        publish_range(cluster, 0)
    for directory in data_directory.glob("coordinator-*"):
        shutil.copytree(directory, tmp_path / "backup" / directory.name)
    with start_cluster(data_directory, 2, replicas=1) as cluster:
        cluster.drain_node(0)
        wait_until(cluster.launcher.get_exit_codes)
    for path in data_directory.glob("node-0/blocks/*.segment"):
        path.unlink()
    shutil.copytree(tmp_path / "backup", data_directory, dirs_exist_ok=True)
    for path in data_directory.glob("node-*/blocks/identity"):
        path.write_bytes(b"")
    with start_cluster(data_directory, 2, replicas=1) as cluster:
        check_range(cluster, 0)


def test_sighup_after_sigterm_does_not_end_the_final_save(tmp_path):
    """systemd sends both to a login session when the host shuts down."""
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        for pid in (*cluster.coordinator_pids, *cluster.node_pids):
            for signal_number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGHUP, signal.SIGCONT):
                os.kill(pid, signal_number)
        wait_until(lambda: len(cluster.launcher.get_exit_codes()) == 5)
        assert set(cluster.launcher.get_exit_codes().values()) == {0}
    with start_cluster(tmp_path) as cluster:
        check_range(cluster, 0)


def test_resumed_cluster_keeps_its_replicas_and_failure_timeout(tmp_path):
    with start_cluster(tmp_path, 3, replicas=3, failure_timeout=60) as cluster:
        publish_range(cluster, 0)
    with start_cluster(tmp_path, 3) as cluster:
        assert cluster.get_status().replica_count == 3
        cluster.pause_node(0)
        time.sleep(1.5 * ClusterSettings().failure_timeout)
        assert len(cluster.get_status().members) == 3
        cluster.resume_node(0)
    shutil.rmtree(tmp_path / "node-2")
    shutil.rmtree(tmp_path / "node-1")
    with start_cluster(tmp_path, 1) as cluster:
        check_range(cluster, 0)


def test_resumed_cluster_changes_replicas_with_its_node_count_or_on_request(tmp_path):
    def get_replica_count(nodes, **options):
        with start_cluster(tmp_path, nodes, **options) as cluster:
            return cluster.get_status().replica_count

    assert get_replica_count(1) == 1
    assert get_replica_count(3) == 2
    assert get_replica_count(3, replicas=1) == 1
    assert get_replica_count(3) == 2


def test_cluster_that_grew_from_one_node_resumes_with_two_copies(tmp_path):
    with start_cluster(tmp_path, 1) as cluster:
        cluster.add_node()
    with start_cluster(tmp_path, 2) as cluster:
        publish_range(cluster, 0)
        cluster.restart_node(1, wipe=True)
        check_range(cluster, 0)


@pytest.mark.parametrize("is_request_interrupted", [False, True])
def test_close_reports_a_failed_save_after_sigterm_of_the_launcher(tmp_path, is_request_interrupted):
    with start_cluster(tmp_path, 1) as cluster:
        publish_range(cluster, 0)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        launcher, control = cluster.launcher, cluster.launcher._control

        def send_and_resume_node(packet):
            control.send(packet)
            os.kill(cluster.node_pids[0], signal.SIGCONT)
            if is_request_interrupted:
                raise KeyboardInterrupt

        cluster.pause_node(0)
        os.kill(launcher.pid, signal.SIGTERM)
        wait_until(lambda: not any(map(psutil.pid_exists, cluster.coordinator_pids)))
        with (
            patch.object(launcher, "_control", Mock(wraps=control, send=send_and_resume_node)),
            pytest.raises(KeyboardInterrupt if is_request_interrupted else ro.ClusterError),
        ):
            launcher.get_exit_codes()
        launcher.close()
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


def test_up_keeps_the_replicas_of_its_data_directory(tmp_path, monkeypatch):
    start_cluster(tmp_path, 3, replicas=3).close()
    connection_file, replica_counts = tmp_path / "connection.json", []
    monkeypatch.setattr("reorder.cli.up.stop_on_signal", nullcontext)
    monkeypatch.setattr(
        "reorder.cli.up.wait_for_servers",
        lambda _: replica_counts.append(get_status(read_connection_file(connection_file)).replica_count),
    )
    arguments = ["up", "--nodes=3", "--executors-per-node=1", "--memory-limit=128MiB"]
    result = CliRunner().invoke(main, [*arguments, f"--data-directory={tmp_path}", f"-c{connection_file}"])
    assert (result.exit_code, replica_counts) == (0, [3])


@pytest.mark.parametrize("has_other_copy", [False, True])
def test_close_raises_if_the_only_copy_is_not_saved(tmp_path, caplog, has_other_copy):
    with start_cluster(tmp_path) as cluster:
        with ro.connect(cluster) as client:
            client.publish("result", ro.arange(1000).persist())
        if not has_other_copy:
            os.kill(cluster.node_pids[1], signal.SIGTERM)
            assert wait_until(cluster.launcher.get_exit_codes) == {"node-1": 0}
            shutil.rmtree(tmp_path / "node-1")
        wait_until(lambda: not has_other_copy or not cluster.get_status().repairing_shard_count)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        with nullcontext() if has_other_copy else pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()
    assert ("did not save" in caplog.text) == has_other_copy


@pytest.mark.parametrize("is_shutdown_requested", [False, True])
def test_close_without_a_leader_raises_if_the_only_copy_is_not_saved(tmp_path, is_shutdown_requested):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        os.kill(cluster.node_pids[1], signal.SIGTERM)
        assert wait_until(cluster.launcher.get_exit_codes) == {"node-1": 0}
        shutil.rmtree(tmp_path / "node-1")
        cluster.kill_coordinator(0)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        if is_shutdown_requested:
            request_shutdown(cluster.connection)
            wait_until(lambda: len(cluster.launcher.get_exit_codes()) == 5)
        else:
            cluster.kill_coordinator(1)
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


def test_close_after_a_shutdown_request_only_warns_if_another_copy_is_saved(tmp_path, caplog):
    with start_cluster(tmp_path, 3) as cluster:
        publish_range(cluster, 0)
        cluster.drain_node(2)
        cluster.pause_node(0)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        request_shutdown(cluster.connection)
        cluster.resume_node(0)
    assert "did not save" in caplog.text
    with start_cluster(tmp_path, 3) as cluster:
        check_range(cluster, 0)


def test_start_at_other_coordinator_addresses_names_the_stored_ones(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
    connection = read_connection_file(cluster.address)
    connection.coordinators = [item.replace("127.0.0.1", "127.0.0.2") for item in connection.coordinators]
    write_connection_file(cluster.address, connection)
    with pytest.raises(ro.ClusterError, match=f"stored addresses.*{cluster.connection.coordinators[0]}"):
        start_cluster(tmp_path, advertised_host="127.0.0.2", startup_timeout=5)
    write_connection_file(cluster.address, cluster.connection)
    with start_cluster(tmp_path) as cluster:
        check_range(cluster, 0)


@pytest.mark.parametrize("node_count", [2, 4])
def test_resumption_needs_the_node_of_the_highest_index(tmp_path, node_count):
    for index in (0, 1, 3, 4):
        (tmp_path / f"node-{index}").mkdir()
    with pytest.raises(ValueError, match="the data of 5 nodes"):
        start_cluster(tmp_path, node_count).close()
