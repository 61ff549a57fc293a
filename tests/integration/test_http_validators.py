"""A change on a server is detected before the first read of a chunk, and a mirror is no change."""

import asyncio
import os
import shutil
from contextlib import nullcontext

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store import http_versions
from reorder.files.object_store.http_clients import HttpClient
from tests.integration.test_http_versions import SERVER_PROGRAM, start_server

pytestmark = [
    pytest.mark.long,
    pytest.mark.usefixtures("client"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]

OPENING_TIME = 1_500_000_000
"""The server's clock stands still, far from the client's."""
EARLIER_TIME, LATER_TIME = OPENING_TIME - 1000, OPENING_TIME + 1000

PROGRAM = "import time\n" + SERVER_PROGRAM.replace(
    "    return response\n",
    """    if Path("no_etags").exists():
        del response.headers["ETag"]
    return response
""",
).replace("server = make", "time.time = lambda: int(Path('clock').read_text())\nserver = make")


@pytest.fixture
def url(tmp_path):
    (tmp_path / "clock").write_text(str(OPENING_TIME))
    with start_server(PROGRAM, tmp_path) as url:
        yield url


@pytest.fixture(params=["every_file", "witnesses"])
def sampling(request, monkeypatch):
    if request.param == "witnesses":
        monkeypatch.setattr(http_versions, "MAX_SAMPLED_FILE_COUNT", 0)


def set_times(path, modification_time):
    for item in (path, *path.rglob("*")):
        os.utime(item, (modification_time, modification_time))


def advance_clock(directory):
    (directory / "clock").write_text(str(LATER_TIME + 1000))


def write_store(path, value, modification_time=EARLIER_TIME):
    """The witnesses are the chunks 0, 2, 5 and others."""
    options = {"chunks": (2,), "dimension_names": ["x"], "attributes": {"version": value}}
    stored = zarr.create_array(path, name="t", data=np.full(39, float(value)), overwrite=True, **options)
    zarr.consolidate_metadata(path)
    set_times(path, modification_time)
    return stored


@pytest.mark.parametrize("access", ["direct", "cache", "chunked_later"])
def test_update_of_an_unread_chunk_is_detected_and_affects_no_other(tmp_path, url, sampling, access):
    stored = write_store(tmp_path / "a", 1)
    options = {"simplecache": {"cache_storage": str(tmp_path / "cache")}} if access == "cache" else None
    chunks = None if access == "chunked_later" else {}
    opened = xr.open_zarr(f"{'simplecache::' * bool(options)}{url}/a", chunks=chunks, storage_options=options)
    stored[:4] = 2
    for name in ("c/0", "c/1", "zarr.json"):
        set_times(tmp_path / "a/t" / name, LATER_TIME)
    advance_clock(tmp_path)
    assert opened.t.chunk(2)[4:].max().item() == 1
    with pytest.raises(ro.SourceChangedError, match="c/1 was modified after it was opened"):
        opened.t.chunk(2)[2].item()


@pytest.mark.parametrize("headers", ["all", "no_times", "no_etags"])
def test_older_store_that_is_moved_in_is_detected(tmp_path, url, sampling, headers):
    (tmp_path / headers).touch()
    write_store(tmp_path / "a", 1)
    array = ro.from_zarr(f"{url}/a/t")
    write_store(tmp_path / "a", 2, EARLIER_TIME + 1)
    with pytest.raises(ro.SourceChangedError, match="modified after it was opened"):
        array[2].item()


@pytest.mark.parametrize("headers", ["all", "no_times"])
def test_mirror_and_append_are_no_change(tmp_path, url, sampling, headers):
    (tmp_path / headers).touch()
    stored = write_store(tmp_path / "a", 1)
    first, second = (ro.from_zarr(f"{url}/a/t") for _ in range(2))
    (tmp_path / "mirror").touch()
    set_times(tmp_path / "a", EARLIER_TIME + 1)
    assert first.sum().item() == 39
    stored.append(np.full(2, 2.0))
    set_times(tmp_path / "a/t/c/19", LATER_TIME)
    advance_clock(tmp_path)
    assert second.sum().item() == 39


def test_rewritten_store_is_not_taken_for_an_append(tmp_path, url):
    stored = write_store(tmp_path / "a", 1)
    array = ro.from_zarr(f"{url}/a/t")
    stored.resize(40)
    stored[:] = 2
    with pytest.raises(ro.SourceChangedError):
        array[-1].item()


@pytest.mark.parametrize("change", ["removed", "created"])
def test_unread_chunk_that_is_removed_or_created_is_detected(tmp_path, url, change):
    stored = write_store(tmp_path / "a", 1)
    stored[2:4] = change == "removed"
    set_times(tmp_path / "a", EARLIER_TIME)
    array = ro.from_zarr(f"{url}/a/t")
    stored[2:4] = change == "created"
    with pytest.raises(ro.SourceChangedError, match=f"c/1 was {change}"):
        array[2].item()


def test_time_of_a_generated_response_is_no_change(tmp_path, sampling):
    write_store(tmp_path / "a", 1)
    # Each response has a later time than all earlier ones.
    program = "import itertools, time\n" + SERVER_PROGRAM.replace(
        "    return response\n",
        "    del response.headers['ETag']\n    response.last_modified = next(clock)\n    return response\n",
    ).replace("server = make", "clock = itertools.count(int(time.time()) + 3600)\nserver = make")
    with start_server(program, tmp_path) as url:
        assert ro.from_zarr(f"{url}/a/t").sum().item() == 39


@pytest.mark.parametrize(
    ("headers", "modification_time"), [("all", EARLIER_TIME), ("all", LATER_TIME), ("no_etags", LATER_TIME)]
)
def test_replaced_netcdf_file_is_detected_before_its_first_read(tmp_path, url, headers, modification_time):
    """Only its time shows the change of the later file, which is outside the samples."""
    (tmp_path / headers).touch()
    values = np.zeros(500_000, "f4")
    xr.Dataset({"t": ("x", values)}).to_netcdf(tmp_path / "a.nc")
    set_times(tmp_path / "a.nc", EARLIER_TIME)
    with xr.open_dataarray(f"{url}/a.nc#mode=bytes", engine="netcdf4", chunks={}) as opened:
        values[30_000 : 30_001 if modification_time == LATER_TIME else None] = 1
        xr.Dataset({"t": ("x", values)}).to_netcdf(tmp_path / "new.nc")
        shutil.move(tmp_path / "new.nc", tmp_path / "a.nc")
        set_times(tmp_path / "a.nc", modification_time)
        advance_clock(tmp_path)
        with pytest.raises(ro.SourceChangedError, match="after it was opened"):
            opened[30_000].item()


def test_unreachable_server_is_no_removal(tmp_path):
    xr.Dataset({"t": ("x", np.ones(4))}).to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT")
    with start_server(SERVER_PROGRAM, tmp_path) as url:
        opened = xr.open_dataarray(f"{url}/a.nc#mode=bytes", engine="netcdf4", chunks={})
    with opened, pytest.raises(ConnectionError, match="cannot reach"):
        opened.sum().item()


def test_unread_chunk_is_validated_through_obstore(tmp_path, url):
    store = pytest.importorskip("obstore.store").HTTPStore(f"{url}/a", client_options={"allow_http": True})
    stored = write_store(tmp_path / "a", 1)
    stored[4:6] = 0
    set_times(tmp_path / "a", EARLIER_TIME)
    array = ro.from_zarr(zarr.storage.ObjectStore(store, read_only=True), "t")
    stored[0] = 2
    assert array[2:].sum().item() == 35
    with pytest.raises(ro.SourceChangedError, match="c/0 was modified after it was opened"):
        array[0].item()


@pytest.mark.parametrize("is_changed", [False, True])
def test_file_behind_references_is_validated(tmp_path, url, sampling, is_changed):
    np.ones(40).tofile(tmp_path / "a.bin")
    set_times(tmp_path / "a.bin", EARLIER_TIME)
    zarr.create_array(documents := {}, name="t", shape=(42,), chunks=(2,), dtype="f8", compressors=None)
    references = {key: value.to_bytes().decode() for key, value in documents.items()}
    references |= {f"t/c/{index}": [f"{url}/a.bin", 16 * index, 16] for index in range(20)}
    options = {"fo": references, "remote_protocol": "http", "remote_options": {"asynchronous": True}}
    array = ro.from_zarr("reference://", "t", storage_options=options)
    (tmp_path / "mirror").touch()
    if is_changed:
        np.zeros(40).tofile(tmp_path / "a.bin")
        set_times(tmp_path / "a.bin", LATER_TIME)
    advance_clock(tmp_path)
    with pytest.raises(ro.SourceChangedError, match="after it was opened") if is_changed else nullcontext():
        assert array[2:].sum().item() == 38


def test_variables_of_a_dataset_share_the_limit_on_samples(tmp_path, url, monkeypatch):
    async def count_sample(client, key):
        keys.append(key)
        return await read_sample(client, key)

    keys, read_sample = [], HttpClient.read_sample
    monkeypatch.setattr(HttpClient, "read_sample", count_sample)
    for name in "abcde":
        zarr.create_array(
            tmp_path / "a", name=name, shape=(100,), chunks=(1,), dtype=float, dimension_names=["x"]
        )
    zarr.consolidate_metadata(tmp_path / "a")
    xr.open_zarr(f"{url}/a")
    assert len(keys) == 5 * (1 + 8)


@pytest.mark.parametrize("chunks", [None, {}])
def test_variable_that_an_append_rewrites_is_unchanged(tmp_path, url, chunks):
    mask = np.random.default_rng(0).integers(2, size=200_000)
    dataset = xr.Dataset({"t": ("time", np.ones(2)), "mask": ("x", mask), "height": ("y", np.ones(2))})
    dataset.to_zarr(tmp_path / "a", encoding={"mask": {"chunks": mask.shape}})
    set_times(tmp_path / "a", EARLIER_TIME)
    opened = xr.open_zarr(f"{url}/a", chunks=chunks)
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    dataset.to_zarr(tmp_path / "b", append_dim="time")
    shutil.copytree(tmp_path / "b", tmp_path / "a", dirs_exist_ok=True)
    (tmp_path / "mirror").touch()  # Most servers derive the ETag from the time.
    set_times(tmp_path / "a", LATER_TIME)
    set_times(tmp_path / "a/t/c/0", EARLIER_TIME)
    advance_clock(tmp_path)
    xr.testing.assert_equal(opened.chunk().compute(), dataset)


def test_opening_does_not_wait_for_slow_samples(tmp_path, url, monkeypatch):
    async def delay_sample(client, key):
        if "/c/" in f"/{key}":
            await asyncio.Event().wait()
        return await read_sample(client, key)

    read_sample = HttpClient.read_sample
    monkeypatch.setattr(HttpClient, "read_sample", delay_sample)
    monkeypatch.setattr(http_versions, "SAMPLING_TIMEOUT_SECONDS", 0.1)
    write_store(tmp_path / "a", 1)
    assert ro.from_zarr(f"{url}/a/t").sum().item() == 39
