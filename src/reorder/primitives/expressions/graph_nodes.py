"""The nodes of a program whose intermediate results occur once, however often they are used."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut, find_grid_cuts
from reorder.primitives.expressions import base_nodes
from reorder.primitives.expressions.base_nodes import Child, Reader, TypedNode, VariadicNode
from reorder.primitives.expressions.graph_evaluation import Demands, evaluate_steps, plan_demands
from reorder.protocol.grid import (
    Grid,
    Region,
    get_region_shape,
    get_relative_slices,
    split_region,
)


class Reference(TypedNode):
    """Inside a step of a Graph: step reference_index, or operand ~reference_index if that is negative."""

    reference_index: int
    file_chunks: Grid | None = None
    """Of an operand below patches. It is read as in a tree, without the chunks that the patches cover."""

    def has_file(self) -> bool:
        return self.file_chunks is not None

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return find_grid_cuts(self.file_chunks, region) if self.file_chunks else []

    def evaluate(self, region: Region, reader: Any) -> NDArray[Any]:
        read = reader.read_reference if self.file_chunks is None else reader.read_operand
        return read(self.reference_index, region)  # type: ignore[no-any-return]


class Graph(VariadicNode):
    """The value of the last of steps, which are expressions of literals, operands and earlier steps.

    The steps are not children, so a traversal takes the same time however many there are.
    """

    steps: tuple["base_nodes.Child", ...]
    cells: Grid
    """The file chunks of the largest operand, in the coordinates of the result."""
    term_count: int
    """Of the steps."""
    has_kernels: bool = False
    """A step is a Blockwise or a Scan. A cell then fits in a task, and a part of it may cost as much."""
    is_verified: bool = False
    """A step runs a user's function again."""

    def get_payloads(self) -> list[bytes]:
        nodes = list(self.steps)
        for node in nodes:
            nodes += node.get_children()
        return [data for node in nodes for data in node.get_payloads()]

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return find_grid_cuts(self.cells, region)

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        return self._list_operand_regions(plan_demands(self.steps, region))

    def get_continued_regions(self, region: Region) -> list[tuple[Child, Region]]:
        file_reads: list[tuple[int, Region]] = []
        regions = self._list_operand_regions(plan_demands(self.steps, region, file_reads))
        return regions + [(self.operands[~index], part) for index, part in file_reads]

    def _list_operand_regions(self, demands: Demands) -> list[tuple[Child, Region]]:
        indices = sorted([~index for index in demands if index < 0])
        return [(self.operands[index], demand.region) for index in indices for demand in demands[~index]]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        if not self.has_kernels or len(parts := split_region(self.cells, region)) == 1:
            return evaluate_steps(self.steps, self.operands, region, reader)
        result = np.empty(get_region_shape(region), self.dtype)
        for _, part in parts:
            result[get_relative_slices(part, region)] = evaluate_steps(
                self.steps, self.operands, part, reader
            )
        return result
