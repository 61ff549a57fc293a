"""The node's state machine: fences messages by epoch and routes them to the parts of the current epoch."""

from functools import partial

from reorder.node.context import EpochContext
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.scheduler import Scheduler
from reorder.node.scheduling.task import Executors
from reorder.node.transfer.fetch import BlockFetcher
from reorder.node.transfer.replication import BlockCopier, CutReplication, Repair
from reorder.node.transfer.supply import BlockSupply
from reorder.protocol.cluster import Member, Notice, Rejected, ShardsReleased, Shutdown, View
from reorder.protocol.link import CoordinatorLink, LinkMessage
from reorder.protocol.messages import (
    Command,
    DefinePayloads,
    Dispatch,
    Fragment,
    Free,
    Lease,
    Message,
    Missing,
    Pull,
    Release,
    Replicate,
    Report,
    Squash,
    Upload,
)
from reorder.protocol.network import Network
from reorder.storage.interface import Store


class _Epoch:
    """Everything that a node builds for one epoch and abandons at its end."""

    def __init__(self, context: EpochContext, view: View, issue: IssueQueue, link: CoordinatorLink) -> None:
        self.context = context
        self.parent: str | None = None
        self.supply = BlockSupply(context)
        self.fetcher = BlockFetcher(context)
        self.copier = BlockCopier(context, self.supply, self.fetcher)
        self.scheduler = Scheduler(context, self.supply, self.fetcher, issue)
        report_repaired = partial(link.report_repaired, view.epoch)
        self.repair = Repair(context, self.supply, self.copier, view.catalog, report_repaired)

    def handle_message(self, peer: str, message: Message) -> None:
        match message:
            case Command():
                self.parent = peer
                self.context.tree.forward_command(message)
                self._handle_command(message)
            case Pull():
                self.supply.handle_pull(peer, message)
            case Fragment() | Lease() | Missing():
                self.fetcher.handle_answer(message)
            case Release():
                self.supply.handle_release(peer, message)
            case Report():
                self.context.tree.handle_report(peer, message)
            case Upload():
                self.scheduler.handle_upload(message)

    def _handle_command(self, command: Command) -> None:
        context = self.context
        match command:
            case Dispatch() if command.targets is None or context.index in command.targets:
                self.scheduler.handle_dispatch(command)
            case Dispatch():
                context.tree.launches.finish_command(command.sequence)
            case Free():
                for version_id in command.version_ids:
                    context.store.discard_version(version_id)
                    self.repair.forget_version(version_id)
            case Replicate():
                CutReplication(context, self.supply, self.copier, command)
            case Squash():
                self.scheduler.squash_tasks(command.key)
            case DefinePayloads():
                self.scheduler.define_payloads(command)

    def close(self) -> None:
        self.context.is_current = False
        self.scheduler.close()
        self.copier.close()
        self.supply.close()


class NodeMachine:
    """After any batch of handle_* calls, including those of issue and store callbacks, call advance."""

    def __init__(
        self, member: Member, coordinators: list[str], network: Network, store: Store, executors: Executors
    ) -> None:
        self.member = member
        self.link = CoordinatorLink(coordinators, member, network)
        self.issue = IssueQueue(executors, member.executor_count)
        self.stop_notice: Rejected | Shutdown | None = None
        self.view: View | None = None
        self._network = network
        self._store = store
        self._restored_keys = set(store.get_keys())
        self._epoch: _Epoch | None = None
        self._early_messages: list[tuple[str, Message]] = []
        """Messages from an epoch whose View has not yet arrived."""

    def handle_message(self, peer: str, message: Message | LinkMessage, now: float) -> None:
        if not isinstance(message, Message):
            if (notice := self.link.handle_message(peer, message, now)) is not None:
                self._handle_notice(notice)
        elif self.view is None or message.epoch > self.view.epoch:
            if isinstance(message, Upload):
                message.data = memoryview(bytes(message.data))
            self._early_messages.append((peer, message))
        elif message.epoch == self.view.epoch and self._epoch is not None:
            self._epoch.handle_message(peer, message)

    def handle_link_failure(self, peer: str, now: float) -> None:
        """A message may have been lost, which only a new epoch makes good."""
        if self.link.is_coordinator(peer):
            self.link.handle_link_failure(peer, now)
        elif self.view is not None and self._epoch is not None:
            self._epoch.context.network.failed_peers.add(peer)
            if any(member.address == peer for member in self.view.members):
                self.link.report_suspect(self.view.epoch, peer)
            elif peer == self.view.driver:
                self.link.report_suspect(self.view.epoch, None)

    def handle_tick(self, now: float) -> None:
        self.link.handle_tick(now)
        self.issue.handle_tick(now)
        if self._epoch is not None:
            self._epoch.repair.handle_tick(now)

    def advance(self) -> None:
        """Start the work that has become possible, and report what has changed."""
        if (epoch := self._epoch) is None:
            return
        epoch.repair.start_transfers()
        epoch.scheduler.advance()
        self.issue.issue_tasks()
        epoch.scheduler.advance()
        if epoch.parent is not None:
            epoch.context.tree.send_report(epoch.parent)

    def get_metrics(self) -> dict[str, float]:
        return {
            "running_tasks": self.issue.running_count,
            "finished_block_tasks": self.issue.finished_count,
            "blocks_to_repair": self._epoch.repair.absent_count if self._epoch else 0,
        }

    def _handle_notice(self, notice: Notice) -> None:
        if isinstance(notice, View):
            self._install_view(notice)
        elif isinstance(notice, Rejected | Shutdown):
            self.stop_notice = notice
        elif isinstance(notice, ShardsReleased) and self.view is not None and self._epoch is not None:
            self._discard_shards(self.view, set(notice.shards) - set(self._epoch.context.held_shards))

    def _install_view(self, view: View) -> None:
        self._store.set_epoch(view.epoch)
        if self._epoch is not None:
            self._epoch.close()
        self.view, self._epoch = view, None
        if self.member in view.members:
            index = view.members.index(self.member)
            for key in self._store.get_keys():
                if key[0] not in view.catalog.versions:
                    self._store.discard(key)
            roles = [index in shard.holders or index in shard.former_holders for shard in view.shards]
            self._discard_shards(view, {number for number, has_role in enumerate(roles) if not has_role})
            request_epoch = partial(self.link.report_suspect, view.epoch, None)
            context = EpochContext(view, index, self._network, self._store, request_epoch)
            context.restored_keys = self._restored_keys
            self._store.set_loss_handler(request_epoch)
            self._epoch = _Epoch(context, view, self.issue, self.link)
        early_messages, self._early_messages = self._early_messages, []
        for peer, message in early_messages:
            self.handle_message(peer, message, 0.0)

    def _discard_shards(self, view: View, shards: set[int]) -> None:
        for key in self._store.get_keys():
            version = view.catalog.versions.get(key[0])
            if version is not None and version.placement.get_shard(key[1]) in shards:
                self._store.discard(key)
