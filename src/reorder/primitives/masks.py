"""Converts values to plain NumPy arrays without losing a mask."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

_UNMASKED_TYPES = (int, float, complex, str, bytes, np.generic)


def convert_unmasked(value: Any, dtype: Any = None) -> NDArray[Any]:
    """np.asarray, except that masked elements other than NaN raise TypeError, also in nested sequences."""
    if isinstance(value, list | tuple):
        _check_items(value)
    elif hasattr(type(value), "__array__") and not isinstance(value, np.ndarray):
        value = np.asanyarray(value, dtype)  # A netCDF4.Variable gives a masked array.
    _check_mask(value)
    return np.asarray(value, dtype)


def _check_items(items: Any) -> None:
    if not all(issubclass(item_type, _UNMASKED_TYPES) for item_type in set(map(type, items))):
        for item in items:
            if isinstance(item, list | tuple):
                _check_items(item)
            elif hasattr(type(item), "__array__") and item is not np.ma.masked:  # That one becomes NaN.
                _check_mask(np.asanyarray(item))


def _check_mask(value: Any) -> None:
    """NumPy drops a mask, and xarray fills it with NaN. They agree only if it covers nothing but NaN."""
    if type(value) is np.ndarray or not isinstance(value, np.ma.MaskedArray):
        return
    mask = np.ma.getmaskarray(value)
    if np.count_nonzero(~np.isnan(value.data[mask]) if value.dtype.kind in "fcmM" else mask):
        raise TypeError("an Array cannot hold masked elements other than NaN; use .filled(np.nan)")
