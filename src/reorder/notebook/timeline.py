"""A picture of the reorder buffer: each launch from its dispatch to its commit or squash."""

import io
import math
import os
from collections.abc import Sequence

from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch

from reorder.driver.entry import TimelineEvent

MAX_LABELED_ROWS = 60
STRAGGLER_FACTOR, MIN_STRAGGLER_SECONDS = 3, 0.1
"""A block is named if it took this many times the mean of the others, and at least this long."""
_BLOCK_COLOR = "#1a1a1a"
_COLORS = {
    "in flight": "#2b7bba",
    "waiting for commit": "#b5d4ea",
    "failed": "#d62728",
    "squashed": "#999999",
}


class TimelineFigure(Figure):
    """Displays in a notebook even if pyplot has not been used."""

    def _repr_png_(self) -> bytes:
        buffer = io.BytesIO()
        self.savefig(buffer, format="png")
        return buffer.getvalue()


def plot_events(events: Sequence[TimelineEvent], row_count: int) -> Figure:
    """Draw one row for each of the last row_count events, in the order of dispatch."""
    events = sorted(events, key=_get_sort_key)[-row_count:]
    figure = TimelineFigure((9, 1.4 + 0.2 * min(max(len(events), 4), MAX_LABELED_ROWS)), layout="constrained")
    axes = figure.subplots()
    start = events[0].dispatch_time if events else 0.0
    bars: dict[str, list[tuple[int, float, float]]] = {phase: [] for phase in _COLORS}
    for row, event in enumerate(events):
        if event.outcome == "committed":
            bars["in flight"].append((row, event.dispatch_time, event.complete_time))
            bars["waiting for commit"].append((row, event.complete_time, event.end_time))
        else:
            bars[event.outcome].append((row, event.dispatch_time, event.end_time))
    is_labeled = len(events) <= MAX_LABELED_ROWS
    for phase, spans in reversed(bars.items()):
        if spans:
            rows, starts, ends = zip(*spans, strict=True)
            widths = [end - begin for begin, end in zip(starts, ends, strict=True)]
            # The edge keeps a bar visible when it is narrower than a pixel.
            style = {"color": _COLORS[phase], "edgecolor": _COLORS[phase], "linewidth": 0.8}
            axes.barh(rows, widths, 0.7, [begin - start for begin in starts], **style)  # type: ignore[arg-type]
    _draw_block_times(axes, events, start, is_labeled)
    if is_labeled:
        axes.set_yticks(range(len(events)), map(_label_event, events), fontsize=8, parse_math=False)
    else:
        axes.set_ylabel("Launch or batch, in the order of dispatch")
    axes.set_ylim(max(len(events), 1) - 0.4, -0.6)
    axes.set_xlim(left=0)
    axes.set_xlabel("Seconds")
    axes.grid(axis="x", alpha=0.3)
    axes.set_axisbelow(True)
    axes.spines[["top", "right"]].set_visible(False)
    handles: list[Artist] = [Patch(color=color, label=phase) for phase, color in _COLORS.items()]
    handles.append(Line2D([], [], color=_BLOCK_COLOR, linewidth=1, label="slowest block"))
    figure.legend(handles=handles, loc="outside upper right", ncols=len(handles), frameon=False, fontsize=9)
    return figure


def _draw_block_times(axes: Axes, events: Sequence[TimelineEvent], start: float, is_labeled: bool) -> None:
    """Draw the duration of each event's slowest block from its dispatch, and a tick at the others' mean."""
    lines = []
    for row, event in enumerate(events):
        if (summary := event.summary).block_count < 2:
            continue
        begin, (seconds, _, tile) = event.dispatch_time - start, summary.slowest_block
        mean_seconds = (summary.total_seconds - seconds) / (summary.block_count - 1)
        lines.append((row, begin, begin + seconds, begin + mean_seconds))
        if is_labeled and seconds >= max(STRAGGLER_FACTOR * mean_seconds, MIN_STRAGGLER_SECONDS):
            text = f"tile {tile}: {seconds:.2g} s, others {mean_seconds:.2g} s"
            box = {"facecolor": "white", "edgecolor": "none", "pad": 0.5}
            axes.text(begin + seconds, row, text, fontsize=7, ha="right", va="center", bbox=box)
    if lines:
        rows, begins, ends, means = zip(*lines, strict=True)
        axes.hlines(rows, begins, ends, color=_BLOCK_COLOR, linewidth=1)
        axes.plot(means, rows, "|", color=_BLOCK_COLOR, markersize=5)


def _get_sort_key(event: TimelineEvent) -> tuple[float, float]:
    return event.dispatch_time, event.origin.launch_index if event.origin else math.inf


def _label_event(event: TimelineEvent) -> str:
    tasks = f"{event.task_count:,} task{'' if event.task_count == 1 else 's'}"
    if event.origin is None:
        return f"prediction, {tasks}"
    others = f" and {event.launch_count - 1} more" if event.launch_count > 1 else ""
    location = os.path.basename(event.origin.label)
    return f"{event.origin.launch_index}: {event.origin.operation}{others} at {location}, {tasks}"
