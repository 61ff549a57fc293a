"""No operation reads a file chunk that an assignment has covered."""

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.array.core.materialization import MaterializationPolicy
from reorder.primitives import coverage
from reorder.primitives.expressions import Graph, is_kernel, iterate_nodes

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]

VALUES = np.random.default_rng(0).normal(size=(120, 6, 8))
DATASET = xr.Dataset({"tas": (("time", "y", "x"), VALUES)})
TIMES = np.arange(120)
KEYS = {
    "slice": [slice(30, 60)],
    "halves": [np.arange(25, 45), np.arange(45, 65)],
    "strides": [slice(30, 60, 2), slice(59, 29, -2)],
    "rows": list(range(30, 60)),
    "unsorted": [np.r_[100, 59:29:-1, 3]],
    "mask": [(TIMES // 30 == 1) | (TIMES == 7)],
    "points": [np.nonzero(np.broadcast_to(TIMES[:, None, None] // 30 == 1, VALUES.shape))],
}
NO_PATCH = pytest.mark.xfail(
    strict=True, raises=ro.CorruptSourceError, reason="the assignment is not a patch"
)


@pytest.fixture
def tas(tmp_path):
    DATASET.chunk(time=30).to_zarr(path := tmp_path / "a.zarr")
    (path / "tas/c/1/0/0").write_bytes(b"corrupt")
    return xr.open_zarr(path).tas


def check_analyses(actual, expected):
    for run_analysis in (
        lambda item: item.rolling(time=3).mean(),
        lambda item: item.median("time"),
        lambda item: item.cumsum("time"),
        lambda item: item.diff("time")[::-7],
        lambda item: item[35:50],
    ):
        xr.testing.assert_allclose(run_analysis(actual).compute(), run_analysis(expected))


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=NO_PATCH if name in ("unsorted", "mask", "points") else ()) for name in KEYS],
)
def test_covered_chunk_is_not_read(tas, name):
    expected = DATASET.tas.copy()
    for key in KEYS[name]:
        tas.data[key] = expected.data[key] = 2.0
    check_analyses(tas, expected)


@pytest.mark.parametrize("name", ["slice", "halves"])
def test_covered_file_is_not_read(tmp_path, name):
    paths = [tmp_path / f"{index}.nc" for index in range(4)]
    for index, path in enumerate(paths):
        DATASET.isel(time=slice(30 * index, 30 * index + 30)).to_netcdf(path)
    actual, expected = xr.open_mfdataset(paths, combine="nested", concat_dim="time").tas, DATASET.tas.copy()
    paths[1].unlink()
    for key in KEYS[name]:
        actual[key] = expected[key] = 2.0
    check_analyses(actual, expected)


@pytest.mark.parametrize("has_update", [False, True])
def test_graph_does_not_read_covered_chunk(tas, has_update, monkeypatch):
    monkeypatch.setattr(MaterializationPolicy, "can_keep", lambda *_: False)
    actual, expected = tas.data, VALUES.copy()
    actual[30:60], expected[30:60] = actual[:30], expected[:30]
    if has_update:
        actual[50:70] += 1
        expected[50:70] += 1
    for _ in range(12):
        actual, expected = ((item[1:] + item[:-1]) / 2 for item in (actual, expected))
    assert any(type(node) is Graph for node in iterate_nodes(actual.get_expression()))
    np.testing.assert_allclose(actual.compute(), expected)


@pytest.mark.parametrize("key", [slice(30, 59), np.r_[3, 31:60], TIMES > 30])
def test_partly_covered_chunk_still_raises(tas, key):
    tas.data[key] = 2.0
    with pytest.raises(ro.CorruptSourceError):
        tas.median("time").compute()


@pytest.mark.xfail(strict=True, raises=ro.CorruptSourceError, reason="the base is buffered separately")
def test_buffer_beside_unstored_patch_omits_covered_chunk(tmp_path, monkeypatch):
    expected = np.random.default_rng(0).random((120, 90, 180))
    xr.Dataset({"tas": (DATASET.tas.dims, expected)}).chunk(time=30).to_zarr(path := tmp_path / "a.zarr")
    (path / "tas/c/1/0/0").write_bytes(b"corrupt")
    actual = xr.open_zarr(path).tas.data
    with monkeypatch.context() as patch:
        patch.setattr(MaterializationPolicy, "should_store_result", lambda *_: False)
        actual[30:60], expected[30:60] = np.sort(actual[:30]), np.sort(expected[:30])
    assert any(map(is_kernel, iterate_nodes(actual.get_expression())))
    np.testing.assert_allclose(np.median(actual, 0).compute(), np.median(expected, 0))


@pytest.mark.xfail(strict=True, raises=ro.CorruptSourceError, reason="the driver does not read the index")
@pytest.mark.parametrize("key", [np.arange(30, 60), TIMES // 30 == 1])
def test_chunk_covered_by_distributed_index_is_not_read(tas, key):
    tas.data[ro.asarray(key)] = 2.0
    tas.median("time").compute()


@pytest.mark.parametrize("name", ["halves", "rows", pytest.param("mask", marks=NO_PATCH)])
def test_covered_chunk_is_written_back(tas, name, tmp_path):
    expected, region = DATASET.tas.copy(), {"time": slice(30, 60)}
    for key in KEYS[name]:
        tas.data[key] = expected.data[key] = 2.0
    tas[region].to_zarr(tmp_path / "a.zarr", region=region)
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "a.zarr").tas[region].compute(), expected[region])
    check_analyses(tas, expected)


@NO_PATCH
def test_chunk_covered_by_fragmented_mask_is_not_read(tmp_path):
    xr.Dataset({"tas": ("time", np.ones(130))}).chunk(time=1).to_zarr(path := tmp_path / "a.zarr")
    (path / "tas/c/1").write_bytes(b"corrupt")
    actual = xr.open_zarr(path).tas.data
    actual[np.arange(130) % 2 == 1] = 2.0
    actual.compute()


@pytest.fixture
def large_source(tmp_path):
    zarr.create_array(tmp_path, shape=(87600, 720, 1440), chunks=(744, 30, 30), dtype="f4", fill_value=4)
    return ro.from_zarr(tmp_path)


def test_masked_copies_of_large_file_stay_expressions(large_source):
    y, x = np.ogrid[:720, :1440]
    elevation, copies = np.sin(y / 50 + x / 300) + np.sin(x / 90), [large_source.copy() for _ in range(58)]
    for index, copy in enumerate(copies):
        copy[:, elevation > 0.3 + index / 1000] = np.nan
    assert float(np.stack(copies)[:, 0, 0, 0].sum()) == float(sum(copies)[0, 0, 0]) == 4 * 58


def test_lazy_arithmetic_does_not_test_coverage(large_source, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(
            coverage, "make_axis_bounds", lambda *_: pytest.fail("the driver enumerated the chunks")
        )
        root = corrected = large_source.copy()
        for start in range(0, 720, 40):
            corrected[:, start : start + 40] = large_source[:, start : start + 40] + start / 720
        for _ in range(20):
            root = (root + corrected / root) / 2
    assert float(root[0, 0, 0]) == 2


@pytest.mark.xfail(
    strict=True, raises=ro.SourceChangedError, reason="the input of a kernel is buffered whole"
)
def test_patch_over_unstored_result_omits_covered_chunk(tmp_path, monkeypatch):
    """The function reads every chunk at its line, so the chunk is damaged afterwards."""
    values = np.random.default_rng(0).random((120, 90, 180))
    zarr.create_array(tmp_path, data=values, chunks=(30, 90, 180))
    with monkeypatch.context() as patch:
        patch.setattr(MaterializationPolicy, "should_store_result", lambda *_: False)
        actual, expected = np.sort(ro.from_zarr(tmp_path)), np.sort(values)
        actual[30:60] = expected[30:60] = 2.0
    assert any(map(is_kernel, iterate_nodes(actual.get_expression())))
    (tmp_path / "c/1/0/0").write_bytes(b"corrupt")
    np.testing.assert_allclose(np.median(actual, 0).compute(), np.median(expected, 0))
