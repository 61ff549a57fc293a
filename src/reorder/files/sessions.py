"""Orders a write after the launches that precede it."""

from collections.abc import Collection, Iterable
from contextlib import suppress

from reorder.driver.frontend.session import Session, get_session, is_session_deferred
from reorder.errors import ClusterError
from reorder.files.dependents import materialize_dependents


def find_usable_session() -> Session | None:
    """Return the current session, unless there is none or this process is a fork of its client."""
    with suppress(ClusterError):
        (session := get_session()).check_open()
        return session
    return None


class WriteBarrier:
    """The sessions that one write depends on. A fork of the client writes without any."""

    def __init__(self, sessions: Iterable[Session] = (), is_transaction: bool = False) -> None:
        """Raise the error of an earlier launch, before any file is touched.

        A transaction leaves the launches that are held for forwarding to its own tasks. Its commit begins
        at once, and so overlaps the earlier launches and the staging of metadata.
        """
        self._sessions = set(sessions)
        if not is_session_deferred() and (current := find_usable_session()) is not None:
            self._sessions.add(current)
        if is_transaction:
            self.start_commits()
        for session in self._sessions:
            session.wait_until_observable(except_held=is_transaction)

    def check_held_launches(self) -> None:
        """Call this when a transaction ends: the error of a launch that precedes it takes precedence."""
        for session in self._sessions:
            if session.forwarder.awaits_consumer:
                session.wait_until_observable()

    def protect_readers(self, replaced_paths: Collection[str], changed_files: Collection[str] = ()) -> None:
        for session in self._sessions:
            materialize_dependents(session, replaced_paths, changed_files)

    def start_commits(self) -> None:
        """Begin the copies that commit_launches waits for, so that they overlap the write."""
        for session in self._sessions:
            if not session.forwarder.awaits_consumer:
                session.start_commit()

    def commit_launches(self) -> None:
        """Call this before publishing: a replay would read the changed files, or write to staged ones."""
        for session in self._sessions:
            session.commit()
