"""The kernel of reorder.map. Items arrive pickled in a byte array, and results leave as task output."""

import pickle
from collections.abc import Callable
from typing import Any

import cloudpickle
import numpy as np
from numpy.typing import NDArray

from reorder.primitives.execution import TaskContext, send_result

MAX_RESULT_BYTES = 64 << 20


def apply_to_item(
    function: Callable[[Any], Any], context: TaskContext, pickled_item: NDArray[np.uint8]
) -> None:
    """Send the pickle of (index of the item, result)."""
    (index,) = context.tile_index
    data = cloudpickle.dumps((index, function(pickle.loads(pickled_item.data))))
    if len(data) > MAX_RESULT_BYTES:
        raise ValueError(
            f"the result of item {index} takes {len(data):,} bytes, above the limit of {MAX_RESULT_BYTES:,}; "
            "use map_blocks for results that are arrays, or write them to a file"
        )
    send_result(data)
