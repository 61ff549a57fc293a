"""Opens many NetCDF files in tasks. xarray takes about 10 ms per file, which one process would add up."""

import base64
import os
import pickle
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import xarray as xr

from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import get_session
from reorder.driver.launch import Launch
from reorder.primitives.execution import TaskContext, send_result
from reorder.primitives.payload import pack_object

MAX_HEADER_BYTES = 1 << 20
"""A file with larger index coordinates is opened by the client, so that the results stay small."""


def _get_version(path: str) -> tuple[int, int]:
    status = os.stat(path)
    return status.st_size, status.st_mtime_ns


def load_scalars(dataset: xr.Dataset) -> None:
    """xarray chunks no variable without dimensions, so its reader would see later contents of the file."""
    for variable in dataset.variables.values():
        if not variable.ndim and variable.chunks is None:
            # A value that cannot be decoded raises again if it is used.
            with suppress(ArithmeticError, RuntimeError, TypeError, ValueError):
                variable.load()


def _read_header(options: Mapping[str, Any], path: str) -> tuple[tuple[int, int], bytes] | None:
    """Return the lazy dataset as a pickle. After an error the client opens the file, and raises in xarray."""
    try:
        version = _get_version(path)
        with xr.open_dataset(path, **options) as dataset:
            load_scalars(dataset)
            data = pickle.dumps(dataset, protocol=5)
    except Exception:
        return None
    return (version, data) if len(data) <= MAX_HEADER_BYTES else None


def _send_headers(paths: Sequence[str], options: Mapping[str, Any], context: TaskContext) -> None:
    for path in paths[slice(*context.region[0])]:
        send_result(base64.b64encode(pickle.dumps((path, _read_header(options, path)))).decode())


def _read_headers(paths: Sequence[str], options: Mapping[str, Any]) -> dict[str, Any]:
    """The stage is built in: an executor in which a user function has read files is replaced."""

    def run_launch(begin_launch: Callable[..., Launch]) -> None:
        with begin_launch() as launch:
            loop = launch.plan_loop((((1, len(paths)),),), (), per_tile=True)
            launch.add_stage(
                loop, pack_object(partial(_send_headers, paths, options)), (), (), takes_context=True
            )

    results = collect_results(get_session(), "open_mfdataset", run_launch)
    return dict(pickle.loads(base64.b64decode(text)) for text in results)


def make_header_backend(
    paths: Sequence[str], options: Mapping[str, Any]
) -> type[xr.backends.BackendEntrypoint]:
    """Open paths in one launch, and return an engine that gives what open_dataset(path, **options) gives."""
    options = {**options, "cache": False}
    headers = _read_headers(paths, options)

    class HeaderBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj: Any, *, drop_variables: Any = None) -> xr.Dataset:
            if (header := headers.pop(filename_or_obj, None)) is not None:
                # Loading fingerprints the file, so the comparison must follow it.
                dataset: xr.Dataset = pickle.loads(header[1])
                if _get_version(filename_or_obj) == header[0]:
                    return dataset
            return xr.open_dataset(filename_or_obj, **options)

    return HeaderBackend
