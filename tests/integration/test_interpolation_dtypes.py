"""The dtype of a linear interpolation depends on those of the coordinates and the targets."""

from itertools import product

import numpy as np
import xarray as xr


def test_integer_targets_give_the_dtype_of_unchunked_xarray(client):
    values = np.sqrt(np.arange(36, dtype="f4")).reshape(6, 6)
    for known_dtype, target_dtype in product(["f4", "i1", "i2", "u2", "i4"], repeat=2):
        data = xr.DataArray(values, dict.fromkeys("yx", np.arange(0, 54, 9, known_dtype)))
        targets = np.array([1, 5, 20], target_dtype)
        actual, expected = data.chunk(y=2).interp(x=targets).values, data.interp(x=targets).values
        np.testing.assert_allclose(
            actual, expected, rtol=1e-6, strict=True, err_msg=known_dtype + target_dtype
        )
