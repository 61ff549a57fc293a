"""Blocking administrative requests. Each raises ClusterError if it has no answer within timeout seconds."""

import asyncio
import secrets
import socket
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from reorder.consensus.replica import REPLACEMENT_TIMEOUT
from reorder.errors import ClusterError
from reorder.protocol.cluster import Member, View
from reorder.protocol.coordination import (
    AdminReply,
    AdminRequest,
    CatalogExcerpt,
    CatalogRequest,
    ClusterStatus,
    DrainRequest,
    NotLeader,
    ReplaceRequest,
    RequestDone,
    ShutdownRequest,
    StatusRequest,
    decode_view,
)
from reorder.transport.credentials import ConnectionInfo, Credentials
from reorder.transport.endpoint import Endpoint

Result = TypeVar("Result")

RETRY_INTERVAL = 0.05
NO_SPACE_TIMEOUT = 12.0
"""A drain fails once a node has lacked space for this long, and no repair has progressed."""


def get_status(connection: ConnectionInfo, timeout: float = 10.0) -> ClusterStatus:
    """Return the leader's description of the cluster."""
    return _wait_for_status(connection, timeout, lambda status: None)


def fetch_view(connection: ConnectionInfo, timeout: float = 10.0) -> View:
    """Return the members and the shard map of the current epoch."""
    reply = _send_request(connection, CatalogRequest(version_ids=[]), timeout, lambda reply: None)
    if not isinstance(reply, CatalogExcerpt) or reply.view is None:
        raise ClusterError(f"expected a CatalogExcerpt with a view from the leader, got {reply}")
    return decode_view(reply.view)


def wait_for_members(connection: ConnectionInfo, member_count: int, timeout: float = 60.0) -> ClusterStatus:
    """Return the status once the current epoch has at least member_count members."""

    def describe_unmet_condition(status: ClusterStatus) -> str | None:
        if len(status.members) >= member_count and not status.is_forming:
            return None
        return (
            f"expected member_count={member_count}, but epoch {status.epoch} has {len(status.members)} "
            f"members and {len(status.joining_nodes)} nodes are waiting to join"
        )

    return _wait_for_status(connection, timeout, describe_unmet_condition)


def request_shutdown(connection: ConnectionInfo, timeout: float = 10.0) -> None:
    """Tell the replicas and nodes to exit. It needs one reachable replica, and returns before they exit."""
    _send_command(connection, ShutdownRequest(), timeout)


def drain_nodes(connection: ConnectionInfo, node_ids: list[str], timeout: float) -> None:
    """Move the data of node_ids to the other members, and return once they have left the cluster.

    If that fails or is interrupted, the nodes that have not left get their shards back.
    """
    members = {entry.member.node_id: entry.member for entry in get_status(connection, timeout).members}
    if unknown_ids := [node_id for node_id in node_ids if node_id not in members]:
        raise ClusterError(f"node_ids={unknown_ids} are not members; `reorder status` lists the members")
    _send_command(connection, DrainRequest(node_ids), timeout)
    try:
        _wait_for_drain(connection, [members[node_id] for node_id in node_ids], timeout)
    except (ClusterError, KeyboardInterrupt):
        with suppress(ClusterError):
            _send_command(connection, DrainRequest(node_ids, is_cancellation=True), timeout=10.0)
        raise


def _wait_for_drain(connection: ConnectionInfo, members: list[Member], timeout: float) -> None:
    progress_time = start_time = time.monotonic()
    previous_block_count = 0.0
    while True:
        status, now = get_status(connection, timeout), time.monotonic()
        incarnations = status.drained_incarnations
        members = [member for member in members if incarnations.get(member.node_id) != member.incarnation]
        if not members:
            return
        node_ids = [member.node_id for member in members]
        if evicted_members := set(members).difference(entry.member for entry in status.members):
            raise ClusterError(
                f"node_ids={sorted(member.node_id for member in evicted_members)} failed before their blocks "
                "were copied, so the drain is cancelled; keep their disks, and repeat it when they are back"
            )
        block_count = sum(entry.metrics.get("blocks_to_repair", 0) for entry in status.members)
        full_ids = [
            entry.member.node_id for entry in status.members if entry.metrics.get("shards_without_space")
        ]
        if not full_ids or block_count != previous_block_count:
            progress_time, previous_block_count = now, block_count
        if now - progress_time > NO_SPACE_TIMEOUT:
            raise ClusterError(
                f"the drain of node_ids={node_ids} is cancelled, because nodes {full_ids} have no space for "
                "their blocks; drop arrays or add nodes"
            )
        if now - start_time > timeout:
            raise ClusterError(
                f"the drain of node_ids={node_ids} is cancelled after timeout={timeout} seconds: "
                f"{status.repairing_shard_count} shards lack a copy"
            )
        time.sleep(RETRY_INTERVAL + len(status.members) / 1000)
        _send_command(connection, DrainRequest(node_ids), timeout)


def replace_coordinator(
    connection: ConnectionInfo, old_address: str, new_address: str, timeout: float = REPLACEMENT_TIMEOUT
) -> ClusterStatus:
    """Replace a replica by one that runs at new_address without bootstrap, and wait until that one votes.

    Connected nodes and drivers learn the new address. A replica that keeps its address only needs a restart.
    """
    # The old replica exits on its removal, and may be the only one that connection names.
    addresses = list(dict.fromkeys([*connection.coordinators, new_address]))
    connection = replace(connection, coordinators=addresses)
    _send_command(connection, ReplaceRequest(old_address, new_address), timeout)

    def describe_unmet_condition(status: ClusterStatus) -> str | None:
        if any(replica.address == new_address and replica.is_voting for replica in status.replicas):
            return None
        return f"the replica at new_address={new_address} has not caught up"

    return _wait_for_status(connection, timeout, describe_unmet_condition)


def _send_command(connection: ConnectionInfo, request: AdminRequest, timeout: float) -> None:
    reply = _send_request(connection, request, timeout, lambda reply: None)
    if isinstance(reply, RequestDone) and reply.error is not None:
        raise ClusterError(reply.error)


def _wait_for_status(
    connection: ConnectionInfo,
    timeout: float,
    describe_unmet_condition: Callable[[ClusterStatus], str | None],
) -> ClusterStatus:
    reply = _send_request(
        connection,
        StatusRequest(),
        timeout,
        lambda reply: describe_unmet_condition(reply) if isinstance(reply, ClusterStatus) else None,
    )
    if not isinstance(reply, ClusterStatus):
        raise ClusterError(f"expected ClusterStatus from the leader, got {reply}")
    return reply


class _ThreadlessEventLoop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, *arguments: Any, **options: Any) -> Any:
        return socket.getaddrinfo(*arguments, **options)


def _send_request(
    connection: ConnectionInfo,
    request: AdminRequest,
    timeout: float,
    describe_unmet_condition: Callable[[AdminReply], str | None],
) -> AdminReply:
    """Repeat request to every replica until describe_unmet_condition returns None for a leader's reply."""
    is_cancelled = threading.Event()
    coroutine = poll_replicas(connection, request, timeout, describe_unmet_condition, is_cancelled)
    # An interrupted request must not be repeated after a later one.
    return run_in_thread(coroutine, is_cancelled.set)


def run_in_thread(
    coroutine: Coroutine[Any, Any, Result], cancel: Callable[[], None] = lambda: None
) -> Result:
    """The caller's thread may already run an event loop, as in a notebook."""
    if not threading.main_thread().is_alive():  # An executor accepts no work at interpreter exit.
        with asyncio.Runner(loop_factory=_ThreadlessEventLoop) as runner:
            return runner.run(coroutine)
    with ThreadPoolExecutor(1) as executor:
        try:
            return executor.submit(asyncio.run, coroutine).result()
        finally:
            cancel()


async def request_from_each(
    credentials: Credentials, addresses: set[str], request: Struct, reply_type: type[Result], timeout: float
) -> dict[str, Result]:
    """Return the replies by address. Stop once no server has answered for timeout seconds."""
    queue: asyncio.Queue[tuple[str, Result | None]] = asyncio.Queue()
    replies = {}
    endpoint = Endpoint(
        credentials,
        reply_type,
        lambda peer, reply: queue.put_nowait((peer, reply)),
        lambda peer: queue.put_nowait((peer, None)),
        f"admin-{secrets.token_hex(8)}",
    )
    with closing(endpoint), suppress(TimeoutError):
        for address in addresses:
            endpoint.send(address, request)
        while addresses:
            peer, reply = await asyncio.wait_for(queue.get(), timeout)
            addresses = addresses - {peer}
            if reply is not None:
                replies[peer] = reply
    return replies


async def poll_replicas(
    connection: ConnectionInfo,
    request: AdminRequest,
    timeout: float,
    describe_unmet_condition: Callable[[AdminReply], str | None],
    is_cancelled: threading.Event,
) -> AdminReply:
    loop = asyncio.get_running_loop()
    result: asyncio.Future[AdminReply] = loop.create_future()
    addresses = set(connection.coordinators)
    awaited_addresses: set[str] = set()
    failure_reason = f"none of coordinators={connection.coordinators} is reachable"
    has_leader_replied = False
    errors: dict[str, str | None] = {}

    def handle_reply(peer: str, reply: AdminReply) -> None:
        nonlocal failure_reason, has_leader_replied
        awaited_addresses.discard(peer)
        if isinstance(reply, NotLeader):
            addresses.update(reply.coordinators)
            errors[peer] = reply.error
            if not has_leader_replied:
                failure_reason = (
                    f"coordinators={connection.coordinators} have no leader, which needs a majority that has "
                    "caught up, or else every replica"
                ) + "".join(f"; {address} {error}" for address, error in errors.items() if error)
        elif (reason := describe_unmet_condition(reply)) is not None:
            failure_reason, has_leader_replied = reason, True
        elif not result.done():
            result.set_result(reply)

    name = f"admin-{secrets.token_hex(8)}"
    deadline = loop.time() + timeout
    with closing(
        Endpoint(connection.credentials, AdminReply, handle_reply, awaited_addresses.discard, name)
    ) as endpoint:
        while loop.time() < deadline and not is_cancelled.is_set():
            for address in addresses - awaited_addresses:
                awaited_addresses.add(address)
                endpoint.send(address, request)
            with suppress(TimeoutError):
                return await asyncio.wait_for(asyncio.shield(result), RETRY_INTERVAL)
    raise ClusterError(f"{type(request).__name__} failed within timeout={timeout} seconds: {failure_reason}")
