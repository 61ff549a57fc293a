"""Which arrays are on disk, and which others must get there before a durable array may be removed.

The driver cannot tell `x = f(x)` from `y = f(x); del x`, so every live array that was computed from a dropped
durable array counts as its successor.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from reorder.driver.entry import Entry
from reorder.driver.launch import PUBLISHED_PREFIX, Value
from reorder.protocol.cluster import Catalog
from reorder.protocol.version import Version


class DurablePart(NamedTuple):
    """What a cut puts on disk."""

    versions: list[Version]
    values: dict[str, Value]
    """The arrays that are then wholly on disk, and were not durable with this value before."""


class DurabilityTable:
    def __init__(self, catalog: Catalog, values: Mapping[str, Value]) -> None:
        self.keys = {key for key in values if catalog.bindings[key].is_durable}
        self.versions = {catalog.versions[version_id] for version_id in catalog.durable_versions}
        self._pending_keys: set[str] = set()
        """Those that the cut in progress may make durable."""
        self._confirmed_versions: set[Version] = set()
        """On the disk of every holder of this epoch."""
        self.lost_versions: set[Version] = set()
        """Committed versions of which a cut of this epoch has found no copy."""
        self._lost_keys: set[str] = set()
        """Found lost in any epoch. They do not succeed the arrays that have become durable since."""
        self.unsaveable_keys: set[str] = set()
        """Committed arrays for which the program has been told that they do not fit on disk."""
        self._ancestors: dict[Version, frozenset[str]] = {}
        """The durable or pending keys from one of whose values each version was computed."""
        self._untraced_shapes: dict[str, tuple[int, ...]] = {}
        """Of the same keys, if one of their values had no version: a constant or a file reference."""
        for key in self.keys:
            self._record_value(key, values[key])

    def forget_holders(self) -> None:
        self._confirmed_versions.clear()
        self.lost_versions.clear()

    def _record_value(self, key: str, value: Value) -> None:
        for version in value.versions:
            self._ancestors[version] = self._ancestors.get(version, frozenset()) | {key}
        if not value.versions or 0 in value.expression.shape:
            self._untraced_shapes[key] = value.expression.shape

    def begin_part(self, part: DurablePart) -> None:
        """Launches that retire during the cut can already replace its arrays."""
        self._pending_keys = set(part.values)
        for key, value in part.values.items():
            self._record_value(key, value)

    def record_ancestors(self, entry: Entry) -> None:
        if not (self.keys or self._pending_keys):
            return
        for key, value in entry.all_writes or entry.writes.items():
            if value is not None and (key in self.keys or key in self._pending_keys):
                self._record_value(key, value)
        # The records of a cache plan read cached versions, which have no ancestors.
        records = (
            entry.unfused_records or (entry.cache_plan and entry.cache_plan.ordinary_records) or entry.records
        )
        for record in records:
            sources = set[str]().union(*(self._ancestors.get(version, ()) for version in record.inputs))
            if keys := frozenset(sources & self.keys | sources & self._pending_keys):
                for output in record.stage.outputs:
                    self._ancestors[output.version] = keys.union(self._ancestors.get(output.version, ()))
        outputs = {output.version for record in records for output in record.stage.outputs}
        for version in outputs.difference(entry.get_output_versions()):
            self._ancestors.pop(version, None)

    def record_loss(self, versions: set[Version], committed: Mapping[str, Value]) -> None:
        """An update through the client is not traced, so a lost array succeeds durable ones of its shape."""
        self.lost_versions.update(versions)
        for key, value in committed.items():
            if key.startswith(PUBLISHED_PREFIX) or key in self.keys or key in self._lost_keys:
                continue
            if lost_versions := versions.intersection(value.versions):
                self._lost_keys.add(key)
                keys = frozenset(
                    item for item in self.keys if committed[item].expression.shape == value.expression.shape
                )
                for version in lost_versions:
                    self._ancestors[version] = keys.union(self._ancestors.get(version, ()))

    def forget_version(self, version: Version) -> None:
        self._ancestors.pop(version, None)
        for versions in (self.versions, self._confirmed_versions, self.lost_versions):
            versions.discard(version)

    def discard_uncommitted(self, committed_versions: set[Version]) -> None:
        self._pending_keys = set()
        self._ancestors = {key: items for key, items in self._ancestors.items() if key in committed_versions}

    def find_successors(self, dropped_keys: Iterable[str], live: Mapping[str, Value]) -> dict[str, Value]:
        """Any array of its shape succeeds an untraced value, and any of its rank succeeds an empty one."""
        keys = set(dropped_keys)
        shapes = {self._untraced_shapes[key] for key in keys if key in self._untraced_shapes}
        ranks = {len(shape) for shape in shapes if 0 in shape}
        return {
            key: value
            for key, value in (live.items() if keys else ())
            if value.expression.shape in shapes
            or len(value.expression.shape) in ranks
            or not all(keys.isdisjoint(self._ancestors.get(version, ())) for version in value.versions)
        }

    def is_confirmed(self, value: Value) -> bool:
        return self._confirmed_versions.issuperset(value.versions)

    def is_lost(self, value: Value) -> bool:
        return not self.lost_versions.isdisjoint(value.versions)

    def plan_part(self, values: Mapping[str, Value], written: Mapping[str, Value]) -> DurablePart:
        """Return what makes values durable in a cut that writes written."""
        versions = dict.fromkeys(
            version
            for value in values.values()
            for version in value.versions
            if version not in self._confirmed_versions
            and not (version in self.lost_versions and version in self.versions)
        )
        changed = {key: value for key, value in values.items() if key in written or key not in self.keys}
        return DurablePart(list(versions), changed)

    def commit_part(self, part: DurablePart, changed_keys: Iterable[str]) -> None:
        """part has every durable key that the cut writes, so the others of changed_keys are not durable."""
        for key in changed_keys:
            self.keys.discard(key)
            self.unsaveable_keys.discard(key)
            self._lost_keys.discard(key)
        self.keys.update(part.values)
        self.unsaveable_keys.difference_update(part.values)
        self.versions.update(part.versions)
        self._confirmed_versions.update(part.versions)
        self._pending_keys = set()
        self._untraced_shapes = {
            key: shape for key, shape in self._untraced_shapes.items() if key in self.keys
        }
