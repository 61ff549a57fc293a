"""The JSON document that the page draws. Every list and string in it has a maximum length."""

import linecache
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from heapq import nlargest
from itertools import groupby
from math import inf
from typing import Any

from msgspec.structs import astuple

from reorder.dashboard.history import get_stage_origin
from reorder.dashboard.snapshot import Snapshot
from reorder.deploy.batch.state import JobTable, Phase
from reorder.driver.call_site import get_source_name
from reorder.driver.entry import Entry, EntryState
from reorder.driver.frontend.faults import Fault, describe_region
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Origin, Value
from reorder.notebook.progress_counts import SourceLine, get_program_line, measure_progress
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import ClusterStatus
from reorder.protocol.messages import PhaseTimes

MAX_WINDOW_ROWS = 12
MAX_LINE_ROWS = 40
MAX_VARIABLE_ROWS = 10
MAX_FAULT_ROWS = 20
MAX_JOB_ROWS = 8
MAX_NODE_ROWS = 2048
MAX_TEXT_LENGTH = 300
MAX_TRACEBACK_LENGTH = 3000
_NODE_AMOUNTS = ("executors", "busy", "memory_bytes", "used_bytes", "disk_bytes")

Row = dict[str, Any]


def build_summary(
    snapshot: Snapshot,
    status: ClusterStatus | None,
    job_table: JobTable | None,
    faults: Sequence[Fault],
    variables: Row,
) -> Row:
    """Times are seconds since the client connected. status is None if no coordinator has answered."""
    elapsed_seconds = snapshot.time - snapshot.profile.start_time
    return {
        "time": time.time(),
        "elapsed_seconds": elapsed_seconds,
        "state": _truncate(snapshot.state),
        "launch_count": snapshot.statistics.get("launches_retired", 0),
        "prediction_count": snapshot.prediction_count,
        "stored_bytes": snapshot.stored_bytes,
        "read_bytes": snapshot.statistics.get("bytes_read", 0),
        "repairing_shard_count": status.repairing_shard_count if status else 0,
        "window": _limit_rows(_summarize_window(snapshot), MAX_WINDOW_ROWS),
        "lines": _summarize_lines(snapshot),
        "variables": variables,
        "nodes": _summarize_nodes(snapshot.members, status),
        "faults": _summarize_faults(snapshot, faults),
        "events": _summarize_epochs(snapshot, status),
        "checkpoint": _truncate(snapshot.latest_checkpoint),
        "checkpoint_error": _truncate(snapshot.checkpoint_error),
        "jobs": _summarize_jobs(snapshot.members, job_table),
    }


def _truncate(text: str, length: int = MAX_TEXT_LENGTH) -> str:
    return text if len(text) <= length else text[: length - 1] + "…"


def _truncate_traceback(text: str) -> str:
    """A long message at its end must not displace the frames."""
    return "\n".join(map(_truncate, text.splitlines()))[-MAX_TRACEBACK_LENGTH:]


def _limit_rows(rows: list[Row], count: int) -> Row:
    return {"rows": rows[:count], "count": len(rows)}


def _describe_line(line: SourceLine) -> Row:
    name = get_source_name(line[0])
    return {
        "label": _truncate(f"{os.path.basename(name)}:{line[1]}"),
        "path": _truncate(f"{name}:{line[1]}"),
        "source": _truncate(linecache.getline(*line).strip()),
    }


def _get_current_origin(entry: Entry) -> Origin:
    """Return the youngest launch of a batch for which the nodes have reported a task."""
    return get_stage_origin(entry, max(entry.summary.stage_times or [0]))


def _summarize_window(snapshot: Snapshot) -> list[Row]:
    """Return a row for each run of launches from one line, from the oldest unfinished one on."""
    entries = snapshot.window_entries
    finished = [entry for entry in entries if entry.state >= EntryState.COMPLETE]
    head_time = max([snapshot.profile.end_time, *(entry.complete_time for entry in finished)])
    pending = [entry for entry in entries if entry.state < EntryState.COMPLETE]
    rows: list[Row] = []
    for line, group in groupby(pending, lambda entry: get_program_line(_get_current_origin(entry))):
        if len(rows) >= MAX_WINDOW_ROWS:
            rows.append({})
            continue
        first, *others = group
        counts = [measure_progress(entry) for entry in (first, *others)]
        finished_count, total = sum(item.finished for item in counts), sum(item.total for item in counts)
        is_running = first.state == EntryState.DISPATCHED
        # The nodes prefer older launches, so only the oldest has a rate of its own.
        seconds = snapshot.time - max(first.dispatch_time, head_time) if is_running and not rows else None
        if not rows and (loop := snapshot.loop) and loop.line == line:
            finished_count, total = finished_count + loop.finished, total + loop.finished
            seconds = snapshot.time - loop.start_time
        rows.append(
            _describe_line(line)
            | {
                "operation": _truncate(_get_current_origin(first).operation),
                "launch_count": sum(entry.load.launches for entry in (first, *others)),
                "state": "replaying" if first.is_replay else "running" if is_running else "queued",
                "finished": finished_count,
                "total": total,
                "unit": counts[0].unit,
                "seconds": None if seconds is None else max(0.0, seconds),
                "remaining_seconds": None
                if seconds is None or snapshot.has_fault
                else _estimate_remaining_seconds(first, seconds, finished_count, total),
            }
        )
    return rows


def _estimate_remaining_seconds(
    entry: Entry, seconds: float, finished_count: int, total: int
) -> float | None:
    """Extrapolate the rate so far, without reused tasks and without imports, which occur once."""
    if (computed_count := finished_count - measure_progress(entry).reused) <= 0:
        return None
    times = sum((entry.summary.stage_times or {}).values(), PhaseTimes())
    recurring_fraction = 1 - times.importing / times.total if times.total else 1.0
    return recurring_fraction * max(0.0, seconds) * (total - finished_count) / computed_count


def _summarize_lines(snapshot: Snapshot) -> Row:
    """Return the lines that took longest and those that are running, in the order of their first launches."""
    profile, active_lines = snapshot.profile.copy_profile(), set()
    for entry in snapshot.window_entries:
        profile.add_entry(entry, snapshot.time)
        if entry.state == EntryState.DISPATCHED:
            active_lines.add(get_program_line(_get_current_origin(entry)))
    records = profile.records
    shown_lines = set(
        nlargest(
            MAX_LINE_ROWS,
            records,
            lambda line: (line in active_lines, max(records[line].times.total, records[line].wall_seconds)),
        )
    )
    rows = [
        _describe_line(line)
        | {
            "operations": [_truncate(operation) for operation in record.operations],
            "times": astuple(record.times),
            "wall_seconds": record.wall_seconds,
            "spans": [(round(start, 3), round(end, 3)) for start, end in record.spans],
            "is_active": line in active_lines,
        }
        for line, record in records.items()
        if line in shown_lines
    ]
    return {"rows": rows, "count": len(records)}


def summarize_variables(values: Mapping[str, Value], variable_names: Mapping[str, list[str]]) -> Row:
    """The arrays of one variable share a row, and so do the unnamed arrays of one line."""
    groups: defaultdict[tuple[tuple[str, ...], SourceLine | None], list[Value]] = defaultdict(list)
    for register_key, value in values.items():
        if register_key.startswith(PUBLISHED_PREFIX):
            name = register_key.removeprefix(PUBLISHED_PREFIX).partition(PART_SEPARATOR)[0]
            groups[(f"published as {name!r}",), None].append(value)
        elif names := variable_names.get(register_key):
            groups[tuple(names), None].append(value)
        else:
            groups[(), get_program_line(value.origin)].append(value)
    sizes = {key: _count_stored_bytes(group) for key, group in groups.items()}
    rows = []
    for key in nlargest(MAX_VARIABLE_ROWS, sizes, sizes.__getitem__):
        largest = max(groups[key], key=lambda value: _count_stored_bytes([value]))
        rows.append(
            _describe_line(get_program_line(largest.origin))
            | {
                "name": _truncate(", ".join(key[0])),
                "bytes": sizes[key],
                "array_count": len(groups[key]),
                "shape": largest.expression.shape,
                "dtype": _truncate(str(largest.expression.dtype)),
            }
        )
    return {"rows": rows, "count": len(groups)}


def _count_stored_bytes(values: Iterable[Value]) -> int:
    return sum(version.nbytes for version in {version for value in values for version in value.versions})


def _summarize_nodes(members: Sequence[Member], status: ClusterStatus | None) -> Row:
    reports = (
        {(item.member.node_id, item.member.incarnation): item for item in status.members} if status else {}
    )
    rows: list[Row] = []
    for member in members:
        report = reports.get((member.node_id, member.incarnation))
        metrics = report.metrics if report else {}
        amounts = {
            "executors": member.executor_count,
            "busy": int(metrics.get("running_tasks", 0)),
            "memory_bytes": member.memory_bytes,
            "used_bytes": int(metrics.get("memory_used_bytes", 0)),
            "disk_bytes": int(metrics.get("disk_used_bytes", 0)),
        }
        if report is None:
            problem = "no report"
        elif report.heartbeat_age > 2:
            problem = f"silent for {report.heartbeat_age:.0f} s"
        elif report.disk_error or metrics.get("disk_missing_bytes"):
            problem = "disk failed" if report.disk_error else "disk full"
        else:
            problem = "draining" if report.is_draining else ""
        rows.append(
            amounts | {"id": _truncate(member.node_id), "host": _truncate(member.host), "problem": problem}
        )
    totals = {name: sum([row[name] for row in rows]) for name in _NODE_AMOUNTS}
    return _limit_rows(rows, MAX_NODE_ROWS) | {"totals": totals, "has_metrics": status is not None}


def _summarize_faults(snapshot: Snapshot, faults: Sequence[Fault]) -> Row:
    """Return the latest faults first."""
    # The launch after a rollback has the index of the one that failed.
    failures: defaultdict[tuple[int, SourceLine], list[tuple[Origin, float]]] = defaultdict(list)
    for failure in snapshot.failures:
        failures[failure[0].launch_index, failure[0].line].append(failure)
    rows = []
    for fault in faults[: -MAX_FAULT_ROWS - 1 : -1]:
        matches = failures[fault.launch_index, (fault.filename, fault.lineno)]
        origin, end_time = matches.pop() if matches else (None, None)
        rows.append(
            _describe_line(get_program_line(origin) if origin else (fault.filename, fault.lineno))
            | {
                "time": None if end_time is None else end_time - snapshot.profile.start_time,
                "operation": _truncate(fault.operation),
                "type": _truncate(fault.error_type),
                "message": _truncate(fault.message),
                "region": "" if fault.tile_index is None else _truncate(describe_region(fault)),
                "traceback": _truncate_traceback(fault.remote_traceback),
            }
        )
    return {"rows": rows, "count": len(faults)}


def _summarize_epochs(snapshot: Snapshot, status: ClusterStatus | None) -> list[Row]:
    """Return the latest changes of the cluster first."""
    drained = status.drained_incarnations if status else {}
    rows = []
    for event in reversed(snapshot.epochs):
        lost = [item.node_id for item in event.departed if drained.get(item.node_id) != item.incarnation]
        rows.append(
            {
                "time": event.time - snapshot.profile.start_time,
                "reason": _truncate(event.reason),
                "lost_count": len(lost),
                "drained_count": len(event.departed) - len(lost),
                "joined_count": event.joined_count,
            }
        )
    return rows


def _summarize_jobs(members: Sequence[Member], table: JobTable | None) -> Row:
    """Return the jobs in the order in which they expire. Without table, only the members name jobs."""
    now, jobs = time.time(), dict[str, Row]()
    node_counts = Counter(member.job_id for member in members)
    for member in members:
        if member.job_id:
            jobs[member.job_id] = {
                "state": Phase.SERVING.value,
                "reason": "",
                "node_count": node_counts[member.job_id],
                "remaining_seconds": inf if member.job_end_time is None else member.job_end_time - now,
            }
    for job in table.jobs if table else ():
        if not (job.is_released and job.phase is Phase.ENDED):
            jobs[job.job_id] = {
                "state": job.phase.value,
                "reason": _truncate(job.state + (f" ({job.reason})" if job.reason else "")),
                "node_count": job.node_count,
                "remaining_seconds": inf if job.phase is Phase.ENDED else job.get_remaining_seconds(now),
            }
    rows = [row | {"id": _truncate(job_id)} for job_id, row in jobs.items()]
    rows.sort(key=lambda row: (row["state"] == Phase.ENDED.value, row["remaining_seconds"]))
    for row in rows:
        if row["remaining_seconds"] == inf:
            row["remaining_seconds"] = None
    serving_rows = (row for row in rows if row["state"] == Phase.SERVING.value)
    return _limit_rows(rows, MAX_JOB_ROWS) | {
        "state_counts": Counter(row["state"] for row in rows),
        "remaining_seconds": next((row["remaining_seconds"] for row in serving_rows), None),
        "scheduler_error": _truncate(table.scheduler_error) if table else "",
    }
