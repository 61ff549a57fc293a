"""The caches of cffi belong to each process."""

import pytest

import reorder as ro

pytest.importorskip("cffi")


@pytest.mark.long
def test_a_function_may_use_cffi_after_the_client_has(client):
    def create_pointer(value):
        import cffi

        return cffi.FFI().new("int *", value)

    pointer = create_pointer(2)
    assert ro.map(lambda value: create_pointer(value)[0], [2]) == [pointer[0]]
