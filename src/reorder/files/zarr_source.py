"""Reads regions of a Zarr array from its chunk files, synchronously, inside a task."""

import os
from dataclasses import dataclass
from io import FileIO
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError
from reorder.files.posix.fingerprints import FileFingerprint, check_unchanged_since
from reorder.files.zarr_layout import (
    ABSENT_CHUNK,
    SHARD_INDEX_CHECKSUM,
    SHARD_INDEX_CHECKSUM_BYTES,
    SHARD_INDEX_DTYPE,
    DirectCodec,
    ZarrLayout,
    iterate_cells,
)
from reorder.protocol.grid import Region, get_region_shape


@dataclass(frozen=True)
class ZarrSource:
    """The contents that the array in directory path had when it was opened."""

    path: str
    layout: ZarrLayout
    fingerprint: FileFingerprint
    """Of the metadata file. It detects that the array was resized, replaced or removed."""
    change_threshold: int
    """Detects that a chunk file was written or removed."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        region = tuple([(part.start, part.stop) for part in slices])
        out = np.empty(get_region_shape(region), self.layout.dtype)
        self.read_into(region, out)
        return out

    def read_into(self, region: Region, out: NDArray[Any]) -> None:
        try:
            for position, inner_region, key in iterate_cells(region, self.layout.file_shape):
                file_path = f"{self.path}/{self.layout.key_format.format(*position)}"
                try:
                    self._read_file(file_path, inner_region, out[key])
                finally:
                    check_unchanged_since(file_path, self.change_threshold)
        finally:
            self.fingerprint.check()

    def _read_file(self, file_path: str, region: Region, out: NDArray[Any]) -> None:
        try:
            with open(file_path, "rb", buffering=0) as file:
                if self.layout.is_sharded:
                    self._read_shard(file.fileno(), region, out)
                elif not self._read_verbatim(file, out):
                    self._decode_chunk(file.readall(), region, out)
        except FileNotFoundError:
            # The format omits the file of a chunk that holds only the fill value.
            out[...] = self.layout.fill_value
        except MemoryError:
            raise
        except Exception as error:
            if isinstance(error, OSError) and error.errno is not None:
                raise OSError(error.errno, error.strerror, file_path) from error
            raise CorruptSourceError(f"cannot decode {file_path}: {error}") from error

    def _read_verbatim(self, file: FileIO, out: NDArray[Any]) -> bool:
        """Read a whole uncompressed chunk straight into out. Return False if it needs a codec after all."""
        is_whole = out.flags.c_contiguous and out.shape == self.layout.chunk_shape
        if not is_whole or self.layout.codec != DirectCodec(out.dtype, ()):
            return False
        # The second buffer detects a file that is too long.
        return os.preadv(file.fileno(), [out.reshape(-1).view(np.uint8).data, bytearray(1)], 0) == out.nbytes

    def _read_shard(self, descriptor: int, region: Region, out: NDArray[Any]) -> None:
        index_shape = self.layout.shard_index_shape
        index_length = prod(index_shape) * SHARD_INDEX_DTYPE.itemsize + SHARD_INDEX_CHECKSUM_BYTES
        index_offset = os.fstat(descriptor).st_size - index_length
        if index_offset < 0:
            raise ValueError(f"the file is shorter than its index of {index_length} bytes")
        index_bytes = SHARD_INDEX_CHECKSUM.decode(os.pread(descriptor, index_length, index_offset))
        index = np.frombuffer(index_bytes, SHARD_INDEX_DTYPE).reshape(index_shape)
        for position, inner_region, key in iterate_cells(region, self.layout.chunk_shape):
            offset, length = index[position].tolist()
            if offset == ABSENT_CHUNK:
                out[key] = self.layout.fill_value
            else:
                self._decode_chunk(os.pread(descriptor, length, offset), inner_region, out[key])

    def _decode_chunk(self, data: bytes, region: Region, out: NDArray[Any]) -> None:
        self.layout.codec.decode_into(data, self.layout.chunk_shape, region, out)
