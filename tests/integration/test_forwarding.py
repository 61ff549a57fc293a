"""A function whose result does not fit runs in the pass of its consumer, with no other visible change."""

import contextlib
import itertools
import time
import warnings

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.driver.frontend import forwarding, submission
from reorder.driver.runahead import controller, predictor
from reorder.xarray.compat.writing import netcdf_writer
from tests.array_support import assert_same
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.support import get_next_lineno


@pytest.fixture(params=["precise", "deferred"])
def client(request, shared_cluster, monkeypatch):
    """No time limit ends the search for a consumer on a loaded host."""
    monkeypatch.setattr(submission, "MAX_HOLD_SECONDS", 60.0)
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)
    with connect_with_capacity(shared_cluster, 0.4, mode=request.param) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def count_forwarded_launches(client):
    return client.get_stats()["launches_forwarded"]


def add_constant(tile, constant):
    return tile + constant


def fail_in_tile(tile, failing_id, block_id):
    if block_id == failing_id:
        raise KeyError(block_id)
    return tile


def test_result_of_a_predicted_consumer_is_not_recovered(shared_cluster, tmp_path, monkeypatch):
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)
    with connect_with_capacity(shared_cluster, 0.4) as client:
        scaled = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(add_constant, 1, dtype=float)
        if client.session.is_predicting:
            scaled.max()
        assert count_forwarded_launches(client) == 1
        monkeypatch.setattr(client.session.forwarder, "discard_predictions", lambda: None)
        client.session.close(keep_arrays=True)
    with ro.connect(shared_cluster.address) as client:
        assert [array.shape for array in client.recover_arrays().values()] == [VALUES.shape]


def test_chain_and_reduction_take_one_pass(client, series):
    for constant in range(4):
        series = series.map_blocks(add_constant, constant, dtype=float)
    assert_same(series.sum(axis=0), (VALUES + 6).sum(axis=0), 1e-9)
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (4, 0)
    assert_same(series.max(axis=0), (VALUES + 6).max(axis=0), 1e-9)
    assert count_recomputed_tiles(client) == 4 * SERIES_TILE_COUNT


def test_chain_is_forwarded_although_its_consumer_reads_one_tile(client, series):
    result = series.map_blocks(add_constant, 1, dtype=float).map_blocks(np.negative, dtype=float)
    assert_same(result[:, 0, 0], -(VALUES[:, 0, 0] + 1))
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (2, 2)


def test_halo_reads_forwarded_tiles(client, series):
    first = series.map_blocks(add_constant, 1, dtype=float)
    second = first.map_overlap(lambda tile: np.roll(tile, 1, axis=1), (0, 1, 0), "periodic", dtype=float)
    assert_same(second.min(axis=0), np.roll(VALUES + 1, 1, axis=1).min(axis=0))
    assert count_forwarded_launches(client) == 2
    assert_same(first, VALUES + 1)


def add_after_sleep(tile, constant):
    time.sleep(0)  # The function is not provably stateless, so it must run confined.
    return tile + constant


@pytest.mark.parametrize("function", [add_constant, add_after_sleep])
def test_deferred_writer_runs_the_function_once(client, series, tmp_path, function):
    with ro.deferred():
        ro.to_zarr(series.map_blocks(function, 1, dtype=float), tmp_path / "result")
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "result")[...], VALUES + 1)
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (1, 0)


def test_timer_does_not_flush_a_launch_that_is_held_while_it_takes_the_lock(client, series, monkeypatch):
    queue, results = client.session.queue, []

    class DelayedLock:
        """The program makes a launch just before the timer's attempt."""

        def acquire(self, blocking):
            monkeypatch.setattr(queue, "lock", lock)
            results.append(series.map_blocks(add_constant, 1, dtype=float))
            return lock.acquire(blocking)

    client.sync()
    with ro.deferred():
        with (lock := queue.lock):
            try_flush = queue._try_flush
            monkeypatch.setattr(queue, "_try_flush", bool)  # The I/O thread must not take DelayedLock.
            client.sync()
            monkeypatch.setattr(queue, "lock", DelayedLock())
            try_flush()
        assert_same(results[0].max(axis=0), VALUES.max(axis=0) + 1)
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (1, 0)


def test_output_and_warnings_keep_their_order_and_lines(client, series, capsys):
    def report_tile(tile, name, block_id):
        print(name, *block_id)
        warnings.warn(name, UserWarning, stacklevel=1)
        return tile

    with warnings.catch_warnings(record=True, action="always") as caught:
        lineno = get_next_lineno()
        first = series.map_blocks(report_tile, "first", dtype=float)
        second = first.map_blocks(report_tile, "second", dtype=float)
        assert_same(second.max(axis=0), VALUES.max(axis=0))
    assert count_forwarded_launches(client) == 2
    expected = [f"{name} 0 {i} {j}" for name in ("first", "second") for i, j in np.ndindex(5, 5)]
    assert capsys.readouterr().out.splitlines() == expected
    assert [(str(item.message), item.lineno) for item in caught] == [
        ("first", lineno),
        ("second", lineno + 1),
    ]


@pytest.mark.parametrize(("first_id", "offset"), [((0, 4, 4), 0), (None, 1)])
def test_oldest_launch_fails_although_a_younger_one_fails_in_an_earlier_tile(
    client, series, first_id, offset
):
    arrays = []
    with pytest.raises(KeyError) as caught:
        lineno = get_next_lineno()
        arrays.append(series.map_blocks(fail_in_tile, first_id, dtype=float))
        arrays.append(arrays[0].map_blocks(fail_in_tile, (0, 0, 0), dtype=float))
        arrays[1].sum().compute()
    fault = ro.get_fault(caught.value)
    assert (fault.lineno, fault.tile_index) == (lineno + offset, first_id or (0, 0, 0))
    assert client.session.mode == "deferred" or len(arrays) == offset
    if offset:
        assert_same(arrays[0], VALUES)


@pytest.mark.long
def test_endless_consumer_does_not_hide_an_older_error(client, series, monkeypatch):
    def sleep_forever(tile):
        time.sleep(3600)

    monkeypatch.setattr(forwarding, "STALL_SECONDS", 0.5)
    with pytest.raises(KeyError):
        first = series.map_blocks(fail_in_tile, (0, 4, 4), dtype=float)
        first.map_blocks(sleep_forever, dtype=float).sum().compute()


def test_wrong_prediction_is_not_adopted(client, series):
    first = series.map_blocks(add_constant, 1, dtype=float)
    constant = 5 if client.session.is_predicting else 2
    assert_same(
        first.map_blocks(add_constant, constant, dtype=float).max(axis=0), (VALUES + 1 + 2).max(axis=0)
    )


@pytest.mark.long
@pytest.mark.parametrize("is_written", [False, True])
def test_forwarded_function_with_an_effect_is_refused_without_it(client, series, tmp_path, is_written):
    def write_file(tile):
        (tmp_path / "effect").touch()
        return tile

    with pytest.raises(ro.UnrepeatableResultError):
        result = series.map_blocks(write_file, dtype=float)
        ro.to_zarr(result, tmp_path / "result") if is_written else result.sum().compute()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["archive"]


def test_error_of_a_held_launch_precedes_that_of_its_writer(client, series, tmp_path):
    with pytest.raises(KeyError), ro.deferred():
        ro.to_zarr(series.map_blocks(fail_in_tile, (0, 4, 4), dtype=float), tmp_path / "archive")
    with pytest.raises(KeyError), ro.deferred():
        ro.to_zarr(series.map_blocks(fail_in_tile, (0, 4, 4), dtype=float), tmp_path / "result")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["archive"]


def test_deferred_dataset_writer_runs_each_function_once(client, series, tmp_path):
    field = xr.DataArray(series, {"time": np.arange(24)}, ("time", "lat", "lon"))
    with ro.deferred():
        fields = {
            name: xr.apply_ufunc(
                add_constant, field, kwargs={"constant": constant}, dask="parallelized", output_dtypes=[float]
            )
            for name, constant in (("first", 1), ("second", 2))
        }
        xr.Dataset(fields).to_zarr(tmp_path / "result", consolidated=False)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "result/second")[...], VALUES + 2)
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (2, 0)


@pytest.mark.long_except("deferred-compressed", "precise-contiguous")
@pytest.mark.parametrize("encoding", [{}, {"zlib": True}], ids=["contiguous", "compressed"])
def test_deferred_netcdf_writer_runs_the_function_once(client, series, tmp_path, monkeypatch, encoding):
    pytest.importorskip("h5py")  # Without it, the values pass through the client.

    def write_result(function, argument, path):
        with ro.deferred():
            values = series.map_blocks(function, argument, dtype=float)
            xr.Dataset({"t": (("time", "lat", "lon"), values)}).to_netcdf(path, encoding={"t": encoding})

    monkeypatch.setattr(netcdf_writer, "MIN_TASK_WRITE_BYTES", 0)
    write_result(add_constant, 1, tmp_path / "result.nc")
    assert (count_forwarded_launches(client), count_recomputed_tiles(client)) == (1, 0)
    for name in ("result.nc", "new.nc", "archive"):
        with pytest.raises(KeyError):
            write_result(fail_in_tile, (0, 4, 4), tmp_path / name)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["archive", "result.nc"]
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "result.nc").t, VALUES + 1)


def test_consumer_runs_by_itself_after_a_pass_that_cannot_be_adopted(client, series, capsys):
    """The first launch prints, and the second, which the consumer does not read, could print too."""
    first = series.map_blocks(lambda tile: print("tile") or tile, dtype=float)
    second = series.map_blocks(add_constant, 1, dtype=float)
    assert_same(first.max(axis=0), VALUES.max(axis=0))
    assert_same(second, VALUES + 1)
    assert capsys.readouterr().out.split() == ["tile"] * SERIES_TILE_COUNT


@pytest.mark.parametrize("wait_index", range(2))
def test_interrupted_consumer_loses_no_output_of_a_held_launch(
    client, series, capsys, monkeypatch, wait_index
):
    wait_for_level, wait_counter = client.session.waiter.wait_for_level, itertools.count()

    def interrupt_wait(*arguments, **options):
        if next(wait_counter) == wait_index:
            raise KeyboardInterrupt
        wait_for_level(*arguments, **options)

    with ro.deferred():
        result = series.map_blocks(lambda tile: print("tile") or tile, dtype=float)
        with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
            patch.setattr(client.session.waiter, "wait_for_level", interrupt_wait)
            result.sum()
    assert capsys.readouterr().out.split() == ["tile"] * SERIES_TILE_COUNT
