"""Compares values, labels, coordinates, attributes, dimension order and dtypes."""

import numpy as np
import xarray as xr


def compute_result(result):
    """Return result with NumPy data, which outlives the client."""
    if isinstance(result, list | tuple):
        return [compute_result(item) for item in result]
    return result.compute() if hasattr(result, "compute") else result


DOUBLE_TOLERANCE, SINGLE_TOLERANCE = 1e-10, 1e-4


def assert_same_result(actual, expected, tolerance=DOUBLE_TOLERANCE):
    """Pass SINGLE_TOLERANCE if a result in double precision may derive from values in single precision."""
    assert type(actual) is type(expected)
    if isinstance(expected, list):
        for pair in zip(actual, expected, strict=True):
            assert_same_result(*pair, tolerance)
    elif isinstance(expected, xr.DataTree):
        assert actual.groups == expected.groups
        for path in expected.groups:
            assert_same_result(actual[path].to_dataset(), expected[path].to_dataset(), tolerance)
    elif isinstance(expected, xr.Dataset | xr.DataArray):
        assert set(actual.coords) == set(expected.coords), "coordinates"
        assert set(actual.xindexes) == set(expected.xindexes), "indexes"
        for name, variable in expected.coords.variables.items():
            _assert_same_variable(actual.coords.variables[name], variable, name, tolerance)
        if isinstance(expected, xr.DataArray):
            assert actual.name == expected.name
            _assert_same_variable(actual.variable, expected.variable, "the values", tolerance)
        else:
            assert (set(actual.data_vars), actual.attrs) == (set(expected.data_vars), expected.attrs)
            for name, variable in expected.data_vars.variables.items():
                _assert_same_variable(actual.variables[name], variable, name, tolerance)
    elif isinstance(expected, np.ndarray):
        _assert_same_values(actual, expected, "the array", tolerance)
    else:
        assert actual == expected


def _assert_same_variable(actual, expected, name, tolerance):
    assert actual.dims == expected.dims, f"dimensions of {name}"
    assert actual.attrs == expected.attrs, f"attributes of {name}"
    assert isinstance(actual.dtype, np.dtype) == isinstance(expected.dtype, np.dtype), f"dtype of {name}"
    _assert_same_values(actual.values, expected.values, name, tolerance)


def _assert_same_values(actual, expected, name, tolerance):
    assert actual.shape == expected.shape, f"shape of {name}"
    if expected.dtype.hasobject:
        actual = actual.astype(object)  # The cluster holds booleans with NaN as float64.
    elif expected.dtype.kind in "SU":
        # Wherever xarray passes a string through a NumPy scalar, that narrows it.
        assert actual.dtype.kind in (expected.dtype.kind, "O"), f"dtype of {name}"
    else:
        assert actual.dtype == expected.dtype, f"dtype of {name}"
    if expected.dtype.kind in "fc":
        tolerance = tolerance if np.finfo(expected.dtype).bits >= 64 else SINGLE_TOLERANCE
        np.testing.assert_allclose(actual, expected, rtol=tolerance, atol=tolerance / 10, err_msg=str(name))
    else:
        assert xr.Variable("element", actual.ravel()).equals(xr.Variable("element", expected.ravel())), (
            f"values of {name}: {actual} and {expected}"
        )
