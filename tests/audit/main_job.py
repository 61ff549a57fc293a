"""The main job as one statement of a program. The driver compares its outputs with the NumPy reference."""

import dataclasses
import functools
import os
import sys
from pathlib import Path

import numpy as np
import zarr

import reorder as ro
from reorder.demo import job, verification
from reorder.demo.archive import get_archive_chunks
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import Stations
from reorder.demo.timing import StepTimer

STEP_COUNT = 48
OUTPUT_COUNT = len(verification.Outputs._fields)


@functools.cache
def prepare_job(seed, size, has_errors):
    """Return the archive, the inputs and the expected outputs. Without has_errors, no task fails."""
    archive = GeneratedArchive((STEP_COUNT, size // 4, size // 4), seed)
    values, inputs = archive[(slice(None),) * 3], archive.make_inputs((size // 40, size // 16))
    if not has_errors:
        values[:, *archive.singular_cell] = np.nan
        rows = inputs.stations.rows.clip(max=size // 4 - 1)
        inputs = dataclasses.replace(inputs, stations=Stations(rows, inputs.stations.columns))
    return values, inputs, verification.compute_expected_outputs(values, inputs)


def open_archive(values, path):
    if not path.exists():
        partial_path = path.with_suffix(f".{os.getpid()}")
        zarr.create_array(partial_path, data=values, chunks=get_archive_chunks(values.shape), overwrite=True)
        partial_path.rename(path)
    return ro.from_zarr(path)


def check_main_job(seed, size, has_errors, shared_directory):
    """Return whether each output is within its tolerance. Without a directory, the archive is uploaded."""
    values, inputs, expected = prepare_job(seed, size, has_errors)
    if shared_directory is None:
        outputs = job.run_job(ro.asarray(values, chunks=(2, -1, -1)), inputs, None, StepTimer())
    else:
        directory = Path(shared_directory)
        archive = open_archive(values, directory / f"archive-{seed}-{size}-{has_errors}.zarr")
        outputs = job.run_job(archive, inputs, directory, StepTimer())._replace(
            trend=zarr.open_array(directory / job.TREND_STORE, mode="r")[...]
        )
    errors = [*map(verification.measure_error, map(np.asarray, outputs), expected.outputs)]
    tolerances = verification.get_tolerances(inputs, expected.magnitude)
    flags = [error <= tolerance for error, tolerance in zip(errors, tolerances.values(), strict=True)]
    if not all(flags):
        print(f"main job: errors={errors}, tolerances={tolerances}", file=sys.stderr)
    return flags
