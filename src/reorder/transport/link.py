"""Everything that an endpoint keeps about one peer, and the writing of its frames."""

import asyncio
from collections.abc import Callable, Sequence
from math import inf

from msgspec import Struct

from reorder.transport.connection import Connection
from reorder.transport.stream import FrameStream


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

    def write_new_frames(self) -> None:
        if self.sender is not None:
            self._write_frames(self.stream.take_new_frames())

    def _write_frames(self, frames: Sequence[bytes | bytearray]) -> None:
        if frames and self.sender is not None:
            byte_count = self.sender.write_frames(frames)
            if self._on_bytes_sent is not None:
                self._on_bytes_sent(self.peer, byte_count)
