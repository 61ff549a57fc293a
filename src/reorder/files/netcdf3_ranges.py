"""Reads a classic NetCDF file on HTTP. netCDF-C takes the body of any response, or none, for its bytes.

Stored array descriptions name Netcdf3RangeVariable and its attributes.
"""

import io
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.errors import SourceChangedError
from reorder.files.netcdf3_header import Header, VariableLayout, read_header
from reorder.files.posix.fingerprints import make_change_error
from reorder.files.range_requests import request_range
from reorder.files.source_protocol import VersionedSource
from reorder.primitives.network_access import network_access
from reorder.primitives.public_pickles import remove_credentials

_HEADER_REQUEST_BYTES = 32 << 10
_MAX_SKIPPED_BYTES = 64 << 10
"""A request is divided if it would transfer more than this, and more than its selection, in excess."""
_MAX_CONCURRENT_REQUESTS = 32

_Selection = tuple[range, ...]


class _RemoteFile(io.RawIOBase):
    def __init__(self, url: str) -> None:
        self._url, self._position = url, 0
        self.size: int | None = None

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if self._position == self.size:
            return 0
        data, self.size = request_range(self._url, self._position, self._position + len(buffer))
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)


def read_remote_header(url: str) -> tuple[Header, int]:
    """Like netcdf3_header.read_header, but empty for another format. Also return the size of the file."""
    file = io.BufferedReader(remote_file := _RemoteFile(url), _HEADER_REQUEST_BYTES)
    file.peek()
    size = remote_file.size or 0
    return read_header(file, size, remove_credentials(url)) or {}, size


@dataclass(frozen=True)
class Netcdf3RangeVariable(VersionedSource):
    url: str
    file_size: int
    name: str
    layout: VariableLayout
    """Of the opening."""

    @property
    def paths(self) -> tuple[str, ...]:
        return (remove_credentials(self.url),)

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        layout, dtype = self.layout, np.dtype(self.layout.dtype)
        selection = tuple(range(length)[part] for length, part in zip(layout.shape, slices, strict=True))
        out = np.empty(list(map(len, selection)), dtype.newbyteorder("="))
        if not out.size:
            return out
        pieces = self._divide_selection(selection, out)
        network_access.require_network()
        try:
            with ThreadPoolExecutor(_MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
                list(pool.map(lambda piece: self._read_piece(*piece), pieces))
        finally:
            self._check_header()
        return out

    def _check_header(self) -> None:
        header, size = read_remote_header(self.url)
        if (header.get(self.name), size) != (self.layout, self.file_size):
            raise SourceChangedError(
                f"the size of {self.paths[0]}, or the layout, packing, fill value or units of {self.name}, "
                "changed after it was opened; open it again"
            )

    def _read_piece(self, selection: _Selection, out: NDArray[Any]) -> None:
        data, size = request_range(self.url, *self._locate_selection(selection))
        if size != self.file_size:
            raise make_change_error(self.paths[0], exists=True)
        steps = [
            indices.step * stride for indices, stride in zip(selection, self.layout.strides, strict=True)
        ]
        out[...] = np.ndarray(out.shape, self.layout.dtype, data, strides=steps)

    def _locate_selection(self, selection: _Selection) -> tuple[int, int]:
        first, last = (
            sum(indices[end] * stride for indices, stride in zip(selection, self.layout.strides, strict=True))
            for end in (0, -1)
        )
        return self.layout.offset + first, self.layout.offset + last + np.dtype(self.layout.dtype).itemsize

    def _divide_selection(self, selection: _Selection, out: NDArray[Any]) -> list[tuple[_Selection, Any]]:
        """Return the part of selection and of out for each request."""
        start, stop = self._locate_selection(selection)
        byte_count = prod(map(len, selection)) * out.itemsize
        if stop - start - byte_count <= max(byte_count, _MAX_SKIPPED_BYTES):
            return [(selection, out)]
        axis = next(axis for axis, indices in enumerate(selection) if len(indices) > 1)
        middle = len(selection[axis]) // 2
        return [
            piece
            for half in (slice(middle), slice(middle, None))
            for piece in self._divide_selection(
                (*selection[:axis], selection[axis][half], *selection[axis + 1 :]),
                out[(slice(None),) * axis + (half,)],
            )
        ]
