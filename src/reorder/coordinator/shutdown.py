"""A stop of the whole cluster, which each node with a data directory confirms."""

import asyncio
import secrets
from contextlib import closing, suppress

from reorder.coordinator.admin import get_status, request_shutdown
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus, StopResult, StopSubscription
from reorder.transport.credentials import ConnectionInfo
from reorder.transport.endpoint import Endpoint


def shut_down_cluster(connection: ConnectionInfo, timeout: float, save_timeout: float) -> str | None:
    """Stop the cluster. Return None if each node with a data directory has confirmed its write, else why not.

    Raise ClusterError if no coordinator has accepted the request within timeout seconds.
    """
    try:
        status = get_status(connection, timeout / 2)
    except ClusterError as error:
        request_shutdown(connection, timeout / 2)
        return f"its nodes are unknown, so none has confirmed the write of its blocks: {error}"
    errors = asyncio.run(_collect_errors(connection, status, timeout, save_timeout))
    if not errors:
        return None
    return "\n".join(
        [
            f"nodes {sorted(errors)} did not save all committed blocks, or did not confirm it:",
            *(f"{node_id}: {error}" for node_id, error in sorted(errors.items())),
        ]
    )


async def _collect_errors(
    connection: ConnectionInfo, status: ClusterStatus, timeout: float, save_timeout: float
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
        with suppress(TimeoutError):
            async with asyncio.timeout(save_timeout):
                while len(results) < len(node_ids):
                    await wait_for_progress()
    errors = dict.fromkeys(node_ids, f"no answer within {save_timeout:.0f} s") | results
    return {node_ids[address]: error for address, error in errors.items() if error is not None}
