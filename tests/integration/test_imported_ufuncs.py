"""A ufunc of SciPy has no __module__, so pickle names the first module in sys.modules that holds it."""

import subprocess
import sys

import pytest

SCRIPT = """
import multiprocessing  # As pandas does. It registers the script as __mp_main__.
from scipy.special import erf
import reorder as ro

with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster.address):
    assert erf(ro.ones(2)).compute()[0] == erf(1)
    assert ro.map(lambda item: erf(item), [1]) == [erf(1)]
    assert ro.map(lambda item: item, [erf]) == [erf]
"""


@pytest.mark.long
def test_a_script_may_import_a_ufunc_of_scipy_by_name():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
