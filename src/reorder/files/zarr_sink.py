"""The kernel that encodes the chunks of a Zarr array and writes them into a staging area."""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.files.chunk_files import FileWrite, FileWriter
from reorder.files.value_checks import Tolerance, check_round_trip
from reorder.files.zarr_layout import (
    ABSENT_CHUNK,
    SHARD_INDEX_CHECKSUM,
    SHARD_INDEX_DTYPE,
    DirectCodec,
    ZarrLayout,
    iterate_cells,
)
from reorder.primitives.execution import TaskContext, send_result

STRIP_LENGTH = 1 << 16
"""The search for a value other than the fill value reads this many elements at a time."""


@dataclass(frozen=True)
class ZarrSink:
    """A kernel whose loop consists of whole files of an array, starting at element origin."""

    writer: FileWriter
    layout: ZarrLayout
    origin: tuple[int, ...]
    writes_empty_chunks: bool
    has_old_files: bool
    """Whether an omitted file needs an empty file in its place, which removes the old one."""
    receipt_prefix: str = ""
    """If not empty, a task sends it with its region, which proves that its writer's result has arrived."""
    codec_tolerance: Tolerance | None = None
    """If not None, each encoded chunk is decoded and compared with its values."""
    array_path: str = ""

    def __call__(self, context: TaskContext, values: NDArray[Any]) -> None:
        self.writer.write_files(self._encode_files(context, values.astype(self.layout.dtype, copy=False)))
        if self.receipt_prefix:
            send_result(self.receipt_prefix + json.dumps(context.region, default=int))

    def _encode_files(self, context: TaskContext, values: NDArray[Any]) -> Iterator[FileWrite]:
        layout = self.layout
        selection = tuple(
            range(offset + start, offset + stop)
            for offset, (start, stop) in zip(self.origin, context.region, strict=True)
        )
        for position, _, key in iterate_cells(selection, layout.file_shape):
            name = layout.key_format.format(*position)
            if self._is_omitted(values[key]):
                if self.has_old_files:
                    yield name, ()
            elif layout.is_sharded:
                yield name, self._encode_shard(values[key], position)
            else:
                # A writer may begin its request before it takes the bytes.
                yield name, self._encode_chunk(values[key], layout.get_file_shape(position))

    def _is_omitted(self, values: NDArray[Any]) -> bool:
        if self.writes_empty_chunks:
            return False
        fill_value = np.asarray(self.layout.fill_value, values.dtype)
        if not _equals_fill_value(values.flat[:1], fill_value):
            return False
        strips: Any = np.nditer(values, ["external_loop", "buffered"], buffersize=STRIP_LENGTH)
        return all(_equals_fill_value(strip, fill_value) for strip in strips)

    def _encode_shard(self, values: NDArray[Any], position: tuple[int, ...]) -> Iterator[Any]:
        index = np.full(self.layout.get_shard_index_shape(position), ABSENT_CHUNK, SHARD_INDEX_DTYPE)
        offset = 0
        for chunk_position, _, key in iterate_cells(tuple(map(range, values.shape)), self.layout.chunk_shape):
            if not self._is_omitted(values[key]):
                buffers = list(self._encode_chunk(values[key], self.layout.chunk_shape))
                nbytes = sum(memoryview(data).nbytes for data in buffers)
                index[chunk_position] = offset, nbytes
                offset += nbytes
                yield from buffers
        yield SHARD_INDEX_CHECKSUM.encode(index)

    def _encode_chunk(self, values: NDArray[Any], shape: tuple[int, ...]) -> Iterator[Any]:
        padded = values if self.codec_tolerance is None else np.asarray(values, order="C")  # For ZFP.
        if values.shape != shape:
            padded = np.full(shape, self.layout.fill_value, self.layout.dtype)
            padded[tuple(map(slice, values.shape))] = values
        codec = self.layout.codec
        buffers = codec.encode_buffers(padded) if isinstance(codec, DirectCodec) else [codec.encode(padded)]
        if self.codec_tolerance is not None:
            actual = np.empty(values.shape, values.dtype)
            codec.decode_into(b"".join(buffers), shape, tuple(map(range, values.shape)), actual)
            check_round_trip(self.array_path, values, actual, "its Zarr filters", self.codec_tolerance)
        yield from buffers


def _equals_fill_value(values: NDArray[Any], fill_value: NDArray[Any]) -> bool:
    """Every NaN equals a NaN fill value. Otherwise the bits are compared, which keeps the sign of a zero."""
    if values.dtype.kind == "f" and np.isnan(fill_value):
        return bool(np.isnan(values).all())
    bits = np.dtype(f"u{values.itemsize}" if values.itemsize in (1, 2, 4, 8) else f"V{values.itemsize}")
    return bool((values.view(bits) == fill_value.view(bits)).all())
