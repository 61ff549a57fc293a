"""HTML representations, the timeline, and tracebacks and progress in a plain script."""

import os
import pty
import subprocess
import sys
import termios
import traceback
from contextlib import suppress
from xml.etree import ElementTree

import numpy as np
import pytest

import reorder as ro
from reorder.notebook.tracebacks import remove_runtime_frames

SCRIPT_HEADER = """
import sys, time
import numpy as np
import xarray as xr
import reorder as ro

def check_tile(tile):
    if tile[0] == 30:
        np.linalg.inv(np.zeros((2, 2)))
    return tile

with ro.connect(sys.argv[1]) as client:
    x = ro.arange(100.0, chunks=10)
"""
SLOW_LINE = "    ro.map_blocks(lambda tile: time.sleep(2.5) or tile, x[:10], dtype=float)\n"


def get_text(html):
    return " ".join(ElementTree.fromstring(html).itertext())


def make_command(tmp_path, cluster, body):
    path = tmp_path / "job.py"
    path.write_text(SCRIPT_HEADER + body)
    return [sys.executable, str(path), cluster.address]


def reject_tile(tile):
    raise ValueError("bad tile")


@pytest.mark.parametrize(
    ("shape", "chunks"), [((), ()), ((0, 3), 2), ((7, 5), ((1, 6), 2)), ((10**12,), 10**6)]
)
def test_array_html_launches_nothing(client, shape, chunks):
    array = ro.zeros(shape, chunks=chunks)
    client.sync()
    launch_count = client.session.launch_count
    html = array._repr_html_()
    assert str(shape) in get_text(html)
    assert len(html) < 10_000
    assert client.session.launch_count == launch_count
    assert client.get_stats()["bytes_gathered"] == 0


def test_html_is_not_a_sync_point(client):
    with pytest.raises(ValueError, match="bad tile"), ro.deferred():
        array = ro.map_blocks(reject_tile, ro.arange(4.0), dtype=float)
        texts = [get_text(item._repr_html_()) for item in (array, client)]
    assert "float64" in texts[0]
    assert "deferred" in texts[1]
    assert "rolled back by ValueError" in get_text(array._repr_html_())


def test_user_text_is_escaped(client):
    namespace = {"ro": ro}
    exec(compile("x = ro.zeros(3, dtype=[('<script>', 'f4')])", "<b>&name", "exec"), namespace)
    text = get_text(namespace["x"]._repr_html_())
    assert "<script>" in text
    assert "<b>&name:1" in text


def test_cluster_and_closed_client_html(shared_cluster, client):
    assert shared_cluster.address in get_text(shared_cluster._repr_html_())
    assert "Executors 6" in get_text(client._repr_html_())
    client.close()
    assert "State closed" in get_text(client._repr_html_())


def test_timeline_has_a_row_per_launch(client):
    assert client.plot_timeline().axes[0].get_yticklabels() == []
    x = ro.map_blocks(np.negative, ro.arange(8.0, chunks=2), dtype=float)
    with pytest.raises(ValueError, match="bad tile"):
        ro.map_blocks(reject_tile, x, dtype=float)
    client.close()
    figure = client.plot_timeline()
    labels = [label.get_text() for label in figure.axes[0].get_yticklabels()]
    assert [label.split(" at ")[0] for label in labels if not label.startswith("prediction")] == [
        "1: arange",
        "2: map_blocks",
        "3: map_blocks",
    ]
    assert figure._repr_png_().startswith(b"\x89PNG")
    assert len(client.plot_timeline(last=1).axes[0].get_yticklabels()) == 1


def test_caught_error_keeps_its_frames(client):
    with pytest.raises(ValueError, match="bad tile") as caught:
        ro.map_blocks(reject_tile, ro.arange(4.0), dtype=float)
    short_frames = traceback.extract_tb(remove_runtime_frames(caught.tb))
    assert [frame.name for frame in short_frames] == ["test_caught_error_keeps_its_frames", "reject_tile"]
    assert len(traceback.extract_tb(caught.tb)) > 2


@pytest.mark.long
def test_script_traceback_has_only_the_users_frames(shared_cluster, tmp_path):
    body = "    xr.apply_ufunc(check_tile, xr.DataArray(x), dask='parallelized', output_dtypes=[float])\n"
    result = subprocess.run(make_command(tmp_path, shared_cluster, body), capture_output=True, text=True)
    lines = result.stderr.splitlines()
    assert result.returncode == 1
    assert lines[0].startswith("Raised in tile (3,) = [dim_0=30:40]")
    assert "job.py:14: xr.apply_ufunc" in lines[0]
    names = [line.rpartition(" in ")[2] for line in lines if line.startswith("  File")]
    assert names[:3] == ["<module>", "check_tile", "inv"]
    assert lines[-3:-1] == [
        "numpy.linalg.LinAlgError: Singular matrix",
        "Arrays are as they were before launch 2.",
    ]
    assert lines[-1].startswith("To debug: ro.get_fault().rerun_task()")


@pytest.mark.long
def test_no_progress_without_a_terminal(shared_cluster, tmp_path):
    result = subprocess.run(
        make_command(tmp_path, shared_cluster, SLOW_LINE), capture_output=True, check=True
    )
    assert result.stdout + result.stderr == b""


def test_terminal_progress_is_erased(shared_cluster, tmp_path):
    controller, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 200))
    output = b""
    with subprocess.Popen(make_command(tmp_path, shared_cluster, SLOW_LINE), stderr=terminal) as process:
        os.close(terminal)
        with suppress(OSError):  # Linux reports the end of a terminal's output as EIO.
            while data := os.read(controller, 4096):
                output += data
    os.close(controller)
    assert process.returncode == 0
    assert b"map_blocks at" in output
    assert b"\n" not in output
    assert output.rstrip(b"\r").rpartition(b"\r")[2].strip() == b""


def test_public_names_are_imported_on_first_use():
    program = (
        "import sys, reorder; assert 'numpy' not in sys.modules; names = dir(reorder);"
        "from reorder import *; assert {'Array', 'linalg', 'to_zarr'} <= set(names) <= {*globals(), 'map'};"
        "assert 'map' not in globals()"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
