"""Runs in a task: describes what one file adds to a concatenation, and what its neighbors must share."""

import pickle
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xxhash import xxh3_128

from reorder.array.core.chunking import normalize_chunks
from reorder.files.dataset_headers import MAX_HEADER_BYTES, make_backend
from reorder.files.file_series import Row, make_row, omit_axis
from reorder.files.posix.fingerprints import FileFingerprint
from reorder.protocol.grid import Grid
from reorder.xarray.compat.readers import (
    attach_fingerprint,
    is_file_reader,
    make_source_node,
    prepare_sources,
)
from reorder.xarray.manager import ReorderManager

MAX_COMPARED_BYTES = 1 << 25
"""Of the variables of a file that lack the concatenated dimension. A file with more gets no summary."""


class LazyPart(NamedTuple):
    row: Row
    tiles: Grid


class LoadedPart(NamedTuple):
    """Of a variable that xarray loads and then chunks, such as one of variable-length strings."""

    values: NDArray[Any]
    tiles: Grid


Part = LazyPart | LoadedPart | NDArray[Any]


class FileSummary(NamedTuple):
    signature: bytes
    """Equal for files of which xarray would use nothing but parts, if they follow the same first file."""
    data_names: tuple[str, ...]
    index_digest: bytes
    """Of the indexes of the other dimensions."""
    length: int
    parts: dict[Hashable, Part]
    """The variables that have the concatenated dimension."""


class _RecordingManager(ReorderManager):
    """Records the readers and tiles for which the client would create Arrays."""

    def __init__(self) -> None:
        self.calls: dict[int, tuple[Any, Grid]] = {}
        """By the id of the placeholder that from_array has returned."""

    def from_array(self, data: Any, chunks: Any, **dask_options: Any) -> Any:
        placeholder = np.broadcast_to(False, data.shape)
        self.calls[id(placeholder)] = data, normalize_chunks(chunks, data.shape, data.dtype)
        return placeholder


def _digest_values(values: NDArray[Any]) -> bytes:
    return xxh3_128(pickle.dumps(values.tolist()) if values.dtype.hasobject else values.tobytes()).digest()


@dataclass(frozen=True)
class FileSummarizer:
    dimension: Hashable
    chunks: Any
    compares_attributes: bool
    compares_values: bool
    """Whether xarray uses the variables without dimension of any file but the first."""

    def __call__(self, dataset: xr.Dataset, fingerprint: FileFingerprint) -> FileSummary | None:
        manager: Any = _RecordingManager()
        chunked = xr.open_dataset(
            fingerprint.path,
            engine=make_backend(lambda _: dataset.copy()),
            chunks=self.chunks,
            chunked_array_type=manager,
            create_default_indexes=False,
            cache=False,
        )
        parts: dict[Hashable, Part] = {}
        layouts, indexes, compared_bytes, loaded_bytes = list[Any](), [], 0, 0
        variables = dict(sorted(dataset.variables.items(), key=lambda item: str(item[0])))
        for name, variable in variables.items():
            layouts += [name, name in dataset.coords, name in dataset.xindexes, variable.dims, variable.dtype]
            layouts += [size for dimension, size in variable.sizes.items() if dimension != self.dimension]
            reader, tiles = manager.calls.get(id(chunked.variables[name].data), (None, ()))
            if self.dimension not in variable.dims:
                if name in dataset.xindexes:
                    indexes.append((str(name), str(variable.dtype), _digest_values(variable.values)))
                elif self.compares_values:
                    if (compared_bytes := compared_bytes + variable.nbytes) > MAX_COMPARED_BYTES:
                        return None
                    layouts += [tiles, _digest_values(variable.values)]
            elif reader is None or variable.dtype.hasobject or not is_file_reader(reader):
                parts[name] = values = variable.values
                if (loaded_bytes := loaded_bytes + values.nbytes) > MAX_HEADER_BYTES:
                    return None
                if reader is not None and not variable.dtype.hasobject:
                    parts[name] = LoadedPart(values, tiles)
                    layouts.append(omit_axis(tiles, variable.dims.index(self.dimension)))
            else:
                attach_fingerprint(reader, fingerprint)
                with prepare_sources(dataset.variables):
                    if (row := make_row(make_source_node(reader, tiles))) is None:
                        return None
                parts[name], axis = LazyPart(row, tiles), variable.dims.index(self.dimension)
                layouts += [omit_axis(tiles, axis), omit_axis(row.chunks, axis)]
        signature = xxh3_128(repr((layouts, indexes)).encode())
        if self.compares_attributes:
            signature.update(pickle.dumps([dataset.attrs, *[item.attrs for item in variables.values()]]))
        return FileSummary(
            signature.digest(),
            tuple(sorted(map(str, dataset.data_vars))),
            xxh3_128(repr(indexes).encode()).digest(),
            dataset.sizes.get(self.dimension, 0),
            parts,
        )
