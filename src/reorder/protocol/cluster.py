"""The record that the coordinators replicate, and the messages that deliver it to nodes and the driver."""

import sys
from collections import Counter
from collections.abc import Callable
from functools import cache
from importlib import metadata

from msgspec import Struct, field

from reorder.protocol.dispatch_level import DispatchLevel
from reorder.protocol.identifiers import Epoch
from reorder.protocol.version import Version, get_member_shard

MAX_BINDING_BYTES = 1 << 27
"""For the whole catalog. The coordinators keep it in memory, and send it in one message."""


class CatalogFullError(ValueError):
    """A cut would take the catalog past MAX_BINDING_BYTES."""


@cache
def get_software_versions() -> tuple[tuple[str, str], ...]:
    """Return (name, major.minor version) of the software that must be equal throughout a cluster."""
    return (
        ("Python", f"{sys.version_info.major}.{sys.version_info.minor}"),
        *((name, ".".join(metadata.version(name).split(".")[:2])) for name in ("NumPy", "reorder")),
    )


class Member(Struct, frozen=True, array_like=True, gc=False):
    """One run of a node process."""

    node_id: str
    """Stable across restarts of the node, with or without its disk."""
    incarnation: int
    """Random, and different for each start of the process."""
    address: str
    """host:port of the listener, which is also the peer name in the transport."""
    host: str
    """The two copies of a shard are on different hosts where there are several."""
    memory_domain: str
    """Nodes with equal values can map each other's arenas."""
    executor_count: int
    memory_bytes: int
    disk_bytes: int
    software: tuple[tuple[str, str], ...]
    """(name, major.minor version) of Python, NumPy and reorder."""
    dispatch_level: DispatchLevel | None = None
    has_data_directory: bool = False
    """Its blocks outlast a stop."""
    has_unverified_blocks: bool = False
    """It started with blocks and an empty identity file, so the record may not know which shards it has."""
    job_id: str = ""
    """Of the batch job that the node runs in, if any."""
    job_end_time: float | None = None
    """Unix time of that job's wall time limit, as far as the node knew it when it started."""
    failure_domain: str = ""
    """Label of the hosts that may fail together with this one. See coordinator.failure_domains."""


class Shard(Struct, frozen=True, array_like=True, gc=False):
    """The nodes responsible for one shard, as indices into View.members."""

    holders: tuple[int, ...]
    """The primary, which runs the shard's tasks, and then the backups."""
    former_holders: tuple[int, ...] = ()
    """Members that may have committed blocks which the holders have not yet copied."""
    absent_hosts: tuple[str, ...] = ()
    """One for each former holder that is not a member."""


class Binding(Struct, frozen=True, array_like=True):
    """Catalog entry of one array. The coordinators do not decode value."""

    label: str
    value: bytes
    is_durable: bool = False
    """The array was confirmed as saved, so each later value must be on disk before it commits."""
    pins_level: bool = False
    """Its readers run a function again, which must keep its rounding. See coordinator.level_pin."""


class Cut(Struct):
    """Difference between two consecutive committed states."""

    number: int
    """Catalog.cut_number + 1."""
    added_versions: list[Version] = field(default_factory=list)
    removed_versions: list[int] = field(default_factory=list)
    durable_versions: list[int] = field(default_factory=list)
    """Versions that every holder has written to disk."""
    bindings: dict[str, Binding | None] = field(default_factory=dict)
    """None removes the entry."""


class Catalog(Struct):
    """The committed state: every live version, and the arrays that refer to them."""

    cut_number: int = 0
    versions: dict[int, Version] = field(default_factory=dict)
    durable_versions: set[int] = field(default_factory=set)
    bindings: dict[str, Binding] = field(default_factory=dict)

    def apply_cut(self, cut: Cut) -> None:
        if cut.number != self.cut_number + 1:
            raise ValueError(f"cut number={cut.number} does not follow cut_number={self.cut_number}")
        self.cut_number = cut.number
        self.versions.update((version.id, version) for version in cut.added_versions)
        self.durable_versions.update(cut.durable_versions)
        for version_id in cut.removed_versions:
            del self.versions[version_id]
            self.durable_versions.discard(version_id)
        for key, binding in cut.bindings.items():
            if binding is None:
                self.bindings.pop(key, None)
            else:
                self.bindings[key] = binding


class HistoryPosition(Struct, frozen=True, array_like=True, gc=False):
    """A committed state of the record. Epochs and version ids repeat after a restore, but tokens do not."""

    token: int
    """A random number of the leader that started the epoch, or 0 for an epoch of a release up to 0.3."""
    epoch: int
    cut_number: int


class View(Struct, tag=True, array_like=True):
    """One epoch of the cluster. A majority has recorded it, so no cut of an older epoch can still commit."""

    epoch: Epoch
    members: tuple[Member, ...]
    shards: tuple[Shard, ...]
    """Never shrinks. A shard has fewer than replica_count holders only if there are too few members."""
    replica_count: int
    driver: str | None
    """Peer name of the attached driver."""
    catalog: Catalog
    """State at the start of the epoch. Nodes receive it without bindings."""
    reason: str = ""
    """Why the epoch changed, for logs and error messages."""
    shards_per_executor: int = 1
    """Constant for the life of a cluster. Any placement of a multiple of len(shards) // shards_per_executor
    blocks gives each executor an equal share. More blocks spread a lost node's share over more nodes."""
    dispatch_level: DispatchLevel | None = None
    """One that every member can run. It rises only when a new driver attaches to an empty catalog."""
    history_token: int = 0
    """See HistoryPosition."""
    has_absent_holders: bool = False
    """A node that is not a member may have committed blocks which the holders have not yet copied."""

    @property
    def has_detached_silent_driver(self) -> bool:
        """Whether this epoch has detached a driver that may only be suspended."""
        return "silent for driver_timeout" in self.reason

    def get_primary_index(self, shard: int) -> int:
        return self.shards[shard].holders[0]

    def get_block_shard(self, version: Version, block: int) -> Shard:
        shard = version.placement.get_shard(block)
        return self.shards[shard] if shard >= 0 else Shard((get_member_shard(shard),))

    def get_block_primary(self, version: Version, block: int) -> Member:
        return self.members[self.get_block_shard(version, block).holders[0]]

    def get_retry_sources(self, version: Version, block: int) -> list[Member]:
        """Return the members to ask after a failed read. A former holder's uncommitted block may be stale."""
        shard = self.get_block_shard(version, block)
        former_holders = shard.former_holders if version.id in self.catalog.versions else ()
        return [self.members[index] for index in (*shard.holders, *former_holders)]

    def get_fallback_sources(self, version: Version, block: int, previous: Member) -> list[Member]:
        """Return the holders and former holders after previous. A block is lost only if all lack it."""
        shard = self.get_block_shard(version, block)
        members = [self.members[index] for index in (*shard.holders, *shard.former_holders)]
        return members[members.index(previous) + 1 :]

    def compute_capacity(self, get_member_bytes: Callable[[Member], int]) -> int:
        """Return the size of one copy of evenly placed data at which the first member is full."""
        shard_counts = Counter(index for shard in self.shards for index in shard.holders)
        return min(
            (
                get_member_bytes(self.members[index]) * len(self.shards) // shard_count
                for index, shard_count in shard_counts.items()
            ),
            default=0,
        )

    def get_departed_peers(self, successor: "View", own_name: str | None = None) -> set[str]:
        """Return the peers in this view to disconnect from: those that successor lacks, or all of them.

        If own_name has departed, every peer has closed its link, and the notice of that may have been lost.
        """
        old, new = ({view.driver, *(member.address for member in view.members)} for view in (self, successor))
        is_evicted = own_name is not None and own_name in old - new
        return {peer for peer in (old if is_evicted else old - new) if peer is not None}


class CutCommitted(Struct, tag=True, array_like=True):
    """A majority has recorded the cut."""

    epoch: Epoch
    number: int


class ShardsReleased(Struct, tag=True, array_like=True):
    """The holders of these shards have every committed block, so a former holder may discard its copies."""

    epoch: Epoch
    shards: list[int]


class Rejected(Struct, tag=True, array_like=True):
    """The node or driver may not take part in the cluster. This is final."""

    reason: str


class Shutdown(Struct, tag=True, array_like=True):
    """The cluster is stopping on request, or this node has been drained."""

    has_no_receivers: bool = False
    """Every member is stopping, and a node with a temporary directory may have the only copies of blocks."""
    is_drained: bool = False
    incarnation: int | None = None
    """The only incarnation that should stop. A later incarnation may have taken its address."""


Notice = View | CutCommitted | ShardsReleased | Rejected | Shutdown
"""What the link to the coordinators hands to a node or the driver."""
