"""Turns a driver that has work, and waits for nothing, into an error instead of a hang."""

from reorder.driver.core.commit import Committer
from reorder.driver.core.recovery_policy import MAX_TICK_SECONDS
from reorder.driver.core.request_queue import RequestQueue
from reorder.driver.core.window import Window

DEADLOCK_SECONDS = 120.0
"""Far longer than the driver holds a launch or plans a replay."""


class DeadlockMonitor:
    def __init__(self) -> None:
        self._seconds = self._last_tick = 0.0
        self._state: object = None

    def check_state(
        self, window: Window, committer: Committer, requests: RequestQueue, is_waiting: bool, now: float
    ) -> str | None:
        """Call this on each tick. Return a description of the state once it has lasted DEADLOCK_SECONDS.

        is_waiting means that the driver waits for the program, the coordinators, a lease or a timeout.
        """
        elapsed, self._last_tick = min(now - self._last_tick, MAX_TICK_SECONDS), now
        dispatcher, tree = window.dispatcher, window.dispatcher.tree
        has_open_command = any(item.open_count for item in (tree.launches, tree.replicas, tree.barriers))
        is_busy = has_open_command or not committer.is_idle or requests.reader.request is not None
        # The oldest entry stays complete until its call confirms it.
        has_work = (not window.is_empty or bool(requests.requests)) and not window.complete
        state = dispatcher.view.epoch, dispatcher.last_sequence, window.get_oldest_entry()
        is_stuck = has_work and not (is_busy or is_waiting) and state == self._state
        self._state, self._seconds = state, self._seconds + elapsed if is_stuck else 0.0
        if self._seconds < DEADLOCK_SECONDS:
            return None
        self._seconds = 0.0
        return (
            f"the client has had work and no open command for {DEADLOCK_SECONDS:g} s, which is a bug: "
            f"epoch={state[0]}, last_sequence={state[1]}, running={len(window.running)}, "
            f"queued={len(window.queued)}, requests={[item.level.name for item in requests.requests]}, "
            f"watermarks={[item.value for item in (tree.launches, tree.replicas, tree.barriers)]}"
        )
