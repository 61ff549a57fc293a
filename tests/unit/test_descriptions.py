"""The stored format of array descriptions, and the migrations from released formats."""

import json
import os
import pickle
import re
import secrets
import shutil
import zlib
from importlib.util import find_spec
from pathlib import Path

import msgspec
import numpy as np
import pytest

from reorder.driver.core.descriptions import PAYLOAD_KEY_PREFIX, DescriptionTable
from reorder.driver.launch import Origin, Value
from reorder.errors import ClusterError, SourceChangedError
from reorder.files.posix import fingerprints
from reorder.primitives.expressions import Source, Stored, Strided, evaluate_region
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.remote import RemotePayload
from reorder.protocol.cluster import Binding, Catalog, Cut
from reorder.protocol.grid import get_region_slices, make_full_region
from reorder.protocol.version import Placement, Version

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/descriptions"
COMPRESSED_PREFIX = msgspec.msgpack.encode([2, True, None])[:-1]


def commit_values(table, catalog, values):
    cut = Cut(catalog.cut_number + 1, bindings=table.encode_cut(values, ()))
    catalog.apply_cut(cut)
    table.commit_cut(values)
    return cut


def make_value(payload, filename="script.py"):
    view = Strided(Source((1000,), "<f8", payload), (2,), (3,), ((2,),))
    return Value(view, (((2, 1),),), Origin(1, "open", filename, 7))


def evaluate_value(value, versions=None):
    def read_version(version, region):
        return versions[str(version.id)][get_region_slices(region)]

    return evaluate_region(value.expression, make_full_region(value.expression.shape), read_version)


def replace_in_description(data, old, new):
    if not data.startswith(COMPRESSED_PREFIX):
        return data.replace(old, new)
    body = zlib.decompress(msgspec.msgpack.decode(data)[2])
    return msgspec.msgpack.encode([2, True, zlib.compress(body.replace(old, new))])


@pytest.fixture
def unpack_fixture(tmp_path, monkeypatch):
    """The pickles hold absolute paths, so the name of a link of the same length replaces their directory."""
    link = Path("/tmp", secrets.token_hex(14))

    def unpack_archive(name):
        shutil.unpack_archive(FIXTURE_DIRECTORY / name, tmp_path)
        files = json.loads((tmp_path / "files.json").read_text())
        old_name = Path(files["directory"]).name
        states = {path.replace(old_name, link.name): tuple(state) for path, state in files["states"].items()}
        monkeypatch.setattr(fingerprints, "get_file_state", states.__getitem__)
        return lambda data: replace_in_description(data, old_name.encode(), link.name.encode())

    link.symlink_to(tmp_path)
    monkeypatch.chdir(tmp_path)
    yield unpack_archive
    link.unlink()


@pytest.fixture(params=[1, 2])
def released_catalog(request, unpack_fixture):
    relocate_paths = unpack_fixture(f"version_{request.param}.zip")
    catalog = msgspec.msgpack.decode(Path("catalog.msgpack").read_bytes(), type=Catalog)
    for key, binding in catalog.bindings.items():
        catalog.bindings[key] = msgspec.structs.replace(binding, value=relocate_paths(binding.value))
    return catalog


@pytest.mark.filterwarnings("ignore:Numcodecs codecs")
def test_released_source_is_read_without_the_private_classes_that_it_names(unpack_fixture):
    relocate_paths = unpack_fixture("sources_2.zip")
    with np.load("expected.npz") as expected:
        for name, data in msgspec.msgpack.decode(Path("sources.msgpack").read_bytes()).items():
            if name.startswith("h5netcdf") and not find_spec("h5netcdf"):
                continue
            source = Source(expected[name].shape, expected[name].dtype.str, Payload(relocate_paths(data)))
            value = Value(source, (((1, 1),),), Origin(1, "open", "script.py", 7))
            commit_values(DescriptionTable(), catalog := Catalog(), {name: value})
            value = DescriptionTable().decode_catalog(catalog)[name]
            np.testing.assert_array_equal(evaluate_value(value), expected[name], name, strict=True)
            converted = pickle.dumps(value.expression.source.load())
            assert not re.search(rb"xarray\.(backends|coding|core)|zarr\.core", converted), name


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_every_array_of_a_released_format_keeps_its_values(released_catalog, is_rewritten):
    values = (table := DescriptionTable()).decode_catalog(released_catalog)
    if is_rewritten:
        commit_values(table, released_catalog, values)
        values = DescriptionTable().decode_catalog(released_catalog)
    with np.load("expected.npz", allow_pickle=True) as expected, np.load("versions.npz") as versions:
        assert set(values) == {f"published/{name}" for name in expected}
        for name in expected:
            value = values[f"published/{name}"]
            np.testing.assert_array_equal(evaluate_value(value, versions), expected[name], name, strict=True)
            assert value.origin.filename.endswith(("write_version_1.py", "write_descriptions.py"))


@pytest.mark.parametrize("name", ["zarr", "packed_zarr", "netcdf"])
def test_migrated_source_still_detects_a_change(released_catalog, monkeypatch, name):
    monkeypatch.setattr(fingerprints, "get_file_state", lambda path: (0, 0, 0))
    with pytest.raises(SourceChangedError):
        evaluate_value(DescriptionTable().decode_catalog(released_catalog)[f"published/{name}"])


def test_shared_source_is_recorded_once_and_removed_with_its_last_user():
    table, catalog, payload = DescriptionTable(), Catalog(), pack_importable(np.arange(1000.0))
    commit_values(table, catalog, {"a": make_value(payload)})
    assert list(
        commit_values(
            table, catalog, {"a": None, "b": make_value(payload), "c": make_value(payload)}
        ).bindings
    ) == list("abc")
    values = (table := DescriptionTable()).decode_catalog(catalog)
    assert {key: evaluate_value(value).tolist() for key, value in values.items()} == {
        "b": [3, 5],
        "c": [3, 5],
    }
    commit_values(table, catalog, {"b": None})
    assert sum(key.startswith(PAYLOAD_KEY_PREFIX) for key in catalog.bindings) == 1
    commit_values(table, catalog, {"c": None})
    assert not catalog.bindings


def test_cut_that_does_not_commit_leaves_no_trace():
    table, catalog, value = DescriptionTable(), Catalog(), make_value(pack_importable(np.arange(1000.0)))
    table.encode_cut({"a": value}, ())
    commit_values(table, catalog, {"b": value})
    assert evaluate_value(DescriptionTable().decode_catalog(catalog)["b"]).tolist() == [3, 5]


@pytest.mark.parametrize("padding_length", [0, 500])
def test_only_the_public_form_of_a_remote_source_is_stored(padding_length):
    private, public = (pack_importable(text + " " * padding_length).data for text in ("password", "public"))
    commit_values(DescriptionTable(), catalog := Catalog(), {"a": make_value(RemotePayload(private, public))})
    assert b"password" not in msgspec.msgpack.encode(catalog)
    payload = DescriptionTable().decode_catalog(catalog)["a"].expression.base.source
    assert (type(payload), payload.data) == (RemotePayload, public)


def test_file_name_need_not_be_unicode():
    filename = os.fsdecode(b"caf\xe9.py")
    commit_values(DescriptionTable(), catalog := Catalog(), {"a": make_value(pack_importable(0), filename)})
    catalog = msgspec.msgpack.decode(msgspec.msgpack.encode(catalog), type=Catalog)
    assert DescriptionTable().decode_catalog(catalog)["a"].origin.filename.startswith("caf")


def test_later_format_is_refused():
    catalog = Catalog(bindings={"a": Binding("script.py:7", msgspec.msgpack.encode([3, None]))})
    with pytest.raises(ClusterError, match="format=3"):
        DescriptionTable().decode_catalog(catalog)


def test_binding_of_a_removed_version_is_dropped(caplog):
    catalog, intact = Catalog(), make_value(Payload(b"source"))
    removed = Stored(Version(1, "<f8", intact.tiles, Placement(1, 1, 0), 5))
    values = {"published/stale": Value(removed, intact.tiles, intact.origin), "published/intact": intact}
    commit_values(DescriptionTable(), catalog, values)
    table = DescriptionTable()
    assert list(table.decode_catalog(catalog)) == ["published/intact"]
    assert "published/stale" in caplog.text
    commit_values(table, catalog, {})
    assert list(catalog.bindings) == ["published/intact"]
