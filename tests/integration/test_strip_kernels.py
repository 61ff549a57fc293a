"""Kernels that work in cache-sized strips, or that share one stage, give the results of NumPy and xarray."""

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.driver.frontend import fusion, submission
from tests.array_support import assert_same, get_stored_bytes, make_values


@pytest.fixture
def merged_counts(monkeypatch):
    """The number of stages in each merge. No timer cuts a batch short."""
    counts, merge_siblings = [], fusion.merge_siblings
    monkeypatch.setattr(submission, "BATCH_IDLE_SECONDS", 60)
    monkeypatch.setattr(submission, "MAX_BATCH_SECONDS", 60)
    monkeypatch.setattr(submission.LaunchQueue, "_try_flush", lambda queue: False)
    monkeypatch.setattr(
        fusion, "merge_siblings", lambda items: counts.append(len(items)) or merge_siblings(items)
    )
    return counts


def test_reductions_of_one_line_over_the_same_blocks_run_as_one_stage(client, merged_counts):
    values, months = make_values((48, 12, 10)), np.arange(48) % 12
    values[5, 3] = np.nan
    array = ro.asarray(values, chunks=(-1, 1, 2))
    client.sync()
    means = [np.nanmean(array[months == month], axis=0) for month in range(12)]
    client.sync()
    assert sum(merged_counts) == 12
    reductions = [np.min, np.std, np.argmax, np.nansum] * 3
    results = [reduce(array, axis=0) for reduce in reductions]
    client.sync()
    assert sum(merged_counts) == 24
    for month, mean in enumerate(means):
        assert_same(mean, np.nanmean(values[months == month], axis=0), rtol=1e-12)
    for result, reduce in zip(results, reductions, strict=True):
        assert_same(result, reduce(values, axis=0), rtol=1e-12)


def test_reductions_of_different_blocks_stay_separate(client, merged_counts):
    values = make_values((48, 12, 10))
    array = ro.asarray(values, chunks=(4, 2, 5))
    client.sync()
    sums = [array[start : start + 4].sum(axis=0) for start in range(0, 48, 4)]
    assert_same(np.stack(sums), values.reshape(12, 4, 12, 10).sum(axis=1), rtol=1e-12)
    assert not merged_counts


@pytest.mark.parametrize("is_file", [False, True])
@pytest.mark.parametrize("chunks", [(70, 90, 101), (50, 171, 60)])
def test_contractions_of_computed_operands(client, tmp_path, is_file, chunks):
    values = make_values((70, 171, 101), np.float32)
    values[values > 15] = np.nan
    if is_file:
        zarr.create_array(tmp_path / "values", data=values, chunks=chunks)
    array = ro.from_zarr(tmp_path / "values") if is_file else ro.asarray(values, chunks=chunks)
    design, weights = make_values((70, 2, 2), np.float32, 1), make_values((171, 101), np.float64, 2)
    contractions = [
        lambda x: np.tensordot(np.isfinite(x), design, axes=(0, 0)),
        lambda x: np.tensordot(np.where(np.isfinite(x), x, 0), design, axes=(0, 0)),
        lambda x: np.einsum("tyx,x->yt", np.nan_to_num(x), weights[0]),
        lambda x: np.einsum("tyx,y->x", x > 0, weights[:, 0]),
        lambda x: np.einsum("tyx,tyx->yx", np.nan_to_num(x), x > 0),
        lambda x: np.einsum("tyx,tyx,y->", np.nan_to_num(x), x > 0, weights[:, 0]),
    ]
    for index, contract in enumerate(contractions):
        assert_same(contract(array), contract(values), rtol=1e-4, atol=0.01, context=index)


@pytest.mark.usefixtures("merged_counts")
@pytest.mark.parametrize("axis", [0, 1, 2])
def test_the_bits_of_a_contraction_do_not_depend_on_fusion(client, axis):
    shape = (301, 37, 211)
    array = ro.asarray(make_values(shape, np.float32), chunks=(301, 19, 211))
    weights = ro.asarray(make_values((shape[axis],), np.float32, 1))
    stored = array * 3
    client.sync()
    fused = np.tensordot(array * 3, weights, (axis, 0))
    assert fused.compute().tobytes() == np.tensordot(stored, weights, (axis, 0)).compute().tobytes()


@pytest.mark.parametrize("min_periods", [None, 1, 4])
@pytest.mark.parametrize("name", ["mean", "sum", "max"])
def test_rolling_over_a_padded_array(client, name, min_periods):
    values = make_values((3, 20, 30), np.float32)
    values[0, 4:9, 5:20], values[1, 7, 7], values[2, 10:, 10:] = np.nan, np.inf, 0.1

    def roll(data):
        padded = xr.DataArray(data, dims=("t", "y", "x")).pad(y=1, x=1, mode="edge")
        return getattr(padded.rolling(y=3, x=3, center=True, min_periods=min_periods), name)().data

    result = roll(ro.asarray(values, chunks=(2, 7, 11)))
    assert_same(result, roll(values).astype(np.float32), rtol=1e-5, atol=1e-5)
    if name != "sum":
        assert (result.compute()[2, 12:-1, 12:-1] == np.float32(0.1)).all()


@pytest.mark.parametrize("name", ["mean", "sum", "max"])
def test_the_bits_of_a_rolling_window_do_not_depend_on_the_sign_of_nan(client, name):
    values = make_values((30, 41), np.float32)
    values[:, ::5], values[:, 1::7] = np.nan, -np.nan
    array = xr.DataArray(ro.asarray(values, chunks=(7, 19)), dims=("y", "x"))
    result = getattr(array.rolling(x=3), name)().values
    assert np.isnan(result).any() and not np.signbit(result[np.isnan(result)]).any()


def test_a_padded_array_shares_the_blocks_of_its_original(client):
    values = make_values((40, 30))
    array = ro.asarray(values, chunks=10)
    stored_bytes = get_stored_bytes(client)
    padded = np.pad(array, 2, "reflect")
    assert get_stored_bytes(client) == stored_bytes
    array[:3] = 0
    padded[-1] = 1
    expected = np.pad(values, 2, "reflect")
    expected[-1] = 1
    assert_same(padded, expected)
