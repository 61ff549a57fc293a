"""On a full file system, a write to a large folio that has a hole raises SIGBUS."""

import errno
import os
import random
from contextlib import closing
from unittest.mock import Mock

import pytest

from reorder.storage.arena import OverflowArena
from reorder.storage.arena_mapping import get_chunks
from reorder.storage.mapping import PAGE_BYTES
from tests.unit.storage_harness import KIB, MIB


def get_pages(offset, size):
    return range(offset // PAGE_BYTES, (offset + size) // PAGE_BYTES)


def test_arena_reserves_exactly_the_chunks_of_its_buffers(tmp_path, monkeypatch):
    def reserve_pages(_, *span):
        """The emulation of posix_fallocate writes zeros, so it must not touch a live buffer."""
        assert all(set(get_pages(*span)).isdisjoint(get_pages(*buffer)) for buffer in buffers)
        reserved_pages.update(get_pages(*span))

    reserved_pages, buffers, jobs, rng = set(), [], [], random.Random(0)
    monkeypatch.setattr(os, "posix_fallocate", reserve_pages)
    monkeypatch.setattr(
        "reorder.storage.arena.punch_hole",
        lambda _, *span: reserved_pages.difference_update(get_pages(*span)),
    )
    with closing(OverflowArena(tmp_path, 64 * MIB, Mock(submit=lambda *job: jobs.append(job)))) as arena:
        for _ in range(100):
            for _ in range(rng.randint(0, len(buffers))):
                arena.free(*buffers.pop(rng.randrange(len(buffers))))
            # These allocations precede the worker's jobs for the freed buffers.
            for size in rng.choices([PAGE_BYTES, 256 * KIB, 2 * MIB, 5 * MIB], k=rng.randrange(4)):
                buffers.append((arena.allocate(size), size))
            while jobs:
                function, callback = jobs.pop(0)
                callback(function())
            chunks = {chunk for buffer in buffers for chunk in get_chunks(*buffer)}
            expected = {page for chunk in chunks for page in get_pages(chunk * 2 * MIB, 2 * MIB)} - {0}
            assert not reserved_pages ^ expected


def test_chunk_of_a_failed_allocation_is_reserved_again(tmp_path, monkeypatch):
    with closing(OverflowArena(tmp_path, 64 * MIB, Mock())) as arena:
        monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=[OSError(errno.ENOSPC, "full"), None]))
        with pytest.raises(OSError, match="full"):
            arena.allocate(PAGE_BYTES)
        arena.allocate(PAGE_BYTES)
    first_call, second_call = os.posix_fallocate.call_args_list
    assert first_call == second_call
