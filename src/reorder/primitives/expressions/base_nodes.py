"""The interface of the nodes of an expression. No method is called with an empty region."""

from collections.abc import Callable
from typing import Any, Self, TypeAlias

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


class Node(Struct, tag=True, array_like=True, eq=False, gc=False):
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

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        """Return the known bounds between file chunks that lie strictly inside region. They may repeat."""
        return []

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        """Return the values of region. They may alias a block and must not be written."""
        raise NotImplementedError

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        out[...] = self.evaluate(region, reader)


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
