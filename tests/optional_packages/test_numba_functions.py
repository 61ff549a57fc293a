"""Functions that Numba compiles."""

import pytest

import reorder as ro

numba = pytest.importorskip("numba")


@pytest.mark.long
def test_a_compiled_function_has_the_globals_of_its_launch(client):
    @numba.njit
    def get_scale(index):
        return scale

    for scale in (2, 3):
        assert set(ro.map(get_scale, range(12))) == {scale}
