"""Makes the first call of a file writer of xarray in an executor install the client's staged writers.

Their import takes half a second, which an executor that only reads or computes does not pay.
"""

import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from functools import partial, wraps
from importlib import import_module
from types import ModuleType
from typing import Any

import wrapt

from reorder.errors import WriteConflictError

MAX_WRITE_ATTEMPTS = 100
MAX_DELAY_SECONDS = 10.0
_INSTALLER_MODULE = "reorder.xarray.compat.task_writers"
_WRITER_NAMES = {
    "xarray": [
        "save_mfdataset",
        *(
            f"{class_name}.{method_name}"
            for class_name in ("Dataset", "DataArray", "DataTree")
            for method_name in ("to_netcdf", "to_zarr")
        ),
    ],
    "rioxarray.raster_array": ["RasterArray.to_raster"],
}
WriteContext = Callable[[], AbstractContextManager[None]]


def _retry_conflicts(write: Callable[[], Any]) -> Any:
    """The calls of one launch run concurrently, but must act as if they ran one after another."""
    for attempt_index in range(MAX_WRITE_ATTEMPTS - 1):
        start = time.monotonic()
        with suppress(WriteConflictError):
            return write()
        max_delay = min((time.monotonic() - start) * 2**attempt_index, MAX_DELAY_SECONDS)
        time.sleep(random.SystemRandom().uniform(0, max_delay))
    return write()


def _wrap_writer(owner: Any, name: str, enter_write: WriteContext) -> None:
    original, patched = getattr(owner, name), None

    @wraps(original)
    def call_writer(*args: Any, **options: Any) -> Any:
        nonlocal patched
        is_outermost = getattr(owner, name) is call_writer
        import_module(_INSTALLER_MODULE)
        if is_outermost and getattr(owner, name) is not call_writer:
            patched = getattr(owner, name)  # The import has put a patch around this function.
        elif is_outermost and patched:
            setattr(owner, name, patched)  # The end of that task has restored the module.
        with enter_write():
            return _retry_conflicts(partial((is_outermost and patched) or original, *args, **options))

    setattr(owner, name, call_writer)


def _wrap_writers(qualified_names: list[str], enter_write: WriteContext, module: ModuleType) -> None:
    for qualified_name in qualified_names:
        class_name, _, name = qualified_name.rpartition(".")
        _wrap_writer(getattr(module, class_name) if class_name else module, name, enter_write)


def install_writer_hooks(enter_write: WriteContext) -> None:
    """Each write runs inside the context enter_write()."""
    for module_name, qualified_names in _WRITER_NAMES.items():
        wrapt.register_post_import_hook(partial(_wrap_writers, qualified_names, enter_write), module_name)
