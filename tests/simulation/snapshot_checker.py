"""Checks on a copy of the catalog that each cut either advances the durable snapshot or leaves it whole."""

from msgspec.structs import replace

from reorder.driver.core.descriptions import PAYLOAD_KEY_PREFIX, DescriptionTable
from reorder.driver.core.durability import SNAPSHOT_PREFIX
from tests.simulation import driver_adapter
from tests.simulation.block_stores import Violation


def get_snapshot(catalog):
    """Return the descriptions of the snapshot by the key that their arrays had."""
    return {
        key.removeprefix(SNAPSHOT_PREFIX): binding.value
        for key, binding in catalog.bindings.items()
        if binding.is_durable
    }


class SnapshotChecker:
    def __init__(self, core):
        self.covers_all_arrays = False
        """A durable sync of this driver has returned."""
        self._core = core
        self._view = self._catalog = None

    def check_cut(self, cut):
        """Within an epoch, a cut is proposed only after the previous one has committed."""
        if (view := driver_adapter.get_view(self._core)) is not self._view:
            self._view, self._catalog = view, view.catalog
        old = self._catalog
        new = self._catalog = replace(
            old,
            versions=dict(old.versions),
            durable_versions=set(old.durable_versions),
            bindings=dict(old.bindings),
        )
        new.apply_cut(replace(cut, added_versions=[replace(item) for item in cut.added_versions]))
        keys = [key for key in new.bindings if not key.startswith(PAYLOAD_KEY_PREFIX)]
        values = DescriptionTable().decode_catalog(new)
        for key in keys:
            if key not in values:
                raise Violation(f"cut {cut.number} frees a version of {key}")
            version_ids = {version.id for version in values[key].versions}
            if new.bindings[key].is_durable and not version_ids <= new.durable_versions:
                raise Violation(f"cut {cut.number} marks {key} as durable without its versions")
        if get_snapshot(new) != get_snapshot(old):
            if any(key.startswith(SNAPSHOT_PREFIX) for key in keys):
                raise Violation(f"cut {cut.number} mixes two snapshots in keys={keys}")
            if self.covers_all_arrays and not all(new.bindings[key].is_durable for key in keys):
                raise Violation(f"cut {cut.number} advances the snapshot to only some of keys={keys}")
