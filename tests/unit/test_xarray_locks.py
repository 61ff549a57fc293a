"""KeyboardInterrupt at any point where CPython runs signal handlers leaves xarray's locks released."""

import gc
import io
import itertools
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from xarray.backends import CachingFileManager
from xarray.backends.locks import HDF5_LOCK, CombinedLock, SerializableLock, get_write_lock

from reorder.xarray.compat.features import FEATURES
from reorder.xarray.compat.patching import install_features

LOCK_FACTORIES = [
    SerializableLock,
    lambda: CombinedLock([SerializableLock(), threading.Lock()]),
    lambda: CombinedLock([get_write_lock(str(uuid.uuid4())), SerializableLock()]),
]


@pytest.fixture(autouse=True)
def patch_locks():
    with install_features([item for item in FEATURES if item.module_name.endswith(".locks")]):
        yield


def try_in_other_thread(lock):
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(lock.acquire, blocking=False).result()


def run_with_interrupt(function, event_index):
    """Raise at a function entry or after a built-in call. Return the interrupt, or None if function ended."""
    indices = itertools.count()

    def raise_interrupt(frame, event, argument):
        # From Python 3.14, `with` reports the entry of a primitive lock before it protects the block.
        is_interruptible = event == "call" or (event == "c_return" and argument.__name__ != "__enter__")
        if is_interruptible and next(indices) == event_index:
            raise KeyboardInterrupt

    gc.disable()  # A collection runs the callbacks of unrelated objects, which would ignore the interrupt.
    try:
        sys.setprofile(raise_interrupt)
        function()
    except KeyboardInterrupt as interrupt:
        return interrupt
    finally:
        sys.setprofile(None)
        gc.enable()
    return None


@pytest.mark.parametrize("create_lock", LOCK_FACTORIES)
def test_interrupt_leaves_no_lock_acquired(create_lock):
    lock = create_lock()
    manager = CachingFileManager(io.BytesIO, lock=lock, cache={})

    def access_file():
        with lock:
            pass
        manager.acquire()
        manager.close()

    for event_index in itertools.count():
        interrupt = run_with_interrupt(access_file, event_index)
        assert not lock.locked(), event_index
        if interrupt is None:
            break
    assert event_index > 10


@pytest.mark.parametrize("create_lock", [*LOCK_FACTORIES, lambda: CombinedLock([threading.Semaphore()])])
def test_lock_is_held_in_the_block_and_passes_errors_on(create_lock):
    lock = create_lock()
    with pytest.raises(KeyError), lock:
        assert not try_in_other_thread(lock)
        raise KeyError
    with ExitStack() as stack:
        stack.enter_context(lock)
        assert not try_in_other_thread(lock)
    assert try_in_other_thread(lock)


@pytest.mark.skipif(not getattr(HDF5_LOCK, "reentrant", False), reason="it needs xarray's reentrant locks")
def test_reentrant_lock_is_released_by_the_outermost_block():
    lock = SerializableLock(reentrant=True)
    with lock:
        with CombinedLock([lock, other := SerializableLock()]):
            assert lock.acquire(blocking=False)
            lock.release()
        assert lock.locked()
        assert not other.locked()
    assert try_in_other_thread(lock)
