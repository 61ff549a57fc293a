"""Each patch of xarray against the unpatched function on NumPy data. A patch without a property fails.

REORDER_XARRAY_SEEDS=START:STOP runs those seeds of each property, instead of its own few.
"""

import functools
import importlib
import importlib.util
import os
import traceback

import pytest
import xarray as xr

import reorder as ro
from reorder.xarray.compat import patching
from reorder.xarray.compat.features import FEATURES
from tests.xarray_properties import computing, grouping, libraries, storing  # noqa: F401
from tests.xarray_properties.comparison import assert_same_result, compute_result
from tests.xarray_properties.drawing import PROPERTIES, Draw

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(autouse=True)
def disable_accelerators():
    with xr.set_options(use_flox=False, use_bottleneck=False, use_numbagg=False):
        yield


def get_patch_name(feature, patch):
    """A patch of xarray has the name of its target. One replacement serves many functions of a library."""
    if patch.name == "save_mfdataset":  # It is also patched in each module that has imported it.
        return "xarray.save_mfdataset"
    if feature.patched_module == "xarray":
        return f"{patch.owner.__name__.rpartition('.')[2]}.{patch.name}"
    return getattr(patch.replacement, "func", patch.replacement).__name__


@pytest.fixture
def reached_names(monkeypatch):
    """The names of the patches that have been called."""
    names, list_patches = set(), patching.list_feature_patches

    def record_calls(feature, patch):
        name = get_patch_name(feature, patch)

        @functools.wraps(patch.replacement)
        def call_replacement(*args, **options):
            names.add(name)
            return patch.replacement(*args, **options)

        if name == "get_apparent_class":  # It inspects the stack, so only its installation is recorded.
            names.add(name)
            return patch
        return patch._replace(replacement=call_replacement)

    monkeypatch.setattr(
        patching,
        "list_feature_patches",
        lambda feature: [record_calls(feature, patch) for patch in list_patches(feature)],
    )
    return names


def test_every_patch_has_a_property():
    installed = [item for item in FEATURES if importlib.util.find_spec(item.patched_module.partition(".")[0])]
    names = {
        get_patch_name(item, patch) for item in installed for patch in patching.list_feature_patches(item)
    }
    assert names - {name for item in PROPERTIES.values() for name in item.patch_names} == set()


@pytest.mark.long
@pytest.mark.parametrize("name", PROPERTIES)
def test_property(name, shared_cluster, tmp_path, reached_names):
    function, patch_names, seed_count, required_module = PROPERTIES[name]
    if required_module:
        pytest.importorskip(required_module)
    seeds = range(*map(int, os.environ.get("REORDER_XARRAY_SEEDS", f"0:{seed_count}").split(":")))
    expected, failures = {}, []
    assert not hasattr(xr.Dataset.reduce, "__wrapped__"), "the reference must run on unpatched xarray"
    for seed in seeds:
        try:
            expected[seed] = compute_result(function(Draw(seed, tmp_path, is_reference=True)))
        except (AttributeError, LookupError, NotImplementedError, StopIteration, TypeError, ValueError):
            continue  # xarray rejects the drawn call.
    assert len(expected) >= len(seeds) / 2
    with ro.connect(shared_cluster.address, min_block_elements=8):
        for seed, result in expected.items():
            try:
                draw = Draw(seed, tmp_path, is_reference=False)
                assert_same_result(compute_result(function(draw)), result, draw.tolerance)
            except Exception:
                failures.append(f"seed={seed}: {traceback.format_exc(-4)}")
    assert not failures, "\n".join(failures)
    assert patch_names - reached_names == set()
