"""The chunk manager that xarray loads from the entry point group xarray.chunkmanagers.

xarray loads it in every program that uses any chunked array. It therefore imports nothing of this package,
and no private name of xarray, until it is asked to handle an array.
"""

import importlib
import sys
from collections.abc import Callable
from functools import cached_property
from typing import Any

from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint


class ReorderManager(ChunkManagerEntrypoint[Any]):
    """Implements chunked_array_type="reorder". Options that only tune Dask's graph have no effect."""

    available = sys.platform == "linux"

    def __init__(self) -> None:
        pass

    @cached_property
    def _operations(self) -> Any:
        return importlib.import_module("reorder.xarray.chunked_arrays")

    @property
    def array_cls(self) -> Any:  # type: ignore[override]
        return self._operations.Array

    @property
    def array_api(self) -> Any:
        return importlib.import_module("reorder.array.core.creation")

    def is_chunked_array(self, data: Any) -> bool:
        return "reorder.array" in sys.modules and isinstance(_get_magnitude(data), self.array_cls)

    def chunks(self, data: Any) -> Any:
        return data.chunks

    def get_auto_chunk_size(self) -> Any:
        return importlib.import_module("reorder.array.core.chunking").AUTO_TILE_BYTES

    def normalize_chunks(self, *args: Any, **options: Any) -> Any:
        return self._operations.normalize_chunk_sizes(*args, **options)

    def from_array(self, data: Any, chunks: Any, **dask_options: Any) -> Any:
        return _map_magnitude(self._operations.create_from_array, data, chunks)

    def rechunk(self, data: Any, chunks: Any, **dask_options: Any) -> Any:
        return _map_magnitude(self._operations.rechunk_array, data, chunks)

    def compute(self, *data: Any, **dask_options: Any) -> tuple[Any, ...]:
        arrays = [_get_magnitude(item) for item in data if self.is_chunked_array(item)]
        values = iter(self._operations.gather_arrays(arrays))
        return tuple(
            _map_magnitude(lambda _: next(values), item) if self.is_chunked_array(item) else item
            for item in data
        )

    def persist(self, *data: Any, **dask_options: Any) -> tuple[Any, ...]:
        return tuple(
            _map_magnitude(self.array_cls.persist, item) if self.is_chunked_array(item) else item
            for item in data
        )

    def unify_chunks(self, *args: Any, **dask_options: Any) -> Any:
        return self._operations.unify_chunks(*args)

    def shuffle(self, x: Any, indexer: Any, axis: int, chunks: Any) -> Any:
        return self._operations.shuffle_groups(x, indexer, axis, chunks)

    def apply_gufunc(self, func: Callable[..., Any], signature: str, *args: Any, **options: Any) -> Any:
        gufunc = importlib.import_module("reorder.array.mapping.gufunc")
        return gufunc.apply_gufunc(func, signature, *args, **options)

    def map_blocks(self, func: Callable[..., Any], *args: Any, **options: Any) -> Any:
        if getattr(options.get("dtype"), "kind", None) in ("m", "M") and args[0].size:
            # xarray's decoders return a finer unit than they declare if the values need it.
            options["dtype"] = None
        return importlib.import_module("reorder.array.mapping.blocks").map_blocks(func, *args, **options)

    def reduction(self, *args: Any, **options: Any) -> Any:
        return self._operations.reduce_whole_axes(*args, **options)

    def store(self, sources: Any, targets: Any, **options: Any) -> Any:
        return self._operations.store_arrays(sources, targets, **options)


def _get_magnitude(data: Any) -> Any:
    """Return the array inside a quantity with units, such as pint's, and any other array unchanged."""
    return data.magnitude if hasattr(type(data), "magnitude") else data


def _map_magnitude(function: Callable[..., Any], data: Any, *args: Any) -> Any:
    magnitude = _get_magnitude(data)
    result = function(magnitude, *args)
    return result if magnitude is data else type(data)(result, data.units)
