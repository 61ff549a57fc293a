"""The values of one published name as of one commit, and their evaluation in this process."""

import importlib
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.core.descriptions import DescriptionTable
from reorder.driver.core.partial_stages import replace_versions
from reorder.driver.frontend.publication import extract_names, select_values
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Value
from reorder.errors import ClusterError, DataLostError, DiscardedArrayError
from reorder.files.scratch_location import select_scratch_store
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    Graph,
    Reader,
    Scan,
    Source,
    evaluate_region,
    get_nbytes,
    get_versions,
    has_source,
    is_formula,
    is_rechunk,
    iterate_nodes,
    replace_sources,
)
from reorder.primitives.regions import slice_array
from reorder.primitives.scratch_arrays import ScratchArray
from reorder.protocol.cluster import Binding, View, get_software_versions
from reorder.protocol.coordination import CatalogExcerpt, CatalogRequest
from reorder.protocol.grid import get_region_slices
from reorder.protocol.version import Version
from reorder.read_only.downloads import Downloader
from reorder.read_only.pieces import Piece, is_oversized, plan_batches
from reorder.read_only.point_order import load_unsorted_points

MAX_DECODE_ATTEMPTS = 20


def fetch_names(downloader: Downloader) -> list[str]:
    excerpt, view = downloader.fetch_catalog(CatalogRequest(PUBLISHED_PREFIX, []))
    _check_software(view)
    return extract_names(excerpt.catalog.bindings)


def _check_software(view: View) -> None:
    if view.members and (software := view.members[0].software) != get_software_versions():
        raise ClusterError(
            f"this process has {dict(get_software_versions())}, but the nodes have {dict(software)}"
        )


def _fetch_bindings(downloader: Downloader, name: str) -> tuple[CatalogExcerpt, dict[str, Binding]]:
    key = PUBLISHED_PREFIX + name
    excerpt = downloader.fetch_catalog(CatalogRequest(key))[0]
    bindings = excerpt.catalog.bindings
    return excerpt, {item: bindings[item] for item in bindings if item.partition(PART_SEPARATOR)[0] == key}


class _LazyBindings(dict[str, Binding]):
    """Fetches a shared payload when it is looked up. Its key is its digest, so any later commit serves."""

    downloader: Downloader

    def __missing__(self, key: str) -> Binding:
        if (
            binding := self.downloader.fetch_catalog(CatalogRequest(key, []))[0].catalog.bindings.get(key)
        ) is None:
            raise DiscardedArrayError(f"{key} has been freed")
        return binding


def decode_bindings(
    downloader: Downloader, excerpt: CatalogExcerpt, bindings: dict[str, Binding]
) -> dict[str, Value]:
    """Return the values of bindings, which are in excerpt. Raise DiscardedArrayError if one was freed."""
    lazy_bindings = _LazyBindings(bindings)
    lazy_bindings.downloader = downloader
    table = DescriptionTable().decode_catalog(replace(excerpt.catalog, bindings=lazy_bindings))
    add_credentials = partial(_add_scratch_credentials, downloader)
    return {
        key: replace(value, expression=replace_sources(value.expression, add_credentials))
        for key, value in table.items()
    }


def _add_scratch_credentials(downloader: Downloader, source: Source) -> Source:
    """The description of an array in scratch has none."""
    if source.scratch_name and (store := select_scratch_store(downloader.settings, downloader.connection)):
        old: ScratchArray = source.source.load()
        if old.store.url == store.url:
            array = ScratchArray(store, old.prefix, old.layout, old.dtype_code)
            return replace(source, source=store.pack_payload(array))
    return source


def _remove_rechunks(expression: Expression) -> Expression:
    """A rechunk has the values of its operand, but would read whole cells of it."""
    if is_rechunk(expression):
        return _remove_rechunks(expression.get_children()[0])
    children = expression.get_children()
    return expression.replace_children(tuple(map(_remove_rechunks, children))) if children else expression


def _needs_executor(node: Expression) -> bool:
    """Return whether this process, on another processor, could compute other bits than a node."""
    return type(node) in (Blockwise, Scan, Graph) or (
        is_formula(node) and not all(instruction.is_exact for instruction in node.instructions)
    )


class PublishedValues:
    """It keeps nothing alive. Version ids and names in scratch are never reused, so no read mixes values."""

    def __init__(self, downloader: Downloader, name: str) -> None:
        if not isinstance(name, str):
            raise TypeError(f"name must be a str, not {type(name).__name__}")
        self.name = name
        self._downloader = downloader
        for _ in range(MAX_DECODE_ATTEMPTS):
            excerpt, self._bindings = _fetch_bindings(downloader, name)
            with suppress(DiscardedArrayError):
                table = decode_bindings(downloader, excerpt, self._bindings)
                break
        else:
            raise self._make_discard_error()
        if PUBLISHED_PREFIX + name not in table:
            names = fetch_names(downloader)
            raise KeyError(f"no array is published as name={name!r}; published names: {names}")
        values, self.is_object = select_values(table, name)
        self._position, self._history_id, self._table = excerpt.position, excerpt.history_id, table
        self.expressions = [_remove_rechunks(value.expression) for value in values]

    def read_expression(self, expression: Expression) -> NDArray[Any]:
        """Return a selection of one of expressions as a new array."""
        try:
            return self._evaluate_expression(expression)
        except DataLostError:
            if not (sources := self._find_version_sources()).keys() >= set(get_versions(expression)):
                raise
        return self._evaluate_expression(replace_versions(expression, sources.get))

    def _find_version_sources(self) -> dict[Version, Expression]:
        sources: dict[Version, Expression] = {}
        if (connection := self._downloader.connection).checkpoint is not None:
            # Imported here because nodes and executors import this module, and do not need xarray.
            module = importlib.import_module("reorder.xarray.checkpoint_fallback")
            with suppress(OSError):  # The loss is the error to report.
                sources = module.find_version_sources(connection, self._history_id, self._table)
        return sources

    def _evaluate_expression(self, expression: Expression) -> NDArray[Any]:
        if any(map(_needs_executor, iterate_nodes(expression))):
            raise TypeError(
                f"name={self.name!r} is not stored, and a read-only client cannot launch its computation; "
                f"the writing client must call publish({self.name!r}, array.persist())"
            )
        self._check_size(expression, get_nbytes(expression))
        batches = list(plan_batches(expression))
        if any(map(is_oversized, batches)) and (
            loaded := load_unsorted_points(expression, self.read_expression)
        ):
            return self.read_expression(loaded)
        values = np.empty(expression.shape, expression.dtype)
        try:
            for batch in batches:
                self._check_size(expression, max(piece.transferred_bytes for piece in batch))
                for piece, reader in zip(batch, self._download_batch(batch), strict=True):
                    target = slice_array(values, get_region_slices(piece.region))
                    target[...] = evaluate_region(expression, piece.region, reader)
        except DiscardedArrayError:
            raise self._make_discard_error() from None
        except (ClusterError, OSError) as error:
            # The writing client deletes the objects of an array in scratch, and may prune a checkpoint.
            if has_source(expression) and _fetch_bindings(self._downloader, self.name)[1] != self._bindings:
                raise self._make_discard_error() from error
            raise
        return values

    def _download_batch(self, batch: list[Piece]) -> list[Reader]:
        if not any(piece.reads for piece in batch):
            return [PartReader({})] * len(batch)
        return self._downloader.download_pieces([piece.reads for piece in batch], self._position)

    def _check_size(self, expression: Expression, nbytes: int) -> None:
        if nbytes > (limit := self._downloader.settings.max_gather_bytes):
            raise MemoryError(
                f"downloading shape={expression.shape}, dtype={expression.dtype} of name={self.name!r} takes "
                f"{nbytes} bytes, above max_gather_bytes={limit}. A read-only client computes in its own "
                "process: select less, have the writing client publish the result, or raise "
                "client.max_gather_bytes"
            )

    def _make_discard_error(self) -> DiscardedArrayError:
        return DiscardedArrayError(
            f"the value of name={self.name!r} has been replaced or unpublished, and freed; call "
            f"get_published({self.name!r}) again"
        )
