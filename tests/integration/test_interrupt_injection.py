"""KeyboardInterrupt at the points where CPython runs signal handlers: on entry to and return from a call."""

import contextlib
import random
import sys
import threading

import numpy as np
import pytest

import reorder as ro


class InterruptInjector:
    """Raises at the event_index-th event, and again at the repeat_index-th function call after that."""

    def __init__(self, event_index=-1, repeat_index=None):
        self.event_count = 0
        self._event_index = event_index
        self._repeat_index = repeat_index

    def _handle_event(self, frame, event, argument):
        # Since Python 3.14 a `with` statement reports this call, but runs no signal handler at its return.
        if event == "c_return" and argument.__name__ == "__enter__":
            return
        if event in ("call", "c_return") and "/reorder/driver/" in frame.f_code.co_filename:
            self.event_count += 1
            if self.event_count - 1 == self._event_index:
                if self._repeat_index is not None:
                    sys.settrace(self._handle_later_call)
                raise KeyboardInterrupt

    def _handle_later_call(self, frame, event, argument):
        self._repeat_index -= 1
        if self._repeat_index < 0:
            raise KeyboardInterrupt

    def run_function(self, function, *arguments):
        """Return the KeyboardInterrupt, whose traceback keeps the frames alive as a notebook does."""
        # An interrupt in a finalizer is unraisable. The second one must not hit pytest's hook for that.
        hook, unraisables = sys.unraisablehook, []
        sys.unraisablehook = unraisables.append
        try:
            sys.setprofile(self._handle_event)
            function(*arguments)
        except KeyboardInterrupt as interrupt:
            return interrupt
        finally:
            sys.setprofile(None)
            sys.settrace(None)
            sys.unraisablehook = hook
            assert all(item.exc_type is KeyboardInterrupt for item in unraisables)
        return None


def reject_tile(tile):
    raise ValueError("invalid tile")


def run_safe_launch(first, second):
    np.divmod(first * 0 + (second + 1) * 1001, 1000, out=(first, second))


def run_fallible_launch(first, second):
    with np.errstate(all="raise"):
        run_safe_launch(first, second)


def run_failing_launch(first, second):
    with contextlib.suppress(ValueError):
        ro.map_blocks(reject_tile, first, dtype=int)


def run_deferred_failure(first, second):
    with contextlib.suppress(ValueError), ro.deferred():
        ro.map_blocks(reject_tile, first, dtype=int)
        first += 500


def read_view(first, second):
    (first + 1)[::-1].compute()


def is_lock_free(lock):
    outcomes = []

    def try_lock():
        outcomes.append(lock.acquire(timeout=30))
        if outcomes[0]:
            lock.release()

    thread = threading.Thread(target=try_lock)
    thread.start()
    thread.join()
    return outcomes[0]


@pytest.mark.long
@pytest.mark.parametrize(
    "statement", [run_safe_launch, run_fallible_launch, run_failing_launch, run_deferred_failure, read_view]
)
def test_interrupt_never_tears_a_launch_or_breaks_the_client(shared_cluster, statement):
    generator = random.Random(statement.__name__)
    with ro.connect(shared_cluster.address, runahead=False) as client:
        first, second = ro.zeros(2, chunks=1, dtype=int) + 0, ro.zeros(2, chunks=1, dtype=int) + 0
        counter = InterruptInjector()
        counter.run_function(statement, first, second)
        previous = second.tolist()[0]
        interrupt_count = 0
        for event_index in generator.sample(range(counter.event_count), 100):
            injector = InterruptInjector(event_index, generator.choice([None, None, 0, 1, 2, 4]))
            interrupt = injector.run_function(statement, first, second)
            interrupt_count += interrupt is not None
            assert is_lock_free(client.session.lock), f"{event_index=}"
            assert client.mode == "precise"
            with (
                contextlib.suppress(ValueError)
                if statement is run_deferred_failure
                else contextlib.nullcontext()
            ):
                client.sync()
            values = {*first.tolist(), *second.tolist()}
            assert values in ({previous}, {previous + 1}), f"{event_index=}"
            (previous,) = values
        assert interrupt_count > 50
        for fault in client.get_faults():
            fault.release()
        del first, second, interrupt
        client.sync()
        assert not client.session.queue.get_unretired_load().launches


@pytest.mark.long
def test_interrupt_never_loses_the_error_of_a_block_that_does_not_wait(shared_cluster):
    def run_block(array, handles):
        with ro.deferred(wait=False) as job:
            ro.map_blocks(reject_tile, array, dtype=int)
            handles.append(job)
        assert int(array[0]) == 1
        with contextlib.suppress(ValueError):
            job.result()

    with ro.connect(shared_cluster.address, runahead=False) as client:
        array, counter = ro.zeros(2, chunks=1, dtype=int) + 1, InterruptInjector()
        counter.run_function(run_block, array, [])
        for event_index in random.Random(0).sample(range(counter.event_count), 200):
            InterruptInjector(event_index).run_function(run_block, array, handles := [])
            assert is_lock_free(client.session.lock), f"{event_index=}"
            assert client.mode == "precise"
            with contextlib.suppress(ValueError):
                client.sync()
            for job in handles:
                assert job.done(), f"{event_index=}"
                with pytest.raises(ValueError, match="invalid tile"):
                    job.result()
            client.sync()
