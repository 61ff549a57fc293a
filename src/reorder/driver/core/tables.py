"""The retired and committed rename tables, and from them the lifetime of every version."""

from collections import Counter
from collections.abc import Container
from typing import NamedTuple

from reorder.driver.core.cached_versions import CachedVersions
from reorder.driver.core.descriptions import DescriptionTable
from reorder.driver.core.reduced_versions import ReducedVersions
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry
from reorder.driver.launch import Value
from reorder.protocol.cluster import Catalog, Cut
from reorder.protocol.version import Version


class PendingCut(NamedTuple):
    """The difference between the two tables at one point in program order."""

    number: int
    values: dict[str, Value | None]
    added: list[Version]
    removed: list[Version]
    unreplicated: list[Version]
    """The versions of values that some holder may lack: those of added, and older ones under repair."""
    descriptions: DescriptionTable
    """Those of the committed table, against which values are encoded."""


class DurablePart(NamedTuple):
    """What a cut puts on disk."""

    versions: list[Version]
    values: dict[str, Value]
    """The arrays that are then wholly on disk, and were not durable with this value before."""


def make_cut_message(cut: PendingCut, durable: DurablePart) -> Cut:
    bindings = cut.descriptions.encode_cut(cut.values | durable.values, set(durable.values))
    removed_ids, durable_ids = (
        [int(version.id) for version in group] for group in (cut.removed, durable.versions)
    )
    return Cut(cut.number, cut.added, removed_ids, durable_ids, bindings)


class RenameTables:
    """A version is released as soon as neither table, nor the cut in progress, refers to it."""

    def __init__(self, catalog: Catalog, versions: VersionTable, cached_versions: CachedVersions) -> None:
        self._cached_versions = cached_versions
        self.reduced_versions = ReducedVersions(versions)
        versions.add_committed(catalog.versions.values())
        self._replicated: set[Version] = set()
        """Committed versions that every holder has confirmed in this epoch."""
        self.cut_number = catalog.cut_number
        self.descriptions = DescriptionTable()
        self.committed = self.descriptions.decode_catalog(catalog)
        self.durable_versions = {catalog.versions[version_id] for version_id in catalog.durable_versions}
        self.durable_keys = {key for key, binding in catalog.bindings.items() if binding.is_durable}
        self.discard_uncommitted()

    def discard_uncommitted(self) -> None:
        """Reset the retired table. The caller frees the outputs of the entries that had retired."""
        self.retired = dict(self.committed)
        self._reference_counts = Counter(
            version for value in self.retired.values() for version in value.versions
        )
        self._protected = set(self._reference_counts)
        """Versions in the committed table or in the cut in progress."""
        self._changed_keys: dict[str, None] = {}
        self._added: dict[Version, None] = {}
        self._removed: dict[Version, None] = {}
        self.stored_bytes = sum(version.nbytes for version in self._protected)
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

    def retire_entry(self, entry: Entry) -> None:
        self.reduced_versions.retire_entry(entry)
        counts = self._reference_counts
        unreferenced = entry.get_output_versions()
        if entry.cache_plan is not None:
            cached = entry.get_cached_versions()
            unreferenced = [version for version in unreferenced if version not in cached]
        for version in unreferenced:
            self._added[version] = None
            self.stored_bytes += version.nbytes
            self.new_bytes += version.nbytes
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
        for version in dict.fromkeys(unreferenced):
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
        self.stored_bytes -= version.nbytes
        self._cached_versions.release_owner(version)
        self.reduced_versions.release_version(version)

    def is_live(self, version: Version) -> bool:
        return version in self._reference_counts

    def get_unreplicated_versions(self, ignored_keys: Container[str] = ()) -> list[Version]:
        """Return the versions that the holders must confirm before the retired table counts as committed."""
        versions: dict[Version, None] = {}
        for key in self._changed_keys:
            if key in ignored_keys:
                continue
            value, old_value = self.retired.get(key), self.committed.get(key)
            if value is not None and (old_value is None or old_value.expression is not value.expression):
                versions.update(dict.fromkeys(value.versions))
        return [version for version in versions if version not in self._replicated]

    def plan_durable_part(self, cut: PendingCut, values: dict[str, Value]) -> DurablePart:
        """Return what makes values durable. They must include every value that cut writes."""
        values = {
            key: value for key, value in values.items() if key in cut.values or key not in self.durable_keys
        }
        versions = dict.fromkeys(version for value in values.values() for version in value.versions)
        return DurablePart([version for version in versions if version not in self.durable_versions], values)

    def begin_cut(self) -> PendingCut:
        values = {
            key: self.retired.get(key)
            for key in self._changed_keys
            if key in self.retired or key in self.committed
        }
        added, removed = list(self._added), list(self._removed)
        cut = PendingCut(
            self.cut_number + 1, values, added, removed, self.get_unreplicated_versions(), self.descriptions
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
        self.reclaimable_bytes += sum(version.nbytes for version in cut.removed) - self.dead_cut_bytes
        self._cut_versions, self.dead_cut_bytes = set(), 0
        for version in cut.added:
            self._protected.remove(version)
            if self.is_live(version):
                self._added[version] = None
                self.new_bytes += version.nbytes
            else:
                del self._removed[version]
                self._release_version(version)

    def commit_cut(self, cut: PendingCut, durable: DurablePart) -> None:
        self.descriptions.commit_cut(cut.values | durable.values)
        self.cut_number = cut.number
        self._cut_versions, self.dead_cut_bytes = set(), 0
        self._replicated.update(cut.unreplicated)
        for key, value in cut.values.items():
            if value is None:
                del self.committed[key]
                self.durable_keys.discard(key)
            else:
                self.committed[key] = value
        self.durable_versions.update(durable.versions)
        self.durable_keys.update(durable.values)
        for version in cut.removed:
            self._protected.remove(version)
            self.durable_versions.discard(version)
            self._replicated.discard(version)
            self._release_version(version)
