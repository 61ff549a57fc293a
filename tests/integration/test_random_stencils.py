"""Stencils with any halo, on a cached rechunk of which about one copy fits."""

import pytest

from tests.random_stencil_programs import compare_stencil_program


@pytest.mark.parametrize("seed", [1, 5])
def test_random_stencil_program_equals_numpy(shared_cluster, tmp_path, seed):
    assert compare_stencil_program(shared_cluster, tmp_path, seed)["cache_hits"]
