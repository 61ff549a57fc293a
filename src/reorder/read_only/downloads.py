"""Reads the committed catalog from the leader, and committed blocks from the nodes.

No connection outlasts a call. A node ends the leases of a reader whose link has ended, and may then reuse
their memory, so downloaded bytes count only once each node has answered a Ping on the link of its leases.
"""

import asyncio
import os
import secrets
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import CancelledError
from contextlib import suppress
from typing import Any, TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from reorder.bulk.in_process import DriverBulkClient
from reorder.coordinator.admin import poll_replicas, run_in_thread
from reorder.driver.core.reads import BlockReader, ReadRequest
from reorder.driver.settings import Settings
from reorder.errors import SHUTDOWN_MESSAGE, ClusterError, DataLostError, DiscardedArrayError
from reorder.primitives.expressions import Reader, Reads
from reorder.protocol.cluster import HistoryPosition, View
from reorder.protocol.coordination import (
    READER_PREFIX,
    AdminReply,
    CatalogExcerpt,
    CatalogRequest,
    Ping,
    Pong,
    decode_view,
)
from reorder.protocol.messages import InlinePart, Lease, Missing, describe_lost_key
from reorder.protocol.network import EpochNetwork
from reorder.transport.credentials import ConnectionInfo, read_connection_file
from reorder.transport.endpoint import Endpoint

Result = TypeVar("Result")

TICK_SECONDS = 0.05
POLL_SECONDS = 0.5
"""A node does not answer a pull of an earlier epoch or of a freed block, so a download asks the leader."""
RETRY_SECONDS = 0.25
_REQUEST_ID_BITS = 32
"""The higher bits of a request id are the index of its BlockReader."""
_KEEPALIVE_PING, _FINAL_PING = Ping(0.0), Ping(1.0)


class _NodeNetwork(EpochNetwork):
    """Records the nodes that it has sent to."""

    def __init__(self, endpoint: Endpoint) -> None:
        super().__init__(endpoint)
        self.peers: set[str] = set()

    def send(self, peer: str, message: Struct) -> None:
        self.peers.add(peer)
        super().send(peer, message)


class _Attempt:
    """One download within one epoch. After a failure, all of its bytes are discarded."""

    def __init__(self, connection: ConnectionInfo, view: View, pieces: Sequence[Reads]) -> None:
        self.requests = list(map(ReadRequest, pieces))
        self.progress_time = time.monotonic()
        self.has_ended = asyncio.Event()
        self.error: ClusterError | None = None
        self._unconfirmed_peers: set[str] | None = None
        self._endpoint = Endpoint(
            connection.credentials,
            InlinePart | Lease | Missing | Pong,
            self._handle_message,
            self._handle_failure,
            READER_PREFIX + secrets.token_hex(8),
        )
        self._endpoint.set_peers([member.address for member in view.members], connection.coordinators)
        self._network = _NodeNetwork(self._endpoint)
        self._bulk = DriverBulkClient(self._endpoint, self._record_progress, self._confirm_leases)
        self._readers = [
            BlockReader(self._network, self._bulk, self._handle_failure, index << _REQUEST_ID_BITS)
            for index in range(len(pieces))
        ]
        for reader, request in zip(self._readers, self.requests, strict=True):
            reader.send_pulls(request, view)
        self._confirm_leases()

    def handle_tick(self) -> None:
        self._bulk.check_connections()

    def renew_leases(self) -> None:
        for peer in list(self._network.peers):
            self._network.send(peer, _KEEPALIVE_PING)

    def close(self) -> None:
        self._endpoint.close()
        self._bulk.close()

    def _handle_message(self, peer: str, message: InlinePart | Lease | Missing | Pong) -> None:
        if not isinstance(message, Pong):
            self._record_progress()
            (reader := self._readers[message.request_id >> _REQUEST_ID_BITS]).handle_answer(message)
            if reader.lost_block is not None:
                self._end(DataLostError(describe_lost_key(reader.lost_block)))
        elif message.check_time == _FINAL_PING.check_time and self._unconfirmed_peers is not None:
            self._unconfirmed_peers.discard(peer)
        self._confirm_leases()

    def _record_progress(self, *_: object) -> None:
        self.progress_time = time.monotonic()

    def _confirm_leases(self) -> None:
        if self._unconfirmed_peers is None and not any(request.missing_parts for request in self.requests):
            self._unconfirmed_peers = set(self._network.peers)
            for peer in self._unconfirmed_peers:
                self._network.send(peer, _FINAL_PING)
        if self._unconfirmed_peers == set():
            self._end(None)

    def _handle_failure(self, peer: str) -> None:
        self._network.failed_peers.add(peer)
        self._end(ClusterError(f"the node at {peer} is unreachable"))

    def _end(self, error: ClusterError | None) -> None:
        if not self.has_ended.is_set():
            self.error = error
            self.has_ended.set()


class Downloader:
    """Any thread may call it."""

    def __init__(self, address: str, settings: Settings) -> None:
        self.address = address
        self.settings = settings
        self.connection = read_connection_file(address)
        self.is_closed = False
        self._last_view: tuple[HistoryPosition, View] | None = None

    def fetch_catalog(self, request: CatalogRequest) -> tuple[CatalogExcerpt, View]:
        return self._run_coroutine(lambda is_cancelled: self._query_leader(request, is_cancelled))

    def download_pieces(self, pieces: Sequence[Reads], position: HistoryPosition) -> list[Reader]:
        """Return a reader for each of pieces, whose versions were in the catalog at position.

        Raise DiscardedArrayError if one of them has been freed.
        """
        return self._run_coroutine(lambda is_cancelled: self._download(pieces, position, is_cancelled))

    def _run_coroutine(self, create: Callable[[threading.Event], Coroutine[Any, Any, Result]]) -> Result:
        if self.is_closed:
            raise ClusterError("the client is closed")
        if not os.path.exists(self.address):
            raise ClusterError(SHUTDOWN_MESSAGE)
        is_cancelled = threading.Event()
        return run_in_thread(create(is_cancelled), is_cancelled.set)

    async def _query_leader(
        self, request: CatalogRequest, is_cancelled: threading.Event
    ) -> tuple[CatalogExcerpt, View]:
        def describe_unmet_condition(reply: AdminReply) -> str | None:
            # A deposed leader lacks recent positions too, so the request is repeated.
            if isinstance(reply, CatalogExcerpt) and reply.contains_position:
                return None
            return "the cluster has been restored to an earlier state; call get_published again"

        last_view, timeout = self._last_view, max(self.settings.recovery_timeout, POLL_SECONDS)
        request = replace(request, view_position=last_view[0] if last_view else None)
        reply = await poll_replicas(self.connection, request, timeout, describe_unmet_condition, is_cancelled)
        excerpt = cast(CatalogExcerpt, reply)
        if excerpt.view is not None:
            last_view = self._last_view = excerpt.position, decode_view(excerpt.view)
        assert last_view is not None
        return excerpt, last_view[1]

    async def _download(
        self, pieces: Sequence[Reads], position: HistoryPosition, is_cancelled: threading.Event
    ) -> list[Reader]:
        version_ids = {int(version.id) for reads in pieces for version, _ in reads}
        request, failure_time, loss_time = CatalogRequest(None, sorted(version_ids), position), None, None

        async def fetch_view() -> View:
            excerpt, view = await self._query_leader(request, is_cancelled)
            if len(excerpt.catalog.versions) < len(version_ids):
                raise DiscardedArrayError("the value has been freed")
            return view

        while True:
            view = await fetch_view()
            error: ClusterError = DataLostError("no node that holds the array is a member")
            if view.shards and all(shard.holders for shard in view.shards):
                attempt = _Attempt(self.connection, view, pieces)
                try:
                    failure = await self._wait_for_attempt(attempt, view, fetch_view, is_cancelled)
                finally:
                    attempt.close()
                if failure is None:
                    # Epochs and version ids repeat if the cluster has been restored meanwhile.
                    await self._query_leader(request, is_cancelled)
                    return [item.reader for item in attempt.requests]
                error, failure_time = failure, failure_time or attempt.progress_time
            failure_time = failure_time or time.monotonic()
            name, start_time = "recovery_timeout", failure_time
            if isinstance(error, DataLostError):
                loss_time = loss_time or time.monotonic()
                name, start_time = "data_loss_timeout", loss_time
            if time.monotonic() - start_time > (timeout := getattr(self.settings, name)):
                raise type(error)(f"the download failed for {name}={timeout} seconds: {error}")
            await asyncio.sleep(RETRY_SECONDS)

    async def _wait_for_attempt(
        self,
        attempt: _Attempt,
        view: View,
        fetch_view: Callable[[], Coroutine[Any, Any, View]],
        is_cancelled: threading.Event,
    ) -> ClusterError | None:
        poll_time = time.monotonic()
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(attempt.has_ended.wait(), TICK_SECONDS)
                return attempt.error
            if is_cancelled.is_set():
                raise CancelledError
            attempt.handle_tick()
            if (now := time.monotonic()) > poll_time + POLL_SECONDS:
                poll_time = now
                attempt.renew_leases()
                if (await fetch_view()).epoch != view.epoch and not attempt.has_ended.is_set():
                    return ClusterError("the epoch keeps changing")
                if now - attempt.progress_time > max(self.settings.recovery_timeout, POLL_SECONDS):
                    return ClusterError("the nodes do not answer")
