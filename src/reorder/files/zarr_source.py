"""Reads selections of a Zarr array from its chunk files, synchronously, inside a task."""

import pickle
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError
from reorder.files.blosc_ranges import ReadRange
from reorder.files.chunk_files import ChunkFile, FileRead, Snapshot
from reorder.files.posix.snapshots import DirectorySnapshot
from reorder.files.source_protocol import FileChanges, VersionedSource
from reorder.files.zarr_layout import (
    ABSENT_CHUNK,
    Cell,
    DirectCodec,
    Selection,
    ZarrLayout,
    get_selection_slices,
    iterate_cells,
    make_selection,
    read_shard_index,
)
from reorder.primitives.pins import compute_chunk_digest
from reorder.protocol.grid import Region, get_region_slices, is_empty_region

MAX_SHARD_READ_BYTES = 16 << 20
"""Adjacent chunks of a shard are read with one call, up to this size."""


@dataclass(frozen=True)
class ZarrSource(VersionedSource):
    """The contents that an array had when it was opened."""

    snapshot: Snapshot
    layout: ZarrLayout
    allows_absent_chunks: bool = True
    released_boxes: tuple[Region, ...] = ()
    """Ranges of file indices that are no longer read. The expression has patches for the part it uses."""

    @property
    def path(self) -> str:
        return self.snapshot.path

    @property
    def paths(self) -> tuple[str, ...]:
        return self.path, *self.snapshot.other_paths

    @property
    def detects_changes(self) -> bool:
        return self.snapshot.detects_changes

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        selection = tuple(range(length)[part] for length, part in zip(self.layout.shape, slices, strict=True))
        out = np.empty([len(indices) for indices in selection], self.layout.dtype)
        self._read_selection(selection, out)
        return out

    def read_into(self, region: Region, out: NDArray[Any]) -> None:
        self._read_selection(make_selection(region), out)

    def check_region(self, region: Region) -> None:
        """Raise SourceChangedError if reading region would."""
        if self.snapshot.pins is None:
            self.snapshot.read_files((name, lambda file: None) for name in self.iterate_names(region))
        else:
            self[get_region_slices(region)]

    def identify_region(self, region: Region) -> object:
        """See input_keys.IdentifiableSource. Only a directory is identified apart from its opening."""
        if not isinstance(self.snapshot, DirectorySnapshot):
            return None
        states = self.snapshot.read_states(self.iterate_names(region))
        return self.path, self.layout, self.allows_absent_chunks, self.released_boxes, states

    def iterate_names(self, region: Region) -> Iterator[str]:
        for cell in iterate_cells(make_selection(region), self.layout.file_shape):
            if not self._is_released(cell):
                yield self.layout.key_format.format(*cell.position)

    def allow_changes(self, changes: FileChanges) -> tuple[Self, Region | None] | None:
        if changes.is_replaced(self.path) or any(map(changes.is_affected, self.snapshot.other_paths)):
            return None
        names = changes.list_changed_names(self.path)
        layout, snapshot = self.layout, self.snapshot.allow_changes(names)
        source = self if snapshot is self.snapshot else replace(self, snapshot=snapshot)
        if not (matches := [item for item in map(layout.find_position, names) if item is not None]):
            return source, None
        positions = np.array(matches, np.int64)
        box = tuple(zip(positions.min(0).tolist(), (positions.max(0) + 1).tolist(), strict=True))
        region = tuple(layout.get_file_range(axis, start, stop - 1) for axis, (start, stop) in enumerate(box))
        if is_empty_region(region) or box in self.released_boxes:
            return source, None
        return replace(source, released_boxes=(*self.released_boxes, box)), region

    def _is_released(self, cell: Cell) -> bool:
        return any(
            all(start <= index < stop for index, (start, stop) in zip(cell.position, box, strict=True))
            for box in self.released_boxes
        )

    def _read_selection(self, selection: Selection, out: NDArray[Any]) -> None:
        pins, digests, absent_labels = self.snapshot.pins, dict[str, int](), list[str]()
        read_file = (
            self._read_file if pins is None else partial(self._read_pinned_file, digests, absent_labels)
        )

        def iterate_reads() -> Iterator[FileRead]:
            for cell in iterate_cells(selection, self.layout.file_shape):
                if self.released_boxes and self._is_released(cell):
                    out[cell.outer_key] = self.layout.fill_value
                else:
                    name = self.layout.key_format.format(*cell.position)
                    yield name, partial(read_file, name, cell, out)

        self.snapshot.read_files(iterate_reads())
        if pins is not None:
            pins.check_digests(dict(sorted(digests.items())), absent_labels)

    def _read_pinned_file(
        self,
        digests: dict[str, int],
        absent_labels: list[str],
        name: str,
        cell: Cell,
        out: NDArray[Any],
        file: ChunkFile | None,
    ) -> None:
        """Decode whole chunks, and add their digests. A store need not encode equal values to equal bytes.

        The elements beyond the opened shape are omitted, because an append changes them.
        """
        layout, lengths, box = self.layout, [], []
        for axis, (index, indices) in enumerate(zip(cell.position, cell.inner_selection, strict=True)):
            start, stop = layout.get_file_range(axis, index, index)
            lengths.append(length := layout.chunk_shape[axis] if layout.is_sharded else stop - start)
            first, last = indices[0] // length, indices[-1] // length
            box.append(range(first * length, min(stop - start, (last + 1) * length)))
        is_whole = tuple(box) == cell.inner_selection
        values = out[cell.outer_key] if is_whole else np.empty(list(map(len, box)), layout.dtype)
        self._read_file(name, Cell(cell.position, tuple(box), ...), values, file)
        for position, _, key in iterate_cells(tuple(box), tuple(lengths)):
            label = f"{name}, chunk {position}" if layout.is_sharded else name
            digests[label] = compute_chunk_digest(values[key])
            absent_labels += [label] if file is None else []
        if not is_whole:
            pairs = zip(cell.inner_selection, box, strict=True)
            selection = [
                range(item.start - outer.start, item.stop - outer.start, item.step) for item, outer in pairs
            ]
            out[cell.outer_key] = values[get_selection_slices(tuple(selection))]

    def _read_file(self, name: str, cell: Cell, out: NDArray[Any], file: ChunkFile | None) -> None:
        layout, out = self.layout, out[cell.outer_key]
        if file is None:
            if not self.allows_absent_chunks:
                raise FileNotFoundError(
                    f"the chunk {self.path}/{name} is absent, and zarr's array.read_missing_chunks was False"
                )
            # The format omits the file of a chunk that holds only the fill value.
            out[...] = layout.fill_value
            return
        try:
            if layout.is_sharded:
                self._read_shard(file, cell, out)
                return
            shape = layout.get_file_shape(cell.position)
            codec = layout.codec
            if isinstance(codec, DirectCodec) and codec.should_read_range(shape, cell.inner_selection):
                out[...] = codec.decode_selection(file.read_range, shape, cell.inner_selection)
                return
            if (
                isinstance(codec, DirectCodec)
                and isinstance(self.snapshot, DirectorySnapshot)
                and codec.read_raw_planes(file.read_range, shape, cell.inner_selection, out)
            ):
                return
            is_raw = (
                out.shape == shape and out.flags.c_contiguous and layout.codec == DirectCodec(out.dtype, ())
            )
            if not (is_raw and file.read_into(out.reshape(-1).view(np.uint8).data)):
                layout.codec.decode_into(file.read_all(), shape, cell.inner_selection, out)
        except (MemoryError, pickle.PicklingError):
            raise
        except Exception as error:
            if isinstance(error, OSError) and error.errno is not None:
                raise OSError(error.errno, error.strerror, f"{self.path}/{name}") from error
            raise CorruptSourceError(f"cannot decode {self.path}/{name}: {error}") from error

    def _read_shard(self, file: ChunkFile, shard: Cell, out: NDArray[Any]) -> None:
        """Without a version, only an unchanged index shows that the ranges were those of the chunks."""
        read_index = partial(read_shard_index, self.layout, shard.position)
        if self.snapshot.pins is None:
            self._read_chunks(file.read_range, read_index(file.read_range), shard, out)
            return
        if out.shape != self.layout.get_file_shape(shard.position):
            index = read_index(file.read_range)
            try:
                self._read_chunks(file.read_range, index, shard, out)
            except Exception:
                if np.array_equal(read_index(file.read_range), index):
                    raise
            else:
                if np.array_equal(read_index(file.read_range), index):
                    return
        data = file.read_all()  # One response has one version.

        def read_range(offset: int, length: int) -> bytes:
            return data[offset : None if offset < 0 else offset + length]

        self._read_chunks(read_range, read_index(read_range), shard, out)

    def _read_chunks(
        self, read_range: ReadRange, index: NDArray[Any], shard: Cell, out: NDArray[Any]
    ) -> None:
        layout = self.layout
        runs: list[list[tuple[int, int, Cell]]] = []
        for cell in iterate_cells(shard.inner_selection, layout.chunk_shape):
            offset, length = index[cell.position].tolist()
            if offset == ABSENT_CHUNK:
                out[cell.outer_key] = layout.fill_value
            elif (
                runs
                and runs[-1][-1][1] == offset
                and offset + length - runs[-1][0][0] <= MAX_SHARD_READ_BYTES
            ):
                runs[-1].append((offset, offset + length, cell))
            else:
                runs.append([(offset, offset + length, cell)])
        for run in runs:
            origin = run[0][0]
            data: Any = memoryview(read_range(origin, run[-1][1] - origin))
            for start, stop, (_, selection, key) in run:
                layout.codec.decode_into(
                    data[start - origin : stop - origin], layout.chunk_shape, selection, out[key]
                )
