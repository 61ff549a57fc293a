"""Decides when the objects of installed libraries may hold changes that the next task must not see.

Such changes cannot be found or undone, so the executor is replaced. See journal/reproducible-tasks.md.
"""

from reorder.executor.messages import TaskRequest
from reorder.user_code.code_pickling import CodeManifest


class LibraryState:
    def __init__(self) -> None:
        self._epoch = 0
        self._sequence = -1
        self._code_digest = 0
        """All three are of the youngest launch that has run here and that can change a library."""
        self._has_discarded_changes = False

    def record_task(self, request: TaskRequest, manifest: CodeManifest) -> None:
        if manifest.can_change_libraries and request.sequence >= self._sequence:
            self._epoch, self._sequence = request.epoch, request.sequence
            self._code_digest = manifest.code_digest

    def record_squashes(self, request: TaskRequest) -> None:
        """Call this for every request. A new epoch discards all uncommitted launches."""
        first_discarded = 0 if request.epoch != self._epoch else request.squashed_sequence
        self._has_discarded_changes |= first_discarded is not None and first_discarded <= self._sequence

    def is_stale(self, request: TaskRequest, manifest: CodeManifest) -> bool:
        """Return whether a discarded launch, or a younger one of another function, may have left changes."""
        is_overtaken = request.sequence < self._sequence and manifest.code_digest != self._code_digest
        return self._has_discarded_changes or (is_overtaken and manifest.can_change_libraries)
