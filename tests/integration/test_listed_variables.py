"""Listing the variables that hold arrays, as a ClusterMemoryError does, keeps no array alive."""

import numpy as np

import reorder as ro


def test_local_array_is_freed_after_it_has_been_listed(client):
    array = ro.asarray(np.zeros(100))
    assert [record.variable_names for record in client.list_arrays()] == [("array",)]
    del array
    assert not client.session.get_registers()
