"""What the user's thread waits for."""

from enum import Enum, auto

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
    """Asks that all entries submitted before it reach level. After a failure it is never done."""

    def __init__(self, level: SyncLevel) -> None:
        self.level = level
        self.position = LaunchPosition(0)
        self.is_done = False
        self.error: Exception | None = None
        """Why a request that is done was not met, although no launch was rolled back."""

    def finish(self, error: Exception | None = None) -> None:
        self.error, self.is_done = error, True
