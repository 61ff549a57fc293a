"""Folds a long chain of operations on a file into a Graph, in which each intermediate result occurs once.

As a tree, the expression of a line holds a copy of the previous line for each use of it, so a stencil grows
exponentially, and each line traverses all lines before it. See journal/decisions/lazy-results.md.
"""

from collections.abc import Hashable
from enum import Enum, auto
from operator import is_not

from msgspec.structs import replace

from reorder.primitives.expressions import (
    Blockwise,
    Concatenate,
    Expression,
    Gather,
    Graph,
    Literal,
    Overlay,
    Reference,
    Reshape,
    Scan,
    Strided,
    Take,
    get_read_grid,
    get_structure_key,
    is_formula,
    is_rechunk,
    measure_expression,
)
from reorder.primitives.recomputation import is_recomputed
from reorder.protocol.version import encode_dtype

MAX_TREE_INSTRUCTIONS = 48
MAX_TREE_DEPTH = 12

MAX_INNER_JOIN_OPERANDS = 4
"""A wider concatenation, such as that of the files of an archive, becomes one operand."""

_STEP_TYPES = (Strided, Reshape, Take, Gather, Overlay)
"""These read about as much as they return. A kernel with a whole axis does not, so it stays apart."""


def belongs_to_step(node: Expression) -> bool:
    if type(node) is Concatenate:
        return len(node.operands) <= MAX_INNER_JOIN_OPERANDS
    return type(node) in _STEP_TYPES or is_formula(node)


def is_foldable_kernel(node: Expression) -> bool:
    """A rechunk stays an operand, where the cache can replace it."""
    return type(node) in (Blockwise, Scan) and not is_rechunk(node)


def should_fold(expression: Expression, can_store: bool) -> bool:
    """Return whether expression repeats a Graph, or is large and cannot be stored instead."""
    instruction_count = graph_count = depth = 0
    level = [expression]
    while level:
        instruction_count += sum([len(node.instructions) for node in level if is_formula(node)])
        instruction_count += sum([len(node.operands) for node in level if type(node) is Overlay])
        graph_count += sum([type(node) is Graph for node in level])
        level = [child for node in level if belongs_to_step(node) for child in node.get_children()]
        depth += 1
    return graph_count > 1 or (
        not can_store and (instruction_count > MAX_TREE_INSTRUCTIONS or depth > MAX_TREE_DEPTH)
    )


class KernelFolding(Enum):
    """Which kernels become steps. The others are operands, which a pass can buffer."""

    NONE = auto()
    OUTERMOST = auto()
    """Those that are not below another kernel or inside a Graph."""
    ALL = auto()


def fold_expression(expression: Expression, folding: KernelFolding = KernelFolding.NONE) -> Graph:
    """Return a Graph with the steps of the graphs in expression, and the rest of expression as a new step.

    If it has kernels, the caller must plan its cells.
    """
    graphs, stack, joins_kernels = [], [expression], folding is KernelFolding.ALL
    while stack:
        if type(node := stack.pop()) is Graph:
            graphs += [node] if joins_kernels or not node.has_kernels else []
        elif belongs_to_step(node) or (joins_kernels and is_foldable_kernel(node)):
            stack += node.get_children()
    inner_graphs = {item for graph in set(graphs) for item in graph.operands if type(item) is Graph}
    graphs = [graph for graph in graphs if graph not in inner_graphs]
    builder = _GraphBuilder(max(graphs, key=lambda graph: len(graph.steps), default=None), folding)
    builder.append_step(builder.convert_node(expression))
    return Graph(
        expression.shape,
        encode_dtype(expression.dtype),
        tuple(builder.operands),
        tuple(builder.steps),
        get_read_grid(expression),
        builder.term_count,
        builder.has_kernels,
        builder.is_verified,
    )


class _GraphBuilder:
    """Extends a graph. Its steps and operands keep their indices, so they are shared and not copied."""

    def __init__(self, base: Graph | None, folding: KernelFolding) -> None:
        self.operands = list(base.operands) if base else []
        self.steps = list(base.steps) if base else []
        self.term_count = base.term_count if base else 0
        self.has_kernels = base is not None and base.has_kernels
        self.is_verified = base is not None and base.is_verified
        self._folding = folding
        self._kernel_indices: dict[Expression, int] = {}
        self._operand_indices: dict[Hashable, int] = {}
        self._graph_indices = {base: len(self.steps) - 1} if base else {}

    def append_step(self, step: Expression) -> int:
        self.steps.append(step)
        self.has_kernels |= type(step) in (Blockwise, Scan)
        self.is_verified |= is_recomputed(step)
        self.term_count += measure_expression(step).term_count
        return len(self.steps) - 1

    def convert_node(self, node: Expression, is_below_kernel: bool = False) -> Expression:
        """Return node with a Reference for each graph and for each operand."""
        if type(node) is Literal:
            return node
        if belongs_to_step(node):
            return node.replace_children(
                tuple([self.convert_node(child, is_below_kernel) for child in node.get_children()])
            )
        joins_kernels = self._folding is KernelFolding.ALL
        is_outermost = self._folding is KernelFolding.OUTERMOST and not is_below_kernel
        if type(node) is Graph and (joins_kernels or not node.has_kernels) and node not in self.operands:
            index = self._add_graph(node)
        elif (
            isinstance(node, Blockwise | Scan)
            and is_foldable_kernel(node)
            and (joins_kernels or is_outermost)
            and node not in self.operands
        ):
            index = self._add_kernel(node)
        else:
            index = self._add_operand(node)
        return Reference(node.shape, encode_dtype(node.dtype), index)

    def _add_kernel(self, node: Blockwise | Scan) -> int:
        if node not in self._kernel_indices:
            step = node
            if type(node) is Scan:  # Its cells will span the axis, so that it needs no stored carries.
                rule = replace(node.rule, segments=((node.shape[node.rule.axis], 1),))
                step = replace(node, operands=node.operands[:1], rule=rule)
            operands = tuple([self.convert_node(child, is_below_kernel=True) for child in step.operands])
            self._kernel_indices[node] = self.append_step(step.replace_children(operands))
        return self._kernel_indices[node]

    def _add_operand(self, operand: Expression) -> int:
        if operand in self.operands:
            return ~self.operands.index(operand)
        index = self._operand_indices.setdefault(get_structure_key(operand), len(self.operands))
        if index == len(self.operands):
            self.operands.append(operand)
        return ~index

    def _add_graph(self, graph: Graph) -> int:
        """Append the steps of graph that are new, and return the index of its last."""
        if graph in self._graph_indices:
            return self._graph_indices[graph]
        indices = {~index: self._add_operand(operand) for index, operand in enumerate(graph.operands)}
        # A step is the same object only in graphs that extend one graph, whose operands begin both lists.
        differences = (index for index, flag in enumerate(map(is_not, graph.steps, self.steps)) if flag)
        common_count = next(differences, min(len(graph.steps), len(self.steps)))
        known = {
            get_structure_key(self.steps[index]): index for index in range(common_count, len(self.steps))
        }
        for index in range(common_count, len(graph.steps)):
            step = _renumber_references(graph.steps[index], indices)
            key = get_structure_key(step)
            indices[index] = known[key] if key in known else self.append_step(step)
        last = len(graph.steps) - 1
        return self._graph_indices.setdefault(graph, indices.get(last, last))


def _renumber_references(node: Expression, indices: dict[int, int]) -> Expression:
    if type(node) is Reference:
        return replace(node, reference_index=indices.get(node.reference_index, node.reference_index))
    return node.replace_children(
        tuple([_renumber_references(child, indices) for child in node.get_children()])
    )
