"""netCDF-C is not thread-safe, and the garbage collector closes an unclosed netCDF4.Dataset."""

import gc
import threading
import weakref

import pytest

from reorder.driver.frontend.session import get_session


@pytest.mark.long
@pytest.mark.usefixtures("client")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any thread that allocates can collect garbage")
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
