"""Evaluates a list of steps that read earlier steps. Overlapping regions of a step are computed once."""

from collections.abc import Sequence
from dataclasses import dataclass
from heapq import heappop, heappush
from typing import Any

from numpy.typing import NDArray

from reorder.primitives.expressions.join_nodes import Overlay
from reorder.primitives.regions import slice_array
from reorder.protocol.grid import (
    Region,
    contains_region,
    get_relative_slices,
    merge_regions,
)


@dataclass
class Demand:
    """A region of a step or of an operand that later steps read."""

    region: Region
    last_step: int
    values: NDArray[Any] | None = None


Demands = dict[int, list[Demand]]
"""By the index that a Reference has."""


def plan_demands(
    steps: Sequence[Any], region: Region, file_reads: list[tuple[int, Region]] | None = None
) -> Demands:
    """Return what evaluating region of the last of steps reads. Only the steps that it reads are visited.

    file_reads receives what the references with file_chunks read, and the result then omits them.
    """
    demands = {len(steps) - 1: [Demand(region, len(steps))]}
    pending = [1 - len(steps)]
    while pending:
        index = -heappop(pending)
        demands[index] = _merge_demands(demands[index], joins_neighbors=False)
        stack, reads = [(steps[index], demand.region) for demand in demands[index]], Demands()
        while stack:
            node, part = stack.pop()
            if (reference := getattr(node, "reference_index", None)) is None:
                skips_chunks = file_reads is not None and type(node) is Overlay
                stack += node.get_continued_regions(part) if skips_chunks else node.get_child_regions(part)
            elif file_reads is not None and node.file_chunks is not None:
                file_reads.append((reference, part))
            else:
                reads.setdefault(reference, []).append(Demand(part, index))
        # Joining the neighbors that different steps read would hold all of x for `total += x[i]`.
        for reference, items in reads.items():
            if reference >= 0 and reference not in demands:
                heappush(pending, -reference)
            demands.setdefault(reference, []).extend(_merge_demands(items, joins_neighbors=True))
    return {
        index: items if index >= 0 else _merge_demands(items, joins_neighbors=False)
        for index, items in demands.items()
    }


def _merge_demands(demands: list[Demand], joins_neighbors: bool) -> list[Demand]:
    """Return disjoint boxes that cover demands, in the order of decreasing last_step as demands are."""
    if len(demands) == 1:
        return demands
    labels = []
    for spans in zip(*[demand.region for demand in demands], strict=True):
        starts, end = {}, -1
        for start, stop in sorted(set(spans)):
            if start >= end + joins_neighbors:
                first = start
            starts[start], end = first, max(end, stop)
        labels.append([starts[start] for start, _ in spans])
    boxes: dict[tuple[int, ...], Demand] = {}
    for demand, *label in zip(demands, *labels, strict=True):
        box = boxes.setdefault(tuple(label), demand)
        box.region = merge_regions(box.region, demand.region)
    return list(boxes.values())


class _StepReader:
    """Takes the role of the Reader inside a step, whose only leaves are references and literals."""

    def __init__(self, demands: Demands, operands: Sequence[Any], reader: Any) -> None:
        self._demands, self._operands, self._reader = demands, operands, reader

    def read_operand(self, index: int, region: Region) -> NDArray[Any]:
        return self._operands[~index].evaluate(region, self._reader)  # type: ignore[no-any-return]

    def read_reference(self, index: int, region: Region) -> NDArray[Any]:
        demand = next(item for item in reversed(self._demands[index]) if contains_region(item.region, region))
        if demand.values is None:
            demand.values = self.read_operand(index, demand.region)
        return slice_array(demand.values, get_relative_slices(region, demand.region))


def evaluate_steps(
    steps: Sequence[Any], operands: Sequence[Any], region: Region, reader: Any
) -> NDArray[Any]:
    """Return region of the last of steps. A value is freed after the last step that reads it."""
    demands = plan_demands(steps, region, [])
    step_reader = _StepReader(demands, operands, reader)
    expirations: dict[int, list[int]] = {}
    for index, items in demands.items():
        for demand in items:
            expirations.setdefault(demand.last_step, []).append(index)
    for index in sorted([index for index in demands if index >= 0]):
        for demand in demands[index]:
            demand.values = steps[index].evaluate(demand.region, step_reader)
        for expired in expirations.get(index, ()):
            demands[expired].pop()  # The demands of an index are in the order of decreasing last_step.
    return step_reader.read_reference(len(steps) - 1, region)
