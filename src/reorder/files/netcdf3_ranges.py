"""Reads a classic NetCDF file on HTTP. netCDF-C takes the body of any response, or none, for its bytes.

Stored array descriptions name Netcdf3RangeVariable and its attributes.
"""

import io
from dataclasses import dataclass
from importlib import import_module
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.netcdf3_header import Header, VariableLayout, read_header
from reorder.files.request_errors import translate_request_errors
from reorder.files.source_protocol import VersionedSource
from reorder.primitives.network_access import network_access
from reorder.primitives.public_pickles import remove_credentials

_HEADER_REQUEST_BYTES = 32 << 10
_MAX_SKIPPED_BYTES = 64 << 10
"""A request is divided if it would transfer more than this, and more than its selection, in excess."""
_MAX_CONCURRENT_REQUESTS = 32

_Selection = tuple[range, ...]


def _get_file_system() -> Any:
    """Like netCDF-C, use the proxies of the environment and the credentials of ~/.netrc."""
    network_access.require_network()
    return import_module("fsspec").filesystem("http", client_kwargs={"trust_env": True})


def _read_ranges(url: str, ranges: list[tuple[int, int]]) -> list[bytes]:
    starts, stops = map(list, zip(*ranges, strict=True))
    with translate_request_errors(url):
        parts: list[Any] = _get_file_system().cat_ranges(
            [url] * len(ranges), starts, stops, batch_size=_MAX_CONCURRENT_REQUESTS
        )
        if error := next((part for part in parts if isinstance(part, Exception)), None):
            raise error
    return parts


class _RemoteFile(io.RawIOBase):
    def __init__(self, url: str, size: int) -> None:
        self._url, self._size, self._position = url, size, 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        start, stop = self._position, min(self._size, self._position + len(buffer))
        data = _read_ranges(self._url, [(start, stop)])[0] if start < stop else b""
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)


def request_file_size(url: str) -> int | None:
    with translate_request_errors(url):
        return _get_file_system().info(url)["size"]  # type: ignore[no-any-return]


def read_remote_header(url: str, size: int) -> Header | None:
    """Like netcdf3_header.read_header."""
    file = io.BufferedReader(_RemoteFile(url, size), _HEADER_REQUEST_BYTES)
    return read_header(file, size, remove_credentials(url))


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
        ranges = [self._locate_selection(part) for part, _ in pieces]
        parts = _read_ranges(self.url, ranges)
        header = read_remote_header(self.url, self.file_size)
        if header is None or header.get(self.name) != layout:
            raise SourceChangedError(
                f"the layout, packing, fill value or units of {self.paths[0]} {self.name} changed after it "
                "was opened; open it again"
            )
        for (part, target), (start, stop), data in zip(pieces, ranges, parts, strict=True):
            if len(data) != stop - start:
                raise CorruptSourceError(f"{self.paths[0]} gave {len(data)} of the bytes {start} to {stop}")
            steps = [indices.step * stride for indices, stride in zip(part, layout.strides, strict=True)]
            target[...] = np.ndarray(target.shape, dtype, data, strides=steps)
        return out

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
