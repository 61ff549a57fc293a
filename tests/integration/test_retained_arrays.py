"""The arrays that a fault offers, and those that outlast a client."""

import subprocess
import sys
import threading
import time
import types

import pytest
import xarray as xr

import reorder as ro
from reorder.driver.backend import ThreadBackend
from reorder.driver.frontend import process_exit
from tests.support import connect_to_empty_cluster

EXITING_PROGRAM = """
import atexit, sys, time
import reorder as ro

def main():
    client = ro.connect(sys.argv[1])
    atexit.register(time.sleep, 0.3)
    values = ro.arange(4)
    sys.other_values = ro.arange(4)
    client.sync(durable=True)
    sys.other_values = sys.other_values + 10
    sys.exit()

main()
"""


def recover_values(cluster):
    with ro.connect(cluster.address) as client:
        return [array.tolist() for array in client.recover_arrays().values()]


def fail_launch(array):
    array.map_blocks(lambda tile: 1 // 0, dtype=float)


def test_fault_offers_the_views_from_before_the_failed_launch(client):
    array = ro.arange(4)
    with pytest.raises(ZeroDivisionError), ro.deferred():
        fail_launch(array)
        array = array[::-1]
    client.sync()
    assert [item.tolist() for item in ro.get_fault().arrays.values()] == [[0, 1, 2, 3]]


def test_slice_of_a_fault_array_does_not_replace_its_base(shared_cluster):
    with connect_to_empty_cluster(shared_cluster) as client:
        array = ro.arange(4)
        with pytest.raises(ZeroDivisionError):
            fail_launch(array)
        tile = ro.get_fault().arrays.popitem()[1][:2]
        client.sync(durable=True)
        assert tile.tolist() == [0, 1]
    assert recover_values(shared_cluster) == [[0, 1, 2, 3]]


def test_fault_lists_recovered_arrays_first(shared_cluster):
    with connect_to_empty_cluster(shared_cluster) as client:
        older = ro.arange(2) + 1 + 1 + 1
        client.sync(durable=True)
    with ro.connect(shared_cluster.address) as client:
        (older,) = client.recover_arrays().values()
        newer = older * 10
        with pytest.raises(ZeroDivisionError):
            fail_launch(newer)
        actual = [item.tolist() for item in ro.get_fault().arrays.values()]
    recover_values(shared_cluster)
    assert actual == [[3, 4], [30, 40]]


@pytest.mark.long
def test_durable_arrays_outlast_variables_that_the_exit_releases(shared_cluster):
    connect_to_empty_cluster(shared_cluster).close()
    subprocess.run([sys.executable, "-c", EXITING_PROGRAM, shared_cluster.address], check=True)
    assert recover_values(shared_cluster) == [[0, 1, 2, 3], [0, 1, 2, 3], [10, 11, 12, 13]]


def test_interrupted_with_block_of_a_kernel_keeps_the_arrays(shared_cluster, monkeypatch):
    monkeypatch.setattr(process_exit, "get_ipython_shell", lambda: types.SimpleNamespace(kernel=None))
    with pytest.raises(KeyboardInterrupt), connect_to_empty_cluster(shared_cluster) as client:
        array = ro.arange(2)
        client.sync()
        raise KeyboardInterrupt(array.shape)
    assert recover_values(shared_cluster) == [[0, 1]]


def test_interrupted_connect_leaves_no_driver_thread(shared_cluster):
    def interrupt_wait(frame, event, argument):
        is_backend_call = isinstance(frame.f_back.f_locals.get("self"), ThreadBackend)
        if event == "return" and frame.f_code.co_name == "result" and is_backend_call:
            raise KeyboardInterrupt

    threads = set(threading.enumerate())
    with pytest.raises(KeyboardInterrupt):
        sys.setprofile(interrupt_wait)  # Its exception also removes it.
        ro.connect(shared_cluster.address)
    assert set(threading.enumerate()) <= threads
    ro.connect(shared_cluster.address).close()


@pytest.mark.parametrize("convert_dataset", [lambda data: data, lambda data: data["t"], xr.DataTree])
def test_published_values_outlast_the_classes_of_their_metadata(client, monkeypatch, convert_dataset):
    module = types.ModuleType("grid_library")
    monkeypatch.setitem(sys.modules, module.__name__, module)
    members = {"__module__": module.__name__, "from_variables": classmethod(lambda cls, *_, options: cls())}
    module.GridIndex = type("GridIndex", (xr.Index,), members)
    module.Codec = type("Codec", (), {"__module__": module.__name__})
    variable = xr.Variable("x", ro.arange(3), {"units": "K"}, {"filters": (module.Codec(),), "dtype": "i2"})
    dataset = xr.Dataset({"t": variable}, {"cell": ("x", [5, 6, 7])})
    client.publish("result", convert_dataset(dataset.set_xindex("cell", module.GridIndex)))
    del module.GridIndex, module.Codec
    with pytest.warns(RuntimeWarning, match="the index of 'cell', encoding.'filters'"):
        actual = client.get_published("result")
    client.unpublish("result")
    xr.testing.assert_identical(actual, convert_dataset(dataset))


@pytest.mark.parametrize("idle_seconds", [0, 0.5])
def test_exit_keeps_the_view_that_a_last_update_returned(shared_cluster, idle_seconds):
    with connect_to_empty_cluster(shared_cluster) as client:
        array = ro.asarray([1, 2])
        client.sync(durable=True)
        array = (array + 10)[::-1]
        del array  # As the return from main() does.
        time.sleep(idle_seconds)
        client.session.postpone_drops()
    assert recover_values(shared_cluster) == [[1, 2], [11, 12], [12, 11]]
