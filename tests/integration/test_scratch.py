"""Shuffles and results that do not fit go through scratch. NumPy is the oracle."""

import errno
import os
import shutil
import time
from functools import partial

import numpy as np
import pytest
import xarray as xr
import zarr
from scipy import stats

import reorder as ro
from reorder.driver.frontend.scratch_collector import ScratchCollector
from reorder.primitives import shuffle_levels
from reorder.primitives.scratch_arrays import ScratchArray
from tests.capacity_support import (
    SERIES_CHUNKS,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.scratch_support import (
    assert_single_decoding,
    connect_with_scratch,
    list_scratch_arrays,
)
from tests.support import wait_until


@pytest.fixture(params=["precise", "deferred"])
def client(request, shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, mode=request.param) as client:
        yield client
    assert list_scratch_arrays(tmp_path) == []


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def test_rechunk_decodes_the_archive_once(client, series, tmp_path):
    assert len(list_scratch_arrays(tmp_path)) == 1
    np.testing.assert_array_equal(series, VALUES)
    np.testing.assert_allclose(np.median(series, axis=0), np.median(VALUES, axis=0))
    np.testing.assert_array_equal(series[[20, 3, 3, 7]], VALUES[[20, 3, 3, 7]])
    np.testing.assert_array_equal(series[1::5, 3:, ::-2], VALUES[1::5, 3:, ::-2])
    np.testing.assert_array_equal(series[:, [0, 19], [5, 23]], VALUES[:, [0, 19], [5, 23]])
    assert_single_decoding(client, tmp_path)


def test_selection_of_rows_skips_the_other_pages(shared_cluster, tmp_path):
    values = np.random.default_rng(0).random((8, 64, 64))
    zarr.create_array(tmp_path / "maps", data=values, chunks=(1, 64, 64))
    with connect_with_scratch(shared_cluster, tmp_path, 0.6):
        series = ro.from_zarr(tmp_path / "maps").rechunk((-1, 32, 32))
        (list_scratch_arrays(tmp_path)[0] / "1").unlink()
        np.testing.assert_array_equal(series[np.arange(8) % 4 == 0, 1:], values[::4, 1:])
        np.testing.assert_array_equal(series[6::-3], values[6::-3])


def test_merge_levels_are_deleted_after_the_commit(client, tmp_path, monkeypatch):
    level_counts, plan_shuffle = [], shuffle_levels.plan_shuffle

    def record_plan(*arguments):
        level_counts.append(len((plan := plan_shuffle(*arguments)).levels))
        return plan

    monkeypatch.setattr(shuffle_levels, "MIN_FAN_OUT", 3)
    monkeypatch.setattr(shuffle_levels, "MAX_EXCHANGE_FAN_IN", 1)
    monkeypatch.setattr("reorder.driver.frontend.scratch_passes.plan_shuffle", record_plan)
    series = open_archive(tmp_path, (1, 20, 24)).rechunk(SERIES_CHUNKS)
    wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)
    assert level_counts == [3]
    np.testing.assert_array_equal(series, VALUES)
    assert_single_decoding(client, tmp_path)


def test_chain_of_functions_runs_each_once_and_frees_its_inputs(client, tmp_path):
    result = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    for _ in range(3):
        result = result.map_blocks(lambda tile: tile.cumsum(axis=0), dtype=float)
    result = ro.map_overlap(lambda tile: np.roll(tile, 1, 2), result, depth=(0, 1, 1), boundary="periodic")
    np.testing.assert_array_equal(result, np.roll(VALUES.cumsum(0).cumsum(0).cumsum(0), 1, 2))
    assert count_recomputed_tiles(client) == 0
    assert_single_decoding(client, tmp_path)
    wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


def test_function_with_two_results(series):
    low, high = ro.apply_gufunc(
        lambda x: (np.minimum.accumulate(x, -1), (x > 0).astype("i2")),
        "(t)->(t),(t)",
        series.transpose(1, 2, 0),
        output_dtypes=(float, "i2"),
    )
    np.testing.assert_array_equal(low, np.minimum.accumulate(VALUES).transpose(1, 2, 0))
    np.testing.assert_array_equal(high, (VALUES > 0).transpose(1, 2, 0))


def test_irreproducible_function_has_one_value(series):
    noisy = series.map_blocks(lambda tile: tile + np.random.default_rng().random(tile.shape), dtype=float)
    noise = np.asarray(noisy) - VALUES
    assert len(np.unique(noise)) > VALUES.size // 2
    np.testing.assert_array_equal(np.asarray(noisy) - VALUES, noise)


def test_function_with_effects_runs_once_per_tile(series, tmp_path):
    def record_tile(tile):
        with open(tmp_path / "calls", "a") as file:
            file.write("x")
        return -tile

    np.testing.assert_array_equal(series.map_blocks(record_tile, dtype=float), -VALUES)
    assert len((tmp_path / "calls").read_text()) == series.npartitions


@pytest.mark.parametrize("is_rechunked", [True, False])
def test_task_error_is_raised_at_its_line_and_leaves_no_object(client, tmp_path, is_rechunked):
    def fail_in_corners(lanes):
        if np.isin(lanes[..., 0], VALUES[0, [9, 19], -1]).any():
            raise KeyError("corner")
        return lanes

    array = open_archive(tmp_path)
    array = array.rechunk(SERIES_CHUNKS) if is_rechunked else array
    with pytest.raises(KeyError) as raised:
        ro.apply_gufunc(fail_in_corners, "(t)->(t)", array, axis=0, output_dtypes=float, allow_rechunk=True)
    fault = ro.get_fault(raised.value)
    assert 9 in range(20)[fault.tile_slices[1]]
    wait_until(lambda: len(list_scratch_arrays(tmp_path)) == is_rechunked)
    assert [item.error_type for item in fault.find_failures()] == ["KeyError"] * 2
    with pytest.raises(KeyError):
        fault.rerun_task()


def write_block_slowly(array, *arguments):
    time.sleep(0.15)
    array.write_block(*arguments)


def test_find_failures_repeats_slow_writes_of_deleted_objects(shared_cluster, tmp_path, monkeypatch):
    """The nodes keep the results of slow tasks."""

    def fail_in_corner(lanes):
        if VALUES[0, 0, 0] in lanes[..., 0]:
            raise KeyError("corner")
        return lanes

    monkeypatch.setattr(ScratchArray, "write_block", property(lambda self: partial(write_block_slowly, self)))
    with connect_with_scratch(shared_cluster, tmp_path):
        array = open_archive(tmp_path)
        with pytest.raises(KeyError) as raised:
            ro.apply_gufunc(
                fail_in_corner, "(t)->(t)", array, axis=0, output_dtypes=float, allow_rechunk=True
            )
        wait_until(lambda: not list_scratch_arrays(tmp_path))
        assert [item.error_type for item in ro.get_fault(raised.value).find_failures()] == ["KeyError"]


@pytest.mark.parametrize(
    "analyze",
    [
        lambda x: np.median(x, axis=0),
        lambda x: np.sort(x, axis=0)[3],
        lambda x: np.quantile(x[1:, 1:], 0.3, axis=0),
        lambda x: np.abs(np.fft.rfft(x, axis=0)).max(axis=(1, 2)),
    ],
)
def test_implicit_shuffle_decodes_the_archive_once(client, tmp_path, analyze):
    np.testing.assert_allclose(analyze(open_archive(tmp_path)), analyze(VALUES))
    assert_single_decoding(client, tmp_path)
    wait_until(lambda: not list_scratch_arrays(tmp_path))


@pytest.mark.parametrize("damage", ["flip", "truncate", "remove", "swap"])
def test_damaged_object_raises(series, tmp_path, damage):
    first, second = (list_scratch_arrays(tmp_path)[0] / name for name in "01")
    data = bytearray(first.read_bytes())
    data[len(data) // 2] ^= 1
    if damage == "remove":
        first.unlink()
    else:
        first.write_bytes({"flip": data, "truncate": data[:99], "swap": second.read_bytes()}[damage])
    with pytest.raises(ro.ScratchError, match="compute the array again"):
        series.sum().item()
    np.testing.assert_array_equal(series[-1], VALUES[-1])


def test_failing_scratch_rolls_back(client, tmp_path):
    archive, (directory,) = open_archive(tmp_path), (tmp_path / "scratch").iterdir()
    shutil.rmtree(directory)
    directory.symlink_to(tmp_path / "unmounted")
    with pytest.raises(ro.ScratchError, match="failed while writing"):
        archive.rechunk(SERIES_CHUNKS)
    directory.unlink()
    np.testing.assert_array_equal(archive.rechunk(SERIES_CHUNKS), VALUES)


def test_unwritable_scratch_is_refused_at_connect(shared_cluster, tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ro.ScratchError, match=os.strerror(errno.ENOTDIR)):
        ro.connect(shared_cluster.address, scratch=tmp_path / "file")


def test_published_array_opens_for_a_client_without_scratch(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.publish("series", series)
        client.publish("doubled", 2 * series)
    shutil.rmtree(tmp_path / "archive")
    assert len(list_scratch_arrays(tmp_path)) == 2
    with ro.connect(shared_cluster.address) as client:
        np.testing.assert_array_equal(client.get_published("series"), VALUES)
        np.testing.assert_array_equal(client.get_published("doubled"), 2 * VALUES)
        client.unpublish("series")
        client.unpublish("doubled")
    assert list_scratch_arrays(tmp_path) == []


def test_durable_sync_does_not_rely_on_scratch(tmp_path):
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster,
        connect_with_scratch(cluster, tmp_path) as client,
    ):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.publish("series", series)
        del series
        with pytest.raises(ro.ClusterMemoryError, match="arrays in scratch"):
            client.sync(durable=True)
        client.sync(durable=True, allow_references=True)


def test_result_that_fits_does_not_use_scratch(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 10, scratch=tmp_path / "scratch"):
        result = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(np.negative)
        np.testing.assert_array_equal(result, -VALUES)
        assert list_scratch_arrays(tmp_path) == []


@pytest.fixture
def created_names(monkeypatch):
    names, create_name = [], ScratchCollector.create_name
    monkeypatch.setattr(
        ScratchCollector, "create_name", lambda self: names.append(create_name(self)) or names[-1]
    )
    monkeypatch.setattr("reorder.driver.runahead.controller.LOOKAHEAD_SECONDS", 60)
    return names


def add_constant(tile, constant, block_id):
    if constant < 0 and block_id == (0, 3, 1):
        raise KeyError("negative constant")
    if block_id == (0, 0, 0):
        print("adding", constant)
    return tile + constant


def add_silently(tile, constant):
    return tile + constant


@pytest.mark.parametrize(
    ("function", "keeps_results", "array_count"),
    [(add_silently, False, 2), (add_silently, True, 5), (add_constant, False, 5)],
)
def test_loop_writes_only_the_results_that_it_keeps(
    shared_cluster, tmp_path, created_names, capsys, function, keeps_results, array_count
):
    """Only a function that is proved to be reproducible can be skipped on a prediction."""
    with connect_with_scratch(shared_cluster, tmp_path) as client:
        result, kept = open_archive(tmp_path).rechunk(SERIES_CHUNKS), []
        for constant in range(4):
            result = result.map_blocks(function, constant=constant, dtype=float)
            kept += [result] * keeps_results
        total = result.sum()
        np.testing.assert_array_equal(result, VALUES + 1 + 2 + 3)
        np.testing.assert_allclose(total, (VALUES + 6).sum())
        assert (len(created_names), count_recomputed_tiles(client)) == (array_count, 0)
        expected_lines = [f"adding {constant}" for constant in range(4) if function is add_constant]
        assert capsys.readouterr().out.splitlines() == expected_lines
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == max(1, len(kept)))


def test_error_inside_a_loop_is_raised_at_its_iteration(shared_cluster, tmp_path, created_names):
    with connect_with_scratch(shared_cluster, tmp_path):
        result, failed_constants = open_archive(tmp_path).rechunk(SERIES_CHUNKS), []
        for constant in (1, 2, -1, 3, 4):
            try:
                result = result.map_blocks(add_constant, constant=constant, dtype=float)
            except KeyError as error:
                failed_constants.append((constant, ro.get_fault(error).tile_index))
        result.sum()
        assert failed_constants == [(-1, (0, 3, 1))]
        np.testing.assert_array_equal(result, VALUES + 1 + 2 + 3 + 4)
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


def test_predicted_consumer_does_not_read_unfinished_objects(shared_cluster, tmp_path):
    def negate_slowly(tile, block_id):
        time.sleep(0.5 * (block_id == (0, 4, 4)))
        return -tile

    with connect_with_scratch(shared_cluster, tmp_path):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        for _ in range(2):
            maximum = series.map_blocks(negate_slowly, dtype=float).max()
        assert maximum == -VALUES.min()


def test_rechunk_of_which_one_copy_fits_is_cached_and_its_function_is_not(
    shared_cluster, tmp_path, created_names
):
    with connect_with_scratch(shared_cluster, tmp_path, 0.9, runahead=False):
        result = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        assert created_names == []
        for _ in range(3):
            result = result.map_blocks(np.negative, dtype=float)
        shutil.rmtree(tmp_path / "archive")
        assert ro.ones(int(0.8 * VALUES.size)).persist().sum() > 0  # This evicts the cache.
        np.testing.assert_array_equal(np.median(result, axis=0), np.median(-VALUES, axis=0))


def test_result_that_varies_undetectably_survives_a_mispredicted_drop(shared_cluster, tmp_path):
    def add_noise_to_one_tile(tile, block_id):
        """SciPy draws the random numbers, so this function names no source of them."""
        return tile + (stats.uniform.random_state.rand() if block_id == (0, 3, 2) else 0)

    with connect_with_scratch(shared_cluster, tmp_path, 0.4) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(add_noise_to_one_tile, dtype=float)
        if client.session.is_predicting:
            series = series.map_blocks(np.negative, dtype=float)
        assert np.count_nonzero(np.asarray(series) - VALUES) == 24 * 4 * 5


def test_dropped_array_is_deleted_before_the_next_is_written(client, tmp_path, monkeypatch):
    counts, create_name = [], ScratchCollector.create_name

    def count_arrays(collector):
        counts.append(len(list_scratch_arrays(tmp_path)))
        return create_name(collector)

    monkeypatch.setattr(ScratchCollector, "create_name", count_arrays)
    monkeypatch.setattr("reorder.driver.frontend.scratch_collector.COLLECTION_TIMEOUT", 60)
    archive = open_archive(tmp_path)
    for _ in range(2):
        archive.rechunk(SERIES_CHUNKS)
    assert counts == [0, 0]


def test_reduction_of_a_rolling_sum_has_few_partial_states(shared_cluster, tmp_path):
    values = np.random.default_rng(0).random((192, 20, 24))
    zarr.create_array(tmp_path / "archive", data=values, chunks=(1, 20, 24))
    with connect_with_scratch(shared_cluster, tmp_path, 0.1):
        maps = xr.DataArray(ro.from_zarr(tmp_path / "archive"), dims=("time", "lat", "lon"))
        actual = maps.rolling(time=40).sum().max("time").values
    windows = np.lib.stride_tricks.sliding_window_view(values, 40, axis=0)
    np.testing.assert_allclose(actual, windows.sum(axis=-1).max(axis=0))
