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


RETRY_PROGRAM = """
import gc
import itertools
import signal
import sys

import numpy as np
import pytest
import xarray as xr

import reorder as ro


def send_interrupts(frame, event, _):
    if event == "call" and frame.f_code.co_qualname == sys.argv[1] and next(call_indices) < signal_count:
        signal.raise_signal(signal.SIGINT)


call_indices, signal_count = itertools.count(), int(sys.argv[2])
signal.signal(signal.SIGINT, signal.default_int_handler)
if signal_count == 2:
    signal.signal(signal.SIGINT, lambda *_: signal.signal(signal.SIGINT, signal.default_int_handler))
with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
    expected = xr.Dataset({name: ("x", np.arange(1.0, 9)) for name in "tuvw"})
    (-expected).to_netcdf("a.nc")
    dataset = expected.assign(t=expected.t.chunk(4))
    options = {"engine": "h5netcdf", "encoding": {name: {"zlib": True} for name in dataset}}
    sys.setprofile(send_interrupts)
    with pytest.raises(KeyboardInterrupt):
        dataset.to_netcdf("a.nc", **options)
    sys.setprofile(None)
    gc.collect()
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    xr.testing.assert_equal(xr.load_dataset("a.nc"), -expected)
    dataset.to_netcdf("a.nc", **options)
    xr.testing.assert_equal(xr.load_dataset("a.nc"), expected)
"""


@pytest.mark.parametrize(("function_name", "signal_count"), [("GuardedFile.write", 2), ("File.flush", 1)])
def test_interrupted_write_keeps_the_old_file_and_can_be_retried(tmp_path, function_name, signal_count):
    pytest.importorskip("h5netcdf")
    command = [sys.executable, "-c", RETRY_PROGRAM, function_name, str(signal_count)]
    subprocess.run(command, cwd=tmp_path, check=True)


NATIVE_HANDLER_PROGRAM = """
import faulthandler
import signal

from reorder.files.guarded_file import GuardedFile

signal.signal(signal.SIGUSR1, lambda *_: print("handled"))
faulthandler.register(signal.SIGUSR1, all_threads=False, chain=True)
with GuardedFile("a.nc", "w+"):
    signal.raise_signal(signal.SIGUSR1)
signal.raise_signal(signal.SIGUSR1)
"""


def test_guarded_file_preserves_native_signal_handlers(tmp_path):
    command = [sys.executable, "-c", NATIVE_HANDLER_PROGRAM]
    result = subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True)
    assert result.stdout.count("handled") == result.stderr.count("most recent call first") == 2


STREAMING_PROGRAM = """
import itertools
import sys

import numpy as np

import reorder as ro
from reorder.files.streaming import stream_array


def raise_interrupt(frame, event, _):
    while frame is not None and frame.f_globals["__name__"].startswith(("threading", "concurrent.")):
        frame = frame.f_back
    is_streaming = frame is not None and frame.f_code is stream_array.__code__
    if event == "c_return" and is_streaming and next(call_indices) == interrupt_index:
        raise KeyboardInterrupt


with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
    array = ro.asarray(np.arange(8.0))
    for interrupt_index in itertools.count():
        call_indices, target = itertools.count(), np.zeros(8)
        sys.setprofile(raise_interrupt)
        try:
            stream_array(array, target, (0,))
            break
        except BaseException as error:
            # Thread.start can replace the interrupt with "release unlocked lock".
            assert KeyboardInterrupt in (type(error), type(error.__context__))
        finally:
            sys.setprofile(None)
    assert interrupt_index > 0
    np.testing.assert_array_equal(target, np.arange(8.0))
"""


def test_interrupt_after_any_lock_operation_ends_a_streamed_write(tmp_path):
    subprocess.run([sys.executable, "-c", STREAMING_PROGRAM], cwd=tmp_path, check=True, timeout=120)
