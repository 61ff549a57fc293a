"""Decides when reads from a straggling peer also take routes through other peers.

A network can limit a pair of hosts far below their interfaces, and then the slowest pair sets the time of a
shuffle or a commit. journal/detours.md has the measurements.
"""

from collections.abc import Hashable

import os
MAX_DETOUR_COUNT = int(os.environ.get("X_DET", 3))
"""Per peer."""
MIN_REMAINING_SECONDS = 0.1
"""A peer whose waiting bytes take less than this gains nothing from a new connection."""
SPARE_CAPACITY_FRACTION = 0.75
"""Below this fraction of its peak rate, the reader's own interface is not the limit."""
RATE_DECAY = 0.5
"""Per chunk."""


class RateEstimate:
    """Of one connection, while it has outstanding chunks."""

    def __init__(self) -> None:
        self._array_bytes = self._wire_bytes = self._seconds = 0.0

    @property
    def array_bytes_per_second(self) -> float:
        return self._seconds and self._array_bytes / self._seconds

    @property
    def wire_bytes_per_second(self) -> float:
        return self._seconds and self._wire_bytes / self._seconds

    def record_chunk(self, array_bytes: int, wire_bytes: int, seconds: float) -> None:
        self._array_bytes = RATE_DECAY * self._array_bytes + array_bytes
        self._wire_bytes = RATE_DECAY * self._wire_bytes + wire_bytes
        self._seconds = RATE_DECAY * self._seconds + seconds


class Burst:
    """A period in which some read is open at all times."""

    def __init__(self) -> None:
        self._rates: dict[Hashable, float] = {}
        self._total_rate = self._peak_rate = 0.0
        self._relays: dict[str, None] = {}
        """The peers that have finished, so that their links to the reader work and are free."""
        self._used_relays: dict[str, set[str]] = {}

    def set_rate(self, connection: Hashable, wire_bytes_per_second: float) -> None:
        self._total_rate += wire_bytes_per_second - self._rates.get(connection, 0.0)
        self._rates[connection] = wire_bytes_per_second
        self._peak_rate = max(self._peak_rate, self._total_rate)

    def set_finished(self, peer: str, is_finished: bool) -> None:
        if is_finished:
            self._relays[peer] = None
        else:
            self._relays.pop(peer, None)

    def take_relays(self, peer: str, waiting_bytes: int, array_bytes_per_second: float) -> list[str]:
        """Return the relays of the new detours to peer. None is returned twice for one peer."""
        if (
            not 0 < MIN_REMAINING_SECONDS * array_bytes_per_second < waiting_bytes
            or self._total_rate > SPARE_CAPACITY_FRACTION * self._peak_rate
        ):
            return []
        used = self._used_relays.setdefault(peer, set())
        relays = [relay for relay in self._relays if relay not in used][: MAX_DETOUR_COUNT - len(used)]
        used.update(relays)
        for relay in relays:  # The next straggler prefers the others.
            self._relays[relay] = self._relays.pop(relay)
        return relays
