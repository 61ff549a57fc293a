"""Effects of the user's program happen exactly once and in order, in a script and in a Jupyter kernel."""

import json
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import nbformat
import pytest
from nbclient import NotebookClient

REPOSITORY = Path(__file__).resolve().parents[2]


@pytest.mark.long
def test_each_effect_of_a_script_happens_once(shared_cluster, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        program = Path(__file__).with_name("runahead_program.py")
        process = subprocess.run(
            [sys.executable, program, shared_cluster.address, str(server.getsockname()[1])],
            cwd=tmp_path,
            env={**os.environ, "PYTHONPATH": str(REPOSITORY)},
            capture_output=True,
            text=True,
            timeout=200,
        )
        assert process.returncode == 0, process.stderr
        with server.accept()[0] as connection:
            assert connection.recv(100, socket.MSG_WAITALL) == b"01"
    *printed, last_line = process.stdout.splitlines()
    report = json.loads(last_line)
    results = report["results"]
    assert printed == ["printed 0", "printed 1"]
    assert re.findall(r"bar \d;", process.stderr) == ["bar 0;", "bar 1;"]
    assert (results["list"], results["generator"]) == ([1, 2], [0, 1])
    assert results["read file"] == results["read pipe"] == results["read fifo"] == ["a", "b"]
    for name in ("log", "append", "handle", "subprocess", "finally"):
        assert (tmp_path / name).read_text() == "0\n1\n"
    assert (tmp_path / "atexit").read_text() == "once\n"
    assert list((tmp_path / "memmap").read_bytes()) == report["memory"] == [1, 1]
    assert report["rows"] == [0, 1]
    assert sorted(path.name for path in tmp_path.glob("*.png")) == ["figure0.png", "figure1.png"]
    assert report["array"] == [4 * len(results)] * 6
    assert report["forks"] >= 2 * len(results)
    passed_effects = {name for name, count in report["hits"].items() if count}
    assert passed_effects == {"print", "logging", "tqdm", "list", "generator", "read file"}


@pytest.mark.long
def test_jupyter_kernel(shared_cluster):
    cells = [
        f"""
import logging, os, sys, time
sys.path.append({str(REPOSITORY)!r})
import matplotlib.pyplot as plt, numpy as np, reorder as ro
from IPython.display import display
from tqdm import tqdm
from tests.runahead_support import force_runahead, list_forks
%matplotlib inline
client, real_pid = ro.connect({str(shared_cluster.address)!r}, progress_bar=False), os.getpid()
array = ro.zeros(6, chunks=1)
def increment(block):
    return block + 1
list(tqdm(range(1)))
force_runahead(client)
""",
        """
for step in tqdm(range(3)):
    array = ro.map_blocks(increment, array, dtype=float)
    print("step", step, flush=True)
    logging.warning("logged %d", step)
    display(step)
""",
        "print(client.get_stats()['runahead_hits'], client.get_stats()['runahead_stops'], list_forks())",
        """
array = ro.map_blocks(increment, array, dtype=float)
plt.plot([0, 1]);
""",
        """
class StationError(Exception):
    pass
def fail(block):
    raise StationError("no data")
array = ro.map_blocks(fail, array, dtype=float)
print("unreachable")
array += 100
array = ro.map_blocks(increment, array, dtype=float)
""",
        """
force_runahead(client, lead_timeout=0)
array = ro.map_blocks(increment, array, dtype=float)
while os.getpid() != real_pid:
    time.sleep(0.01)
""",
        "print(list_forks(), client.get_stats()['runahead_last_stop'], np.asarray(array).tolist())",
        "client.close()",
    ]
    notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(cell) for cell in cells])
    NotebookClient(notebook, timeout=120, allow_errors=True).execute()
    _, loop, statistics, figure, failure, _, final, _ = (cell.outputs for cell in notebook.cells)

    def get_text(outputs, name="stdout"):
        return "".join(output.text for output in outputs if output.get("name") == name)

    assert get_text(loop) == "step 0\nstep 1\nstep 2\n"
    assert re.findall(r"logged (\d)", get_text(loop, "stderr")) == ["0", "1", "2"]
    assert [output.data["text/plain"] for output in loop if "data" in output] == ["0", "1", "2"]
    assert get_text(statistics) == "2 {'end of program': 1} []\n"
    assert ["image/png" in output.data for output in figure] == [True]
    assert [output.get("ename") for output in failure] == ["StationError"]
    assert 'raise StationError("no data")' in re.sub(r"\x1b\[[0-9;]*m", "", "".join(failure[0].traceback))
    assert get_text(final) == f"[] end of cell {[5.0] * 6}\n"
