"""Loads the pickled sources in array descriptions of format 1, whose classes have moved or changed since."""

from typing import Any

from reorder.files.posix.snapshots import DirectorySnapshot
from reorder.files.stored_sources import SourceUnpickler
from reorder.files.zarr_source import ZarrSource

_MOVED_MODULES = {
    "reorder.files.fingerprints": "reorder.files.posix.fingerprints",
    "reorder.xarray.sources": "reorder.xarray.compat.readers",
}


class _Version1ZarrSource(ZarrSource):
    def __setstate__(self, state: dict[str, Any]) -> None:
        snapshot = DirectorySnapshot(state["path"], None, state["fingerprint"], state["change_threshold"])
        ZarrSource.__init__(self, snapshot, state["layout"])

    def __reduce__(self) -> tuple[Any, ...]:
        return ZarrSource, (self.snapshot, self.layout)


class _Version1Unpickler(SourceUnpickler):
    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("reorder.files.zarr_source", "ZarrSource"):
            return _Version1ZarrSource
        return super().find_class(_MOVED_MODULES.get(module, module), name)


def load_payload(data: bytes) -> Any:
    """Migrated descriptions name this function, so it must keep its module and its name."""
    return _Version1Unpickler.load_source(data)
