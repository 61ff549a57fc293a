"""A fault belongs to the right error, and keeps the arrays that a deferred error leaves without a name."""

import gc
import os
import sys
from types import ModuleType

import numpy as np
import pytest
import zarr

import reorder as ro


def reject_tile(tile):
    raise ValueError("rejected")


def test_rebound_array_outlives_the_garbage_that_held_it(client):
    values = ro.arange(4, chunks=2) + 1
    cycle = [values]
    cycle.append(cycle)
    gc.collect()  # Moves cycle to the oldest generation, where it outlasts the launch.
    del cycle
    with pytest.raises(ValueError, match="rejected"), ro.deferred():
        values = ro.map_blocks(reject_tile, values, dtype=int)
    gc.collect()
    (values,) = ro.get_fault().arrays.values()
    np.testing.assert_array_equal(values, [1, 2, 3, 4])


def test_rebound_array_outlives_a_live_holder_until_its_release(client):
    values = ro.arange(4, chunks=2) + 1
    holder = [values]
    with pytest.raises(ValueError, match="rejected"), ro.deferred():
        values = ro.map_blocks(reject_tile, values, dtype=int)
    holder[0] += 10
    holder.clear()
    gc.collect()
    client.sync()
    fault = ro.get_fault()
    assert [array.compute().tolist() for array in fault.arrays.values()] == [[11, 12, 13, 14]]
    fault.release()
    gc.collect()
    assert client.list_arrays() == []


def test_next_fault_frees_the_arrays_that_nobody_took(client):
    for _ in range(4):
        values = ro.arange(4, chunks=2) + 1
        holder = [values]
        with pytest.raises(ValueError, match="rejected"), ro.deferred():
            values = ro.map_blocks(reject_tile, values, dtype=int)
        holder.clear()
        gc.collect()
        client.sync()
        assert len(client.list_arrays()) == 1


def test_error_without_a_fault_does_not_get_an_older_one(client, monkeypatch):
    monkeypatch.setattr(sys, "last_value", OSError("before the fault"), raising=False)
    try:
        raise KeyError("before the fault")
    except KeyError:
        with pytest.raises(ValueError, match="rejected"):
            ro.map_blocks(reject_tile, ro.arange(4), dtype=int)
        assert ro.get_fault().message == "rejected"
    try:
        raise OSError("truncated file")
    except OSError:
        with pytest.raises(ValueError, match="OSError, was not raised by a task"):
            ro.get_fault()
    sys.last_value = NameError("mistyped")
    assert ro.get_fault().message == "rejected"
    sys.last_value = OSError("uncaught in a notebook")
    with pytest.raises(ValueError, match="OSError, was not raised by a task"):
        ro.get_fault()


def launch_failing_task():
    ro.map_blocks(reject_tile, ro.arange(4), dtype=int)


@pytest.mark.parametrize("fail", [lambda: 1 / 0, lambda: os.environ["REORDER_ABSENT_VARIABLE"]])
def test_unrelated_error_in_a_handler_has_no_fault(client, fail):
    try:
        launch_failing_task()
    except ValueError as handled_error:
        try:
            fail()
        except (ZeroDivisionError, KeyError) as error:
            for arguments in ([error], []):
                with pytest.raises(ValueError, match="not raised by a task"):
                    ro.get_fault(*arguments)
        assert ro.get_fault(handled_error) is ro.get_fault()
    assert len(client.get_faults()) == 1


@pytest.mark.parametrize(
    ("is_installed", "clause"), [(False, "from error"), (False, "from None"), (True, ""), (True, "from None")]
)
def test_wrapping_error_has_the_fault(client, monkeypatch, is_installed, clause):
    module = ModuleType("wrapping_module")
    vars(module).update(__file__="/project/wrapping_module.py", __reorder_installed__=is_installed)
    monkeypatch.setitem(sys.modules, module.__name__, module)
    source = f"try:\n    launch()\nexcept ValueError as error:\n    raise RuntimeError('wrapped') {clause}"
    module.launch = launch_failing_task
    with pytest.raises(RuntimeError, match="wrapped") as caught:
        exec(source, vars(module))
    assert ro.get_fault(caught.value).message == "rejected"


def test_failed_read_does_not_keep_an_array_that_is_dropped_afterwards(any_mode_client, tmp_path):
    stored = zarr.create_array(tmp_path / "values.zarr", data=np.ones((4, 4)))
    tripled = ro.from_zarr(tmp_path / "values.zarr") * 3
    stored[0] = 2
    with pytest.raises(ro.SourceChangedError):
        tripled.compute()
    del tripled
    gc.collect()
    any_mode_client.sync(durable=True)
    assert any_mode_client.list_arrays() == []
