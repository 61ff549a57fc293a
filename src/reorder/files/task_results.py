"""Runs built-in launches whose tasks send results to the client with execution.send_result."""

from collections.abc import Sequence

from reorder.array.core.file_stages import launch_sinks
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.protocol.grid import Grid

Sink = tuple[Expression, Grid, Payload]
"""The values, the tiles and the kernel of one stage."""


def run_staging_tasks(session: Session, operation: str, sinks: Sequence[Sink]) -> list[str]:
    """Run sinks, which write only to a staging area."""
    return collect_results(session, operation, lambda begin_launch: launch_sinks(begin_launch, sinks), True)
