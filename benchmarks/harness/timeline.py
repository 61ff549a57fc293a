"""Where the time of one run goes, from the client's launches and the nodes' activity logs.

It assumes one node with one executor per core on each machine, and synchronized clocks.
"""

import linecache
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

import reorder as ro
from reorder.dashboard.history import get_stage_origin
from reorder.driver.entry import Entry, EntryState
from reorder.notebook.progress_counts import get_program_line

FINAL_PHASE = "commit, publish"
SEQUENCES_PER_EPOCH = 1 << 32
COLUMNS = (
    *("Phase", "Start", "50%", "90%", "Last", "Launch tails"),
    *("Tasks", "Sending", "Other CPU", "Disk", "Store", "Peers", "Memory", "Copies", "No task"),
    *("MB/s in", "The last machine"),
)


def _find_step(entry: Entry) -> str | None:
    """Return the step of the job that contains the line of the costliest stage."""
    times = entry.summary.stage_times or {}
    stage_index = max(times, key=lambda index: times[index].total, default=0)
    filename, line_number = get_program_line(get_stage_origin(entry, stage_index))
    steps = re.findall(r'measure_step\("(.+?)"\)', "".join(linecache.getlines(filename)[:line_number]))
    return steps[-1] if steps else None


@contextmanager
def record_launches(client: ro.Client) -> Iterator[dict[str, Any]]:
    """Yield a record that has the start, the end and the step of each dispatch once the block has ended."""
    core, steps = client.session.core, {}
    handle_event = core.on_event

    def record_event(event: Any) -> None:
        handle_event(event)
        is_dispatch = isinstance(event, Entry) and event.origin and event.state != EntryState.QUEUED
        if is_dispatch and event.records and (step := _find_step(event)):
            steps[core.window.dispatcher.view.epoch * SEQUENCES_PER_EPOCH + event.sequence] = step

    record: dict[str, Any] = {"start": time.time()}
    core.on_event = record_event
    try:
        yield record
    finally:
        core.on_event = handle_event
        record |= {"end": time.time(), "launches": sorted(steps.items())}


def _attribute_samples(samples: pd.DataFrame) -> pd.DataFrame:
    """Divide the core seconds of each interval. An idle core gets the first reason that applies."""
    deltas, state = samples.diff().iloc[1:], samples.iloc[1:]
    result = pd.DataFrame({"time": state.time, "seconds": deltas.time, "total": deltas.host_seconds})
    idle = deltas.host_idle_seconds
    result["received"], result["stolen"] = deltas.host_received_bytes, deltas.host_stolen_seconds
    result["Tasks"], result["Sending"] = deltas.executor_seconds, deltas.transfer_seconds
    result["Disk"] = deltas.host_disk_wait_seconds
    result["Other CPU"] = result.total - idle - result.Disk - result.Tasks - result.Sending
    result["Store"] = (state.running_tasks * deltas.time - result.Tasks).clip(0, idle)
    idle = idle - result.Store
    reasons = {"Peers": "tasks_without_inputs", "Memory": "ready_tasks", "Copies": "pending_copies"}
    for reason in ("Memory", "Peers", "Copies"):
        result[reason] = idle.where(state[reasons[reason]] > 0, 0)
        idle = idle - result[reason]
    result["No task"] = idle
    has_launch = state.oldest_sequence > 0
    result["launch"] = (state.epoch * SEQUENCES_PER_EPOCH + state.oldest_sequence).where(has_launch)
    result["has_copies"] = state.pending_copies > 0
    return result


def _describe_last_machine(samples: pd.DataFrame, machine: str) -> str:
    totals = samples.groupby("machine")[["Tasks", "received", "stolen", "total"]].sum()
    if machine not in totals.index:
        return ""
    own, median = totals.loc[machine], totals.median()
    ratios = [own[name] / median[name] if median[name] else np.nan for name in ("Tasks", "received")]
    return f"{machine}: {ratios[0]:.1f}x CPU, {ratios[1]:.1f}x bytes, {own.stolen / own.total:.0%} stolen"


def format_timeline(run: dict[str, Any], log_paths: list[Path]) -> str:
    """Return a Markdown table. The shares are of all cores, from the start of a phase until its 90%."""
    tables = {}
    for path in log_paths:
        samples = pd.read_csv(path, on_bad_lines="skip").dropna()
        samples = samples[samples.time.between(run["start"], run["end"])]
        if len(samples) > 1:
            tables[path.name.partition(".")[0]] = _attribute_samples(samples)
    samples = pd.concat(tables, names=["machine", "row"]).reset_index()
    samples["time"] -= run["start"]

    def get_finish_times(is_active: Any, start: float) -> Any:
        return samples[is_active].groupby("machine").time.max().reindex(tables).fillna(start).clip(start)

    launches, duration = run["launches"], run["end"] - run["start"]
    last_launches = [a for a, b in pairwise([*launches, (0, None)]) if a[1] != b[1]]
    lines, start, previous_launch = [COLUMNS, ("---",) * len(COLUMNS)], 0.0, 0
    for last_launch, phase in [*last_launches, (None, FINAL_PHASE)]:
        if last_launch is None:
            times = get_finish_times(samples.has_copies, start)
            median, ninetieth, end, tail_seconds = *times.quantile([0.5, 0.9]), duration, 0.0
        else:
            times = get_finish_times(samples.launch <= last_launch, start)
            median, ninetieth, end = times.quantile([0.5, 0.9, 1])
            tail_seconds, launch_start = 0.0, start
            for launch in (launch for launch, _ in launches if previous_launch < launch <= last_launch):
                launch_times = get_finish_times(samples.launch <= launch, launch_start)
                launch_start = launch_times.max()
                tail_seconds += launch_start - launch_times.quantile(0.9)
            previous_launch = last_launch
        if end > start:
            in_phase = samples[samples.time.between(start, end, inclusive="right")]
            early = in_phase[in_phase.time <= ninetieth] if ninetieth > start else in_phase
            sums = early.sum(numeric_only=True)
            lines.append(
                (
                    phase,
                    *(f"{value:.1f}" for value in (start, median, ninetieth, end, tail_seconds)),
                    *(f"{sums[name] / max(sums.total, 1e-9):.0%}" for name in COLUMNS[6:15]),
                    f"{sums.received / max(sums.seconds, 1e-9) / 1e6:.0f}",
                    _describe_last_machine(in_phase, times.idxmax()) if times.max() > start else "",
                )
            )
        start = end
    sums, data_bytes = samples.sum(numeric_only=True), run["data_bytes"]
    summary = (
        f"{run['variant']}: {duration:.1f} s on {len(tables)} machines. Per GB of data: "
        + ", ".join(f"{name} {1e9 * sums[name] / data_bytes:.1f}" for name in COLUMNS[6:9])
        + f" CPU-s, and {sums.received / data_bytes:.2f} GB received."
    )
    return "\n".join([summary, "", *(f"| {' | '.join(line)} |" for line in lines)])
