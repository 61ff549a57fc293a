"""The allow-list that decides what of a source may be stored on a coordinator.

A source is stored if each class and function in it comes from a package below, and each URL has neither user
information nor a query. A file system keeps only the options below. Anything else could hold a credential.
"""

import pickle
import re
from collections.abc import Mapping
from typing import Any, NoReturn

from reorder.primitives.pickle_graph import Call, Global, dump_graph, iterate_graph, load_graph, make_global

_PUBLIC_PACKAGES = (
    *(
        "_codecs",
        "_thread",
        "builtins",
        "collections",
        "contextlib",
        "copyreg",
        "datetime",
        "functools",
        "pathlib",
    ),
    *("cftime", "numpy", "pandas", "reorder", "xarray"),
    *("numcodecs", "zarr.codecs", "zarr.core", "zarr.storage._fsspec", "zarr.storage._zip"),
    *("affine", "cfgrib", "h5netcdf", "h5py", "netCDF4", "rasterio", "rioxarray", "scipy"),
    *("adlfs.spec", "fsspec.implementations.http", "fsspec.implementations.local", "gcsfs", "s3fs.core"),
)
_PUBLIC_NAME_PATTERN = re.compile(
    rf"({'|'.join(map(re.escape, _PUBLIC_PACKAGES))})[.:]|fsspec\.spec:(make_instance|_?reopen)$"
)
_PUBLIC_OPTIONS = frozenset(
    [
        *("account_name", "anon", "asynchronous", "client_kwargs", "endpoint_url", "profile", "project"),
        *("region_name", "requester_pays", "use_ssl", "version_aware"),
        *("driver", "format", "phony_dims"),
    ]
)
_CREDENTIAL_PATTERN = re.compile(
    r"(?<=://)[^/]*:[^/]*@|(?:(?<=http://)|(?<=https://)|(?<=ftp://))[^/]*@|\?.*?(?=::|$)"
)


def remove_credentials(url: str) -> str:
    """Remove the user information and the query. Any other text is returned unchanged."""
    return _CREDENTIAL_PATTERN.sub("", url) if "://" in url or url.startswith("/vsi") else url


def make_public_pickle(data: bytes, allowed_names: re.Pattern[str] = _PUBLIC_NAME_PATTERN) -> bytes | None:
    """Return the pickle of a source without its credentials, or None if no form of it may be stored."""
    try:
        root = load_graph(data)
    except pickle.UnpicklingError:
        return None
    is_changed = False
    for node in iterate_graph(root):
        if isinstance(node, Call) and (args := _get_public_arguments(node)) != node.args:
            node.args, is_changed = args, True
        if not _is_public(node, allowed_names):
            return None
    return dump_graph(root) if is_changed else data


def _get_public_arguments(call: Call) -> tuple[Any, ...]:
    if call.name == "fsspec.spec:make_instance":
        return (*call.args[:-1], _get_public_options(call.args[-1]))
    if call.name in ("fsspec.spec:reopen", "fsspec.spec:_reopen"):
        # An open file has a copy of the request headers of its file system.
        return (*call.args[:-1], {})
    return () if call.name == "reorder.files.gdal_options:GdalCredentials" else call.args


def _get_public_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {
        name: _get_public_options(value)
        if isinstance(value, dict)
        else remove_credentials(value)
        if isinstance(value, str)
        else value
        for name, value in options.items()
        if name in _PUBLIC_OPTIONS
    }


def _is_public(node: Any, allowed_names: re.Pattern[str]) -> bool:
    if isinstance(node, Global):
        return allowed_names.match(node.name) is not None
    if isinstance(node, str):
        return remove_credentials(node) == node
    if not isinstance(node, Call):
        return True
    if node.name == "fsspec.spec:make_instance":
        return not node.args[1]
    # A file manager passes its options to the library that opens the file.
    parts = node.state if node.name.endswith("Manager") and isinstance(node.state, tuple) else ()
    return all(
        name in _PUBLIC_OPTIONS or isinstance(value, int | float | None)
        for part in parts
        if isinstance(part, dict)
        for name, value in part.items()
    )


def raise_missing_source() -> NoReturn:
    """Stored descriptions name this function."""
    raise PermissionError(
        "an earlier client opened this array through a reader that could hold credentials, so it was not "
        "stored; open it again"
    )


MISSING_SOURCE_PICKLE = dump_graph(make_global(f"{__name__}:{raise_missing_source.__name__}")())
"""Is stored in place of a source that has no public form."""
