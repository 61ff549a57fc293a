"""Queries and rewrites of the tree of an expression."""

from collections.abc import Callable, Hashable, Iterator
from math import prod
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import astuple, replace

from reorder.primitives.expressions.base_nodes import get_node_types
from reorder.primitives.expressions.elementwise_node import Elementwise, is_formula
from reorder.primitives.expressions.graph_nodes import Graph
from reorder.primitives.expressions.join_nodes import Concatenate, Overlay
from reorder.primitives.expressions.kernel_nodes import Blockwise, Scan
from reorder.primitives.expressions.leaf_nodes import Literal, Source, Stored
from reorder.primitives.expressions.nodes import Expression
from reorder.primitives.expressions.selection_nodes import Gather, Take
from reorder.primitives.payload import MAX_INLINE_BYTES, Payload, pack_object
from reorder.protocol.grid import Region, is_empty_region
from reorder.protocol.version import Version

Reads = list[tuple[Version, Region]]


def iterate_nodes(expression: Expression) -> Iterator[Expression]:
    """Yield every node, once per occurrence."""
    stack = [expression]
    while stack:
        yield (node := stack.pop())
        stack.extend(node.get_children())


def iterate_leaves(expression: Expression) -> Iterator[Expression]:
    """Yield every Stored, Literal and Source, once per occurrence."""
    return (node for node in iterate_nodes(expression) if not node.get_children())


def get_nbytes(expression: Expression) -> int:
    return prod(expression.shape) * expression.dtype.itemsize


def get_versions(expression: Expression) -> list[Version]:
    """Return the versions that expression refers to, once per occurrence."""
    if type(expression) is Stored:
        return [expression.version]
    return [node.version for node in iterate_nodes(expression) if type(node) is Stored]


def has_source(expression: Expression) -> bool:
    """Return whether expression may exceed the cluster: it has a file or a kernel's unstored result."""
    if type(expression) in (Blockwise, Scan, Graph):
        return True
    for child in expression.get_children():
        if type(child) is not Stored and type(child) is not Literal and has_source(child):
            return True
    return type(expression) is Source


def is_kernel(node: Expression) -> bool:
    """Return whether node computes whole tiles or cells, however little of them a region covers."""
    return type(node) is Blockwise or (type(node) is Graph and node.has_kernels)


def is_rechunk(node: Expression) -> bool:
    """Return whether node only gives its operand other cells."""
    return type(node) is Blockwise and node.call.rechunk_layout is not None


def has_rechunk(expression: Expression) -> bool:
    return any(map(is_rechunk, iterate_nodes(expression)))


def is_derived(expression: Expression) -> bool:
    """Return whether expression computes or patches values of a file, and does not only select them."""
    return any(
        type(node) in (Elementwise, Overlay, Gather, Blockwise, Scan, Graph)
        and has_source(node)
        and not is_rechunk(node)
        for node in iterate_nodes(expression)
    )


def may_read_versions(node: Expression) -> bool:
    """Return False only if no Stored is below node. Only a node that can have many regions is searched."""
    return type(node) not in (Take, Gather, Concatenate, Graph) or Stored in get_node_types(node)


def collect_reads(expression: Expression, region: Region, reads: Reads) -> None:
    """Append the regions of versions that evaluate_region reads."""
    stack = [] if is_empty_region(region) else [(expression, region)]
    while stack:
        node, part = stack.pop()
        if type(node) is Stored:
            reads.append((node.version, part))
        elif may_read_versions(node):
            stack.extend(node.get_child_regions(part))


def repack_objects(expression: Expression) -> Expression:
    """Pickle the Python objects of expression again, with the present classes and globals of the program."""
    if not expression.dtype.hasobject:
        return expression
    if type(expression) is Literal:
        manifest = expression.value.get_manifest()
        if manifest and manifest.has_user_code:
            return replace(expression, value=pack_object(expression.value.load()))
    children = expression.get_children()
    return expression.replace_children(tuple(map(repack_objects, children))) if children else expression


def replace_sources(expression: Expression, get_replacement: Callable[[Source], Expression]) -> Expression:
    """Replace each Source by an expression of the same shape and dtype. Unchanged subtrees are shared."""
    if type(expression) is Source:
        return get_replacement(expression)
    old = expression.get_children()
    new = tuple([replace_sources(child, get_replacement) for child in old])
    return expression if new == old else expression.replace_children(new)


class ExpressionSize(NamedTuple):
    term_count: int
    """Nodes and instructions, once per occurrence, as they are encoded. A large literal counts as several."""
    depth: int
    source_count: int
    """Distinct sources. At least 1 if has_source is true."""
    step_term_count: int
    """In the steps of graphs, which term_count omits."""


def measure_expression(expression: Expression) -> ExpressionSize:
    term_count, step_term_count, depth, sources = 0, 0, -1, set()
    level = [expression]
    while level:
        term_count += len(level) + sum([len(node.instructions) for node in level if is_formula(node)])
        term_count += sum(
            [len(node.value.data) // MAX_INLINE_BYTES for node in level if type(node) is Literal]
        )
        step_term_count += sum([node.term_count for node in level if type(node) is Graph])
        sources.update([node.source.data for node in level if type(node) is Source])
        level, depth = [child for node in level for child in node.get_children()], depth + 1
    return ExpressionSize(term_count, depth, len(sources) or has_source(expression), step_term_count)


def get_structure_key(value: Any, known_keys: dict[int, tuple[Any, Hashable]] | None = None) -> Hashable:
    """Return a key that is equal for expressions, or instructions, that were built in the same way.

    known_keys has parts and their keys by id, and is extended. Those parts must not change.
    """
    if type(value) is Graph:
        return value  # Its steps can be many, and lines share it without copying it.
    if isinstance(value, Payload):
        return value.data
    key: Hashable = value
    if isinstance(value, Struct) and type(value) is not Version:
        known_keys = {} if known_keys is None else known_keys
        if id(value) not in known_keys:
            fields = [get_structure_key(item, known_keys) for item in astuple(value)]
            known_keys[id(value)] = value, (type(value), *fields)
        key = known_keys[id(value)][1]
    elif type(value) is tuple and value and isinstance(value[0], Struct):
        key = tuple([get_structure_key(item, known_keys) for item in value])
    return key
