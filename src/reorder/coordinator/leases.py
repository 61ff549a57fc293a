"""The leases under which members run tasks with external effects.

A node's unconfined tasks are killed when its lease expires. After an eviction, the driver dispatches no
launch with effects until then, so that an old task cannot overwrite what a later one has written.
A file writer need not wait for a node that refuses connections: a late task changes only its own staging
area, or writes the same bytes again.
"""

from collections.abc import Iterable
from math import inf

from reorder.coordinator.record import Record
from reorder.protocol.coordination import Fence
from reorder.transport.address import is_loopback_address


class LeaseTable:
    def __init__(self, record: Record, inherited_deadline: float) -> None:
        """inherited_deadline bounds the leases that earlier leaders have granted."""
        self._deadlines = {member.address: inherited_deadline for member in record.members.values()}
        self._refusing_addresses: set[str] = set()
        self._effect_deadline = self._writer_deadline = inherited_deadline if record.eviction_count else -inf

    def extend_lease(self, address: str, deadline: float) -> None:
        self._deadlines[address] = max(self._deadlines.get(address, -inf), deadline)
        self._refusing_addresses.discard(address)

    def handle_refusal(self, address: str) -> None:
        """The node refuses connections. Its process has ended, unless a firewall has answered for it."""
        self._refusing_addresses.add(address)

    def handle_departures(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            deadline, is_refusing = self._deadlines.pop(address, -inf), address in self._refusing_addresses
            self._refusing_addresses.discard(address)
            if not is_refusing:
                self._writer_deadline = max(self._writer_deadline, deadline)
            if not (is_refusing and is_loopback_address(address)):
                self._effect_deadline = max(self._effect_deadline, deadline)

    def get_fence(self, now: float) -> Fence:
        return Fence(max(0.0, self._effect_deadline - now), max(0.0, self._writer_deadline - now))
