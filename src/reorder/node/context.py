"""What the components of a node share during one epoch."""

import logging
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import chain
from math import inf

from msgspec import Struct

from reorder.protocol.bulk import BulkNetwork
from reorder.protocol.cluster import Member, View
from reorder.protocol.grid import is_empty_region
from reorder.protocol.health import HealthMetrics
from reorder.protocol.network import EpochNetwork, Network
from reorder.protocol.stealing import NegotiationMessage
from reorder.protocol.tree import RetireTree
from reorder.protocol.version import Placement, Version
from reorder.storage.interface import Buffer, Store

MAX_CACHED_PLACEMENTS = 256
RESERVE_FRACTION = 0.05
"""Of memory plus disk. Repairs and refills leave it free in memory, so that tasks run on a full cluster."""


class NodeNetwork(EpochNetwork):
    """Records the peers to which this epoch has sent a message that must not be lost."""

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        self.required_peers: set[str] = set()

    def send(self, peer: str, message: Struct) -> None:
        if peer not in self.required_peers and not isinstance(message, NegotiationMessage):
            self.required_peers.add(peer)
        super().send(peer, message)


class EpochContext:
    def __init__(
        self,
        view: View,
        index: int,
        network: Network,
        bulk: BulkNetwork,
        store: Store,
        report_suspect: Callable[[str | None], None],
        health: HealthMetrics | None = None,
    ) -> None:
        self.health = health or HealthMetrics()
        self.view = view
        self.epoch = view.epoch
        self.index = index
        self.member = view.members[index]
        memory_bytes, disk_bytes = self.member.memory_bytes, self.member.disk_bytes
        self.reserve_bytes = int(min(RESERVE_FRACTION * (memory_bytes + disk_bytes), memory_bytes // 8))
        self.network = NodeNetwork(network)
        self.store = store
        self.bulk = bulk
        self.report_suspect = report_suspect
        """Like request_epoch, and name the address of a member that this node cannot reach."""
        self.get_link_rate: Callable[[], float] = lambda: inf
        """See CoordinatorLink.max_link_rate."""
        self.unreachable_peers: set[str] = set()
        """Those whose link failed in this node's previous epoch."""
        self.is_current = True
        """False once the epoch has ended. An I/O completion then only releases what it holds."""
        self.tree = RetireTree(self.network, view.epoch, [member.address for member in view.members], index)
        self.held_shards = [number for number, shard in enumerate(view.shards) if index in shard.holders]
        self.primary_shards = [shard for shard in self.held_shards if view.get_primary_index(shard) == index]
        share = self.member.executor_count * view.shards_per_executor
        self.has_extra_shards = len(self.primary_shards) > share
        """It has taken over shards, so a launch with one block per executor needs two rounds here."""
        self._blocks_by_placement: dict[Placement, tuple[list[int], list[int]]] = {}

    @cached_property
    def holders(self) -> set[Member]:
        """The other members are unhealthy, or are being drained."""
        return {self.view.members[index] for shard in self.view.shards for index in shard.holders}

    def request_epoch(self, reason: str) -> None:
        """Ask the coordinators for a new epoch, which replays the uncommitted launches and repairs blocks."""
        logging.getLogger(__name__).warning("Requesting the end of epoch %d: %s", self.epoch, reason)
        self.report_suspect(None)

    def get_blocks(self, placement: Placement) -> tuple[list[int], list[int]]:
        """Return, in order, the blocks whose primary this node is, and those whose backup it is."""
        if placement not in self._blocks_by_placement:
            if len(self._blocks_by_placement) >= MAX_CACHED_PLACEMENTS:
                self._blocks_by_placement.clear()
            primary_blocks, held_blocks = (
                {block for shard in shards for block in placement.get_blocks(shard)}
                for shards in (self.primary_shards, self.held_shards)
            )
            self._blocks_by_placement[placement] = (
                sorted(primary_blocks),
                sorted(held_blocks - primary_blocks),
            )
        return self._blocks_by_placement[placement]

    def iterate_held_blocks(self, versions: Iterable[Version]) -> Iterator[tuple[Version, int]]:
        """Yield each non-empty block of versions that belongs to a shard of this node."""
        for version in versions:
            for block in chain(*self.get_blocks(version.placement)):
                if not is_empty_region(version.get_block_region(block)):
                    yield version, block

    def release_buffers(self, buffers: list[Buffer]) -> None:
        """Unpin buffers and empty the list."""
        while buffers:
            self.store.release(buffers.pop())

    def discard_corrupt_segment(self, path: str) -> None:
        self.store.discard_segment(path)
        self.request_epoch(f"segment {path} is missing or corrupt")
