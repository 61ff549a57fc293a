"""The checks and the installation of the patches of xarray, and the isolation of the entry point."""

import ast
import importlib
import subprocess
import sys
import types
import warnings
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from xarray import conventions
from xarray.core import missing, parallel

import reorder as ro
from reorder.xarray import configure_xarray
from reorder.xarray.compat.features import FEATURES
from reorder.xarray.compat.patching import Feature, Patch, install_features


def get_patched_names():
    functions = {"interp": missing.interp, "push": missing.push, "map_blocks": xr.map_blocks}
    return {name for name, function in functions.items() if hasattr(function, "__wrapped__")}


def test_every_feature_is_compatible_with_the_installed_xarray():
    speed_features = [feature._replace(unsafe_functions=(), patched_module="xarray") for feature in FEATURES]
    with warnings.catch_warnings(action="error", category=RuntimeWarning), install_features(speed_features):
        assert get_patched_names() == {"interp", "push", "map_blocks"}
    assert not get_patched_names()


@pytest.mark.parametrize(
    "changed_push", [lambda array, axis, n: None, lambda array, limit, axis: None, lambda array, n: None]
)
def test_incompatible_speed_feature_is_skipped_whole_with_one_warning(monkeypatch, changed_push):
    monkeypatch.setattr(missing, "push", changed_push)
    monkeypatch.delattr("xarray.core.groupby.GroupBy._maybe_unstack")
    with pytest.warns(RuntimeWarning, match="_maybe_unstack.*push") as records, install_features(FEATURES):
        assert get_patched_names() == {"map_blocks"}
    assert len(records) == 1


def test_incompatible_safety_feature_refuses_its_functions(monkeypatch, tmp_path):
    features = [
        feature._replace(module_name="xarray.absent") for feature in FEATURES if feature.unsafe_functions
    ]
    dataset = xr.Dataset({"t": ("x", np.arange(3.0))})
    with pytest.warns(RuntimeWarning, match="Dataset.to_zarr.* will raise"), install_features(features):
        with pytest.raises(NotImplementedError, match="to_zarr is refused"):
            dataset.to_zarr(tmp_path / "store")
        assert dataset.map_blocks(lambda tile: tile + 1).equals(dataset + 1)
    assert not list(tmp_path.iterdir())
    dataset.to_netcdf(tmp_path / "file.nc")


def test_map_blocks_of_an_array_is_refused_without_its_patch(monkeypatch, shared_cluster):
    monkeypatch.setattr(parallel, "map_blocks", lambda function, data: None)
    with (
        pytest.warns(RuntimeWarning, match="map_blocks will raise NotImplementedError"),
        ro.connect(shared_cluster.address),
        pytest.raises(NotImplementedError, match="map_blocks"),
    ):
        xr.DataArray([1, 2]).chunk(1).map_blocks(abs)


@pytest.fixture
def library(monkeypatch):
    """A module that is both the patched library and its feature."""
    module = types.ModuleType("patched_library")
    module.PATCHES = [Patch(module, "scale", lambda original, value, factor=2: -original(value, factor))]
    monkeypatch.setitem(sys.modules, module.__name__, module)
    return module


@pytest.mark.parametrize("is_safety_feature", [False, True])
@pytest.mark.parametrize(
    "scale",
    [
        lambda value, factor=2, offset=0: value * factor + offset,
        lambda value, factor=2, *, offset=0: value * factor + offset,
        lambda value, offset=0, factor=2: value * factor + offset,
    ],
)
def test_added_optional_parameter_is_accepted_but_never_ignored(library, scale, is_safety_feature):
    library.scale = scale
    feature = Feature(library.__name__, "scaling", ["patched_library:scale"] * is_safety_feature, True)
    with warnings.catch_warnings(action="error"), install_features([feature]):
        assert (library.scale(5), library.scale(5, factor=3, offset=0)) == (-10, -15)
        if is_safety_feature:
            with pytest.raises(NotImplementedError, match="parameter offset is unknown"):
                library.scale(5, offset=1)
        else:
            assert library.scale(5, offset=1) == 11


def test_added_required_parameter_is_incompatible(library):
    library.scale = lambda value, factor=2, *, offset: value * factor + offset
    with pytest.warns(RuntimeWarning, match="offset"), install_features([Feature(library.__name__, "")]):
        assert library.scale(5, offset=0) == 10


def test_to_zarr_accepts_an_added_optional_parameter(monkeypatch, shared_cluster, tmp_path):
    encode = conventions.encode_cf_variable
    monkeypatch.setattr(
        conventions,
        "encode_cf_variable",
        lambda var, needs_copy=True, name=None, coders=None, added=None: encode(
            var, needs_copy, name, coders
        ),
    )
    dataset = xr.Dataset({"t": ("x", np.arange(3.0))})
    with warnings.catch_warnings(action="error", category=RuntimeWarning), ro.connect(shared_cluster.address):
        dataset.chunk(2).to_zarr(tmp_path / "store", consolidated=False)
        xr.testing.assert_identical(xr.open_zarr(tmp_path / "store", consolidated=False).load(), dataset)


def test_declared_attribute_of_instances_is_checked(library):
    class Manager:
        def __init__(self):
            self._path = ""

    library.Manager, library.PATCHES, library.read = Manager, [], lambda: 1
    features = [Feature(library.__name__, "reading", ["patched_library:read"], True)]
    library.PRIVATE_ATTRIBUTES = ["patched_library:Manager", "patched_library:Manager._path"]
    with install_features(features):
        assert library.read() == 1
    library.PRIVATE_ATTRIBUTES = ["patched_library:Manager._args"]
    with (
        pytest.warns(RuntimeWarning, match="Manager has no attribute _args.*read will raise"),
        install_features(features),
        pytest.raises(NotImplementedError, match="_args"),
    ):
        library.read()


def test_every_private_attribute_is_declared():
    modules = [
        importlib.import_module(item.module_name) for item in FEATURES if item.patched_module == "xarray"
    ]
    declared = {
        path.rpartition(".")[2] for item in modules for path in getattr(item, "PRIVATE_ATTRIBUTES", ())
    }
    used = {
        node.attr
        for path in Path(ro.xarray.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        and node.attr.startswith("_")
        and not node.attr.endswith("__")
        and ast.unparse(node.value) not in ("self", "sys")
    }
    assert used - declared == set()


def test_failed_installation_leaves_no_patch(monkeypatch):
    module = types.ModuleType("immutable_feature")
    module.PATCHES = [Patch(int, "bit_length", lambda original, value: 0)]
    monkeypatch.setitem(sys.modules, module.__name__, module)
    monkeypatch.setattr(
        "reorder.xarray.configuration.FEATURES", [*FEATURES, Feature(module.__name__, "test")]
    )
    with pytest.raises(TypeError, match="immutable"):
        configure_xarray()
    assert not get_patched_names()
    assert xr.get_options()["chunk_manager"] == "dask"


def test_entry_point_imports_nothing_else():
    program = """
import sys
from xarray.namedarray.parallelcompat import list_chunkmanagers
assert not list_chunkmanagers()["reorder"].is_chunked_array([])
print(*sorted(name for name in sys.modules if name.startswith("reorder")))
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert result.stdout.split() == ["reorder", "reorder.xarray", "reorder.xarray.manager"]


def test_feature_of_another_library_is_installed_when_that_is_imported(monkeypatch, tmp_path):
    for name in ("late_library", "unused_library"):
        (tmp_path / f"{name}.py").write_text("def get_value():\n    return 1\n")
        (tmp_path / f"{name}_feature.py").write_text(
            f"import {name}\nfrom reorder.xarray.compat.patching import Patch\n"
            f"PATCHES = [Patch({name}, 'get_value', lambda original: original() + 1)]\n"
        )
    monkeypatch.syspath_prepend(tmp_path)
    names = ("late_library", "unused_library")
    with install_features([Feature(f"{name}_feature", name, patched_module=name) for name in names]):
        assert not sys.modules.keys() & set(names)
        library = importlib.import_module("late_library")
        assert library.get_value() == 2
    assert library.get_value() == importlib.import_module("unused_library").get_value() == 1


@pytest.mark.long
def test_dask_is_patched_if_it_is_imported_after_connecting():
    pytest.importorskip("flox")
    program = """
import sys
from reorder.xarray import configure_xarray
configure_xarray()
assert not {"dask.array", "flox"} & sys.modules.keys()
import flox.xarray, dask.array
assert dask.array.stack.__code__ is flox.xarray.groupby_reduce.__code__
"""
    subprocess.run([sys.executable, "-W", "error::RuntimeWarning", "-c", program], check=True)
