"""Interrupts the planning of a large expression, so that the node's heartbeat is not delayed.

The planning of one task has no bound, and runs in the event loop. See journal/decisions/planning-cost.md.
"""

import signal
import time
from collections.abc import Callable
from math import inf
from types import FrameType

CHECK_CPU_SECONDS = 0.02
"""Of user time, so that the signal does not keep interrupting a long system call."""

PLANNING_MODULES = ("reorder.primitives.", "reorder.node.scheduling.", "reorder.node.transfer.")
"""Their work follows the size of an expression, or the number of blocks that it reads."""
SENDING_MODULES = ("reorder.transport.", "reorder.protocol.link")
"""Their state can be inconsistent, except while they call one of PLANNING_MODULES."""


def _is_planning(frame: FrameType | None) -> bool:
    while frame is not None and not (name := frame.f_globals.get("__name__", "")).startswith(SENDING_MODULES):
        if name.startswith(PLANNING_MODULES):
            return True
        frame = frame.f_back
    return False


class PlanningTimer:
    """Calls on_delay in a signal handler, whenever planning runs and interval has passed since restart.

    A loop that is blocked anywhere else, or in a system call, stays silent, and its node is evicted.
    """

    def __init__(self, interval: float, on_delay: Callable[[], None]) -> None:
        self._interval = interval
        self._on_delay = on_delay
        self._deadline = inf
        signal.signal(signal.SIGVTALRM, self._handle_signal)
        signal.siginterrupt(signal.SIGVTALRM, False)
        signal.setitimer(signal.ITIMER_VIRTUAL, CHECK_CPU_SECONDS, CHECK_CPU_SECONDS)

    def restart(self) -> None:
        self._deadline = time.monotonic() + self._interval

    def stop(self) -> None:
        self._deadline = inf
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)

    def _handle_signal(self, _: int, frame: FrameType | None) -> None:
        if time.monotonic() >= self._deadline and _is_planning(frame):
            self._deadline = inf  # The signal can interrupt this handler too.
            self._on_delay()
            self.restart()
