"""Runs a random program on a simulated cluster, and checks all that it observes against the model."""

import dataclasses
import gc
from collections import Counter
from math import inf
from random import Random
from typing import NamedTuple

import reorder as ro
from reorder.driver.settings import Settings
from tests.simulation import driver_adapter, files_adapter, front_end_adapter
from tests.simulation.block_stores import Violation
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.cluster_faults import FaultInjector, Profile
from tests.simulation.front_end_adapter import PUBLISHED_PREFIX, get_register_key
from tests.simulation.kernels import TileError
from tests.simulation.model import Model, Snapshot
from tests.simulation.node_adapter import REPAIR_RETRY_SECONDS
from tests.simulation.predictions import SimulatedRunahead
from tests.simulation.processes import DriverKilled
from tests.simulation.programs import (
    OPERATION_WEIGHTS,
    VARIABLE_COUNT,
    ExpectedError,
    Statement,
    Step,
    Variable,
    generate_steps,
)
from tests.simulation.source_files import SOURCE_PATHS, SimulatedSource, SourceFiles

MAX_CUT_SECONDS = 2.0
"""For one cut, and the one that precedes it, on a cluster without faults."""

_PROGRAM_ERRORS = (TileError, ValueError, ro.ClusterError, ro.SourceChangedError, KeyboardInterrupt)


class _PendingError(NamedTuple):
    """The earliest launch that must fail and has not yet been reported."""

    step: int
    expected: ExpectedError
    launches_before: int
    launches_after: float = inf


class CheckedProgram:
    def __init__(self, seed, scenario, stdout, trace):
        self.cluster = SimulatedCluster(
            seed, scenario.node_count, scenario.mean_task_time, domain_count=scenario.domain_count
        )
        self.cluster.max_read_seconds = scenario.max_read_seconds
        self.statistics = Counter()
        profile = self._profile = scenario.profile
        self._stdout = stdout
        self._trace = lambda *items: trace(f"{self.cluster.scheduler.now:9.4f}", *items)
        random = self._random = self.cluster.scheduler.random
        self._injector = FaultInjector(self.cluster, profile, scenario.fault_names, self._trace)
        self._settings = Settings(
            mode=random.choice(["precise", "deferred"]),
            commit_interval=random.choice([0, 0.003, 0.5, 1000]),
            max_window_launches=random.choice([1, 3, 4096, 4096]),
            max_window_tasks=random.choice([12, 1 << 20, 1 << 20]),
            max_window_bytes=random.choice([None, None, 1500]),
            recovery_timeout=30 if profile == Profile.SINGLE else random.choice([0.5, 3, 30]),
            data_loss_timeout=5 if profile == Profile.SINGLE else random.choice([0.1, 1]),
            runahead=random.random() < 0.8,
            fan_out=random.choice([2, 2, 32]),
            min_block_elements=random.choice([1, 1, 12, 1 << 17]),
        )
        self._settings = dataclasses.replace(self._settings, **dict(scenario.settings))
        self._size = random.randint(4, 7)
        self._steps = generate_steps(random, scenario.step_kinds)
        self._fault_probability = random.choice([0.4] if scenario.fault_names else [0, 0.1, 0.2, 0.4])
        self._fault_probability *= scenario.has_faults
        self._interrupt_probability = random.choice([0, 0, 0.05, 0.3])
        self._model = Model()
        self._files = SourceFiles(self._size)
        self._step_sources = frozenset()
        """A superset of the sources that the running step reads."""
        self._session = None
        self._variables = {}
        self._pending_error = None
        self._last_failure = None
        """The fault of the latest TileError, and all tiles on which its launch fails."""
        self._saved_values = {}
        """The model values at the last sync that was durable, by register key."""
        self._is_durable = False
        """A durable sync of this driver has returned, so each of its commits must be durable."""
        self._is_snapshot_behind = False
        """Since the last sync that returned, an error has said that a commit is only in memory."""
        self._effect_launch_counts = {}
        """For each step that may have an external effect, the number of launches before it."""
        self._retired_counts = []
        """(time, launches retired) after each step of a run without faults."""
        self._is_healthy = False
        self.cluster.on_task = self._record_task
        self._trace(profile.name, self._settings)

    def run(self):
        try:
            self._attempt(self._connect)
            for step in self._steps:
                if self._random.random() < self._fault_probability:
                    self._injector.schedule_fault()
                self._attempt(self._run_step, step)
            while not self._is_healthy:
                self._attempt(self._sync_after_faults)
            self._check_final_state()
        finally:
            self._disconnect()

    def _attempt(self, function, *arguments):
        """Call function, and continue with a new driver if this one is killed."""
        while True:
            self.cluster.record_progress()
            try:
                return function(*arguments)
            except DriverKilled:
                self.statistics["drivers_killed"] += 1
                function, arguments = self._connect, ()

    # Drivers

    def _disconnect(self):
        if self._session is not None:
            self.statistics += driver_adapter.get_statistics(self._session.backend.core)
            front_end_adapter.abandon_session(self._session)
        self._session, self._variables, self._last_failure, self._is_durable = None, {}, None, False

    def _connect(self):
        if self._session is not None:
            self._check_output(is_complete=False)
        self._disconnect()
        self._stdout.seek(self._stdout.truncate(0))
        self._effect_launch_counts = dict.fromkeys(self._effect_launch_counts, -1)
        while self._session is None:
            backend = self.cluster.start_driver(self._settings)
            try:
                self._session = front_end_adapter.open_session(backend)
            except ro.ClusterError as error:
                self._check_cluster_error(error)
                backend.close()
        session = self._session
        if self._settings.runahead and self._settings.mode == "precise":
            session.runahead = SimulatedRunahead(session, self._random)
        self._recover_arrays()

    def _recover_arrays(self):
        """P4: the new driver finds a prefix of the program that includes every commit."""
        session, model = self._session, self._model
        arrays = self._take_recoverable_arrays()
        contents = dict.fromkeys(arrays)
        for key, array in arrays.items():
            self.cluster.record_progress()
            # An unknown key is a temporary whose drop did not commit, or belongs to the unfinished step.
            sources = self._files.dependencies.setdefault(key, self._get_uncommitted_sources())
            try:
                contents[key] = array.compute()
            except ro.ClusterError as error:
                self._check_cluster_error(error)
            except ro.SourceChangedError as error:
                self._check_source_error(error, sources)
        pending, self._pending_error = self._pending_error, None
        if pending is not None:
            model.history = model.history[:1] + [
                item for item in model.history[1:] if item.step < pending.step
            ]
        snapshot = model.find_recovered_snapshot(contents, session.get_published_names())
        values = {
            key: None if contents[key] is None else snapshot.values.get(key)
            for key in arrays
            if key in snapshot.values
        }
        keys = [key for key in values if values[key] is not None and not key.startswith(PUBLISHED_PREFIX)]
        self._variables = {name: Variable(arrays[key]) for name, key in enumerate(keys)}
        model.history = [Snapshot(0, values, self._get_live_keys())]
        model.observed_launch_count = 0
        self._record_operands(arrays)
        self._record_other_launches(Step(-1, "read", 0))
        self._trace("recovered", keys)

    def _take_recoverable_arrays(self):
        """Free the values of an earlier snapshot, which only a loss may bring back."""
        arrays = None
        while True:
            try:
                if arrays is None:
                    arrays = self._session.recover_arrays()
                current_arrays, is_restored = front_end_adapter.remove_restored_arrays(self._session, arrays)
                if is_restored and self._profile < Profile.CRASHES:
                    raise Violation(f"a snapshot was restored under profile={self._profile.name}")
                self.statistics["snapshots_restored"] += is_restored
                return current_arrays
            except ro.ClusterError as error:
                self._check_cluster_error(error)

    # Steps

    def _get_live_keys(self):
        return frozenset(variable.key for variable in self._variables.values())

    def _append_snapshot(self, step, values, operation=None):
        snapshot = Snapshot(
            self._session.launch_count,
            values,
            self._get_live_keys(),
            self._model.current.lines + ((operation.lines,) if operation and operation.lines else ()),
            step.index,
            bool(operation and operation.is_irreproducible),
            operation and operation.undetectable_slot,
            self._step_sources,
        )
        self._model.history.append(snapshot)

    def _record_other_launches(self, step):
        """A read, or a statement that was cut short, can leave launches that change no variable."""
        if self._session.launch_count > self._model.current.launch_count:
            self._append_snapshot(step, self._model.current.values)

    def _record_operands(self, keys):
        self._step_sources = frozenset().union(*(self._files.dependencies[key] for key in keys))

    def _run_step(self, step):
        session, backend = self._session, self._session.backend
        self._trace("step", step.index, step.kind, f"launch_count={session.launch_count}")
        if self._random.random() < 0.3:
            backend.sleep(self._random.expovariate(self._random.choice([100, 2000])))
        interrupted_backends = [backend]
        if self._random.random() < self._interrupt_probability:
            delay = self._random.expovariate(self._random.choice([10, 300, 3000]))
            self.cluster.scheduler.call_later(delay, _interrupt_backends, interrupted_backends)
        last_fault = session.faults[-1] if session.faults else None
        error, launches_before = None, session.launch_count
        self._record_operands([])
        try:
            if step.kind in OPERATION_WEIGHTS:
                self._run_statement(step)
            else:
                getattr(self, f"_run_{step.kind}")(step, Random(step.seed))
        except _PROGRAM_ERRORS as caught:
            error = caught
        finally:
            interrupted_backends.clear()
            backend.is_interrupt_pending = False
        if error is not None:
            self._trace("raised", repr(error), getattr(error, "__notes__", ""))
            self.statistics[type(error).__name__] += 1
            fault = session.faults[-1] if session.faults and session.faults[-1] is not last_fault else None
            self._is_snapshot_behind |= "could not be made durable" in str(error)
            if step.kind == "overwrite_source" and self._is_handled_by_writer(error, fault, launches_before):
                fault = None
            if isinstance(error, KeyboardInterrupt) and fault and fault.error_type != "LaunchCancelledError":
                self._check_interrupted_rollback(error, fault, launches_before)
            self._check_error(step, error, fault, launches_before)
            error.__traceback__ = None
        self._record_other_launches(step)
        self._check_output(is_complete=False)
        if not self._fault_probability:
            self._check_commit_deadline()

    def _run_statement(self, step):
        session = self._session
        is_doomed = self._pending_error is not None
        statement = Statement(step, self._variables, self._size, is_doomed, self._model.current.values)
        operation, launches_before = statement.operation, session.launch_count
        self._record_operands(statement.operand_keys)
        if operation is not None and operation.is_in_place:
            self._files.dependencies[statement.get_written_key()] = self._step_sources
        if operation is not None and operation.is_fallible:
            if session.runahead is not None:
                session.runahead.prepare_fork(self._steps[step.index :], self._variables, self._size)
            if self._pending_error is None:
                self._effect_launch_counts[step.index] = launches_before
                if operation.error is not None:
                    self._pending_error = _PendingError(step.index, operation.error, launches_before)
        # A call can also be interrupted after its launch has taken effect.
        try:
            statement.execute()
        except BaseException:
            if session.launch_count > launches_before and operation.is_in_place and not operation.is_fallible:
                self._append_snapshot(step, statement.apply_to_model(self._model.current.values))
            elif session.launch_count > launches_before and operation.lines:
                self._append_snapshot(step, self._model.current.values, operation)
            raise
        self._append_snapshot(step, statement.apply_to_model(self._model.current.values), operation)
        if operation is not None and not operation.is_fallible:
            self._files.dependencies[statement.get_written_key()] = (
                self._step_sources | operation.opened_sources
            )
        if self._pending_error is not None and self._pending_error.step == step.index:
            if self._settings.mode == "precise":
                raise Violation(f"P1: step {step} returned instead of raising {operation.error}")
            self._pending_error = self._pending_error._replace(launches_after=session.launch_count)
        if step.kind == "effect" and operation.is_irreproducible and self._settings.mode == "precise":
            self._model.record_commit(session.launch_count)
        may_roll_back = self._profile != Profile.SINGLE and not self._is_healthy
        if self._settings.mode == "precise" and may_roll_back and step.seed % 4 == 0:
            # P5: if a replay of this launch fails, that must not be reported as a task error.
            self.cluster.returned_steps.add(step.index)
        self._check_window()

    def _record_observation(self):
        if self._pending_error is not None:
            raise Violation(f"P8: a sync point returned although {self._pending_error} was not reported")
        self._model.record_observation(self._session.launch_count)
        self._check_output(is_complete=True)

    def _record_sync(self):
        self._record_observation()
        del self._model.history[:-1]
        self._is_snapshot_behind = False
        if self._is_durable:
            self._saved_values = {key: self._model.current.values[key] for key in self._get_live_keys()}

    def _run_read(self, step, random):
        if self._variables:
            start = random.choice([0, random.randrange(self._size)])
            self._check_variable(self._variables[random.choice(sorted(self._variables))], slice(start, None))

    def _check_variable(self, variable, rows=slice(None)):
        self._record_operands([variable.key])
        actual = variable.array[rows].compute()
        self._record_observation()
        expected = variable.select(self._model.current.values[variable.key])[rows]
        if not self._model.match_values(expected, actual):
            raise Violation(f"P9: {variable.key} is\n{actual}\nbut the constant term is\n{expected[..., 0]}")

    def _run_sync(self, step, random):
        self._session.sync()
        self._record_sync()

    def _run_save(self, step, random):
        self._record_operands(list(self._files.dependencies))
        self._session.sync(durable=True)
        self._is_durable = self.cluster.snapshot_checker.covers_all_arrays = True
        self._record_sync()

    def _run_publish(self, step, random):
        if not self._variables:
            return
        session, values = self._session, self._model.current.values
        variable, name = self._variables[random.choice(sorted(self._variables))], random.choice("ab")
        launches_before = session.launch_count
        self._record_operands([variable.key])
        self._files.dependencies[PUBLISHED_PREFIX + name] |= self._step_sources
        try:
            front_end_adapter.publish_array(session, name, variable.array)
        finally:
            if session.launch_count > launches_before:
                self._append_snapshot(
                    step, values | {PUBLISHED_PREFIX + name: variable.select(values[variable.key])}
                )
        self._record_sync()

    def _run_unpublish(self, step, random):
        if names := self._model.current.get_published_names():
            name = random.choice(names)
            values = dict(self._model.current.values)
            del values[PUBLISHED_PREFIX + name]
            self._append_snapshot(step, values)
            self._session.unpublish(name)
            self._record_sync()

    def _run_restore(self, step, random):
        values, name = self._model.current.values, random.choice("ab")
        if values.get(PUBLISHED_PREFIX + name) is not None:
            variable = Variable(front_end_adapter.get_published_array(self._session, name))
            self._variables[random.randrange(VARIABLE_COUNT)] = variable
            self._files.dependencies[variable.key] = self._files.dependencies[PUBLISHED_PREFIX + name]
            self._append_snapshot(step, values | {variable.key: values[PUBLISHED_PREFIX + name]})

    def _run_cancel(self, step, random):
        if (fault := self._session.cancel()) is not None:
            self._trace("cancelled", fault.launch_index)
            self.statistics["cancellations"] += 1
            self._check_error(step, ro.LaunchCancelledError(), fault, 0)

    def _run_find_failures(self, step, random):
        if self._last_failure is None:
            return
        (fault, expected), self._last_failure = self._last_failure, None
        self._record_operands(list(self._files.dependencies))
        try:
            actual = {failure.tile_index: failure.error_type for failure in fault.find_failures()}
        except ro.DiscardedArrayError:
            return
        except ro.SourceChangedError as error:
            # A writer protects the live arrays that read its target, but not the inputs of a fault.
            if not (SimulatedSource.generations and str(error).startswith("find_failures")):
                raise
            return
        self.statistics["failure_searches"] += 1
        if list(actual) != expected:
            raise Violation(f"find_failures returned {actual}, but the tiles {expected} fail")

    def _run_change_source(self, step, random):
        self._files.change_file(random.choice(SOURCE_PATHS))

    def _run_overwrite_source(self, step, random):
        path = random.choice(SOURCE_PATHS)
        self._record_operands(list(self._files.dependencies))
        files_adapter.prepare_overwrite(self._session, path)
        self._record_observation()
        self._files.overwrite_file(path)

    def _run_sleep(self, step, random):
        self._session.backend.sleep(random.choice([0.02, 0.2, 2, 2]) * random.random())

    def _run_settle(self, step, random):
        while not self._injector.is_idle:
            self._session.backend.sleep(0.2)

    # Checks

    def _record_task(self, state):
        for slot in state.noise_slots:
            self._model.nonces[slot][state.nonce] = None
        for step in state.effect_steps:
            if step not in self._effect_launch_counts:
                raise Violation(f"P2: step {step} had an external effect while it was speculative")
            self._model.record_commit(self._effect_launch_counts[step])

    def _check_window(self):
        """P7: only a single launch may exceed a bound. A replay may queue more, but not dispatch more."""
        core, settings = self._session.backend.core, self._settings

        def is_exceeded(loads):
            return (
                sum(load.launches for load in loads) > settings.max_window_launches
                or sum(load.tasks for load in loads) > settings.max_window_tasks
            )

        if (loads := driver_adapter.get_admitted_loads(core)) is not None:
            loads += front_end_adapter.get_batched_loads(self._session)
            if is_exceeded(loads) and sum(load.launches for load in loads) > 1:
                raise Violation(f"P7: the window holds {loads}")
            # The core may still hold an interrupted launch, but then has none that followed it.
            loads = driver_adapter.get_core_loads(core)
            if is_exceeded(loads) and sum(load.launches for load in loads) > 1:
                raise Violation(f"P7: the core holds {loads}")
        loads = driver_adapter.get_dispatched_loads(core)
        if is_exceeded(loads) and len(loads) > 1:
            raise Violation(f"P7: the nodes hold {loads}")

    def _check_commit_deadline(self):
        """A program that never pauses or syncs must not postpone the commit of its launches for good."""
        statistics, now = (
            driver_adapter.get_statistics(self._session.backend.core),
            self.cluster.scheduler.now,
        )
        self._retired_counts.append((now, statistics["launches_retired"]))
        deadline_seconds = driver_adapter.get_commit_deadline_seconds(self._settings) + MAX_CUT_SECONDS
        for time, retired_count in self._retired_counts:
            if now - time > deadline_seconds and statistics["launches_committed"] < retired_count:
                raise Violation(f"launches that had retired at time={time} have not committed at time={now}")

    def _check_output(self, is_complete):
        """P2: each launch that took effect prints once, in program order, and no other launch prints.

        Return the lines so far, as Snapshot.lines has them.
        """
        lines, expected, actual = self._stdout.getvalue().splitlines(), self._model.current.lines, ()
        for launch_lines in expected:
            if lines:
                actual += (tuple(sorted(lines[: len(launch_lines)])),)
                del lines[: len(launch_lines)]
        if lines or actual != (expected if is_complete else expected[: len(actual)]):
            raise Violation(f"P2: the tasks printed {actual} and {lines}, but {expected} was expected")
        printer = next(snapshot for snapshot in self._model.history if len(snapshot.lines) >= len(actual))
        if printer is not self._model.history[0]:
            self._model.record_observation(printer.launch_count)
        return actual

    def _get_uncommitted_sources(self):
        return self._step_sources.union(*(snapshot.sources for snapshot in self._model.history[1:]))

    def _can_rerun_differ(self):
        """Return whether a launch that may be uncommitted cannot be repeated, through no fault of a node."""
        return self._model.has_diverged() or self._files.has_changed(self._get_uncommitted_sources())

    def _check_cluster_error(self, error):
        is_loss_possible = self._profile >= Profile.CRASHES and isinstance(error, ro.DataLostError)
        is_mismatch_possible = isinstance(error, ro.NodeLostError) and self._can_rerun_differ()
        if (self._profile == Profile.SINGLE and not is_mismatch_possible) or (
            self._is_healthy and not is_loss_possible
        ):
            raise Violation(f"P5: {error!r} was raised under profile={self._profile.name}") from error
        if type(error) is ro.ClusterError and error.__cause__ is not None:
            raise Violation(f"P5: a safe launch failed: {error!r}") from error

    def _check_source_error(self, error, sources):
        if not self._files.has_changed(sources):
            raise Violation(f"{error!r} was raised, but no other program changed {set(sources)}") from error

    def _is_handled_by_writer(self, error, fault, launches_before):
        """A writer skips an array whose source has changed, and error has interrupted its later work."""
        return (
            isinstance(error, KeyboardInterrupt)
            and error.__cause__ is None
            and fault is not None
            and fault.launch_index > launches_before
            and (fault.operation, fault.error_type) == ("materialize", "SourceChangedError")
        )

    def _check_interrupted_rollback(self, interrupt, fault, launches_before):
        """P8: interrupt does not report the error of a returned launch, so the next operation raises it."""
        try:
            front_end_adapter.raise_undelivered_error(self._session)
        except _PROGRAM_ERRORS as error:
            if error is not interrupt.__cause__:
                raise Violation(f"P3: {error!r} followed the interrupted rollback of {fault}") from error
            error.__traceback__ = None
        else:
            if fault.launch_index <= launches_before:
                raise Violation(f"P8: an interrupt has discarded the error of {fault}")

    def _check_error(self, step, error, fault, launches_before):
        pending, model = self._pending_error, self._model
        error_type = fault.error_type if fault else type(error).__name__
        is_expected = (
            fault is not None
            and pending is not None
            and error_type == pending.expected.error_type.__name__
            and (fault.tile_index, fault.tile_slices) == pending.expected[1:3]
            and pending.launches_before < fault.launch_index <= pending.launches_after
        )
        if fault is not None and self._session.launch_count != fault.launch_index - 1:
            raise Violation(f"P2: launch_count={self._session.launch_count} after {fault}")
        is_task_error = is_expected or error_type == "SourceChangedError"
        if error_type == "SourceChangedError":
            later = [item for item in model.history if fault and item.launch_count >= fault.launch_index]
            self._check_source_error(error, later[0].sources if later else self._step_sources)
        elif not is_expected and error_type in ("TileError", "ValueError"):
            raise Violation(f"P3: {fault} was reported, but {pending} was expected") from error
        elif not is_expected and isinstance(error, ro.ClusterError):
            self._check_cluster_error(error)
        if fault is None:
            if pending is not None and pending.step == step.index and pending.launches_after == inf:
                self._pending_error = None
            return
        self._last_failure = None
        if is_expected and error_type == "TileError":
            self._last_failure = (fault, pending.expected.failing_tiles)
        if error_type == "LaunchCancelledError" and fault.launch_index <= model.observed_launch_count:
            raise Violation(f"P9: {fault} undid some of {model.observed_launch_count} observed launches")
        if is_task_error:
            kept_count = launches_before if self._settings.mode == "precise" else model.observed_launch_count
            if fault.launch_index <= kept_count:
                raise Violation(f"P5/P9: {fault} undid some of {kept_count} finished launches") from error
        self._check_rollback(fault, is_task_error, error)

    def _check_rollback(self, fault, is_task_error, error):
        """P2: the arrays are those from before the rollback point, and the others are discarded."""
        session, model, pending = self._session, self._model, self._pending_error
        if pending is not None and session.launch_count >= pending.launches_after:
            raise Violation(f"P8: {pending} was lost in a rollback to launch_count={session.launch_count}")
        self._pending_error = None
        self._effect_launch_counts = dict.fromkeys(self._effect_launch_counts, -1)
        printed_lines = self._check_output(is_complete=False)
        if pending is not None and model.observed_launch_count >= pending.launches_after:
            raise Violation(f"P2: output of {pending} or of a later launch was printed")
        model.roll_back(session.launch_count, session.get_published_names())
        if is_task_error:
            model.record_observation(session.launch_count)
        values = model.current.values
        for name, variable in list(self._variables.items()):
            if (variable.key in values) == front_end_adapter.is_discarded(variable.array):
                raise Violation(f"P2: the existence of {variable.key} is wrong after {fault}")
            if variable.key not in values:
                del self._variables[name]
        if missing_keys := model.current.live_keys - set(map(get_register_key, fault.arrays.values())):
            raise Violation(f"P2: fault.arrays lacks {set(missing_keys)} after {fault}")
        for array in fault.arrays.values():
            name, key = self._random.randrange(VARIABLE_COUNT), get_register_key(array)
            if name not in self._variables and values.get(key) is not None:
                self._variables[name] = Variable(array)
        if len(printed_lines) > len(model.current.lines):
            # Only while too few nodes remain for a commit is text shown before it, and the error says so.
            if is_task_error or "have printed" not in str(getattr(error, "__notes__", "")):
                raise Violation(f"P2: {fault} has undone a launch whose output was printed")
            model.history[-1] = model.current._replace(lines=printed_lines)
        model.history[-1] = model.current._replace(live_keys=self._get_live_keys())
        if self._random.random() < 0.5:
            fault.release()

    def _sync_after_faults(self):
        """A sync may still report an error that arose during the faults, each for an older launch."""
        while not self._injector.is_idle:
            self._session.backend.sleep(0.2)
        self.cluster.network.heal()
        while not self.cluster.is_stable():
            self._session.backend.sleep(0.2)
        self.cluster.record_progress()
        self._interrupt_probability = 0
        launch_count = inf
        while self._session.launch_count < launch_count:
            launch_count = self._session.launch_count
            self._run_step(Step(len(self._steps), "sync", 0))
        self._is_healthy = True

    def _wait_for_repair(self):
        """Every holder regains its blocks, and those that were confirmed as saved reach its disk."""
        self.cluster.record_progress()
        cluster = self.cluster
        while cluster.coordinators.get_leader() is None or (
            cluster.has_every_block() and not (cluster.is_repaired() and cluster.is_saved())
        ):
            self._session.backend.sleep(0.2)

    def _check_final_variable(self, variable):
        try:
            self._check_variable(variable)
        except ro.SourceChangedError as error:
            self._check_source_error(error, self._step_sources)

    def _check_final_state(self):
        """P6 and progress: without faults, launches are accepted, arrays are readable and nothing leaks."""
        session = self._session
        for variable in self._variables.values():
            self.cluster.record_progress()
            try:
                self._check_final_variable(variable)
            except ro.DataLostError as error:
                self._check_cluster_error(error)
                is_saved = self._saved_values.get(variable.key) is self._model.current.values[variable.key]
                is_in_snapshot = self._is_durable and (
                    not self._is_snapshot_behind
                    or front_end_adapter.has_durable_binding(session, variable.key)
                )
                if (is_saved or is_in_snapshot) and self._profile == Profile.CRASHES:
                    raise Violation(f"{variable.key} was lost after a durable sync") from error
                self._session.backend.sleep(REPAIR_RETRY_SECONDS + 1)
                if self.cluster.has_every_block():
                    self._check_final_variable(variable)
        self._wait_for_repair()
        variable, self._variables, self._last_failure = None, {}, None
        for index, kind in enumerate(["upload", "map", "read"], len(self._steps) + 1):
            self._steps.append(Step(index, kind, index))
        self._session.runahead = None
        for step in self._steps[-3:]:
            self._attempt(self._run_step, step)
        self._variables.clear()
        for fault in session.faults:
            fault.release()
        self._take_recoverable_arrays()
        for name in session.get_published_names():
            session.unpublish(name)
        self.cluster.free_dead_nodes()
        gc.collect()
        session.sync()
        if (seconds := self.cluster.network.slow_read_end_time - session.backend.get_time()) > 0:
            session.backend.sleep(min(4, seconds))
            if not all(all(node.bulk.open_reads.values()) for node in self.cluster.nodes.values()):
                raise Violation(f"a read on a slow link was not cancelled: {self.cluster.find_leaks()}")
            session.backend.sleep(max(0, seconds - 4))
        for _ in range(40):
            session.backend.sleep(0.1)
            if self.cluster.is_stable() and not self.cluster.find_leaks():
                return
        raise Violation(f"leaked: {self.cluster.find_leaks()}")


def _interrupt_backends(backends):
    for backend in backends:
        backend.is_interrupt_pending = True
