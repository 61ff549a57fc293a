"""Keeps the values of the live arrays that read a file, before a write changes that file."""

import gc
from collections.abc import Collection
from math import prod
from typing import Any, NamedTuple

from msgspec.structs import replace

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array, store_expression
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import store_tiles
from reorder.array.core.views import StridedView, get_unit_steps, get_view_tiles, select_region_expression
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Register, Value
from reorder.errors import ClusterMemoryError, CorruptSourceError, SourceChangedError
from reorder.files.file_series import FileSeries, isolate_files
from reorder.files.object_store.credentials import pack_source
from reorder.files.patching import surround_patch
from reorder.files.source_protocol import FileChanges, VersionedSource
from reorder.primitives.expressions import (
    Expression,
    Overlay,
    Source,
    get_nbytes,
    iterate_leaves,
    replace_sources,
)
from reorder.primitives.payload import Payload
from reorder.protocol.grid import (
    Grid,
    Region,
    get_region_shape,
    intersect_regions,
    is_empty_region,
    make_full_region,
    merge_regions,
)


class _Effect(NamedTuple):
    """What a write does to one source."""

    payload: Payload
    """Replaces the payload of the source."""
    changed_region: Region | None
    is_readable: bool = True
    """Whether the new payload can be read in changed_region, where it gives arbitrary values."""


def materialize_dependents(
    session: Session, replaced_paths: Collection[str], changed_files: Collection[str] = ()
) -> None:
    """Store what live arrays read from changed_files, and from anything at or below replaced_paths.

    The caller must commit the session before it changes them.
    """
    rewriter = _Rewriter(FileChanges(replaced_paths, sorted(changed_files)))
    byte_count = sum(rewriter.count_bytes(item.value) for item in session.get_registers() if item.value)
    if byte_count and byte_count > session.get_free_bytes():
        gc.collect()  # A reference cycle, such as that of a traceback, may hold an array that was deleted.
    values = [(register, register.value) for register in session.get_registers() if register.value]
    # A smaller array can then share the patch of a larger one.
    for register, value in sorted(values, key=lambda item: -prod(item[1].expression.shape)):
        try:
            try:
                rewriter.protect_register(session, register, value)
            except SourceChangedError:
                # A patch is a box, which may hold a changed file that the array does not read.
                _store_value(session, register, value)
        except SourceChangedError:
            # The array is already unreadable, and will report that when it is used.
            continue
        except (CorruptSourceError, ClusterMemoryError) as error:
            error.add_note(
                f"The array from {value.origin.label} reads files that this write changes, so they must be "
                "loaded first. Delete that array, connect with scratch=, or write to another path. "
                "If only the latest fault keeps it, call ro.get_fault().release()."
            )
            raise


def _store_value(session: Session, register: Register, value: Value) -> None:
    with session.begin_launch("materialize", wait=True) as launch:
        launch.assign(register, store_expression(launch, value.expression, value.tiles))


class _Reads(NamedTuple):
    """What one value reads of the sources that a write affects. The keys are their payloads."""

    value: Value
    leaves: dict[bytes, Source]
    effects: dict[bytes, _Effect]
    regions: dict[bytes, Region]


class _Rewriter:
    def __init__(self, changes: FileChanges) -> None:
        self._changes = changes
        self._effects: dict[bytes, _Effect | None] = {}
        self._patches: dict[tuple[bytes, Region], Expression] = {}
        self._divided_series: dict[bytes, Expression | None] = {}

    def _find_reads(self, value: Value) -> _Reads:
        value = replace(value, expression=replace_sources(value.expression, self._isolate_changed_files))
        leaves = {leaf.source.data: leaf for leaf in iterate_leaves(value.expression) if type(leaf) is Source}
        for data in leaves.keys() - self._effects.keys():
            self._effects[data] = self._find_effect(leaves[data])
        effects = {data: effect for data in leaves if (effect := self._effects[data])}
        return _Reads(
            value, leaves, effects, _find_changed_reads(value.expression, effects) if effects else {}
        )

    def _count_patch_bytes(self, reads: _Reads) -> int:
        return sum(
            prod(get_region_shape(region)) * reads.leaves[data].dtype.itemsize
            for data, region in reads.regions.items()
            if (data, region) not in self._patches
        )

    def count_bytes(self, value: Value) -> int:
        """Return the size of what protect_register would store."""
        return min(self._count_patch_bytes(self._find_reads(value)), get_nbytes(value.expression))

    def protect_register(self, session: Session, register: Register, value: Value) -> None:
        value, leaves, effects, regions = reads = self._find_reads(value)
        if not effects:
            return
        if (patch_bytes := self._count_patch_bytes(reads)) >= get_nbytes(value.expression):
            _store_value(session, register, value)
            if type(value.expression) is Source and regions and register.value is not None:
                self._patches[next(iter(regions.items()))] = register.value.expression
            return
        missing_patches = {
            (data, region): _select_patch(leaves[data], region, value)
            for data, region in regions.items()
            if (data, region) not in self._patches
        }
        arrays = {}
        if session.scratch.is_enabled and not MaterializationPolicy(session).can_store(patch_bytes):
            # A launch writes only one result to scratch.
            arrays = {key: _store_patch(session, *patch) for key, patch in missing_patches.items()}
        patches = self._patches | {key: array.get_expression() for key, array in arrays.items()}
        with session.begin_launch("materialize", wait=bool(regions)) as launch:
            patches |= {
                key: store_tiles(launch, *patch)
                for key, patch in missing_patches.items()
                if key not in arrays
            }
            replacements: dict[bytes, Expression] = {}
            for data, effect in effects.items():
                replacements[data] = leaf = replace(leaves[data], source=effect.payload)
                if (region := regions.get(data)) is not None:
                    replacements[data] = _apply_patch(leaf, patches[data, region], region, effect)
            launch.assign(register, _replace_sources(value.expression, replacements, {}))
        self._patches = patches

    def _isolate_changed_files(self, leaf: Source) -> Expression:
        """Only the changed files of a series are stored."""
        if leaf.source.data not in self._divided_series:
            self._divided_series[leaf.source.data] = (
                isolate_files(leaf, series, lambda file: self._find_effect(file) is not None)
                if type(series := _load_source(leaf)) is FileSeries
                else None
            )
        return self._divided_series[leaf.source.data] or leaf

    def _find_effect(self, leaf: Source) -> _Effect | None:
        source = _load_source(leaf)
        if not isinstance(source, VersionedSource) or not any(map(self._changes.is_affected, source.paths)):
            return None
        try:
            result = source.allow_changes(self._changes)
        except SourceChangedError:
            # The store was replaced earlier, so this write changes nothing that source could read.
            return None
        if result is None:
            return _Effect(leaf.source, make_full_region(leaf.shape), is_readable=False)
        new_source, region = result
        return None if new_source is source else _Effect(pack_source(new_source), region)


def _load_source(leaf: Source) -> Any:
    try:
        return leaf.source.load()
    except (PermissionError, FileNotFoundError):  # A file of fsspec is opened when it is unpickled.
        return None


def _find_changed_reads(expression: Expression, effects: dict[bytes, _Effect]) -> dict[bytes, Region]:
    """Return, for each source, a box around the changed elements that expression reads from it."""
    regions: dict[bytes, Region] = {}
    stack = [] if 0 in expression.shape else [(expression, make_full_region(expression.shape))]
    while stack:
        node, region = stack.pop()
        stack += [item for item in node.get_child_regions(region) if not _hides_change(node, *item, effects)]
        effect = effects.get(node.source.data) if type(node) is Source else None
        if type(node) is not Source or effect is None or effect.changed_region is None:
            continue
        if not is_empty_region(region := intersect_regions(region, effect.changed_region)):
            regions[node.source.data] = merge_regions(regions.get(node.source.data, region), region)
    return regions


def _hides_change(node: Expression, child: Expression, region: Region, effects: dict[bytes, _Effect]) -> bool:
    """Return whether an assignment in node covers the changed elements in region of its base, child."""
    if (
        type(node) is not Overlay
        or type(child) is not Source
        or any(item is child for item in node.operands[1:])
    ):
        return False
    if not (effect := effects.get(child.source.data)) or not effect.is_readable or not effect.changed_region:
        return False
    region = intersect_regions(region, effect.changed_region)
    return not is_empty_region(region) and all(
        item is not child for item, _ in node.get_continued_regions(region)
    )


def _select_patch(leaf: Source, region: Region, value: Value) -> tuple[Expression, Grid]:
    shape = get_region_shape(region)
    if value.expression.shape == leaf.shape:
        view = StridedView(shape, tuple(start for start, _ in region), get_unit_steps(len(shape)))
        tiles = get_view_tiles(value.tiles, view)
    else:
        tiles = normalize_chunks("auto", shape, leaf.dtype)
    return select_region_expression(leaf, region), tiles


def _store_patch(session: Session, expression: Expression, tiles: Grid) -> Array:
    with session.begin_launch("materialize", wait=True) as launch:
        return create_array(launch, store_expression(launch, expression, tiles), tiles)


def _apply_patch(leaf: Source, patch: Expression, region: Region, effect: _Effect) -> Expression:
    """An Overlay names leaf once. Margins name it twice per axis, which successive writes would multiply."""
    if not effect.is_readable:
        return surround_patch(patch, region, leaf, make_full_region(leaf.shape))
    return Overlay(
        leaf.shape, leaf.dtype_code, (leaf, patch), tuple(start for start, _ in region), (1,) * len(region)
    )


def _flatten_overlay(outer: Expression) -> Expression:
    """The patches of earlier writes stay on top."""
    if (
        type(outer) is not Overlay
        or type(inner := outer.operands[0]) is not Overlay
        or inner.dtype != outer.dtype
    ):
        return outer
    operands = (*inner.operands, *outer.operands[1:])
    return replace(
        outer, operands=operands, starts=inner.starts + outer.starts, steps=inner.steps + outer.steps
    )


def _replace_sources(
    expression: Expression, replacements: dict[bytes, Expression], results: dict[int, Expression]
) -> Expression:
    if type(expression) is Source:
        return replacements.get(expression.source.data, expression)
    if (children := expression.get_children()) and id(expression) not in results:
        new_children = tuple(_replace_sources(child, replacements, results) for child in children)
        results[id(expression)] = _flatten_overlay(expression.replace_children(new_children))
    return results.get(id(expression), expression)
