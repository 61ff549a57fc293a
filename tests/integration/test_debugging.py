"""The queries of a Fault: output, rerun_task and find_failures."""

import ast
import os
import sys
import time
import traceback
import warnings
from dataclasses import dataclass

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.notebook.timeline import plot_events
from reorder.protocol.messages import LaunchSummary

BAD_INDICES = [(1, 2), (5, 0), (7, 3)]


def check_values(values):
    nan_count = int(np.isnan(values).sum())
    print("checking", np.shape(values))
    if nan_count:
        warnings.warn("about to fail", stacklevel=1)
        raise ValueError(f"found {nan_count} NaN")
    return values


def apply_ufunc(array, **options):
    field = xr.DataArray(array, dims=("x", "y"))
    return xr.apply_ufunc(check_values, field, dask="parallelized", output_dtypes=[float], **options)


def map_labeled_blocks(array):
    field = xr.DataArray(array, dims=("x", "y"))
    return xr.map_blocks(check_values, field, template=field)


@pytest.fixture
def array(client):
    values = np.ones((8, 4))
    values[tuple(zip(*BAD_INDICES, strict=True))] = np.nan
    return ro.asarray(values, chunks=2)


def catch_fault(function, *arguments, error_type=ValueError):
    with pytest.raises(error_type) as caught:
        function(*arguments)
    return ro.get_fault(caught.value)


@pytest.mark.long
@pytest.mark.parametrize(
    "launch",
    [
        lambda array: ro.map_blocks(check_values, array, dtype=float),
        lambda array: ro.map_overlap(check_values, array, depth={0: 0, 1: 0}, dtype=float),
        apply_ufunc,
        lambda array: apply_ufunc(array, vectorize=True),
        map_labeled_blocks,
    ],
    ids=["map_blocks", "map_overlap", "apply_ufunc", "vectorize", "xr.map_blocks"],
)
def test_queries_find_the_cause_and_leave_no_effect(client, array, launch, capsys):
    with pytest.raises(ValueError, match=r"found 1 NaN(.|\n)*rerun_task\(\), \.find_failures") as caught:
        launch(array)
    fault, launch_count = ro.get_fault(caught.value), client.session.launch_count
    assert "checking" in fault.output
    assert "about to fail" in fault.output

    failures = fault.find_failures()
    assert [item.tile_index for item in failures] == [(row // 2, column // 2) for row, column in BAD_INDICES]
    assert {item.message for item in failures} == {"found 1 NaN"}
    assert all(np.isnan(item.inputs[-1]).sum() == 1 for item in failures)
    assert (client.get_faults(), client.session.launch_count) == ([fault], launch_count)
    client.sync()
    assert capsys.readouterr().out == ""

    with pytest.raises(ValueError, match="found 1 NaN") as rerun, pytest.warns(UserWarning, match="about to"):
        failures[1].rerun_task()
    *_, (frame, _) = traceback.walk_tb(rerun.value.__traceback__)
    assert frame.f_locals["nan_count"] == 1

    for item in failures:
        array[item.tile_slices] = 1
    assert float(launch(array).sum()) == 32
    with pytest.raises(ro.DiscardedArrayError, match="overwritten"):
        fault.find_failures()


def test_queries_work_for_a_builtin_operation_on_an_uploaded_operand(client):
    matrices = np.tile(np.eye(2), (10_000, 1, 1))
    matrices[[700, 9000]] = 0
    vectors = ro.ones((10_000, 2, 3), chunks=(500, 2, 3)) + 0
    fault = catch_fault(np.linalg.solve, matrices, vectors, error_type=np.linalg.LinAlgError)
    assert [item.tile_slices[0] for item in fault.find_failures()] == [slice(500, 1000), slice(9000, 9500)]
    with pytest.raises(np.linalg.LinAlgError):
        fault.rerun_task()


def test_rerun_uses_the_error_state_of_the_launch(client):
    zeros = ro.zeros(4, chunks=2) + 0
    with np.errstate(divide="raise"):
        fault = catch_fault(np.reciprocal, zeros, error_type=FloatingPointError)
    with pytest.raises(FloatingPointError):
        fault.rerun_task()


@pytest.mark.long
def test_find_failures_lists_ten_thousand_tiles(client):
    def reject_tile(tile):
        raise ValueError(f"invalid value {tile[0]}")

    values = ro.arange(10_000, chunks=1) + 0
    failures = catch_fault(ro.map_blocks, reject_tile, values).find_failures()
    assert [item.tile_index[0] for item in failures] == list(range(10_000))
    with pytest.raises(ValueError, match="invalid value 9999"):
        failures[-1].rerun_task()


@pytest.mark.parametrize("is_declared", [False, True])
def test_find_failures_refuses_effects(client, tmp_path, is_declared):
    def write_tile(tile):
        if tile[0] == 0:
            raise ValueError("invalid tile")
        if not is_declared:
            (tmp_path / "effect").touch()
        return tile

    values = ro.arange(2.0, chunks=1) + 0
    fault = catch_fault(lambda: ro.map_blocks(write_tile, values, dtype=float, side_effects=is_declared))
    with pytest.raises(RuntimeError, match="external effects"):
        fault.find_failures()
    assert not (tmp_path / "effect").exists()
    assert (len(client.get_faults()), values.tolist()) == (1, [0, 1])


def test_output_has_the_stack_of_a_crashed_task(client):
    def abort_process(tile):
        os.abort()

    fault = catch_fault(ro.map_blocks, abort_process, ro.ones(1), error_type=ro.ExecutorCrashError)
    assert "abort_process" in fault.output


def test_timeline_names_a_straggler(client):
    ro.map_blocks(lambda tile: time.sleep(0.02) or tile, ro.arange(6.0, chunks=1), dtype=float)
    client.sync()
    event = client.session.inspect_core(lambda core: core.timeline[-1])
    assert event.summary.slowest_block[0] >= 0.02
    summaries = [
        LaunchSummary(block_count=3, total_seconds=total, slowest_block=(2, 0, 4)) for total in (3, 5)
    ]
    figure = plot_events([event._replace(summary=summary) for summary in summaries], 2)
    assert [text.get_text() for text in figure.axes[0].texts] == ["tile 4: 2 s, others 0.5 s"]


def test_alternating_streams_are_not_truncated(client, capsys):
    ro.map(lambda _: [print(1, file=stream) for stream in [sys.stdout, sys.stderr] * 300], [0])
    assert capsys.readouterr() == ("1\n" * 300,) * 2


@pytest.mark.parametrize("length", [40_000, 400_000])
def test_exception_carries_a_tile(client, length):
    def reject_tile(tile):
        raise ValueError(tile)

    with pytest.raises(ValueError, match="1") as caught:
        ro.ones(length, chunks=-1).map_blocks(reject_tile)
    assert caught.value.args[0].sum() == length


def test_large_exception_is_that_of_the_least_failing_tile(client):
    def reject_tile(tile):
        if tile[0] >= 300_000:
            time.sleep(0.2 * (tile[0] == 300_000))
            raise ValueError("bad tile") from KeyError(tile)
        return tile

    values = ro.arange(1_600_000, chunks=100_000)
    with pytest.raises(ValueError, match="bad tile") as caught:
        values.map_blocks(reject_tile, dtype=int)
    np.testing.assert_array_equal(caught.value.__cause__.args[0], np.arange(300_000, 400_000))
    assert values.max() == 1_599_999


def test_returned_exception_carries_a_large_array(client):
    def reject_item(length):
        raise ValueError(np.ones(length))

    (error,) = ro.map(reject_item, [400_000], return_exceptions=True)
    assert error.args[0].sum() == 400_000


def test_returned_exceptions_share_one_limit_for_their_values(client):
    errors = ro.map(lambda _: (bytes(2_000_000) + b"\xff").decode(), range(150), return_exceptions=True)
    assert {type(error) for error in errors} == {UnicodeDecodeError}
    assert all("position 2000000" in str(error) and "invalid start byte" in str(error) for error in errors)
    for use in (len, list, lambda value: value.count(b"\n"), lambda value: b"\xff" in value):
        with pytest.raises((TypeError, AttributeError), match="too large to send"):
            use(errors[-1].object)


class ResponseError(Exception):
    def __str__(self):
        return f"bad response: {self.args[0][:10]}"


def raise_error(error):
    raise error


@pytest.mark.parametrize(
    "fail",
    [
        lambda text: ast.literal_eval(text + " $"),
        lambda text: (text + "é").encode("ascii"),
        lambda text: (text.encode() + b"\xff").decode(),
        lambda text: {}[text],
        lambda text: raise_error(ResponseError(text)),
        lambda text: raise_error(ExceptionGroup(text, [ValueError()])),
    ],
)
def test_found_failures_have_the_type_and_message_of_an_exception_with_large_values(client, fail):
    with pytest.raises(Exception) as caught:
        ro.arange(120, chunks=5).persist().map_blocks(lambda tile: fail("x" * 5000), dtype=int)
    descriptions = [(fault.error_type, fault.message) for fault in ro.get_fault().find_failures()]
    assert descriptions == [(caught.type.__name__, str(caught.value))] * 24


def test_rerun_has_the_captured_class_attributes(client):
    class Limits:
        maximum = 0

    fault = catch_fault(ro.map, lambda item: item // Limits.maximum, [1], error_type=ZeroDivisionError)
    Limits.maximum = 5
    with pytest.raises(ZeroDivisionError):
        fault.rerun_task()
    assert Limits.maximum == 5


def test_find_failures_lists_a_task_that_exits(client):
    fault = catch_fault(ro.map, lambda item: sys.exit() if item is None else int(item), ["a", "1", None])
    assert [item.error_type for item in fault.find_failures()] == ["ValueError", "SystemExit"]


def test_an_exception_may_be_a_frozen_dataclass(client):
    @dataclass(frozen=True)
    class StationError(Exception):
        station: str

    def check_tile(tile):
        raise StationError("Oslo")

    for launch in (lambda: ro.map(check_tile, [0]), lambda: ro.ones(4).map_blocks(check_tile, dtype=float)):
        with pytest.raises(StationError) as caught:
            launch()
        assert caught.value.station == "Oslo"
        assert ro.get_fault(caught.value).tile_index == (0,)
