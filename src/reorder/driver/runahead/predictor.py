"""The two ends of the pipe between the runahead fork and the real driver."""

import os
import resource
import select
import signal
import struct
import threading
import time
from _thread import start_new_thread
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec

from reorder.confinement.fork import SETUP_FAILED_EXIT_CODE, ConfinedFork, set_child_timeout
from reorder.driver.entry import Entry, Prediction
from reorder.driver.frontend.atomic import call_with_lock
from reorder.primitives.stage import encode_inline, make_decoder

CHILD_TIMEOUT_SECONDS = 10.0
"""The fork ends if it computes for this long without a launch."""
LOOKAHEAD_SECONDS = 2.0
"""The longest that a launch is delayed while a fork looks for its consumer."""
MAX_DEPTH = 64
"""Entries by which the predictions may lead the real driver."""
MAX_PREDICTION_BYTES = 1 << 22
"""With MAX_DEPTH, this bounds the memory that the real driver spends on predictions."""
BASE_PAGE_FAULTS = 16384
PAGE_FAULTS_PER_PREDICTION = 512
"""While the fork lives, each first store to a page copies it. Either process may take this many faults."""

_MONITOR_INTERVAL_SECONDS = 0.02
_LENGTH = struct.Struct("<I")
_CHILD_REASONS = ("end of program", "sync point", "side effects", "large argument", "interrupt")
"""Indexed by exit code."""
_SIGNAL_REASONS = {
    signal.SIGSYS: "system call",
    signal.SIGSEGV: "shared memory",
    signal.SIGALRM: "timeout",
}
_decode_prediction = make_decoder(Prediction)


def exit_with_reason(reason: str) -> NoReturn:
    """In the fork: end the process with the exit code for reason."""
    os._exit(_CHILD_REASONS.index(reason) if reason in _CHILD_REASONS else 0)


def write_prediction(descriptor: int, entry: Entry) -> None:
    """In the fork: send entry. Blocks while the fork is too far ahead."""
    if sum(values.nbytes for values in entry.uploads.values()) > MAX_PREDICTION_BYTES:
        exit_with_reason("large argument")
    data = encode_inline(
        Prediction(entry.ordinal, entry.load, entry.make_descriptor(), entry.encode_uploads())
    )
    if len(data) > MAX_PREDICTION_BYTES:
        exit_with_reason("large argument")
    set_child_timeout(0)
    write_message(descriptor, data)
    set_child_timeout(CHILD_TIMEOUT_SECONDS)


def write_message(descriptor: int, data: bytes) -> None:
    remaining = memoryview(_LENGTH.pack(len(data)) + data)
    while remaining:
        remaining = remaining[os.write(descriptor, remaining) :]


def read_messages(fork: ConfinedFork) -> list[bytes]:
    """In the real driver: return what fork writes within LOOKAHEAD_SECONDS, and reap it."""
    buffer, deadline, poller = bytearray(), time.monotonic() + LOOKAHEAD_SECONDS, select.poll()
    try:
        poller.register(fork.descriptor, select.POLLIN)
        while poller.poll(1000 * max(0.0, deadline - time.monotonic())) and (
            data := os.read(fork.descriptor, 1 << 16)
        ):
            buffer += data
    finally:
        fork.kill()
        fork.reap()
    return list(iter(partial(_take_message, buffer), None))


def _take_message(buffer: bytearray) -> bytes | None:
    """Remove and return the first message, if buffer has all of it."""
    if len(buffer) < _LENGTH.size or len(buffer) < (end := _LENGTH.size + _LENGTH.unpack_from(buffer)[0]):
        return None
    data = bytes(buffer[_LENGTH.size : end])
    del buffer[:end]
    return data


def _describe_exit_code(code: int) -> str:
    if 0 <= code < len(_CHILD_REASONS):
        return _CHILD_REASONS[code]
    if code < 0:
        return _SIGNAL_REASONS.get(-code, "crash")  # type: ignore[call-overload, no-any-return]
    return "fork failed" if code == SETUP_FAILED_EXIT_CODE else "end of program"


class Predictor:
    """In the real driver: a thread that passes on the predictions of one fork, monitors it and reaps it."""

    def __init__(
        self,
        fork: ConfinedFork,
        ordinal: int,
        on_prediction: Callable[["Predictor", Prediction], None],
        on_end: Callable[["Predictor"], None],
    ) -> None:
        self.driver_ordinal = self.predicted_ordinal = ordinal
        self.progress_time = time.monotonic()
        self.end_reason: str | None = None
        """Why the fork ended. The first reason stands."""
        self._fork = fork
        self._on_prediction = on_prediction
        self._on_end = on_end
        self._prediction_count = 0
        self._initial_page_faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        self._next_monitor_time = self.progress_time + _MONITOR_INTERVAL_SECONDS
        self._reap_lock = threading.Lock()
        """Held permanently once reaping starts, after which the pid may belong to another process."""
        self._running_lock = threading.Lock()

    def start_thread(self) -> None:
        """The caller's thread never has the Thread object, whose finalizer would discard a KeyboardInterrupt.

        Thread.start would turn one into a RuntimeError while it waits for its Event.
        """
        (start_lock := threading.Lock()).acquire()
        start_new_thread(self._create_thread, (start_lock,))
        start_lock.acquire()

    def _create_thread(self, start_lock: threading.Lock) -> None:
        try:
            threading.Thread(
                target=self._run_thread, args=[start_lock], name="reorder-runahead", daemon=True
            ).start()
        except RuntimeError:  # The limit of threads is reached, or the interpreter exits.
            self._run_thread(start_lock)

    def _run_thread(self, start_lock: threading.Lock) -> None:
        with self._running_lock:
            start_lock.release()
            self._serve_fork()

    def kill_fork(self, reason: str) -> None:
        self.end_reason = self.end_reason or reason
        if self._reap_lock.acquire(blocking=False):
            try:
                self._fork.kill()
            finally:
                self._reap_lock.release()

    def wait_until_reaped(self, timeout: float) -> bool:
        return call_with_lock(self._running_lock, timeout, lambda: None)

    def _serve_fork(self) -> None:
        try:
            self._read_predictions()
        except msgspec.DecodeError:
            self.kill_fork("crash")
        finally:
            self._reap_lock.acquire()
            self._fork.kill()
            code = self._fork.reap()
            self.end_reason = self.end_reason or _describe_exit_code(code)
            self._on_end(self)

    def _read_predictions(self) -> None:
        poller = select.poll()
        poller.register(self._fork.descriptor, select.POLLIN)
        buffer = bytearray()
        while self.end_reason is None:
            self._check_page_faults()
            if self.predicted_ordinal - self.driver_ordinal >= MAX_DEPTH:
                time.sleep(_MONITOR_INTERVAL_SECONDS / 4)
            elif (message := _take_message(buffer)) is not None:
                prediction = _decode_prediction(message)
                self.predicted_ordinal, self.progress_time = prediction.ordinal, time.monotonic()
                self._prediction_count += 1
                self._on_prediction(self, prediction)
            elif poller.poll(1000 * _MONITOR_INTERVAL_SECONDS):
                if not (data := os.read(self._fork.descriptor, 1 << 16)):
                    return
                buffer += data

    def _check_page_faults(self) -> None:
        if (now := time.monotonic()) < self._next_monitor_time:
            return
        self._next_monitor_time = now + _MONITOR_INTERVAL_SECONDS
        own_faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt - self._initial_page_faults
        fork_faults = int(Path(f"/proc/{self._fork.pid}/stat").read_bytes().rpartition(b")")[2].split()[7])
        if (
            max(own_faults, fork_faults)
            > BASE_PAGE_FAULTS + PAGE_FAULTS_PER_PREDICTION * self._prediction_count
        ):
            self.kill_fork("memory")
