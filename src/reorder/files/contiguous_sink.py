"""The kernel that writes a box of an array into a file that holds the array in C order."""

import os
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.execution import TaskContext


def get_run_axis(box_shape: Sequence[int], shape: Sequence[int]) -> int:
    """Return the first axis from which the elements of a box are contiguous."""
    return max((axis for axis, length in enumerate(shape) if box_shape[axis] != length), default=0)


@dataclass(frozen=True)
class ContiguousSink:
    path: str
    writers_directory: str
    """Has an entry for each task that may have the file open. After its removal no task opens the file."""
    offset: int
    shape: tuple[int, ...]
    stored_dtype: np.dtype[Any]

    def __call__(self, context: TaskContext, values: NDArray[Any]) -> None:
        axis, starts = get_run_axis(values.shape, self.shape), [start for start, _ in context.region]
        strides = [prod(self.shape[index + 1 :]) * self.stored_dtype.itemsize for index in range(values.ndim)]
        origin = self.offset + sum(map(int.__mul__, starts, strides))
        os.mkdir(entry := f"{self.writers_directory}/{secrets.token_hex(8)}")
        # An NFS client that had read a page would write all of it back, including the bytes of other tasks.
        with open(os.open(self.path, os.O_WRONLY), "wb") as file:
            for index in np.ndindex(values.shape[:axis]):
                file.seek(origin + sum(map(int.__mul__, index, strides)))
                file.write(
                    np.ascontiguousarray(values[index], self.stored_dtype).reshape(-1).view(np.uint8).data
                )
            file.flush()
            os.fsync(file.fileno())
        os.rmdir(entry)
