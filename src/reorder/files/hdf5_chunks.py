"""Encodes and decodes the chunks of NetCDF-4 variables without HDF5's filters, whose zlib is slower."""

from importlib.util import find_spec
from math import prod
from typing import Any, NamedTuple

import deflate
import numpy as np
from numpy.typing import NDArray

from reorder.files.blosc_ranges import UNSHUFFLE_LENGTHS, unshuffle_into
from reorder.files.zarr_layout import Selection, get_selection_slices, iterate_cells

HAS_H5PY = find_spec("h5py") is not None
"""h5py has no wheel for the newest release of Python, where the NetCDF library does all the work."""

_DEFLATE_FILTER, _SHUFFLE_FILTER = 1, 2
_OTHER_FILTER_NAMES = ("szip", "zstd", "bzip2", "blosc", "fletcher32")


class Hdf5Codec(NamedTuple):
    """See zarr_layout.ChunkCodec. The out of decode_into must have stored_dtype."""

    stored_dtype: np.dtype[Any]
    is_shuffled: bool
    deflate_level: int | None

    def encode(self, values: NDArray[Any]) -> Any:
        data: Any = np.ascontiguousarray(values, self.stored_dtype).reshape(-1, 1).view(np.uint8)
        data = (np.ascontiguousarray(data.T) if self.is_shuffled else data).reshape(-1)
        return data if self.deflate_level is None else deflate.zlib_compress(data, self.deflate_level)

    def decode_into(self, data: Any, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]) -> None:
        item_size, slices = self.stored_dtype.itemsize, get_selection_slices(selection)
        if self.deflate_level is not None:
            data = deflate.zlib_decompress(data, prod(shape) * item_size)
        if not self.is_shuffled:
            out[...] = np.frombuffer(data, self.stored_dtype).reshape(shape)[slices]
            return
        if (
            out.shape == shape
            and out.flags.c_contiguous
            and len(data) == out.nbytes
            and out.nbytes in UNSHUFFLE_LENGTHS
        ):
            unshuffle_into(data, item_size, out.reshape(-1).view(np.uint8))
            return
        out_bytes = out[..., None].view(np.uint8)
        for index, plane in enumerate(np.frombuffer(data, np.uint8).reshape(item_size, *shape)):
            out_bytes[..., index] = plane[slices]


def has_known_filters(filters: Any, dtype: Any) -> bool:
    """filters is the result of netCDF4.Variable.filters, or an encoding of xarray that includes it."""
    is_plain = isinstance(dtype, np.dtype) and dtype.kind in "iuf" and not dtype.metadata
    has_filter_pipeline = "zlib" in (filters or ())
    return HAS_H5PY and is_plain and has_filter_pipeline and not any(map(filters.get, _OTHER_FILTER_NAMES))


def find_codec(dataset: Any) -> Hdf5Codec | None:
    """Return None if the h5py dataset has other filters than shuffle followed by deflate.

    The same holds if HDF5 converts its elements, as it does for an integer of 12 bits.
    """
    import h5py

    if dataset.id.get_type() != h5py.h5t.py_create(dataset.dtype):
        return None
    properties = dataset.id.get_create_plist()
    filters = [properties.get_filter(index) for index in range(properties.get_nfilters())]
    if is_shuffled := bool(filters) and filters[0][0] == _SHUFFLE_FILTER:
        del filters[0]
    if [item[0] for item in filters] not in ([], [_DEFLATE_FILTER]):
        return None
    return Hdf5Codec(dataset.dtype, is_shuffled, filters[0][2][0] if filters else None)


def get_dataset(file: Any, variable_path: str) -> Any:
    """NetCDF renames a variable that has the name of a dimension and is not its coordinate."""
    group, _, name = variable_path.rpartition("/")
    renamed_path = f"{group}/_nc4_non_coord_{name}"
    return file[renamed_path if renamed_path in file else variable_path]


def read_dataset(dataset: Any, slices: tuple[slice, ...]) -> NDArray[Any]:
    """Return dataset[slices]. Steps are positive."""
    chunk_shape = dataset.chunks
    if chunk_shape is None or (codec := find_codec(dataset)) is None or codec.deflate_level is None:
        return np.asarray(dataset[slices])
    selection = tuple(range(length)[part] for length, part in zip(dataset.shape, slices, strict=True))
    out = np.empty([len(indices) for indices in selection], codec.stored_dtype)
    for position, inner_selection, key in iterate_cells(selection, chunk_shape):
        try:
            skipped_filters, data = dataset.id.read_direct_chunk(
                tuple(map(int.__mul__, position, chunk_shape))
            )
            if not skipped_filters:
                codec.decode_into(data, chunk_shape, inner_selection, out[key])
                continue
        except (RuntimeError, OSError, ValueError, deflate.DeflateError):
            pass
        # HDF5 fills a chunk that was never written, and reports one that is damaged.
        out[key] = dataset[get_selection_slices(tuple(map(range.__getitem__, selection, key[:-1])))]
    return out
