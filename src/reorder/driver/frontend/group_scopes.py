"""Translates the indexers of a fault from one group of GroupBy.map to the object that was grouped.

Only the mapped function has the group, so its caller could not tell which group the indexers refer to.
"""

from collections.abc import Hashable, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from reorder.primitives.expressions import Expression, get_structure_key

Indexers = dict[Hashable, Any]
"""The values are slices, except for an array of integers along a group that is not contiguous."""


class IndexedObject(NamedTuple):
    """What indexers refer to. It keeps no array alive."""

    sizes: Mapping[Hashable, int]
    expressions: Sequence[Expression | None]


@dataclass(eq=False)
class GroupScope:
    """One call of the mapped function."""

    grouped: IndexedObject
    group: IndexedObject
    dimension: Hashable
    indices: slice | Sequence[int]
    """Of group, along dimension of grouped."""
    caller_id: int
    """The id of the frame that called map. Its own launches report grouped as their argument."""
    is_active: bool = True

    def translate_indexers(self, indexers: Indexers, argument: IndexedObject) -> None:
        """Change indexers, which refer to argument, so that they refer to grouped."""
        if argument.sizes.get(self.dimension) == (length := self.grouped.sizes[self.dimension]):
            return
        indices = np.arange(length)[self.indices]
        keys = set(map(get_structure_key, self.group.expressions))
        # An argument that the function has derived may have moved its elements, so it gets the whole group.
        if keys.issuperset(map(get_structure_key, argument.expressions)):
            indices = indices[indexers.get(self.dimension, slice(None))]
        else:
            sizes = self.grouped.sizes
            indexers.update({name: slice(0, sizes[name]) for name in indexers if name in sizes})
        is_contiguous = len(indices) and (np.diff(indices) == 1).all()
        indexers[self.dimension] = slice(int(indices[0]), int(indices[-1]) + 1) if is_contiguous else indices


active_group_scopes: ContextVar[tuple[GroupScope, ...]] = ContextVar("reorder_group_scopes", default=())
"""Innermost first."""
