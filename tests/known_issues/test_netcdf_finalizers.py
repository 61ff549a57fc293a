"""netCDF-C is not thread-safe, and the garbage collector closes an unclosed netCDF4.Dataset."""

import gc
import os
import sys
import threading
import weakref

import pytest

from reorder.driver.frontend.session import get_session
from reorder.driver.netcdf_finalizers import MAX_PROMOTED_FILE_COUNT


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
def test_files_that_the_driver_thread_skips_are_closed(tmp_path):
    netcdf, backend = pytest.importorskip("netCDF4"), get_session().backend
    with netcdf.Dataset(tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createVariable("t", "f4")
    initial_count = len(os.listdir("/proc/self/fd"))
    gc.disable()
    try:
        for _ in range(3 * MAX_PROMOTED_FILE_COUNT):
            netcdf.Dataset(tmp_path / "a.nc")
            backend.post_call(gc.collect, 0)
            backend.post_call((is_collected := threading.Event()).set)
            is_collected.wait()
        assert len(os.listdir("/proc/self/fd")) - initial_count < 1.5 * MAX_PROMOTED_FILE_COUNT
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
