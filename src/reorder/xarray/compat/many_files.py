"""open_mfdataset for many local files, of which xarray handles each in about 3 ms.

Tasks open the files. A run of neighbors with equal signatures then becomes one dataset, and xarray combines
the runs. See journal/decisions/file-series.md.
"""

import os
from collections.abc import Hashable, Iterator, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any, cast

import numpy as np
import xarray as xr
from xarray.namedarray.parallelcompat import guess_chunkmanager

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.lowering import create_array
from reorder.driver.frontend.session import get_session
from reorder.files.dataset_headers import FileHeaders, make_backend
from reorder.files.file_series import MIN_SERIES_LENGTH, gather_series, join_grids, make_series
from reorder.files.posix.fingerprints import combine_clock_waits
from reorder.primitives.expressions import Expression
from reorder.protocol.grid import Grid, decode_chunks, encode_chunks, make_regular_chunks
from reorder.xarray.compat.file_summaries import FileSummarizer, FileSummary, LazyPart, LoadedPart
from reorder.xarray.compat.patching import Original

MIN_SUMMARIZED_FILE_COUNT = 128
"""The client handles fewer files in less time than an executor takes to import the summarizer."""

_CHUNKING_OPTIONS = ("chunked_array_type", "from_array_kwargs", "inline_array")

Run = list[int]
"""Indices of files, in the order of the result."""


def open_in_tasks(
    original: Original, files: list[str], arguments: dict[str, Any], open_options: dict[str, Any]
) -> Any:
    """files are the flattened arguments["paths"]."""
    chunking_options = {name: open_options.pop(name) for name in _CHUNKING_OPTIONS if name in open_options}
    open_options["engine"] = arguments["engine"]
    manager = guess_chunkmanager(chunking_options.get("chunked_array_type"))
    is_large = len(files) >= MIN_SUMMARIZED_FILE_COUNT and manager.array_cls is Array
    summarizer = _make_summarizer(files, arguments, open_options) if is_large else None
    headers = FileHeaders(files, open_options, summarizer)
    arguments["engine"], joiner = make_backend(headers.open_dataset), None
    if summarizer and (runs := _find_runs(headers.summaries, summarizer.dimension, files, arguments)):
        joiner = _RunJoiner(headers, runs, summarizer.dimension)
        # Every file has opened once. If the first of a run were ignored now, so would be the others.
        arguments.update(paths=[files[run[0]] for run in runs], preprocess=joiner.extend_file, errors="raise")
    with combine_clock_waits():
        dataset = original(**arguments, **chunking_options, create_default_indexes=False)
    for name, variable in dataset.variables.items() if is_large else ():
        if type(array := variable.data if variable.chunks else None) is Array:
            with array.session.get_lock():
                expression = gather_series(old_expression := array.get_expression())
                tiles = joiner.divide_tiles(name, variable.dims, array.tiles) if joiner else array.tiles
                if expression is not old_expression or tiles != array.tiles:
                    variable.data = _create_array(expression, tiles, array.is_opened_variable)
    return dataset


def _create_array(expression: Expression, tiles: Grid, is_opened_variable: bool) -> Array:
    with get_session().begin_launch("open") as launch:
        array = create_array(launch, expression, tiles)
    array.is_opened_variable = is_opened_variable
    return array


def _make_summarizer(
    files: list[str], arguments: dict[str, Any], open_options: dict[str, Any]
) -> FileSummarizer | None:
    """Return None if xarray must see every file."""
    if (
        arguments["preprocess"] is not None
        or callable(arguments["combine_attrs"])
        or arguments["errors"] not in ("raise", "warn", "ignore")
        or arguments["paths"] != files
    ):
        return None
    dimension = arguments["concat_dim"]
    if arguments["combine"] == "by_coords":
        dimension = _guess_dimension(files, open_options)
    elif type(dimension) is list and len(dimension) == 1:
        (dimension,) = dimension
    if type(dimension) is not str:
        return None
    data_vars, coords, compat = arguments["data_vars"], arguments["coords"], arguments["compat"]
    # The defaults are objects that compare equal to their present values.
    uses_first_file = all(type(item) is not np.ndarray for item in (data_vars, coords)) and (
        data_vars in ("minimal", None) and coords == "minimal" and compat == "override"
    )
    return FileSummarizer(
        dimension,
        arguments["chunks"] or {},
        compares_attributes=arguments["combine_attrs"] not in ("override", "drop") or compat == "identical",
        compares_values=not uses_first_file,
    )


def _guess_dimension(files: list[str], open_options: dict[str, Any]) -> Hashable | None:
    """Return an index that differs between files with the same variables. A wrong guess finds no runs."""
    samples: dict[frozenset[Hashable], Any] = {}
    for path in (files[len(files) // 2], *files[len(files) // 2 + 1 :][:32]):
        with suppress(Exception), xr.open_dataset(path, **open_options) as dataset:
            indexes = samples.setdefault(frozenset(dataset.data_vars), dict(dataset.indexes))
            for name, index in dataset.indexes.items():
                if not index.equals(indexes[name]):
                    return cast(Hashable, name)
    return None


def _find_runs(
    summaries: list[FileSummary], dimension: Hashable, files: list[str], arguments: dict[str, Any]
) -> list[Run]:
    """Return no runs if none would have several files.

    The first file with a signature stays alone, so xarray compares, loads and warns as it does for all files.
    """
    if not all(summaries):
        return []
    attributes_path = arguments["attrs_file"] and os.fspath(arguments["attrs_file"])

    def get_run_key(index: int) -> object:
        is_alone = files[index] == attributes_path or not summaries[index].length
        return index if is_alone else summaries[index].signature

    groups: dict[object, Run] = {}
    is_by_coords = arguments["combine"] == "by_coords"
    for index, summary in enumerate(summaries):
        groups.setdefault(summary.data_names if is_by_coords else None, []).append(index)
    runs: list[Run] = []
    for group in groups.values():
        order = _sort_files(group, summaries, dimension) if is_by_coords else group
        if order is None:
            runs += [[index] for index in group]
            continue
        for _, (first, *others) in groupby(order, get_run_key):
            runs.append([first])
            runs += [others] if len(others) >= MIN_SERIES_LENGTH else [[index] for index in others]
    return runs if len(runs) < len(files) else []


def _sort_files(group: Run, summaries: list[FileSummary], dimension: Hashable) -> Run | None:
    """Return None unless the files differ only in the index of dimension, which they continue strictly."""
    indexes = [summaries[index].parts.get(dimension) for index in group]
    if len({summaries[index].index_digest for index in group}) > 1 or not all(
        type(item) is np.ndarray and item.ndim == 1 and item.size for item in indexes
    ):
        return None
    arrays = cast(list[Any], indexes)
    with suppress(TypeError):  # Such as dates of two calendars.
        order = np.argsort(np.concatenate([item[:1] for item in arrays]), kind="stable").tolist()
        values = np.concatenate([arrays[position] for position in order])
        if (values[:-1] < values[1:]).all():
            return [group[position] for position in order]
    return None


class _RunJoiner:
    def __init__(self, headers: FileHeaders, runs: list[Run], dimension: Hashable) -> None:
        self._headers = headers
        self._remaining_runs: Iterator[Run] = iter(runs)
        self._dimension = dimension
        self._lengths: dict[Hashable, list[int]] = {}
        """For each variable without the dimension, the lengths of the files that have it."""

    def extend_file(self, first: xr.Dataset) -> xr.Dataset:
        """Return the dataset of the next run, given that of its first file."""
        run = next(self._remaining_runs)
        summaries: list[FileSummary] = [self._headers.summaries[index] for index in run]
        for name in first.variables.keys() - summaries[0].parts.keys():
            self._lengths.setdefault(name, []).extend([summary.length for summary in summaries])
        if len(run) == 1:
            return first
        self._headers.fingerprints[run[0]].check()
        variables = {}
        for name, variable in first.variables.items():
            if name in summaries[0].parts:
                parts = [summary.parts[name] for summary in summaries]
                data = _join_parts(parts, variable.dims.index(self._dimension))
                variable = xr.Variable(variable.dims, data, variable.attrs, variable.encoding)
            variables[name] = variable
        indexes = {name: index for name, index in first.xindexes.items() if name != self._dimension}
        if self._dimension in first.xindexes:
            joined = xr.Coordinates({self._dimension: variables[self._dimension]})
            variables.update(joined.variables)
            indexes.update(joined.xindexes)
        # The constructor would move the coordinates behind the data variables.
        dataset: xr.Dataset = first._replace_with_new_dims(variables, indexes=indexes)
        return dataset

    def divide_tiles(self, name: Hashable, dimensions: Sequence[Hashable], tiles: Grid) -> Grid:
        """xarray broadcasts a variable without the dimension to one tile per run. Return one per file."""
        lengths = [length or 1 for length in self._lengths.get(name, ())]
        if not lengths or self._dimension not in dimensions:
            return tiles
        axis = dimensions.index(self._dimension)
        size = sum(length * count for length, count in tiles[axis])
        chunks = encode_chunks(lengths) if size == sum(lengths) else make_regular_chunks(size, max(lengths))
        return (*tiles[:axis], chunks, *tiles[axis + 1 :])


def _join_parts(parts: list[Any], axis: int) -> Any:
    if not isinstance(parts[0], LazyPart | LoadedPart):
        return np.concatenate(parts, axis)
    tiles = join_grids([part.tiles for part in parts], axis)
    if type(parts[0]) is LoadedPart:
        values = np.concatenate([part.values for part in parts], axis)
        return asarray(values, chunks=tuple(map(decode_chunks, tiles)))
    return _create_array(make_series([part.row for part in parts], axis), tiles, is_opened_variable=True)
