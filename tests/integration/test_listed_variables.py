"""Listing the variables that hold arrays, as a ClusterMemoryError does, keeps no array alive."""

import io
import pdb

import numpy as np

import reorder as ro


def test_local_array_is_freed_after_it_has_been_listed(client):
    array = ro.asarray(np.zeros(100))
    assert [record.variable_names for record in client.list_arrays()] == [("array",)]
    del array
    assert not client.session.get_registers()


def test_listing_in_a_debugger_keeps_the_variables_of_the_stopped_frame(client):
    def analyze():
        array = ro.asarray(np.ones(100))
        debugger.set_trace()
        return array.sum()

    commands, output = io.StringIO("up\np client.list_arrays()\ncontinue\n"), io.StringIO()
    debugger = pdb.Pdb(stdin=commands, stdout=output, nosigint=True, readrc=False)
    assert analyze() == 100
    assert "'array'" in output.getvalue()
