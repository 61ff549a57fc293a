"""A read of distant elements does not transfer what lies between them."""

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core.reads import ReadRequest
from reorder.driver.frontend.admission import Admission


@pytest.mark.parametrize("key", [np.s_[10::400], np.s_[::-333, 1:], np.s_[::999]])
def test_distant_steps_of_whole_series(client, monkeypatch, key):
    values = np.arange(1000 * 40 * 50.0).reshape(1000, 40, 50)
    array, transferred_bytes, initialize = ro.asarray(values, chunks=(-1, 20, 25)), [], ReadRequest.__init__

    def initialize_and_count(request, reads):
        initialize(request, reads)
        transferred_bytes.extend(part.nbytes for _, part in request.missing_parts.values())

    monkeypatch.setattr(ReadRequest, "__init__", initialize_and_count)
    np.testing.assert_array_equal(array[key].compute(), values[key])
    assert sum(transferred_bytes) == values[key].nbytes


def test_a_full_cluster_sends_the_gaps_instead_of_refusing_the_read(client, monkeypatch):
    values = np.arange(1000 * 20 * 20.0).reshape(1000, 20, 20)
    array = ro.asarray(values, chunks=(-1, 10, 20))
    client.sync()
    monkeypatch.setattr(Admission, "get_free_bytes", lambda _: 0)
    monkeypatch.setattr(Admission, "_can_store", lambda _, nbytes: not nbytes)
    np.testing.assert_array_equal(array[10::400].compute(), values[10::400])
