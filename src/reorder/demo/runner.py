"""Runs the main job on a connected client, and times it through the final commit."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import zarr

import reorder as ro
from reorder.demo.inputs import JobInputs
from reorder.demo.job import ANOMALY_STORE, TREND_STORE, JobResult, run_job
from reorder.demo.timing import StepTimer
from reorder.demo.verification import Outputs, VerificationError

EXPECTED_ERROR_TYPES = {"LinAlgError", "IndexError"}
"""Both faults are in every input, so a run that did not catch them has computed something else."""


class TimedRun(NamedTuple):
    result: JobResult
    wall_seconds: float
    step_seconds: dict[str, float]
    faults: list[ro.Fault]


def time_job(
    client: ro.Client,
    open_archive: Callable[[], ro.Array],
    inputs: JobInputs,
    output_directory: Path | None,
    sync_steps: bool = False,
    run_steps: Callable[[Any, JobInputs, Path | None, StepTimer], JobResult] = run_job,
) -> TimedRun:
    """Run the job. With sync_steps each step commits before the next starts, which makes its time exact."""
    last_fault_index = max((fault.launch_index for fault in client.get_faults()), default=0)
    timer = StepTimer(client.sync if sync_steps else None)
    start = time.perf_counter()
    result = run_steps(open_archive(), inputs, output_directory, timer)
    with timer.measure_step("final commit"):
        client.sync()
    wall_seconds = time.perf_counter() - start
    faults = [fault for fault in client.get_faults() if fault.launch_index > last_fault_index]
    error_types = [fault.error_type for fault in faults]
    if set(error_types) != EXPECTED_ERROR_TYPES:
        raise VerificationError(
            f"the job caught {error_types}, but {sorted(EXPECTED_ERROR_TYPES)} were expected"
        )
    return TimedRun(result, wall_seconds, timer.step_seconds, faults)


def read_outputs(output_directory: Path, station_series: Any, global_mean: Any) -> Outputs:
    """Read the written stores with Zarr itself, and gather the two small results."""
    trend, anomaly = (
        np.asarray(zarr.open_array(output_directory / name, mode="r")[...])
        for name in (TREND_STORE, ANOMALY_STORE)
    )
    return Outputs(trend, anomaly, np.asarray(station_series), np.asarray(global_mean))
