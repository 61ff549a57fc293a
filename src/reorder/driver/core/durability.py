"""The durable snapshot: the latest commit whose arrays are all on disk.

See journal/decisions/durable-snapshot.md. While the snapshot equals the committed table, it is only the flag
Binding.is_durable. When a cut cannot advance it, each value that the cut replaces or drops stays in the
catalog under SNAPSHOT_PREFIX.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from reorder.driver.core.descriptions import PAYLOAD_KEY_PREFIX
from reorder.driver.core.limits import USABLE_STORAGE_FRACTION
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Value
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError
from reorder.primitives.expressions import (
    Expression,
    Source,
    get_nbytes,
    is_derived,
    iterate_leaves,
)
from reorder.primitives.scratch_arrays import reads_scratch
from reorder.protocol.cluster import Catalog, View
from reorder.protocol.version import Version

SNAPSHOT_PREFIX = "snapshot/"
PIN_KEY = PAYLOAD_KEY_PREFIX + "snapshot-pin"
"""Of the binding that tells a later client that Snapshot.is_pinned. Its prefix marks it as no array."""
DESCRIBED_ARRAY_COUNT = 3


class SnapshotChange(NamedTuple):
    """What a cut does to the snapshot."""

    is_behind: bool
    """The snapshot should advance with the cut, and does not."""
    versions: list[Version]
    """They must be on disk before the cut commits."""
    durable_values: dict[str, Value]
    """The arrays that are then in the snapshot, and were not with this value before."""
    superseded: dict[str, Value | None]
    """The changes of Snapshot.superseded."""


def _get_name(key: str) -> str:
    """All parts of a published object have one name."""
    return key.removeprefix(SNAPSHOT_PREFIX).partition(PART_SEPARATOR)[0]


def reads_file(value: Value) -> bool:
    return any(type(leaf) is Source for leaf in iterate_leaves(value.expression))


def _is_file_result(value: Value) -> bool:
    """Return whether value needs a file, and is more than an opened variable or a selection of one."""
    leaf_types = set(map(type, iterate_leaves(value.expression)))
    return Source in leaf_types and (
        len(leaf_types) > 1 or is_derived(value.expression) or reads_scratch(value.expression)
    )


def count_free_disk_bytes(view: View, stored_bytes: int) -> int:
    """Return the size of a further array that the disks can take beside all stored ones."""
    return (
        int(USABLE_STORAGE_FRACTION * view.compute_capacity(lambda member: member.disk_bytes)) - stored_bytes
    )


class Replacements(NamedTuple):
    """By key, the values that need a file, and may have replaced a durable array that needed none."""

    blocking: dict[str, Value]
    """They cannot be stored, so the snapshot does not advance."""
    likely: dict[str, Value]
    """They are stored if they fit."""
    possible: dict[str, Value]
    """They are stored while they are small together."""


class Snapshot:
    def __init__(self, catalog: Catalog, values: Mapping[str, Value]) -> None:
        self.superseded = {key: value for key, value in values.items() if key.startswith(SNAPSHOT_PREFIX)}
        """The values of the snapshot that later commits have replaced or dropped."""
        self.keys = {key for key in values if catalog.bindings[key].is_durable} - self.superseded.keys()
        """The committed arrays that have their value of the snapshot."""
        self.is_active = False
        """The snapshot covers every array of this client. Otherwise see _covers."""
        has_only_names = all(key.startswith(PUBLISHED_PREFIX) for key in self.keys) and not self.superseded
        self.inherited_names = frozenset(map(_get_name, self.keys if has_only_names else values))
        self._foreign_keys = {key for key in values if _get_name(key) not in self.inherited_names}
        """The arrays of earlier clients that were never to be durable, until this client writes them."""
        self._has_changed_name = False
        """This client has published or removed one of inherited_names. Any of its arrays may replace it."""
        self.is_behind = bool(self.superseded)
        self.is_pinned = PIN_KEY in catalog.bindings
        """A value that is not durable was lost, so superseded stays until the program has recovered it."""
        self._is_loss_handled = False
        """The program has recovered superseded in this epoch, and may still hold the lost arrays."""
        self._versions = {catalog.versions[version_id] for version_id in catalog.durable_versions}
        self._confirmed_versions: set[Version] = set()
        """On the disk of every holder of this epoch."""
        self._synced_shapes: dict[str, tuple[int, ...]] = {}
        """Of the arrays that were durable at the last sync, and needed no file."""
        self._stored_shapes: set[tuple[int, ...]] = set()
        """Of those that were no constants and no results too large to store."""
        self.record_sync(
            {key.removeprefix(SNAPSHOT_PREFIX): values[key] for key in (*self.keys, *self.superseded)}
        )
        self.allowed_references: dict[str, Expression] = {key: values[key].expression for key in self.keys}
        """By key, the expressions that may need their files."""
        self.has_replacements = self.is_behind
        """As of the latest cut that changed a durable array. Otherwise a sync need not look for them."""

    def record_sync(self, values: Mapping[str, Value]) -> None:
        self._synced_shapes = {
            key: item.expression.shape for key, item in values.items() if not reads_file(item)
        }
        self._stored_shapes = {
            shape
            for key, shape in self._synced_shapes.items()
            if 2 * sum(version.nbytes for version in values[key].versions)
            >= get_nbytes(values[key].expression)
        }

    def find_stored_shape(self, key: str) -> tuple[int, ...] | None:
        """Return the shape of key, if it was durable at the last sync and is no constant or description."""
        shape = self._synced_shapes.get(key)
        return shape if shape in self._stored_shapes else None

    def is_new_reference(self, key: str, value: Value) -> bool:
        """Return whether value needs a file, and no sync has accepted that."""
        return (
            self.allowed_references.get(key) is not value.expression
            and self._covers(key)
            and reads_file(value)
        )

    def find_replacements(self, table: Mapping[str, Value], view: View, stored_bytes: int) -> Replacements:
        """The driver sees no variable names, so any value of a file may replace a synced array of table.

        That is likely for a result of a stored array, and if more such arrays of its shape are gone than
        table has new ones that need no file. A result in scratch has lost its operands, so it always blocks.
        """
        values = {key: value for key, value in table.items() if self.is_new_reference(key, value)}
        replacements = Replacements({}, {}, {})
        if not values or not (lost_keys := self._synced_shapes.keys() - (table.keys() - values.keys())):
            return replacements
        lost_counts = Counter(self._synced_shapes[key] for key in lost_keys)
        new_counts = Counter(
            value.expression.shape
            for key, value in table.items()
            if key not in self._synced_shapes and not reads_file(value)
        )
        free_bytes = count_free_disk_bytes(view, stored_bytes)
        for key, value in values.items():
            expression = value.expression
            is_unmatched = key in lost_keys or lost_counts[expression.shape] > new_counts[expression.shape]
            is_update = is_unmatched and expression.shape in self._stored_shapes
            if not _is_file_result(value):
                if key in lost_keys or expression.shape in lost_counts:
                    replacements.possible[key] = value
            elif reads_scratch(expression) or (is_update and get_nbytes(expression) > free_bytes):
                replacements.blocking[key] = value
            else:
                (replacements.likely if is_unmatched or value.versions else replacements.possible)[key] = (
                    value
                )
        return replacements

    def forget_holders(self) -> None:
        self._confirmed_versions.clear()
        self._is_loss_handled = False

    def forget_version(self, version: Version) -> None:
        self._versions.discard(version)
        self._confirmed_versions.discard(version)

    def get_superseded_versions(self) -> set[Version]:
        return {version for value in self.superseded.values() for version in value.versions}

    def select_pending_values(self, table: Mapping[str, Value]) -> dict[str, Value]:
        """Return the arrays of table that the snapshot covers and lacks."""
        return {key: value for key, value in table.items() if key not in self.keys and self._covers(key)}

    def _covers(self, key: str) -> bool:
        is_replacement = self._has_changed_name and key not in self._foreign_keys
        return self.is_active or is_replacement or _get_name(key) in self.inherited_names

    def _is_inherited_name(self, key: str) -> bool:
        return key.startswith(PUBLISHED_PREFIX) and _get_name(key) in self.inherited_names

    def record_changes(self, changed_keys: Collection[str]) -> None:
        """Call this before planning a cut."""
        self._foreign_keys.difference_update(changed_keys)
        self._has_changed_name |= any(map(self._is_inherited_name, changed_keys))

    def record_loss(self, committed: Mapping[str, Value]) -> None:
        """A committed block is missing. It may belong to an array that has replaced one of the snapshot."""
        has_volatile_blocks = not all(self._versions.issuperset(item.versions) for item in committed.values())
        is_stale = self.superseded or self.select_pending_values(committed)
        if has_volatile_blocks and is_stale and not self._is_loss_handled:
            self.is_pinned = True

    def unpin(self, committed: Mapping[str, Value]) -> None:
        """Call this once the program has committed its own references to the values of superseded."""
        self.is_pinned, self._is_loss_handled = False, True
        self.record_sync(committed)

    def is_blocked(self, changed_keys: Iterable[str]) -> bool:
        """Return whether an advance would free values that is_pinned protects."""
        return self.is_pinned and (bool(self.superseded) or not self.keys.isdisjoint(changed_keys))

    def plan_advance(
        self, retired: Mapping[str, Value], changes: Mapping[str, Value | None], is_complete: bool
    ) -> SnapshotChange:
        """With is_complete, cover every array, and confirm the blocks that a repair may still be writing."""
        values = {
            key: value
            for key, value in retired.items()
            if (key in changes or key not in self.keys) and (is_complete or self._covers(key))
        }
        known_versions = self._confirmed_versions if is_complete else self._versions
        versions = dict.fromkeys(
            version
            for value in (retired if is_complete else values).values()
            for version in value.versions
            if version not in known_versions
        )
        return SnapshotChange(False, list(versions), values, dict.fromkeys(self.superseded))

    def plan_retention(self, committed: Mapping[str, Value], changed_keys: Collection[str]) -> SnapshotChange:
        """Return the change of a cut that commits in memory only."""
        keys = [key for key in changed_keys if key in self.keys]
        is_behind = any((self.is_active, self.is_behind, keys, *map(self._is_inherited_name, changed_keys)))
        return SnapshotChange(is_behind, [], {}, {SNAPSHOT_PREFIX + key: committed[key] for key in keys})

    def commit_change(self, change: SnapshotChange, changed_keys: Iterable[str]) -> None:
        self.keys.difference_update(changed_keys)
        self.keys.update(change.durable_values)
        self.superseded = {
            key: value for key, value in (self.superseded | change.superseded).items() if value is not None
        }
        self.is_behind = change.is_behind
        self.is_pinned &= change.is_behind
        self._versions.update(change.versions)
        self._confirmed_versions.update(change.versions)


def make_reference_error(values: Iterable[Value]) -> ClusterError:
    """Return the error for the values of Replacements.blocking."""
    labels = ", ".join(
        sorted({f"{get_nbytes(item.expression):,} bytes from {item.origin.label}" for item in values})
    )
    return ClusterMemoryError(
        "a durable array was dropped or overwritten, and these results need their files and could not be "
        f"stored: {labels}. The previous durable snapshot stays, and client.recover_arrays() returns "
        "its values. Drop the results, or call client.sync(allow_references=True) and keep their files"
    )


def make_snapshot_error(is_lost: bool, detail: str, pending_values: Iterable[Value]) -> ClusterError:
    """Return the error of a commit that has not advanced the snapshot."""
    sizes = sorted(
        ((get_nbytes(item.expression), item.origin.label) for item in pending_values), reverse=True
    )
    lines = "".join(f"\n  {nbytes:,} bytes from {label}" for nbytes, label in sizes[:DESCRIBED_ARRAY_COUNT])
    remedy = (
        "client.recover_arrays() returns the values of that snapshot. Drop or unpublish the lost arrays"
        if is_lost
        else "Drop arrays or add disk space, because a changed array needs it for both values"
    )
    return (DataLostError if is_lost else ClusterMemoryError)(
        f"the live arrays could not be made durable ({detail}). They are committed in memory and nothing was "
        f"rolled back, but only the previous durable snapshot, if any, survives a restart. {remedy}"
        + (lines and f". The largest arrays that are not durable are:{lines}")
    )
