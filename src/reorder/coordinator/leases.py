"""The leases under which members run tasks with external effects.

A node's unconfined tasks are killed when its lease expires. After an eviction, the driver dispatches no
launch with effects until then, so that an old task cannot overwrite what a later one has written.
"""

from collections.abc import Iterable
from math import inf

from reorder.coordinator.record import Record


class LeaseTable:
    def __init__(self, record: Record, inherited_deadline: float) -> None:
        """inherited_deadline bounds the leases that earlier leaders have granted."""
        self._deadlines = {member.address: inherited_deadline for member in record.members.values()}
        self._fence_deadline = inherited_deadline if record.eviction_count else -inf

    def extend_lease(self, address: str, deadline: float) -> None:
        self._deadlines[address] = max(self._deadlines.get(address, -inf), deadline)

    def handle_exit(self, address: str) -> None:
        """The node's process has ended, and its executors with it."""
        self._deadlines.pop(address, None)

    def handle_departures(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            self._fence_deadline = max(self._fence_deadline, self._deadlines.pop(address, -inf))

    def get_fence_seconds(self, now: float) -> float:
        """Return the time until the lease of every former member has expired."""
        return max(0.0, self._fence_deadline - now)
