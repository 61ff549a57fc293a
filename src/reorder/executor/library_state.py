"""Decides when the objects of installed libraries may hold changes that the next task must not see.

Such changes cannot be undone, so the executor is replaced. See journal/reproducible-tasks.md.
"""

from reorder.executor.messages import TaskRequest
from reorder.user_code.classification import CodeManifest
from reorder.user_code.installed_code import InstalledCode
from reorder.user_code.library_variables import LibraryVariables


class LibraryState:
    def __init__(self) -> None:
        self._epoch = 0
        self._sequence = -1
        self._code_digest = 0
        """All three are of the youngest launch that has run here and that can change a library."""
        self._has_discarded_changes = False
        self.installed_code = InstalledCode()
        self.variables = LibraryVariables()
        self._checked_launch: tuple[int, int] | None = None
        self._watched_kernel = b""
        """The pickle of the function whose changes self.variables would show."""

    def record_task(self, request: TaskRequest, manifest: CodeManifest, kernel: bytes) -> None:
        if manifest.can_change_libraries:
            self._watched_kernel = kernel
            self.variables.watch_modules(manifest.library_modules)
        if manifest.can_change_libraries and request.sequence >= self._sequence:
            self._epoch, self._sequence = request.epoch, request.sequence
            self._code_digest = manifest.code_digest

    def record_squashes(self, request: TaskRequest) -> None:
        """Call this for every request. A new epoch discards all uncommitted launches."""
        first_discarded = 0 if request.epoch != self._epoch else request.squashed_sequence
        self._has_discarded_changes |= first_discarded is not None and first_discarded <= self._sequence

    def is_stale(self, request: TaskRequest, manifest: CodeManifest, kernel: bytes) -> bool:
        """Return whether another launch may have left changes, or an imported file has changed."""
        is_overtaken = request.sequence < self._sequence and manifest.code_digest != self._code_digest
        if self._has_discarded_changes or (is_overtaken and manifest.can_change_libraries):
            return True
        if manifest.is_stateless:
            return False
        # The same function with the same arguments would make the same changes again.
        if self._watched_kernel and kernel != self._watched_kernel:
            if self.variables.has_changed():
                return True
            self._watched_kernel = b""
            self.variables.forget_modules()
        launch, self._checked_launch = self._checked_launch, (request.epoch, request.sequence)
        return launch != self._checked_launch and self.installed_code.has_changed()
