"""Lets a built-in source move its task from a confined executor to one that may open connections."""

from collections.abc import Callable


class NetworkRequired(BaseException):
    """Ends the attempt in the confined executor. It is no Exception, so that no handler reports a fault."""


class _NetworkAccess:
    can_move_task = False
    """True while a confined executor runs a stage without user code."""
    open_relayed_source: Callable[[bytes], object] | None = None
    """Given the pickle of a source, returns one that reads through another process, or None."""

    def require_network(self) -> None:
        """Call this on the task's thread before the first request to a remote store."""
        if self.can_move_task:
            raise NetworkRequired


network_access = _NetworkAccess()
