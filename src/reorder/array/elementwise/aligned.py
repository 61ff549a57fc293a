"""Recognizes the ufunc calls that can take the front end's shorter path, to which no policy applies."""

import pickle
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.lowering import MAX_SAFE_TILE_RUNS
from reorder.array.core.materialization import UNCHECKED_FRACTION
from reorder.driver.frontend.aligned import launch_aligned_map
from reorder.driver.launch import Register
from reorder.primitives.expressions import Literal
from reorder.primitives.payload import Payload
from reorder.protocol.version import encode_dtype

_SCALAR_DTYPE_CODES = {kind: encode_dtype(np.dtype(kind)) for kind in (int, float)}


@lru_cache(maxsize=256)
def _make_scalar(dtype_code: str, pickled: bytes) -> Literal:
    """The log of a loop then holds one object per scalar. The pickle tells -0.0 from 0.0."""
    return Literal((), dtype_code, Payload(pickled))


def try_aligned_launch(
    operation: str, function: Payload, values: Sequence[Any], dtype: np.dtype[Any], out: Any
) -> Array | None:
    """Launch the safe function if values are Python numbers and whole stored arrays with equal tiles."""
    first, operands = None, list[Register | Literal]()
    reads_out = out is None
    for value in values:
        if type(value) is Array:
            if first is None:
                first = value
            elif value.tiles != first.tiles or value.register.session is not first.register.session:
                return None
            if value.views:
                return None
            operands.append(value.register)
            if value is out:
                reads_out = value.dtype == dtype
        elif (dtype_code := _SCALAR_DTYPE_CODES.get(type(value))) is not None:
            operands.append(_make_scalar(dtype_code, pickle.dumps(value, 5)))
        else:
            return None
    if first is None or not reads_out or 0 in first.shape or dtype.kind not in "biufc":
        return None
    if sum(map(len, tiles := first.tiles)) > MAX_SAFE_TILE_RUNS:
        return None
    if first.size * dtype.itemsize > UNCHECKED_FRACTION * first.session.get_free_bytes():
        return None  # The policy can keep the result as an expression.
    target = None if out is None else out.register
    register = launch_aligned_map(
        first.session, operation, function, encode_dtype(dtype), operands, tiles, target
    )
    if register is None:
        return None
    if out is None:
        return Array(register, first.shape, dtype, tiles)
    return out  # type: ignore[no-any-return]
