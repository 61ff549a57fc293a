"""Coordinators that start with a directory of another history or release."""

from contextlib import ExitStack

import pytest

from reorder.coordinator.admin import get_status
from reorder.deploy.addresses import reserve_port
from reorder.transport.credentials import read_connection_file
from tests.faults.test_coordinator_failover import (
    cluster,  # noqa: F401
    resume_cluster,
    run_and_undo_restore,
    run_with_clients,
)
from tests.integration.test_cli import connection_file, invoke_command, start_command  # noqa: F401

pytestmark = pytest.mark.long


@run_with_clients
async def test_first_election_prefers_two_original_logs_to_one_restored_log(cluster, tmp_path):  # noqa: F811
    addresses = cluster.connection.coordinators
    await run_and_undo_restore(cluster, tmp_path)
    for address in addresses:  # As after a reboot, the election needs every replica.
        (cluster.get_directory(address) / "record.stamp").unlink()
    await resume_cluster(cluster, addresses)
    assert await cluster.read_value() == b"original"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.3 wrote no marker of a replacement")
def test_replacement_without_a_marker_restarts_after_reuse_of_the_old_address(
    connection_file,  # noqa: F811
    start_command,  # noqa: F811
    tmp_path,
):
    """A bootstrap gives the same state: both addresses are members, and no directory has a marker."""

    def start_coordinator(index, *arguments):
        directory = tmp_path / f"coordinator-{index}"
        return start_command("coordinator", addresses[index], "--data-directory", directory, *arguments)

    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_port("127.0.0.1", 0)).getsockname()[1] for _ in range(3)]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        invoke_command("init", *addresses)
        processes = [start_coordinator(index, "--bootstrap") for index in range(3)]
        get_status(read_connection_file(connection_file), 60)
        processes[2].terminate()
        processes[2].wait()
        processes[2] = start_coordinator(2, "--replace", addresses[1])
        output = processes[2].stdout.readline()
        for process in processes:
            process.terminate()
            process.wait()
        assert "Started" in output
