"""The states of a task, and the transitions between them."""

from enum import IntEnum, auto


class TaskState(IntEnum):
    WAITING = auto()
    """For its inputs, its children or a kept result, or for the scheduler to decide its next step."""
    READY = auto()
    """In the issue queue."""
    RUNNING = auto()
    """On an executor of this node."""
    GRANTED = auto()
    """On the node that has stolen it."""
    FINISHED = auto()
    DETACHED = auto()
    """Cancelled by the end of its epoch, but still running so that the replay can adopt its result."""
    STOPPING = auto()
    """Cancelled. Its buffers stay pinned until its executor has stopped."""
    CANCELLED = auto()


WAITING, READY, RUNNING, GRANTED, FINISHED, DETACHED, STOPPING, CANCELLED = TaskState

TRANSITIONS: dict[TaskState, frozenset[TaskState]] = {
    WAITING: frozenset({READY, RUNNING, GRANTED, FINISHED, CANCELLED}),
    READY: frozenset({WAITING, CANCELLED}),
    RUNNING: frozenset({WAITING, DETACHED, STOPPING}),
    GRANTED: frozenset({WAITING, CANCELLED}),
    FINISHED: frozenset(),
    DETACHED: frozenset({DETACHED, STOPPING, CANCELLED}),
    STOPPING: frozenset({CANCELLED}),
    CANCELLED: frozenset(),
}
CANCELLED_STATES = frozenset({DETACHED, STOPPING, CANCELLED})
