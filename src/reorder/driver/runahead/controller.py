"""Connects the front end to the fork: starts it during a wait, and ends it once it is of no more use."""

import resource
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import psutil

from reorder.confinement.filters import is_confinement_available
from reorder.confinement.fork import fork_confined
from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.entry import Entry, Prediction
from reorder.driver.frontend.front_end import WAIT_SLICE_SECONDS, FrontEnd
from reorder.driver.runahead.loops import is_inside_for_loop
from reorder.driver.runahead.policy import ForkPolicy
from reorder.driver.runahead.predictor import (
    CHILD_TIMEOUT_SECONDS,
    LOOKAHEAD_SECONDS,
    Predictor,
    exit_with_reason,
    read_messages,
    write_message,
    write_prediction,
)
from reorder.driver.runahead.repetition import RepetitionPredictor

CHILD_MEMORY_BYTES = 1 << 30
STALL_TIMEOUT_SECONDS = 0.5
"""A fork that is behind the real driver, and that has predicted nothing for this long, is blocked."""
REAP_TIMEOUT_SECONDS = 5.0
MIN_REPETITION_HITS = 4
"""Fewer do not repay the misprediction at the end of the loop."""

_Line = tuple[str, str, int]
"""Operation, filename and line number."""
_FINAL_REASONS = ("end of cell", "client closed")
_EXTERNAL_REASONS = ("fault", "interrupt", "block count")
"""They say nothing about the next run of the line."""


@dataclass
class _Attempt:
    """One fork, and what the policy needs to judge it."""

    predictor: Predictor
    line: _Line
    initial_hits: int
    initial_mispredictions: int
    blocking_seconds: float = 0.0
    wait_count: int = 0
    repetition_count: int = 0
    """Of the waits, those that could have been predicted without the fork."""
    is_drained: bool = False
    """Set on the I/O thread after the fork's last prediction."""
    has_ended: bool = False


def _is_debugger_attached() -> bool:
    monitoring = getattr(sys, "monitoring", None)
    return sys.gettrace() is not None or bool(monitoring and monitoring.get_tool(monitoring.DEBUGGER_ID))


def _measure_effective_heap() -> int:
    """Return the size of a heap in small pages that takes as long to fork as this one.

    A byte in a huge page costs about a tenth. Each small page has taken a fault, which bounds their number.
    """
    memory = psutil.Process().memory_info()
    heap_bytes: int = memory.rss - memory.shared
    small_page_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_minflt * resource.getpagesize()
    return min(heap_bytes, small_page_bytes + heap_bytes // 10)


class RunaheadController:
    """Implements front_end.Runahead. The front end calls it with its lock held."""

    def __init__(self, front_end: FrontEnd) -> None:
        self.is_child = False
        self.policy = ForkPolicy()
        self._is_confinable = is_confinement_available()
        self._front_end = front_end
        self._backend = front_end.backend
        self._core = front_end.core
        self._attempt: _Attempt | None = None
        self.repetition = RepetitionPredictor(self._core.window.fusion.get_chain_limit)
        self._initial_hit_count = 0
        """When the repetition became active."""
        self._fused_hit_count = 0
        self._has_refused_repetition = False
        """Set on the I/O thread after a misprediction or a squash."""
        self._unreaped: list[Predictor] = []
        self._child_descriptor = -1
        self._is_looking_ahead = False
        self._fork_count = 0
        self._fork_seconds = 0.0
        self._stop_counts: Counter[str] = Counter()
        self._last_stop: str | None = None
        self._shell = get_ipython_shell()
        if self._shell is not None:
            self._shell.events.register("post_execute", self._handle_cell_end)

    def run_ahead(self, entry: Entry, is_done: Callable[[], bool]) -> None:
        self._fused_hit_count += entry.is_confirmed
        if self._predict_repetition(entry):
            return
        if (attempt := self._attempt) is not None:
            attempt.predictor.driver_ordinal = entry.ordinal
            if not entry.is_confirmed:
                self._front_end.wait_until(
                    lambda: is_done() or self._find_end_reason(attempt, entry) is not None
                )
            if (reason := self._find_end_reason(attempt, entry)) is None:
                attempt.wait_count += 1
                return
            self._end_attempt(attempt, reason)
        if entry.origin is None or not self._can_fork(entry, is_done):
            return
        line, start = entry.origin.call_site, time.monotonic()
        heap_bytes = self._wait_until_fork_is_due(line, start, is_done)
        if heap_bytes is not None and not _is_debugger_attached():
            self._start_fork(entry, line, heap_bytes)
            if self.is_child:
                return
        if not is_done():
            self._front_end.wait_until(is_done)
        seconds = time.monotonic() - start
        self.policy.record_wait(line, seconds)
        if self._attempt is not None:
            self._attempt.blocking_seconds = seconds

    def _predict_repetition(self, entry: Entry) -> bool:
        """Return whether entry is part of a loop that needs no fork."""
        repetition = self.repetition
        if self._has_refused_repetition:
            self._end_repetition()
        if not (self._is_confinable and repetition.record_launch(entry) and entry.origin):
            if repetition.is_active:
                self._end_repetition()
            return False
        if self._attempt is not None:
            self._attempt.repetition_count += 1
            return False
        if not repetition.is_active:
            if _is_debugger_attached():
                return False
            self._initial_hit_count = self._count_hits()
        self.policy.record_repetition(entry.origin.call_site)
        for prediction in repetition.predict_launches():
            self._core.commands.append(partial(self._deliver_repetition, prediction))
        return True

    def _deliver_repetition(self, prediction: Prediction) -> None:
        self._has_refused_repetition |= not self._core.add_prediction(prediction)

    def _end_repetition(self, reason: str = "") -> None:
        is_active, self._has_refused_repetition = self.repetition.is_active, False
        if is_active:
            self._front_end.channel.post(self._core.discard_predictions)
        hit_count = self._count_hits() - self._initial_hit_count
        self.repetition.reset(
            is_active and hit_count < MIN_REPETITION_HITS and reason not in _EXTERNAL_REASONS
        )

    def _count_hits(self) -> int:
        """A launch that had already succeeded counts here too, since the I/O thread may lag behind."""
        return self._core.statistics["runahead_hits"] + self._fused_hit_count

    def _can_fork(self, entry: Entry, is_done: Callable[[], bool]) -> bool:
        return self._is_confinable and not entry.side_effects and not is_done()

    def _wait_until_fork_is_due(self, line: _Line, start: float, is_done: Callable[[], bool]) -> int | None:
        """Return the size of the heap, or None if the wait ended first."""
        # Most waits end before the shortest possible delay, and need no inspection of the heap or the stack.
        shortest_delay = min(self.policy.get_fork_delay(line, is_in_loop) for is_in_loop in (False, True))
        if self._wait_for_deadline(start + shortest_delay, is_done):
            return None
        heap_bytes = _measure_effective_heap()
        self.policy.record_heap_size(heap_bytes)
        delay = self.policy.get_fork_delay(line, is_inside_for_loop(*line[1:]))
        return None if self._wait_for_deadline(start + delay, is_done) else heap_bytes

    def _wait_for_deadline(self, deadline: float, is_done: Callable[[], bool]) -> bool:
        """Return whether is_done holds by deadline."""
        remaining = deadline - time.monotonic()
        if remaining > 0 and not self._backend.wait_until(is_done, min(remaining, WAIT_SLICE_SECONDS)):
            # This wait shows progress and detects a lost quorum, but sees the deadline only at a tick.
            self._front_end.wait_until(lambda: is_done() or time.monotonic() >= deadline)
        return is_done()

    def _start_fork(self, entry: Entry, line: _Line, heap_bytes: int) -> None:
        """Fork. The predictor's thread then calls _post_prediction and _post_end."""
        self._backend.wait_until(lambda: True, WAIT_SLICE_SECONDS)  # The nodes run entry during the fork.
        start = time.thread_time()
        try:
            fork = fork_confined(CHILD_MEMORY_BYTES, CHILD_TIMEOUT_SECONDS)
        except OSError:
            self._record_stop("fork failed")
            self.policy.record_outcome(line, 0, 0.0)
            return
        if fork.pid == 0:
            self.is_child = self._front_end.is_predicting = True
            self._child_descriptor = fork.descriptor
            return
        seconds = time.thread_time() - start
        predictor = Predictor(fork, entry.ordinal, self._post_prediction, self._post_end)
        statistics = self._core.statistics
        self._attempt = _Attempt(predictor, line, self._count_hits(), statistics["runahead_mispredictions"])
        self._unreaped = [*(other for other in self._unreaped if not other.wait_until_reaped(0)), predictor]
        self._fork_count += 1
        self._fork_seconds += seconds
        self.policy.record_fork(seconds, heap_bytes)
        predictor.start_thread()

    def _post_prediction(self, predictor: Predictor, prediction: Prediction) -> None:
        if (attempt := self._attempt) is not None and attempt.predictor is predictor:
            self._backend.post_call(self._deliver_prediction, attempt, prediction)

    def _deliver_prediction(self, attempt: _Attempt, prediction: Prediction) -> None:
        if attempt.has_ended:
            return
        if self._is_mispredicted(attempt):
            attempt.predictor.kill_fork("misprediction")
        elif not self._core.add_prediction(prediction):
            attempt.predictor.kill_fork(
                "fault" if self._core.window.fault or self._core.failure else "squash"
            )

    def _post_end(self, predictor: Predictor) -> None:
        if (attempt := self._attempt) is not None and attempt.predictor is predictor:
            self._backend.post_call(setattr, attempt, "is_drained", True)

    def _is_mispredicted(self, attempt: _Attempt) -> bool:
        return self._core.statistics["runahead_mispredictions"] != attempt.initial_mispredictions

    def _find_end_reason(self, attempt: _Attempt, entry: Entry) -> str | None:
        """Return why attempt cannot help beyond entry although a new fork might, or None."""
        predictor = attempt.predictor
        if self._is_mispredicted(attempt):
            return "misprediction"
        if attempt.is_drained:
            # After the last prediction, a new fork would stop where this one did.
            is_exhausted = (
                not self._core.window.prediction_count and predictor.predicted_ordinal != entry.ordinal
            )
            return predictor.end_reason if is_exhausted else None
        is_behind_driver = predictor.predicted_ordinal < entry.ordinal
        return (
            "blocked"
            if is_behind_driver and time.monotonic() - predictor.progress_time > STALL_TIMEOUT_SECONDS
            else None
        )

    def _end_attempt(self, attempt: _Attempt, reason: str) -> None:
        attempt.has_ended = True
        attempt.predictor.kill_fork(reason)
        self._backend.post_call(self._core.discard_predictions)
        self._attempt = None
        is_mispredicted = self._is_mispredicted(attempt)
        self._record_stop("misprediction" if is_mispredicted else attempt.predictor.end_reason or reason)
        adopted_count = min(attempt.wait_count, self._count_hits() - attempt.initial_hits)
        if adopted_count or reason not in _EXTERNAL_REASONS:
            self.policy.record_outcome(attempt.line, adopted_count, attempt.blocking_seconds, is_mispredicted)
        if attempt.repetition_count >= max(MIN_REPETITION_HITS, attempt.wait_count // 2):
            self.policy.record_repetition(attempt.line)

    def _record_stop(self, reason: str) -> None:
        self._stop_counts[reason] += 1
        self._last_stop = reason

    def look_ahead(self) -> list[bytes]:
        self.stop("forwarding")
        if not self._is_confinable or _is_debugger_attached():
            return []
        self._backend.wait_until(lambda: True, WAIT_SLICE_SECONDS)
        start = time.thread_time()
        try:
            fork = fork_confined(CHILD_MEMORY_BYTES, LOOKAHEAD_SECONDS)
        except OSError:
            self._record_stop("fork failed")
            return []
        if fork.pid == 0:
            self.is_child = self._is_looking_ahead = self._front_end.is_predicting = True
            self._child_descriptor = fork.descriptor
            return []
        self._fork_count += 1
        self._fork_seconds += time.thread_time() - start
        return read_messages(fork)

    def send_message(self, data: bytes) -> None:
        write_message(self._child_descriptor, data)

    def send_prediction(self, entry: Entry) -> None:
        if self._is_looking_ahead:
            return
        if entry.side_effects or self._core.kernels.has_effectful_kernel(entry):
            exit_with_reason("side effects")
        if self._core.kernels.has_file_reading_kernel(entry):
            exit_with_reason("task reads files")
        write_prediction(self._child_descriptor, entry)

    def stop(self, reason: str) -> None:
        if self.is_child:
            exit_with_reason(reason)
        if self._attempt is not None:
            self._end_attempt(self._attempt, reason)
        self._end_repetition(reason)
        self.policy.end_interval()
        if reason in _FINAL_REASONS:
            self._unreaped = [
                item for item in self._unreaped if not item.wait_until_reaped(REAP_TIMEOUT_SECONDS)
            ]
        if reason == "client closed" and self._shell is not None:
            self._shell.events.unregister("post_execute", self._handle_cell_end)
            self._shell = None

    def _handle_cell_end(self) -> None:
        # If another thread is inside a launch, the fork is that thread's and does not belong to the cell.
        if self._front_end.lock.acquire(timeout=WAIT_SLICE_SECONDS):
            try:
                if self._attempt is not None:
                    self._front_end.flush_batch()
                self.stop("end of cell")
            finally:
                self._front_end.lock.release()

    def get_statistics(self) -> dict[str, Any]:
        if not self._is_confinable:
            state = "no confinement"
        else:
            state = "debugger" if _is_debugger_attached() else "on"
        return {
            "runahead_state": state,
            "runahead_forks": self._fork_count,
            "runahead_fork_seconds": self._fork_seconds,
            "runahead_stops": dict(self._stop_counts),
            "runahead_last_stop": self._last_stop,
        }
