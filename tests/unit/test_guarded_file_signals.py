"""A periodic signal nests in its handler if GuardedFile adds much work to that."""

import signal
import sys
import weakref

import pytest

from reorder.files.guarded_file import GuardedFile


def test_wrapped_handler_does_not_convert_every_handler_to_an_enum(tmp_path):
    signal_numbers, module_names = [], set()
    previous_handler = signal.signal(signal.SIGUSR1, lambda number, _: signal_numbers.append(number))
    try:
        with GuardedFile(tmp_path / "a.nc", "w"):
            sys.setprofile(lambda frame, *_: module_names.add(frame.f_globals.get("__name__")))
            signal.raise_signal(signal.SIGUSR1)
            sys.setprofile(None)
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGUSR1, previous_handler)
    assert signal_numbers == [signal.SIGUSR1]
    assert GuardedFile.__module__ in module_names
    assert "signal" not in module_names


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_interrupt_in_a_weakref_callback_is_raised_at_the_close(tmp_path):
    with pytest.raises(KeyboardInterrupt), GuardedFile(tmp_path / "file", "w"):
        referent = set()
        reference = weakref.ref(referent, lambda _: signal.raise_signal(signal.SIGINT))
        del referent
    assert reference() is None
