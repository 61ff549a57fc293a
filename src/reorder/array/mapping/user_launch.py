"""Launches a user's function once per tile, and learns its result dtypes from real tiles only."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple
from weakref import ref

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.blockwise import (
    get_output_tiles,
)
from reorder.array.core.file_stages import StagePlan, launch_stage
from reorder.array.core.lowering import Input, Tiled, create_array, find_session, load_input
from reorder.array.mapping.object_results import gather_tile_results, send_tile_results
from reorder.driver.frontend.faults import Fault
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions.leaf_nodes import Literal
from reorder.primitives.expressions.traversal import iterate_leaves, repack_objects
from reorder.primitives.kernel_results import DtypeMismatchError
from reorder.primitives.payload import Payload, add_libraries, pack_kernel, pack_object
from reorder.primitives.stage import Axes, Operand
from reorder.primitives.tiling import merge_runs
from reorder.primitives.time_casts import find_changed_times
from reorder.protocol.grid import Grid

Dtypes = tuple[np.dtype[Any], ...]

MAX_KNOWN_FUNCTIONS = 4096


class _KnownDtypes(NamedTuple):
    dtypes: Dtypes
    is_mixed: bool
    """Tiles differ in dtype, and are promoted."""
    last_fault: Callable[[], Fault | None]
    """A weak reference to the session's latest fault when dtypes were confirmed."""


_known_dtypes: dict[tuple[bytes, Dtypes], _KnownDtypes] = {}
"""Keyed by (digest of the kernel, input dtypes)."""


class UserCall(NamedTuple):
    operation: str
    kernel: Callable[..., Any]
    takes_context: bool
    side_effects: bool
    inputs: Sequence[Input]
    make_operands: Callable[[Sequence[Tiled]], Sequence[Operand]]
    tiles: Grid
    outputs: Sequence[tuple[tuple[int, ...], Axes]]
    """(shape, axes) of each result."""


def launch_user_function(call: UserCall, dtypes: Sequence[Any] | None) -> list[Array]:
    """Launch call. Without dtypes, predict them, and launch again if a tile returns others."""
    kernel = pack_kernel(call.kernel)
    if dtypes is not None:
        declared = tuple(map(np.dtype, dtypes))
        if all(dtype.itemsize for dtype in declared):
            return _launch_stage(call, kernel, declared, exact_dtypes=False, wait=False)
    session = find_session(call.inputs)
    last_fault = _get_last_fault(session)
    key = (kernel.get_digest(), tuple(value.dtype for value in call.inputs))
    known = _known_dtypes.get(key)
    predicted = known[0] if known else (_predict_dtype(key[1]),) * len(call.outputs)
    # The latest fault may be a late mismatch of this function, so after any fault its dtypes are in doubt.
    wait = (
        known is None or known.is_mixed or (last_fault is not None and known.last_fault() is not last_fault)
    )
    # Only the tiles of this launch are promoted, so that its dtypes do not depend on earlier launches.
    is_observed = is_mixed = False
    function = call.kernel
    while True:
        if is_mixed:
            call = call._replace(kernel=partial(_promote_results, function, predicted))
            kernel = pack_object(call.kernel)
        try:
            results = _launch_stage(call, kernel, predicted, exact_dtypes=True, wait=wait)
            break
        except DtypeMismatchError as error:
            if session.faults.has_error(error):
                raise  # Only the mismatch of an earlier, deferred launch is recorded as a fault.
            if call.side_effects:
                error.add_note("A function with side_effects=True is not run again: pass its result dtype.")
                raise
            observed = error.args[1]
        promoted = tuple(map(np.promote_types, predicted, observed)) if is_observed else observed
        if is_observed and is_mixed and promoted == predicted:
            raise TypeError(f"the function returned dtypes {observed} and {predicted}, which do not promote")
        predicted, is_mixed, is_observed, wait = promoted, is_observed, True, True
    if len(_known_dtypes) >= MAX_KNOWN_FUNCTIONS:
        _known_dtypes.clear()
    _known_dtypes[key] = _KnownDtypes(predicted, is_mixed, ref(last_fault) if last_fault else lambda: None)
    return results


def _get_last_fault(session: Session) -> Fault | None:
    return session.faults[-1] if session.faults else None


def _predict_dtype(input_dtypes: Dtypes) -> np.dtype[Any]:
    numeric = [dtype for dtype in input_dtypes if dtype.kind in "biufc"]
    return np.result_type(*numeric) if numeric else next(iter(input_dtypes), np.dtype(float))


def _promote_results(kernel: Callable[..., Any], dtypes: Dtypes, *arguments: Any) -> Any:
    result = kernel(*arguments)
    values = list(map(_promote_values, result if len(dtypes) > 1 else [result], dtypes))
    return values if len(dtypes) > 1 else values[0]


def _promote_values(result: Any, dtype: np.dtype[Any]) -> Any:
    values = np.asanyarray(result)
    promoted = values.astype(np.promote_types(values.dtype, dtype), copy=False)
    if values.dtype.kind in "mM" and find_changed_times(promoted, values).any():
        raise OverflowError(
            f"the function returned times of dtype {values.dtype} that {promoted.dtype}, the dtype of "
            "another tile, cannot represent"
        )
    return promoted


def _pack_objects(value: Input) -> list[Payload]:
    """Return the payloads of the Python objects in value, whose methods the function may call."""
    if not isinstance(value, Array):
        return [pack_object(value)]
    leaves = iterate_leaves(repack_objects(value.get_expression()))
    return [leaf.value for leaf in leaves if isinstance(leaf, Literal) and leaf.value.get_manifest()]


def _launch_stage(
    call: UserCall, kernel: Payload, dtypes: Dtypes, exact_dtypes: bool, wait: bool
) -> list[Array]:
    session = find_session(call.inputs)
    outputs = [
        OutputSpec(shape, dtype, axes) for (shape, axes), dtype in zip(call.outputs, dtypes, strict=True)
    ]
    output_tiles = [tuple(map(merge_runs, get_output_tiles(call.tiles, output))) for output in outputs]
    options: dict[str, Any] = {
        "per_tile": True,
        "takes_context": call.takes_context,
        "exact_dtypes": exact_dtypes,
    }
    # Python objects can travel to the nodes as literals, but cannot be stored there.
    returns_objects = any(dtype.hasobject for dtype in dtypes)
    if returns_objects:
        kernel = pack_object(
            partial(send_tile_results, call.kernel, dtypes, call.takes_context, exact_dtypes)
        )
    if object_inputs := [value for value in call.inputs if value.dtype.hasobject]:
        kernel = add_libraries(kernel, [item for value in object_inputs for item in _pack_objects(value)])

    def plan_stage(launch: Launch) -> StagePlan:
        operands = call.make_operands([load_input(launch, value) for value in call.inputs])
        return call.tiles, operands, outputs, output_tiles

    if returns_objects:
        arrays = gather_tile_results(session, call.operation, kernel, plan_stage, outputs, call.side_effects)
        with session.begin_launch(call.operation) as launch:
            return [
                create_array(launch, *load_input(launch, *item))
                for item in zip(arrays, output_tiles, strict=True)
            ]
    begin_launch = partial(
        session.begin_launch, call.operation, fallible=True, side_effects=call.side_effects, wait=wait
    )
    return launch_stage(begin_launch, plan_stage, kernel, **options)
