"""The example notebooks, in a real Jupyter kernel."""

from pathlib import Path

import nbformat
import pytest
from nbclient import NotebookClient

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


def read_code_cells(notebook):
    return [cell for cell in notebook.cells if cell.cell_type == "code"]


def load_notebook(name, cluster):
    notebook = nbformat.read(EXAMPLES / name, as_version=4)
    setup_cell = read_code_cells(notebook)[0]
    assert "ro.connect()" in setup_cell.source
    setup_cell.source = setup_cell.source.replace("ro.connect()", f"ro.connect({cluster.address!r})")
    return notebook


@pytest.mark.parametrize("name", ["main_job.ipynb", "debugging.ipynb"])
def test_notebook_stores_no_outputs(name):
    cells = read_code_cells(nbformat.read(EXAMPLES / name, as_version=4))
    assert [(cell.outputs, cell.execution_count) for cell in cells] == [([], None)] * len(cells)


@pytest.mark.long
def test_debugging_notebook_finds_the_cause(shared_cluster, sample_data, tmp_path, monkeypatch):
    monkeypatch.setenv("REORDER_SAMPLE_DATA", str(sample_data.resolve()))
    notebook = load_notebook("debugging.ipynb", shared_cluster)
    NotebookClient(notebook, timeout=120, resources={"metadata": {"path": tmp_path}}).execute()
    text = "".join(output.get("text", "") for cell in read_code_cells(notebook) for output in cell.outputs)
    assert "LinAlgError in {'time': slice(0, 12, None), 'j': slice(" in text
    assert "The task printed: constant cells:" in text
    assert "A singular matrix: [[11.0, 0.0], [0.0, 0.0]]" in text
    assert " of 60 tiles fail" in text
    assert "Verified against NumPy" in text


@pytest.mark.long
def test_notebook_catches_both_errors_and_matches_numpy(shared_cluster, tmp_path):
    notebook = load_notebook("main_job.ipynb", shared_cluster)
    notebook.cells.insert(
        -1, nbformat.v4.new_code_cell("print(client.get_stats()['bytes_gathered'], end='')")
    )

    NotebookClient(notebook, timeout=120, resources={"metadata": {"path": tmp_path}}).execute()

    cells = read_code_cells(notebook)
    outputs = [output for cell in cells for output in cell.outputs]
    text = "".join(output.get("text", "") for output in outputs)
    assert "Caught LinAlgError('Singular matrix') in rows 36:48, columns 140:154" in text
    assert "Caught IndexError('index 91 is out of bounds for axis 1 with size 91')" in text
    assert "Verified against NumPy" in text
    assert "Warning" not in text
    assert sum("image/png" in output.get("data", {}) for output in outputs) == 2
    # The cells read the station series and plot the trend map. The anomalies must stay in the cluster.
    station_series_bytes, anomaly_bytes = 4 * 120 * 10_000, 4 * 120 * 91 * 180
    assert int(cells[-2].outputs[0].text) < station_series_bytes + anomaly_bytes / 10
