"""The interface of the nodes of an expression. No method is called with an empty region."""

from collections.abc import Callable
from functools import wraps
from typing import Any, Self, TypeAlias, TypeVar
from weakref import WeakKeyDictionary

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut
from reorder.protocol.grid import Region
from reorder.protocol.version import Version, decode_dtype

Child: TypeAlias = Any
"""The union of all node types, which depends on this module. nodes.py assigns it here, and msgspec resolves
the annotations of fields, which are strings, when it creates a decoder."""

Reader = Callable[[Version, Region], NDArray[Any]]
"""Returns a read-only array with one region of a version."""


class Node(Struct, tag=True, array_like=True, eq=False, weakref=True):
    def get_children(self) -> tuple[Child, ...]:
        return ()

    def replace_children(self, children: tuple[Child, ...]) -> Self:
        return self

    def get_payloads(self) -> list[bytes]:
        """Return the functions, constants and indices that this node itself carries."""
        return []

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        """Return the regions of the children that evaluating region reads."""
        return []

    def get_continued_regions(self, region: Region) -> list[tuple[Child, Region]]:
        """Like get_child_regions, for a task that has just evaluated the region before this one."""
        return self.get_child_regions(region)

    def has_file(self) -> bool:
        """Return whether a leaf of this node is read from a file."""
        return any(child.has_file() for child in self.get_children())

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        """Return the known bounds between file chunks that lie strictly inside region. They may repeat."""
        return []

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        """Return the values of region. They may alias a block and must not be written."""
        raise NotImplementedError

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        out[...] = self.evaluate(region, reader)


_Value = TypeVar("_Value")


def cache_by_node(function: Callable[[Child], _Value]) -> Callable[[Child], _Value]:
    """Keep each result while its node lives. It must not be None, and must not refer to that node."""
    values: WeakKeyDictionary[Node, _Value] = WeakKeyDictionary()

    @wraps(function)
    def get_value(node: Child) -> _Value:
        if (value := values.get(node)) is None:
            value = values[node] = function(node)
        return value

    return get_value


@cache_by_node
def get_node_types(expression: Child) -> frozenset[type]:
    """Return the types of expression and its descendants."""
    nodes = [expression]
    for node in nodes:
        nodes += node.get_children()
    return frozenset(map(type, nodes))


class TypedNode(Node):
    shape: tuple[int, ...]
    dtype_code: str

    @property
    def dtype(self) -> np.dtype[Any]:
        return decode_dtype(self.dtype_code)


class UnaryNode(Node):
    base: "Child"
    shape: tuple[int, ...]

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.base.dtype  # type: ignore[no-any-return]

    def get_children(self) -> tuple[Child, ...]:
        return (self.base,)

    def replace_children(self, children: tuple[Child, ...]) -> Self:
        return replace(self, base=children[0])


class VariadicNode(TypedNode):
    operands: tuple["Child", ...]

    def get_children(self) -> tuple[Child, ...]:
        return self.operands

    def replace_children(self, children: tuple[Child, ...]) -> Self:
        return replace(self, operands=children)
