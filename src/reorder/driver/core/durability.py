"""Which arrays are on disk, and which others must get there before a durable array may be removed."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from reorder.driver.core.lineage import Lineage
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Value
from reorder.primitives.expressions import has_source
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
        self._confirmed_versions: set[Version] = set()
        """On the disk of every holder of this epoch."""
        self.lost_versions: set[Version] = set()
        """Committed versions of which a cut of this epoch has found no copy."""
        self._lost_keys: set[str] = set()
        """Found lost in any epoch. They do not succeed the arrays that have become durable since."""
        self.unsaveable_keys: set[str] = set()
        """Arrays that do not fit on disk, and for which a drop is withheld instead of refused."""
        self.lineage = Lineage()
        self.begin_part(DurablePart([], {key: value for key, value in values.items() if key in self.keys}))
        # The catalog has no lineage, and an earlier client may have died between `x = f(x)` and its drop.
        for key, value in values.items():
            if not (key in self.keys or key.startswith(PUBLISHED_PREFIX) or has_source(value.expression)):
                self.lineage.record_write(key, value, self.keys)

    def forget_holders(self) -> None:
        self._confirmed_versions.clear()
        self.lost_versions.clear()

    def begin_part(self, part: DurablePart) -> None:
        """Launches that retire during the cut can already replace its arrays."""
        self.lineage.root_keys = self.keys.union(part.values)
        for key, value in part.values.items():
            self.lineage.record_write(key, value)

    def record_loss(self, versions: set[Version], committed: Mapping[str, Value]) -> None:
        """An update through the client is not traced, so a lost array succeeds durable ones of its shape."""
        self.lost_versions.update(versions)
        for key, value in committed.items():
            if key.startswith(PUBLISHED_PREFIX) or key in self.keys or key in self._lost_keys:
                continue
            if not versions.isdisjoint(value.versions):
                self._lost_keys.add(key)
                roots = [
                    item for item in self.keys if committed[item].expression.shape == value.expression.shape
                ]
                self.lineage.record_write(key, value, roots)

    def forget_version(self, version: Version) -> None:
        self.lineage.forget_version(version)
        for versions in (self.versions, self._confirmed_versions, self.lost_versions):
            versions.discard(version)

    def is_durable_key(self, key: str) -> bool:
        """Return whether a write to key must be saved, as must each new part of a durable published name."""
        return key in self.keys or key.partition(PART_SEPARATOR)[0] in self.keys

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
        self.lineage.root_keys = set(self.keys)
