"""Runs built-in launches whose tasks send results to the client with execution.send_result."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import cast

from reorder.array.core.file_stages import launch_sinks
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.protocol.grid import Grid

Sink = tuple[Expression, Grid, Payload]
"""The values, the tiles and the kernel of one stage."""


def collect_results(
    session: Session,
    operation: str,
    run_launches: Callable[[Callable[..., Launch]], None],
    is_staging: bool = False,
) -> list[str]:
    """Call run_launches with the function that begins each launch, and return the results of all."""
    release = session.queue.output_release

    @contextmanager
    def begin_launch(wait: bool = True) -> Iterator[Launch]:
        with session.begin_launch(operation, is_staging=is_staging, wait=True) as launch:
            release.result_origin = launch.origin
            yield launch
        session.wait_until_observable()

    with session.lock:
        try:
            release.results = []
            run_launches(cast(Callable[..., Launch], begin_launch))
            return release.results
        finally:
            release.result_origin, release.results = None, []


def run_staging_tasks(session: Session, operation: str, sinks: Sequence[Sink]) -> list[str]:
    """Run sinks, which write only to a staging area."""
    return collect_results(session, operation, lambda begin_launch: launch_sinks(begin_launch, sinks), True)
