"""Runs a second writer at a chosen step of a Zarr write."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
import xarray as xr
import zarr

from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_transaction import ZarrTransaction
from tests.support import wait_until


def make_dataset(length, **values):
    return xr.Dataset({name: ("time", np.full(length, float(value))) for name, value in values.items()})


def run_before_publication(monkeypatch, write, owner=WriteBarrier, name="commit_launches"):
    """Run write in another thread before the next call of owner.name, and wait for it."""
    original, pending = getattr(owner, name), [write]

    def write_and_continue(*args):
        if pending:
            with ThreadPoolExecutor(1) as pool:
                pool.submit(pending.pop()).result()
        return original(*args)

    monkeypatch.setattr(owner, name, write_and_continue)


def check_replacement_keeps_other_write(monkeypatch, target, zarr_format, is_append):
    """The other tool writes as soon as the replacement has begun, before anything is staged."""
    options = {**target, "consolidated": False, "zarr_format": zarr_format}
    make_dataset(2, rain=1).to_zarr(**options)
    array = zarr.open_array(**target, path="rain")
    write = partial(array.append, [7]) if is_append else partial(array.__setitem__, 1, 7)
    run_before_publication(monkeypatch, write, ZarrTransaction, "commit")
    with pytest.raises(FileExistsError, match=r"another writer changed .*rain/"):
        make_dataset(2, rain=2).chunk().to_zarr(**options, mode="w")
    assert zarr.open_array(**target, path="rain")[:].tolist() == [1] * (1 + is_append) + [7]


def append_concurrently(monkeypatch, lock_module, first_target, second_target):
    """Start a second append when the first has been validated. Return the error of the second, or None.

    The first continues once the second has ended, or has staged its files and polls a lock in lock_module.
    """
    is_staged, is_validated, is_polling = (threading.Event() for _ in range(3))
    commit_launches, check_conflicts = WriteBarrier.commit_launches, ZarrTransaction._check_conflicts
    call_indices, clock = itertools.count(), lock_module.time

    class ObservedClock:
        time, monotonic = clock.time, clock.monotonic

        def sleep(self, seconds):
            is_polling.set()
            clock.sleep(seconds)

    def commit_and_pause(barrier):
        commit_launches(barrier)
        if next(call_indices) == 0:
            is_staged.set()
            assert is_validated.wait(60)

    def check_and_pause(transaction):
        check_conflicts(transaction)
        if not is_validated.is_set():
            is_validated.set()
            wait_until(lambda: second.done() or is_polling.is_set())

    monkeypatch.setattr(lock_module, "time", ObservedClock())
    monkeypatch.setattr(WriteBarrier, "commit_launches", commit_and_pause)
    monkeypatch.setattr(ZarrTransaction, "_check_conflicts", check_and_pause)
    options = {"append_dim": "time", "consolidated": False}
    with ThreadPoolExecutor(1) as pool:
        second = pool.submit(make_dataset(2, rain=2).to_zarr, **second_target, **options)
        assert is_staged.wait(60)
        make_dataset(2, rain=1).to_zarr(**first_target, **options)
    return second.exception()
