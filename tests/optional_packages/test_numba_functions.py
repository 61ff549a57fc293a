"""Functions that Numba compiles."""

import pytest

import reorder as ro
from tests.integration.test_user_modules import write_module as write_module

numba = pytest.importorskip("numba")


@pytest.mark.long
def test_a_compiled_function_has_the_globals_of_its_launch(client):
    @numba.njit
    def get_scale(index):
        return scale

    for scale in (2, 3):
        assert set(ro.map(get_scale, range(12))) == {scale}


@pytest.mark.long
@pytest.mark.parametrize(
    "decorator", ["njit", "njit(cache=True)", "vectorize", "vectorize(['int64(int64)'])"]
)
def test_a_compiled_function_may_use_classes_and_modules_of_the_user(client, write_module, decorator):
    source = f"""
        import enum, numba, own_constants
        class Phase(enum.IntEnum):
            ICE = 1
        @numba.{decorator}
        def add_offset(value):
            return value + own_constants.OFFSET + Phase.ICE.value
    """
    write_module("own_constants", "OFFSET = 0").OFFSET = 10
    assert ro.map(write_module("own_kernels", source).add_offset, [100]) == [111]


@pytest.mark.long
@pytest.mark.parametrize("name", ["use_class", "use_helper"])
def test_a_module_may_register_classes_and_helpers(client, write_module, name):
    source = """
        import numba, numba.experimental, numba.extending
        @numba.experimental.jitclass([("storage", numba.int64)])
        class Bucket:
            def __init__(self, storage): self.storage = storage + 1
        def use_class(value): return Bucket(value).storage
        @numba.extending.register_jitable
        def add_one(value): return value + 1
        @numba.njit
        def use_helper(value): return add_one(value)
    """
    assert ro.map(getattr(write_module("own_buckets", source), name), [1]) == [2]


@pytest.mark.long
def test_a_loop_of_a_compiled_function_keeps_its_executor():
    @numba.njit
    def add_one(tile):
        return tile + 1

    with ro.LocalCluster(1, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:
        array = ro.zeros(4, chunks=2)
        for _ in range(8):
            array = ro.map_blocks(add_one, array, dtype=float)
        assert array.compute().tolist() == [8] * 4
        assert client.get_stats()["predictions_squashed"] == 0
