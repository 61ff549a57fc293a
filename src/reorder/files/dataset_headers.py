"""Opens many NetCDF files in tasks. xarray takes about 10 ms per file, which one process would add up."""

import base64
import os
import pickle
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

import xarray as xr
from numcodecs import Zstd

from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import get_session
from reorder.driver.launch import Launch
from reorder.errors import SourceChangedError
from reorder.files.netcdf3_header import check_file_length
from reorder.files.posix.fingerprints import FileFingerprint, combine_clock_waits, take_fingerprint
from reorder.files.posix.staging import wait_for_publications
from reorder.primitives.execution import TaskContext, send_result
from reorder.primitives.payload import pack_object
from reorder.protocol.grid import make_regular_chunks

MAX_HEADER_BYTES = 1 << 20
"""A file with larger index coordinates is opened by the client, so that the results stay small."""
MAX_BATCH_FILE_COUNT = 32
"""The headers of a batch are compressed together, which removes the coordinates that they share."""
MIN_BATCHES_PER_EXECUTOR = 8

Summarizer = Callable[[xr.Dataset, FileFingerprint], Any]
"""Runs in a task, on each open file."""


def load_scalars(dataset: xr.Dataset) -> None:
    """xarray chunks no variable without dimensions, so its reader would see later contents of the file."""
    for variable in dataset.variables.values():
        if not variable.ndim and variable.chunks is None:
            # A value that cannot be decoded raises again if it is used.
            with suppress(ArithmeticError, RuntimeError, TypeError, ValueError):
                variable.load()


def _compress_object(value: object) -> bytes:
    return bytes(Zstd(1).encode(pickle.dumps(value, protocol=5)))


def _decompress_object(data: bytes) -> Any:
    return pickle.loads(Zstd().decode(data))


def _read_header(
    options: Mapping[str, Any], summarize: Summarizer | None, path: str, fingerprint: FileFingerprint
) -> tuple[bytes | None, Any]:
    """Return the pickled lazy dataset and its summary. After an error the client opens the file."""
    with suppress(Exception), xr.open_dataset(path, **options) as dataset:
        check_file_length(path)
        load_scalars(dataset)
        if len(data := pickle.dumps(dataset, protocol=5)) <= MAX_HEADER_BYTES:
            summary = None
            with suppress(Exception):
                summary = summarize(dataset, fingerprint) if summarize else None
            fingerprint._replace(path=path).check()
            return data, summary
    return None, None


def _send_headers(
    batches: Sequence[bytes], options: Mapping[str, Any], summarize: Summarizer | None, context: TaskContext
) -> None:
    for index in range(*context.region[0]):
        results = [_read_header(options, summarize, *file) for file in _decompress_object(batches[index])]
        headers, summaries = zip(*results, strict=True)
        data = _compress_object((index, _compress_object(headers), summaries))
        send_result(base64.b64encode(data).decode())


def _resolve_paths(paths: Sequence[str]) -> list[str]:
    """Like os.path.realpath, which would examine every directory again for each file."""
    resolve_directory = lru_cache(maxsize=None)(os.path.realpath)
    return [
        os.path.realpath(path) if os.path.islink(path) else os.path.join(resolve_directory(directory), name)
        for path in paths
        for directory, name in [os.path.split(path)]
    ]


class FileHeaders:
    """Opens paths in one launch. summaries has None for a file that the client must open."""

    def __init__(
        self, paths: Sequence[str], options: Mapping[str, Any], summarize: Summarizer | None
    ) -> None:
        self._options = {**options, "cache": False}
        self._indices = {path: index for index, path in enumerate(paths)}
        wait_for_publications(*(real_paths := _resolve_paths(paths)))
        with combine_clock_waits():
            self.fingerprints = list(map(take_fingerprint, real_paths))
        batch_count = MIN_BATCHES_PER_EXECUTOR * get_session().cluster_shape.executor_count
        size = self._batch_size = min(MAX_BATCH_FILE_COUNT, -(-len(paths) // batch_count))
        files = list(zip(paths, self.fingerprints, strict=True))
        batches = [_compress_object(files[start : start + size]) for start in range(0, len(files), size)]

        def run_launch(begin_launch: Callable[..., Launch]) -> None:
            # The stage is built in: an executor in which a user function has read files is replaced.
            with begin_launch() as launch:
                loop = launch.plan_loop((make_regular_chunks(len(batches), 1),), (), per_tile=True)
                kernel = pack_object(partial(_send_headers, batches, self._options, summarize))
                launch.add_stage(loop, kernel, (), (), takes_context=True)

        texts = collect_results(get_session(), "open_mfdataset", run_launch)
        self._batches: dict[int, bytes] = {}
        self._decompress_batch = lru_cache(maxsize=1)(_decompress_object)
        self.summaries: list[Any] = [None] * len(paths)
        for text in texts:
            batch, self._batches[batch], summaries = _decompress_object(base64.b64decode(text))
            self.summaries[batch * size : batch * size + len(summaries)] = summaries

    def open_dataset(self, path: str) -> xr.Dataset:
        """Return what open_dataset(path, **options) gives."""
        batch, position = divmod(index := self._indices[path], self._batch_size)
        if batch in self._batches and (data := self._decompress_batch(self._batches[batch])[position]):
            # Loading fingerprints the file again, so the comparison must follow it.
            dataset: xr.Dataset = pickle.loads(data)
            with suppress(SourceChangedError):
                self.fingerprints[index]._replace(path=path).check()
                return dataset
        return xr.open_dataset(path, **self._options)


def make_backend(open_path: Callable[[str], xr.Dataset]) -> type[xr.backends.BackendEntrypoint]:
    class HeaderBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj: Any, *, drop_variables: Any = None) -> xr.Dataset:
            return open_path(filename_or_obj)

    return HeaderBackend
