"""Check a history against the promises in docs/internals/promises.md with a sequential NumPy model."""

import argparse
import enum
import itertools
import json
import math
import sys
from collections import Counter, deque
from dataclasses import dataclass, field

from tests.audit.history import read_history
from tests.audit.model import UNKNOWN, Model, State
from tests.audit.publications import PublicationLog
from tests.audit.statements.builder import FILENAME, Statement

DEFAULT_WINDOW = {"max_window_launches": 4096, "max_window_tasks": 1_048_576}
UNPLANNED_ERRORS = ("KeyboardInterrupt", "SourceChangedError", "LaunchCancelledError")
WORKLOAD_FILENAME = "tests/audit/workload.py"
SNAPSHOT_LINENO = 0
"""Stands for the launches of the snapshot that starts a segment, which precede each of its lines."""
STORE_PREFIXES = ("to_zarr:", "checkpoint:")
FAULTS_WITHOUT_REPETITION = {"throttle_host", "demote_host", "replace_drained_node"}
"""In a history with no others, no effect happens twice."""


class Tolerance(enum.IntEnum):
    """What the injected faults may cause. A wrong value is a violation at every level."""

    NONE = 0  # One failure at a time: no ClusterError and no loss.
    ERRORS = 1  # Overlapping failures that keep a copy in memory: ClusterError, but no loss.
    VOLATILE_LOSS = 2  # Both holders restart with their disks: only durable arrays must survive.
    LOSS = 3  # Both holders lose their disks.


class ViolationError(Exception):
    def __init__(self, promise, message):
        super().__init__(f"{promise}: {message}")


@dataclass
class Report:
    violations: list = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)
    longest_stall: float = 0.0


def collect_noise_samples(events):
    """Return the first observation of each noise array, by its creating line."""
    statements, linenos, samples = {}, [], {}
    for event in events:
        if event["type"] == "send":
            statements.update({statement["lineno"]: statement for statement in event["statements"]})
        elif event["type"] == "snapshot":
            for key, value in event["values"]:
                if "samples" in value and statements.get(key, {}).get("kind") == "noise":
                    samples.setdefault(key, value["samples"])
        elif event["type"] == "return" and "error" in event:
            linenos = [lineno for lineno in linenos if lineno < event["error"].get("lineno", event["lineno"])]
        elif event["type"] == "return" and statements[event["lineno"]]["kind"] == "noise":
            linenos.append(event["lineno"])
        elif event["type"] == "return" and statements[event["lineno"]]["kind"] == "noise_read" and linenos:
            samples.setdefault(linenos[-1], event["result"]["samples"])
    return samples


def is_unplanned(error):
    return error["is_cluster_error"] or error["type"] in UNPLANNED_ERRORS


def get_rollback_lineno(event):
    """Return the first line of the segment that the error of event squashes, or None."""
    filename = event["error"].get("filename", "")
    if filename == FILENAME:
        return event["error"]["lineno"]
    # An error during a snapshot names a launch of that snapshot, which follows the whole segment.
    if filename.endswith(WORKLOAD_FILENAME) and not event.get("is_in_snapshot"):
        return SNAPSHOT_LINENO
    return None


def matches_state(state, values, is_store=False):
    """Compare either the Zarr stores and checkpoints or everything else."""
    return all(
        any(digest == UNKNOWN or value.get("digest", digest) == digest for value in values.get(key, []))
        for key, digest in state.digests.items()
        if str(key).startswith(STORE_PREFIXES) == is_store
    )


class Checker:
    """A segment of the history runs from one snapshot to the next. Its first violation ends the check."""

    def __init__(self, events, tolerance, stall_timeout):
        self.tolerance = tolerance
        self.stall_timeout = stall_timeout
        self.noise_samples = collect_noise_samples(events)
        self.report = Report()
        self.size = next(event["size"] for event in events if event["type"] == "session")
        self.window = DEFAULT_WINDOW
        self.statistics = {}
        self.is_deferred = False
        self.effect_linenos = set()
        self.applied_effect_linenos = set()
        self.effect_counts = Counter()
        self.fault_kinds = set()
        self.kill_times = []
        self.failure_start_time = math.inf
        self.interrupt_count = 0
        self.publication_log = PublicationLog()
        self.downloads = []
        self.send_time = -math.inf
        self.is_new_allocation = False
        self.snapshot_digests = {}  # Of the arrays and registers in the previous snapshot.
        self.start_segment({})

    def start_segment(self, registers):
        self.model = Model(self.size, self.noise_samples, registers)
        self.unreturned = deque()
        self.pending_failure = None
        self.interrupted_loop = None  # Its failing iteration may have been launched.
        self.expected_output = []  # Statements that print, in program order.
        self.output = []
        self.is_closing = False
        self.block_end_lineno = 0
        self.shown_lineno = 0  # The last write that a bypassing read has shown.
        self.written_lineno = 0  # The last file writer that returned.
        self.kept_lineno = None  # After an unplanned error, the last line that had returned.
        self.rollback_lineno = math.inf  # The least line that a fault has named since then.

    def apply_statement(self, statement):
        if statement.output:
            self.expected_output.append(statement)
        if statement.kind == "effect":
            self.applied_effect_linenos.add(statement.lineno)
        expected_digest = self.model.apply_statement(statement)
        if statement.kind == "publish":
            self.publication_log.add_publication(self.model.digests, statement.target, self.send_time)
        return expected_digest

    def check_session(self, event):
        self.window = DEFAULT_WINDOW | event["options"]
        self.report.counts["sessions"] += 1
        self.accumulate_statistics()
        self.model.external_keys = {key for key in self.model.external_keys if isinstance(key, str)}
        self.kept_lineno, self.rollback_lineno = None, math.inf
        # The previous driver may have run any statement up to the first one that flushes the history.
        while self.unreturned and not self.pending_failure and not self.unreturned[0].error:
            statement = self.unreturned.popleft()
            self.apply_statement(statement)
            if statement.is_sync_point:
                break
        self.unreturned.clear()

    def check_send(self, event):
        self.unreturned = deque(Statement(**fields) for fields in event["statements"])
        self.is_deferred = event["is_deferred"]
        self.send_time = event.get("time", self.send_time)

    def check_return(self, event):
        statement, error = self.unreturned.popleft(), event.get("error")
        location = f"line {statement.lineno} `{statement.source}`"
        if statement.lineno != event["lineno"]:
            raise ViolationError("P2", f"line {event['lineno']} returned instead of {location}")
        self.report.counts.update(["statements", f"statement.{statement.kind}"])
        stall = event["time"] - event["start_time"]
        self.report.longest_stall = max(self.report.longest_stall, stall)
        if stall > self.stall_timeout:
            self.report.violations.append(f"stall: {location} took {stall:.1f} s")
        if statement.error and not self.pending_failure:
            self.pending_failure, self.failure_start_time = statement, event["start_time"]
        if error and self.pending_failure and self.pending_failure.kind == "mass_failure":
            is_overlapping = any(self.failure_start_time <= time <= event["time"] for time in self.kill_times)
            self.report.counts["mass_failures_during_a_crash"] += is_overlapping
        if statement.kind == "leave_nonblocking_block":
            self.block_end_lineno = statement.lineno
        if error:
            self.check_error_location(statement, error, location)
        if error and is_unplanned(error):
            self.kept_lineno = self.model.states[-1].lineno
            if self.pending_failure is statement:
                self.pending_failure = None
                self.interrupted_loop = statement if statement.kind == "chain_loop" else None
            elif not self.pending_failure:
                self.apply_statement(statement)  # Its outcome is unknown until the snapshot.
            self.check_retry(event)
            self.unreturned.clear()
        elif error:
            self.check_task_error(error, location)
        elif statement.shown_lineno is not None:
            self.report.counts[
                "reads_bypassing_a_failure" if self.pending_failure else "bypassing_reads"
            ] += 1
            self.check_value(self.apply_statement(statement), event["result"], location)
            self.shown_lineno = max(self.shown_lineno, statement.shown_lineno)
            self.model.mark_observed(statement.shown_lineno)
        elif self.pending_failure:
            if not self.is_deferred:
                raise ViolationError("P1", f"{location} did not raise {statement.error}")
            if statement.is_sync_point:
                lineno = self.pending_failure.lineno
                raise ViolationError("P8", f"{location} did not raise the error of line {lineno}")
        else:
            self.check_value(self.apply_statement(statement), event["result"], location)
            self.record_success(statement, event["time"])
        self.send_time = event["time"]

    def check_error_location(self, statement, error, location):
        """Check the statements that must not raise some errors, whatever the tolerance."""
        if statement.kind == "refillable_read" and error["type"] == "DataLostError":
            raise ViolationError("refill", f"{location} reads a checkpoint or scratch\n{error['traceback']}")
        if error["type"] == "LaunchCancelledError":
            if statement.kind != "cancel_block" or error["lineno"] <= self.shown_lineno:
                message = f"{location} raised after a read of line {self.shown_lineno}\n{error['traceback']}"
                raise ViolationError("block", message)
        elif statement.shown_lineno is not None and not is_unplanned(error):
            raise ViolationError("block", f"{location} did not bypass the block\n{error['traceback']}")

    def record_success(self, statement, return_time):
        if statement.is_partial_sync:
            self.model.mark_observed(self.block_end_lineno)
        elif statement.is_sync_point or (statement.kind == "effect" and not self.is_deferred):
            self.check_effects_happened()
            self.model.mark_observed(statement.lineno)
        commits_before_return = statement.kind in ("effect", "user_file_read") and not self.is_deferred
        if statement.is_commit_point or commits_before_return:
            self.model.mark_committed(statement.lineno)
        if statement.kind == "durable_sync":
            self.model.mark_durable()
            self.publication_log.checkpoint_time = return_time  # As in a batch job with checkpoint=url.
        if statement.kind == "publish":
            self.publication_log.publications[-1].commit_time = return_time
        if statement.kind == "checkpoint":
            self.model.mark_checkpointed()
        if statement.is_in_scratch:
            self.model.external_keys.add(self.model.keys.get(statement.target, statement.target))
        if statement.kind in ("to_zarr", "checkpoint"):
            self.written_lineno = statement.lineno

    def check_value(self, expected_digest, result, location):
        if expected_digest is None:
            return
        self.report.counts["unverified_reads" if expected_digest == UNKNOWN else "verified_reads"] += 1
        if expected_digest == UNKNOWN and self.tolerance < Tolerance.VOLATILE_LOSS:
            raise ViolationError("P4", f"{location} depends on a noise array that was never recovered")
        if expected_digest not in (UNKNOWN, result["digest"]):
            raise ViolationError("P2/P9", f"{location} read {result['digest']}, expected {expected_digest}")

    def check_task_error(self, error, location):
        failure, self.pending_failure = self.pending_failure, None
        if failure is None:
            raise ViolationError("P3/P5/P6", f"no launch failed, but {location} raised\n{error['traceback']}")
        expected = failure.error
        if (error.get("filename"), error.get("lineno")) != (FILENAME, failure.lineno):
            raise ViolationError("P3", f"expected the error of line {failure.lineno}\n{error['traceback']}")
        if error["type"] != expected["type"]:
            raise ViolationError("P1", f"expected {expected} at line {failure.lineno}\n{error['traceback']}")
        if (
            expected.get("tile_index", error["tile_index"]) != error["tile_index"]
            or expected.get("message", "") not in error["message"]
        ):
            raise ViolationError("P3", f"expected {expected} at line {failure.lineno}\n{error['traceback']}")
        self.report.counts["task_errors"] += 1
        self.model.mark_observed(self.model.states[-1].lineno)

    def check_retry(self, event):
        """Check an error after which the workload records a snapshot."""
        error = event["error"]
        if (rollback_lineno := get_rollback_lineno(event)) is not None:
            self.rollback_lineno = min(self.rollback_lineno, rollback_lineno)
            if self.pending_failure and error["type"] != self.pending_failure.error["type"]:
                # An interrupt of the failure's own rollback does not report it: the next operation must.
                is_interrupt = error["type"] == "KeyboardInterrupt"
                if rollback_lineno + is_interrupt <= self.pending_failure.lineno:
                    self.pending_failure = None
        statements = self.model.get_uncommitted_statements()
        if error["type"] == "KeyboardInterrupt" and self.interrupt_count:
            self.report.counts["interrupted_statements"] += 1
        elif error["type"] == "LaunchCancelledError":
            self.report.counts["cancelled_blocks"] += 1
        elif error["type"] == "SourceChangedError":
            self.report.counts["changed_sources"] += 1
            linenos = [statement.lineno for statement in statements if statement.reads_changing_file]
            if error.get("lineno") not in linenos or error["lineno"] <= self.model.observed_lineno:
                raise ViolationError(
                    "P5/P9", f"no unobserved launch reads a changed file\n{error['traceback']}"
                )
        elif error["is_cluster_error"]:
            self.report.counts[f"cluster_error.{error['type']}"] += 1
            is_mismatch_possible = error["type"] == "NodeLostError" and any(
                statement.is_unrepeatable for statement in statements
            )
            if self.tolerance == Tolerance.NONE and not is_mismatch_possible:
                raise ViolationError("P4", f"a single failure raised\n{error['traceback']}")
        else:
            self.pending_failure = self.pending_failure or self.interrupted_loop
            self.interrupted_loop = None
            self.check_task_error(error, "the sync after an error")

    def check_effect(self, event):
        self.effect_linenos.add(event["lineno"])
        self.effect_counts[event["lineno"], event["tile"]] += 1

    def check_effects_happened(self):
        linenos = self.applied_effect_linenos & {state.lineno for state in self.model.states[1:]}
        if missing_linenos := linenos - self.effect_linenos:
            raise ViolationError("effect", f"the lines {missing_linenos} were observed without their effect")

    def check_output(self, event):
        self.output.append(event["line"])

    def check_segment_output(self):
        groups = [list(lines) for _, lines in itertools.groupby(self.output, lambda line: line.split()[:2])]
        complete_lineno = max(
            self.model.observed_lineno, min(self.kept_lineno or 0, self.rollback_lineno - 1)
        )
        for index, (lines, statement) in enumerate(itertools.zip_longest(groups, self.expected_output)):
            if statement is None:
                raise ViolationError("output", f"unexpected lines {lines}")
            # The death of the driver can cut off the output of the statements that were not yet observed.
            may_be_partial = index >= len(groups) - 1 and statement.lineno > complete_lineno
            surplus, missing = (
                Counter(lines) - Counter(statement.output),
                set(statement.output) - {*(lines or [])},
            )
            if surplus or (missing and not may_be_partial):
                raise ViolationError("output", f"expected {statement.output}, got {lines}")
            if lines and statement.kind == "task_output":
                self.model.mark_observed(statement.lineno)
        self.report.counts["output_lines"] += len(self.output)

    def get_possible_states(self):
        """A new driver may find any state from the last commit on. After an error there is no such choice."""
        states = self.model.states
        if self.kept_lineno is None:
            return states
        if self.pending_failure:
            message = f"the error of line {self.pending_failure.lineno} was never raised"
            if self.rollback_lineno < math.inf:
                raise ViolationError("P2", f"a fault named the later line {self.rollback_lineno}: {message}")
            raise ViolationError("P8", message)
        if self.rollback_lineno == SNAPSHOT_LINENO:
            if states[0].lineno > SNAPSHOT_LINENO:
                raise ViolationError("P4", f"the committed line {states[0].lineno} was rolled back")
            return [State(SNAPSHOT_LINENO, self.snapshot_digests)]
        if self.rollback_lineno > states[-1].lineno:
            return [state for state in states if state.lineno >= self.kept_lineno]
        if self.rollback_lineno <= states[0].lineno and not states[0].statement.has_two_writes:
            raise ViolationError("P4", f"the committed line {self.rollback_lineno} was rolled back")
        earlier = [state for state in states if state.lineno < self.rollback_lineno]
        named = [state for state in states if state.lineno == self.rollback_lineno]
        return earlier[-1:] + [state for state in named if state.statement.has_two_writes]

    def check_stores(self, values):
        """A store that has been written is not rolled back. The arrays may therefore be older than it."""
        states = [state for state in self.model.states if state.lineno >= self.written_lineno]
        states = [state for state in states if state.lineno < self.rollback_lineno] or states[:1]
        if not any(matches_state(state, values, is_store=True) for state in states):
            raise ViolationError("P2", f"the store is neither the old nor the new one: found {values}")

    def check_snapshot(self, event):
        values = {}
        for key, value in event["values"]:
            values.setdefault(key, []).append(value)
        self.check_segment_output()
        self.check_stores(values)
        registers = {key: values[key][0].get("digest", UNKNOWN) for key in values if isinstance(key, str)}
        if self.is_new_allocation:
            self.check_resumed_names(values, registers)
        else:
            self.check_arrays(values)
        self.publication_log.add_publication(registers, None, event["time"], event["time"])
        self.snapshot_digests = {key: values[key][0].get("digest", UNKNOWN) for key in values}
        self.start_segment(registers)

    def check_resumed_names(self, values, registers):
        digests = {
            key: values[key][0].get("digest", "lost") for key in registers if key.startswith("publish:")
        }
        if message := self.publication_log.find_resumption_violation(digests):
            raise ViolationError("allocation", message)
        self.report.counts["resumed_allocations"] += 1
        self.publication_log, self.is_new_allocation = PublicationLog(digests), False

    def check_arrays(self, values):
        states = self.get_possible_states()
        if self.rollback_lineno == SNAPSHOT_LINENO and (linenos := values.keys() & self.model.keys.values()):
            raise ViolationError("P2", f"the arrays of the squashed lines {linenos} were not discarded")
        if self.is_closing and not self.model.is_durable:
            for state in states:
                state.digests = {key: value for key, value in state.digests.items() if isinstance(key, str)}
        state = next((state for state in reversed(states) if matches_state(state, values)), None)
        if state is None:
            found = {key: [value.get("digest", value) for value in values[key]] for key in values}
            raise ViolationError(
                "P4" if self.kept_lineno is None else "P2",
                f"the arrays match no prefix from line {states[0].lineno} to {states[-1].lineno}: "
                f"found {found}, first {states[0].digests}, last {states[-1].digests}",
            )
        lost_keys = {key for key in state.digests if all("lost" in value for value in values.get(key, [{}]))}
        self.report.counts.update(snapshots=bool(state.digests), lost_arrays=len(lost_keys))
        if external_keys := lost_keys & self.model.external_keys:
            raise ViolationError("refill", f"{external_keys} are lost, and are in a checkpoint or in scratch")
        if self.tolerance >= Tolerance.VOLATILE_LOSS:
            self.report.counts["external_arrays_read"] += len(self.model.external_keys & {*state.digests})
        if self.tolerance == Tolerance.VOLATILE_LOSS and not self.model.is_durable:
            lost_keys = set()
        if lost_keys and self.tolerance < Tolerance.LOSS:
            raise ViolationError("P4", f"the committed arrays {lost_keys} are lost")

    def check_statistics(self, event):
        self.statistics = values = event["values"]
        # One launch may exceed the bound; it then runs alone. A mass failure has 10,000 tasks in each stage.
        launch_task_count = 20_000 if self.report.counts["statement.mass_failure"] else 0
        if values["window_peak_tasks"] > max(self.window["max_window_tasks"], launch_task_count):
            raise ViolationError("P7", f"window_peak_tasks exceeds {self.window}: {values}")
        # The launches of one statement may also run alone. Their outputs are at most four int64 arrays.
        if values["window_peak_bytes"] > max(
            self.window.get("max_window_bytes", math.inf), 32 * self.size**2
        ):
            raise ViolationError("P7", f"window_peak_bytes exceeds {self.window}: {values}")
        if values["window_peak_launches"] > self.window["max_window_launches"]:
            raise ViolationError("P7", f"window_peak_launches exceeds {self.window}: {values}")

    def accumulate_statistics(self):
        for name in (
            "tasks_committed",
            "launches_committed",
            "runahead_hits",
            "recoveries",
            "tasks_reused",
            "tasks_recomputed",
            "tasks_stolen",
            "replays_restricted",
            "replays_full",
            "stale_reissues",
            "launches_forwarded",
            "launches_fused",
            "chains_undone",
            "cache_hits",
            "cache_evictions",
            "refills",
        ):
            self.report.counts[name] += self.statistics.get(name, 0)
        self.report.counts["tiles_recomputed"] += sum(self.statistics.get("tiles_recomputed", {}).values())
        self.statistics = {}

    def check_fault(self, event):
        self.report.counts[f"fault.{event['kind']}"] += 1
        self.interrupt_count += event["kind"] == "interrupt_driver"
        self.fault_kinds.add(event["kind"])
        if event["kind"] in ("kill_node", "kill_host", "kill_rack"):
            self.kill_times.append(event["time"])

    def check_allocation(self, event):
        """Every process and disk is gone. What was published by checkpoint_time must be resumed."""
        log, self.is_new_allocation = self.publication_log, True
        log.checkpoint_time = max(log.checkpoint_time, event["checkpoint_time"])

    def check_download(self, event):
        """The driver's record of a concurrent publish can follow, so check_end checks it."""
        self.downloads.append(event)

    def check_scratch(self, event):
        self.report.counts["scratch_collections"] += 1
        if event["paths"]:
            raise ViolationError("scratch", f"no array is live, but {event['paths']} remain")

    def check_closing(self, event):
        self.is_closing = True

    def check_abort(self, event):
        raise ViolationError("P6", f"the driver could not continue\n{event['error']['traceback']}")

    def check_violation(self, event):
        """The fault injector records what only it can see: a hang, a server's exit, a node's memory."""
        self.report.violations.append(event["message"])

    def check_end(self):
        self.check_segment_output()
        if squashed_linenos := self.effect_linenos - self.applied_effect_linenos:
            raise ViolationError("effect", f"the squashed lines {squashed_linenos} wrote to a file")
        repeated_effects = [key for key, count in self.effect_counts.items() if count > 1]
        if self.fault_kinds <= FAULTS_WITHOUT_REPETITION:
            self.report.counts["unrepeated_effects"] += len(self.effect_counts) - len(repeated_effects)
            if repeated_effects:
                raise ViolationError("effect", f"nothing crashed, but {repeated_effects} ran twice")
        for event in self.downloads:
            self.report.counts[f"download.{event.get('error', {}).get('type', 'verified')}"] += 1
            may_fail, may_be_resumed = self.tolerance > Tolerance.NONE, self.tolerance == Tolerance.LOSS
            if message := self.publication_log.find_read_violation(event, may_fail, may_be_resumed):
                raise ViolationError("reader", message)
            if event["time"] - event["start_time"] > self.stall_timeout:
                raise ViolationError("stall", f"a download took too long: {event}")
        if not self.is_closing:
            raise ViolationError("hang", "the last session did not finish")


def check_history(events, tolerance=Tolerance.NONE, stall_timeout=60.0):
    checker = Checker(events, tolerance, stall_timeout)
    try:
        for event in events:
            if event["type"] not in ("truncated", "closed"):
                getattr(checker, f"check_{event['type']}")(event)
        checker.check_end()
    except ViolationError as violation:
        checker.report.violations.append(str(violation))
    checker.accumulate_statistics()
    return checker.report


def add_checker_arguments(parser):
    names = [tolerance.name.lower() for tolerance in Tolerance]
    parser.add_argument("--tolerance", choices=names, default="none", help="see the Tolerance class")
    parser.add_argument("--stall-timeout", type=float, default=60.0, help="seconds per statement")


def print_report(report):
    print(
        json.dumps({"longest_stall": round(report.longest_stall, 2), **dict(sorted(report.counts.items()))})
    )
    for violation in report.violations:
        print(f"VIOLATION {violation}")
    print(f"{len(report.violations)} violations")


def check_file():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history")
    add_checker_arguments(parser)
    arguments = parser.parse_args()
    events = read_history(arguments.history)
    report = check_history(events, Tolerance[arguments.tolerance.upper()], arguments.stall_timeout)
    print_report(report)
    sys.exit(bool(report.violations))


if __name__ == "__main__":
    check_file()
