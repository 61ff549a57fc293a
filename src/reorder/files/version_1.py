"""Loads the pickled sources in array descriptions of format 1, whose classes have moved or changed since."""

import io
import pickle
from typing import Any

from reorder.files.posix.snapshots import DirectorySnapshot
from reorder.files.zarr_source import ZarrSource

_MOVED_MODULES = {
    "reorder.files.fingerprints": "reorder.files.posix.fingerprints",
    "reorder.xarray.sources": "reorder.xarray.compat.readers",
}
_XARRAY_CLASS_NAMES = ("CachingFileManager", "SerializableLock")
"""Their pickled state differs between the releases of xarray that format 1 was written with."""


class _Version1ZarrSource(ZarrSource):
    def __setstate__(self, state: dict[str, Any]) -> None:
        snapshot = DirectorySnapshot(state["path"], None, state["fingerprint"], state["change_threshold"])
        ZarrSource.__init__(self, snapshot, state["layout"])

    def __reduce__(self) -> tuple[Any, ...]:
        return ZarrSource, (self.snapshot, self.layout)


class _Version1Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("reorder.files.zarr_source", "ZarrSource"):
            return _Version1ZarrSource
        if module.startswith("xarray.") and name in _XARRAY_CLASS_NAMES:
            module, name = _MOVED_MODULES["reorder.xarray.sources"], f"Version1{name}"
        return super().find_class(_MOVED_MODULES.get(module, module), name)


def load_payload(data: bytes) -> Any:
    """Migrated descriptions name this function, so it must keep its module and its name."""
    return _Version1Unpickler(io.BytesIO(data)).load()
