"""Reads small vectors of a local Zarr store in the calling thread. See journal/decisions/xarray-patches.md.

open_zarr reads each index coordinate up to three times, and each read by zarr-python changes threads 6 times.
"""

from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends.zarr import ZarrArrayWrapper
from xarray.core.indexing import IndexingSupport, explicit_indexing_adapter
from zarr.storage import LocalStore

from reorder.files.zarr_layout import DirectCodec
from reorder.files.zarr_metadata import get_layout
from reorder.xarray.compat.patching import Original, Patch


def read_vector(original: Original, wrapper: Any, key: Any) -> Any:
    array, values = wrapper.get_array(), None
    if array.ndim == 1 and type(array.store) is LocalStore and array.dtype.kind in "iuf":
        # zarr-python decides what an absent or damaged chunk means.
        with suppress(Exception):
            values = _read_single_chunk(array)
    if values is None:
        return original(wrapper, key)
    return explicit_indexing_adapter(key, values.shape, IndexingSupport.BASIC, values.__getitem__)


def _read_single_chunk(array: Any) -> NDArray[Any] | None:
    """Decode array with the codec that tasks use, or return None if it is not one such chunk."""
    layout = get_layout(array)
    file_shape = layout.get_file_shape((0,))
    is_direct = type(layout.codec) is DirectCodec and not layout.is_sharded and layout.dtype == array.dtype
    if not is_direct or file_shape < layout.shape:
        return None
    data = (array.store.root / array.path / layout.key_format.format(0)).read_bytes()
    values = np.empty(layout.shape, layout.dtype)
    layout.codec.decode_into(data, file_shape, (range(len(values)),), values)
    return values


PATCHES = [Patch(ZarrArrayWrapper, "__getitem__", read_vector)]
