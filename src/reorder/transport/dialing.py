"""The order and the number of an endpoint's concurrent dials.

In a first shuffle every node needs every other at the same time. If all dialled at once, each pair would do
two handshakes, and none would finish before nearly all had. With a limit, half of the peers have dialled
this endpoint before their turn comes. journal/decisions/first-shuffle.md has the measurements.
"""

import asyncio
import random
from collections.abc import Callable

from reorder.transport.link import PeerLink

MAX_CONCURRENT_DIALS = 8
SLOT_SECONDS = 0.1
"""A dial stops counting toward the limit after this long, so that slow peers do not delay the others."""
JITTER_SECONDS = 1.0
"""Dials that are requested within this interval start in random order, so that no peer gets them all."""


class DialQueue:
    """Newer dials go first: a dial to a new leader must not wait for the rest of a shuffle."""

    def __init__(self, start_dial: Callable[[PeerLink], None]) -> None:
        self._start_dial = start_dial
        self._priorities: dict[PeerLink, float] = {}
        self._slot_timers: dict[PeerLink, asyncio.TimerHandle] = {}
        self._random = random.Random()
        self._is_start_scheduled = False

    def add_link(self, link: PeerLink) -> None:
        self._priorities[link] = asyncio.get_running_loop().time() + self._random.uniform(0, JITTER_SECONDS)
        self._schedule_start()

    def remove_link(self, link: PeerLink) -> None:
        """Cancel the dial of link if it is waiting, or release its slot."""
        self._priorities.pop(link, None)
        if timer := self._slot_timers.pop(link, None):
            timer.cancel()
            self._schedule_start()

    def _schedule_start(self) -> None:
        if self._priorities and not self._is_start_scheduled:
            self._is_start_scheduled = True
            asyncio.get_running_loop().call_soon(self._start_dials)

    def _start_dials(self) -> None:
        self._is_start_scheduled = False
        while self._priorities and len(self._slot_timers) < MAX_CONCURRENT_DIALS:
            link = max(self._priorities, key=self._priorities.__getitem__)
            del self._priorities[link]
            self._slot_timers[link] = asyncio.get_running_loop().call_later(
                SLOT_SECONDS, self.remove_link, link
            )
            self._start_dial(link)
