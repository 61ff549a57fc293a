"""Interprets the ways in which an attempt of a task can end."""

import signal
from collections.abc import Iterable

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.scheduling.task import Task
from reorder.protocol.cluster import Member
from reorder.protocol.messages import FaultKind, Location, TaskFault
from reorder.protocol.stealing import ExecutorCrash

MAX_ATTEMPTS = 3
MAX_KILLED_ATTEMPTS = 6
"""For a task that has only received SIGKILL, which more often has an outside cause."""
MAX_ATTEMPTS_ON_ONE_HOST = 12
"""For a task that the other hosts return without running it, as they do if its inputs do not fit there."""


def has_finished_tiles(result: TaskResult) -> bool:
    """Return whether the outputs are valid for the tiles that ran and are not in result.failures."""
    return result.status in (TaskStatus.SUCCESS, TaskStatus.STOPPED) or bool(result.failures)


def is_error(result: TaskResult) -> bool:
    return result.status not in (TaskStatus.SUCCESS, TaskStatus.STOPPED) or bool(result.failures)


def find_result_fault(task: Task, result: TaskResult) -> TaskFault | None:
    if result.status == TaskStatus.EXCEPTION and not result.failures:
        return TaskFault((*task.key[:2], result.tile), FaultKind.EXCEPTION, result.detail, result.full_detail)
    if result.status == TaskStatus.PREMATURE_READ:
        return TaskFault(task.key, FaultKind.PREMATURE_READ, b"")
    return None


def record_crash(task: Task, member: Member, crash: ExecutorCrash) -> TaskFault | None:
    """Return the fault of a task whose executor on member has ended, or None if the task should run again."""
    if task.crash is not None and crash.exit_code == -signal.SIGKILL != task.crash.exit_code:
        crash = task.crash
    task.crash = crash
    key, exit_code = (*task.key[:2], max(crash.tile, task.key[2])), crash.exit_code
    if exit_code == -signal.SIGSYS and not task.launch.command.side_effects:
        return TaskFault(key, FaultKind.EXTERNAL_EFFECT, b"")
    members = task.crashed_members = (*task.crashed_members, member)
    lacks_second_host = _count_hosts(members) == 1 < _count_hosts(task.launch.context.view.members)
    max_attempts = MAX_KILLED_ATTEMPTS if exit_code == -signal.SIGKILL else MAX_ATTEMPTS
    if len(members) < (MAX_ATTEMPTS_ON_ONE_HOST if lacks_second_host and _can_move(task) else max_attempts):
        return None
    cause = signal.strsignal(-exit_code) if exit_code < 0 else f"exit code {exit_code}"
    node_ids = ", ".join(dict.fromkeys(item.node_id for item in members))
    detail = f"{cause}, {len(members)} attempts, on {node_ids}\0{crash.output}"
    return TaskFault(key, FaultKind.EXECUTOR_CRASH, detail.encode(errors="replace"))


def choose_retry_member(task: Task) -> Member:
    """Return where a crashed task runs next: on another host, and where it has crashed least."""
    context, crashed_members = task.launch.context, task.crashed_members
    if not _can_move(task):
        return context.member
    # The rotation spreads the tasks of one node over the others, and avoids a node that has returned task.
    members = context.view.members
    start = (context.index + task.key[2] + len(crashed_members)) % len(members)
    hosts = [member.host for member in crashed_members]
    return min(
        (*members[start:], *members[:start]),
        key=lambda member: (
            member not in context.holders,
            member.host == hosts[-1],
            hosts.count(member.host),
            crashed_members.count(member),
        ),
    )


def _can_move(task: Task) -> bool:
    """Calls with side effects are never preempted, so on another node task would wait for a later call.

    Only a SIGKILL, which is how a host ends an executor, justifies that wait.
    """
    is_killed = task.crash is not None and task.crash.exit_code == -signal.SIGKILL
    return is_killed or not task.has_user_effects


def _count_hosts(members: Iterable[Member]) -> int:
    return len({member.host for member in members})


def report_unusable_input(task: Task, result: TaskResult) -> None:
    """Release task, and arrange for the new epoch that repairs its input and replays its launch."""
    context = task.launch.context
    path = result.detail.decode() if result.status == TaskStatus.CORRUPT_INPUT else None
    leases = (t for t in task.transfers if isinstance(t.source, Location) and t.source.path == path)
    lease = next(leases, None)
    task.release_buffers()
    task.launch.resolver.release_inputs(task, lease)
    if path is None:
        context.request_epoch(f"task {task.key} could not map the arena of an input")
    elif lease is None:
        context.discard_corrupt_segment(path)
