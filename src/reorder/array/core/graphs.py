"""Folds a long chain of operations on a file into a Graph, in which each intermediate result occurs once.

As a tree, the expression of a line holds a copy of the previous line for each use of it, so a stencil grows
exponentially, and each line traverses all lines before it. See journal/decisions/lazy-results.md.
"""

from collections.abc import Hashable, Sequence
from enum import Enum, auto
from itertools import compress, count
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
    get_node_types,
    get_read_grid,
    get_structure_key,
    has_source,
    is_formula,
    is_rechunk,
    iterate_nodes,
    measure_expression,
)
from reorder.primitives.recomputation import is_recomputed
from reorder.protocol.grid import Region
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
    if type(expression) is Overlay and (patched := _find_extensible_graph(expression, graphs)):
        builder = _GraphBuilder(patched, folding)
        builder.extend_patches(expression)
    else:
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


def _find_extensible_graph(overlay: Overlay, graphs: list[Graph]) -> Graph | None:
    """Return the base of overlay if its last step is an Overlay, which none of the other graphs reads."""
    base = overlay.operands[0]
    if type(base) is not Graph or not _ends_with_patches(base) or base.dtype != overlay.dtype:
        return None
    index = len(base.steps) - 1
    use_count = sum([graph.steps[index : index + 1] == base.steps[index:] for graph in graphs])
    return base if base in graphs and use_count == 1 else None


def _ends_with_patches(graph: Graph) -> bool:
    return not graph.has_kernels and type(graph.steps[-1]) is Overlay


def prune_graph_patches(graph: Graph, region: Region) -> Expression:
    """Return an expression that equals graph in region. If that has few of many patches, drop the others."""
    if not _ends_with_patches(graph):
        return graph
    indices = (last := graph.steps[-1]).find_patches(region)
    if len(indices) >= min(MAX_TREE_INSTRUCTIONS, len(last.operands) - 1):
        return graph
    step = last.select_patches(indices)
    if not indices and all(
        node.reference_index < 0 for node in iterate_nodes(step) if type(node) is Reference
    ):
        return _resolve_references(step, graph.operands)
    return replace(graph, steps=(*graph.steps[:-1], step))


def _resolve_references(node: Expression, operands: tuple[Expression, ...]) -> Expression:
    if type(node) is Reference:
        return operands[~node.reference_index]
    return node.replace_children(
        tuple([_resolve_references(child, operands) for child in node.get_children()])
    )


def _count_shared_items(first: Sequence[Expression], second: Sequence[Expression]) -> int:
    """Return the length of the prefix that consists of the same objects in both."""
    return next(compress(count(), map(is_not, first, second)), min(len(first), len(second)))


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

    def extend_patches(self, overlay: Overlay) -> None:
        """Add the patches of overlay to the last step. Each region would visit a whole chain of steps."""
        last = self.steps.pop()
        self._graph_indices.clear()
        patches = tuple(map(self.convert_node, overlay.operands[1:]))
        self.term_count += sum([measure_expression(patch).term_count for patch in patches])
        self.steps.append(last.append_patches(overlay.replace_children((last.operands[0], *patches))))

    def convert_node(self, node: Expression, is_below_kernel: bool = False) -> Expression:
        """Return node with a Reference for each graph and for each operand."""
        if type(node) is Literal:
            return node
        if belongs_to_step(node):
            children = [self.convert_node(child, is_below_kernel) for child in node.get_children()]
            if type(node) is Overlay and self._reads_only_files(children[0]):
                children[0] = self._add_file_chunks(children[0])
            return node.replace_children(tuple(children))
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

    def _reads_only_files(self, node: Expression) -> bool:
        """Return whether node, a part of a step, depends on no step and no kernel."""
        return all(
            item.reference_index < 0
            and get_node_types(self.operands[~item.reference_index]).isdisjoint((Blockwise, Scan, Graph))
            for item in iterate_nodes(node)
            if type(item) is Reference
        )

    def _add_file_chunks(self, node: Expression) -> Expression:
        if type(node) is Reference and has_source(operand := self.operands[~node.reference_index]):
            return replace(node, file_chunks=get_read_grid(operand))
        return node.replace_children(tuple(map(self._add_file_chunks, node.get_children())))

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
        new_operands = range(_count_shared_items(graph.operands, self.operands), len(graph.operands))
        indices = {~index: self._add_operand(graph.operands[index]) for index in new_operands}
        # A step is the same object only in graphs that extend one graph, whose operands begin both lists.
        common_count = _count_shared_items(graph.steps, self.steps)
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
