"""An operation that is launched as safe must not raise on any data."""

import itertools

import numpy as np
import pytest

from reorder.array.core.safety import is_safe_cast
from reorder.array.elementwise.ufuncs import plan_ufunc

DTYPES = [np.dtype(code) for code in [*"?bBiqQefdgFD", "M8[s]", "M8[ns]", "m8[D]", "U3", "S3"]]
UFUNCS = {value for value in vars(np).values() if isinstance(value, np.ufunc) and not value.signature}


def make_extreme_values(dtype):
    if dtype.kind in "fc":
        limits = np.finfo(dtype)
        values = [
            0,
            -0.0,
            1,
            -1,
            0.5,
            np.nan,
            np.inf,
            -np.inf,
            limits.max,
            limits.min,
            limits.smallest_subnormal,
        ]
    elif dtype.kind in "SU":
        values = ["", "1", "x"]
    elif dtype.kind == "b":
        values = [False, True]
    else:
        limits = np.iinfo(dtype if dtype.kind in "iu" else np.int64)
        values = [0, 1, max(-1, limits.min), 64, limits.min, limits.max]
    return np.array(values, dtype)


@pytest.mark.parametrize("ufunc", sorted(UFUNCS, key=str), ids=lambda ufunc: ufunc.__name__)
def test_safe_ufuncs_do_not_raise_on_extreme_values(ufunc):
    supported_count = 0
    for dtypes in itertools.product(DTYPES, repeat=ufunc.nin):
        try:
            plan = plan_ufunc(ufunc, dtypes, (), ())
        except (TypeError, OverflowError):
            continue
        supported_count += 1
        if plan.is_safe:
            with np.errstate(all="ignore"):
                results = ufunc(*np.meshgrid(*map(make_extreme_values, dtypes), sparse=True))
            assert tuple(result.dtype for result in (results if ufunc.nout > 1 else [results])) == plan.dtypes
    assert supported_count


@pytest.mark.filterwarnings("ignore")
def test_safe_casts_do_not_raise_on_extreme_values():
    pairs = [pair for pair in itertools.product(DTYPES, repeat=2) if is_safe_cast(*pair)]
    assert [make_extreme_values(source).astype(target).dtype for source, target in pairs] == [
        b for _, b in pairs
    ]
    assert not is_safe_cast(np.dtype("U3"), np.dtype(float))


@pytest.mark.parametrize(
    ("ufunc", "codes", "is_safe"),
    [
        (np.power, ("i8", "i8"), False),
        (np.power, ("u1", "i1"), False),
        (np.power, ("f4", "i8"), True),
        (np.add, ("M8[s]", "m8[ns]"), False),
        (np.add, ("U3", "U3"), False),
        (np.floor_divide, ("i8", "i8"), True),
    ],
)
def test_classification(ufunc, codes, is_safe):
    assert plan_ufunc(ufunc, tuple(map(np.dtype, codes)), (), ()).is_safe is is_safe
