"""The node's state machine: fences messages by epoch, and routes events and actions between its layers."""

import logging
from collections.abc import Callable
from functools import partial
from math import inf
from operator import attrgetter
from typing import Protocol, assert_never

from reorder.executor.messages import TaskRequest
from reorder.node.activity import NodeActivity
from reorder.node.context import EpochContext
from reorder.node.kept_blocks import KeptBlocks
from reorder.node.scheduling.actions import (
    Action,
    EndUnconfinedExecutor,
    ExecutorExited,
    KillTask,
    PeerMessage,
    ReportSquash,
    RequestKeys,
    SchedulingMessage,
    StartTask,
    StopTask,
    TaskFinished,
    Tick,
)
from reorder.node.scheduling.scheduler import Scheduler
from reorder.node.traffic import TrafficCounter
from reorder.node.transfer.engine import ShardsRepaired, TransferEngine
from reorder.node.transfer.partial_copies import PartialCopies
from reorder.protocol.bulk import BulkNetwork, Upload
from reorder.protocol.cluster import Member, Notice, Rejected, ShardsReleased, Shutdown, View
from reorder.protocol.dispatch_level import DispatchLevel
from reorder.protocol.health import HealthMetrics, encode_health
from reorder.protocol.link import CoordinatorLink, LinkMessage
from reorder.protocol.messages import (
    Command,
    DefinePayloads,
    Dispatch,
    FaultKind,
    Free,
    InterruptedTile,
    KeepBlocks,
    ListBlocks,
    Message,
    Replicate,
    Report,
    Squash,
    StopEffects,
    TaskKey,
)
from reorder.protocol.network import Network
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Store

logger = logging.getLogger(__name__)
_needs_frequent_ticks = attrgetter("needs_frequent_ticks")

SHORTAGE_TIMEOUT = 5.0
"""A node without space delays its fault for this long, because the leader may give its shards to others."""


class Executors(Protocol):
    """Performs the actions of the same names. Each started task ends in one call of handle_executor_event."""

    def start_task(self, slot: int, request: TaskRequest) -> None: ...

    def stop_task(self, slot: int) -> None: ...

    def request_keys(self, slot: int) -> None: ...

    def kill_task(self, slot: int) -> None: ...

    def end_unconfined_executor(self, slot: int) -> None: ...

    def report_squash(self, sequence: int) -> None: ...

    def set_dispatch_level(self, level: DispatchLevel | None) -> None: ...

    def describe_longest_tile(self) -> tuple[int, int, float, str] | None:
        """Return (slot, tile, seconds, Python stack), unless every running tile is short."""

    def get_current_tile(self, slot: int) -> int: ...

    def get_cpu_seconds(self, slot: int) -> float: ...


class _EpochState:
    def __init__(self, context: EpochContext, transfers: TransferEngine) -> None:
        self.context = context
        self.transfers = transfers
        self.parent: str | None = None
        """The peer above this node in the retire tree, once it has sent a command."""
        self.replicated_ids: set[int] = set()
        """Includes each live version that has committed in this epoch and has a block on this node."""
        self.repaired_shards: list[int] = []
        """Not yet reported. The report lets a drained node leave, so it waits for that node's results."""
        self.shortage_deadline = inf


class NodeMachine:
    """After any batch of handle_* calls and store callbacks, call advance."""

    def __init__(
        self,
        member: Member,
        coordinators: list[str],
        network: Network,
        bulk: BulkNetwork,
        store: Store,
        executors: Executors,
    ) -> None:
        self.member = member
        self.link = CoordinatorLink(coordinators, member, network)
        self.stop_notice: Rejected | Shutdown | None = None
        self.view: View | None = None
        self._network = network
        self._bulk = bulk
        self._store = store
        self._executors = executors
        self._scheduler = Scheduler(member, store)
        self._kept_blocks = KeptBlocks(store)
        self._partial_copies = PartialCopies(store)
        self.traffic = TrafficCounter(member)
        self.health = HealthMetrics()
        self._finished_task_seconds = self._tick_time = 0.0
        self._restored_keys = set(store.get_keys())
        self._epoch: _EpochState | None = None
        self._early_messages: list[tuple[str, Message]] = []
        """Messages from an epoch whose View has not yet arrived."""
        self._is_progress_due = False

    @property
    def is_busy(self) -> bool:
        """While this is true, call handle_busy_tick at short intervals."""
        if self._epoch is not None and self._epoch.context.tree.has_unreported_launches:
            return True
        return any(map(_needs_frequent_ticks, self._scheduler.issue.running.values()))

    def handle_message(self, peer: str, message: Message | LinkMessage, now: float) -> None:
        if not isinstance(message, Message):
            if (notice := self.link.handle_message(peer, message, now)) is not None:
                self._handle_notice(notice)
        elif self.view is None or message.epoch > self.view.epoch:
            self._early_messages.append((peer, message))
        elif message.epoch == self.view.epoch and self._epoch is not None:
            self._route_message(self._epoch, peer, message)

    def _route_message(self, epoch: _EpochState, peer: str, message: Message) -> None:
        context = epoch.context
        if isinstance(message, Command):
            epoch.parent = peer
            context.tree.forward_command(message)
        match message:
            case Dispatch() if message.targets is not None and context.index not in message.targets:
                context.tree.launches.finish_command(message.sequence)
            case Squash():
                self._describe_interrupted_tile(context, message.key)
                self._perform_actions(self._scheduler.handle_event(message))
            case Dispatch() | DefinePayloads() | StopEffects():
                self._perform_actions(self._scheduler.handle_event(message))
            case Upload():
                if isinstance(message.source, bytes):
                    self.traffic.add_bytes(peer, len(message.source))
                self._perform_actions(self._scheduler.handle_event(message))
            case Report():
                context.tree.handle_report(peer, message)
            case ListBlocks():
                self._kept_blocks.list_blocks(context, message)
                self._perform_actions(self._scheduler.handle_event(message))
            case KeepBlocks():
                self._kept_blocks.keep_blocks(context, message)
            case Replicate():
                epoch.replicated_ids.update(version.id for version in message.versions)
                epoch.transfers.handle_message(peer, message)
            case Free():
                epoch.replicated_ids.difference_update(message.version_ids)
                self._perform_actions(self._scheduler.handle_event(message))
                epoch.transfers.handle_message(peer, message)
            case _ if isinstance(message, SchedulingMessage):
                self._perform_actions(self._scheduler.handle_event(PeerMessage(peer, message)))
            case _:
                epoch.transfers.handle_message(peer, message)

    def _describe_interrupted_tile(self, context: EpochContext, key: TaskKey) -> None:
        """Taking a stack disturbs the task, so do it only if key squashes the launch of every running one."""
        running = self._scheduler.issue.running
        is_interrupt = all(not task.is_cancelled and (task.key[0], 0, 0) > key for task in running.values())
        if running and is_interrupt and (description := self._executors.describe_longest_tile()):
            slot, tile, seconds, stack = description
            context.tree.record_interrupted_tile(
                InterruptedTile((*running[slot].key[:2], tile), seconds, stack)
            )

    def handle_link_failure(self, peer: str, now: float) -> None:
        """A message may have been lost, and only a new epoch recovers from that."""
        if self.link.is_coordinator(peer):
            self.link.handle_link_failure(peer, now)
        elif self.view is not None and self._epoch is not None:
            network = self._epoch.context.network
            if self._scheduler.forget_stealing_peer(peer) and peer not in network.required_peers:
                return  # The peer reports the failure itself if it has sent anything that is required.
            network.failed_peers.add(peer)
            if any(member.address == peer for member in self.view.members):
                self.link.report_suspect(self.view.epoch, peer)
            elif peer == self.view.driver:
                self._epoch.context.request_epoch("the link to the client has failed")

    def forget_reader(self, peer: str) -> None:
        """End the leases of a read-only client whose link has ended. It discards what it has read."""
        self._early_messages = [item for item in self._early_messages if item[0] != peer]
        if self._epoch is not None:
            self._epoch.transfers.close_peer_pulls(peer)
            self._epoch.context.network.required_peers.discard(peer)

    def handle_transfer_crash(self, lost_seconds: float) -> None:
        """The leader must know of it before it evicts an end of the link that fails as a result."""
        self.health.record_transfer_crash(lost_seconds)
        self.link.report_metric("transfer_crash_count", self.health.transfer_crash_count)

    def handle_executor_event(self, event: TaskFinished | ExecutorExited) -> None:
        end_time = event.now if type(event) is TaskFinished else self._tick_time
        task = self._scheduler.issue.running[event.slot]
        self._finished_task_seconds += max(0.0, end_time - task.attempt.start_time)
        self._perform_actions(self._scheduler.handle_event(event))

    def handle_tick(self, now: float) -> None:
        self.link.handle_tick(now)
        self.handle_busy_tick(now)
        self._kept_blocks.handle_tick(now)
        self._partial_copies.handle_tick(now)
        self._is_progress_due = True
        if self._epoch is not None:
            self._epoch.transfers.handle_tick(now, self.link.is_repair_stalled)
            if self._epoch.shortage_deadline != inf and not self._has_shortage(self._epoch):
                self._epoch.shortage_deadline = inf

    def handle_busy_tick(self, now: float) -> None:
        slots, self._tick_time = self._scheduler.issue.running, now
        current_tiles = {slot: self._executors.get_current_tile(slot) for slot in slots}
        cpu_seconds = {slot: self._executors.get_cpu_seconds(slot) for slot in slots}
        self._perform_actions(self._scheduler.handle_event(Tick(now, current_tiles, cpu_seconds)))

    def advance(self, now: float, should_pause: Callable[[], bool] = bool) -> bool:
        """Start the work that has become possible, and report what has changed.

        Return True if should_pause has interrupted the admission of tasks, which then needs another call.
        """
        if (epoch := self._epoch) is None:
            return False
        while True:
            for action in epoch.transfers.advance():
                if isinstance(action, ShardsRepaired):
                    epoch.repaired_shards += action.shards
                else:
                    self._perform_actions(self._scheduler.handle_event(action))
            self._perform_actions(self._scheduler.advance(now, should_pause))
            if self._scheduler.is_paused or not epoch.transfers.events:
                break
        epoch.transfers.resolver.measure_idle_time(self._scheduler.issue.idle_count, now)
        if self._scheduler.result_receiver.shards_by_peer:
            # Committed blocks come first, because a draining node may be killed before it has finished.
            if epoch.transfers.repair.is_idle:
                self._scheduler.result_receiver.request_results()
        else:
            if epoch.repaired_shards:
                self.link.report_repaired(epoch.context.epoch, epoch.repaired_shards)
                epoch.repaired_shards = []
            if epoch.transfers.repair.lacks_only_lost_blocks:
                self.link.report_lost_remainder(epoch.context.epoch)
        if epoch.parent is not None and not self._should_delay_report(epoch, now):
            if byte_count := self.traffic.take_bytes():
                epoch.context.tree.statistics["bytes_transferred"] += byte_count
            epoch.context.tree.send_report(epoch.parent, now, self._is_progress_due)
        self._is_progress_due = False
        return self._scheduler.is_paused

    def _should_delay_report(self, epoch: _EpochState, now: float) -> bool:
        for fault in (epoch.context.tree.launches.fault, epoch.context.tree.replicas.fault):
            if fault is not None and fault.kind == FaultKind.STORAGE_FULL and self._has_shortage(epoch):
                epoch.shortage_deadline = min(epoch.shortage_deadline, now + SHORTAGE_TIMEOUT)
                return now < epoch.shortage_deadline
        return False

    def _has_shortage(self, epoch: _EpochState) -> bool:
        """Return whether the disk is full or failing, or a shard of which this is primary does not fit."""
        if self._store.is_disk_suspect():
            return True
        primaries = map(epoch.context.view.get_primary_index, epoch.transfers.repair.blocked_shards)
        return bool(self._store.get_metrics().get("disk_missing_bytes")) or epoch.context.index in primaries

    def get_committed_keys(self) -> list[BlockKey]:
        """Return the keys of the store that have committed, and those whose commit may be in progress."""
        version_ids = set(self.view.catalog.versions if self.view else ())
        version_ids.update(self._epoch.replicated_ids if self._epoch else ())
        return [key for key in self._store.get_keys() if key[0] in version_ids]

    def measure_health(self, now: float) -> dict[str, float]:
        attempts = [task.attempt for task in self._scheduler.issue.running.values()]
        running_seconds = sum(now - attempt.start_time for attempt in attempts)
        self.health.task_seconds = self._finished_task_seconds + running_seconds
        self.health.stuck_executors = sum(attempt.is_exit_overdue for attempt in attempts)
        self.health.running_count = len(attempts)
        self.health.finished_block_tasks = self._scheduler.finished_count
        self.health.oldest_sequence = self._scheduler.get_oldest_sequence() if self._epoch else 0
        self.health.transfer_host_count = self._epoch.transfers.count_transfer_hosts() if self._epoch else 0
        self.health.received_bytes = self.traffic.total_bytes
        return encode_health(self.health)

    def get_metrics(self) -> dict[str, float]:
        return {
            "running_tasks": len(self._scheduler.issue.running),
            "blocks_to_repair": self._epoch.transfers.repair.pending_count if self._epoch else 0,
            "shards_without_space": len(self._epoch.transfers.repair.blocked_shards) if self._epoch else 0,
        }

    def get_activity(self) -> NodeActivity:
        if self._epoch is None:
            return NodeActivity()
        return self._scheduler.get_activity()._replace(
            pending_copies=self._epoch.transfers.pending_copy_count
        )

    def _perform_actions(self, actions: list[Action]) -> None:
        for action in actions:
            match action:
                case StartTask():
                    self._executors.start_task(action.slot, action.request)
                case StopTask():
                    self._executors.stop_task(action.slot)
                case RequestKeys():
                    self._executors.request_keys(action.slot)
                case KillTask():
                    self._executors.kill_task(action.slot)
                case EndUnconfinedExecutor():
                    self._executors.end_unconfined_executor(action.slot)
                case ReportSquash():
                    self._executors.report_squash(action.sequence)
                case _:
                    assert_never(action)

    def _handle_notice(self, notice: Notice) -> None:
        if isinstance(notice, View):
            self._install_view(notice)
        elif isinstance(notice, Rejected | Shutdown):
            self.stop_notice = notice
        elif isinstance(notice, ShardsReleased) and self.view is not None and self._epoch is not None:
            self._discard_shards(self.view, set(notice.shards) - set(self._epoch.context.held_shards))
            self._epoch.transfers.handle_released_shards(notice.shards)

    def _install_view(self, view: View) -> None:
        self._store.set_epoch(view.epoch)
        self.traffic.handle_view(view)
        self._executors.set_dispatch_level(view.dispatch_level)
        failed_peers: set[str] = set()
        if self._epoch is not None:
            failed_peers = self._epoch.context.network.failed_peers
            self._epoch.context.is_current = False
            self._perform_actions(self._scheduler.end_epoch())
            self._epoch.transfers.close()
        self.view, self._epoch = view, None
        if self.member in view.members:
            self._begin_epoch(view, view.members.index(self.member), failed_peers)
        early_messages, self._early_messages = self._early_messages, []
        for peer, message in early_messages:
            self.handle_message(peer, message, 0.0)

    def _begin_epoch(self, view: View, index: int, failed_peers: set[str]) -> None:
        report_suspect = partial(self.link.report_suspect, view.epoch)
        context = EpochContext(
            view, index, self._network, self._bulk, self._store, report_suspect, self.health
        )
        context.get_link_rate, context.unreachable_peers = lambda: self.link.max_link_rate, failed_peers
        self._store.set_loss_handler(
            partial(context.request_epoch, "a segment has become unusable or readable")
        )
        transfers = TransferEngine(context, self._restored_keys, self._partial_copies)
        self._epoch = _EpochState(context, transfers)
        self._scheduler.begin_epoch(context, transfers.resolver)
        self._kept_blocks.begin_epoch(view)
        roles = [index in shard.holders or index in shard.former_holders for shard in view.shards]
        self._discard_shards(view, {number for number, has_role in enumerate(roles) if not has_role})
        logger.info(
            "Epoch %d begins with %d members and %d blocks to repair: %s",
            *(view.epoch, len(view.members), transfers.repair.pending_count, view.reason),
        )

    def _discard_shards(self, view: View, shards: set[int]) -> None:
        for key in self._store.get_keys():
            version = view.catalog.versions.get(key[0])
            if version is not None and version.placement.get_shard(key[1]) in shards:
                self._store.discard(key)
