"""Parses the header of the classic NetCDF formats. The library reads the missing end of a file as zeros.

Stored array descriptions name VariableLayout.
"""

import os
from math import prod
from typing import BinaryIO, NamedTuple

from reorder.errors import CorruptSourceError
from reorder.files.decoding import DECODING_ATTRIBUTES

_VERSIONS = {b"CDF\x01": 1, b"CDF\x02": 2, b"CDF\x05": 5}
_TYPE_CODES = dict(enumerate(["i1", "S1", "i2", "i4", "f4", "f8", "u1", "u2", "u4", "i8", "u8"], 1))


class VariableLayout(NamedTuple):
    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: str
    packing: tuple[tuple[str, bytes], ...]
    """The stored bytes of the attributes that decode the values."""


Header = dict[str, VariableLayout]


def _pad_length(length: int) -> int:
    return length + -length % 4


class _HeaderReader:
    def __init__(self, file: BinaryIO, file_size: int, version: int) -> None:
        self._file = file
        self._file_size = file_size
        self._count_bytes = 8 if version == 5 else 4
        self._offset_bytes = 4 if version == 1 else 8

    def _read_bytes(self, byte_count: int) -> bytes:
        if byte_count > self._file_size or len(data := self._file.read(byte_count)) < byte_count:
            raise EOFError
        return data

    def _read_integer(self, byte_count: int = 0) -> int:
        return int.from_bytes(self._read_bytes(byte_count or self._count_bytes), "big")

    def _read_list_length(self) -> int:
        self._read_integer(4)
        return self._read_integer()

    def _read_values(self, item_size: int = 1) -> bytes:
        length = self._read_integer() * item_size
        return self._read_bytes(_pad_length(length))[:length]

    def _read_name(self) -> str:
        return self._read_values().decode(errors="replace")

    def _read_attributes(self) -> dict[str, bytes]:
        return {
            self._read_name(): self._read_values(int(_TYPE_CODES[self._read_integer(4)][1]))
            for _ in range(self._read_list_length())
        }

    def read_variables(self) -> tuple[Header, int]:
        """Also return the offset that follows the last value."""
        record_count, lengths = self._read_integer(), []
        for _ in range(self._read_list_length()):
            self._read_name()
            lengths.append(self._read_integer())
        self._read_attributes()
        header, ends, record_sizes = Header(), [0], dict[str, int]()
        for _ in range(self._read_list_length()):
            name = self._read_name()
            shape = tuple(lengths[self._read_integer()] for _ in range(self._read_integer()))
            packing = sorted(
                item for item in self._read_attributes().items() if item[0] in DECODING_ATTRIBUTES
            )
            # The length of the record dimension is stored as 0, and the stored size may have overflowed.
            type_code, _ = _TYPE_CODES[self._read_integer(4)], self._read_integer()
            strides = tuple(int(type_code[1]) * prod(shape[axis + 1 :]) for axis in range(len(shape)))
            offset = self._read_integer(self._offset_bytes)
            header[name] = VariableLayout(offset, shape, strides, f">{type_code}", tuple(packing))
            if shape and not shape[0]:
                record_sizes[name] = strides[0]
            else:
                ends.append(offset + int(type_code[1]) * prod(shape))
        # The records of a single variable have no padding. A count of all ones stands for an unknown one.
        stride = sum(
            record_sizes.values() if len(record_sizes) == 1 else map(_pad_length, record_sizes.values())
        )
        for name, size in record_sizes.items():
            layout = header[name]
            header[name] = layout._replace(
                shape=(record_count, *layout.shape[1:]), strides=(stride, *layout.strides[1:])
            )
            if 0 < record_count < 256**self._count_bytes - 1:
                ends.append(layout.offset + (record_count - 1) * stride + size)
        return header, max(ends)


def read_header(file: BinaryIO, file_size: int, name: str) -> Header | None:
    """Return None for another format, and raise CorruptSourceError if file ends before its last value."""
    if (version := _VERSIONS.get(file.read(4))) is None:
        return None
    try:
        header, data_end = _HeaderReader(file, file_size, version).read_variables()
    except (EOFError, LookupError, OverflowError, ValueError):
        raise CorruptSourceError(f"cannot decode {name}: its header is truncated or invalid") from None
    if file_size < data_end:
        raise CorruptSourceError(
            f"cannot decode {name}: the file is truncated, with {file_size} of {data_end} bytes"
        )
    return header


def check_file_length(path: str) -> None:
    with open(path, "rb") as file:
        read_header(file, os.fstat(file.fileno()).st_size, path)
