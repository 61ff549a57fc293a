"""Exceptions that the runtime itself raises. A task's own exception keeps its type and is not listed here."""

SHUTDOWN_MESSAGE = (
    "the cluster has been shut down, and this client's arrays cannot move to another; connect to a running "
    "cluster, and open their files again"
)


class ClusterError(RuntimeError):
    """The cluster failed, as opposed to a task. The message says where the program now stands."""


class NodeLostError(ClusterError):
    """Uncommitted launches could not be completed after a node loss, and were rolled back."""


class DataLostError(ClusterError):
    """No reachable node holds a committed block that the operation needs."""


class ExecutorCrashError(ClusterError):
    """A task terminated its executor process on every attempt."""


class ClusterMemoryError(ClusterError, MemoryError):
    """The outputs of a launch do not fit in the memory and disk of the cluster."""


class UnrepeatableResultError(ClusterMemoryError):
    """A result does not fit in the cluster, and its function cannot be run again to make it."""


class RecomputationError(ClusterError):
    """A function whose result is not stored gave other values, or failed, when it was run again."""


class ScratchError(ClusterError):
    """The scratch location is full or fails, or an object in it is missing or damaged."""


class ScratchConflictError(ScratchError):
    """A task that ran twice returned two values for one object. The launch is made again with new objects."""


class DiscardedArrayError(RuntimeError):
    """The array does not exist: the launch that would have created it was squashed, or its client closed."""


class LaunchCancelledError(RuntimeError):
    """Client.cancel squashed a launch. It is raised only in another thread that was waiting."""


class RemoteTaskError(Exception):
    """Substitute for a task's exception whose type cannot be rebuilt in the driver."""


class SourceChangedError(OSError):
    """A file that a lazy array reads was modified or removed after its opening or its first read."""


class WriteConflictError(FileExistsError):
    """Another writer changed the target of a write, which was therefore discarded and can be repeated."""


class CorruptSourceError(OSError):
    """A file that a lazy array reads cannot be decoded."""
