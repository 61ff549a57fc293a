"""Runs launches that keep only digests in the same pass as their consumer, so that each function runs once.

The later launches are known because deferred mode has held the earlier ones back, or because a fork has
predicted them. The pass is a launch of its own, which precedes them all and which the program cannot see. If
it succeeds, each launch adopts its digests or results. If it fails or stalls, it is withdrawn, and they run
one by one as if it had not existed. Every error therefore comes from an ordinary launch.
Consecutive reductions of one array in scratch share such a pass too, which sibling_plan.py plans.
See journal/decisions/recomputed-results.md.
"""

from collections import deque
from collections.abc import Callable, Container, Sequence
from contextlib import AbstractContextManager, nullcontext
from itertools import accumulate, zip_longest
from typing import Any, NamedTuple, Protocol
from weakref import ref

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.call_site import CallerState
from reorder.driver.core.partial_stages import replace_versions
from reorder.driver.core.requests import SyncLevel
from reorder.driver.entry import Entry, EntryState, Load
from reorder.driver.frontend.atomic import Step, apply_steps
from reorder.driver.frontend.batch import LogRecord, build_entry, make_log_record
from reorder.driver.frontend.cache_planning import CacheItem
from reorder.driver.frontend.forwarding_plan import (
    ForwardedPass,
    ForwardingPlanner,
    LaunchPlan,
    assemble_producer_results,
    make_launch_plan,
)
from reorder.driver.frontend.passes import count_shared_bytes
from reorder.driver.frontend.registers import FORWARDED_PREFIX
from reorder.driver.frontend.result_cache import ResultCache
from reorder.driver.frontend.sibling_plan import SiblingFilter, SiblingPass, find_scan, plan_sibling_pass
from reorder.driver.frontend.submission import LaunchQueue
from reorder.driver.frontend.waiting import Waiter
from reorder.driver.launch import Launch, LaunchProperties, LaunchSink, Origin, Register, Value
from reorder.primitives.expressions import Stored, get_versions
from reorder.primitives.recomputation import RECORDED_CHANNEL, FirstRun, get_recorded_serial
from reorder.primitives.stage import Stage, count_peak_bytes, encode_inline, make_decoder
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.messages import FIRST_TASK_KEY, STREAM_CHANNELS, TaskOutput
from reorder.protocol.version import Version

MAX_PRODUCERS = 16
MAX_PAYLOAD_BYTES = 4 << 20
"""Of the functions, constants and uploads of a launch that takes part."""

STALL_SECONDS = 20.0
"""A pass is withdrawn if no task finishes for this long, plus the time for which tasks have been finishing.

A younger function that never returns must not hide the error of an older one.
"""

MAX_FAILED_PRODUCERS = 64
MAX_DETERMINISTIC_DIGESTS = 4 * MAX_PRODUCERS

_decode_plan = make_decoder(LaunchPlan)


class NotForwardedError(Exception):
    """The launch of Forwarder.exported_origin has not been submitted, and must store its values by itself."""


class ForwardingSession(LaunchSink, Protocol):
    """The part of a session that a Forwarder uses."""

    queue: LaunchQueue
    waiter: Waiter
    result_cache: ResultCache

    def get_free_bytes(self) -> int: ...

    def allocate_temporary_serial(self) -> VersionSerial: ...

    def add_passes(self, launch: Launch, caller: CallerState) -> bool: ...

    def create_entry(self, launch: Launch, record: LogRecord) -> Entry: ...

    def export_result(self, launch: Launch) -> AbstractContextManager[bool]: ...


class _Result(NamedTuple):
    """What a launch adopts."""

    digests: NDArray[np.uint64] | None
    registers: dict[int, Register]
    """Of a consumer, by the serial of the version whose value each holds."""
    outputs: list[tuple[str, Any]]
    cache_items: Sequence[CacheItem] = ()
    """Of a producer: its values, as far as the pass has cached them."""
    exported: Register | None = None
    """Of the last producer of a pass: its stored or exported values, which it adopts in place of digests."""


class _HeldLaunch(NamedTuple):
    record: LogRecord
    plan: LaunchPlan


class Forwarder:
    def __init__(self, session: ForwardingSession) -> None:
        self._session = session
        self._held: list[_HeldLaunch] = []
        """The producers that deferred mode has held back. Those that have left the batch no longer count."""
        self._predicted: deque[tuple[bytes, _Result | None]] = deque()
        """The key and the result of each launch that is expected next."""
        self._failed_calls: deque[int] = deque(maxlen=MAX_FAILED_PRODUCERS)
        """The retry of one of these runs alone, so that it adopts the tiles that had finished."""
        self._lookahead_registers: list[list[ref[Register]]] = []
        """In the fork: the results of each producer so far."""
        self._lookahead_digests: list[Version] = []
        self._awaits_drops = self._has_consumer = self._is_sending = False
        """In the fork. With _awaits_drops it continues after the consumer, up to the next fallible launch."""
        self._sibling_filter: SiblingFilter | None = None
        """In the fork that looks for the siblings of a reduction."""
        self.exported_origin: Origin | None = None
        """Of a producer whose values belong in scratch or on disks, unless only later producers read them."""
        self.deterministic_digests: deque[Version] = deque(maxlen=MAX_DETERMINISTIC_DIGESTS)
        """Of recent producers that are proved to be reproducible."""
        self.forwarded_count = 0

    @property
    def awaits_consumer(self) -> bool:
        """Whether a wait for earlier launches would prevent their forwarding."""
        return bool(self._lookahead_registers or self._get_held_launches())

    def _get_held_launches(self) -> list[_HeldLaunch]:
        if self._held and not any(record is self._held[0].record for record in self._session.queue.batch):
            self._held = []
        return self._held

    def discard_predictions(self) -> None:
        self._predicted.clear()

    def submit_launch(
        self, launch: Launch, record: LogRecord, caller: CallerState, is_deferred: bool
    ) -> bool:
        """Return whether the fallible launch has been dealt with. Otherwise it is unchanged."""
        queue, is_producer = self._session.queue, any(stage.digested for stage in launch.stages)
        is_scan = not is_deferred and queue.runahead is not None and find_scan(launch.stages) is not None
        if not (is_producer or is_scan or self._predicted or self._sibling_filter or self.awaits_consumer):
            return False
        if queue.is_predicting and not (self._lookahead_registers or self._sibling_filter):
            queue.stop_runahead("sync point")
        nbytes = sum(map(len, set(record.large_payloads))) + sum(
            item.nbytes for item in launch.uploads.values()
        )
        plan = None
        if nbytes <= MAX_PAYLOAD_BYTES and not (
            record.properties.has_side_effects or caller.has_error_handler
        ):
            plan = make_launch_plan(launch, [item.environment for item in record.stages])
        if self._sibling_filter:
            self._send_sibling(launch, plan if is_scan and not record.properties.stages_files else None)
            return True
        if self._lookahead_registers:
            self._continue_lookahead(launch, None if record.properties.stages_files else plan)
            return True
        if self._predicted and (plan is None or self._predicted[0][0] != plan.compute_key()):
            self.discard_predictions()
        if is_producer and is_deferred and plan and not self._predicted and len(self._held) < MAX_PRODUCERS:
            self._hold_launch(launch, plan, caller)
            return True
        if self._get_held_launches():
            result = self._forward_held_launches(None if is_producer else plan, record.properties, caller)
        else:
            if is_producer and plan and not self._predicted and self._look_ahead(launch, plan, caller):
                return True
            may_share = is_scan and not (self._predicted or record.properties.stages_files)
            if may_share and plan and self._share_scan(launch, plan, caller):
                return True
            result = self._predicted.popleft()[1] if self._predicted else None
            if result and any(register.value is None for register in result.registers.values()):
                result = None  # A ClusterError has rolled the pass back.
        if result is not None:
            self._adopt_result(launch, record, result)
        elif is_producer and launch.origin is self.exported_origin:
            raise NotForwardedError
        return result is not None

    # Deferred mode

    def _hold_launch(self, launch: Launch, plan: LaunchPlan, caller: CallerState) -> None:
        session = self._session
        if not self._get_held_launches():
            session.queue.flush_batch()
        session.add_passes(launch, caller)
        record = make_log_record(launch, caller)
        record.entry = session.create_entry(launch, record)
        session.queue.hold_launch(launch, record)
        if [value.expression for _, value in launch.writes] == plan.results:
            self._held.append(_HeldLaunch(record, plan))
        else:
            session.queue.flush_batch()

    def _forward_held_launches(
        self, consumer: LaunchPlan | None, properties: LaunchProperties, caller: CallerState
    ) -> _Result | None:
        """Submit the held launches, and return the result of consumer if they have been forwarded to it."""
        queue, held = self._session.queue, self._held
        records = [item.record for item in held]
        plans = [*[item.plan for item in held], *([consumer] if consumer else [])]
        first_runs = [FirstRun(has_returned=record.entry is not None) for record in records]
        results = self._run_pass(
            records[0].stages[0].origin, plans, first_runs, properties.stages_files, caller
        )
        # Output is shown after all of these launches, which would be out of order if one of them printed too.
        if None in results[: len(held)] and any(item and item.outputs for item in results[: len(held)]):
            results = [None] * len(plans)
        adopted = {
            id(item.record): (item, result) for item, result in zip(held, results, strict=False) if result
        }
        batch = [
            _make_adopted_record(record, adopted[id(record)][0].plan.stages, adopted[id(record)][1])
            if id(record) in adopted
            else record
            for record in queue.batch
        ]
        steps = [self._plan_output(item.record, result) for item, result in adopted.values()]
        apply_steps([(setattr, queue, "batch", batch), *steps])
        queue.flush_batch()
        for item, result in adopted.values():
            self._session.result_cache.adopt_items(result.cache_items, item.plan.results)
        self.forwarded_count += len(adopted)
        self._commit_printed_launches([result for _, result in adopted.values()])
        return results[-1] if consumer else None

    # Precise mode

    def _look_ahead(self, launch: Launch, plan: LaunchPlan, caller: CallerState) -> bool:
        """Predict the launches after the producer launch, and run their pass. Return True in the fork."""
        queue = self._session.queue
        if queue.runahead is None or _identify_call(plan) in self._failed_calls:
            return False
        queue.flush_batch()
        messages = queue.runahead.look_ahead()
        if queue.is_predicting:
            self._awaits_drops = launch.origin is self.exported_origin
            self._continue_lookahead(launch, plan)
            return True
        plans = [plan, *map(_decode_plan, messages[1:])]
        dead_indices, plans = plans[-1].dead_indices, [item for item in plans if item.stages]
        first_runs = [FirstRun(False, index > 0) for index, item in enumerate(plans) if item.digest_stage]
        keys = [item.compute_key() for item in plans]
        results = self._run_pass(launch.origin, plans, first_runs, False, caller, dead_indices)
        self._predicted = deque(zip(keys, results, strict=False) if any(results) else ())
        return False

    def _continue_lookahead(self, launch: Launch, plan: LaunchPlan | None) -> None:
        """In the fork: send plan, and end unless a later launch may still consume it."""
        queue = self._session.queue
        if plan is None or self._has_consumer:
            queue.stop_runahead("sync point")
            return
        self._send_plan(plan)
        if stage := plan.digest_stage:
            self._lookahead_digests.append(stage.outputs[0].version)
            # In x = f(x) and in f(x).mean(), a result is dropped after the launch that reads it.
            update = LaunchPlan([], [], {}, [])
            references = [ref(register, lambda _: self._send_plan(update)) for register, _ in launch.writes]
            self._lookahead_registers.append(references)
        self._has_consumer = stage is None
        if (self._has_consumer and not self._awaits_drops) or len(self._lookahead_registers) == MAX_PRODUCERS:
            queue.stop_runahead("sync point")
        queue.add_safe_launch(launch.origin, launch.writes, LogRecord(launch.origin, (), ()))

    def _send_plan(self, plan: LaunchPlan) -> None:
        """In the fork. The garbage collector can call this during another call."""
        queue = self._session.queue
        if self._is_sending or queue.runahead is None:
            return
        self._is_sending = True
        results = [[item() for item in items] for items in self._lookahead_registers]
        others = set(queue.registers.get_registers()).difference(*results)
        used = {version for register in others for version in register.get_value().versions}
        plan.dead_indices = [
            index
            for index, (registers, digests) in enumerate(zip(results, self._lookahead_digests, strict=False))
            if not any(registers) and digests not in used
        ]
        queue.runahead.send_message(encode_inline(plan))
        self._is_sending = False

    # Siblings

    def _share_scan(self, launch: Launch, plan: LaunchPlan, caller: CallerState) -> bool:
        """Predict the siblings of launch, and run their pass. Return True in the fork."""
        session, queue = self._session, self._session.queue
        assert queue.runahead is not None
        queue.flush_batch()
        live = self._find_live_versions()
        messages = queue.runahead.look_ahead()
        if queue.is_predicting:
            self._sibling_filter = SiblingFilter(plan, live)
            self._send_sibling(launch, plan)
            return True
        plans = [plan, *map(_decode_plan, messages[1:])]
        sizes = accumulate(count_peak_bytes(item.stages) for item in plans)
        plans = plans[: sum(2 * nbytes <= session.get_free_bytes() for nbytes in sizes)]
        if len(plans) < 2:
            return False
        copies = ForwardingPlanner(plans, [], live, session.allocate_temporary_serial).copy_plans()
        shared = plan_sibling_pass(copies)
        results = self._run_sibling_pass(launch.origin, shared, caller) if shared else []
        # After a failure each runs by itself, and predicts nothing.
        self._predicted = deque(zip_longest([item.compute_key() for item in plans[: len(copies)]], results))
        return False

    def _send_sibling(self, launch: Launch, plan: LaunchPlan | None) -> None:
        """In the fork: send plan, or end at the first fallible launch that is no sibling."""
        queue = self._session.queue
        assert queue.runahead is not None and self._sibling_filter is not None
        if plan is None or not self._sibling_filter.accept_plan(plan):
            queue.stop_runahead("sync point")
        queue.runahead.send_message(encode_inline(plan))
        queue.add_safe_launch(launch.origin, launch.writes, LogRecord(launch.origin, (), ()))

    def _run_sibling_pass(self, origin: Origin, shared: SiblingPass, caller: CallerState) -> list[_Result]:
        """Return the result of each sibling, or nothing if the pass has failed."""
        launch, registers = self._describe_pass(origin, shared.forwarded, False)
        record = make_log_record(launch, caller)
        for item, environment in zip(record.stages, shared.forwarded.consumer.environments, strict=True):
            item.environment, item.warning_state = environment, None
        if not (outputs := self._run_unseen_launch(launch, record, False)):
            return []
        self.forwarded_count += shared.sibling_count - 1
        return [_Result(None, registers, records) for records in shared.split_outputs(outputs)]

    # The pass

    def _find_live_versions(self) -> set[Version]:
        registers = self._session.queue.registers.get_registers()
        return {version for item in registers for version in item.get_value().versions}

    def _run_pass(
        self,
        origin: Origin,
        plans: list[LaunchPlan],
        first_runs: list[FirstRun],
        is_writer: bool,
        caller: CallerState,
        dead_indices: Container[int] = (),
    ) -> list[_Result | None]:
        """Return the result of each of plans that the pass has computed."""
        session, results = self._session, list[_Result | None]([None] * len(plans))
        is_exported = origin is self.exported_origin
        if len(plans) > len(first_runs) and 2 * count_peak_bytes(plans[-1].stages) > session.get_free_bytes():
            plans = plans[:-1]
        pending = {
            output.version
            for item in session.queue.batch
            for record in item.stages
            for output in record.stage.outputs
        }
        live = self._find_live_versions()
        live.update(version for plan in plans[:1] for item in plan.results for version in get_versions(item))
        live -= pending | {output.version for stage in plans[0].stages for output in stage.outputs}
        planner = ForwardingPlanner(plans, first_runs, live, session.allocate_temporary_serial)
        is_dropped = all(index in dead_indices for index in range(len(first_runs)))
        forwarded = planner.plan_pass(is_writer) if is_dropped or not is_exported else None
        is_exported &= not (forwarded and _is_single_use(forwarded, len(first_runs)))
        if is_exported:
            forwarded = planner.plan_export(dead_indices)
        if forwarded is None or any(
            _identify_call(plans[index]) in self._failed_calls for index in forwarded.producers.values()
        ):
            return results
        launch, registers = self._describe_pass(origin, forwarded, is_writer and forwarded.has_results)
        may_stall = len(first_runs) > 1 or any(stage.per_tile for stage in launch.stages)
        with session.export_result(launch) if is_exported else nullcontext(True) as is_planned:
            if not is_planned:
                return results
            session.add_passes(launch, caller)
            record = make_log_record(launch, caller)
            environments = {
                id(stage.kernel): item
                for stage, item in zip(
                    forwarded.consumer.stages, forwarded.consumer.environments, strict=True
                )
            }
            for item in (*record.stages, *(launch.cache_plan.records if launch.cache_plan else ())):
                item.environment = environments.get(id(item.stage.kernel), forwarded.consumer.environments[0])
                item.warning_state = None
            cache_items = session.result_cache.take_forwarded_items()
            outputs = self._run_unseen_launch(launch, record, may_stall)
        shapes = {
            int(output.version.serial): output.version.shape
            for plan in plans
            if (stage := plan.digest_stage)
            for output in stage.outputs
            if output.version.serial in forwarded.producers
        }
        messages = [item.text for item in outputs if item.channel == RECORDED_CHANNEL]
        if (producer_results := assemble_producer_results(shapes, messages)) is None or not outputs:
            self._failed_calls.extend(_identify_call(plans[index]) for index in forwarded.producers.values())
            return results
        for serial, index in forwarded.producers.items():
            digests, producer_outputs = producer_results[serial]
            items = [item for item in cache_items if get_recorded_serial(item.node) == serial]
            results[index] = _Result(digests, {}, producer_outputs, items)
        own_outputs = [(item.channel, item.text) for item in outputs if item.channel != RECORDED_CHANNEL]
        if forwarded.has_results:
            results[-1] = _Result(None, registers, own_outputs)
        elif is_exported and (last := results[index := max(forwarded.producers.values())]):
            (register,) = registers.values()
            results[index] = _Result(None, {}, last.outputs + own_outputs, exported=register)
            return results[: index + 1]
        elif last := results[len(first_runs) - 1]:
            last.outputs.extend(own_outputs)
        return results

    def _describe_pass(
        self, origin: Origin, forwarded: ForwardedPass, is_writer: bool
    ) -> tuple[Launch, dict[int, Register]]:
        """Return the launch of the pass, and a register for each version that the consumer keeps."""
        plan, registers = forwarded.consumer, {}
        launch = Launch(self._session, origin.operation, LaunchProperties(True, stages_files=is_writer))
        launch.origin, launch.stages = origin, list(plan.stages)
        kept = {version.serial for result in plan.results for version in get_versions(result)}
        for serial, version in forwarded.versions.items():
            if (data := plan.uploads.get(serial)) is not None:
                launch.uploads[version] = np.frombuffer(data, version.dtype).reshape(version.shape)
            if serial in kept:
                register = registers[serial] = Register(
                    self._session, f"{FORWARDED_PREFIX}{version.serial}", None
                )
                launch.writes.append((register, Value(Stored(version), version.blocks, origin)))
        return launch, registers

    def _run_unseen_launch(self, launch: Launch, record: LogRecord, may_stall: bool) -> list[TaskOutput]:
        """Run launch ahead of the batch, and return its outputs. There are none if it has been withdrawn."""
        queue, entry = self._session.queue, build_entry([record])
        entry.stages_files, entry.cache_plan = launch.properties.stages_files, launch.cache_plan
        is_stalled = _watch_progress(entry, queue.backend.get_time) if may_stall else bool
        outcomes: list[tuple[list[TaskOutput], float]] = []

        def collect_outcome() -> bool:
            """Runs on the I/O thread, where no new epoch can reset entry meanwhile."""
            if entry.state == EntryState.COMPLETE:
                outcomes.append((sorted(entry.outputs, key=lambda output: output.key), entry.dispatch_time))
            return bool(outcomes) or is_stalled()

        try:
            queue.submit_unconfirmed_entry(entry)
            self._session.waiter.wait_until(collect_outcome, entry)
            if outcomes:
                queue.confirm_launch(launch, entry, is_counted=False)
        finally:
            queue.withdraw_entry()
        # From now on a replay must reproduce the results that belong to the recorded digests.
        self._session.waiter.wait_for_level(SyncLevel.OBSERVABLE, includes_batch=False)
        return outcomes[0][0] if outcomes and outcomes[0][1] == entry.dispatch_time else []

    # Adoption

    def _adopt_result(self, launch: Launch, record: LogRecord, result: _Result) -> None:
        def find_value(version: Any) -> Any:
            return (register := result.registers.get(version.serial)) and register.get_value().expression

        exported = result.exported and result.exported.get_value().expression
        writes = [
            (register, value.replace_expression(exported or replace_versions(value.expression, find_value)))
            for register, value in launch.writes
        ]
        adopted = _make_adopted_record(record, launch.stages, result)
        adopted.writes = tuple([(register.key, value) for register, value in writes])
        if result.outputs:
            self._session.waiter.wait_for_level(SyncLevel.OBSERVABLE)  # Older output comes first.
        queue = self._session.queue
        queue.add_safe_launch(launch.origin, writes, adopted, [self._plan_output(record, result)])
        self._session.result_cache.adopt_items(result.cache_items, [value.expression for _, value in writes])
        self.forwarded_count += result.digests is not None
        self._commit_printed_launches([result])
        queue.output_release.release_outputs()

    def _commit_printed_launches(self, results: Sequence[_Result]) -> None:
        """The text of adopted results waits for the commit of their launches, if one is possible."""
        if any(channel in STREAM_CHANNELS for result in results for channel, _ in result.outputs):
            self._session.waiter.wait_for_level(SyncLevel.PRINTABLE)

    def _plan_output(self, record: LogRecord, result: _Result) -> Step:
        """Plan to queue the output in the step that adopts result, so that an interrupt cannot lose it."""
        outputs = [(record.stages[0], TaskOutput(FIRST_TASK_KEY, *item)) for item in result.outputs]
        return (self._session.queue.output_release.outputs.extend, outputs)


def _is_single_use(forwarded: ForwardedPass, producer_count: int) -> bool:
    """Return whether the consumer runs each producer once per tile, so that storing them gains nothing."""
    is_complete = forwarded.has_results and len(forwarded.producers) == producer_count
    return is_complete and not count_shared_bytes(forwarded.consumer.stages)


def _identify_call(plan: LaunchPlan) -> int:
    """The last upload of a producer has its function, settings and dtypes, but not its inputs."""
    return hash(plan.uploads[plan.stages[-1].outputs[0].version.serial])


def _make_adopted_record(record: LogRecord, stages: Sequence[Stage], result: _Result) -> LogRecord:
    """Return the record of a launch that cannot fail. A producer uploads its digests."""
    if result.digests is None:
        return LogRecord(record.origin, (), record.writes, None, Load(1))
    stages = [Stage(stage.loop, (), stage.outputs) for stage in stages]
    uploads = record.uploads or {}
    uploads = {
        stage.outputs[0].version: uploads.get(stage.outputs[0].version, result.digests) for stage in stages
    }
    records = [replace(record.stages[0], stage=stage, inputs=(), reported_operands=()) for stage in stages]
    load = Load(1, sum(stage.loop.tile_count for stage in stages), count_peak_bytes(stages))
    return LogRecord(record.origin, tuple(records), record.writes, uploads, load)


def _watch_progress(entry: Entry, get_time: Callable[[], float]) -> Callable[[], bool]:
    """Return a function that says whether entry has stalled."""
    tile_count, progress_time = 0, 0.0

    def is_stalled() -> bool:
        nonlocal tile_count, progress_time
        if entry.summary.tile_count != tile_count or entry.state != EntryState.DISPATCHED:
            tile_count, progress_time = entry.summary.tile_count, get_time()
        if entry.state != EntryState.DISPATCHED:
            return False
        last_time = max(progress_time, entry.dispatch_time)
        return get_time() - last_time > STALL_SECONDS + last_time - entry.dispatch_time

    return is_stalled
