"""Blocking administrative requests. Each raises ClusterError if it has no answer within timeout seconds."""

import asyncio
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from reorder.errors import ClusterError
from reorder.protocol.coordination import (
    AdminReply,
    AdminRequest,
    ClusterStatus,
    NotLeader,
    ReplaceRequest,
    RequestDone,
    ShutdownRequest,
    StatusRequest,
)
from reorder.transport.address import parse_address
from reorder.transport.credentials import ConnectionInfo
from reorder.transport.endpoint import Endpoint

RETRY_INTERVAL = 0.05


def get_status(connection: ConnectionInfo, timeout: float = 10.0) -> ClusterStatus:
    """Return the leader's description of the cluster."""
    return _wait_for_status(connection, timeout, lambda status: None)


def wait_for_members(connection: ConnectionInfo, member_count: int, timeout: float = 60.0) -> ClusterStatus:
    """Return the status once the current epoch has at least member_count members."""

    def get_obstacle(status: ClusterStatus) -> str | None:
        if len(status.members) >= member_count and not status.is_forming:
            return None
        return (
            f"expected member_count={member_count}, but epoch {status.epoch} has {len(status.members)} "
            f"members and {len(status.joining_nodes)} nodes are waiting to join"
        )

    return _wait_for_status(connection, timeout, get_obstacle)


def request_shutdown(connection: ConnectionInfo, timeout: float = 10.0) -> None:
    """Tell the replicas and nodes to exit. It needs one reachable replica, and returns before they exit."""
    _send_request(connection, ShutdownRequest(), timeout, lambda reply: None)


def replace_coordinator(
    connection: ConnectionInfo, old_address: str, new_address: str, timeout: float = 60.0
) -> ClusterStatus:
    """Replace a replica by one that runs at new_address without bootstrap, and wait until that one votes.

    Connected nodes and drivers learn the new address. A replica that keeps its address only needs a restart.
    """
    parse_address(new_address)
    reply = _send_request(connection, ReplaceRequest(old_address, new_address), timeout, lambda reply: None)
    if isinstance(reply, RequestDone) and reply.error is not None:
        raise ClusterError(reply.error)

    def get_obstacle(status: ClusterStatus) -> str | None:
        if any(replica.address == new_address and replica.is_voting for replica in status.replicas):
            return None
        return f"the replica at new_address={new_address} has not caught up"

    return _wait_for_status(connection, timeout, get_obstacle)


def _wait_for_status(
    connection: ConnectionInfo, timeout: float, get_obstacle: Callable[[ClusterStatus], str | None]
) -> ClusterStatus:
    reply = _send_request(
        connection,
        StatusRequest(),
        timeout,
        lambda reply: get_obstacle(reply) if isinstance(reply, ClusterStatus) else None,
    )
    if not isinstance(reply, ClusterStatus):
        raise ClusterError(f"expected ClusterStatus from the leader, got {reply}")
    return reply


def _send_request(
    connection: ConnectionInfo,
    request: AdminRequest,
    timeout: float,
    get_obstacle: Callable[[AdminReply], str | None],
) -> AdminReply:
    """Repeat request to every replica until get_obstacle returns None for a leader's reply."""
    # A separate thread, because the caller's may already run an event loop, as in a notebook.
    executor = ThreadPoolExecutor(1)
    try:
        return executor.submit(
            asyncio.run, _poll_replicas(connection, request, timeout, get_obstacle)
        ).result()
    finally:
        executor.shutdown(wait=False)


async def _poll_replicas(
    connection: ConnectionInfo,
    request: AdminRequest,
    timeout: float,
    get_obstacle: Callable[[AdminReply], str | None],
) -> AdminReply:
    loop = asyncio.get_running_loop()
    result: asyncio.Future[AdminReply] = loop.create_future()
    addresses = set(connection.coordinators)
    awaited_addresses: set[str] = set()
    obstacle = f"none of coordinators={connection.coordinators} is reachable"
    has_leader_replied = False

    def handle_reply(peer: str, reply: AdminReply) -> None:
        nonlocal obstacle, has_leader_replied
        awaited_addresses.discard(peer)
        if isinstance(reply, NotLeader):
            addresses.update(reply.coordinators)
            if not has_leader_replied:
                obstacle = (
                    f"coordinators={connection.coordinators} have no leader, which needs a majority that has "
                    "caught up, or else every replica"
                )
        elif (reason := get_obstacle(reply)) is not None:
            obstacle, has_leader_replied = reason, True
        elif not result.done():
            result.set_result(reply)

    name = f"admin-{secrets.token_hex(8)}"
    deadline = loop.time() + timeout
    with closing(
        Endpoint(connection.credentials, AdminReply, handle_reply, awaited_addresses.discard, name)
    ) as endpoint:
        while loop.time() < deadline:
            for address in addresses - awaited_addresses:
                awaited_addresses.add(address)
                endpoint.send(address, request)
            with suppress(TimeoutError):
                return await asyncio.wait_for(asyncio.shield(result), RETRY_INTERVAL)
    raise ClusterError(f"{type(request).__name__} failed within timeout={timeout} seconds: {obstacle}")
