"""The queries of a Fault that run tasks again. None of them changes an array or records a fault."""

import warnings
from collections.abc import Callable
from typing import Any

import numpy as np

from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.primitives.exceptions import load_in_client
from reorder.primitives.execution import run_tile
from reorder.primitives.expressions import Reader, Reads, collect_reads
from reorder.protocol.grid import Region
from reorder.protocol.version import Version

_ERROR_CONDITIONS = ("divide", "over", "under", "invalid")


def fetch_task_inputs(launch: FailedLaunch, tile: int, fetch_regions: Callable[[Reads], Reader]) -> Reader:
    stage, reads = launch.get_standalone_stage(), list[tuple[Version, Region]]()
    for operand in stage.operands:
        collect_reads(operand.expression, operand.get_region(stage.loop, launch.get_tile_ranges(tile)), reads)
    return fetch_regions(reads)


def rerun_task(launch: FailedLaunch, tile: int, reader: Reader) -> Any:
    """Run one tile in this process, under the error state and the raising filters of its launch."""
    stage, environment = launch.get_standalone_stage(), launch.records[-1].environment
    modes = dict(zip(_ERROR_CONDITIONS, environment.error_state, strict=True))
    with np.errstate(**modes), warnings.catch_warnings():
        if environment.warning_filters:
            warnings.filters[:] = load_in_client(environment.warning_filters)  # type: ignore[index]
        outputs = run_tile(stage, tile, reader)
    return outputs[0] if len(outputs) == 1 else tuple(outputs) or None
