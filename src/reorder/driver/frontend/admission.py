"""Blocks a launch until the window has capacity for it, and refuses one that can never fit."""

import gc
from collections.abc import Collection
from functools import partial
from heapq import nlargest
from typing import NoReturn

from reorder.driver.core.limits import USABLE_STORAGE_FRACTION, can_overlap
from reorder.driver.core.requests import SyncLevel
from reorder.driver.entry import Load
from reorder.driver.frontend.atomic import apply_steps
from reorder.driver.frontend.batch import LogRecord, continues_chain, count_bytes_per_copy
from reorder.driver.frontend.faults import FaultHistory, make_fault
from reorder.driver.frontend.inventory import describe_largest_arrays
from reorder.driver.frontend.node_storage import NodeOverflowError, PlannedResult, exceeds_node_storage
from reorder.driver.frontend.registers import Retention
from reorder.driver.frontend.result_cache import WORKING_SET_FACTOR
from reorder.driver.frontend.submission import LaunchQueue
from reorder.driver.frontend.waiting import Waiter
from reorder.driver.launch import Launch, Origin
from reorder.errors import ClusterMemoryError
from reorder.primitives.expressions import get_versions, has_rechunk
from reorder.primitives.repeated_work import describe_excess_work
from reorder.protocol.cluster import View
from reorder.protocol.version import Version

MAX_LAUNCH_PAYLOAD_BYTES = 896 << 20
"""With MAX_WINDOW_PAYLOAD_BYTES from earlier launches of the same batch, this fits in one message."""
MAX_WINDOW_PAYLOAD_BYTES = 64 << 20
PAYLOAD_MEMORY_DIVISOR = 8
"""Every node holds all payloads in the window, in at most this fraction of its memory_limit."""
MAX_PLACED_VERSIONS = 16
"""Of the live arrays, when the storage of each node is predicted. The others count as evenly placed."""
SHARD_RETURN_TIMEOUT = 10.0
"""A member that is being drained, or whose disk has failed, does not get its shards back."""


def _count_holders(view: View) -> int:
    return len({index for shard in view.shards for index in shard.holders})


class Admission:
    def __init__(self, queue: LaunchQueue, waiter: Waiter, history: FaultHistory) -> None:
        self._queue = queue
        self._waiter = waiter
        self._history = history
        self._payloads: dict[int, bytes] = {}
        """By identity, the large payloads since the window was last empty. Launches often share one."""
        self._payload_bytes = 0
        self._excess_bytes = 0
        """By which the live arrays exceed a capacity that has fallen. Some of their blocks lack a copy."""
        self._largest_bytes = 0
        """Of one launch since the window was last empty."""
        self._requested_epoch = 0
        """The latest in which the return of shards was requested."""

    def get_free_bytes(self) -> int:
        """Return the capacity for one copy that neither live arrays nor unretired launches take."""
        channel = self._queue.channel
        used_bytes = channel.stored_bytes + self._queue.get_unretired_load().nbytes
        return max(0, channel.limits.capacity_bytes - used_bytes)

    def _can_store(self, nbytes: int) -> bool:
        """The nodes keep a reserve from repairs, so small results still fit after the capacity has fallen."""
        limits, stored_bytes = self._queue.channel.limits, self._queue.channel.stored_bytes
        excess_bytes = max(0, stored_bytes - limits.capacity_bytes)
        if not self._excess_bytes <= excess_bytes <= self._excess_bytes + limits.reserve_bytes:
            self._excess_bytes = excess_bytes
        return limits.can_store(stored_bytes - self._excess_bytes, nbytes)

    def admit_launch(
        self, origin: Origin, record: LogRecord, refusal_reason: str = "", is_selection: bool = False
    ) -> None:
        queue = self._queue
        if queue.registers.dropped:
            queue.log_drops()
        if record.large_payloads:
            self._admit_payloads(origin, record)
        if queue.is_predicting:
            self._limit_batch(record)  # A batch that is divided differently would be a misprediction.
            return
        load = queue.get_unretired_load().add(record.load)
        self._largest_bytes = max(record.load.nbytes, self._largest_bytes if load.launches > 1 else 0)
        if record.load.nbytes and not self._can_store(load.nbytes):
            self._require_storage(origin, record, refusal_reason)
        elif not load.is_within(queue.channel.limits.window):
            if self._can_overlap(load) or self._can_queue(load, is_selection):
                self._limit_batch(record)
            elif not self._may_fuse(record, load):
                self._wait_for_window(record.load)

    def _may_fuse(self, record: LogRecord, load: Load) -> bool:
        """Return whether only the bytes of load exceed the window, and record may fuse with the batch."""
        queue = self._queue
        fused_load = Load(load.launches, load.tasks, upload_bytes=load.upload_bytes)
        return fused_load.is_within(queue.channel.limits.window) and continues_chain(queue.batch, record)

    def _limit_batch(self, record: LogRecord) -> None:
        """A batch is dispatched whole, so it has to fit in the window by itself."""
        queue = self._queue
        load = queue.load.subtract(queue.submitted_load).add(record.load)
        if not load.is_within(queue.channel.limits.window) and not self._may_fuse(record, load):
            queue.flush_batch()

    def _can_overlap(self, load: Load) -> bool:
        """Launches are planned for the storage that the unretired load leaves free, so it takes only half."""
        channel = self._queue.channel
        spare_bytes = min(channel.spare_bytes, (channel.limits.capacity_bytes - channel.stored_bytes) // 2)
        return can_overlap(load, channel.limits.window, self._largest_bytes, spare_bytes)

    def _can_queue(self, load: Load, is_selection: bool) -> bool:
        """Return whether the unretired load may wait for the window's bytes and tasks at its dispatch.

        It may in and beside a block that does not wait. Launches are planned for the storage that load leaves
        free, so only a selection that reads bypass may take the second half of it.
        """
        queue, channel = self._queue, self._queue.channel
        return (
            (queue.has_pending_block or any(request.is_in_body() for request in queue.block_requests))
            and Load(load.launches, upload_bytes=load.upload_bytes).is_within(channel.limits.window)
            and (is_selection or 2 * load.nbytes <= channel.limits.capacity_bytes - channel.stored_bytes)
        )

    def admit_work(self, launch: Launch, run_count: int = 1) -> None:
        """Refuse a launch whose planned passes repeat too much work in run_count runs."""
        plan = launch.cache_plan
        executor_count = self._queue.channel.limits.cluster_shape.executor_count
        if (reason := describe_excess_work(launch.stages, executor_count, run_count)) and (
            plan is None
            or describe_excess_work([item.stage for item in plan.records], executor_count, run_count)
        ):
            self._waiter.wait_for_level(SyncLevel.OBSERVABLE)  # An older error comes first.
            self._refuse_launch(launch.origin, ClusterMemoryError(f"{launch.operation} {reason}"))

    def _wait_for_window(self, load: Load | None) -> None:
        """Wait until load fits in the window, or until the window is empty."""
        queue, channel = self._queue, self._queue.channel
        queue.flush_batch()

        def has_capacity() -> bool:
            in_flight = queue.get_unretired_load()
            if load is None or not in_flight.launches:
                return not in_flight.launches
            total = in_flight.add(load)
            return total.is_within(channel.limits.window) or self._can_overlap(total)

        if not has_capacity():
            self._waiter.wait_until(has_capacity)

    def _admit_payloads(self, origin: Origin, record: LogRecord) -> None:
        queue = self._queue
        payloads = {id(data): data for data in record.large_payloads}
        nbytes = sum(map(len, payloads.values()))
        if nbytes > MAX_LAUNCH_PAYLOAD_BYTES:
            raise ValueError(
                f"the function, constants and indices of {origin.operation} take {nbytes:,} bytes, above the "
                f"limit of {MAX_LAUNCH_PAYLOAD_BYTES:,} per launch; convert large data with reorder.asarray "
                "and pass it as an argument"
            )
        members = queue.channel.view.members if queue.channel.view else []
        limit = min(
            [MAX_WINDOW_PAYLOAD_BYTES, *(item.memory_bytes // PAYLOAD_MEMORY_DIVISOR for item in members)]
        )
        new_bytes = sum(len(data) for key, data in payloads.items() if key not in self._payloads)
        is_empty = not queue.is_predicting and not queue.get_unretired_load().launches
        if is_empty or self._payload_bytes + new_bytes > limit:
            if queue.is_predicting:
                queue.stop_runahead("large payloads")
            self._wait_for_window(None)
            self._payloads, self._payload_bytes, new_bytes = {}, 0, nbytes
        self._payload_bytes += new_bytes
        if nbytes <= limit:
            self._payloads.update(payloads)

    def reclaim_storage(self, nbytes: int) -> bool:
        """Free what is no longer live until nbytes fit, and return whether they do."""
        channel = self._queue.channel
        if channel.limits.can_store(0, nbytes):
            # Retirement frees the dead versions that are not committed, and copies nothing.
            for level in (SyncLevel.OBSERVABLE, SyncLevel.COMMITTED):
                self._waiter.wait_for_level(level)
                if self._can_store(nbytes):
                    return True
            if self._free_withheld_arrays() and self._can_store(nbytes):
                return True
        return self._request_shard_return(nbytes)

    def _free_withheld_arrays(self) -> bool:
        """Return whether there were any. The program has dropped them, and may rely on their space."""
        if has_keys := bool(self._queue.withheld_drops.keys):
            self._queue.release_withheld_drops()
            self._waiter.wait_for_level(SyncLevel.COMMITTED)
        return has_keys

    def admit_replacement(self, origin: Origin, inputs: set[Version], nbytes: int) -> bool:
        """Return whether results of nbytes, which do not fit, can take the place of inputs without a cut."""
        queue = self._queue
        if queue.is_predicting or not inputs or nbytes <= self.get_free_bytes():
            return False
        self._waiter.wait_for_level(SyncLevel.OBSERVABLE)
        return not self._can_store(nbytes) and queue.channel.admit_replacement(origin, inputs, nbytes)

    def reclaim_node_storage(
        self, result: PlannedResult, inputs: Collection[Version], new_bytes: int = 0
    ) -> bool:
        """Like reclaim_storage, for the blocks of result on each node. new_bytes of inputs are new too."""
        channel = self._queue.channel

        def has_space(versions: Collection[Version], is_rest_even: bool) -> bool:
            if (view := channel.view) is None or not any(shard.holders for shard in view.shards):
                return True
            stored_bytes = channel.stored_bytes + self._queue.get_unretired_load().nbytes + new_bytes
            return not exceeds_node_storage(view, result, versions, stored_bytes, is_rest_even)

        if has_space(inputs, is_rest_even=False):
            return True
        # A commit would copy a version that the next line may replace, and could itself overfill a node.
        self._waiter.wait_for_level(SyncLevel.OBSERVABLE)
        values = [register.value for register in self._queue.registers.get_registers()]
        live = {version for value in values if value is not None for version in value.versions}
        largest = nlargest(MAX_PLACED_VERSIONS, live, key=lambda version: (version.nbytes, version.serial))
        has_even_space = partial(has_space, {*inputs, *largest}, is_rest_even=True)
        return has_even_space() or (self._free_withheld_arrays() and has_even_space())

    def check_node_storage(self, launch: Launch) -> None:
        """Raise NodeOverflowError if the results of launch, as its passes place them, overfill a node."""
        versions = {version: None for _, value in launch.writes for version in value.versions}
        nbytes = sum(version.nbytes for version in versions)
        free_bytes = self.get_free_bytes()
        if not self._queue.is_predicting and free_bytes / WORKING_SET_FACTOR < nbytes <= free_bytes:
            *others, largest = sorted(versions, key=lambda version: version.nbytes)
            outputs = {output.version for stage in launch.stages for output in stage.outputs}
            operands = [operand.expression for stage in launch.stages for operand in stage.operands]
            inputs = {version for operand in operands for version in get_versions(operand)} - outputs
            reads_rechunk = any(map(has_rechunk, operands))
            if inputs and not (reads_rechunk or self._has_committed_version(inputs)):
                return  # x = f(x) frees such an input before it has a backup. An expression would keep it.
            result = PlannedResult(largest, is_shuffled=reads_rechunk or len(launch.stages) > 1)
            if not self.reclaim_node_storage(result, inputs.union(others), nbytes - largest.nbytes):
                raise NodeOverflowError

    def _has_committed_version(self, versions: set[Version]) -> bool:
        values = self._queue.channel.inspect_core(lambda core: list(core.tables.committed.values()))
        return any(not versions.isdisjoint(value.versions) for value in values)

    def _request_shard_return(self, nbytes: int) -> bool:
        """Return whether nbytes fit once the slow members and the repeatedly evicted nodes have shards."""
        channel, backend = self._queue.channel, self._queue.backend
        view, storage_bytes = channel.view, channel.waiting_storage_bytes
        if view is None or view.epoch == self._requested_epoch:
            return False
        if not storage_bytes and _count_holders(view) == len(view.members):
            return False
        storage_bytes += sum(member.memory_bytes + member.disk_bytes for member in view.members)
        capacity_bytes = USABLE_STORAGE_FRACTION * storage_bytes / view.replica_count
        if nbytes > capacity_bytes:
            return False
        self._waiter.wait_for_level(SyncLevel.COMMITTED)
        if channel.stored_bytes + nbytes > capacity_bytes:
            return False
        deadline, old_bytes = backend.get_time() + SHARD_RETURN_TIMEOUT, channel.limits.capacity_bytes
        try:
            channel.set_lacks_capacity(True)
            self._waiter.wait_until(
                lambda: channel.limits.capacity_bytes > old_bytes or backend.get_time() >= deadline
            )
        finally:
            channel.set_lacks_capacity(False)
        self._requested_epoch = view.epoch
        return self._can_store(nbytes)

    def _require_storage(self, origin: Origin, record: LogRecord, refusal_reason: str) -> None:
        """Raise ClusterMemoryError if the launch does not fit."""
        queue, channel = self._queue, self._queue.channel
        nbytes = count_bytes_per_copy(
            [item.stage for item in record.stages],
            [value for _, value in record.writes],
            channel.limits.replica_count,
        )
        inputs = {version for item in record.stages for version in item.inputs}
        properties = record.properties
        is_repeatable = properties.is_fallible and not (
            properties.has_side_effects or properties.stages_files
        )
        if is_repeatable and self.admit_replacement(origin, inputs, record.load.nbytes):
            return
        if self.reclaim_storage(nbytes):
            return
        gc.collect()  # A traceback in a reference cycle keeps the temporaries of its frames alive.
        self._waiter.wait_for_level(SyncLevel.COMMITTED)
        if self._can_store(nbytes) or self._request_shard_return(nbytes):
            return
        error = ClusterMemoryError(
            f"{origin.operation} needs {nbytes:,} bytes, but live arrays take {channel.stored_bytes:,} "
            f"of the {channel.limits.capacity_bytes:,} bytes that the nodes' memory_limit and disk_limit "
            f"allow for one copy. {refusal_reason and refusal_reason + '. '}"
            "Nothing has changed: delete arrays or add nodes, and retry"
            f"{describe_largest_arrays(queue.registers, self._history)}"
        )
        self._refuse_launch(origin, error)

    def _refuse_launch(self, origin: Origin, error: ClusterMemoryError) -> NoReturn:
        queue = self._queue
        pins = self._history.find_inherited_pins(origin.launch_index)
        apply_steps(
            self._history.plan_append(
                make_fault(error, origin), queue.registers.get_registers(), Retention(pins, {})
            )
        )
        raise error
