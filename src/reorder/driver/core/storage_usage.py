"""Counts the bytes of the retired and committed versions, and finds the members that hold too many."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec import msgpack

from reorder.primitives.planning import MAX_MOVED_BLOCKS
from reorder.primitives.stage import Stage
from reorder.protocol.cluster import View
from reorder.protocol.grid import split_region
from reorder.protocol.version import Placement, Version

MAX_EXCESS_FRACTION = 0.25
"""A member is overloaded if it exceeds the mean use of storage by this fraction of the free storage."""


_SharedBlocks = list[tuple[int, int, dict[int, int]]]
"""The stored form of derivations: the ids of a version and of its parent, and own_blocks."""


class _Derivation(NamedTuple):
    """Of a version that has the blocks of parent, except own_blocks."""

    parent: Version
    own_blocks: dict[int, int]
    """The size of each."""
    shared_bytes: int


class StorageUsage:
    def __init__(self) -> None:
        self.nbytes = 0
        """Of one copy. A block that several versions share counts once."""
        self._derivations: dict[Version, _Derivation] = {}
        self._children: dict[Version, dict[Version, None]] = {}
        self.movable_bytes = 0
        """Of the versions with at most MAX_MOVED_BLOCKS blocks."""
        self._placed_bytes: Counter[Placement] = Counter()

    def add_version(self, version: Version) -> None:
        self._count_bytes(version, version.nbytes)

    def _count_bytes(self, version: Version, nbytes: int) -> None:
        self.nbytes += nbytes
        if version.placement.block_count <= MAX_MOVED_BLOCKS:
            self.movable_bytes += nbytes
            self._placed_bytes[version.placement] += nbytes

    def count_unshared_bytes(self, versions: Iterable[Version]) -> int:
        """Return a lower bound of what the removal of versions frees."""
        unshared = (item for item in versions if not (item in self._derivations or self._children.get(item)))
        return sum(version.nbytes for version in unshared)

    def record_partial_write(self, stage: Stage, base: Version) -> None:
        """base and the output of stage have been added."""
        if 2 * stage.get_allocated_bytes() <= base.nbytes:
            blocks = [block for block, _ in split_region(base.blocks, stage.written_region)]
            sizes = {block: base.get_region_nbytes(base.get_block_region(block)) for block in blocks}
            self._link_version(stage.outputs[0].version, base, sizes)

    def _link_version(self, version: Version, parent: Version, own_blocks: dict[int, int]) -> None:
        if shared_bytes := version.nbytes - sum(own_blocks.values()):
            self._derivations[version] = _Derivation(parent, own_blocks, shared_bytes)
            self._children.setdefault(parent, {})[version] = None
            self.nbytes -= shared_bytes

    def _unlink_version(self, version: Version) -> _Derivation:
        derivation = self._derivations.pop(version)
        del self._children[derivation.parent][version]
        self.nbytes += derivation.shared_bytes
        return derivation

    def remove_versions(self, versions: Iterable[Version]) -> None:
        """The children of a version pass to its parent, or to the first of them."""
        for version in versions:
            self._count_bytes(version, -version.nbytes)
            link = self._unlink_version(version) if version in self._derivations else None
            for child in list(self._children.get(version, ())):
                own_blocks = self._unlink_version(child).own_blocks
                if link is None:
                    link = _Derivation(child, own_blocks, 0)
                else:
                    self._link_version(child, link.parent, link.own_blocks | own_blocks)
            self._children.pop(version, None)

    def encode_shared_blocks(self, removed: Iterable[Version]) -> bytes:
        """Return the derivations that remain without removed, or b"" if there are none."""
        if not self._derivations:
            return b""
        usage = StorageUsage()
        for version, derivation in self._derivations.items():
            usage._link_version(version, derivation.parent, derivation.own_blocks)
        usage.remove_versions(removed)
        items = [
            (version.id, item.parent.id, item.own_blocks) for version, item in usage._derivations.items()
        ]
        return msgpack.encode(sorted(items), enc_hook=int) if items else b""

    def restore_shared_blocks(self, data: bytes, versions: Mapping[int, Version]) -> None:
        """data is from encode_shared_blocks, and versions, by id, have been added."""
        for version_id, parent_id, own_blocks in msgpack.decode(data, type=_SharedBlocks) if data else ():
            if version_id in versions and parent_id in versions:
                self._link_version(versions[version_id], versions[parent_id], own_blocks)

    def find_overloaded_shards(self, view: View) -> frozenset[int]:
        """Return the shards of the members on which versions of few blocks have accumulated."""
        used_bytes: Counter[int] = Counter()
        for placement, nbytes in self._placed_bytes.items():
            for block in range(placement.block_count) if nbytes else ():
                for index in view.shards[placement.get_shard(block)].holders:
                    used_bytes[index] += nbytes // placement.block_count
        sizes = [member.memory_bytes + member.disk_bytes for member in view.members]
        free_fraction = max(0.0, 1 - view.replica_count * self.nbytes / sum(sizes))
        max_fraction = used_bytes.total() / sum(sizes) + MAX_EXCESS_FRACTION * free_fraction
        indices = {index for index, nbytes in used_bytes.items() if nbytes > max_fraction * sizes[index]}
        shards = enumerate(view.shards) if indices else ()
        return frozenset(number for number, shard in shards if not indices.isdisjoint(shard.holders))
