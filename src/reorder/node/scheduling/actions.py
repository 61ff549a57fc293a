"""The events that the scheduler takes besides messages, and the actions that it returns."""

from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

from reorder.executor.messages import TaskRequest, TaskResult
from reorder.protocol.result_transfer import ResultMessage
from reorder.protocol.stealing import StealingMessage

SchedulingMessage = StealingMessage | ResultMessage
"""What the schedulers of two nodes send to each other."""


class TaskFinished(NamedTuple):
    slot: int
    result: TaskResult
    now: float


class ExecutorExited(NamedTuple):
    """The executor of a running task has ended. A negative exit_code is a signal number."""

    slot: int
    exit_code: int
    tile: int
    output: str = ""
    """What the tile printed, and its Python stack."""


class Tick(NamedTuple):
    now: float
    current_tiles: dict[int, int]
    """By busy slot: the tile that its task is computing, or -1 if it has not begun."""
    cpu_seconds: Mapping[int, float] = MappingProxyType({})
    """By busy slot: the CPU time of its process."""


class PeerMessage(NamedTuple):
    peer: str
    message: SchedulingMessage


class StartTask(NamedTuple):
    """Must be answered by exactly one TaskFinished or ExecutorExited."""

    slot: int
    request: TaskRequest


class StopTask(NamedTuple):
    """Ask the task to skip its remaining tiles."""

    slot: int


class RequestKeys(NamedTuple):
    """Ask the task to return its input keys, so that its result can be reused."""

    slot: int


class KillTask(NamedTuple):
    slot: int


class EndUnconfinedExecutor(NamedTuple):
    """Free the memory of that process of slot, unless it runs a task."""

    slot: int


class ReportSquash(NamedTuple):
    """Executors must drop what the tasks of this launch and of all later ones have left in them."""

    sequence: int


Action = StartTask | StopTask | RequestKeys | KillTask | EndUnconfinedExecutor | ReportSquash
