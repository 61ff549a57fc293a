"""Has tasks write the large variables of a staged NetCDF-4 file, whose metadata is complete.

HDF5 allows one writer. A variable without chunks is a range of the file, into which tasks write directly.
For a variable with chunks, tasks encode the chunks into shards, and the client appends those bytes.
"""

import os
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from math import prod
from pathlib import Path
from typing import Any, NamedTuple

from reorder.array.core.array import Array
from reorder.files.contiguous_sink import ContiguousSink, get_run_axis
from reorder.files.guarded_file import GuardedFile
from reorder.files.hdf5_chunks import find_codec, get_dataset
from reorder.files.library_imports import import_library
from reorder.files.posix.fingerprints import is_network_path
from reorder.files.posix.staging import Attempt, StagedFileWriter
from reorder.files.task_results import run_staging_tasks
from reorder.files.zarr_layout import ZarrLayout, iterate_cells, read_shard_index
from reorder.files.zarr_metadata import get_file_grid
from reorder.files.zarr_options import choose_shard_shape
from reorder.files.zarr_sink import ZarrSink
from reorder.primitives.payload import Payload, pack_object
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import Grid, make_full_region

MIN_RUN_BYTES = 256 << 10
"""Tiles whose contiguous runs in the file are shorter are regrouped into slabs of PART_BYTES."""

PART_BYTES = 8 << 20

_ArraySink = tuple[Array, Grid, Payload]


class VariableWrite(NamedTuple):
    array: Array
    variable_path: str


class _StagedFile:
    """Tasks know the file only by a path in a directory of this object."""

    def __init__(self, attempt: Attempt) -> None:
        self._staged_path = attempt.staged_path
        self._directory = tempfile.mkdtemp(dir=attempt.temporary_directory)
        self._path = f"{self._directory}/file.nc"
        self._writers_directory = f"{self._directory}/writers"
        self._sharded_variables: list[tuple[str, ZarrLayout]] = []

    def plan_sinks(self, writes: Sequence[VariableWrite]) -> list[_ArraySink]:
        os.mkdir(self._writers_directory)
        os.rename(self._staged_path, self._path)
        with _open_for_update(self._path) as file:
            sinks = [self._plan_sink(get_dataset(file, path), array) for array, path in writes]
        if is_network_path(self._path):
            _evict_cached_pages(self._path)
        return sinks

    def _plan_sink(self, dataset: Any, array: Array) -> _ArraySink:
        if dataset.chunks is None:
            dataset[(0,) * array.ndim] = 0  # The first write allocates the variable.
            sink = ContiguousSink(
                self._path, self._writers_directory, dataset.id.get_offset(), array.shape, dataset.dtype
            )
            run_shape = array.chunksize[get_run_axis(array.chunksize, array.shape) :]
            has_long_runs = prod(run_shape) * array.itemsize >= MIN_RUN_BYTES
            tiles = array.tiles if has_long_runs else fit_tiles(array.shape, _get_part_elements(array))
            return array, tiles, pack_object(sink)
        if (codec := find_codec(dataset)) is None:
            raise ValueError(
                f"variable {dataset.name!r} has HDF5 filters or a type that NetCDF does not report"
            )
        dataset.resize(array.shape)
        layout = ZarrLayout(
            shape=array.shape,
            dtype=dataset.dtype,
            fill_value=dataset.fillvalue,
            # A shard covers at most one tile, so that few tasks read each tile.
            file_shape=choose_shard_shape(dataset.chunks, array.chunksize, _get_part_elements(array)),
            chunk_shape=dataset.chunks,
            is_sharded=True,
            key_format=f"shard-{len(self._sharded_variables)}" + ".{}" * array.ndim,
            codec=codec,
        )
        self._sharded_variables.append((dataset.name, layout))
        writer = StagedFileWriter(self._directory, self._directory)
        kernel = pack_object(ZarrSink(writer, layout, (0,) * array.ndim, True, False))
        return array, get_file_grid(layout, make_full_region(array.shape)), kernel

    def finish_file(self) -> None:
        """Call this when every task has completed once."""
        try:
            os.rmdir(self._writers_directory)
            os.rename(self._path, self._staged_path)
        except OSError:
            # A task on a lost node may still have the file open, so it must not be the published one.
            shutil.copyfile(self._path, self._staged_path)
        if self._sharded_variables:
            with _open_for_update(self._staged_path) as file:
                for name, layout in self._sharded_variables:
                    self._append_chunks(file[name], layout)

    def _append_chunks(self, dataset: Any, layout: ZarrLayout) -> None:
        for position, inner_selection, key in iterate_cells(
            tuple(map(range, layout.shape)), layout.file_shape
        ):
            data = memoryview(
                (path := Path(self._directory, layout.key_format.format(*position))).read_bytes()
            )
            index = read_shard_index(layout, position, partial(_get_suffix, data))
            for cell in iterate_cells(inner_selection, layout.chunk_shape):
                offset, length = index[cell.position].tolist()
                starts = [
                    outer.start + inner.start
                    for outer, inner in zip(key[:-1], cell.outer_key[:-1], strict=True)
                ]
                dataset.id.write_direct_chunk(tuple(starts), data[offset : offset + length])
            path.unlink()


@contextmanager
def _open_for_update(path: str) -> Iterator[Any]:
    h5py = import_library("h5py")  # See hdf5_chunks.HAS_H5PY.
    with GuardedFile(path, "r+") as guarded_file, h5py.File(guarded_file, "r+") as file:
        yield file


def _evict_cached_pages(path: str) -> None:
    """NFS extends a write to the whole of a cached page, which would undo the write of another host."""
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _get_suffix(data: memoryview, offset: int, length: int) -> memoryview:
    return data[offset:]


def _get_part_elements(array: Array) -> int:
    task_elements = array.size // (2 * array.session.cluster_shape.executor_count)
    return max(1, min(task_elements, PART_BYTES // array.itemsize))


def write_variables(writes: dict[Attempt, list[VariableWrite]]) -> None:
    """Write each array to the whole of its variable, in the staged file of its attempt. No file is open."""
    files = [_StagedFile(attempt) for attempt in writes]
    sinks: dict[Any, list[_ArraySink]] = {}
    for file, variables in zip(files, writes.values(), strict=True):
        for write, sink in zip(variables, file.plan_sinks(variables), strict=True):
            sinks.setdefault(write.array.session, []).append(sink)
    for session, session_sinks in sinks.items():
        if not session.forwarder.awaits_consumer:
            session.start_commit()
        with session.get_lock():
            resolved = [(array.get_expression(), tiles, kernel) for array, tiles, kernel in session_sinks]
            run_staging_tasks(session, "to_netcdf", resolved)
    for file in files:
        file.finish_file()
