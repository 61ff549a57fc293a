"""Runs launches whose tasks send results to the client with execution.send_result."""

from collections.abc import Callable, Iterator
from typing import Any, cast

from reorder.driver.core.requests import SyncLevel
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch
from reorder.primitives.contexts import contextmanager


def collect_results(
    session: Session,
    operation: str,
    run_launches: Callable[[Callable[..., Launch]], None],
    is_staging: bool = False,
) -> list[Any]:
    """Call run_launches with the function that begins each launch, and return the results of all."""
    release = session.queue.output_release

    @contextmanager
    def begin_launch(wait: bool = True, side_effects: bool = False) -> Iterator[Launch]:
        with session.begin_launch(
            operation, side_effects=side_effects, is_staging=is_staging, wait=True
        ) as launch:
            release.result_origin = launch.origin
            yield launch
        session.wait_until_observable()

    with session.lock:
        try:
            release.results, session.queue.last_staging_entry = [], None
            run_launches(cast(Callable[..., Launch], begin_launch))
            if is_staging:  # Any later exception in the writer removes the directory that a replay needs.
                session.waiter.wait_for_level(SyncLevel.LAUNCHES_COMMITTED)
            session.queue.last_staging_entry = None
            return release.results
        except KeyboardInterrupt:
            # The writer is about to remove the staging directory, which a replay of its launch needs.
            if (entry := session.queue.last_staging_entry) is not None and not session.queue.is_predicting:
                session.channel.wait_for_commit_or_failure(entry)
            # A second interrupt skips this, and the writer then keeps the directory.
            session.queue.last_staging_entry = None
            raise
        finally:
            release.result_origin, release.results = None, []
