import numpy as np

from reorder.primitives.tile_chains import TileChain


def run_chain(functions, tile):
    return TileChain(tuple(functions), 0, takes_context=False, exact_dtypes=False)(tile)


def test_result_with_one_other_owner_is_copied():
    buffers = [np.empty(3)]

    def add_one(tile):
        return np.add(tile, 1, out=buffers[0])

    result = run_chain([add_one, add_one], np.zeros(3))
    np.testing.assert_array_equal(result, [2, 2, 2])
    assert buffers[0].flags.writeable
    assert not np.shares_memory(result, buffers[0])


def test_result_without_another_owner_is_not_copied():
    addresses = []

    def add_one(tile):
        result = tile + 1
        addresses.append(result.ctypes.data)
        return result

    assert run_chain([add_one], np.zeros(3)).ctypes.data == addresses[0]
