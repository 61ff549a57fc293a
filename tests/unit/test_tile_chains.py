import pickle
from functools import partial

import numpy as np
import pytest

from reorder.primitives.payload import pack_kernel
from reorder.primitives.tile_chains import TileChain, pack_chain
from reorder.user_code.task_scope import isolate_modules
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module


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


@pytest.mark.parametrize("location", ["script", "module"])
@pytest.mark.parametrize("keywords", [{}, {"scale": 1}])
def test_each_function_has_the_globals_of_its_own_launch(define_program, location, keywords):
    module = define_program("def add_forcing(tile, scale=1): return tile + scale * FORCING", location)
    kernels = []
    for forcing in (1, 10, 100, 1):
        module.FORCING = forcing
        kernels.append(pack_kernel(partial(module.add_forcing, **keywords)))
    data = pack_chain(kernels, 0, takes_context=False, exact_dtypes=False).data
    with isolate_modules({}):
        assert pickle.loads(data)(np.zeros(1)) == 112
