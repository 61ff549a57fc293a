"""Hashes the values of arrays, so that a rerun can be verified against the run that was observed."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from reorder.protocol.messages import DIGEST_MODULUS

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
