"""Replaces the value of an array, and thereby part of the register that it is a view of."""

from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from itertools import chain
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import can_admit_stages
from reorder.array.core.lowering import (
    Input,
    check_unstored,
    compact_expression,
    convert_input,
    defer_expression,
    find_session,
    keep_unstored,
    load_input,
    make_streamed,
    pack_cached,
    store_expression,
)
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.patch_packing import pack_patches
from reorder.array.core.redistribution import can_store_tiles, get_policy
from reorder.array.core.safety import is_safe_cast
from reorder.array.core.scratch_results import export_unfit_expression
from reorder.array.core.views import (
    ComponentView,
    Shape,
    StridedView,
    ViewStep,
    apply_view,
    broadcast_expression,
    reshape_expression,
)
from reorder.driver.launch import Launch
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import (
    Expression,
    Overlay,
    Source,
    Stored,
    get_nbytes,
    get_node_types,
    has_source,
    iterate_leaves,
    iterate_nodes,
    make_map,
)
from reorder.primitives.remote import has_missing_source
from reorder.protocol.grid import Grid, Region, find_chunk_range, get_bounds
from reorder.protocol.version import encode_dtype

_prefers_patches = ContextVar("prefers_patches", default=False)


class Patch(NamedTuple):
    """Element i of value replaces the element at starts + i * steps."""

    value: Expression
    starts: tuple[int, ...]
    steps: tuple[int, ...]


@contextmanager
def prefer_patches() -> Iterator[None]:
    """Make a partial write to a stored array store only the assigned elements, as for a file-backed one."""
    token = _prefers_patches.set(True)
    try:
        yield
    finally:
        _prefers_patches.reset(token)


def should_keep_patches(base: Expression) -> bool:
    """Return whether a partial write leaves base unchanged, and overlays it with a patch."""
    return _prefers_patches.get() or has_source(base)


def can_store_write(launch: Launch, base: Expression, region: Region) -> bool:
    """Return whether the blocks fit that a write to region of base replaces."""
    nbytes = _count_block_bytes(base, region) if type(base) is Stored else get_nbytes(base)
    return get_policy(launch).can_store_derived(nbytes, [base])


def merge_patches(array: Array) -> None:
    """Store the result of writes under prefer_patches, if its changed blocks fit. No value changes."""
    value = array.register.get_value()
    if type(expression := value.expression) is Stored or has_source(expression):
        return
    nbytes, partial_write = get_nbytes(expression), {}
    if type(expression) is Overlay and type(base := expression.operands[0]) is Stored:
        shapes = np.array([patch.shape for patch in expression.operands[1:]])
        starts, steps = (
            np.reshape(expression.starts, shapes.shape),
            np.reshape(expression.steps, shapes.shape),
        )
        stops = starts + steps * (shapes - 1) + 1
        region = tuple(zip(starts.min(0).tolist(), stops.max(0).tolist(), strict=True))
        nbytes, partial_write = _count_block_bytes(base, region), {"written_region": region, "base": base}
    if MaterializationPolicy(array.session).can_store(nbytes):
        with array.session.begin_launch("setitem") as launch:
            merged = store_expression(launch, expression, value.tiles, **partial_write)
            launch.assign(array.register, merged, is_write=True)


def _count_block_bytes(stored: Stored, region: Region) -> int:
    """Return the size of the blocks of stored that intersect region."""
    element_count = 1
    for runs, (start, stop) in zip(stored.version.blocks, region, strict=True):
        first, end = find_chunk_range(bounds := get_bounds(runs), start, stop)
        element_count *= bounds[end] - bounds[first]
    return element_count * stored.dtype.itemsize


def check_writeable(target: Any) -> None:
    """Raise unless target can be written, and prepare it for that. Call this before reading its register."""
    if not isinstance(target, Array):
        raise TypeError(
            f"the result of a distributed operation cannot be written to a {type(target).__name__}; "
            "convert the destination with reorder.asarray, or call .compute() on the operands"
        )
    if not target.writeable:
        raise ValueError("assignment destination is read-only")
    target.unshare_register()


def cast_expression(expression: Expression, dtype: np.dtype[Any]) -> Expression:
    if expression.dtype == dtype:
        return expression
    return make_map(expression.shape, encode_dtype(dtype), (expression,), pack_cached(np.asarray))


def convert_value(value: Any, dtype: np.dtype[Any]) -> Input:
    """Return the right side of an assignment. Anything that the driver holds is cast to dtype here."""
    if isinstance(value, Array):
        return value.compute().astype(dtype) if value.dtype.hasobject else value
    if isinstance(value, np.generic):
        (values := np.empty((), dtype))[()] = value
        return values
    return convert_input(value, dtype)


def begin_write(target: Array, value: Input, *indices: Input, fallible: bool = False) -> Launch:
    fallible = fallible or not is_safe_cast(value.dtype, target.dtype)
    return find_session((target, value, *indices)).begin_launch("setitem", fallible=fallible)


def load_value(launch: Launch, value: Input, shape: Shape, dtype: np.dtype[Any]) -> Expression:
    """Return the right side of an assignment, cast to dtype and broadcast to shape."""
    expression = load_input(launch, value).expression
    extra_ndim = value.ndim - len(shape)
    if extra_ndim > 0 and set(value.shape[:extra_ndim]) == {1}:
        expression = reshape_expression(expression, value.shape[extra_ndim:])
    return broadcast_expression(cast_expression(expression, dtype), shape)


def write_expression(launch: Launch, target: Array, value: Expression, region: Region | None = None) -> None:
    """Make value, which has the shape and dtype of target, its value. value may read target.

    If value equals target outside region, the blocks there can be shared.
    """
    if not target.size:
        return
    current, policy = target.register.get_value().expression, get_policy(launch)
    is_partial = target.size < prod(target.register_shape)
    if is_partial and should_keep_patches(current):
        write_deferred(launch, target, prepare_patch(launch, target, value, target.tiles))
    elif (
        not is_partial
        and policy.can_defer_assignment(current, value)
        and (deferred := defer_expression(launch, value))
        and not policy.should_store_copy(deferred)
    ):
        write_deferred(launch, target, deferred)
    elif stored := _store_if_fitting(launch, target, *_assign_view(target, value, region)):
        launch.assign(target.register, stored, is_write=True)
    elif is_partial:
        write_deferred(launch, target, prepare_patch(launch, target, value, target.tiles))
    else:
        _overwrite_unfit_array(launch, target, _assign_view(target, value, None)[0])


def write_patches(launch: Launch, target: Array, patches: Sequence[Patch]) -> None:
    """Assign patches, which come from prepare_patch, to target."""
    write_deferred(launch, target, _add_patches(target.get_expression(), patches))


def write_deferred(launch: Launch, target: Array, value: Expression) -> None:
    """Make value, in which nothing can fail, the value of target. It is stored only if it is oversized."""
    result = pack_patches(launch, _assign_view(target, value, None)[0])
    result, policy = compact_expression(launch, result), get_policy(launch)
    if policy.is_oversized(result):
        tiles = target.register.get_value().tiles
        is_stored = has_source(result) or policy.can_store(get_nbytes(result))
        result = _store_whole_array(launch, result, tiles) if is_stored else make_streamed(result, tiles)
    launch.assign(target.register, result, is_write=True)


def _store_if_fitting(
    launch: Launch, target: Array, result: Expression, region: Region | None
) -> Expression | None:
    """Return result, the new value of the register of target, as a stored array, unless that is refused."""
    current = target.register.get_value()
    if type(result) is Stored and not target.views:
        return result
    can_share_blocks = region is not None and type(current.expression) is Stored
    if not (can_share_blocks or result.dtype.hasobject or can_store_tiles(launch, result, current.tiles)):
        return None
    stored = store_expression(launch, result, current.tiles, written_region=region, base=current.expression)
    if (
        can_share_blocks
        and type(stored) is Stored
        and not (
            can_admit_stages(launch, [stored])
            and get_policy(launch).can_store_derived(launch.stages[-1].get_allocated_bytes(), [result])
        )
    ):
        launch.stages.pop()
        return None
    return stored


def _overwrite_unfit_array(launch: Launch, target: Array, result: Expression) -> None:
    """Make result, which cannot be stored, the value of the register of target.

    Scratch comes before an expression that reads a source, which the array may not have depended on.
    """
    tiles = target.register.get_value().tiles
    value = keep_unstored(launch, result, tiles) or export_unfit_expression(launch, result, tiles)
    if value is None and not has_missing_source(result):
        value = defer_expression(launch, result) or check_unstored(launch, result, tiles)
    launch.assign(target.register, value or _store_whole_array(launch, result, tiles), is_write=True)


def _store_whole_array(launch: Launch, result: Expression, tiles: Grid) -> Expression:
    if has_missing_source(result):
        launch.refusal_reason = (
            "The assignment stores the whole array, because a later client could not open its source. "
            "Use np.where, assign to a selection that fits, or copy the array to a store with a path or a URL"
        )
    return store_expression(launch, result, tiles)


def reads_user_file(expression: Expression) -> bool:
    return any(type(node) is Source and not node.scratch_name for node in iterate_nodes(expression))


def _has_only_stored_data(expression: Expression) -> bool:
    """Return whether expression reads the nodes or scratch, and no file. It may be streamed like one."""
    return not get_node_types(expression).isdisjoint((Stored, Source)) and not reads_user_file(expression)


def _adds_file_to_stored_data(current: Expression, patch: Expression) -> bool:
    """Return whether current has a stored operand of its own size, and patch reads a further file."""

    def collect_files(expression: Expression) -> set[bytes]:
        leaves = iterate_leaves(expression)
        return {leaf.source.data for leaf in leaves if type(leaf) is Source and not leaf.scratch_name}

    return any(
        type(leaf) is Stored and prod(leaf.shape) >= prod(current.shape) for leaf in iterate_leaves(current)
    ) and not collect_files(patch) <= collect_files(current)


def prepare_patch(launch: Launch, target: Array, patch: Expression, tiles: Grid) -> Expression:
    """Return the form in which target keeps patch. Whatever can fail in it runs in launch."""
    policy, nbytes, current = get_policy(launch), get_nbytes(patch), target.register.get_value().expression
    # A write to a stored array raises the read errors of its value.
    must_read_source = has_source(patch) and (
        _prefers_patches.get()
        or (
            (not has_source(current) or reads_user_file(patch))
            and policy.should_store_result(nbytes)
            and (_has_only_stored_data(current) or _adds_file_to_stored_data(current, patch))
        )
    )
    deferred = None if must_read_source else defer_expression(launch, patch)
    if deferred is not None and not (policy.should_store_patch(deferred) and policy.can_store(nbytes)):
        return deferred
    if type(patch) is Stored:
        return patch
    return (
        export_unfit_expression(launch, patch, tiles)
        or check_unstored(launch, patch, tiles)
        or store_expression(launch, patch, tiles)
    )


def _add_patches(base: Expression, patches: Sequence[Patch]) -> Overlay:
    """Return base with patches assigned. A patch replaces an earlier one of the same elements."""
    if type(base) is Overlay:
        ndim, (original, *values) = len(base.shape), base.operands
        spans = (slice(index * ndim, (index + 1) * ndim) for index in range(len(values)))
        earlier = [
            Patch(value, base.starts[span], base.steps[span])
            for value, span in zip(values, spans, strict=True)
        ]
        base, patches = original, [*earlier, *patches]
    last_writes = {(patch.value.shape, patch.starts, patch.steps): patch for patch in patches}
    operands, starts, steps = zip(
        *[patch for patch in patches if last_writes[patch.value.shape, patch.starts, patch.steps] is patch],
        strict=True,
    )
    return Overlay(
        base.shape, encode_dtype(base.dtype), (base, *operands), tuple(chain(*starts)), tuple(chain(*steps))
    )


def _assign_view(target: Array, value: Expression, region: Region | None) -> tuple[Expression, Region | None]:
    """Return the value of the register after target is assigned, and a region with the changes if known."""
    bases = [target.register.get_value().expression]
    for view in target.views[:-1]:
        bases.append(apply_view(bases[-1], view))
    for view, base in zip(target.views[::-1], bases[::-1], strict=False):
        value, region = _invert_view(view, base, value)
    return value, region


def _invert_view(view: ViewStep, base: Expression, value: Expression) -> tuple[Expression, Region | None]:
    """Return base with the elements of view replaced by value, and a region that contains them if known."""
    if type(view) is ComponentView:
        function = pack_cached(_replace_component, view.is_imaginary)
        return make_map(base.shape, encode_dtype(base.dtype), (base, value), function), None
    if type(view) is not StridedView:
        return reshape_expression(value, base.shape), None
    # In a writeable view, each axis longer than 1 advances exactly one axis of base, and no two the same.
    starts, strides, counts = list(view.offsets), [1] * len(base.shape), [1] * len(base.shape)
    value_offsets = [0] * len(view.shape)
    value_steps = [[0] * len(view.shape) for _ in base.shape]
    for axis, (length, row) in enumerate(zip(view.shape, view.steps, strict=True)):
        for base_axis, step in enumerate(row):
            if step and length > 1:
                strides[base_axis], counts[base_axis] = abs(step), length
                value_steps[base_axis][axis] = 1 if step > 0 else -1
                if step < 0:
                    starts[base_axis] += step * (length - 1)
                    value_offsets[axis] = length - 1
    value = apply_view(
        value, StridedView(tuple(counts), tuple(value_offsets), tuple(map(tuple, value_steps)))
    )
    if value.shape == base.shape:
        return value, None
    region = tuple(
        (start, start + stride * (count - 1) + 1)
        for start, stride, count in zip(starts, strides, counts, strict=True)
    )
    return _add_patches(base, [Patch(value, tuple(starts), tuple(strides))]), region


def _replace_component(is_imaginary: bool, values: NDArray[Any], component: NDArray[Any]) -> NDArray[Any]:
    result = np.array(values)
    (result.imag if is_imaginary else result.real)[...] = component
    return result
