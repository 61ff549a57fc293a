"""The progress of one launch, in the units and at the source line that the user knows."""

from typing import NamedTuple

from reorder.driver.call_site import get_source_name
from reorder.driver.entry import Entry, EntryState, StageRecord
from reorder.driver.frontend.faults import MAP_OPERATION
from reorder.driver.launch import Origin

SourceLine = tuple[str, int]
"""(filename, lineno)."""


class Progress(NamedTuple):
    finished: int
    total: int
    unit: str
    reused: int
    """The part of finished that has not run since the last dispatch."""


def _count_tiles(records: list[StageRecord], only_calls: bool) -> int:
    return sum(record.stage.loop.tile_count for record in records if record.stage.per_tile or not only_calls)


def measure_progress(entry: Entry) -> Progress:
    """Count the calls of a per-tile function, without the tasks that upload or buffer its inputs."""
    summary, has_calls = entry.summary, any(record.stage.per_tile for record in entry.records)
    total = _count_tiles(entry.records, has_calls)  # entry.load also counts the stages that were fused.
    finished, reused = summary.tile_count, summary.reused_tile_count
    if has_calls:
        finished, reused = summary.call_count, summary.reused_call_count
    unit = "items" if entry.origin and entry.origin.operation == MAP_OPERATION else "tasks"
    return Progress(
        total if entry.state >= EntryState.COMPLETE else min(finished, total), total, unit, reused
    )


def get_program_line(origin: Origin) -> SourceLine:
    return origin.program_line or origin.line


def format_line(line: SourceLine) -> str:
    return f"{get_source_name(line[0])}:{line[1]}"
