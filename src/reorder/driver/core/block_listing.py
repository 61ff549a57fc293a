"""What the members of an epoch have of the uncommitted versions."""

from collections import defaultdict

from reorder.protocol.cluster import View
from reorder.protocol.messages import BlockListing
from reorder.protocol.version import Version


class BlockIndex:
    def __init__(self, view: View, listings: list[BlockListing]) -> None:
        self._view = view
        self._copies = {listing.member_index: listing.copies for listing in listings if listing.copies}
        self._missing: defaultdict[int, list[int]] = defaultdict(list)
        for listing in listings:
            for version_id, blocks in listing.missing.items():
                self._missing[version_id] += blocks

    def get_missing_blocks(self, version: Version) -> list[int]:
        """Return the nonempty blocks that their primaries lack."""
        return sorted(self._missing.get(version.id, ()))

    def find_copies(self, version: Version, blocks: list[int]) -> dict[int, int]:
        """Return the index of a member that has the block, for each of blocks that one has."""
        members = {}
        for block in blocks:
            shard = self._view.get_block_shard(version, block)
            for member in (*shard.former_holders, *shard.holders[1:]):
                if block in self._copies.get(member, {}).get(version.id, ()):
                    members[block] = member
        return members
