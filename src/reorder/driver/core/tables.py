"""The retired and committed rename tables, and from them the lifetime of every version."""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from reorder.driver.core.cached_versions import CachedVersions
from reorder.driver.core.descriptions import PAYLOAD_KEY_PREFIX, DescriptionTable
from reorder.driver.core.durability import PIN_KEY, Snapshot, SnapshotChange
from reorder.driver.core.reduced_versions import ReducedVersions
from reorder.driver.core.storage_usage import StorageUsage
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry
from reorder.driver.launch import PUBLISHED_PREFIX, Value
from reorder.protocol.cluster import Binding, Catalog, Cut
from reorder.protocol.version import Version

SHARED_BLOCKS_KEY = PAYLOAD_KEY_PREFIX + "shared-blocks"
"""Of the binding that tells a later client which blocks count once. Its prefix marks it as no array."""


class PendingCut(NamedTuple):
    """The difference between the two tables at one point in program order."""

    number: int
    values: dict[str, Value | None]
    added: list[Version]
    removed: list[Version]
    """Those that the snapshot still needs stay, and are offered to the next cut again."""
    unreplicated: list[Version]
    """The versions of values that some holder may lack: those of added, and older ones under repair."""
    shared_blocks: bytes | None
    """The new value of SHARED_BLOCKS_KEY, or None if it is unchanged."""


class RenameTables:
    """A version is released as soon as neither table, the snapshot nor the cut in progress refers to it."""

    def __init__(self, catalog: Catalog, versions: VersionTable, cached_versions: CachedVersions) -> None:
        self.versions = versions
        self._cached_versions = cached_versions
        self.reduced_versions = ReducedVersions(versions)
        versions.add_committed(catalog.versions.values())
        self._replicated: set[Version] = set()
        """Committed versions that every holder has confirmed in this epoch."""
        self.lost_versions: set[Version] = set()
        """Committed versions of which a cut of this epoch has found no copy."""
        self.cut_number = catalog.cut_number
        self.descriptions = DescriptionTable()
        values = self.descriptions.decode_catalog(catalog)
        self.snapshot = Snapshot(catalog, values)
        self.committed = {key: value for key, value in values.items() if key not in self.snapshot.superseded}
        self._reset_retired()
        self.usage = StorageUsage()
        for version in self._protected:
            self.usage.add_version(version)
        binding = catalog.bindings.get(SHARED_BLOCKS_KEY)
        self._shared_blocks = binding.value if binding else b""
        self.usage.restore_shared_blocks(self._shared_blocks, {item.id: item for item in self._protected})

    @property
    def stored_bytes(self) -> int:
        return self.usage.nbytes

    def discard_uncommitted(self) -> None:
        """Reset the retired table. The caller frees the outputs of the entries that had retired."""
        self.usage.remove_versions([*self._added, *self._cut_versions])
        self._reset_retired()

    def _reset_retired(self) -> None:
        self.retired = dict(self.committed)
        self._reference_counts = Counter(
            version for value in self.committed.values() for version in value.versions
        )
        self._protected = self.snapshot.get_superseded_versions().union(self._reference_counts)
        """Versions in the catalog or in the cut in progress."""
        self._changed_keys: dict[str, None] = {}
        self._added: dict[Version, None] = {}
        self._removed = {
            version: None for value in self.snapshot.superseded.values() for version in value.versions
        }
        """It includes every dead version of the snapshot."""
        self.new_bytes = 0
        """Bytes that the next cut has to copy."""
        self.reclaimable_bytes = 0
        """Bytes of dead versions that the next cut frees."""
        self._cut_versions: set[Version] = set()
        self.dead_cut_bytes = 0
        """Bytes that the cut in progress adds, and that have died since it began."""

    def forget_replication(self) -> None:
        """A new epoch can have new holders, which copy their blocks in the background."""
        self._replicated.clear()
        self.lost_versions.clear()
        self.snapshot.forget_holders()

    def retire_entry(self, entry: Entry) -> None:
        self.reduced_versions.retire_entry(entry)
        counts = self._reference_counts
        unreferenced = entry.get_output_versions()
        if entry.cache_plan is not None:
            cached = entry.get_cached_versions()
            unreferenced = [version for version in unreferenced if version not in cached]
        for version in unreferenced:
            self._added[version] = None
            self.usage.add_version(version)
            self.new_bytes += version.nbytes
        for record in entry.records:
            if record.stage.base is not None:
                self.usage.record_partial_write(record.stage, record.stage.base)
        for key, value in entry.writes.items():
            old_value = self.retired.pop(key, None)
            if value is not None:
                self.retired[key] = value
                for version in value.versions:
                    counts[version] += 1
            if old_value is not None:
                for version in old_value.versions:
                    counts[version] -= 1
                unreferenced += old_value.versions
            if value is not None or old_value is not None:
                self._changed_keys[key] = None
        self._remove_unreferenced(unreferenced)

    def _remove_unreferenced(self, versions: Iterable[Version]) -> None:
        counts = self._reference_counts
        for version in dict.fromkeys(versions):
            if counts[version]:
                continue
            del counts[version]
            if version in self._protected:
                self._removed[version] = None
                self.reclaimable_bytes += version.nbytes
                if version in self._cut_versions:
                    self.dead_cut_bytes += version.nbytes
            else:
                del self._added[version]
                self.new_bytes -= version.nbytes
                self._release_version(version)

    def _release_version(self, version: Version) -> None:
        self.usage.remove_versions([version])
        self.snapshot.forget_version(version)
        self.lost_versions.discard(version)
        self._cached_versions.release_owner(version)
        self.reduced_versions.release_version(version)

    def is_live(self, version: Version) -> bool:
        return version in self._reference_counts

    def count_dead_bytes(self) -> int:
        """Return a lower bound of what the next cut frees, if the snapshot keeps no version."""
        return self.usage.count_unshared_bytes(item for item in self._removed if not self.is_live(item))

    def count_freed_bytes(self, writes: Mapping[str, Value | None]) -> int:
        """Return a lower bound of what the retirement of writes frees without a cut."""
        old_values = filter(None, map(self.retired.get, writes))
        counts = Counter(version for value in old_values for version in value.versions)
        counts.subtract(version for value in writes.values() if value for version in value.versions)
        return self.count_uncommitted_bytes(
            version for version, count in counts.items() if count == self._reference_counts[version]
        )

    def count_uncommitted_bytes(self, versions: Iterable[Version]) -> int:
        """Return a lower bound of what the death of versions frees without a cut."""
        return self.usage.count_unshared_bytes(version for version in versions if version in self._added)

    def can_bind_versions(self, entry: Entry) -> bool:
        """Return whether each version in the writes of the oldest entry exists, or is one of its outputs."""
        versions = {version for value in entry.writes.values() if value for version in value.versions}
        if self.snapshot.is_pinned:
            versions -= self.snapshot.get_superseded_versions()
        return all(map(self.is_live, versions.difference(entry.get_output_versions())))

    def get_unreplicated_versions(self, ignored_keys: Container[str] = ()) -> list[Version]:
        """Return the versions that the holders must confirm before the retired table counts as committed."""
        versions: dict[Version, None] = {}
        lost_restored = self.lost_versions and self.lost_versions & self.snapshot.get_superseded_versions()
        for key in self._changed_keys:
            if key in ignored_keys:
                continue
            value, old_value = self.retired.get(key), self.committed.get(key)
            if value is not None and (old_value is None or old_value.expression is not value.expression):
                # A copy of a lost array is lost too, and must not block the commits of other arrays.
                ignored = lost_restored if key.startswith(PUBLISHED_PREFIX) else self.lost_versions
                versions.update((version, None) for version in value.versions if version not in ignored)
        return [version for version in versions if version not in self._replicated]

    def begin_cut(self) -> PendingCut:
        values = {
            key: self.retired.get(key)
            for key in self._changed_keys
            if key in self.retired or key in self.committed
        }
        added, removed = list(self._added), [item for item in self._removed if not self.is_live(item)]
        shared_blocks = self.usage.encode_shared_blocks(removed)
        cut = PendingCut(
            self.cut_number + 1,
            values,
            added,
            removed,
            self.get_unreplicated_versions(),
            None if shared_blocks == self._shared_blocks else shared_blocks,
        )
        self._cut_versions = set(added)
        self._protected.update(self._added)
        self._changed_keys, self._added, self._removed = {}, {}, {}
        self.new_bytes = self.reclaimable_bytes = self.dead_cut_bytes = 0
        return cut

    def abandon_cut(self, cut: PendingCut) -> None:
        """Return the changes of cut, which cannot commit any more, to those of the next cut."""
        self._changed_keys = dict.fromkeys(cut.values) | self._changed_keys
        self._removed = dict.fromkeys(cut.removed) | self._removed
        self._cut_versions, self.dead_cut_bytes = set(), 0
        for version in cut.added:
            self._protected.remove(version)
            if self.is_live(version):
                self._added[version] = None
                self.new_bytes += version.nbytes
            else:
                del self._removed[version]
                self._release_version(version)
        self.reclaimable_bytes = sum(version.nbytes for version in self._removed)

    def make_cut_message(self, cut: PendingCut, change: SnapshotChange) -> Cut:
        values = cut.values | change.durable_values | change.superseded
        bindings = self.descriptions.encode_cut(values, {*change.durable_values, *change.superseded})
        if cut.shared_blocks is not None:
            bindings[SHARED_BLOCKS_KEY] = (
                Binding("shared blocks", cut.shared_blocks) if cut.shared_blocks else None
            )
        superseded = [item for item in (self.snapshot.superseded | change.superseded).values() if item]
        if self.snapshot.superseded or superseded:
            bindings[PIN_KEY] = (
                Binding("snapshot pin", b"") if superseded and self.snapshot.is_pinned else None
            )
        kept_versions = {version for value in superseded for version in value.versions}
        removed_ids = [int(version.id) for version in cut.removed if version not in kept_versions]
        return Cut(cut.number, cut.added, removed_ids, [int(item.id) for item in change.versions], bindings)

    def commit_cut(self, cut: PendingCut, change: SnapshotChange) -> None:
        """A cut that changes no binding is not proposed, and takes no number."""
        if values := cut.values | change.durable_values | change.superseded:
            self.descriptions.commit_cut(values)
            self.cut_number = cut.number
            if cut.shared_blocks is not None:
                self._shared_blocks = cut.shared_blocks
        self._cut_versions, self.dead_cut_bytes = set(), 0
        self._replicated.update(cut.unreplicated)
        for key, value in cut.values.items():
            if value is None:
                del self.committed[key]
            else:
                self.committed[key] = value
        self.snapshot.commit_change(change, cut.values)
        kept_versions = self.snapshot.get_superseded_versions()
        for version in cut.removed:
            if version in kept_versions:
                self._removed[version] = None
                continue
            self._protected.remove(version)
            self._replicated.discard(version)
            self._release_version(version)
