"""A signal handler can raise while HDF5 calls the methods of GuardedFile."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.long

PROGRAM = """
import itertools
import signal
import sys

import numpy as np
import xarray as xr

import reorder as ro
from reorder.files.guarded_file import GuardedFile

signal_number = signal.Signals[sys.argv[1]]
signal.signal(signal_number, signal.default_int_handler)


def write_with_signal(dataset, callback_index):
    def count_callback(frame, event, _):
        if event == "call" and frame.f_code in callbacks and next(callback_indices) == callback_index:
            signal.raise_signal(signal_number)

    callbacks = (GuardedFile.write.__code__, GuardedFile.truncate.__code__)
    callback_indices = itertools.count()
    sys.setprofile(count_callback)
    try:
        dataset.to_netcdf("a.nc", engine="h5netcdf", encoding={name: {"zlib": True} for name in dataset})
    finally:
        sys.setprofile(None)
    assert 0 < next(callback_indices) <= callback_index, f"lost the signal at {callback_index=}"


with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
    expected = xr.Dataset({name: ("x", np.arange(1.0, 9)) for name in "tu"})
    (-expected).to_netcdf("a.nc")
    for callback_index in itertools.count(step=3):
        try:
            write_with_signal(expected.assign(t=expected.t.chunk(4)), callback_index)
            break
        except KeyboardInterrupt:
            xr.testing.assert_equal(xr.load_dataset("a.nc"), -expected)
    xr.testing.assert_equal(xr.load_dataset("a.nc"), expected)
    assert signal.getsignal(signal_number) is signal.default_int_handler
"""


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM"])
def test_signal_during_an_hdf5_callback_keeps_the_old_file(tmp_path, signal_name):
    pytest.importorskip("h5netcdf")
    subprocess.run([sys.executable, "-c", PROGRAM, signal_name], cwd=tmp_path, check=True)
