"""Interprets the ways in which an attempt of a task can end."""

import signal

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.scheduling.actions import ExecutorExited
from reorder.node.scheduling.task import (
    Task,
)
from reorder.protocol.messages import FaultKind, Location, TaskFault

MAX_ATTEMPTS = 3


def has_finished_tiles(result: TaskResult) -> bool:
    """Return whether the outputs are valid for the tiles that ran and are not in result.failures."""
    return result.status in (TaskStatus.SUCCESS, TaskStatus.STOPPED) or bool(result.failures)


def find_result_fault(task: Task, result: TaskResult) -> TaskFault | None:
    if result.status == TaskStatus.EXCEPTION and not result.failures:
        return TaskFault((*task.key[:2], result.tile), FaultKind.EXCEPTION, result.detail)
    if result.status == TaskStatus.PREMATURE_READ:
        return TaskFault(task.key, FaultKind.PREMATURE_READ, b"")
    return None


def record_exit(task: Task, event: ExecutorExited) -> TaskFault | None:
    """Return the fault of a task whose executor has ended, or None if the task should run again."""
    key, exit_code = (*task.key[:2], max(event.tile, task.key[2])), event.exit_code
    if exit_code == -signal.SIGSYS and not task.launch.command.side_effects:
        return TaskFault(key, FaultKind.EXTERNAL_EFFECT, b"")
    if task.attempt.is_killed:
        return None
    task.crash_count += 1
    cause = signal.strsignal(-exit_code) if exit_code < 0 else f"exit code {exit_code}"
    if task.crash_count < MAX_ATTEMPTS:
        return None
    detail = (
        f"{cause}, {task.crash_count} attempts, node {task.launch.context.member.node_id}\0{event.output}"
    )
    return TaskFault(key, FaultKind.EXECUTOR_CRASH, detail.encode(errors="replace"))


def report_unusable_input(task: Task, result: TaskResult) -> None:
    """Release task, and arrange for the new epoch that repairs its input and replays its launch."""
    context = task.launch.context
    path = result.detail.decode() if result.status == TaskStatus.CORRUPT_INPUT else None
    leases = (t for t in task.transfers if isinstance(t.source, Location) and t.source.path == path)
    lease = next(leases, None)
    task.release_buffers()
    task.launch.resolver.release_inputs(task, lease)
    if path is None:
        context.request_epoch()
    elif lease is None:
        context.discard_corrupt_segment(path)
