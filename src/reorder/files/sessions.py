"""Orders a write after the launches that precede it."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import cast

from reorder.array.core.file_stages import launch_sinks
from reorder.driver.frontend.session import Session, get_session
from reorder.driver.launch import Launch
from reorder.errors import ClusterError
from reorder.files.dependents import materialize_dependents
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.protocol.grid import Grid


def find_usable_session() -> Session | None:
    """Return the current session, unless there is none or this process is a fork of its client."""
    with suppress(ClusterError):
        (session := get_session()).check_open()
        return session
    return None


def run_staging_tasks(
    session: Session, operation: str, sinks: Sequence[tuple[Expression, Grid, Payload]]
) -> list[str]:
    """Run sinks, which write only to a staging area, and return the results that they have sent."""
    release = session.queue.output_release

    @contextmanager
    def begin_launch(wait: bool = True) -> Iterator[Launch]:
        with session.begin_launch(operation, is_staging=True, wait=True) as launch:
            release.result_origin = launch.origin
            yield launch
        session.wait_until_observable()

    with session.lock:
        try:
            release.results = []
            launch_sinks(cast(Callable[..., Launch], begin_launch), sinks)
            return release.results
        finally:
            release.result_origin, release.results = None, []


class WriteBarrier:
    """The sessions that one write depends on. A fork of the client writes without any."""

    def __init__(self, sessions: Iterable[Session] = ()) -> None:
        """Raise the error of an earlier launch, before any file is touched."""
        self._sessions = set(sessions)
        if (current := find_usable_session()) is not None:
            self._sessions.add(current)
        for session in self._sessions:
            session.wait_until_observable()

    def protect_readers(self, replaced_paths: Collection[str], changed_files: Collection[str] = ()) -> None:
        for session in self._sessions:
            materialize_dependents(session, replaced_paths, changed_files)

    def start_commits(self) -> None:
        """Begin the copies that commit_launches waits for, so that they overlap the write."""
        for session in self._sessions:
            session.start_commit()

    def commit_launches(self) -> None:
        """Call this before publishing: a replay would read the changed files, or write to staged ones."""
        for session in self._sessions:
            session.sync()
