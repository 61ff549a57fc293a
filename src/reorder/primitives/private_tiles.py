"""Gives a function tiles that it may write. See journal/decisions/private-tiles.md."""

from typing import Any
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

MAX_EXPANDED_TILE_BYTES = 16 << 20
"""A larger tile whose elements share memory, as in a broadcast or a sliding window, is not copied."""

tile_copies: WeakValueDictionary[int, NDArray[Any]] = WeakValueDictionary()
"""The copies that functions have received and that are still alive, by id."""


class TileCopier:
    """Passes private copies of the tiles to a kernel. Compiled code can write to a read-only array.

    A tile that is writable must be private already.
    """

    def __init__(self, kernel: Any, first_index: int) -> None:
        self._kernel, self._first_index = kernel, first_index
        self.has_copied_all = True
        """Of the last call. If not, the call may be repeated, so it leaves its arguments unchanged."""

    def __call__(self, *arguments: Any) -> Any:
        tiles = arguments[self._first_index :]
        self.has_copied_all = all(map(_can_copy, tiles))
        copies = list(map(self._copy_tile, tiles))
        for copy in copies:
            owner = copy.base if copy.flags.writeable and type(copy.base) is np.ndarray else copy
            tile_copies[id(owner)] = owner
        return self._kernel(*arguments[: self._first_index], *copies)

    def _copy_tile(self, tile: NDArray[Any]) -> NDArray[Any]:
        if tile.flags.writeable and tile.flags.forc and self.has_copied_all:
            return tile
        return tile.copy("A") if _can_copy(tile) else tile


def _can_copy(tile: NDArray[Any]) -> bool:
    return tile.flags.forc or tile.nbytes <= MAX_EXPANDED_TILE_BYTES
