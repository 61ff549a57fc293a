"""netCDF-C is not thread-safe, and the garbage collector closes an unclosed netCDF4.Dataset."""

import gc
import os
import subprocess
import sys
import threading
import weakref
from urllib.request import urlopen

import numpy as np
import pytest
import xarray as xr
from xarray.backends.locks import NETCDFC_LOCK

import reorder as ro
from reorder.dashboard import server
from reorder.driver.frontend.session import get_session
from reorder.driver.netcdf_finalizers import MAX_PROMOTED_FILE_COUNT
from reorder.files import netcdf_source


@pytest.mark.long
@pytest.mark.usefixtures("client")
def test_driver_thread_closes_no_netcdf_file(tmp_path):
    netcdf, backend, thread_names = pytest.importorskip("netCDF4"), get_session().backend, []
    is_collected = threading.Event()
    gc.disable()
    try:
        dataset = netcdf.Dataset(tmp_path / "a.nc", "w")
        dataset.createVariable("t", "f4")  # The variable and the dataset form a reference cycle.
        weakref.finalize(dataset, lambda: thread_names.append(threading.current_thread().name))
        del dataset
        backend.post_call(gc.collect, 0)
        backend.post_call(is_collected.set)
        is_collected.wait()
    finally:
        gc.enable()
    assert "reorder-driver" not in thread_names
    gc.collect()
    assert thread_names == ["MainThread"]


@pytest.mark.usefixtures("client")
def test_files_stay_retained_while_the_main_thread_runs_before_the_collection(tmp_path):
    netcdf, backend, thread_names = pytest.importorskip("netCDF4"), get_session().backend, []
    is_started, is_resumed = threading.Event(), threading.Event()

    def switch_to_main_thread(*_):
        is_started.set()
        is_resumed.wait()

    gc.disable()
    gc.callbacks.append(switch_to_main_thread)
    try:
        dataset = netcdf.Dataset(tmp_path / "a.nc", "w")
        dataset.createVariable("t", "f4")
        weakref.finalize(dataset, lambda: thread_names.append(threading.current_thread().name))
        del dataset
        backend.post_call(gc.collect, 0)
        is_started.wait()
        is_resumed.set()
        backend.wait_until(lambda: True, 60)
    finally:
        gc.callbacks.remove(switch_to_main_thread)
        gc.enable()
    gc.collect()
    assert thread_names == ["MainThread"]


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("is_main_thread", [True, False])
def test_files_that_the_driver_thread_skips_are_closed(tmp_path, is_main_thread):
    netcdf, backend = pytest.importorskip("netCDF4"), get_session().backend

    def open_files():
        for _ in range(3 * MAX_PROMOTED_FILE_COUNT):
            netcdf.Dataset(tmp_path / "a.nc")
            backend.post_call(gc.collect, 0)
            backend.wait_until(lambda: True, 60)
            ro.zeros(1)
        descriptor_counts.append(len(os.listdir("/proc/self/fd")))

    with netcdf.Dataset(tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createVariable("t", "f4")
    descriptor_counts = [len(os.listdir("/proc/self/fd"))]
    gc.disable()
    try:
        if is_main_thread:
            open_files()
        else:
            (thread := threading.Thread(target=open_files)).start()
            thread.join()
        assert descriptor_counts[1] - descriptor_counts[0] < 1.5 * MAX_PROMOTED_FILE_COUNT
    finally:
        gc.enable()


@pytest.mark.usefixtures("client")
def test_collection_in_the_driver_thread_retains_no_other_object():
    """The main thread could run at each event. A launch relies on the immediate finalization of an object."""
    pytest.importorskip("netCDF4")
    backend, reference_counts = get_session().backend, set()

    def count_references(*_):
        reference_counts.add(sys.getrefcount(holder[0]))
        return count_references

    gc.disable()
    try:
        holder = [threading.Event()]
        backend.post_call(sys.settrace, count_references)
        backend.post_call(gc.collect, 0)
        backend.post_call(sys.settrace, None)
        backend.post_call((is_collected := threading.Event()).set)
        is_collected.wait()
    finally:
        gc.enable()
    assert reference_counts == {2}


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("client", "disabled_collector")
def test_driver_thread_closes_no_file_of_an_old_manager_in_a_young_cycle(tmp_path):
    pytest.importorskip("netCDF4")
    xr.Dataset({"t": ("x", [1.0])}).to_netcdf(tmp_path / "a.nc", engine="netcdf4")
    store = xr.backends.NetCDF4DataStore.open(tmp_path / "a.nc")
    file, backend = store.ds, get_session().backend
    gc.collect()
    cycle = [store]  # Such as the frame of a traceback.
    cycle.append(cycle)
    del store, cycle
    for _ in range(2):
        backend.post_call(gc.collect, 0)
    backend.post_call((is_collected := threading.Event()).set)
    is_collected.wait()
    assert file.isopen()
    gc.collect()
    assert not file.isopen()


@pytest.mark.usefixtures("disabled_collector")
def test_dashboard_request_closes_no_netcdf_file(client, tmp_path, monkeypatch):
    netcdf, thread_names, link = pytest.importorskip("netCDF4"), [], client.dashboard_link
    is_token = server._RequestHandler._is_token
    monkeypatch.setattr(server._RequestHandler, "_is_token", lambda *args: (gc.collect(), is_token(*args))[1])
    dataset = netcdf.Dataset(tmp_path / "a.nc", "w")
    dataset.createVariable("t", "f4")
    weakref.finalize(dataset, lambda: thread_names.append(threading.current_thread().name))
    del dataset
    urlopen(link).close()
    gc.collect()
    assert thread_names == ["MainThread"]


@pytest.mark.usefixtures("client")
def test_inputs_of_a_fault_are_read_under_the_lock_of_xarray(tmp_path, monkeypatch):
    def read_variable(*args, original=netcdf_source.read_variable):
        lock_states.append(NETCDFC_LOCK.locked())
        return original(*args)

    pytest.importorskip("netCDF4")
    xr.Dataset({"t": ("x", np.ones(4))}).to_netcdf(
        tmp_path / "a.nc", format="NETCDF3_64BIT", engine="netcdf4"
    )
    with xr.open_dataset(tmp_path / "a.nc", chunks={}, chunked_array_type="reorder") as dataset:
        with pytest.raises(ZeroDivisionError) as caught:
            ro.map_blocks(lambda tile: 1 // 0, dataset.t.data, dtype=float).compute()
        lock_states = []
        monkeypatch.setattr(netcdf_source, "read_variable", read_variable)
        _inputs = ro.get_fault(caught.value).inputs
    assert lock_states and all(lock_states)


AUDITED_COLLECTION_SCRIPT = """
import gc, sys, threading, netCDF4
from reorder.driver.netcdf_finalizers import protect_netcdf_files

def count_references(event, arguments):
    reference_counts.add(sys.getrefcount(holder[0]))

gc.disable()
protect_netcdf_files()
reference_counts, holder = set(), [threading.Event()]
sys.addaudithook(count_references)
(thread := threading.Thread(target=gc.collect, name="reorder-driver")).start()
thread.join()
print(reference_counts)
"""


def test_collection_retains_no_other_object_during_an_audit_hook():
    """Such a hook executes bytecode, so the main thread can run. It cannot be removed from a process."""
    assert subprocess.check_output([sys.executable, "-c", AUDITED_COLLECTION_SCRIPT], text=True) == "{2}\n"
