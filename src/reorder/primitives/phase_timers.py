"""Measures how long an executor's task spends reading sources, importing modules and copying blocks."""

from threading import get_ident
from time import perf_counter


class _PhaseStack:
    def __init__(self) -> None:
        self.thread_id: int | None = None
        """Only this thread is measured, so the phases of a task never exceed its duration."""
        self.timers: list[PhaseTimer] = []
        self._switch_time = 0.0

    def charge_innermost_timer(self) -> None:
        now = perf_counter()
        if self.timers:
            self.timers[-1].seconds += now - self._switch_time
        self._switch_time = now


_stack = _PhaseStack()


class PhaseTimer:
    """A reentrant context manager. The time in a nested phase counts only for that phase."""

    def __init__(self) -> None:
        self.seconds = 0.0

    def __enter__(self) -> None:
        if _stack.thread_id == get_ident():
            _stack.charge_innermost_timer()
            _stack.timers.append(self)

    def __exit__(self, *details: object) -> None:
        if _stack.thread_id == get_ident():
            _stack.charge_innermost_timer()
            _stack.timers.pop()

    def take_seconds(self) -> float:
        """Return the time since the last call."""
        seconds, self.seconds = self.seconds, 0.0
        return seconds


def enable_phase_timers() -> None:
    """Measure the calling thread. It must not be inside a phase."""
    _stack.thread_id = get_ident()


read_timer, import_timer, copy_timer = PhaseTimer(), PhaseTimer(), PhaseTimer()
