"""The names of versions on the nodes."""

from collections.abc import Iterable

from msgspec.structs import force_setattr

from reorder.protocol.identifiers import ID_BITS_PER_EPOCH, Epoch, VersionId, VersionSerial
from reorder.protocol.version import NO_VERSION_ID, Placement, Version


class VersionTable:
    """The versions that exist on the nodes. Nothing else assigns or clears the id of a Version."""

    def __init__(self) -> None:
        self._by_serial: dict[int, Version] = {}
        self._freed: list[tuple[VersionId, Placement]] = []
        self.freed_bytes = 0
        """Of what take_freed would return."""
        self._last_id = 0

    def begin_epoch(self, epoch: Epoch) -> None:
        """Ids start from the epoch, so that no other epoch or driver repeats them."""
        self._last_id = epoch << ID_BITS_PER_EPOCH
        # The nodes discard every version of an earlier epoch that neither the catalog nor KeepBlocks names.
        self.take_freed()

    def add_committed(self, versions: Iterable[Version]) -> None:
        self._by_serial.update((version.serial, version) for version in versions)

    def assign_ids(self, versions: Iterable[Version]) -> None:
        for version in versions:
            if version.id:
                raise RuntimeError(f"the version with serial={version.serial} already has id={version.id}")
            self._set_id(version, self.allocate_id())

    def allocate_id(self) -> VersionId:
        self._last_id += 1
        return VersionId(self._last_id)

    def transfer_ids(self, sources: Iterable[Version], targets: Iterable[Version]) -> None:
        """Let each target name the blocks of its source, as when a launch adopts its prediction."""
        for source, target in zip(sources, targets, strict=True):
            self._set_id(target, source.id)
            if self._by_serial.get(source.serial) is source:
                del self._by_serial[source.serial]
            force_setattr(source, "id", NO_VERSION_ID)

    def _set_id(self, version: Version, version_id: VersionId) -> None:
        force_setattr(version, "id", version_id)
        self._by_serial[version.serial] = version

    def free_version(self, version: Version) -> None:
        if self._by_serial.get(version.serial) is version:
            del self._by_serial[version.serial]
        if version.id:
            self._freed.append((version.id, version.placement))
            self.freed_bytes += version.nbytes
            force_setattr(version, "id", NO_VERSION_ID)

    def find_version(self, serial: VersionSerial) -> Version | None:
        return self._by_serial.get(serial)

    def take_freed(self) -> list[tuple[VersionId, Placement]]:
        """Return what the nodes have yet to be told to discard."""
        freed, self._freed, self.freed_bytes = self._freed, [], 0
        return freed
