"""Runs a random program on successive clusters with one checkpoint directory, and ends each as given."""

import json
import os
import random
import subprocess
import sys
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

import psutil

from tests.checkpoint_support import read_saved_arrays
from tests.faults.checkpoint_histories.checker import Generation, find_violation
from tests.support import wait_until

DIRECTORY = Path(__file__).parent
REORDER = [sys.executable, "-m", "reorder"]
TIMEOUT = 180
OWNED_ENDINGS = ("close", "exit", "kill_owner", "crash")
"""The program has a LocalCluster. Jupyter kills a kernel that takes a few seconds to restart."""
COMMAND_ENDINGS = ("down", "sigterm", "exit_and_down", "kill_client_and_down")
"""`reorder up` has started the cluster."""
ENDINGS = OWNED_ENDINGS + COMMAND_ENDINGS
FAULTS = ("", "slow", "full", "failing")


def make_faulty_environment():
    paths = [str(DIRECTORY / "site"), os.environ.get("PYTHONPATH")]
    return os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


def kill_processes(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.suspend()  # None reacts to the death of another.
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()


def has_exited(process):
    with suppress(psutil.NoSuchProcess):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    return True


class HistoryRunner:
    def __init__(self, directory, seed, plants_loss=False):
        self.url, self._directory = directory / "store", directory
        self._random, self._steps = random.Random(seed), count(1)
        self._environment = make_faulty_environment() | {"TMPDIR": str(directory)}
        self._environment["CHECKPOINT_PLANTED_LOSS"] = "1" if plants_loss else ""
        self._previous = Generation([{}])
        self._processes = []
        self.violations = []

    def run_history(self, endings):
        """endings has, for each cluster, the way in which it ends and the fault of the store at that time."""
        try:
            for ending, fault in endings:
                with ExitStack() as self._resources:
                    self._run_generation(ending, fault)
            wait_until(lambda: all(map(has_exited, self._processes)), TIMEOUT)
            self._check_state(self._read_saved_state())
        finally:
            kill_processes(self._processes)
        return self.violations

    def _check_state(self, state):
        if violation := find_violation(self._previous, state):
            self.violations.append(violation)

    def _read_saved_state(self):
        return {name: int(values[0]) for name, values in read_saved_arrays(self.url).items()}

    def _set_fault(self, fault):
        (path := self._directory / "next.fault").write_text(fault)
        path.replace(f"{self.url}.fault")
        self._generation.has_store_failed |= fault in ("full", "failing")

    def _start_process(self, *command, **options):
        process = subprocess.Popen(list(map(str, command)), env=self._environment, text=True, **options)
        self._processes.append(psutil.Process(process.pid))
        self._resources.enter_context(process)
        self._resources.callback(process.kill)
        return process

    def _list_descendants(self, process):
        self._processes += (descendants := psutil.Process(process.pid).children(recursive=True))
        return descendants

    def _call_program(self, *command):
        print(json.dumps(command), file=self._program.stdin, flush=True)
        reply = json.loads(self._program.stdout.readline())
        if "error" in reply:
            self._generation.errors.append(reply["error"])
        return reply

    def _run_generation(self, ending, fault):
        self._generation = generation = Generation([], is_orderly=ending != "crash")
        self._set_fault("")
        interval, self._server, arguments = self._random.choice([0, 3600, 3600]), None, []
        interval = 1 if ending == "crash" else interval
        if ending in COMMAND_ENDINGS:
            arguments = [address := self._directory / f"connection-{next(self._steps)}.json"]
            self._server = self._start_process(
                *(*REORDER, "up", "--nodes=2", "--executors-per-node=1", "--memory-limit=256MiB"),
                *("-c", address, "--checkpoint", self.url, "--checkpoint-interval", interval),
            )
            wait_until(address.exists, TIMEOUT)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._program = self._start_process(
            sys.executable, DIRECTORY / "program.py", self.url, interval, *arguments, **pipes
        )
        generation.states.append(self._call_program("read")["result"])
        self._check_state(generation.states[0])
        self._previous = generation
        for _ in range(self._random.randint(1, 4)):
            self._set_fault(self._random.choice(["", "", fault]))
            self._change_name()
        if interval < 3600:
            self._set_fault("")
            wait_until(lambda: self._read_saved_state() == generation.states[-1], TIMEOUT)
            generation.saved_index = len(generation.states) - 1
        self._set_fault(fault)
        for _ in range(2):  # The first publish of a client can be written at once.
            self._change_name(may_unpublish=False)
        descendants = self._list_descendants(self._server or self._program)
        error_count = len(generation.errors)
        self._end_cluster(ending, fault, descendants, arguments)
        generation.has_final_error = len(generation.errors) > error_count

    def _change_name(self, may_unpublish=True):
        generation, name = self._generation, self._random.choice("abc")
        generation.states.append(state := dict(generation.states[-1]))
        if may_unpublish and name in state and self._random.random() < 0.4:
            del state[name]
            reply = self._call_program("unpublish", name)
        else:
            state[name] = next(self._steps)
            reply = self._call_program("publish", name, state[name])
        if "error" not in reply:
            generation.acknowledged_index = len(generation.states) - 1

    def _wait_for_status(self, process):
        if status := process.wait(TIMEOUT):
            self._generation.errors.append(f"{process.args} exited with status={status}")

    def _end_cluster(self, ending, fault, descendants, arguments):
        program = self._program
        if ending == "close":
            if self._random.random() < 0.5:
                self._call_program("close_client")
            self._call_program("close_cluster")
        elif ending == "crash":
            kill_processes([psutil.Process(program.pid), *descendants])
        elif ending in ("exit", "exit_and_down"):
            program.stdin.close()
            self._wait_for_status(program)
        elif ending in ("kill_owner", "kill_client_and_down"):
            program.kill()
        if ending == "kill_owner" and fault in ("full", "failing"):
            self._generation.is_orderly = False  # No process is left to receive an error.
            wait_until(lambda: all(map(has_exited, descendants)), TIMEOUT)
        elif ending == "kill_owner":  # The next cluster starts at once, and has to wait for this write.
            wait_until(lambda: any(self.url.glob("closing/*")) or all(map(has_exited, descendants)), TIMEOUT)
        elif ending == "sigterm":
            self._server.terminate()
        elif ending.endswith("down"):
            self._wait_for_status(self._start_process(*REORDER, "down", "-c", *arguments))
        if self._server is not None:
            self._wait_for_status(self._server)
