"""What a coordinator may store of a source, and the removal of what release 0.2 stored."""

import pickle
import zlib

import cloudpickle
import fsspec
import msgspec
import numpy as np
import pytest
import xarray as xr
from xarray.backends import CachingFileManager
from zarr.storage import FsspecStore, WrapperStore

from reorder.array.core.lowering import make_literal
from reorder.consensus.log import Log, LogEntry, LogSnapshot
from reorder.coordinator.credential_removal import clean_log_value
from reorder.coordinator.record import CommitCut, Record, RecordCommand
from reorder.driver.core.descriptions import DescriptionTable
from reorder.driver.launch import Origin, Value
from reorder.files.object_store.credentials import pack_source
from reorder.primitives.expressions import Source, evaluate_region
from reorder.primitives.payload import Payload
from reorder.primitives.pickle_graph import dump_graph, load_graph
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE
from reorder.primitives.remote import RemotePayload, RemoteSourcePickle
from reorder.protocol.cluster import Catalog, Cut
from reorder.xarray.compat.readers import ReaderSource

SECRET = "dummy-secret"


def make_http_store():
    pytest.importorskip("aiohttp")
    return FsspecStore.from_url("http://127.0.0.1:1/a.zarr", {"headers": {"X-Key": SECRET}, "use_ssl": False})


def make_http_file():
    pytest.importorskip("aiohttp")
    return fsspec.filesystem("http", headers={"X-Key": SECRET}).open("http://127.0.0.1:1/a.nc", size=9)


class CustomReader:
    def __init__(self):
        self.key = SECRET


def test_graph_keeps_values_and_shared_objects():
    dataset = xr.Dataset({"t": ("time", [1.5, 2], {"a": {1, 2}})}, {"time": xr.date_range("2000", periods=2)})
    first, second = pickle.loads(dump_graph(load_graph(pickle.dumps([dataset, dataset], 5))))
    assert first is second
    xr.testing.assert_identical(first, dataset)


@pytest.mark.parametrize(
    "make_reader",
    [
        CustomReader,
        lambda: WrapperStore(make_http_store()),
        lambda: f"https://{SECRET}@127.0.0.1/a.nc",
        lambda: f"https://127.0.0.1/a.nc?path=a/b&signature={SECRET}",
        lambda: CachingFileManager(open, "https://127.0.0.1/a.nc", kwargs={"secret_key": SECRET}),
    ],
)
def test_reader_outside_the_allow_list_is_not_stored(make_reader):
    payload = pack_source(ReaderSource(make_reader()))
    assert SECRET.encode() in payload.data
    assert payload.public_payload.data == MISSING_SOURCE_PICKLE
    with pytest.raises(PermissionError, match="open it again"):
        payload.public_payload.load()


def test_file_system_keeps_only_the_allowed_options():
    payload = pack_source(ReaderSource(make_http_store())).public_payload
    assert payload.load().reader.fs.storage_options == {"asynchronous": True, "use_ssl": False}
    payload = pack_source(ReaderSource(make_http_file())).public_payload
    assert SECRET.encode() not in payload.data
    assert payload.load().reader.path == "http://127.0.0.1:1/a.nc"


class MemoryDisk:
    error, data = None, b""

    def read(self):
        return self.data, True

    def write(self, data, replace, is_voting, on_durable):
        self.data = data if replace else self.data + data


def contains_secret(catalog):
    envelopes = [msgspec.msgpack.decode(binding.value) for binding in catalog.bindings.values()]
    return [SECRET.encode() in (zlib.decompress(item[2]) if item[1] else item[2]) for item in envelopes]


def test_opening_a_log_removes_the_credentials_that_release_0_2_stored():
    dataset = xr.Dataset({"t": ("time", np.arange(300.0))})
    dataset.encoding["source"] = f"https://user:{SECRET}@127.0.0.1/a.zarr"
    dataset.set_close(make_http_store().close)
    header = make_literal(np.frombuffer(cloudpickle.dumps(dataset), np.uint8))
    remote_data = pickle.dumps(RemoteSourcePickle(cloudpickle.dumps(ReaderSource(make_http_file()))))
    payloads = {
        "file": RemotePayload(remote_data, remote_data),
        "url": Payload(pickle.dumps(ReaderSource(dataset.encoding["source"]))),
        "local": Payload(pickle.dumps(ReaderSource(np.arange(300.0)))),
    }
    expressions = {"header": header, **{key: Source((300,), "<f8", item) for key, item in payloads.items()}}
    values = {
        key: Value(item, (((1, 1),),), Origin(1, "open", "a.py", 1)) for key, item in expressions.items()
    }
    cut = Cut(1, bindings=DescriptionTable().encode_cut(values, ()))
    (record := Record()).catalog.apply_cut(cut)
    assert sum(contains_secret(record.catalog)) == 3
    log = Log(disk := MemoryDisk(), lambda: None)
    log.install_snapshot(LogSnapshot(1, 0, (("a",),), msgspec.msgpack.encode(record)))
    log.write_entries(2, [LogEntry(1), LogEntry(1, msgspec.msgpack.encode(CommitCut(0, cut)))])

    Log(disk, lambda: None, clean_log_value)
    cleaned_data, log = disk.data, Log(disk, lambda: None, clean_log_value)
    assert disk.data == cleaned_data
    assert SECRET.encode() not in cleaned_data
    (replayed := Catalog()).apply_cut(
        msgspec.msgpack.decode(log.get_entry(3).command, type=RecordCommand).cut
    )
    assert replayed == msgspec.msgpack.decode(log.snapshot.state, type=Record).catalog
    assert not any(contains_secret(replayed))
    actual = {key: value.expression for key, value in DescriptionTable().decode_catalog(replayed).items()}
    header_data = evaluate_region(actual["header"], ((0, header.shape[0]),), None).tobytes()
    xr.testing.assert_identical(pickle.loads(header_data), dataset)
    assert actual["file"].source.load().reader.path == "http://127.0.0.1:1/a.nc"
    assert actual["url"].source.data == MISSING_SOURCE_PICKLE
    assert actual["local"].source.data == payloads["local"].data


def migrate_expression(expression):
    values = {"key": Value(expression, (((1, 1),),), Origin(1, "open", "a.py", 1))}
    (record := Record()).catalog.apply_cut(Cut(1, bindings=DescriptionTable().encode_cut(values, ())))
    migrated = msgspec.msgpack.decode(clean_log_value(msgspec.msgpack.encode(record), True), type=Record)
    return DescriptionTable().decode_catalog(migrated.catalog)["key"].expression


def migrate_literal(values):
    return evaluate_region(migrate_expression(make_literal(values)), ((0, len(values)),), None)


def test_migration_changes_no_value_of_the_user():
    url, offset = "https://example.org/era5?tab=overview", 273
    attributes = {"source": url, "_close": 1, "convert": lambda value, scale=2: value * scale + offset}
    dataset = xr.Dataset({"t": ("time", np.arange(300.0), {"source": url})}, attrs=attributes)
    dataset.encoding["source"] = dataset.t.encoding["source"] = f"https://127.0.0.1/a.nc?key={SECRET}"
    data = migrate_literal(np.frombuffer(cloudpickle.dumps(dataset), np.uint8)).tobytes()
    assert SECRET.encode() not in data
    actual = pickle.loads(data)
    assert actual.attrs.pop("convert")(1) == 275
    assert (actual.attrs, actual.t.attrs) == ({"source": url, "_close": 1}, {"source": url})
    strings = np.array([cloudpickle.dumps(dataset)])
    assert migrate_literal(strings).tobytes() == strings.tobytes()


@pytest.mark.parametrize("query", ["", f"?key={SECRET}"])
def test_migration_removes_a_custom_reader_only_for_a_credential(query):
    reader = CustomReader()
    reader.key = f"https://example.org/format.html{query}"
    data = pickle.dumps(ReaderSource(reader))
    actual = migrate_expression(Source((300,), "<f8", Payload(data))).source.data
    assert actual == (MISSING_SOURCE_PICKLE if query else data)
