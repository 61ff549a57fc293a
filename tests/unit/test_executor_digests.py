import numpy as np
import pytest

from reorder.executor.digests import compute_digest

PADDED_RECORD = np.dtype([("flag", "u1"), ("values", np.longdouble, 2), ("count", "i4")], align=True)


@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble, PADDED_RECORD])
def test_padding_does_not_change_the_digest(dtype):
    digests = set()
    for fill_byte in (0, 255):
        block = np.full(6 * np.dtype(dtype).itemsize, fill_byte, np.uint8).view(dtype)
        for field in [block[name] for name in block.dtype.names] if block.dtype.names else [block]:
            np.add(1, 2, out=field, dtype=field.dtype)
        expected = block.copy()
        digests.add(compute_digest([block], 0))
        assert np.array_equal(block, expected)
    assert len(digests) == 1


def test_digest_depends_on_values_block_and_output_order():
    first, second = np.arange(4.0), np.ones(4)
    cases = [([first, second], 0), ([first, second], 1), ([second, first], 0), ([first + 1, second], 0)]
    assert len({compute_digest(*case) for case in cases}) == len(cases)


@pytest.mark.parametrize("shape", [(), (0, 3), (2, 3)])
@pytest.mark.parametrize("dtype", ["M8[ns]", "U3", "?"])
def test_equal_blocks_have_equal_digests(shape, dtype):
    assert compute_digest([np.zeros(shape, dtype)], 5) == compute_digest([np.zeros(shape, dtype)], 5)
