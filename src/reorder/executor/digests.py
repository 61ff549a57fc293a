"""Hashes a task's output blocks, so that a rerun can be verified against the run that was observed."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

from reorder.protocol.messages import DIGEST_MODULUS

MIN_STREAMED_BYTES = 1 << 19
_UNPADDED_TYPE_CODES = "?bBhHiIlLqQefdFD"
_OUTPUT_INDEX_SHIFT = 48
_X87_VALUE_BYTES = 10
_X87_MANTISSA_BITS = 63


def compute_digest(outputs: Sequence[NDArray[Any]], block: int) -> int:
    """Zero the padding bytes of the C-contiguous outputs, and return the sum of their hashes."""
    digest = 0
    for output_index, output in enumerate(outputs):
        data = output.reshape(-1).view(np.uint8)
        if padding_offsets := _find_padding_offsets(output.dtype):
            data.reshape(-1, output.itemsize)[:, padding_offsets] = 0
        digest += xxh3_64_intdigest(data.data, seed=output_index << _OUTPUT_INDEX_SHIFT | block)
    return digest % DIGEST_MODULUS


class OutputHasher:
    """Gives the result of compute_digest, from pieces that are still in the processor's cache if it can."""

    def __init__(self, outputs: Sequence[NDArray[Any]], block: int) -> None:
        self._outputs = outputs
        self._block = block
        self._state = xxh3_64(seed=block)
        self._byte_count = 0

    def get_consumer(self) -> Callable[[NDArray[Any]], None] | None:
        """Return a function that takes consecutive finished pieces of the only output, unless it is small."""
        if len(self._outputs) != 1 or self._outputs[0].nbytes < MIN_STREAMED_BYTES:
            return None
        return self._add_piece if self._outputs[0].dtype.char in _UNPADDED_TYPE_CODES else None

    def _add_piece(self, piece: Any) -> None:
        self._state.update(piece)
        self._byte_count += piece.nbytes

    def compute_digest(self) -> int:
        if self._byte_count and self._byte_count == self._outputs[0].nbytes:
            return self._state.intdigest() % DIGEST_MODULUS
        return compute_digest(self._outputs, self._block)


@lru_cache(maxsize=256)
def _find_padding_offsets(dtype: np.dtype[Any]) -> list[int]:
    offsets: list[int] = np.flatnonzero(~_get_value_mask(dtype)).tolist()
    return offsets


def _get_value_mask(dtype: np.dtype[Any]) -> NDArray[np.bool_]:
    """Return, for each byte of an element, whether it is part of the value."""
    if dtype.subdtype is not None:
        return np.resize(_get_value_mask(dtype.base), dtype.itemsize)
    if dtype.fields is not None:
        mask = np.zeros(dtype.itemsize, bool)
        for field_dtype, offset, *_ in dtype.fields.values():
            mask[offset : offset + field_dtype.itemsize] |= _get_value_mask(field_dtype)
        return mask
    if dtype.char in "gG" and np.finfo(np.longdouble).nmant == _X87_MANTISSA_BITS:
        mask = np.arange(np.dtype(np.longdouble).itemsize) < _X87_VALUE_BYTES
        return np.resize(mask if dtype.isnative else mask[::-1], dtype.itemsize)
    return np.ones(dtype.itemsize, bool)
