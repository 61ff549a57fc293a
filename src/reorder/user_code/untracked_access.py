"""Decides whether a function can use files in ways that an executor cannot see.

Such a function runs only at its line: it is not predicted, deferred or adopted by a retry.
"""

import os
import sys
from collections.abc import Collection, Set
from contextlib import suppress
from functools import lru_cache
from importlib.machinery import EXTENSION_SUFFIXES
from importlib.util import find_spec

from reorder.user_code.package_scope import find_dependencies, is_inspected_module

OPENING_NAMES = frozenset(
    f"{verb}_{noun}"
    for verb in ("load", "open")
    for noun in ("dataarray", "dataset", "datatree", "groups", "mfdataset")
)
_UNTRACKED_NAMES = OPENING_NAMES.union(["HDFStore", "read_feather", "read_hdf", "read_orc", "read_parquet"])
_TRACKED_PACKAGES = frozenset(
    [
        "bottleneck",
        "cftime",
        "llvmlite",
        "matplotlib",
        "msgspec",
        "numba",
        "numcodecs",
        "numexpr",
        "pandas",
        "scipy",
        "sklearn",
    ]
)
"""They have compiled parts, but open the user's files through Python."""
_COMPILED_READERS = frozenset(
    ["eccodes", "fiona", "gribapi", "h5py", "netCDF4", "osgeo", "pyogrio", "rasterio", "tables"]
)
"""They count also if the function reaches them only through another package."""


def has_untracked_file_access(packages: Set[str], names: Collection[str]) -> bool:
    """packages are those that the function names, and names are its globals and attributes."""
    if not packages.isdisjoint(["ctypes", "h5netcdf"]):
        return True
    if packages - sys.stdlib_module_names and not _UNTRACKED_NAMES.isdisjoint(names):
        return True
    if any(map(_has_compiled_files, packages - _TRACKED_PACKAGES - sys.stdlib_module_names)):
        return True
    dependencies = find_dependencies(filter(is_inspected_module, packages), follows_platform=False)
    return any(name in sys.modules for name in dependencies & _COMPILED_READERS)


@lru_cache(maxsize=1024)
def _has_compiled_files(package_name: str) -> bool:
    """The package need not be imported."""
    with suppress(ImportError, ValueError):
        if (spec := find_spec(package_name)) is not None:
            locations = spec.submodule_search_locations or ()
            names = (name for location in locations for _, _, files in os.walk(location) for name in files)
            suffixes = tuple(EXTENSION_SUFFIXES)
            return str(spec.origin).endswith(suffixes) or any(name.endswith(suffixes) for name in names)
    return False
