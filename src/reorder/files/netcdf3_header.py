"""Detects a truncated file of the classic NetCDF formats, whose missing end the library reads as zeros."""

import os
from math import prod
from typing import BinaryIO

from reorder.errors import CorruptSourceError

_VERSIONS = {b"CDF\x01": 1, b"CDF\x02": 2, b"CDF\x05": 5}
_ITEM_SIZES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}


def _pad_length(length: int) -> int:
    return length + -length % 4


class _HeaderReader:
    def __init__(self, file: BinaryIO, version: int) -> None:
        self._file = file
        self._count_bytes = 8 if version == 5 else 4
        self._offset_bytes = 4 if version == 1 else 8

    def _read_integer(self, byte_count: int = 0) -> int:
        byte_count = byte_count or self._count_bytes
        if len(data := self._file.read(byte_count)) < byte_count:
            raise EOFError
        return int.from_bytes(data, "big")

    def _read_list_length(self) -> int:
        self._read_integer(4)
        return self._read_integer()

    def _skip_values(self, item_size: int = 1) -> None:
        self._file.seek(_pad_length(self._read_integer() * item_size), os.SEEK_CUR)

    def _skip_attributes(self) -> None:
        for _ in range(self._read_list_length()):
            self._skip_values()
            self._skip_values(_ITEM_SIZES[self._read_integer(4)])

    def read_data_end(self) -> int:
        """Return the offset that follows the last value."""
        record_count, lengths = self._read_integer(), []
        for _ in range(self._read_list_length()):
            self._skip_values()
            lengths.append(self._read_integer())
        self._skip_attributes()
        ends, records = [0], []
        for _ in range(self._read_list_length()):
            self._skip_values()
            shape = [lengths[self._read_integer()] for _ in range(self._read_integer())]
            self._skip_attributes()
            # The length of the record dimension is stored as 0, and the stored size may have overflowed.
            size, _ = _ITEM_SIZES[self._read_integer(4)] * prod(filter(None, shape)), self._read_integer()
            offset = self._read_integer(self._offset_bytes)
            if shape and not shape[0]:
                records.append((offset, size))
            else:
                ends.append(offset + size)
        # The records of a single variable have no padding. A count of all ones stands for an unknown one.
        stride = records[0][1] if len(records) == 1 else sum(_pad_length(size) for _, size in records)
        if 0 < record_count < 256**self._count_bytes - 1:
            ends += [offset + (record_count - 1) * stride + size for offset, size in records]
        return max(ends)


def check_file_length(path: str) -> None:
    """Raise CorruptSourceError if path is a classic NetCDF file that ends before its last value."""
    with open(path, "rb") as file:
        if (version := _VERSIONS.get(file.read(4))) is None:
            return
        try:
            data_end = _HeaderReader(file, version).read_data_end()
        except (EOFError, LookupError, OverflowError, ValueError):
            raise CorruptSourceError(f"cannot decode {path}: its header is truncated or invalid") from None
        if (file_bytes := os.fstat(file.fileno()).st_size) < data_end:
            raise CorruptSourceError(
                f"cannot decode {path}: the file is truncated, with {file_bytes} of {data_end} bytes"
            )
