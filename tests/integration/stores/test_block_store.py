"""Both implementations of BlockStore have the same contract."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.block_store import TruncatedObjectError
from tests.integration.stores.s3_requests import SECRET


@pytest.fixture(autouse=True)
def client():
    """These tests need no cluster."""


@pytest.fixture(params=["directory", "s3"])
def store(request, tmp_path, url, options):
    store = open_block_store(url, options) if request.param == "s3" else open_block_store(tmp_path / "new")
    return pickle.loads(pickle.dumps(store))


def test_put_replaces_and_create_keeps(store):
    assert store.read_object("a/b") is None
    assert store.create_object("a/b", [b"12", memoryview(b"34")])
    assert not store.create_object("a/b", [b"other"])
    assert store.read_objects(["a/b", "a/c"]) == [b"1234", None]
    store.put_object("a/b", [b"new"], sync=False)
    assert store.read_object("a/b") == b"new"
    assert store.list_objects() == {"a/b": 3}


def test_one_concurrent_create_succeeds(tmp_path):
    store = open_block_store(tmp_path)
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda index: store.create_object("key", [bytes([index])]), range(8)))
    assert sum(results) == 1
    assert store.read_object("key") == bytes([results.index(True)])


def test_ranges(store):
    store.put_object("a", [np.arange(10).data])
    store.put_object("b", [b"xyz"])
    first, second, third = np.zeros((1, 2), int), np.zeros(1, int), bytearray(2)
    store.read_ranges([("a", 8, first.data), ("a", 72, second.data), ("b", 1, memoryview(third))])
    assert (first.tolist(), second.tolist(), third) == ([[1, 2]], [9], b"yz")
    for offset in (2, 3):
        with pytest.raises(TruncatedObjectError, match=store.get_url("b")):
            store.read_ranges([("b", offset, memoryview(third))])
    with pytest.raises(FileNotFoundError, match=store.get_url("c")):
        store.read_ranges([("c", 0, memoryview(third))])


def test_listing_and_deletion(store):
    assert (store.list_names(), store.list_objects("a")) == ([], {})
    for key in ("a/1", "a/b/2", "ab"):
        store.put_object(key, [key.encode()])
    assert sorted(store.list_names()) == ["a", "ab"]
    assert store.list_objects("a") == {"1": 3, "b/2": 5}
    store.delete_prefix("a")
    assert store.list_names() == ["ab"]
    store.delete_objects(["ab", "absent"])
    assert store.list_objects() == {}


def test_stored_forms_have_no_credentials(url, options):
    store = open_block_store(url, options)
    payload = store.pack_payload(store)
    assert SECRET.encode() in payload.data
    assert SECRET.encode() not in payload.public_payload.data + pickle.dumps(store.remove_credentials())
    assert store.remove_credentials().add_credentials().url == url


def test_store_of_one_process_is_refused():
    with pytest.raises(ValueError, match="nodes can write"):
        open_block_store("memory://blocks")
