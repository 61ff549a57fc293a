"""Converts between Arrays and expressions: operands into a launch, and results out of it."""

from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache, partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.formulas import can_defer_functions, defer_functions
from reorder.array.core.graphs import fold_expression, should_fold
from reorder.array.core.kernel_graphs import fold_kernels
from reorder.array.core.reading import check_gather_size, evaluate_on_driver
from reorder.array.core.redistribution import can_store_tiles, get_policy, plan_blocks, store_tiles
from reorder.array.core.scratch_results import export_unfit_expression
from reorder.array.core.views import broadcast_expression
from reorder.driver.call_site import raises_on_floating_point
from reorder.driver.frontend.session import Session, get_session
from reorder.driver.launch import Launch
from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    Literal,
    Scan,
    Source,
    Stored,
    get_nbytes,
    has_source,
    is_map,
    iterate_nodes,
)
from reorder.primitives.masks import convert_unmasked
from reorder.primitives.payload import Payload, pack_importable, pack_object_array
from reorder.primitives.recomputation import discard_values
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, fit_tiles, make_single_tile
from reorder.protocol.grid import Grid
from reorder.protocol.version import encode_dtype

MAX_LITERAL_BYTES = 256 << 10
"""A larger NumPy operand is uploaded in blocks instead of being sent whole to every node."""

CONTIGUOUS_CHUNK_ELEMENTS = 1 << 16

MAX_SAFE_TILE_RUNS = 4096
"""Tiles only locate a fault. A stage that cannot fail omits them if they are this costly to describe."""

Input = Array | NDArray[Any]


class Tiled(NamedTuple):
    """An operand or an intermediate result inside a launch."""

    expression: Expression
    tiles: Grid

    @property
    def shape(self) -> tuple[int, ...]:
        return self.expression.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.expression.dtype


def find_session(values: Iterable[Any]) -> Session:
    """Return the session of the Arrays among values, or the current session if there is none."""
    session = None
    for value in values:
        if isinstance(value, Array):
            if session is None:
                session = value.session
            elif value.register.session is not session:
                raise ValueError("the operands belong to different clients")
    return session or get_session()


def convert_input(value: Any, dtype: Any = None) -> Input:
    """Return an Array unchanged and anything else as a NumPy array, without gathering."""
    if isinstance(value, Array):
        return value
    if isinstance(value, list | tuple) and contains_array(value):
        return np.stack([convert_input(item, dtype) for item in value])
    return convert_unmasked(value, dtype)


def contains_array(values: Sequence[Any]) -> bool:
    types = set(map(type, values))
    if any(issubclass(item_type, Array) for item_type in types):
        return True
    return bool(types & {list, tuple}) and any(
        contains_array(item) for item in values if type(item) in (list, tuple)
    )


def pack_kernel(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Payload:
    """Capture an importable function with leading and keyword arguments that are plain data."""
    return pack_importable(partial(function, *args, **kwargs) if args or kwargs else function)


pack_cached = lru_cache(maxsize=1024, typed=True)(pack_kernel)
"""pack_kernel for hashable arguments."""


def make_literal(values: NDArray[Any] | np.generic) -> Literal:
    """Capture values by value, whatever their size."""
    pack = pack_object_array if values.dtype.hasobject else pack_importable
    return Literal(values.shape, encode_dtype(values.dtype), pack(np.asarray(values, order="C")))


def load_input(launch: Launch, value: Input, tiles: Grid | None = None) -> Tiled:
    """Return the expression of an Array or NumPy array. tiles applies to a NumPy array only."""
    if isinstance(value, Array):
        return Tiled(value.get_expression(), value.tiles)
    if value.nbytes <= MAX_LITERAL_BYTES or value.dtype.hasobject:
        return Tiled(make_literal(value), tiles or make_single_tile(value.shape))
    tiles = tiles or normalize_chunks("auto", value.shape, value.dtype)
    return Tiled(_upload_values(launch, value, tiles), tiles)


def _upload_values(launch: Launch, value: NDArray[Any], tiles: Grid) -> Expression:
    if 0 in value.strides and not get_policy(launch).should_store_result(value.nbytes):
        distinct = value[tuple([slice(None if stride else 1) for stride in value.strides])]
        if distinct.size < value.size:  # As xarray's weights are, value is broadcast to the shape of a file.
            return broadcast_expression(load_input(launch, distinct).expression, value.shape)
    return launch.upload(value, tiles)


def create_array(launch: Launch, expression: Expression, tiles: Grid) -> Array:
    """Return an Array that holds expression, unevaluated. It is usable once the launch has returned."""
    if type(expression) is Source and expression.chunks is None:
        # One large tile is usually a contiguous variable, of which any row can be read on its own.
        chunks = tiles if count_tiles(tiles) > 1 else fit_tiles(expression.shape, CONTIGUOUS_CHUNK_ELEMENTS)
        expression = replace(expression, chunks=chunks)
    elif type(expression) in (Blockwise, Scan):
        expression = fold_kernels(launch.session.cluster_shape, expression) or expression
    return Array(launch.create_register(expression, tiles), expression.shape, expression.dtype, tiles)


def create_snapshot(array: Array) -> Array:
    """Return a copy of array for a read in several parts. Unlike np.copy, this never evaluates anything."""
    with array.session.begin_launch("copy") as launch:
        register = launch.create_register(array.get_expression(), array.tiles)
    return Array(register, array.shape, array.dtype, array.tiles)


def evaluate_array(launch: Launch, expression: Expression, tiles: Grid) -> Array:
    """Return an Array that holds the stored value of expression, or expression if that would be refused."""
    result = keep_unstored(launch, expression, tiles) or store_expression(launch, expression, tiles)
    return create_array(launch, result, tiles)


def keep_unstored(launch: Launch, expression: Expression, tiles: Grid) -> Expression | None:
    """If the value of expression does not fit, return a form of it that is streamed like a file."""
    if has_source(expression) or expression.dtype.hasobject or launch.fallible:
        return None
    if can_store_tiles(launch, expression, tiles) or not can_defer_functions(expression):
        return None
    return make_streamed(defer_functions(expression, launch.origin), tiles)


def make_streamed(formula: Expression, tiles: Grid) -> Expression:
    """Return a form of formula that the policy treats like a file, so that its results stay expressions."""
    return formula if has_source(formula) else replace(fold_expression(formula), cells=tiles)


def check_unstored(launch: Launch, expression: Expression, tiles: Grid) -> Expression | None:
    """If built-in functions that can fail do not fit, have launch run them, and return a silent formula."""
    if not (launch.fallible or not can_defer_functions(expression)) or get_policy(launch).can_store(
        get_nbytes(expression)
    ):
        return None
    maps = filter(is_map, iterate_nodes(expression))
    if expression.dtype.hasobject or any(node.instructions[0].function.get_manifest() for node in maps):
        return None
    with np.errstate(all="ignore"):
        formula = compact_expression(launch, expression)
    if get_policy(launch).is_oversized(formula):
        return None
    operands = [Operand(expression, make_identity_axes(len(tiles)))]
    launch.add_stage(launch.plan_loop(tiles, operands), pack_cached(discard_values), operands, ())
    launch.regrouped_stage = launch.stages[-1]
    return make_streamed(formula, tiles)


def store_expression(launch: Launch, expression: Expression, tiles: Grid, **partial_write: Any) -> Expression:
    """Evaluate expression on the nodes, or in the driver if its elements are Python objects."""
    if expression.dtype.hasobject:
        check_gather_size(launch.session, expression.shape, expression.dtype)  # type: ignore[arg-type]
        return make_literal(evaluate_on_driver(expression))
    if sum(map(len, tiles)) > MAX_SAFE_TILE_RUNS and not (
        launch.fallible or has_source(expression) or raises_on_floating_point()
    ):
        tiles = plan_blocks(launch, expression, tiles)[1]
    if type(partial_write.get("base")) is Stored:
        return launch.evaluate(expression, tiles, **partial_write)
    return export_unfit_expression(launch, expression, tiles) or store_tiles(launch, expression, tiles)


def make_array(launch: Launch, expression: Expression, tiles: Grid, is_stored: bool) -> Array:
    return (evaluate_array if is_stored else create_array)(launch, expression, tiles)


def copy_expression(launch: Launch, expression: Expression, tiles: Grid) -> Array:
    """Return an Array that holds expression, which only moves elements. It is evaluated if that pays."""
    return make_array(launch, expression, tiles, get_policy(launch).should_store_copy(expression))


def defer_expression(launch: Launch, expression: Expression) -> Expression | None:
    """Return the form of expression that later launches may evaluate, or None if this one has to."""
    if launch.fallible or not can_defer_functions(expression):
        return None
    deferred = compact_expression(launch, expression)
    return None if get_policy(launch).is_oversized(deferred) else deferred


def compact_expression(launch: Launch, expression: Expression) -> Expression:
    """Return expression with formulas for its functions, and as a graph if it has grown large."""
    deferred = defer_functions(expression, launch.origin)
    if graph := fold_kernels(launch.session.cluster_shape, deferred):
        return graph
    if should_fold(deferred, get_policy(launch).can_keep(deferred)) and has_source(deferred):
        return fold_expression(deferred)
    return deferred


def upload_array(session: Session, operation: str, values: NDArray[Any], tiles: Grid | None = None) -> Array:
    """Return an Array that holds a copy of values, in one launch."""
    if tiles is None:
        tiles = normalize_chunks("auto", values.shape, values.dtype)
    with session.begin_launch(operation) as launch:
        is_small = values.nbytes <= MAX_LITERAL_BYTES and not values.dtype.hasobject
        expression = (
            _upload_values(launch, values, tiles)
            if is_small
            else load_input(launch, values, tiles).expression
        )
        return create_array(launch, expression, tiles)


def call_on_driver(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """Gather the Array arguments, call function, and return its results as Arrays.

    This is how operations on Python objects run, since the nodes cannot store those.
    """
    arrays: list[Array] = []

    def gather(value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(gather, value))
        if not isinstance(value, Array):
            return value
        arrays.append(value)
        return value.compute()

    def upload(value: Any) -> Array:
        values = np.asarray(value)
        tiles = next((array.tiles for array in arrays if array.shape == values.shape), None)
        return upload_array(find_session(arrays), getattr(function, "__name__", "function"), values, tiles)

    result = function(*gather(args), **{name: gather(value) for name, value in kwargs.items()})
    return tuple(map(upload, result)) if type(result) is tuple else upload(result)
