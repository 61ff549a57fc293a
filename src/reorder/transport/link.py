"""Everything that an endpoint keeps about one peer, and the writing of its frames."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from math import inf

from msgspec import Struct

from reorder.transport.compression import Compressor
from reorder.transport.connection import UNSENT_BYTES, Connection
from reorder.transport.stream import MAX_SEGMENT_BYTES, FrameStream

BULK_STEP_BYTES = 512 << 10
"""A link writes about this much bulk data before it yields to the loop."""


class LinkIdentity(Struct, frozen=True, array_like=True):
    """One end of a link."""

    name: str
    endpoint_id: int
    link_number: int

    def is_older_than(self, other: "LinkIdentity") -> bool:
        return self.endpoint_id == other.endpoint_id and self.link_number < other.link_number


class PeerLink:
    __slots__ = (
        "_on_bytes_sent",
        "_stall",
        "bulk_streams",
        "connect_task",
        "connections",
        "dial_time",
        "is_open",
        "number",
        "peer",
        "peer_identity",
        "replaced_connection",
        "reroute_task",
        "sender",
        "stream",
    )

    def __init__(self, peer: str, number: int, on_bytes_sent: Callable[[str, int], None] | None) -> None:
        self.peer = peer
        self.number = number
        self.is_open = True
        self.stream = FrameStream()
        self.bulk_streams: deque[tuple[Iterator[Struct], Callable[[], None]]] = deque()
        self.connections: dict[Connection, bool] = {}
        """Whether the peer's greeting has arrived on each."""
        self.sender: Connection | None = None
        self.connect_task: asyncio.Task[None] | None = None
        self.dial_time = inf
        """When the connection that is not yet greeted was begun."""
        self.reroute_task: asyncio.Task[None] | None = None
        """Searches for a route, while the present connection or dial may still recover."""
        self.replaced_connection: Connection | None = None
        """A stalled sender. It is reset once the peer has switched to its replacement."""
        self.peer_identity: LinkIdentity | None = None
        self._stall: tuple[int, float] | None = None
        """(number, time) of the oldest unacknowledged frame when a connection first broke before it."""
        self._on_bytes_sent = on_bytes_sent

    @property
    def has_bulk_data(self) -> bool:
        return bool(self.bulk_streams) or self.stream.has_bulk_segments

    def get_greeted_sender(self) -> Connection | None:
        return self.sender if self.sender is not None and self.connections[self.sender] else None

    def cancel_reroute(self) -> None:
        if self.reroute_task is not None:
            self.reroute_task.cancel()
            self.reroute_task = None

    def write_heartbeats(self) -> bool:
        """Show the peer that each relayed connection delivers, and return whether there is one.

        The kernel of a paused relay acknowledges data, so TCP alone cannot tell.
        """
        relayed = [item for item, is_greeted in self.connections.items() if is_greeted and item.is_relayed]
        for connection in relayed:
            if connection.is_writable:
                connection.write_frames([self.stream.make_acknowledgement()])
        return bool(relayed)

    def set_sender(self, connection: Connection) -> None:
        self.sender = connection
        self._write_frames(list(self.stream.unacknowledged_frames))

    def drop_sender(self, now: float) -> float:
        """Return for how long connections have kept breaking without delivering the oldest frame."""
        self.sender = None
        if not self.stream.unacknowledged_frames:
            return 0.0
        if self._stall is None or self._stall[0] != self.stream.acknowledged_count:
            self._stall = (self.stream.acknowledged_count, now)
        return now - self._stall[1]

    def write_control_frames(self) -> None:
        if self.sender is not None:
            self._write_frames(self.stream.take_control_frames())

    def write_bulk_frames(self, credit_bytes: int, compressor: Compressor) -> bool:
        """Write one step of the oldest streams. Return False if the link must wait for the network."""
        stream, step_bytes = self.stream, 0
        while self.has_bulk_data and step_bytes < BULK_STEP_BYTES:
            if (sender := self.sender) is None:
                return False
            if not sender.is_writable or stream.unacknowledged_bytes >= credit_bytes:
                compressor.record_stall()
                return False
            if not stream.has_bulk_segments:
                self._encode_bulk_batch()
            # Between hosts, a control message must not wait for a whole fragment.
            frame = (
                stream.take_bulk_frame(UNSENT_BYTES, compressor)
                if sender.is_encrypted
                else stream.take_bulk_frame(MAX_SEGMENT_BYTES, None)
            )
            if frame is not None:
                self._write_frames([frame])
                step_bytes += max(len(frame), UNSENT_BYTES)
        return True

    def _encode_bulk_batch(self) -> None:
        streams, writer = self.bulk_streams, self.stream.bulk_writer
        while streams and not writer.finished_batches:
            if (message := next(streams[0][0], None)) is not None:
                writer.append_message(message)
            elif streams:  # The iterator may have ended the link.
                asyncio.get_running_loop().call_soon(streams.popleft()[1])

    def _write_frames(self, frames: Sequence[bytes | bytearray]) -> None:
        if frames and self.sender is not None:
            byte_count = self.sender.write_frames(frames)
            if self._on_bytes_sent is not None:
                self._on_bytes_sent(self.peer, byte_count)
