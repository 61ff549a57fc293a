"""The root of the retire tree: sends commands to the nodes that need them."""

from collections import deque
from collections.abc import Iterable

from reorder.driver.core.finished_writes import apply_finished_writes, configure_object_conflicts
from reorder.driver.core.uploads import iterate_uploads
from reorder.driver.entry import Entry, EntryState
from reorder.primitives.pins import pin_registry
from reorder.primitives.stage import encode_with_digests
from reorder.protocol.bulk import DriverBulkNetwork, LeasedRegion
from reorder.protocol.cluster import View
from reorder.protocol.identifiers import SequenceNumber, VersionId
from reorder.protocol.messages import (
    CancelReplication,
    DefinePayloads,
    Dispatch,
    Free,
    KeepBlocks,
    ListBlocks,
    Replicate,
    RetryRepairs,
    Squash,
    StopEffects,
    TaskKey,
)
from reorder.protocol.network import EpochNetwork, Network
from reorder.protocol.tree import ROOT, RetireTree
from reorder.protocol.version import Placement, Version

MAX_PAYLOAD_BYTES, PAYLOAD_ARENA_DIVISOR = 1 << 26, 16
"""The nodes forget their payloads when the total passes this, or this fraction of the smallest arena."""
MAX_ROUTED_BLOCKS = 64
"""A command about more blocks goes to every node, so that its cost here stays constant."""
ENCODING_ERRORS = (OverflowError, RecursionError, UnicodeError)
"""What the encoder raises for an integer, an expression or a text that it cannot represent."""


class Dispatcher:
    """Lasts for one epoch. Its sequence numbers mean nothing in another."""

    def __init__(self, view: View, network: Network, bulk: DriverBulkNetwork, fan_out: int) -> None:
        self.view = view
        self.network = EpochNetwork(network)
        self.tree = RetireTree(self.network, view.epoch, [member.address for member in view.members], ROOT)
        self.can_dispatch = bool(view.shards) and all(shard.holders for shard in view.shards)
        self.can_replicate = self.can_dispatch and all(
            len(shard.holders) >= view.replica_count for shard in view.shards
        )
        self._has_former_holders = any(shard.former_holders for shard in view.shards)
        """They keep copies of blocks too, so a Free then goes to every node."""
        holders = sorted({index for shard in view.shards for index in shard.holders})
        self._all_holders = None if len(holders) == len(view.members) else holders
        """No launch waits for a member without shards, which may have lost them for being slow."""
        self._bulk = bulk
        self._offered_arrays: deque[tuple[SequenceNumber, list[object]]] = deque()
        """A lease ends with its array, and a node may read that of a squashed or adopted entry."""
        self._squashed_arrays: deque[tuple[SequenceNumber, list[object]]] = deque()
        """By the barrier that follows their Squash. The launch watermark ignores squashed launches."""
        self._fan_out = fan_out
        self.last_sequence = SequenceNumber(0)
        self._defined_digests: set[bytes] = set()
        self._defined_bytes = 0
        arena_bytes = min((member.memory_bytes for member in view.members), default=0)
        self._max_payload_bytes = min(MAX_PAYLOAD_BYTES, arena_bytes // PAYLOAD_ARENA_DIVISOR)

    def mute(self) -> None:
        """Send no more commands: the epoch has ended."""
        self.tree = RetireTree(self.network, self.view.epoch, [], ROOT)

    def _allocate_sequence(self) -> SequenceNumber:
        self.last_sequence = SequenceNumber(self.last_sequence + 1)
        return self.last_sequence

    def _find_targets(self, placements: Iterable[tuple[Placement, bool]]) -> list[int] | None:
        """Return the members that hold the blocks of each (placement, include_backups)."""
        targets: set[int] = set()
        for placement, include_backups in set(placements):
            executor_count = len(self.view.shards) // self.view.shards_per_executor
            blocks = placement.get_all_blocks()
            if len(blocks) > MAX_ROUTED_BLOCKS or len(blocks) >= executor_count:
                return self._all_holders
            for block in blocks:
                holders = self.view.shards[placement.get_shard(block)].holders
                targets.update(holders if include_backups else holders[:1])
        return sorted(targets)

    def dispatch_entry(self, entry: Entry, is_refill: bool = False) -> None:
        """Send entry, whose versions have ids. It raises one of ENCODING_ERRORS only before it has sent."""
        writes, entry.finished_writes = entry.finished_writes, None
        if writes is not None and writes.records is not entry.records:  # It has lost its cache plan.
            writes = None
        if entry.dispatch_time:
            configure_object_conflicts(entry, is_resumed=writes is not None)
        payloads: dict[bytes, bytes] = {}
        entry.descriptor = encode_with_digests(entry.make_descriptor(), payloads)
        if entry.side_effects:  # The comparison at completion would follow the effects.
            payloads |= pin_registry.encode_tables([entry.descriptor, *payloads.values()])
        if not payloads.keys() <= self._defined_digests:
            self._define_payloads(payloads)
        entry.sequence, entry.state = self._allocate_sequence(), EntryState.DISPATCHED
        targets = self._find_targets(
            (r.stage.loop.placement, r.stage.base is not None) for r in entry.records
        )
        resumed_ids = {}
        if entry.kept_outputs:
            resumed_ids = {index: [item.id for item in items] for index, items in entry.kept_outputs.items()}
            targets, entry.kept_outputs = None, {}
        self.tree.forward_command(
            Dispatch(
                self.view.epoch,
                targets,
                self._fan_out,
                entry.sequence,
                entry.descriptor,
                list(payloads),
                entry.runs_alone,
                entry.origin is None,
                entry.has_returned,
                entry.runs_to_end,
                can_reuse=entry.can_reuse,
                expected_digests=entry.expected_digests,
                resumed_ids=resumed_ids,
                is_refill=is_refill,
                skipped_blocks=apply_finished_writes(entry, writes) if writes else {},
            )
        )
        self.tree.launches.finish_command(entry.sequence)
        if entry.uploads:
            has_lease = False
            for address, upload in iterate_uploads(entry, self.view, self._bulk):
                has_lease |= isinstance(upload.source, LeasedRegion)
                self.network.send(address, upload)
            if has_lease:
                self._offered_arrays.append((entry.sequence, list(entry.uploads.values())))

    def release_uploads(self) -> None:
        """End the leases of the launches that every node has closed."""
        while self._offered_arrays and self._offered_arrays[0][0] <= self.tree.launches.value:
            self._offered_arrays.popleft()
        while self._squashed_arrays and self._squashed_arrays[0][0] <= self.tree.barriers.value:
            self._squashed_arrays.popleft()

    def _define_payloads(self, payloads: dict[bytes, bytes]) -> None:
        replace = self._defined_bytes > self._max_payload_bytes
        if replace:
            self._defined_digests.clear()
            self._defined_bytes = 0
        new_payloads = {
            digest: data for digest, data in payloads.items() if digest not in self._defined_digests
        }
        self._defined_digests.update(new_payloads)
        self._defined_bytes += sum(map(len, new_payloads.values()))
        self.tree.forward_command(DefinePayloads(self.view.epoch, None, self._fan_out, new_payloads, replace))

    def squash_after(self, key: TaskKey, first_discarded_sequence: int = 0) -> None:
        self.tree.forward_command(Squash(self.view.epoch, None, self._fan_out, key, first_discarded_sequence))
        arrays: list[object] = []
        while self._offered_arrays and (self._offered_arrays[-1][0], 0, 0) > key:
            arrays += self._offered_arrays.pop()[1]
        if arrays:
            self._squashed_arrays.append((self._send_barrier(stops_tasks=False), arrays))

    def stop_effects(self) -> SequenceNumber:
        """Return the sequence number that the barrier watermark reaches when the stale tasks have ended."""
        return self._send_barrier(stops_tasks=True)

    def _send_barrier(self, stops_tasks: bool) -> SequenceNumber:
        sequence = self._allocate_sequence()
        self.tree.forward_command(StopEffects(self.view.epoch, None, self._fan_out, sequence, stops_tasks))
        self.tree.barriers.finish_command(sequence)
        return sequence

    def replicate_versions(
        self, versions: list[Version], durable: bool, is_background: bool
    ) -> SequenceNumber:
        """Return the sequence number that the replica watermark reaches when every holder has versions."""
        sequence = self._allocate_sequence()
        targets = self._find_targets((version.placement, True) for version in versions)
        self.tree.forward_command(
            Replicate(self.view.epoch, targets, self._fan_out, sequence, versions, durable, is_background)
        )
        self.tree.replicas.finish_command(sequence)
        return sequence

    def list_blocks(self, versions: list[Version]) -> SequenceNumber:
        """Return the sequence number that the replica watermark reaches when tree.listings is complete."""
        sequence = self._allocate_sequence()
        self.tree.forward_command(ListBlocks(self.view.epoch, None, self._fan_out, sequence, versions))
        self.tree.replicas.finish_command(sequence)
        return sequence

    def keep_blocks(self, versions: list[Version]) -> None:
        self.tree.forward_command(KeepBlocks(self.view.epoch, None, self._fan_out, versions))

    def retry_repairs(self) -> None:
        self.tree.forward_command(RetryRepairs(self.view.epoch, None, self._fan_out))

    def cancel_replication(self) -> None:
        self.tree.forward_command(CancelReplication(self.view.epoch, None, self._fan_out))

    def send_frees(self, freed: list[tuple[VersionId, Placement]]) -> None:
        if freed:
            placements = ((placement, True) for _, placement in freed)
            targets = None if self._has_former_holders else self._find_targets(placements)
            self.tree.forward_command(
                Free(self.view.epoch, targets, self._fan_out, [item[0] for item in freed])
            )
