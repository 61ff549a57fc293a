"""Durable blocks survive any sequence of evictions, reloads and failed requests."""

from contextlib import suppress
from random import Random

import pytest

from reorder.storage.interface import StorageFullError
from tests.unit.storage_harness import KIB, StoreHarness, corrupt_file, make_bytes

BLOCK_BYTES = 128 * KIB


@pytest.mark.parametrize("seed", range(5))
def test_random_history_keeps_durable_blocks_and_returns_no_wrong_byte(tmp_path, seed):
    random, live_keys, durable_keys, corrupt_keys = Random(seed), [], set(), set()
    with StoreHarness(tmp_path, 8 * BLOCK_BYTES, 4 * BLOCK_BYTES + 64 * KIB) as node:
        for version_id in range(1, 80):
            with suppress(StorageFullError):
                node.put((version_id, 0), BLOCK_BYTES)
                live_keys.append((version_id, 0))
            live_keys = [key for key in live_keys if key in node.store or key not in corrupt_keys]
            keys = random.sample(live_keys, min(len(live_keys), random.choice([1, 1, 2, 6])))
            if node.call(node.store.persist_revocably, keys) is None:
                durable_keys.update(keys)
            if random.random() < 0.4:
                node.store.release_memory(8 * BLOCK_BYTES)
            key = random.choice([key for key in live_keys if key in node.store])
            if random.random() < 0.2 and key not in corrupt_keys and node.get_location(key).is_segment:
                corrupt_file(node.get_location(key).path, 64 + random.randrange(BLOCK_BYTES))
                corrupt_keys.add(key)
            if random.random() < 0.5:
                data = node.read(key)
                assert data == make_bytes(key, BLOCK_BYTES) or (data is None and key in corrupt_keys)
            while len(live_keys) > 6 or len(durable_keys) > 2:
                key = random.choice(sorted(durable_keys) if len(durable_keys) > 2 else live_keys)
                node.store.discard_version(key[0])
                live_keys = [item for item in live_keys if item != key]
                durable_keys.discard(key)
        node.restart()
        assert all(node.read(key) == make_bytes(key, BLOCK_BYTES) for key in durable_keys - corrupt_keys)
