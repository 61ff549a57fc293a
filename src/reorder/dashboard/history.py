"""What a session has done so far, by source line. The driver's I/O thread writes it. Its size is bounded."""

import time
from collections import deque
from copy import copy
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec import Struct

from reorder.driver.core.machine import DriverCore
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, EntryState, Failure
from reorder.driver.launch import Origin
from reorder.notebook.progress_counts import SourceLine, get_program_line, measure_progress
from reorder.protocol.cluster import Member, View
from reorder.protocol.messages import PhaseTimes

MAX_LINES = 500
MAX_SPANS = 24
MAX_OPERATIONS = 4
MAX_EVENTS = 50
MIN_GAP_FRACTION = 0.002
"""Of the session's duration. A shorter gap between two spans of a line could not be drawn."""

Span = tuple[float, float]


def get_stage_origin(entry: Entry, stage_index: int) -> Origin:
    """An entry whose cache plan is withdrawn has fewer records than its dispatch had stages."""
    return entry.records[min(stage_index, len(entry.records) - 1)].origin


class LineRecord(Struct, gc=False):
    """Every field is immutable, so a shallow copy is a snapshot."""

    operations: tuple[str, ...] = ()
    times: PhaseTimes = PhaseTimes()
    wall_seconds: float = 0.0
    """During which one of its launches was the oldest on the nodes."""
    spans: tuple[Span, ...] = ()
    """Those periods in seconds since the start of the session, without their shortest gaps."""

    def add_span(self, start: float, seconds: float) -> None:
        spans, end = self.spans, start + seconds
        last_start, last_end = spans[-1] if spans else (start, start)
        self.wall_seconds += seconds
        if start - last_end <= MIN_GAP_FRACTION * end:
            self.spans = (*spans[:-1], (last_start, end))
            return
        spans = (*spans, (start, end))
        if len(spans) > MAX_SPANS:
            index = min(range(MAX_SPANS), key=lambda index: spans[index + 1][0] - spans[index][1])
            spans = (*spans[:index], (spans[index][0], spans[index + 1][1]), *spans[index + 2 :])
        self.spans = spans


class LineProfile:
    def __init__(self, start_time: float) -> None:
        self.start_time = self.end_time = start_time
        self.records: dict[SourceLine, LineRecord] = {}
        """In the order of their first launches."""

    def copy_profile(self) -> "LineProfile":
        profile = LineProfile(self.start_time)
        profile.end_time = self.end_time
        profile.records = {line: copy(record) for line, record in self.records.items()}
        return profile

    def add_entry(self, entry: Entry, now: float) -> None:
        """Call this in program order. The lines of a batch divide its span in proportion to their times."""
        if entry.origin is None or not entry.records or entry.state == EntryState.QUEUED:
            return
        start = max(entry.dispatch_time, self.end_time)
        self.end_time = max(start, now if entry.state == EntryState.DISPATCHED else entry.complete_time)
        offset, seconds = start - self.start_time, self.end_time - start
        if not (stage_times := entry.summary.stage_times):
            self._get_record(entry.origin).add_span(offset, seconds)
            return
        scale = seconds / sum([times.total for times in stage_times.values()])
        for index in sorted(stage_times):
            record, times = self._get_record(get_stage_origin(entry, index)), stage_times[index]
            record.times += times
            record.add_span(offset, share := scale * times.total)
            offset += share

    def _get_record(self, origin: Origin) -> LineRecord:
        records, line = self.records, get_program_line(origin)
        if (record := records.get(line)) is None:
            if len(records) >= MAX_LINES:
                del records[min(records, key=lambda key: records[key].wall_seconds)]
            record = records[line] = LineRecord()
        if origin.operation not in record.operations and len(record.operations) < MAX_OPERATIONS:
            record.operations += (origin.operation,)
        return record


class EpochEvent(NamedTuple):
    time: float
    reason: str
    departed: list[Member]
    joined_count: int


class LoopProgress(NamedTuple):
    """The finished launches of a line that each had the next one of that line behind them."""

    line: SourceLine
    start_time: float
    finished: int


class SessionHistory:
    """Times are those of the monotonic clock."""

    def __init__(self) -> None:
        self.profile = LineProfile(time.monotonic())
        self.failures: deque[tuple[Origin, float]] = deque(maxlen=MAX_EVENTS)
        self.epochs: deque[EpochEvent] = deque(maxlen=MAX_EVENTS)
        self.loop: LoopProgress | None = None
        self._members: tuple[Member, ...] = ()

    def attach_to_core(self, core: DriverCore) -> None:
        """Call this on the I/O thread, once core has attached."""
        self._members = core.window.dispatcher.view.members
        core.on_event = partial(self._handle_event, core.window)

    def _advance_loop(self, window: Window, entry: Entry, line: SourceLine) -> LoopProgress | None:
        entries = chain(window.complete, window.running, window.queued)
        origin = next((item.origin for item in entries if item.records), None)
        if entry.state < EntryState.COMPLETE or origin is None or get_program_line(origin) != line:
            return None
        loop = self.loop or LoopProgress(line, max(entry.dispatch_time, self.profile.end_time), 0)
        return LoopProgress(line, loop.start_time, loop.finished + measure_progress(entry).total)

    def _handle_event(self, window: Window, event: Entry | Failure | View) -> None:
        now = time.monotonic()
        if isinstance(event, Entry):
            if event.origin and event.records:
                self.loop = self._advance_loop(window, event, get_program_line(event.origin))
            self.profile.add_entry(event, now)
            return
        self.loop = None
        for entry in window.get_entries():  # Their dispatches are about to be undone.
            self.profile.add_entry(entry, now)
        if isinstance(event, View):
            old, new = set(self._members), set(event.members)
            departed = [member for member in self._members if member not in new]
            self.epochs.append(EpochEvent(now, event.reason, departed, len(new - old)))
            self._members = event.members
        elif event.entry is not None and event.entry.origin is not None:
            self.failures.append((event.entry.origin, now))
