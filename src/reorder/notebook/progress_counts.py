"""The progress of one launch, in the units and at the source line that the user knows."""

from typing import NamedTuple

from reorder.driver.call_site import get_source_name
from reorder.driver.entry import Entry, EntryState
from reorder.driver.frontend.faults import MAP_OPERATION
from reorder.driver.launch import Origin

SourceLine = tuple[str, int]
"""(filename, lineno)."""


class Progress(NamedTuple):
    finished: int
    total: int
    unit: str


def measure_progress(entry: Entry) -> Progress:
    """Count the calls of a per-tile function, without the tasks that upload or buffer its inputs."""
    call_count = sum(record.stage.loop.tile_count for record in entry.records if record.stage.per_tile)
    finished, total = (
        (entry.summary.call_count, call_count) if call_count else (entry.summary.tile_count, entry.load.tasks)
    )
    unit = "items" if entry.origin and entry.origin.operation == MAP_OPERATION else "tasks"
    return Progress(total if entry.state >= EntryState.COMPLETE else min(finished, total), total, unit)


def get_program_line(origin: Origin) -> SourceLine:
    return origin.program_line or origin.line


def format_line(line: SourceLine) -> str:
    return f"{get_source_name(line[0])}:{line[1]}"
