"""Finds the installed packages that a function can run, and those whose state is inspected."""

import re
import sys
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from types import FunctionType, ModuleType

from reorder.user_code.user_modules import get_filename, get_package_name, is_installed_module, read_source

STATELESS_PACKAGES = frozenset(
    re.findall(
        r"\w+",
        """__main__ _operator abc builtins cloudpickle cmath collections contextlib copy copyreg dataclasses
        datetime enum functools genericpath itertools math numpy operator os pandas pathlib posix posixpath
        random re reorder sys time types typing warnings xarray""",
    )
)
"""They have no settings, or an executor restores their settings after each task."""
_KERNEL_PACKAGES = re.findall(
    r"\w+",
    """_pydev_bundle _pydev_runfiles _pydevd_bundle _pydevd_frame_eval _pydevd_sys_monitoring comm debugpy
    ipykernel ipywidgets pydev_ipython pydevconsole pydevd pydevd_file_utils pydevd_plugins pydevd_tracing""",
)
"""They hold the state of a notebook's kernel and of its debugger."""
_PLATFORM_PACKAGES = frozenset(
    re.findall(
        r"\w+",
        """IPython _pytest cffi cftime dask distributed fsspec h5netcdf h5py llvmlite matplotlib mpl_toolkits
        msgspec netCDF4 numba numcodecs pkg_resources psutil pycparser pytest scipy setuptools sklearn
        threadpoolctl zarr""",
    )
).union(STATELESS_PACKAGES, _KERNEL_PACKAGES, sys.stdlib_module_names)
"""Their globals are constants, compiled code and connections. library_settings covers their options."""
_IMPORT_STATEMENT = re.compile(
    r"""(?:^|[:;])[ \t]*(?:from[ \t]+(\w[\w.]*)[ \t]+import|import[ \t]+([\w., \t]+))"""
    r"""|import\w*\(\s*["'](\w+)""",
    re.MULTILINE,
)


def is_platform_module(module_name: str) -> bool:
    return get_package_name(module_name) in _PLATFORM_PACKAGES


def is_inspected_module(module_name: object) -> bool:
    """Return whether all the state of the module's package is compared with that of a fresh import."""
    package_name = get_package_name(str(module_name))
    return package_name not in _PLATFORM_PACKAGES and is_installed_module(package_name)


@lru_cache(maxsize=1)
def count_inspected_modules(_module_count: int) -> int:
    """Pass len(sys.modules)."""
    return sum(map(is_inspected_module, list(sys.modules)))


def list_imported_modules(package_names: Iterable[str]) -> list[str]:
    """Return the modules in the order in which their imports ended. An alias in sys.modules is left out."""
    packages = set(package_names)
    return [
        name
        for name, module in list(sys.modules.items())
        if get_package_name(name) in packages
        and issubclass(type(module), ModuleType)
        and read_namespace(module).get("__name__") == name
        and not name.endswith(".__main__")
    ]


def read_namespace(module: ModuleType) -> dict[str, object]:
    """Unlike vars, this does not load a lazy module."""
    namespace: dict[str, object] = object.__getattribute__(module, "__dict__")
    return namespace


def get_module_spec(module_name: str) -> object:
    """A reload replaces the result."""
    return read_namespace(sys.modules[module_name]).get("__spec__")


def find_dependencies(package_names: Iterable[str], follows_platform: bool) -> set[str]:
    """Return package_names, and the installed packages that their imported modules import or may import."""
    pending, found = set(package_names) - STATELESS_PACKAGES, set[str]()
    while pending:
        found.add(name := pending.pop())
        if name in sys.modules and (follows_platform or is_inspected_module(name)):
            spec_id = id(getattr(sys.modules[name], "__spec__", None))
            pending |= _find_imported_packages(name, spec_id, len(sys.modules)) - found
    return found


@lru_cache(maxsize=1)
def _group_imported_modules(_module_count: int, _last_name: str) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for name in list_imported_modules(map(get_package_name, list(sys.modules))):
        groups[get_package_name(name)].append(name)
    return groups


@lru_cache(maxsize=1024)
def _find_imported_packages(package_name: str, _spec_id: int, module_count: int) -> frozenset[str]:
    names = set[str]()
    for name in _group_imported_modules(module_count, list(sys.modules)[-1]).get(package_name, ()):
        names |= _find_module_imports(name, id(get_module_spec(name))) if name in sys.modules else set()
    return frozenset(names) - STATELESS_PACKAGES - sys.stdlib_module_names


@lru_cache(maxsize=16384)
def _find_module_imports(module_name: str, _spec_id: int) -> frozenset[str]:
    """A reload changes _spec_id."""
    module = sys.modules[module_name]
    names = {
        str(read_namespace(value).get("__name__") if type(value) is ModuleType else value.__module__)
        for value in list(read_namespace(module).values())
        if type(value) is ModuleType or issubclass(type(value), FunctionType | type)
    }
    names = set(filter(is_installed_module, names))
    # The globals show neither the import of a constant nor one inside a function.
    filename = get_filename(module)
    if is_inspected_module(module_name) and filename.endswith(".py") and (source := read_source(filename)):
        lines = [line for line in re.sub(r"\(\s+", "(", source.text).split("\n") if "import" in line]
        for groups in _IMPORT_STATEMENT.findall("\n".join(lines)):
            names.update(item.split()[0] for item in "".join(groups).split(",") if item.strip())
    return frozenset(map(get_package_name, names))
