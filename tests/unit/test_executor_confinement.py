"""A confined executor computes and reads normally, and dies with SIGSYS before any external effect."""

import signal
import socket
import subprocess
import sys

import netCDF4
import numpy as np
import pytest
import zarr

PRELUDE = """
import ctypes, os, signal, socket, subprocess, threading
from reorder.confinement.effects import confine_executor
start = threading.Event()
older_thread = threading.Thread(target=lambda: start.wait() and os.mkdir("created"), daemon=True)
older_thread.start()
confine_executor()
"""


def run_confined(program, directory):
    command = [sys.executable, "-c", PRELUDE + program]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)


def describe_directory(directory):
    return {path.name: (path.stat().st_mode, path.stat().st_ctime_ns) for path in directory.iterdir()}


@pytest.mark.parametrize(
    "program",
    [
        "open('created', 'w')",
        "open('existing', 'a')",
        "open('existing', 'r+b')",
        "os.open('existing', os.O_RDONLY | os.O_TRUNC)",
        "os.open('created', os.O_RDONLY | os.O_CREAT)",
        "os.unlink('existing')",
        "os.rename('existing', 'created')",
        "os.symlink('existing', 'created')",
        "os.truncate('existing', 0)",
        "os.fchmod(os.open('existing', os.O_RDONLY), 0o600)",
        "os.utime('existing')",
        "os.fork()",
        "os.system('touch created')",
        "subprocess.run(['touch', 'created'])",
        "os.execvp('touch', ['touch', 'created'])",
        "os.kill(os.getppid(), 0)",
        "socket.socket(socket.AF_UNIX).bind('created')",
        "ctypes.CDLL(None).fopen(b'created', b'w')",
        "import netCDF4; print('imported', flush=True); netCDF4.Dataset('created', 'w')",
        "start.set(); older_thread.join()",
    ],
)
def test_effect_is_stopped_before_it_happens(program, tmp_path):
    (tmp_path / "existing").write_text("content")
    before = describe_directory(tmp_path)
    result = run_confined(program, tmp_path)
    assert result.returncode == -signal.SIGSYS
    assert result.stdout == ("imported\n" if "netCDF4" in program else "")
    assert describe_directory(tmp_path) == before


def test_connection_is_stopped_before_it_reaches_the_server(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        result = run_confined(f"socket.create_connection({server.getsockname()})", tmp_path)
        assert result.returncode == -signal.SIGSYS
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


@pytest.mark.parametrize(
    ("program", "expected_signal"),
    [
        ("os.abort()", signal.SIGABRT),
        ("ctypes.string_at(0)", signal.SIGSEGV),
        ("os.kill(os.getpid(), signal.SIGKILL)", signal.SIGKILL),
    ],
)
def test_crash_keeps_its_own_signal_and_leaves_no_core_file(program, expected_signal, tmp_path):
    assert run_confined(program, tmp_path).returncode == -expected_signal
    assert list(tmp_path.iterdir()) == []


@pytest.mark.long
def test_computing_and_reading_work(tmp_path):
    zarr.save_array(tmp_path / "input.zarr", np.arange(10.0))
    for file_format in ("NETCDF4", "NETCDF3_CLASSIC"):
        with netCDF4.Dataset(tmp_path / file_format, "w", format=file_format) as dataset:
            dataset.createDimension("x", 10)
            dataset.createVariable("v", "f8", ("x",))[:] = np.arange(10.0)
    (tmp_path / "user_module.py").write_text("VALUE = 45")
    program = """
import asyncio, mmap, concurrent.futures
import numpy as np, scipy.linalg, scipy.stats, threadpoolctl, user_module, xarray, zarr
from reorder.linux import create_memory_file
memfd = create_memory_file("arena")
os.write(memfd, bytes([45]))
print(
    user_module.VALUE,
    mmap.mmap(os.open(f"/proc/{os.getpid()}/fd/{memfd}", os.O_RDONLY), 1, prot=mmap.PROT_READ)[0],
    asyncio.run(asyncio.sleep(0.001, 45)),
    concurrent.futures.ThreadPoolExecutor().submit(sum, range(10)).result(),
    scipy.linalg.inv(np.eye(45)).sum(),
    zarr.open_array("input.zarr", mode="r")[:].sum(),
    float(xarray.open_dataset("NETCDF4").v.sum()),
    float(xarray.open_dataset("NETCDF3_CLASSIC").v.sum()),
)
"""
    result = run_confined(program, tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert list(map(float, result.stdout.split())) == [45] * 8
