"""Refuses NumPy's shuffle of an Array with several axes, for which NumPy offers no override.

It runs `x[i], x[j] = x[j], x[i]` in compiled code, which duplicates a row, since both operands are views.
Unlike in a program's own swap, the reads and the assignment belong to one instruction of the calling frame.
"""

import sys
import threading
from collections import deque


def _get_call_site() -> tuple[int, int] | None:
    """Identify the instruction that has called Array.__getitem__ or Array.__setitem__."""
    frame = sys._getframe(2).f_back
    return (id(frame), frame.f_lasti) if frame else None


class RowReads(threading.local):
    def __init__(self) -> None:
        self._reads: deque[tuple[object, int, int]] = deque([(None, 0, 0)] * 2, maxlen=2)
        """The call site with the id of the array, the index, and the id of the row."""

    def record_read(self, array: object, index: int, row: object) -> None:
        self._reads.append(((_get_call_site(), id(array)), index, id(row)))

    def reject_swap(self, array: object, index: int, value: object) -> None:
        """Raise if `array[index] = value` is the first assignment of a swap in compiled code."""
        (first_origin, _, first_row_id), (second_origin, second_index, _) = self._reads
        is_swap = (first_row_id, second_index) == (id(value), index)
        if is_swap and first_origin == second_origin == (_get_call_site(), id(array)):
            raise TypeError(
                "NumPy's shuffle would duplicate rows of a reorder.Array with several axes; "
                "use array[generator.permutation(len(array))]"
            )


row_reads = RowReads()
