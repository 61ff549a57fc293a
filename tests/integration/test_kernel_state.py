"""The state of a notebook's kernel does not count as a change to a package."""

import nbformat
import pytest
from nbclient import NotebookClient


@pytest.mark.long
def test_a_package_may_hold_the_prompts_of_a_notebook(tmp_path):
    (tmp_path / "own_prompts.py").write_text(
        "import getpass\n__reorder_installed__ = True\nPROMPT = input\n"
        "def has_prompts(_, prompt=getpass.getpass): return callable(PROMPT) and callable(prompt)"
    )
    cell = f"""
import os, sys, reorder
sys.path.append(directory := {str(tmp_path)!r})
os.environ["PYTHONPATH"] = directory
import own_prompts
with reorder.LocalCluster(1, executors_per_node=1) as cluster, reorder.connect(cluster.address):
    assert reorder.map(own_prompts.has_prompts, [0]) == [True]
"""
    NotebookClient(nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(cell)])).execute()
