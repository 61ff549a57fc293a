"""The confined fork follows the program as far as it safely can, and the parent observes nothing of it."""

import signal
import subprocess
import sys
import textwrap

import psutil
import pytest

PRELUDE = """
import ast, atexit, fcntl, logging, mmap, os, random, signal
import socket, sqlite3, subprocess, sys, threading, time
import numpy as np
from reorder.confinement.filters import is_confinement_available
from reorder.confinement.fork import exit_child, fork_confined

assert is_confinement_available()

def run_in_fork(function, timeout=20):
    '''Return the exit code of a fork that calls function, and the repr of the result.'''
    fork = fork_confined(256 << 20, timeout)
    if fork.pid == 0:
        try:
            result = function()
        except BaseException as error:
            result = type(error).__name__
        os.write(fork.descriptor, repr(result).encode())
        exit_child()
    data = os.read(fork.descriptor, 65536)
    # After an interrupt inside eval, CPython exits with SIGINT although the exception was caught.
    return fork.reap(), ast.literal_eval(data.decode()) if data else None
"""


@pytest.fixture
def run_program(tmp_path):
    def run(program):
        command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program)]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
        assert (result.returncode, result.stderr) == (0, "")
        return eval(result.stdout)

    return run


def test_calls_outside_the_allow_list_kill_the_fork(run_program):
    assert run_program("""
        os.mkfifo("fifo")
        sender, receiver = socket.socketpair()
        database = sqlite3.connect("database")
        appended, updated = open("appended", "ab", buffering=0), open("updated", "w+b", buffering=0)
        functions = [
            lambda: appended.write(b"x"),
            lambda: updated.write(b"x"),
            lambda: open("created", "w"),
            lambda: open("fifo"),
            lambda: os.open("fifo", os.O_RDONLY),
            lambda: os.mkdir("created"),
            lambda: os.unlink("fifo"),
            lambda: os.system("touch created"),
            lambda: os.kill(os.getppid(), signal.SIGTERM),
            lambda: sender.send(b"x"),
            lambda: database.execute("create table t (x)"),
        ]
        print([{run_in_fork(function) for function in functions}, sorted(os.listdir())])
    """) == [{(-signal.SIGSYS, None)}, ["appended", "database", "fifo", "updated"]]


def test_output_is_discarded_without_stopping_the_fork(run_program):
    assert run_program("""
        import io, tqdm
        logging.basicConfig(filename="log")
        list(tqdm.tqdm(range(2), file=io.StringIO()))
        def write_output():
            print("text", flush=True)
            logging.warning("text")
            return sum(tqdm.tqdm(range(4)))
        print([run_in_fork(write_output), open("log").read()])
    """) == [(0, 6), ""]


def test_files_are_read_at_a_private_offset_and_pipes_not_at_all(run_program):
    assert run_program("""
        with open("input", "w") as file:
            file.write("abcdef")
        file = open("input", "rb", buffering=0)
        file.read(2)
        read_end, write_end = os.pipe()
        os.write(write_end, b"data")
        print([
            run_in_fork(lambda: (file.read(2), open("input").read(), __import__("colorsys").__name__)),
            file.read(2),
            run_in_fork(lambda: os.read(read_end, 4), timeout=0.2),
            os.read(read_end, 4),
        ])
    """) == [(0, (b"cd", "abcdef", "colorsys")), b"cd", (-signal.SIGALRM, None), b"data"]


def test_stores_to_shared_mappings_do_not_reach_the_parent(run_program):
    assert (
        run_program("""
        arrays = [np.memmap("file", mode="w+", shape=10), np.frombuffer(mmap.mmap(-1, 10), np.uint8)]
        def increment(array):
            array[0] += 1
            return int(array[0])
        for array in arrays:
            increment(array)
        print([(run_in_fork(lambda: increment(array)), int(array[0])) for array in arrays])
    """)
        == [((-signal.SIGSEGV, None), 1)] * 2
    )


def test_fork_handlers_and_finalizers_have_no_effect(run_program):
    assert run_program("""
        import ctypes
        events = []
        log, shared = open("log", "wb", buffering=0), mmap.mmap(-1, 1)
        native_handler = ctypes.CFUNCTYPE(None)(lambda: events.append("native"))
        ctypes.CDLL(None)["__register_atfork"](native_handler, native_handler, None, None)
        os.register_at_fork(before=lambda: events.append("python"), after_in_child=lambda: log.write(b"x"))
        codes = [run_in_fork(int)[0]]
        os.register_at_fork(after_in_child=lambda: shared.write(b"x"))
        codes.append(run_in_fork(int)[0])
        print([codes, events, open("log").read(), shared[0]])
    """) == [[0, -signal.SIGSEGV], [], "", 0]


def test_finalizer_of_another_thread_runs_confined(run_program):
    assert (
        run_program("""
        import tempfile
        local, is_ready = threading.local(), threading.Event()
        def hold_file():
            local.file = tempfile.NamedTemporaryFile(dir=".")
            is_ready.set()
            time.sleep(100)
        threading.Thread(target=hold_file, daemon=True).start()
        is_ready.wait()
        run_in_fork(int)
        print(len(os.listdir()))
    """)
        == 1
    )


def test_parent_sees_no_signal_no_child_and_no_held_lock(run_program):
    assert run_program("""
        events = []
        signal.signal(signal.SIGCHLD, lambda *_: events.append("SIGCHLD"))
        file = open("lock", "w")
        fcntl.flock(file, fcntl.LOCK_EX)
        descriptor_count = len(os.listdir("/proc/self/fd"))
        fork = fork_confined(1 << 28, 20)
        if fork.pid == 0:
            time.sleep(100)
        file.close()
        file = open("lock", "w")
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        try:
            os.wait()
        except ChildProcessError:
            events.append("no child")
        fork.kill()
        code = fork.reap()
        leaked_count = len(os.listdir("/proc/self/fd")) - descriptor_count
        print([code, events, leaked_count, list(signal.pthread_sigmask(signal.SIG_BLOCK, ()))])
    """) == [-signal.SIGKILL, ["no child"], 0, []]


def test_interrupt_during_the_fork_leaves_the_interpreter_as_it_was(run_program):
    assert run_program("""
        import _imp, gc
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        states = set()
        for step in range(200):
            try:
                signal.setitimer(signal.ITIMER_REAL, 1e-4 * (step + 1))
                run_in_fork(int)
                time.sleep(1)
            except KeyboardInterrupt:
                states.add((gc.isenabled(), _imp.lock_held(), *signal.pthread_sigmask(signal.SIG_BLOCK, ())))
        print(states)
    """) == {(True, False)}


def test_random_state_is_kept_and_memory_is_bounded(run_program):
    predicted, actual, allocation = run_program("""
        print([run_in_fork(random.random)[1], random.random(), run_in_fork(lambda: bytearray(1 << 30))])
    """)
    assert predicted == actual
    assert allocation == (0, "MemoryError")


@pytest.mark.long
def test_fork_works_beside_busy_threads_and_blas(run_program):
    assert run_program("""
        matrix, is_stopped, sums = np.ones((300, 300)), threading.Event(), set()
        def multiply():
            while not is_stopped.is_set():
                sums.add(float((matrix @ matrix).sum()))
        def spin():
            while not is_stopped.is_set():
                pass
        threads = [threading.Thread(target=function) for function in (multiply, spin)]
        for thread in threads:
            thread.start()
        results = {run_in_fork(lambda: time.sleep(0.001) or 7) for _ in range(5)}
        is_stopped.set()
        for thread in threads:
            thread.join()
        print([results, sums])
    """) == [{(0, 7)}, {300.0**3}]


def test_end_of_script_runs_no_handler_twice(run_program):
    assert run_program("""
        atexit.register(os.mkdir, "created_at_exit")
        fork = fork_confined(1 << 28, 20)
        if fork.pid:
            print([fork.reap(), os.listdir()])
    """) == [0, []]


def test_fork_dies_with_its_parent(tmp_path):
    program = PRELUDE + "print(fork_confined(1 << 28, 0).pid, flush=True); time.sleep(100)"
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        child = psutil.Process(int(parent.stdout.readline()))
        parent.kill()
    assert psutil.wait_procs([child], timeout=30)[1] == []
