"""NumPy's rule for the shape of a weights= argument."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from reorder.array.core.lowering import Input


def align_weights(weights: Input, shape: tuple[int, ...], axis: Any) -> Input:
    """Return weights, which have shape or its lengths along axis, so that they broadcast against shape."""
    if weights.shape == shape:
        return weights
    if axis is None:
        raise TypeError("Axis must be specified when shapes of a and weights differ.")
    axes = normalize_axis_tuple(axis, len(shape))
    if weights.shape != tuple(shape[index] for index in axes):
        raise ValueError("Shape of weights must be consistent with shape of a along specified axis.")
    lengths = [length if index in axes else 1 for index, length in enumerate(shape)]
    return weights.transpose(np.argsort(axes)).reshape(lengths)
