"""Which arrays are on disk, and which others must get there before a durable array may be removed.

The driver cannot tell `x = f(x)` from `y = f(x); del x`, so every live array that was computed from a dropped
durable array counts as its successor.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from reorder.driver.entry import Entry
from reorder.driver.launch import Value
from reorder.protocol.cluster import Catalog
from reorder.protocol.version import Version


class DurablePart(NamedTuple):
    """What a cut puts on disk."""

    versions: list[Version]
    values: dict[str, Value]
    """The arrays that are then wholly on disk, and were not durable with this value before."""


class DurabilityTable:
    def __init__(self, catalog: Catalog) -> None:
        self.keys = {key for key, binding in catalog.bindings.items() if binding.is_durable}
        self.versions = {catalog.versions[version_id] for version_id in catalog.durable_versions}
        self.pending_versions: set[Version] = set()
        """Those that the cut in progress may make durable."""
        self._confirmed_versions: set[Version] = set()
        """On the disk of every holder of this epoch."""
        self.lost_versions: set[Version] = set()
        """Committed versions of which a cut of this epoch has found no copy."""
        self.unsaveable_keys: set[str] = set()
        """Committed arrays for which the program has been told that they do not fit on disk."""
        self._ancestors: dict[Version, frozenset[Version]] = {}
        """The durable or pending versions from which each version was computed."""

    def forget_holders(self) -> None:
        self._confirmed_versions.clear()
        self.lost_versions.clear()

    def record_ancestors(self, entry: Entry) -> None:
        if not (self.versions or self.pending_versions):
            return
        # The records of a cache plan read cached versions, which have no ancestors.
        for record in (entry.cache_plan and entry.cache_plan.ordinary_records) or entry.records:
            inputs = set(record.inputs)
            sources = inputs.union(*(self._ancestors.get(version, ()) for version in inputs))
            if ancestors := frozenset(sources & self.versions | sources & self.pending_versions):
                self._ancestors.update((output.version, ancestors) for output in record.stage.outputs)
        if entry.cache_plan is not None:
            ordinary = (item.version for r in entry.cache_plan.ordinary_records for item in r.stage.outputs)
            for version in set(ordinary).difference(entry.get_output_versions()):
                self._ancestors.pop(version, None)

    def forget_version(self, version: Version) -> None:
        self._ancestors.pop(version, None)
        for versions in (self.versions, self._confirmed_versions, self.lost_versions):
            versions.discard(version)

    def discard_uncommitted(self, committed_versions: set[Version]) -> None:
        self.pending_versions = set()
        self._ancestors = {key: items for key, items in self._ancestors.items() if key in committed_versions}

    def find_successors(self, dropped: Iterable[Value], live: Mapping[str, Value]) -> dict[str, Value]:
        """A constant or a file reference has no version to trace, so any array of its shape succeeds it."""
        versions, shapes = set[Version](), set[tuple[int, ...]]()
        for value in dropped:
            versions.update(value.versions)
            if not value.versions:
                shapes.add(value.expression.shape)
        return {
            key: value
            for key, value in (live.items() if versions or shapes else ())
            if value.expression.shape in shapes
            or any(
                v in versions or not versions.isdisjoint(self._ancestors.get(v, ())) for v in value.versions
            )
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
        self.keys.update(part.values)
        self.unsaveable_keys.difference_update(part.values)
        self.versions.update(part.versions)
        self._confirmed_versions.update(part.versions)
        self.pending_versions = set()
