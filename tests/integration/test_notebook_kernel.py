"""What a user sees in a real Jupyter kernel."""

import os
import re
from dataclasses import dataclass, field

import pytest
from jupyter_client.manager import start_new_kernel

import reorder as ro
from tests.faults.test_recovery import wait_for_repair

SETUP_CELL = """
import gc, time
import numpy as np
import reorder as ro

def sleep_tile(tile, seconds):
    time.sleep(seconds)
    return tile

def check_tile(tile):
    if tile[0] % 100 == 30:
        raise ValueError("bad tile")
    return tile
"""


@dataclass
class CellResult:
    execution_count: int = 0
    text: str = ""
    traceback: str = ""
    displays: list = field(default_factory=list)
    """The data of each display and of each update, in order."""


class Kernel:
    def __init__(self, manager, connection):
        self.manager = manager
        self.connection = connection

    def run_cell(self, source, interrupt_on_progress=False, input_lines=()):
        result, remaining_lines = CellResult(), iter(input_lines)

        def handle_output(message):
            nonlocal interrupt_on_progress
            content = message["content"]
            result.text += content.get("text", "")
            result.traceback += re.sub(r"\x1b\[[0-9;]*m", "", "\n".join(content.get("traceback", ())))
            if "data" in content:
                result.displays.append(content["data"])
                if interrupt_on_progress and "map_blocks at" in content["data"]["text/plain"]:
                    interrupt_on_progress = False
                    self.manager.interrupt_kernel()

        reply = self.connection.execute_interactive(
            source,
            output_hook=handle_output,
            timeout=120,
            stop_on_error=False,
            allow_stdin=True,
            stdin_hook=lambda message: self.connection.input(next(remaining_lines)),
        )
        result.execution_count = reply["content"]["execution_count"]
        return result

    def run_valid_cell(self, source):
        result = self.run_cell(source)
        assert result.traceback == ""
        return result


@pytest.fixture(scope="module")
def running_kernel():
    manager, connection = start_new_kernel()
    try:
        kernel = Kernel(manager, connection)
        kernel.run_valid_cell(SETUP_CELL)
        yield kernel
    finally:
        connection.stop_channels()
        manager.shutdown_kernel(now=True)


@pytest.fixture
def connect_kernel(running_kernel, shared_cluster):
    def connect(**options):
        running_kernel.run_valid_cell(f"client = ro.connect({shared_cluster.address!r}, **{options!r})")
        return running_kernel

    yield connect
    running_kernel.run_valid_cell("client.close()")


@pytest.mark.long_except("precise")
@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_next_cell_sees_the_state_after_the_last_good_launch(connect_kernel, mode):
    kernel = connect_kernel(mode=mode)
    failed = kernel.run_cell(
        "x = ro.arange(100.0, chunks=10)\n"
        "x += 100\n"
        "x[...] = ro.map_blocks(check_tile, x, dtype=float)\n"
        "x += 1000\n"
        "print(x.sum().compute())"
    )
    assert failed.text == ""
    assert failed.traceback.startswith(
        f"Raised in tile (3,) = [30:40] of launch 3 (map_blocks) at In[{failed.execution_count}]:3: x[...] ="
    )
    assert re.search(r'in check_tile.*\n.*\n.*\n-+> +11 +raise ValueError\("bad tile"\)', failed.traceback)
    assert "reorder/" not in failed.traceback
    assert ("later sync point" in failed.traceback) == (mode == "deferred")
    assert kernel.run_valid_cell("print(np.array_equal(x.compute(), np.arange(100, 200)))").text == "True\n"


@pytest.mark.long
def test_cells_plot_beside_a_block_and_collect_it_after_a_node_loss(running_kernel):
    kernel = running_kernel
    plot_cell = (
        "mesh = data.isel(time=3).plot(); plt.close()\n"
        "print(mesh.get_array().sum(), float(data[3, 1, 2]), job.done()); data"
    )
    with ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="256MiB") as cluster:
        kernel.run_valid_cell(
            "import matplotlib.pyplot as plt, xarray as xr\n"
            f"client = ro.connect({cluster.address!r}, min_block_elements=1)\n"
            "x = ro.arange(160.0, chunks=10) + 0\n"
            "data = xr.DataArray(x.reshape(8, 4, 5), dims=('time', 'y', 'x'))"
        )
        try:
            kernel.run_valid_cell(
                "with ro.deferred(wait=False) as job:\n"
                "    y = ro.map_blocks(sleep_tile, x, seconds=3600, dtype=float)"
            )
            assert kernel.run_valid_cell(plot_cell).text == "1390.0 67.0 False\n"
            cluster.kill_node(0)
            assert kernel.run_valid_cell(plot_cell).text == "1390.0 67.0 False\n"
            assert (
                "KeyboardInterrupt" in kernel.run_cell("job.result()", interrupt_on_progress=True).traceback
            )
            assert kernel.run_valid_cell("print(job.cancel(), job.done())").text == "True True\n"

            wait_for_repair(cluster, 3)
            launched = kernel.run_valid_cell(
                "client.sync()\n"
                "with ro.deferred(wait=False) as job:\n"
                "    y = ro.map_blocks(sleep_tile, x, seconds=0.3, dtype=float)\n"
                "    z = ro.map_blocks(check_tile, y, dtype=float)"
            )
            cluster.kill_node(1)
            kernel.run_valid_cell("while not job.done(): time.sleep(0.05)")
            assert kernel.run_valid_cell(plot_cell).text == "1390.0 67.0 True\n"
            assert kernel.run_cell("job.result()").traceback.startswith(
                "Raised in tile (3,) = [30:40] of launch "
            )
            checked = kernel.run_valid_cell("print(ro.get_fault(), y.sum().item())")
            assert checked.text.endswith(f"(map_blocks) at In[{launched.execution_count}]:4> 12720.0\n")
        finally:
            kernel.run_valid_cell("client.cancel(); client.close()")


def test_short_tracebacks_can_be_turned_off(connect_kernel):
    kernel = connect_kernel(short_tracebacks=False)
    failed = kernel.run_cell("ro.map_blocks(check_tile, ro.arange(100.0, chunks=10), dtype=float)")
    assert "front_end.py" in failed.traceback
    assert "Raised in tile (3,)" in failed.traceback


@pytest.mark.parametrize("xmode", ["Plain", "Verbose", "Minimal"])
def test_chained_error_in_each_exception_mode(connect_kernel, xmode):
    kernel = connect_kernel()
    failed = kernel.run_cell(
        f"%xmode {xmode}\n"
        "try:\n"
        "    ro.map_blocks(check_tile, ro.arange(100.0, chunks=10), dtype=float)\n"
        "except ValueError as error:\n"
        "    raise KeyError('outer') from error"
    )
    kernel.run_valid_cell("%xmode Context")
    assert failed.traceback.startswith("Raised in tile (3,)")
    assert "KeyError" in failed.traceback
    assert "reorder/" not in failed.traceback
    assert "later sync point" not in failed.traceback


def test_interrupt_squashes_the_waiting_launch(connect_kernel):
    kernel = connect_kernel()
    interrupted = kernel.run_cell(
        "x = ro.arange(100.0, chunks=10)\n"
        "x[...] = ro.map_blocks(sleep_tile, x + 1, seconds=600, dtype=float)\n"
        "x += 1000",
        interrupt_on_progress=True,
    )
    assert "KeyboardInterrupt" in interrupted.traceback
    assert "reorder/" not in interrupted.traceback
    assert re.search(
        r"longest-running task was tile \(\d,\) = \[\d+:\d+\].*\nStack.*\n.*sleep_tile", interrupted.traceback
    )
    assert interrupted.displays[-1] == {"text/plain": "", "text/html": ""}
    assert kernel.run_valid_cell("print(np.array_equal((x * 1).compute(), np.arange(100)))").text == "True\n"


@pytest.mark.long_except("False")
@pytest.mark.parametrize("progress_bar", [True, False])
def test_progress_bar_leaves_nothing_behind(connect_kernel, progress_bar):
    kernel = connect_kernel(mode="deferred", progress_bar=progress_bar)
    result = kernel.run_valid_cell(
        "x = ro.arange(1.0)\n"
        "x = ro.map_blocks(sleep_tile, x, seconds=2.5, dtype=float)\n"
        "x = ro.map_blocks(sleep_tile, x, seconds=1.0, dtype=float)\n"
        "client.sync()"
    )
    lines = [data["text/plain"] for data in result.displays]
    assert result.text == ""
    if progress_bar:
        assert any("1/2 tasks" in line and f"In[{result.execution_count}]:3" in line for line in lines)
        assert lines[-1] == ""
    else:
        assert lines == []


def test_rich_representations(connect_kernel):
    kernel = connect_kernel()
    result = kernel.run_valid_cell(
        "x = ro.arange(100.0, chunks=10)\ndisplay(x, client, client.plot_timeline())"
    )
    array, client, timeline = result.displays
    assert f"In[{result.execution_count}]:1" in array["text/html"]
    assert "reorder.Client" in client["text/html"]
    assert "image/png" in timeline


def test_recovered_arrays_are_labeled_by_cell(connect_kernel, shared_cluster):
    created = connect_kernel().run_valid_cell("x = ro.arange(5.0)\nclient.sync(durable=True)\nclient.close()")
    with ro.connect(shared_cluster.address) as client:
        assert f"In[{created.execution_count}]:1" in client.recover_arrays()


def test_failed_cells_do_not_accumulate_temporaries(connect_kernel):
    kernel = connect_kernel()
    kernel.run_valid_cell("gc.disable()")
    for _ in range(3):
        assert (
            "bad tile"
            in kernel.run_cell("ro.map_blocks(check_tile, ro.arange(3e6) + 30, dtype=float)").traceback
        )
    stored = kernel.run_valid_cell("gc.enable(); client.sync(); print(client.get_stats()['bytes_stored'])")
    assert int(stored.text) == 24_000_000


@pytest.mark.long
def test_restart_keeps_the_arrays_and_does_not_wait_for_launches(shared_cluster):
    manager, connection = start_new_kernel()
    try:
        Kernel(manager, connection).run_valid_cell(
            f"{SETUP_CELL}\nclient = ro.connect({shared_cluster.address!r}, mode='deferred')\n"
            "x = ro.arange(4.0, chunks=2) + 1\n"
            "client.sync()\n"
            "y = ro.map_blocks(sleep_tile, x, seconds=600, dtype=float)"
        )
    finally:
        connection.stop_channels()
        manager.shutdown_kernel(restart=True)
    with ro.connect(shared_cluster.address) as client:
        assert [array.tolist() for array in client.recover_arrays().values()] == [[1, 2, 3, 4]]


HELPER_MODULE = """
def invert_tile(tile):
    smallest = tile.min()
    if smallest % 40 == 0:
        {statement}
    return 1 / tile
"""


def test_debugging_loop_with_an_edited_module(connect_kernel, shared_cluster, tmp_path):
    kernel, path = connect_kernel(), tmp_path / "notebook_helpers.py"
    path.write_text(HELPER_MODULE.format(statement="raise ArithmeticError('invalid tile')"))
    kernel.run_valid_cell(
        f"import importlib, sys; sys.path.insert(0, {str(tmp_path)!r}); import notebook_helpers\n"
        "x = ro.arange(100.0, chunks=10)"
    )
    launch = "y = ro.map_blocks(notebook_helpers.invert_tile, x + 10, dtype=float)"
    assert "To debug: ro.get_fault().rerun_task()" in kernel.run_cell(launch).traceback
    rerun = kernel.run_cell("ro.get_fault().rerun_task()")
    assert "in invert_tile" in rerun.traceback
    assert "reorder/" not in rerun.traceback
    assert (
        "smallest is 40.0" in kernel.run_cell("%debug", input_lines=["p f'smallest is {smallest}'", "q"]).text
    )
    failures = kernel.run_valid_cell(
        "gc.collect(); print([f.tile_index for f in ro.get_fault().find_failures()])"
    )
    assert failures.text == "[(3,), (7,)]\n"

    path.write_text(HELPER_MODULE.format(statement="return 0 * tile"))
    kernel.run_valid_cell(
        f"client = ro.connect({shared_cluster.address!r})\nimportlib.reload(notebook_helpers)"
    )
    result = kernel.run_valid_cell(f"{launch}\nprint((y == 0).sum().item(), len(client.get_faults()))")
    assert result.text == "20 1\n"
    shown = kernel.run_valid_cell("ro.zeros(10**5) + 1")
    names = kernel.run_valid_cell("print(client.list_arrays()[0].variable_names)")
    assert names.text == f"('Out[{shown.execution_count}]',)\n"


def test_autoreload_and_a_breakpoint_in_the_failing_task(connect_kernel, tmp_path):
    kernel, path = connect_kernel(), tmp_path / "reloaded_helpers.py"
    path.write_text(HELPER_MODULE.format(statement="breakpoint()"))
    kernel.run_valid_cell(
        f"%load_ext autoreload\n%autoreload 1\nimport sys; sys.path.insert(0, {str(tmp_path)!r})\n"
        "%aimport reloaded_helpers\nx = ro.arange(10.0, 110.0, chunks=10)"
    )
    launch = "y = ro.map_blocks(reloaded_helpers.invert_tile, x, dtype=float)"
    assert "breakpoint() was called in a task" in kernel.run_cell(launch).traceback
    rerun = kernel.run_cell("ro.get_fault().rerun_task()", input_lines=["p f'smallest is {smallest}'", "c"])
    assert "smallest is 40.0" in rerun.text

    path.write_text(HELPER_MODULE.format(statement="return 0 * tile"))
    os.utime(path, (path.stat().st_atime, path.stat().st_mtime + 2))
    assert kernel.run_valid_cell(f"{launch}\n%autoreload 0\nprint((y == 0).sum().item())").text == "20\n"


@pytest.mark.parametrize(
    "cell",
    [
        "saved",
        "reject(saved)",
        "import xarray as xr; xr.DataArray(saved, dims=())",
        "try: reject(saved)\nexcept ValueError: raise RuntimeError",
    ],
)
def test_update_of_an_array_in_the_history_is_durable(connect_kernel, shared_cluster, cell):
    kernel = connect_kernel()
    kernel.run_valid_cell("def reject(array): raise ValueError\nsaved = ro.arange(4).persist()")
    kernel.run_valid_cell("client.sync(durable=True)")
    kernel.run_cell(cell)
    kernel.run_valid_cell("saved = saved + 10; client.close()")
    with ro.connect(shared_cluster.address) as client:
        assert [10, 11, 12, 13] in [array.compute().tolist() for array in client.recover_arrays().values()]


@pytest.mark.parametrize(
    "cell",
    [
        "saved = _; saved = saved + 10",
        "rejected = saved; saved = _; client.sync(); saved = saved + 10",
        "saved = _; saved = ro.map_blocks(lambda tile: tile + 10, saved, dtype=int)",
        "saved = _; saved = ro.asarray(saved.compute() + 10)",
        "saved = _ + 10",
    ],
    ids=["ufunc", "after_sync", "function", "upload", "without_variable"],
)
def test_update_of_an_array_that_returned_from_the_history_is_durable(connect_kernel, shared_cluster, cell):
    kernel = connect_kernel()
    kernel.run_valid_cell("saved = ro.arange(4).persist(); client.sync(durable=True); saved")
    kernel.run_valid_cell("saved = saved + 1; client.sync()")
    kernel.run_valid_cell(f"{cell}; client.sync()")
    kernel.run_valid_cell("assert saved.register.key in client.session.channel.snapshot.keys; client.close()")
    with ro.connect(shared_cluster.address) as client:
        assert [10, 11, 12, 13] in [array.compute().tolist() for array in client.recover_arrays().values()]


@pytest.mark.long
def test_delayed_graph_runs_on_the_nodes(connect_kernel):
    kernel = connect_kernel()
    pids = kernel.run_valid_cell(
        "import os, dask\n"
        "dask.config.set(scheduler='reorder')\n"
        "def invert(value): return 1 / value\n"
        "print(dask.delayed(lambda: os.getpid())().compute() == os.getpid())"
    )
    assert pids.text == "False\n"
    failed = kernel.run_cell("dask.compute([dask.delayed(invert)(value) for value in (2, 1, 0)])")
    assert "ZeroDivisionError" in failed.traceback
    assert "delayed call invert(0)" in failed.traceback
