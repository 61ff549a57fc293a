"""Random programs over file-backed and stored arrays, whose files get overwritten, must behave like NumPy.

Set REORDER_PROGRAM_SEEDS to run more seeds.
"""

import os

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.array.core import materialization
from reorder.primitives.expressions import has_source
from tests.array_support import assert_same
from tests.integration.test_random_programs import assert_same_state, generate_step, run_step
from tests.support import mark_long_seeds

SEED_COUNT = int(os.environ.get("REORDER_PROGRAM_SEEDS", "8"))
STEP_COUNT = 50


class Archive:
    """Converts NumPy arrays to Arrays, most of them through a new Zarr store."""

    def __init__(self, directory, generator):
        self.directory, self.generator, self.paths = directory, generator, []

    def open_values(self, values):
        chunks = self.generator.integers(2, 5, values.ndim).tolist()
        self.paths.append(self.directory / str(len(self.paths)))
        zarr.create_array(self.paths[-1], data=values, chunks=chunks, compressors=None)
        return ro.from_zarr(self.paths[-1])

    def convert_values(self, values):
        if values.size > 20 and self.generator.random() < 0.7:
            return self.open_values(values)
        return ro.asarray(values, chunks=2)


@pytest.mark.parametrize("seed", mark_long_seeds(range(SEED_COUNT), 1))
def test_random_program(client, tmp_path, monkeypatch, seed):
    if seed % 2:
        # Nothing is stored voluntarily, as on an archive that is larger than the cluster.
        monkeypatch.setattr(materialization, "WORKING_SET_FACTOR", 1 << 40)
    generator = np.random.default_rng(seed)
    archive = Archive(tmp_path, generator)
    expected = {0: np.arange(7 * 6 * 5).reshape(7, 6, 5).copy(), -1: np.arange(30).reshape(6, 5).copy()}
    actual = {0: archive.open_values(expected[0]), -1: ro.asarray(expected[-1], chunks=4)}
    history, lazy_count = [], 0
    for name in range(1, STEP_COUNT):
        choice, other = generator.random(), generator.choice(list(expected)).item()
        if choice < 0.1:
            expected[name] = generator.integers(1000, size=expected[other].shape or (3, 9))
            actual[name] = archive.convert_values(expected[name])
        elif choice < 0.14 and expected[other].ndim and expected[other].size:
            path = archive.paths[generator.integers(len(archive.paths))]
            history.append(f"write {other} to {path.name}")
            ro.to_zarr(actual[other], path, overwrite=True)
            expected[name], actual[name] = expected[other].copy(), ro.from_zarr(path)
        elif choice < 0.2:
            assert_same(actual[other], expected[other], context=history)
        else:
            step = generate_step(generator, expected, name)
            history.append(step.description)
            if step.error_type is None:
                run_step(step, expected, np.asarray)
                run_step(step, actual, archive.convert_values)
            else:
                with pytest.raises(step.error_type):
                    run_step(step, actual, archive.convert_values)
        lazy_count += sum(has_source(array.get_expression()) for array in actual.values())
    assert_same_state(actual, expected, history)
    assert lazy_count
