"""A result for scratch or the disks survives a change of its source, whatever a fork has predicted."""

import shutil
from contextlib import suppress

import numpy as np
import pytest
import zarr

from reorder.driver.core import machine
from reorder.driver.runahead import controller, predictor
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import connect_with_scratch
from tests.support import connect_to_empty_cluster


@pytest.fixture(params=["scratch", "disks"])
def client(request, shared_cluster, tmp_path, monkeypatch):
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)
    compute_limits = machine.compute_limits

    def compute_small_limits(*arguments):
        return compute_limits(*arguments)._replace(memory_bytes=VALUES.nbytes // 2)

    if request.param == "disks":
        monkeypatch.setattr(machine, "compute_limits", compute_small_limits)
        connection = connect_to_empty_cluster(shared_cluster, min_block_elements=1, max_block_elements=512)
    else:
        connection = connect_with_scratch(shared_cluster, tmp_path, 0.4)
    with connection as client:
        yield client


def negate_array(array):
    return array.map_blocks(np.negative, dtype=float)


CONSUMERS = {
    "function": negate_array,
    "two_functions": lambda array: negate_array(negate_array(array)),
    "reduction": lambda array: array.mean(),
}


@pytest.mark.parametrize("consumer", CONSUMERS)
@pytest.mark.parametrize("is_rechunked", [False, True])
def test_result_survives_an_overwritten_source(client, tmp_path, consumer, is_rechunked):
    result = open_archive(tmp_path)
    result = negate_array(result.rechunk(SERIES_CHUNKS) if is_rechunked else result)
    if client.session.is_predicting:
        result = CONSUMERS[consumer](result)
    zarr.open_array(tmp_path / "archive")[...] = 1
    np.testing.assert_array_equal(result, -VALUES)


@pytest.mark.parametrize("step_count", [1, 2, 3])
def test_result_of_an_interrupted_loop_survives_a_deleted_source(client, tmp_path, step_count):
    result = open_archive(tmp_path)
    with suppress(KeyboardInterrupt):
        for step in range(5):
            if step == step_count and not client.session.is_predicting:
                raise KeyboardInterrupt
            result = negate_array(result)
    shutil.rmtree(tmp_path / "archive")
    np.testing.assert_array_equal(result, (-1) ** step_count * VALUES)


def test_result_with_a_second_operand_survives_a_change_of_that_source(client, tmp_path):
    archive = open_archive(tmp_path)
    result = negate_array(archive).map_blocks(np.subtract, archive, dtype=float)
    if client.session.is_predicting:
        result = negate_array(result)
    zarr.open_array(tmp_path / "archive")[...] = 1
    np.testing.assert_array_equal(result, -2 * VALUES)


def test_result_survives_a_change_of_a_file_that_its_unstored_input_reads(shared_cluster, tmp_path):
    np.save(path := str(tmp_path / "offset.npy"), 1)
    with connect_with_scratch(shared_cluster, tmp_path, 0.4) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        cached = series.map_blocks(lambda tile: (tile > 0.5) + np.load(path).astype("f4"), dtype="f4")
        result = cached.map_blocks(lambda tile: tile.astype(float), dtype=float)
        if client.session.is_predicting:
            result = negate_array(result)
        np.save(path, 2)
        del cached
        np.testing.assert_array_equal(result, (VALUES > 0.5) + 1)
