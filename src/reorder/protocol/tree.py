"""The retire tree: commands go down, and watermarks and the least fault come up.

The driver is the root. Each subtree is a contiguous range of member indices, headed by its first member.
"""

import struct
from bisect import bisect_left
from collections import Counter, OrderedDict, defaultdict, deque
from functools import lru_cache
from itertools import pairwise
from math import isqrt

import numpy as np

from reorder.protocol.identifiers import NO_SEQUENCE, Epoch, SequenceNumber
from reorder.protocol.messages import (
    DIGEST_MODULUS,
    FIRST_TASK_KEY,
    RESULT_CHANNEL,
    STREAM_CHANNELS,
    BlockListing,
    CancelReplication,
    Command,
    Dispatch,
    InterruptedTile,
    LaunchSummary,
    ListBlocks,
    PhaseTimes,
    Replicate,
    Report,
    ResultLease,
    Squash,
    StopEffects,
    TaskFault,
    TaskKey,
    TaskOutput,
    TaskSummary,
)
from reorder.protocol.network import Network

ROOT = -1
BATCHING_SECONDS = 0.04
MIN_BATCHING_MEMBERS = 32
MIN_BATCHING_LAUNCHES = 3
"""In a cluster of that size, a node with this many open launches reports once per BATCHING_SECONDS.

The driver then retires and dispatches in batches, so that it and each node with children handle far fewer
packets per launch. See journal/decisions/node-structure.md.
"""
MIN_ATTRIBUTED_SECONDS = 0.02
"""Faster tasks are left out of LaunchSummary.member_tile_counts, which keeps most reports small."""
MIN_REPORTED_SECONDS = 0.002
"""A node adds the times of shorter tasks to its next task, like a sampling profiler with this period."""
TASK_DIGEST_DTYPE = np.dtype([("stage", "<u4"), ("tile", "<u8"), ("digest", "<u8")])
"""The record of one finished block, which is named by its first tile."""
LATE_RESULT_TILE = (1 << 64) - 1
"""A record with this tile precedes that of a block whose result reaches the driver after its digest."""
DETACHED_STATISTIC = "detached_tasks_finished"
"""Counts the tasks that have finished tiles after the end of their epoch. They are adopted later."""
_pack_task_digest = struct.Struct("<IQQ").pack


def weight_digest(digest: int, stage_index: int) -> int:
    """The odd factor tells equal outputs of different stages apart, and loses no bit of the digest."""
    return digest * (2 * stage_index + 1) % DIGEST_MODULUS


def _split_members(members: range, fan_out: int) -> list[range]:
    count = len(members) if len(members) <= fan_out else min(fan_out, isqrt(len(members) - 1) + 1)
    bounds = [members.start + index * len(members) // max(count, 1) for index in range(count + 1)]
    return [range(start, stop) for start, stop in pairwise(bounds)]


@lru_cache(maxsize=16)
def get_subtrees(member_count: int, index: int, fan_out: int) -> list[range]:
    """Return the subtrees directly below the member at index, or below ROOT."""
    subtrees = _split_members(range(member_count), fan_out)
    head = ROOT
    while head != index:
        subtree = next(subtree for subtree in subtrees if index in subtree)
        head, subtrees = subtree.start, _split_members(subtree[1:], fan_out)
    return subtrees


class Watermark:
    """Tracks commands of one kind until this process and every child that received them has finished."""

    def __init__(self) -> None:
        self.value = NO_SEQUENCE
        """Every command received with a sequence number up to value is finished or squashed."""
        self.fault: TaskFault | None = None
        """The least fault in the subtree."""
        self._full_detail = b""
        """Of fault, if it is this node's. Thousands of tasks can fail, each with a tile in its exception."""
        self._party_counts: OrderedDict[SequenceNumber, int] = OrderedDict()
        self._forwarded: dict[str, deque[SequenceNumber]] = {}

    def open_command(self, sequence: SequenceNumber, children: list[str]) -> None:
        """Wait for each of children, and for one call of finish_command by this process."""
        self._party_counts[sequence] = len(children) + 1
        for child in children:
            self._forwarded.setdefault(child, deque()).append(sequence)

    @property
    def open_count(self) -> int:
        return len(self._party_counts)

    def is_open(self, sequence: SequenceNumber) -> bool:
        return sequence in self._party_counts

    def finish_command(self, sequence: SequenceNumber) -> None:
        counts = self._party_counts
        if sequence in counts:
            counts[sequence] -= 1
        while counts and not next(iter(counts.values())):
            self.value = counts.popitem(last=False)[0]

    def record_child_watermark(self, child: str, value: SequenceNumber) -> None:
        forwarded = self._forwarded.get(child)
        while forwarded and forwarded[0] <= value:
            self.finish_command(forwarded.popleft())

    def record_fault(self, fault: TaskFault) -> None:
        """Keep the least fault. One for a command that is no longer open belongs to squashed work."""
        is_least = fault.key[0] in self._party_counts and (self.fault is None or fault.key < self.fault.key)
        if is_least or (self.fault is not None and self.fault.is_abridged and fault.key == self.fault.key):
            self.fault, self._full_detail = fault, fault.full_detail
            if fault.full_detail:
                self.fault = TaskFault(fault.key, fault.kind, fault.detail, is_abridged=True)

    def squash_commands(self, key: TaskKey) -> None:
        """Forget the commands and the fault that start after key. Complete an abridged fault at key."""
        counts = self._party_counts
        while counts and (next(reversed(counts)), 0, 0) > key:
            counts.popitem()
        if self.fault is not None and self.fault.key > key:
            self.fault, self._full_detail = None, b""
        elif self.fault is not None and self.fault.key == key and self._full_detail:
            self.fault, self._full_detail = TaskFault(key, self.fault.kind, self._full_detail), b""


class RetireTree:
    """One process's position in the tree during one epoch."""

    def __init__(self, network: Network, epoch: Epoch, addresses: list[str], index: int) -> None:
        self._network = network
        self._epoch = epoch
        self._addresses = addresses
        self._index = index
        self.launches = Watermark()
        self.replicas = Watermark()
        self.barriers = Watermark()
        self.outputs: list[TaskOutput] = []
        self.result_leases: list[ResultLease] = []
        self.tile_faults: list[TaskFault] = []
        self.interrupted_tile: InterruptedTile | None = None
        """The longest-running tile that the last Squash has stopped."""
        self.summaries: dict[SequenceNumber, LaunchSummary] = {}
        self.task_digests: defaultdict[SequenceNumber, bytearray] = defaultdict(bytearray)
        """Records of TASK_DIGEST_DTYPE."""
        self.listings: list[BlockListing] = []
        self.statistics: Counter[str] = Counter()
        """Increments of the client's statistics. Like outputs and summaries, a report empties them."""
        self._unreported_times = PhaseTimes()
        self._last_report = Report(epoch, NO_SEQUENCE, NO_SEQUENCE, None, None, [])
        self._last_report_time = -BATCHING_SECONDS

    def forward_command(self, command: Command) -> None:
        """Send command into each subtree that contains a target, and start to track it."""
        children = []
        targets = command.targets
        for subtree in get_subtrees(len(self._addresses), self._index, command.fan_out):
            if targets is None or bisect_left(targets, subtree.start) < bisect_left(targets, subtree.stop):
                children.append(self._addresses[subtree.start])
                self._network.send(children[-1], command)
        if type(command) is Dispatch:
            self.launches.open_command(command.sequence, children)
        elif type(command) is Replicate or type(command) is ListBlocks:
            self.replicas.fault = None
            self.replicas.open_command(command.sequence, children)
        elif type(command) is StopEffects:
            self.barriers.open_command(command.sequence, children)
        elif type(command) is Squash:
            self.launches.squash_commands(command.key)
            self.interrupted_tile = None
        elif type(command) is CancelReplication:
            self.replicas.squash_commands(FIRST_TASK_KEY)

    def record_summary(
        self,
        key: TaskKey,
        summary: TaskSummary,
        tile_count: int,
        seconds: float = 0.0,
        reused_tile_count: int = 0,
        is_per_tile: bool = False,
        idle_seconds: float = 0.0,
    ) -> None:
        """Count finished tiles, each exactly once and before their launch is finished.

        idle_seconds is the time for which executors were idle while the node received their inputs.
        """
        stage_times, times = None, self._unreported_times
        if seconds:  # Otherwise summary is that of a run in an earlier epoch.
            times += summary.times
        if idle_seconds:
            times += PhaseTimes(transfer=idle_seconds)
        if times.total >= MIN_REPORTED_SECONDS:
            stage_times, times = {key[1]: times}, PhaseTimes()
        self._unreported_times = times
        if summary.digest:
            self.task_digests[key[0]] += _pack_task_digest(key[1], key[2], summary.digest)
        self._add_summary(
            key[0],
            LaunchSummary(
                weight_digest(summary.digest, key[1]),
                summary.properties,
                tile_count,
                1,
                seconds,
                (seconds, key[1], key[2]),
                reused_tile_count,
                {self._index: tile_count} if reused_tile_count or seconds >= MIN_ATTRIBUTED_SECONDS else None,
                summary.executor_seconds or seconds,
                tile_count if is_per_tile else 0,
                stage_times,
                reused_tile_count if is_per_tile else 0,
            ),
        )

    def record_late_result(self, key: TaskKey) -> None:
        self.task_digests[key[0]] += _pack_task_digest(key[1], LATE_RESULT_TILE, 0)

    def record_interrupted_tile(self, tile: InterruptedTile) -> None:
        if self.interrupted_tile is None or tile.seconds > self.interrupted_tile.seconds:
            self.interrupted_tile = tile

    def _add_summary(self, sequence: SequenceNumber, summary: LaunchSummary) -> None:
        previous = self.summaries.get(sequence)
        self.summaries[sequence] = summary if previous is None else previous.combine(summary)

    def handle_report(self, child: str, report: Report) -> None:
        if report.fault is not None:
            self.launches.record_fault(report.fault)
        if report.replica_fault is not None:
            self.replicas.record_fault(report.replica_fault)
        if report.interrupted_tile is not None:
            self.record_interrupted_tile(report.interrupted_tile)
        self.outputs += report.outputs
        self.result_leases += report.result_leases
        self.tile_faults += report.tile_faults
        for sequence, summary in report.summaries.items():
            self._add_summary(sequence, summary)
        for sequence, records in report.task_digests.items():
            self.task_digests[sequence] += records
        self.listings += report.listings
        if report.statistics:
            self.statistics.update(report.statistics)
        self.launches.record_child_watermark(child, report.launch_watermark)
        self.replicas.record_child_watermark(child, report.replica_watermark)
        self.barriers.record_child_watermark(child, report.barrier_watermark)

    @property
    def has_unreported_launches(self) -> bool:
        return self.launches.value != self._last_report.launch_watermark

    def send_report(self, parent: str, now: float, includes_progress: bool = False) -> None:
        """Send one report if there is a new watermark, fault or result.

        With includes_progress, which is meant for a timer, new summaries or statistics suffice. If
        has_unreported_launches remains true, call this again within about BATCHING_SECONDS.
        """
        last, launches, replicas = self._last_report, self.launches, self.replicas
        fault = None if launches.fault is last.fault else launches.fault
        replica_fault = None if replicas.fault is last.replica_fault else replicas.fault
        is_batching = (
            now - self._last_report_time < BATCHING_SECONDS
            and launches.open_count >= MIN_BATCHING_LAUNCHES
            and len(self._addresses) >= MIN_BATCHING_MEMBERS
        )
        has_advanced = replicas.value != last.replica_watermark or (
            self.has_unreported_launches and not is_batching
        )
        tile = None if self.interrupted_tile is last.interrupted_tile else self.interrupted_tile
        has_results = bool(self.outputs) and self.outputs[-1].channel == RESULT_CHANNEL
        if (
            fault
            or tile
            or has_advanced
            or self.barriers.value != last.barrier_watermark
            or has_results
            or self.result_leases
            or (includes_progress and (self.summaries or self.statistics))
        ):
            outputs = _remove_repeated_warnings(self.outputs) if self.outputs else []
            report = Report(self._epoch, launches.value, replicas.value, fault, replica_fault, outputs)
            report.summaries, report.statistics = self.summaries, dict(self.statistics)
            report.tile_faults, self.tile_faults = self.tile_faults, []
            report.task_digests, self.task_digests = self.task_digests, defaultdict(bytearray)
            report.result_leases, self.result_leases = self.result_leases, []
            report.listings, self.listings = self.listings, []
            report.interrupted_tile, last.interrupted_tile = tile, self.interrupted_tile
            report.barrier_watermark = last.barrier_watermark = self.barriers.value
            self._network.send(parent, report)
            self._last_report_time = now
            self.outputs, self.summaries = [], {}
            self.statistics.clear()
            last.launch_watermark, last.replica_watermark = launches.value, replicas.value
            last.fault, last.replica_fault = launches.fault, replicas.fault


def _remove_repeated_warnings(outputs: list[TaskOutput]) -> list[TaskOutput]:
    distinct: dict[object, TaskOutput] = {}
    for index, output in enumerate(outputs):
        # A large buffer is a writable memoryview, which has no hash.
        is_kept = output.channel in (*STREAM_CHANNELS, RESULT_CHANNEL) or not isinstance(output.text, str)
        distinct.setdefault(index if is_kept else (output.key[:2], output.channel, output.text), output)
    return list(distinct.values())
