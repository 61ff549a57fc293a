"""The kernel of reorder.map. Items arrive pickled in a byte array, and results leave as task output."""

import pickle
from collections.abc import Callable
from typing import Any

import cloudpickle
import numpy as np
from numpy.typing import NDArray

from reorder.primitives.execution import send_result
from reorder.primitives.payload import Payload
from reorder.user_code.installed_code import record_named_files

MAX_RESULT_BYTES = 64 << 20
INDEX_BYTES = 8


def encode_item(index: int, pickled_item: bytes) -> bytes:
    return index.to_bytes(INDEX_BYTES) + pickled_item


def apply_to_item(function: Callable[[Any], Any], encoded_item: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Send the pickle of (index of the item, result). A node keeps it under the name of the returned tile."""
    index = int.from_bytes(encoded_item.data[:INDEX_BYTES])
    item = Payload(encoded_item[INDEX_BYTES:].tobytes())
    if (manifest := item.get_manifest()) is not None:
        record_named_files(manifest.named_paths)
    data = cloudpickle.dumps((index, function(pickle.loads(item.data))))
    if len(data) > MAX_RESULT_BYTES:
        raise ValueError(
            f"the result of item {index} takes {len(data):,} bytes, above the limit of {MAX_RESULT_BYTES:,}; "
            "use map_blocks for results that are arrays, or write them to a file"
        )
    send_result(data)
    return np.ones(1, bool)
