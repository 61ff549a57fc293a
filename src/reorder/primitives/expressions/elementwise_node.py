"""The node that applies elementwise functions."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import starmap
from math import prod
from typing import Any, TypeGuard

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut
from reorder.primitives.expressions.base_nodes import Child, Reader, VariadicNode
from reorder.primitives.expressions.blending import select_values
from reorder.primitives.expressions.instructions import (
    ErrorState,
    Instruction,
    run_instructions,
)
from reorder.primitives.expressions.kernel_nodes import Blockwise, Scan
from reorder.primitives.expressions.leaf_nodes import Literal, Source, Stored
from reorder.primitives.expressions.selection_nodes import Reshape, Strided, Take
from reorder.primitives.payload import Payload
from reorder.primitives.regions import (
    get_broadcast_region,
    slice_array,
)
from reorder.primitives.strips import CALL_STRIP_ELEMENTS, MAX_TEMPORARY_ELEMENTS, iterate_strips
from reorder.protocol.grid import (
    Region,
    get_region_shape,
    split_region,
)

MAP_STRIP_ELEMENTS = 1 << 17
"""Evaluating the operands of a strip costs as much as a ufunc on about a fifth of this size."""


class Elementwise(VariadicNode, tag="Formula"):
    """A program of elementwise functions of operands, which broadcast against shape.

    Its value is that of the last instruction. It holds each operand and each common subexpression once.
    """

    instructions: tuple[Instruction, ...]
    is_deferred: bool = True
    """Nothing in it can fail, and each instruction warns for its own line: it is a formula. Otherwise it is a
    map: one instruction, whose errors and warnings belong to the launch that evaluates it."""
    error_state: ErrorState | None = None
    """Of a map that is fused into a stage with another error state."""

    def get_payloads(self) -> list[bytes]:
        return [instruction.function.data for instruction in self.instructions]

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return [
            (axis + len(region) - len(part), index)
            for child, part in self.get_child_regions(region)
            for axis, index in child.find_chunk_cuts(part)
        ]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        return [(child, get_broadcast_region(child.shape, self.shape, region)) for child in self.operands]

    def evaluate(self, region: Region, reader: Reader, out: NDArray[Any] | None = None) -> NDArray[Any]:
        """The result may be out."""
        if out is None and self.is_deferred and self._has_strips(region, False):
            self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
            return out
        if self.error_state is None:
            return self._compute_values(region, reader, out)
        divide, over, under, invalid = self.error_state
        with np.errstate(divide=divide, over=over, under=under, invalid=invalid):
            return self._compute_values(region, reader, out)

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        for _ in self.evaluate_strips(region, reader, out, False):
            pass

    def evaluate_strips(
        self, region: Region, reader: Reader, out: NDArray[Any], prefers_strips: bool
    ) -> Iterator[NDArray[Any]]:
        """Fill out, and yield its parts in C order. prefers_strips also splits a map of single blocks."""
        has_strips = self._has_strips(region, prefers_strips)
        for strip, slices in _split_strips(region) if has_strips else [(region, ())]:
            target = slice_array(out, slices)
            result = self.evaluate(strip, reader, target)
            if result is not target:
                target[...] = result
            yield target

    def _has_strips(self, region: Region, prefers_strips: bool) -> bool:
        if (size := prod(get_region_shape(region))) <= MAP_STRIP_ELEMENTS:
            return False
        if self.is_deferred:  # It has strips of its own, so only its operands can be large temporaries.
            return (
                size > MAX_TEMPORARY_ELEMENTS
                and self._reads_only_blocks()
                and (not self._reads_single_blocks(region))
            )
        return _has_temporaries(self, size) or (prefers_strips and self._reads_single_blocks(region))

    def _reads_only_blocks(self) -> bool:
        """Return whether each operand is a literal, a version, or rows of a version."""
        bases = [child.base if type(child) is Take and not child.axis else child for child in self.operands]
        return all(type(node) in (Stored, Literal) for node in bases)

    def _reads_single_blocks(self, region: Region) -> bool:
        return all(
            type(child) is Literal
            or (type(child) is Stored and len(split_region(child.version.blocks, part)) == 1)
            for child, part in self.get_child_regions(region)
        )

    def _compute_values(self, region: Region, reader: Reader, out: NDArray[Any] | None) -> NDArray[Any]:
        arguments = [
            child.value.load() if type(child) is Literal and not child.shape else child.evaluate(part, reader)
            for child, part in self.get_child_regions(region)
        ]
        if self.is_deferred:
            out = np.empty(get_region_shape(region), self.dtype) if out is None else out
            run_instructions(self.instructions, arguments, out)
            return out
        function = self.instructions[0].function.load()
        if out is not None and isinstance(function, np.ufunc):
            function(*arguments, out=out, casting="unsafe")
            return out
        shape = get_region_shape(region)
        if function is np.where and prod(shape) <= CALL_STRIP_ELEMENTS:  # A blend has temporaries.
            function = select_values
        result = np.asarray(function(*arguments)).astype(self.dtype, copy=False)
        return result if result.shape == shape else np.broadcast_to(result, shape)


def make_map(
    shape: tuple[int, ...], dtype_code: str, operands: tuple[Child, ...], function: Payload
) -> Elementwise:
    """Return function(*operands), cast to the dtype, for the launch that will evaluate it."""
    instruction = Instruction(function, tuple(range(-1, ~len(operands), -1)), dtype_code, True, 0, "", 0)
    return Elementwise(shape, dtype_code, operands, (instruction,), False)


def is_map(node: Child) -> TypeGuard[Elementwise]:
    return type(node) is Elementwise and not node.is_deferred


def is_formula(node: Child) -> TypeGuard[Elementwise]:
    return type(node) is Elementwise and node.is_deferred


def _has_temporaries(expression: Elementwise, size: int) -> bool:
    """Return whether size elements of expression, a map, would need temporaries that strips avoid."""
    nodes = list(expression.operands)
    for node in nodes:
        if type(node) in (Source, Blockwise, Scan):
            return False
        nodes += node.get_children()
    if size > MAX_TEMPORARY_ELEMENTS and all(type(node) in (Stored, Literal, Strided) for node in nodes):
        return not isinstance(expression.instructions[0].function.load(), np.ufunc)  # It has no out=.
    return any(
        is_map(child) or type(child) is Take or (type(child) is Reshape and type(child.base) is Strided)
        for child in expression.operands
    )


@lru_cache(maxsize=256)
def _split_strips(region: Region) -> list[tuple[Region, tuple[slice, ...]]]:
    """Return the region and the slices of each strip."""
    return [
        (
            tuple(
                [
                    (span[part].start, span[part].stop)
                    for span, part in zip(starmap(range, region), strip, strict=True)
                ]
            ),
            strip,
        )
        for strip in iterate_strips(get_region_shape(region), MAP_STRIP_ELEMENTS)
    ]
