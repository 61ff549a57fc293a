"""A stop of the whole cluster, which each node with a data directory confirms."""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import closing, suppress

from reorder.coordinator.admin import RETRY_INTERVAL, get_status, request_shutdown
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus, StopResult, StopSubscription
from reorder.transport.credentials import ConnectionInfo
from reorder.transport.endpoint import Endpoint


def shut_down_cluster(
    connection: ConnectionInfo, timeout: float, save_timeout: float, report_wait: Callable[[str], None]
) -> str | None:
    """Stop the cluster. Return None if each node with a data directory has confirmed its write, else why not.

    Raise ClusterError if no coordinator has accepted the request within timeout seconds. report_wait gets a
    message if the confirmations take longer than that.
    """
    try:
        status = _get_final_status(connection, timeout / 2)
    except ClusterError as error:
        request_shutdown(connection, timeout / 2)
        return f"its nodes are unknown, so none has confirmed the write of its blocks: {error}"
    lines = []
    if errors := asyncio.run(_collect_errors(connection, status, timeout, save_timeout, report_wait)):
        lines.append(f"nodes {sorted(errors)} did not save all committed blocks, or did not confirm it:")
        lines += [f"{node_id}: {error}" for node_id, error in sorted(errors.items())]
    if status.absent_holder_ids:
        lines.append(
            f"nodes {status.absent_holder_ids} are absent, and may have the only copies of committed blocks. "
            "If they still run, send them SIGTERM, so that they save their blocks"
        )
    return "\n".join(lines) or None


def _get_final_status(connection: ConnectionInfo, timeout: float) -> ClusterStatus:
    """After an eviction, give the members timeout seconds to report their copies, as each epoch requires."""
    deadline = time.monotonic() + timeout
    while (status := get_status(connection, timeout)).absent_holder_ids and time.monotonic() < deadline:
        time.sleep(RETRY_INTERVAL)
    return status


async def _collect_errors(
    connection: ConnectionInfo,
    status: ClusterStatus,
    timeout: float,
    save_timeout: float,
    report_wait: Callable[[str], None],
) -> dict[str, str]:
    """Subscribe to the nodes before the request, because they can exit at once. Return errors by node id."""
    members = [entry.member for entry in status.members]
    node_ids = {member.address: member.node_id for member in members if member.has_data_directory}
    silent_addresses, results = set(node_ids), dict[str, str | None]()
    has_progressed = asyncio.Event()

    def handle_message(peer: str, message: StopSubscription | StopResult) -> None:
        silent_addresses.discard(peer)
        if isinstance(message, StopResult):
            results.setdefault(peer, message.error)
        has_progressed.set()

    async def wait_for_progress() -> None:
        await has_progressed.wait()
        has_progressed.clear()

    def report_pending_nodes() -> None:
        pending_ids = sorted(node_ids[address] for address in node_ids.keys() - results.keys())
        report_wait(
            f"Waiting up to {save_timeout:.0f} s for nodes {pending_ids} to save their blocks. Ctrl-C ends "
            "the wait, and the cluster still stops."
        )

    endpoint = Endpoint(
        connection.credentials,
        StopSubscription | StopResult,
        handle_message,
        lambda peer: handle_message(peer, StopResult(f"the connection to {peer} failed before its answer")),
        f"admin-{secrets.token_hex(8)}",
    )
    with closing(endpoint):
        endpoint.set_peers([member.address for member in members], [item.address for item in status.replicas])
        for address in node_ids:
            endpoint.send(address, StopSubscription())
        with suppress(TimeoutError):
            while silent_addresses:
                await asyncio.wait_for(wait_for_progress(), timeout)
        await asyncio.to_thread(request_shutdown, connection, timeout)
        report_timer = asyncio.get_running_loop().call_later(timeout, report_pending_nodes)
        with suppress(TimeoutError):
            async with asyncio.timeout(save_timeout):
                while len(results) < len(node_ids):
                    await wait_for_progress()
        report_timer.cancel()
    errors = dict.fromkeys(node_ids, f"no answer within {save_timeout:.0f} s") | results
    return {node_ids[address]: error for address, error in errors.items() if error is not None}
