import numpy as np
import xarray as xr


def test_a_function_over_windows_of_booleans_gathers_nothing(client):
    def count_onsets(mask):
        return mask.rolling(x=2).reduce(lambda windows, axis: (windows == np.array([False, True])).all(axis))

    mask = xr.DataArray(np.arange(40) % 3 == 0, dims="x")
    actual = count_onsets(mask.chunk(x=16))
    assert client.get_stats()["bytes_gathered"] == 0
    xr.testing.assert_equal(actual.compute(), count_onsets(mask))
