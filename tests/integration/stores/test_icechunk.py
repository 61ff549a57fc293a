"""Writes to Icechunk sessions."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr

from tests.integration.stores.s3_requests import VALUES

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


@pytest.mark.long_except("False")
@pytest.mark.parametrize("is_in_memory", [False, True])
def test_icechunk_session_gets_a_whole_write_or_nothing(client, tmp_path, is_in_memory):
    icechunk = pytest.importorskip("icechunk")
    storage = (
        icechunk.in_memory_storage() if is_in_memory else icechunk.local_filesystem_storage(str(tmp_path))
    )
    repository, values = icechunk.Repository.create(storage), np.random.default_rng(0).random((8, 100))
    dataset = xr.Dataset({"t": (("time", "x"), values)}, {"x": np.arange(100)})
    dataset.chunk(time=3).to_zarr((session := repository.writable_session("main")).store)
    assert (client.get_stats()["bytes_gathered"] > 0) == is_in_memory
    session.commit("first")
    opened = xr.open_zarr(repository.readonly_session("main").store)
    session = repository.writable_session("main")
    with pytest.raises(ValueError, match="cannot be stored"):
        (opened * 1000).to_zarr(session.store, mode="w", encoding={"t": {"dtype": "int8", "_FillValue": -1}})
    assert not session.has_uncommitted_changes
    (opened + 1).to_zarr(session.store, append_dim="time")
    (opened[["t"]].isel(time=slice(3)).drop_vars("x") * np.nan).to_zarr(
        session.store, region={"time": slice(3)}
    )
    session.commit("second")
    np.testing.assert_array_equal(opened.t, values)
    actual = xr.open_zarr(repository.readonly_session("main").store).t
    np.testing.assert_array_equal(actual, np.concatenate([values[:3] * np.nan, values[3:], values + 1]))
    opened = xr.open_zarr((session := repository.writable_session("main")).store).isel(time=slice(8, 16))
    bytes_stored = client.get_stats()["bytes_stored"]
    (opened * 2).to_zarr(session.store, mode="w")
    assert is_in_memory or client.get_stats()["bytes_stored"] <= bytes_stored
    np.testing.assert_array_equal(opened.t, values + 1)
    session.commit("third")
    np.testing.assert_array_equal(xr.open_zarr(repository.readonly_session("main").store).t, (values + 1) * 2)


@pytest.mark.long_except("0")
@pytest.mark.parametrize("seed", range(4))
def test_writes_to_one_icechunk_session_equal_those_to_memory(tmp_path, seed):
    icechunk, random = pytest.importorskip("icechunk"), np.random.default_rng(seed)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    session, expected_store = repository.writable_session("main"), zarr.storage.MemoryStore()
    for step in range(8):
        values = np.where(random.random((4, 1)) < 0.4, np.nan, random.random((4, 3)))
        dataset = xr.Dataset({"t": (("time", "x"), values)}, attrs={"step": step})
        choices = [
            {"mode": "w"},
            {"append_dim": "time"},
            {"append_dim": "time"},
            {"region": {"time": slice(4)}},
        ]
        arguments = choices[random.integers(4) if step else 0]
        dataset.to_zarr(expected_store, consolidated=False, **arguments)
        dataset.chunk(time=1).to_zarr(session.store, consolidated=False, **arguments)
        if step % 4 == 3:
            session.commit("four writes")
            session = repository.writable_session("main")
        actual, expected = (
            xr.open_zarr(store, chunks=None, consolidated=False) for store in (session.store, expected_store)
        )
        xr.testing.assert_identical(actual, expected)


def test_threads_that_write_parts_of_one_icechunk_chunk_lose_nothing(tmp_path):
    icechunk = pytest.importorskip("icechunk")
    session = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path))).writable_session(
        "main"
    )
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)})
    (dataset * 0).chunk().to_zarr(session.store, consolidated=False)

    def write_rows(start):
        region = {"time": slice(start, start + 2)}
        dataset.isel(region).chunk().to_zarr(session.store, region=region, consolidated=False)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_rows, range(0, 8, 2)))
    np.testing.assert_array_equal(zarr.open_array(session.store, path="t")[:], VALUES)
