"""A formula gives the same bits for any region."""

import numpy as np
import pytest

from reorder.array.core.safety import is_exactly_rounded
from reorder.primitives.expressions.instructions import Instruction, run_instructions
from reorder.primitives.payload import pack_importable


@pytest.mark.parametrize("dtype", list(map(np.dtype, "fdFD")))
@pytest.mark.parametrize("function", [np.add, np.multiply, np.square, np.fmax, np.fmin])
def test_signs_of_nan_and_zero_do_not_depend_on_the_region(function, dtype):
    values = np.random.default_rng(0).choice([np.nan, -np.nan, 0.0, -0.0, 1.5, np.inf], (function.nin, 1998))
    operands = values.astype(dtype.char.lower()).view(dtype)
    is_exact = is_exactly_rounded(function, [dtype])
    program = [
        Instruction(pack_importable(function), (-1, -2)[: function.nin], dtype.str, is_exact, 0, "", 0)
    ]
    whole, pieces = np.empty((2, operands.shape[1]), dtype)
    run_instructions(program, list(operands), whole)
    for start in range(0, len(pieces), 9):
        run_instructions(program, list(operands[:, start : start + 9]), pieces[start : start + 9])
    assert whole.tobytes() == pieces.tobytes()
    with np.errstate(all="ignore"):
        np.testing.assert_array_equal(whole, function(*operands))
