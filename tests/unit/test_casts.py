import numpy as np
import pytest

from reorder.primitives.casts import copy_checked


@pytest.mark.parametrize(
    ("values", "dtype"),
    [
        (np.array([1, 40_000]), "int16"),
        (np.array([2**63], "uint64"), "int64"),
        (np.array([np.iinfo("int64").min]), "int32"),
        (np.array([1e300]), "float32"),
        (np.array([1e300j]), "complex64"),
        (np.array([70_000]), "float16"),
        (np.array(["9999-01-01"], "M8[D]"), "M8[ns]"),
        (np.array(["2001-01-01T12", "NaT"], "M8[h]"), "M8[D]"),
        (np.array([1750], "m8[ms]"), "m8[s]"),
        (np.array(["abcd"]), "U3"),
        (np.array([12345]), "U3"),
        (np.array([(1, 300)], "i8,i8"), "i1,i1"),
    ],
)
def test_a_value_that_does_not_fit_raises(values, dtype):
    with pytest.raises((OverflowError, ValueError), match=r"cannot represent|Overflow"):
        copy_checked(np.empty(values.shape, dtype), values)


@pytest.mark.parametrize(
    ("values", "dtype"),
    [
        (np.array([-32768, 32767]), "int16"),
        (np.array([0.1, np.nan, -np.inf, 1e-300]), "float32"),
        (np.array([2**62 + 1]), "float32"),
        (np.array(["2001-01-02T00", "NaT"], "M8[h]"), "M8[D]"),
        (np.array(["2001-01-01", "NaT"], "M8[D]"), "M8[ns]"),
        (np.array(["ab"], "U8"), "U3"),
        (np.array(5), "m8[s]"),
        (np.array([3.0, -0.0]), "uint8"),
        (np.array(True), "uint8"),
    ],
)
def test_other_values_are_cast_as_in_numpy(values, dtype):
    output = np.empty(values.shape, dtype)
    copy_checked(output, values)
    np.testing.assert_array_equal(output, values.astype(dtype))


@pytest.mark.parametrize("value", [0.5, np.nan, 2.0**63])
def test_a_float_that_is_not_an_integer_of_the_declared_dtype_raises(value):
    with pytest.raises(TypeError, match="same_kind"):
        copy_checked(np.empty(1, "int64"), np.array([value]))
