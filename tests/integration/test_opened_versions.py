"""A value of an opened dataset is that of its opening or of its first read, or reading it raises."""

import contextlib
import functools
import gzip
import http.server
import os
import shutil
import threading
import time

import numpy as np
import pytest
import xarray as xr
import zarr
from xarray.backends import api
from xarray.core import indexing

import reorder as ro
from reorder.errors import SourceChangedError

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]


def write_version(path, file_format, version):
    """The packing, the index, the scalar and the field all differ between versions."""
    dataset = xr.Dataset(
        {"t": ("time", np.full(4, 8.0 * version))}, {"time": np.arange(4) + version, "member": version}
    )
    encoding = {"t": {"dtype": "i2", "scale_factor": 1 / version, "_FillValue": -1}}
    if file_format.startswith("zarr"):
        dataset.to_zarr(path, mode="w", encoding=encoding, zarr_format=int(file_format[-1]))
    else:
        dataset.to_netcdf(path, encoding=encoding, engine=file_format)
        os.utime(path, (10**9, 10**9))
    return dataset


@pytest.mark.long_except("zarr3-rename-before_chunking", "netcdf4-copy-after_chunking")
@pytest.mark.parametrize("moment", ["during_opening", "before_chunking", "after_chunking"])
@pytest.mark.parametrize("change", ["rename", "copy", "remove", "write"])
@pytest.mark.parametrize("file_format", ["zarr2", "zarr3", "netcdf4"])
def test_variable_has_its_opened_values_or_raises(tmp_path, monkeypatch, file_format, change, moment):
    expected = write_version(path := tmp_path / "current", file_format, 1)
    write_version(new_path := tmp_path / "new", file_format, 2)
    chunk_dataset, engine = api._chunk_ds, "zarr" if path.is_dir() else file_format

    def change_files():
        if change == "write":
            write_version(path, file_format, 2)
        elif change == "copy":
            shutil.copytree(new_path, path, dirs_exist_ok=True) if path.is_dir() else shutil.copy2(
                new_path, path
            )
        else:
            path.rename(tmp_path / "old")
        if change == "rename":
            new_path.rename(path)

    def change_and_chunk(*args, **options):
        change_files()
        return chunk_dataset(*args, **options)

    with monkeypatch.context() as patch:
        if moment == "during_opening":
            patch.setattr(api, "_chunk_ds", change_and_chunk)
        try:
            opened = xr.open_dataset(path, engine=engine, chunks=None if moment == "before_chunking" else {})
        except OSError:
            assert moment == "during_opening"
            return
    if moment != "during_opening":
        change_files()
    for name, variable in opened.variables.items():
        may_raise = name == "t" and (change, moment) != ("write", "after_chunking")
        with contextlib.suppress(*[SourceChangedError] * may_raise):
            np.testing.assert_array_equal(variable.chunk(), expected[name], name)


def test_changed_chunk_is_detected_after_an_opening_without_chunks(tmp_path):
    write_version(path := tmp_path / "a", "zarr3", 1)
    opened = xr.open_dataset(path, engine="zarr")
    assert opened.t.chunk().sum().item() == 32
    zarr.open_array(path / "t")[:] = 5
    with pytest.raises(SourceChangedError, match="c/0"):
        opened.t.chunk().sum().item()


def test_dataset_without_chunks_is_updated_in_slabs(tmp_path):
    write_version(path := tmp_path / "a", "zarr3", 1)
    opened = xr.open_dataset(path, engine="zarr").drop_vars("member")
    for region in ({"time": slice(0, 2)}, {"time": slice(2, 4)}):
        (opened.isel(region).chunk() + 1).to_zarr(path, region=region)
    assert xr.open_zarr(path).t.values.tolist() == [9] * 4


@pytest.mark.parametrize("is_during_opening", [False, True])
def test_replaced_file_of_a_backend_with_slots_is_detected(tmp_path, is_during_opening):
    class SlottedArray(xr.backends.BackendArray):
        __slots__ = ("dtype", "path", "shape")

        def __init__(self, path):
            self.path, self.shape, self.dtype = path, (4,), np.dtype(float)

        def __getitem__(self, key):
            return np.fromfile(self.path)[key.tuple]

    class BinaryBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            if is_during_opening:
                np.zeros(4).tofile(filename_or_obj)
            return xr.Dataset({"t": ("x", indexing.LazilyIndexedArray(SlottedArray(filename_or_obj)))})

    np.ones(4).tofile(path := str(tmp_path / "t.bin"))
    with pytest.raises(SourceChangedError, match=r"t\.bin"):
        opened = xr.open_dataset(path, engine=BinaryBackend)
        assert opened.t.chunk().sum().item() == 4
        np.zeros(4).tofile(path)
        opened.t.chunk().sum().item()


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_removed_source_of_a_virtual_dataset_is_detected(tmp_path, engine):
    h5py = pytest.importorskip("h5py")
    pytest.importorskip(engine.replace("cdf4", "CDF4"))
    with h5py.File(source_path := tmp_path / "day.h5", "w") as file:
        file["t"] = np.ones(4)
    (layout := h5py.VirtualLayout((8,), float))[:4] = h5py.VirtualSource("day.h5", "t", (4,))
    layout[4:] = h5py.VirtualSource("absent.h5", "t", (4,))
    with h5py.File(tmp_path / "all.h5", "w") as file:
        file.create_virtual_dataset("t", layout)
    options = {"phony_dims": "sort"} if engine == "h5netcdf" else {}
    opened = xr.open_dataset(tmp_path / "all.h5", engine=engine, chunks={}, **options)
    (tmp_path / "unrelated").touch()
    assert opened.t.sum().item() == 4
    source_path.unlink()
    with pytest.raises(SourceChangedError, match=r"day\.h5"):
        opened.t.max().item()


def create_repository(directory):
    icechunk, prefix = pytest.importorskip("icechunk"), f"file://{directory}/"
    container = icechunk.VirtualChunkContainer(prefix, icechunk.local_filesystem_store(str(directory)))
    (config := icechunk.RepositoryConfig.default()).set_virtual_chunk_container(container)
    storage = icechunk.local_filesystem_storage(f"{directory}/repository")
    return icechunk.Repository.create(storage, config, authorize_virtual_chunk_access={prefix: None})


@pytest.mark.long
def test_virtual_chunk_keeps_its_values_when_its_file_is_replaced(tmp_path):
    np.ones(4).tofile(path := tmp_path / "a.nc")
    session = (repository := create_repository(tmp_path)).writable_session("main")
    zarr.create_array(session.store, name="t", shape=(4,), dtype="f8", compressors=None)
    session.store.set_virtual_ref("t/c/0", f"file://{path}", offset=0, length=32)
    session.commit("Add a reference")
    array = ro.from_zarr(repository.readonly_session("main").store, "t")
    write_version(path, "netcdf4", 1)
    assert array.compute().tolist() == [1] * 4


@contextlib.contextmanager
def serve_directory(directory, has_times=True, has_validators=True):
    """The server has no range requests."""

    class FileHandler(http.server.SimpleHTTPRequestHandler):
        def send_header(self, name, value):
            if name == "Last-Modified" and not has_times:
                name, value = "ETag", str(os.stat(self.translate_path(self.path)).st_mtime_ns)
            if has_validators or name not in ("ETag", "Last-Modified"):
                super().send_header(name, value)

    class FileServer(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    handler = functools.partial(FileHandler, directory=directory)
    with FileServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.long
def test_change_is_detected_on_a_server_that_sends_only_etags(tmp_path):
    stored = zarr.create_array(tmp_path, data=np.ones(4), chunks=(2,))
    with serve_directory(tmp_path, has_times=False) as url:
        array = ro.from_zarr(url)
        assert array.sum().item() == 4
        stored[2:] = 2
        with pytest.raises(SourceChangedError, match="c/1 was modified"):
            array.compute()


@pytest.mark.long
def test_older_store_that_is_moved_in_on_a_server_is_detected_and_an_append_is_allowed(tmp_path):
    stored, _ = (zarr.create_array(tmp_path / str(value), data=np.full(4, value)) for value in (1, 2))
    os.utime(tmp_path / "2/zarr.json", (10**9, 10**9))
    with serve_directory(tmp_path) as url:
        array = ro.from_zarr(f"{url}/1")
        stored.append(np.full(4, 3))
        assert array.sum().item() == 4
        shutil.rmtree(tmp_path / "1")
        (tmp_path / "2").rename(tmp_path / "1")
        with pytest.raises(SourceChangedError, match="c/0 was modified"):
            array.compute()


@pytest.mark.long
@pytest.mark.parametrize("is_http", [False, True])
def test_selection_is_read_from_a_store_that_refuses_its_range(tmp_path, is_http):
    values = np.random.default_rng(0).integers(100, size=(12, 360, 720)).astype("f4")
    session = None if is_http else (repository := create_repository(tmp_path)).writable_session("main")
    options = {"name": "t", "chunks": values.shape, "compressors": [zarr.codecs.BloscCodec()]}
    zarr.create_array(tmp_path if is_http else session.store, data=values, **options)
    if not is_http:
        session.commit("Add an array")
    with serve_directory(tmp_path) as url:
        array = ro.from_zarr(url if is_http else repository.readonly_session("main").store, "t")
        np.testing.assert_array_equal(array[3].compute(), values[3])


@pytest.mark.long
@pytest.mark.parametrize(("length", "index"), [(300, 1), (1100, 299)])
def test_chunk_that_is_removed_from_a_server_is_detected(tmp_path, length, index):
    zarr.create_array(tmp_path, shape=(length,), dtype=float, chunks=(1,))[:300] = 1
    with serve_directory(tmp_path) as url:
        array = ro.from_zarr(url)
        assert array[index].item() == 1
        (tmp_path / f"c/{index}").unlink()
        with pytest.raises(SourceChangedError, match=f"c/{index} was removed"):
            array[index].item()


class EncodingStore(zarr.storage.WrapperStore):
    """Compresses each chunk again, with the time of the request in its header."""

    async def get(self, key, prototype, byte_range=None):
        value = await super().get(key, prototype, byte_range)
        if value is None or not key.startswith("c/"):
            return value
        data = gzip.compress(gzip.decompress(value.to_bytes()), mtime=time.time_ns() % (1 << 32))
        return prototype.buffer.from_bytes(data)


@pytest.mark.long
def test_store_that_encodes_on_demand_is_unchanged(tmp_path):
    zarr.create_array(tmp_path, data=np.ones(4), chunks=(2,), compressors=zarr.codecs.GzipCodec())
    assert ro.from_zarr(EncodingStore(zarr.storage.LocalStore(tmp_path, read_only=True))).sum().item() == 4


class NonceStore(zarr.storage.WrapperStore):
    """Appends a skippable Zstandard frame with a random nonce to each chunk."""

    async def get(self, key, prototype, byte_range=None):
        value = await super().get(key, prototype, byte_range)
        if value is None or not key.startswith("c/"):
            return value
        frame = b"\x50\x2a\x4d\x18" + (16).to_bytes(4, "little") + os.urandom(16)
        return prototype.buffer.from_bytes(value.to_bytes() + frame)


@pytest.mark.long
@pytest.mark.parametrize("filters", [None, zarr.codecs.TransposeCodec(order=(0,))])
def test_store_whose_bytes_differ_at_each_read_is_unchanged(tmp_path, filters):
    options = {"chunks": (2,), "filters": filters, "compressors": zarr.codecs.ZstdCodec()}
    stored = zarr.create_array(tmp_path, data=np.ones(4), **options)
    store = NonceStore(zarr.storage.LocalStore(tmp_path, read_only=True))
    assert zarr.open_array(store, mode="r")[:].sum() == 4
    array = ro.from_zarr(store)
    assert array.sum().item() == 4
    stored[0] = 2
    with pytest.raises(SourceChangedError):
        array.max().item()


class DirectoryStore(zarr.storage.WrapperStore):
    async def get(self, key, prototype, byte_range=None):
        return await zarr.storage.LocalStore("".join(self.path_parts)).get(key, prototype, byte_range)


@pytest.mark.long
@pytest.mark.parametrize(("is_path_known", "length"), [(True, 4), (True, 4000), (False, 4), (False, 4000)])
def test_changed_chunk_of_a_custom_store_is_detected(tmp_path, is_path_known, length):
    stored = zarr.create_array(path := str(tmp_path / "array"), shape=(length,), dtype=float, chunks=(2,))
    stored[:4] = 1
    store = DirectoryStore(zarr.storage.MemoryStore(read_only=True))
    store.path_parts = [path] if is_path_known else [path[:-1], path[-1]]
    array = ro.from_zarr(store)[:4]
    assert array.sum().item() == 4
    stored[2:] = 2
    with pytest.raises(SourceChangedError, match="c/1 was modified"):
        array.compute()


@pytest.mark.long
@pytest.mark.parametrize("is_opened_first", [True, False])
def test_repository_with_a_relative_path_is_read_from_another_directory(
    tmp_path, monkeypatch, is_opened_first
):
    icechunk = pytest.importorskip("icechunk")
    monkeypatch.chdir(tmp_path)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage("repository"))
    zarr.create_array((session := repository.writable_session("main")).store, name="t", data=np.ones(4))
    session.commit("Add an array")
    array = ro.from_zarr(store := repository.readonly_session("main").store, "t")
    monkeypatch.chdir("repository")
    assert (array if is_opened_first else ro.from_zarr(store, "t")).sum().item() == 4
    ro.to_zarr(array + 1, (session := repository.writable_session("main")).store, overwrite=True)
    session.commit("Replace the array")
    assert zarr.open_array(repository.readonly_session("main").store, mode="r")[:].tolist() == [2] * 4


@pytest.mark.long
@pytest.mark.parametrize("value", [1, 0])
def test_changed_chunk_of_a_large_archive_is_detected_after_an_opening_without_chunks(tmp_path, value):
    options = {"shape": (30_000,), "chunks": (1,), "dtype": float, "dimension_names": ["x"]}
    stored = zarr.create_array(tmp_path, name="t", **options)
    stored[0] = 1 - value
    zarr.consolidate_metadata(tmp_path)
    with serve_directory(tmp_path) as url:
        opened = xr.open_zarr(url, chunks=None)
        assert opened.t[:2].chunk().sum().item() == 1 - value
        stored[0] = value
        with pytest.raises(SourceChangedError, match="c/0 was"):
            opened.t[:3].chunk().sum().item()


def test_removed_file_of_fsspec_does_not_fail_another_write(tmp_path):
    pytest.importorskip("h5netcdf")
    write_version(path := tmp_path / "download.nc", "netcdf4", 1)
    with (
        pytest.importorskip("fsspec").open(str(path)) as file,
        xr.open_dataset(file, engine="h5netcdf", chunks={}) as opened,
    ):
        path.unlink()
        expected = write_version(tmp_path / "result.nc", "netcdf4", 2)
        xr.testing.assert_equal(xr.load_dataset(tmp_path / "result.nc"), expected)
        with pytest.raises(OSError, match=r"download\.nc"):
            opened.t.sum().item()


@pytest.mark.long
@pytest.mark.parametrize("has_times", [True, False])
def test_changed_chunk_of_an_unlisted_archive_is_detected(tmp_path, has_times):
    stored = zarr.create_array(tmp_path, name="t", data=np.ones(4), chunks=(2,), dimension_names=["x"])
    zarr.consolidate_metadata(tmp_path)
    with serve_directory(tmp_path, has_times) as url:
        opened = xr.open_zarr(url, chunks=None)
        assert opened.t[1:].chunk(1).sum().item() == 3
        stored[0] = 2
        with pytest.raises(SourceChangedError):
            opened.t.chunk().sum().item()


@pytest.mark.long
def test_change_on_a_server_is_detected_through_obstore(tmp_path):
    obstore = pytest.importorskip("obstore.store")
    stored = zarr.create_array(tmp_path, data=np.ones(2), chunks=(2,))
    with serve_directory(tmp_path) as url:
        store = obstore.HTTPStore(url, client_options={"allow_http": True})
        array = ro.from_zarr(zarr.storage.ObjectStore(store, read_only=True))
        assert array.sum().item() == 2
        stored[:] = 2
        with pytest.raises(SourceChangedError, match="c/0"):
            array.max().item()
