"""One driver session: run a random program and append what was sent and returned to a history file.

Running it again on the same history continues the history: the new driver records what it recovers.
SIGTERM ends the session in an orderly way, SIGINT interrupts a statement,
and SIGUSR1 prints every thread's stack.
"""

import argparse
import ast
import contextlib
import faulthandler
import gc
import json
import os
import re
import signal
import sys
import time
import traceback
import uuid
import warnings
from pathlib import Path
from unittest.mock import patch

import cloudpickle
import numpy as np
import zarr

import reorder as ro
from reorder.driver.core import machine
from tests.audit import functions, planted_bugs  # noqa: F401
from tests.audit.history import HistoryWriter, read_history
from tests.audit.main_job import check_main_job
from tests.audit.profiles import PROFILES, has_large_array
from tests.audit.program import ProgramGenerator
from tests.audit.statements.builder import FILENAME
from tests.audit.statements.files import DATASET_SUFFIX

LINES_PER_SESSION = 1_000_000
COLLECTION_TIMEOUT = 20.0


class RollbackError(Exception):
    """The program cannot tell which statements took effect. Its argument is the list of causes."""


def compile_statement(statement):
    tree = ast.increment_lineno(ast.parse(statement.source), statement.lineno - 1)
    return compile(tree, FILENAME, "exec")


def find_fault(error):
    try:
        return ro.get_fault(error)
    except (LookupError, ValueError, TypeError):
        return None


def describe_error(error):
    description = {
        "type": type(error).__name__,
        "message": str(error),
        "is_cluster_error": is_cluster_failure(error),
        "traceback": "".join(traceback.format_exception(error))[-2500:],
    }
    if fault := find_fault(error):
        description.update(filename=fault.filename, lineno=fault.lineno, tile_index=fault.tile_index)
    return description


def is_cluster_failure(error):
    return isinstance(error, ro.ClusterError) and not isinstance(error, ro.ExecutorCrashError)


def list_by_lineno(labelled_arrays):
    matches = ((re.match(rf"{FILENAME}:(\d+)", label), array) for label, array in labelled_arrays.items())
    return [(int(match[1]), array) for match, array in matches if match]


def open_store(path):
    """Read as another tool does. Opening the root of an object store first completes an interrupted write."""
    if "://" in path:
        import xarray

        xarray.open_zarr(path.removesuffix("/v"), consolidated=False)
    return zarr.open_array(path, mode="r")


def read_checkpoint(url):
    return functions.stack_checkpoint(ro.restore(url))


def limit_capacity(capacity_bytes):
    """Make the driver plan and admit launches as on a cluster that can store capacity_bytes."""
    compute_limits = machine.compute_limits
    patch.object(
        machine,
        "compute_limits",
        lambda *arguments: compute_limits(*arguments)._replace(capacity_bytes=capacity_bytes),
    ).start()


class Session:
    def __init__(self, client, history, generator, retry_timeout):
        self.client = client
        self.history = history
        self.generator = generator
        self.retry_timeout = retry_timeout
        self.namespace = {}
        self.bindings = []  # (lineno, variable) of each binding that has not been squashed.
        self.is_interruptible = False
        signal.signal(signal.SIGINT, self.interrupt_statement)

    def interrupt_statement(self, number, frame):
        if self.is_interruptible:
            self.is_interruptible = False
            raise KeyboardInterrupt

    def execute_statement(self, statement, code, exit_stack):
        """Return the exception of the statement, or None."""
        start_time = time.time()
        previous_id = id(self.namespace.get(statement.target))
        try:
            self.is_interruptible = True
            if statement.kind == "enter_nonblocking_block":
                self.namespace["job"] = exit_stack.enter_context(ro.deferred(wait=False))
            elif statement.kind in ("leave_deferred_block", "leave_nonblocking_block"):
                exit_stack.close()
            exec(code, self.namespace)
            self.is_interruptible = False
        except (Exception, KeyboardInterrupt) as error:
            self.is_interruptible = False
            if id(self.namespace.get(statement.target)) != previous_id:
                self.bindings.append((statement.lineno, statement.target))
            self.history.write_event(
                "return", lineno=statement.lineno, start_time=start_time, error=describe_error(error)
            )
            return error
        if statement.is_binding:
            self.bindings.append((statement.lineno, statement.target))
        result = self.namespace.pop("result", None)
        self.history.append_event("return", lineno=statement.lineno, start_time=start_time, result=result)
        if statement.is_sync_point:
            self.history.flush_events()
        return None

    def execute_batch(self, batch):
        """Return whether every statement succeeded. A deferred error or a ClusterError ends the batch."""
        codes = [compile_statement(statement) for statement in batch.statements]
        statements = [vars(statement) for statement in batch.statements]
        self.history.write_event(
            "send", kind=batch.kind, is_deferred=batch.is_deferred, statements=statements
        )
        is_successful = True
        with contextlib.ExitStack() as exit_stack:
            if batch.statements[-1].kind == "leave_deferred_block":
                exit_stack.enter_context(ro.deferred())
            for statement, code in zip(batch.statements, codes, strict=True):
                error = self.execute_statement(statement, code, exit_stack)
                if error is None:
                    continue
                is_unplanned = isinstance(
                    error, KeyboardInterrupt | ro.SourceChangedError | ro.LaunchCancelledError
                )
                if is_unplanned or is_cluster_failure(error) or not find_fault(error):
                    try:
                        self.leave_deferred_block(exit_stack, error)
                    finally:
                        # A cycle through the traceback would keep lost arrays live, and so block repair.
                        del error
                is_successful = False
                if batch.is_deferred:
                    self.restore_variables(ro.get_fault(error))
                    break
        return is_successful

    def leave_deferred_block(self, exit_stack, error):
        """Raise error, or the error of an earlier launch, to start the recording of a snapshot."""
        try:
            exit_stack.close()
        except Exception as earlier_error:
            self.history.write_event("retry", error=describe_error(earlier_error))
            raise RollbackError([error, earlier_error]) from earlier_error
        raise RollbackError([error]) from error

    def restore_variables(self, fault):
        """Rebind the variables whose binding was squashed to their arrays at the rollback point."""
        self.generator.record_rollback(fault.lineno)
        squashed_variables = {variable for lineno, variable in self.bindings if lineno >= fault.lineno}
        self.bindings = [binding for binding in self.bindings if binding[0] < fault.lineno]
        linenos = {variable: lineno for lineno, variable in self.bindings}
        arrays = dict(list_by_lineno(fault.arrays))
        for variable in squashed_variables:
            self.namespace[variable] = arrays[linenos[variable]]
        fault.release()

    def describe_with_retries(self, get_array, deadline):
        while True:
            try:
                return functions.describe_array(get_array())
            except (FileNotFoundError, KeyError, ro.DiscardedArrayError, ro.SourceChangedError):
                return None
            except ro.ClusterError as error:
                self.history.write_event("retry", error=describe_error(error), is_in_snapshot=True)
                if time.monotonic() > deadline:
                    return {"lost": type(error).__name__}
                time.sleep(0.5)

    def record_snapshot(self, arrays):
        """Record arrays, a list of (creating line, array), and the registers. Then start afresh."""
        deadline = time.monotonic() + self.retry_timeout
        values = []
        for lineno, array in arrays:
            values.append((lineno, self.describe_with_retries(lambda array=array: array, deadline)))
        for register in self.generator.registers:
            kind, name = register.split(":", 1)
            read = {
                "publish": self.client.get_published,
                "checkpoint": read_checkpoint,
                "to_zarr": open_store,
            }[kind]
            values.append((register, self.describe_with_retries(lambda r=read, n=name: r(n), deadline)))
        self.history.write_event("snapshot", values=[(key, value) for key, value in values if value])
        self.namespace = {**vars(functions), "np": np, "ro": ro, "client": self.client}
        self.namespace["check_main_job"] = check_main_job
        self.bindings = []

    def collect_arrays_after_failure(self, errors):
        """Wait until the cluster commits again, and return the arrays at the rollback point."""
        deadline = time.monotonic() + self.retry_timeout + 60
        linenos = {variable: lineno for lineno, variable in self.bindings}
        arrays = [(lineno, self.namespace[variable]) for variable, lineno in linenos.items()]
        faults = []
        while True:
            for fault in filter(None, map(find_fault, errors)):
                arrays += list_by_lineno(fault.arrays)
                faults.append(fault)
            try:
                self.client.sync()
                while faults:
                    # A lost array that only fault.arrays keeps live fails every sync(durable=True).
                    faults.pop().release()
                errors.clear()  # Their tracebacks can refer to this frame.
                return arrays
            except Exception as next_error:
                self.history.write_event("retry", error=describe_error(next_error))
                if time.monotonic() > deadline:
                    raise
                errors = [next_error]
                time.sleep(0.5)

    def run_program(self, should_stop, ending):
        generator = self.generator
        self.record_snapshot(list_by_lineno(self.client.recover_arrays()))
        while True:
            gc.collect()  # A traceback's cycle may hold an array that a durable sync could not store.
            try:
                self.execute_batch(generator.make_initial_batch())
                while not should_stop():
                    if not self.execute_batch(generator.make_batch()):
                        self.execute_batch(generator.make_inspection_batch())
                    self.history.append_event("statistics", values=self.client.get_stats())
                self.execute_batch(generator.make_sync_batch())
                self.execute_batch(generator.make_inspection_batch(is_complete=True))
                if ending == "durable":
                    self.execute_batch(generator.make_sync_batch(is_durable=True))
                return
            except RollbackError as error:
                self.record_snapshot(self.collect_arrays_after_failure(*error.args))


def connect_with_retries(arguments, history):
    deadline = time.monotonic() + arguments.retry_timeout + 60
    while True:
        try:
            return ro.connect(arguments.address, mode=arguments.mode, **arguments.options)
        except ro.ClusterError as error:
            history.write_event("retry", error=describe_error(error))
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def record_scratch_leftovers(arguments, history):
    """A later client drops everything, after which it must delete what any earlier one has written."""
    directory, deadline = Path(arguments.options["scratch"]), time.monotonic() + COLLECTION_TIMEOUT
    with connect_with_retries(arguments, history) as client:
        client.recover_arrays()
        for name in client.get_published_names():
            client.unpublish(name)
        client.sync()
        while (paths := list(map(str, directory.glob("*/*")))) and time.monotonic() < deadline:
            time.sleep(0.1)
    history.write_event("scratch", paths=paths)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="connection file")
    parser.add_argument("--history", required=True)
    parser.add_argument("--mode", choices=["precise", "deferred"], default="precise")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=float, default=float("inf"), help="seconds")
    parser.add_argument("--size", type=int, default=800, help="rows and columns; a multiple of 100")
    parser.add_argument("--profile", choices=PROFILES, default="mixed")
    parser.add_argument("--shared-directory", help="enables to_zarr; must be the same on every node")
    parser.add_argument(
        "--store-location", help="directory or URL of the Zarr store; by default the shared one"
    )
    parser.add_argument("--retry-timeout", type=float, default=90, help="seconds until an array is lost")
    parser.add_argument("--options", type=json.loads, default={}, help="JSON keywords of reorder.connect")
    parser.add_argument("--ending", choices=["close", "durable"], default="close")
    return parser.parse_args()


def run_session():
    arguments = parse_arguments()
    stop_signals = []
    signal.signal(signal.SIGTERM, lambda number, frame: stop_signals.append(number))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    faulthandler.register(signal.SIGUSR1)
    cloudpickle.register_pickle_by_value(functions)
    history = HistoryWriter(arguments.history)
    os.dup2(history.descriptor, sys.stdout.fileno())
    sys.stdout.reconfigure(line_buffering=True, write_through=False)
    print()  # Terminates a line that the previous driver truncated.
    warnings.filterwarnings("always", message="output ")
    warnings.showwarning = lambda message, *_, **__: print(
        message, file=sys.stdout if str(message).startswith("output ") else sys.stderr
    )

    sessions = [event for event in read_history(arguments.history) if event["type"] == "session"]
    name = f"audit-{uuid.uuid4().hex[:8]}"
    registers = [f"publish:{name}-0", f"publish:{name}-1"]
    if arguments.shared_directory:
        if "checkpoint" in PROFILES[arguments.profile]:
            registers.append(
                f"checkpoint:{arguments.store_location or arguments.shared_directory}/checkpoints"
            )
        suffix = DATASET_SUFFIX if "dataset" in PROFILES[arguments.profile] else ".zarr"
        registers.append(f"to_zarr:{arguments.store_location or arguments.shared_directory}/{name}{suffix}")
    registers = sessions[0]["registers"] if sessions else registers
    is_history_shared = os.path.dirname(arguments.history) == arguments.shared_directory
    effect_path = arguments.history if is_history_shared else None
    first_lineno = len(sessions) * LINES_PER_SESSION + 1
    generator = ProgramGenerator(
        arguments.seed,
        first_lineno,
        arguments.size,
        arguments.mode,
        arguments.profile,
        registers,
        arguments.shared_directory,
        effect_path,
    )
    history.write_event("session", registers=registers, size=arguments.size, options=arguments.options)
    if has_large_array(arguments.profile):
        limit_capacity(functions.CAPACITY_LAYER_COUNT * 8 * arguments.size**2)
    try:
        client = connect_with_retries(arguments, history)
        deadline = time.monotonic() + arguments.duration
        session = Session(client, history, generator, arguments.retry_timeout)
        session.run_program(lambda: stop_signals or time.monotonic() > deadline, arguments.ending)
        history.write_event("statistics", values=client.get_stats())
        if arguments.ending == "durable":
            os._exit(0)  # Leaves the arrays on the cluster, like a crash.
        history.write_event("closing")
        client.close()
        history.write_event("closed")
        if "scratch" in arguments.options:
            del session
            record_scratch_leftovers(arguments, history)
    except Exception as error:
        history.write_event("abort", error=describe_error(error))
        raise


if __name__ == "__main__":
    run_session()
