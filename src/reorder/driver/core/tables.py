"""The retired and committed rename tables, and from them the lifetime of every version."""

from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Mapping
from itertools import dropwhile
from typing import NamedTuple

from reorder.driver.core.cached_versions import CachedVersions
from reorder.driver.core.descriptions import PAYLOAD_KEY_PREFIX, DescriptionTable
from reorder.driver.core.durability import DurabilityTable, DurablePart
from reorder.driver.core.reduced_versions import ReducedVersions
from reorder.driver.core.storage_usage import StorageUsage
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry
from reorder.driver.launch import PUBLISHED_PREFIX, Value
from reorder.primitives.expressions import get_nbytes, has_source
from reorder.protocol.cluster import Binding, Catalog, Cut
from reorder.protocol.version import Version

OVERSIZE_FACTOR = 16
MAX_REQUIRED_UPDATE_FACTOR = 2
SHARED_BLOCKS_KEY = PAYLOAD_KEY_PREFIX + "shared-blocks"
"""Of the binding that tells a later client which blocks count once. Its prefix marks it as no array."""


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
    saved_keys: set[str]
    """They are in RenameTables.saved_keys after the commit."""
    replacement_keys: set[str]
    """They may have replaced a saved array, and join saved_keys if the commit leaves them on disk."""
    withheld_keys: set[str]
    required_values: dict[str, Value]
    """The arrays that must be on disk before the cut commits."""
    shared_blocks: bytes | None
    """The new value of SHARED_BLOCKS_KEY, or None if it is unchanged."""


def make_cut_message(cut: PendingCut, durable: DurablePart) -> Cut:
    bindings = cut.descriptions.encode_cut(cut.values | durable.values, set(durable.values))
    if cut.shared_blocks is not None:
        bindings[SHARED_BLOCKS_KEY] = (
            Binding("shared blocks", cut.shared_blocks) if cut.shared_blocks else None
        )
    removed_ids, durable_ids = (
        [int(version.id) for version in group] for group in (cut.removed, durable.versions)
    )
    return Cut(cut.number, cut.added, removed_ids, durable_ids, bindings)


def _becomes_unstored(value: Value, successors: Iterable[Value]) -> bool:
    """Return whether value is stored, and one of its successors is an expression over a file."""
    is_stored = bool(value.versions) and not has_source(value.expression)
    return is_stored and any(has_source(item.expression) for item in successors)


def _group_by_shape(
    values: Mapping[str, Value], keys: Iterable[str]
) -> defaultdict[tuple[int, ...], dict[str, Value]]:
    groups = defaultdict[tuple[int, ...], dict[str, Value]](dict)
    for key in keys:
        groups[values[key].expression.shape][key] = values[key]
    return groups


class RenameTables:
    """A version is released as soon as neither table, nor the cut in progress, refers to it."""

    def __init__(self, catalog: Catalog, versions: VersionTable, cached_versions: CachedVersions) -> None:
        self.versions = versions
        self._cached_versions = cached_versions
        self.reduced_versions = ReducedVersions(versions)
        versions.add_committed(catalog.versions.values())
        self._replicated: set[Version] = set()
        """Committed versions that every holder has confirmed in this epoch."""
        self.cut_number = catalog.cut_number
        self.descriptions = DescriptionTable()
        self.committed = self.descriptions.decode_catalog(catalog)
        self.durability = DurabilityTable(catalog, self.committed)
        self.saved_keys = set(self.durability.keys)
        """The committed arrays that outlast their client."""
        self.optional_keys: set[str] = set()
        """The possible last updates that the exit keeps beside a saved array. They need not fit on disk."""
        self._committed_withheld_keys: set[str] = set()
        self._restored_keys: set[str] = set()
        """Since the last cut began."""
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
        self.usage.remove_versions([*self._added, *self._cut_versions, *self._suspended_versions])
        self._reset_retired()

    def _reset_retired(self) -> None:
        self.retired = dict(self.committed)
        self.withheld = {key: self.retired.pop(key) for key in sorted(self._committed_withheld_keys)}
        """Dropped durable arrays that stay in the catalog, because a successor cannot be saved."""
        self._last_values: dict[str, Value] = {}
        """The uncommitted values of dropped durable arrays, until the next cut decides what to withhold."""
        self._suspended_values: dict[str, Value] = {}
        """The last values that the cut in progress drops. If it is abandoned, the next may withhold them."""
        self._suspended_versions: list[Version] = []
        """The uncommitted versions that only they refer to. These are not live, and not yet freed."""
        self._reference_counts = Counter(
            version for value in self.committed.values() for version in value.versions
        )
        self._protected = set(self._reference_counts)
        """Versions in the committed table or in the cut in progress."""
        self.durability.lineage.retain_versions(self._protected)
        self._changed_keys: dict[str, None] = {}
        self._added: dict[Version, None] = {}
        self._removed: dict[Version, None] = {}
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
        self.durability.forget_holders()

    def retire_entry(self, entry: Entry) -> None:
        self.reduced_versions.retire_entry(entry)
        self.durability.lineage.record_entry(entry, self.saved_keys)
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
        updates = [
            (key, value)
            for key, value in (entry.dropped_values or {}).items()
            if key in self.durability.lineage.root_keys
            and all(version in counts or version in self._added for version in value.versions)
        ]
        for key, value in (*updates, *entry.writes.items()):
            old_value = self.retired.pop(key, None)
            if value is not None:
                self.retired[key] = value
                for version in value.versions:
                    counts[version] += 1
            is_durable_drop = key in self.durability.lineage.root_keys and self._is_dropped(key)
            if old_value is not None and is_durable_drop and old_value is not self.committed.get(key):
                self._last_values[key] = old_value
            elif old_value is not None:
                for version in old_value.versions:
                    counts[version] -= 1
                unreferenced += old_value.versions
            if value is not None or old_value is not None:
                self._changed_keys[key] = None
        self._remove_unreferenced(unreferenced)

    def _release_value(self, value: Value, is_suspended: bool = False) -> None:
        self._reference_counts.subtract(value.versions)
        self._remove_unreferenced(value.versions, is_suspended)

    def _get_next_value(self, key: str) -> Value | None:
        """Return the value that the next cut gives to key."""
        return self.retired.get(key, self.withheld.get(key))

    def _remove_unreferenced(self, versions: Iterable[Version], is_suspended: bool = False) -> None:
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
                if is_suspended:
                    self._suspended_versions.append(version)
                else:
                    self._release_version(version)

    def release_suspended_versions(self) -> bool:
        """Free the versions of the last values that the cut in progress drops. Return whether any existed."""
        versions, self._suspended_versions = dict.fromkeys(self._suspended_versions), []
        self._suspended_values = {
            key: item
            for key, item in self._suspended_values.items()
            if versions.keys().isdisjoint(item.versions)
        }
        for version in versions:
            self._release_version(version)
        return bool(versions)

    def _restore_suspended_values(self) -> None:
        for value in self._suspended_values.values():
            self._reference_counts.update(value.versions)
            for version in value.versions:
                self._removed.pop(version, None)
        self._added.update(dict.fromkeys(self._suspended_versions))
        self.new_bytes += sum(version.nbytes for version in self._suspended_versions)
        self._last_values.update(self._suspended_values)
        self._suspended_values, self._suspended_versions = {}, []

    def _release_version(self, version: Version) -> None:
        self.usage.remove_versions([version])
        self.durability.forget_version(version)
        self._cached_versions.release_owner(version)
        self.reduced_versions.release_version(version)

    def is_live(self, version: Version) -> bool:
        return version in self._reference_counts

    def can_bind_versions(self, entry: Entry) -> bool:
        """Return whether each version in the writes of the oldest entry is live, or is one of its outputs."""
        versions = {version for value in entry.writes.values() if value for version in value.versions}
        return all(map(self.is_live, versions.difference(entry.get_output_versions())))

    def get_unreplicated_versions(self, ignored_keys: Container[str] = ()) -> list[Version]:
        """Return the versions that the holders must confirm before the retired table counts as committed."""
        versions: dict[Version, None] = {}
        for key in self._changed_keys:
            if key in ignored_keys:
                continue
            value, old_value = self._get_next_value(key), self.committed.get(key)
            if value is not None and (old_value is None or old_value.expression is not value.expression):
                # A copy of a lost array is lost too, and must not block the commits of other arrays.
                is_required = key.startswith(PUBLISHED_PREFIX) or key in self.durability.keys
                ignored = () if is_required else self.durability.lost_versions
                versions.update((version, None) for version in value.versions if version not in ignored)
        return [version for version in versions if version not in self._replicated]

    def _get_dropped_durable_keys(self) -> list[str]:
        return [key for key in self._changed_keys if key in self.durability.keys and self._is_dropped(key)]

    def _get_released_keys(self) -> list[str]:
        """Return the saved arrays that the program has released since the last cut, and that stay live."""
        keys = self.saved_keys & self._changed_keys.keys() & self.retired.keys()
        return [key for key in keys if self.retired[key].release_index]

    def _is_dropped(self, key: str) -> bool:
        """A published name is removed only explicitly, and never by an update, so it has no successors."""
        return key not in self.retired and not key.startswith(PUBLISHED_PREFIX)

    def _find_successors(self, dropped_keys: Iterable[str]) -> dict[str, Value]:
        return self.durability.lineage.find_successors(dropped_keys, self.retired)

    def _find_updated_keys(self, keys: Collection[str]) -> set[str]:
        """Return those of keys from which an array of the same shape, not yet saved, has been computed."""
        if not keys:
            return set()
        live = _group_by_shape(self.retired, self.retired.keys() - self.saved_keys)
        return {
            key
            for shape, group in _group_by_shape(self.committed, self.committed.keys() & keys).items()
            for key in self.durability.lineage.find_ancestors(group, live[shape])
        }

    def find_required_values(self) -> dict[str, Value]:
        """Return the arrays that the next cut must have on disk: updated durable ones, and successors."""
        durability = self.durability
        keys = {*self._get_dropped_durable_keys(), *self._get_released_keys()}
        updated_keys = self._find_updated_keys(keys)
        successors = self._find_successors([*(keys - updated_keys), *self.withheld])
        successors |= durability.lineage.find_successors(updated_keys, self.retired, requires_upload=True)
        successors = {key: value for key, value in successors.items() if key not in self.optional_keys}
        return {key: value for key, value in successors.items() if self._can_save(key)} | {
            key: value
            for key in self._changed_keys
            if durability.is_durable_key(key) and (value := self._get_next_value(key)) is not None
        }

    @property
    def has_durable_writes(self) -> bool:
        """Whether a durable array has been assigned blocks that are not on disk."""
        keys = self.durability.keys & self._changed_keys.keys() & self.retired.keys()
        return not all(self.durability.versions.issuperset(self.retired[key].versions) for key in keys)

    def find_oversized_successors(self, cut: PendingCut) -> list[str]:
        """Return those that are so much larger than the dropped arrays that keeping these costs little."""
        keys = cut.withheld_keys.union(
            key for key, value in cut.values.items() if value is None or value.release_index
        )
        dropped_bytes = sum(get_nbytes(self.committed[key].expression) for key in keys & self.durability.keys)
        return [
            key
            for key, value in cut.required_values.items()
            if not self.durability.is_durable_key(key)
            and 0 < OVERSIZE_FACTOR * dropped_bytes < get_nbytes(value.expression)
        ]

    def _can_save(self, key: str) -> bool:
        return key not in self.durability.unsaveable_keys and not self.durability.is_lost(self.retired[key])

    def _find_saved_keys(self) -> tuple[set[str], set[str]]:
        """Return the live saved arrays with the successors of dropped ones, and the possible replacements."""
        dropped_keys = set(filter(self._is_dropped, self.saved_keys))
        replaced_keys = dropped_keys.union(self._get_released_keys())
        saved_keys = (self.saved_keys & self.retired.keys()).union(
            self._find_successors(replaced_keys), dropped_keys & self.withheld.keys()
        )
        keys = (self.durability.lineage.replacement_shapes.keys() & self.retired.keys()) - saved_keys
        keys = {key for key in keys if not self.retired[key].release_index}
        if not (replaced_keys and keys):
            return saved_keys, set()
        # Even on a full disk, the next durable sync has the space that the drops free.
        freed_keys = (dropped_keys & self.durability.keys) - saved_keys
        freed_bytes = sum(get_nbytes(self.committed[key].expression) for key in freed_keys)
        new_keys = (saved_keys - self.saved_keys) | keys
        new_bytes = sum(get_nbytes(self.retired[key].expression) for key in new_keys)
        return (saved_keys | keys if new_bytes <= freed_bytes else saved_keys), keys

    def _get_unpublished_values(self, keys: Iterable[str]) -> dict[str, Value]:
        return {
            key: self.retired[key]
            for key in keys
            if key in self.retired and not key.startswith(PUBLISHED_PREFIX)
        }

    def find_keys_with_unsaved_successors(self, keys: Collection[str], live_keys: Iterable[str]) -> set[str]:
        """Return those of keys whose drop would save one of live_keys."""
        unsaved = self._get_unpublished_values(set(live_keys) - self.saved_keys)
        return self.durability.lineage.find_predecessors(keys, unsaved)

    def select_successors(self, keys: Iterable[str], candidate_keys: Iterable[str]) -> Collection[str]:
        return self.durability.lineage.find_successors(keys, self._get_unpublished_values(candidate_keys))

    def find_exit_keys(
        self, held_keys: Collection[str], released_keys: Collection[str], includes_updates: bool = True
    ) -> set[str]:
        """Return those of released_keys whose drop would leave nothing of a saved array.

        The program holds held_keys. The exit of the interpreter may be why it has released the others.
        An array that is saved itself replaces no other. released_keys is in the order of release.
        """
        lineage = self.durability.lineage
        held = self._get_unpublished_values(set(held_keys) - self.saved_keys)
        released = self._get_unpublished_values(released_keys)
        keys = (self.saved_keys & self.committed.keys()).difference(held_keys, self.withheld)
        keys = {key for key in keys if not key.startswith(PUBLISHED_PREFIX)}
        keys -= lineage.find_ancestors(keys - lineage.uncertain_roots, held)
        held_groups, released_groups = _group_by_shape(held, held), _group_by_shape(released, released)
        exit_keys, reshaped_keys, ancestor_keys = set[str](), set[str](), set[str]()
        for shape, group in _group_by_shape(self.committed, keys).items():
            traced = group.keys() - lineage.uncertain_roots
            keys = group.keys() - lineage.find_predecessors(traced, held_groups[shape], requires_upload=True)
            ancestor_keys |= keys
            dropped_keys = {key for key in keys if key not in released}
            exit_keys.update(
                keys - dropped_keys, lineage.find_successors(dropped_keys, released_groups[shape])
            )
            reshaped_keys |= dropped_keys - lineage.find_predecessors(dropped_keys, released_groups[shape])
        # After a final `x = f(x)` of a local, the new value is released later than the one that stays.
        later_keys = dropwhile(lambda key: key not in exit_keys, released if includes_updates else ())
        updates = {key: released[key] for key in later_keys if key not in self.saved_keys}
        return exit_keys.union(
            lineage.find_successors(reshaped_keys, released),
            lineage.find_successors(ancestor_keys, updates),
            (lineage.replacement_shapes.keys() & released.keys()) - self.saved_keys
            if includes_updates
            else (),
        )

    def select_optional_keys(self, update_keys: set[str]) -> set[str]:
        """Return the possible last updates that are untraced, or much larger than every saved array."""
        saved_keys = self.saved_keys & self.committed.keys()
        saved_bytes = max((get_nbytes(self.committed[key].expression) for key in saved_keys), default=0)
        return {
            key
            for key, value in self._get_unpublished_values(update_keys).items()
            if not self.durability.lineage.is_traced(key, value)
            or get_nbytes(value.expression) > MAX_REQUIRED_UPDATE_FACTOR * saved_bytes
        }

    def find_unsaved_unrelated_keys(self) -> set[str]:
        """Return those of optional_keys that are not on disk, and succeed an array only because of a read."""
        values = self._get_unpublished_values(self.optional_keys - self.durability.keys)
        return {key for key, value in values.items() if not self.durability.lineage.is_traced(key, value)}

    def _update_withheld_drops(self) -> None:
        """Withhold each drop with a successor that cannot be saved, until all live successors are on disk."""
        for key, value in list(self.withheld.items()):
            successors = self._find_successors([key]).values()
            if all(map(self.durability.is_confirmed, successors)) and not _becomes_unstored(
                value, successors
            ):
                del self.withheld[key]
                self._changed_keys[key] = None
                self._release_value(value)
        dropped_keys = [key for key in self._get_dropped_durable_keys() if key not in self.withheld]
        unsaved = {
            key: value
            for key, value in self._find_successors(dropped_keys).items()
            if not self._can_save(key) or has_source(value.expression)
        }
        for key in dropped_keys if unsaved else ():
            value, affected = self.committed[key], self.durability.lineage.find_successors([key], unsaved)
            if not all(map(self._can_save, affected)) or _becomes_unstored(value, affected.values()):
                self._withhold_drop(key)
        self._suspended_values, self._last_values = self._last_values, {}
        for value in self._suspended_values.values():
            self._release_value(value, is_suspended=True)

    def _withhold_drop(self, key: str) -> None:
        """A write that precedes the drop commits all the same."""
        if key in self._last_values and not self.durability.is_lost(self._last_values[key]):
            self.withheld[key] = self._last_values.pop(key)
            return
        value = self.withheld[key] = self.committed[key]
        del self._changed_keys[key]
        self._reference_counts.update(value.versions)
        for version in self._removed.keys() & value.versions:
            del self._removed[version]
            self.reclaimable_bytes -= version.nbytes

    def restore_withheld_values(self) -> dict[str, Value]:
        """Undo the withheld drops. The caller creates the registers."""
        values, self.withheld = self.withheld, {}
        self.retired.update(values)
        self._committed_withheld_keys.difference_update(values)
        self._restored_keys.update(values)
        return values

    def begin_cut(self) -> PendingCut:
        self._update_withheld_drops()
        self._restored_keys.clear()
        values = {
            key: self._get_next_value(key)
            for key in self._changed_keys
            if key in self.retired or key in self.committed
        }
        added, removed = list(self._added), list(self._removed)
        shared_blocks = self.usage.encode_shared_blocks([*removed, *self._suspended_versions])
        cut = PendingCut(
            self.cut_number + 1,
            values,
            added,
            removed,
            self.get_unreplicated_versions(),
            self.descriptions,
            *self._find_saved_keys(),
            set(self.withheld),
            self.find_required_values(),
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
        self._restore_suspended_values()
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

    def commit_cut(self, cut: PendingCut, durable: DurablePart) -> None:
        """A cut that changes no binding is not proposed, and takes no number."""
        if cut.values or durable.values:
            self.descriptions.commit_cut(cut.values | durable.values)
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
        self.durability.commit_part(durable, cut.values)
        self.durability.lineage.retain_keys(self.retired, self.committed)
        self.durability.lineage.retain_replacements(self.retired, cut.saved_keys | cut.replacement_keys)
        self.saved_keys = cut.saved_keys | (cut.replacement_keys & self.durability.keys)
        self._committed_withheld_keys = cut.withheld_keys - self._restored_keys
        self._suspended_values.clear()
        self.release_suspended_versions()
        for version in cut.removed:
            self._protected.remove(version)
            self._replicated.discard(version)
            self._release_version(version)
