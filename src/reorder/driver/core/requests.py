"""What the user's thread waits for."""

import sys
from collections.abc import Callable
from enum import Enum, auto

from reorder.driver.entry import Failure
from reorder.protocol.identifiers import LaunchPosition


class SyncLevel(Enum):
    OBSERVABLE = auto()
    """Every launch has retired, and those that a replay may not reproduce have committed."""
    PRINTABLE = auto()
    """LAUNCHES_COMMITTED, or OBSERVABLE while too few nodes remain for a commit. Text is then shown."""
    COMMIT_HINT = auto()
    """COMMITTED for a caller that does not wait. It is dropped while too few nodes remain."""
    LAUNCHES_COMMITTED = auto()
    COMMITTED = auto()
    """The drops after the last launch have committed too."""
    SNAPSHOT = auto()
    """The durable snapshot has advanced to that commit."""
    DURABLE = auto()
    """All live arrays are on the disk of each holder, and the snapshot covers all arrays from now on."""


LEVELS_WITH_DROPS = (SyncLevel.COMMIT_HINT, SyncLevel.COMMITTED, SyncLevel.SNAPSHOT, SyncLevel.DURABLE)


class SyncRequest:
    """Asks that all entries submitted before it reach level, unless a failure affects it."""

    def __init__(self, level: SyncLevel) -> None:
        self.level = level
        self.position = LaunchPosition(0)
        self.is_done = False
        self.error: Exception | None = None
        """Why a request that is done was not met, although no launch was rolled back."""

    def finish(self, error: Exception | None = None) -> None:
        self.error, self.is_done = error, True

    def is_affected_by(self, failure: Failure) -> bool:
        """If not, the request is still served, and its wait leaves failure pending."""
        return True


class BlockRequest(SyncRequest):
    """Asks for the launches of a `deferred(wait=False)` block. The block submits it on exit."""

    def __init__(self, first_index: int, is_in_body: Callable[[], bool]) -> None:
        super().__init__(SyncLevel.OBSERVABLE)
        self.launch_indices = range(first_index, sys.maxsize)
        self.is_in_body = is_in_body
        """Whether the calling thread is inside the block."""
        self.rollback_error: BaseException | None = None
        """The error that has rolled back a launch up to the end of the block."""

    @property
    def is_pending(self) -> bool:
        """Whether a launch is unfinished, or its error has not been raised yet."""
        return not self.is_done and self.rollback_error is None

    def is_affected_by(self, failure: Failure) -> bool:
        origin = failure.entry.origin if failure.entry else None
        return origin is not None and origin.launch_index < self.launch_indices.stop
