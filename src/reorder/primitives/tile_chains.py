"""The kernel of fused launches: it calls their functions one after another on each tile."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from sys import getrefcount
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.kernel_results import store_values
from reorder.primitives.payload import Payload, copy_manifest, pack_importable
from reorder.primitives.reference_counts import LOCAL_REFERENCE_COUNT
from reorder.user_code.number_arguments import load_functions


@dataclass(frozen=True)
class TileChain:
    """Each function receives what it would read from a stored result: a read-only tile in C order."""

    functions: tuple[Callable[..., Any], ...]
    argument_index: int
    """Of the argument that the previous result replaces. It has the shape and the dtype of every result."""
    takes_context: bool
    exact_dtypes: bool
    is_stateless_adapter = True
    """As in user_code.purity."""

    def __call__(self, *arguments: Any) -> NDArray[Any]:
        items, index, ndarray = list(arguments), self.argument_index, np.ndarray
        tile: NDArray[Any] = items[index]
        shape, dtype = tile.shape, tile.dtype
        for function in self.functions:
            tile = function(*items)
            if type(tile) is not ndarray or tile.dtype is not dtype or tile.shape != shape:
                tile = self._convert_result(tile, arguments)
            elif (
                getrefcount(tile) > LOCAL_REFERENCE_COUNT
                or tile.base is not None
                or not tile.flags.c_contiguous
            ):
                tile = tile.copy()  # Memory that has another owner might be overwritten by the next call.
            tile.setflags(False)  # type: ignore[call-arg]  # The keyword would take three times as long.
            items[index] = tile
        return tile

    def _convert_result(self, result: Any, arguments: Sequence[Any]) -> NDArray[Any]:
        if result is None and self.takes_context:
            result = arguments[0].outputs[0]
        tile: NDArray[Any] = np.empty_like(arguments[self.argument_index], order="C")
        store_values(result, [tile], self.exact_dtypes)
        return tile


class _PickledChain:
    """Pickles as a call of _load_chain, so that the driver need not unpickle the functions."""

    def __init__(self, *arguments: Any) -> None:
        self._arguments = arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return _load_chain, self._arguments


def _load_chain(pickles: Sequence[bytes], indices: Sequence[int], *fields: Any) -> TileChain:
    functions = load_functions(pickles)
    return TileChain(tuple([functions[index] for index in indices]), *fields)


def pack_chain(
    kernels: Sequence[Payload], operand_index: int, takes_context: bool, exact_dtypes: bool
) -> Payload:
    """Return the kernel that runs kernels in order. The manifest of the first must describe them all."""
    pickles: dict[bytes, int] = {}
    indices = [pickles.setdefault(kernel.data, len(pickles)) for kernel in kernels]
    fields = operand_index + takes_context, takes_context, exact_dtypes
    return copy_manifest(kernels[0], pack_importable(_PickledChain(list(pickles), indices, *fields)))
