"""Decides when the objects of installed libraries may hold changes that the next task must not see.

Such changes cannot be undone, so the executor is replaced. See journal/decisions/reproducible-tasks.md.
"""

from reorder.executor.messages import TaskRequest
from reorder.user_code.classification import CodeManifest
from reorder.user_code.client_settings import decode_settings
from reorder.user_code.installed_code import InstalledCode
from reorder.user_code.package_state import PackageState


class LibraryState:
    def __init__(self) -> None:
        self._epoch, self._stateful_sequence = 0, -1
        """Both are of the youngest launch that has run here and that can change the process."""
        self._sequence = -1
        self._code_digest = 0
        """Both are of the youngest launch that has run here and that can change a library."""
        self.has_discarded_changes = False
        self.installed_code = InstalledCode()
        self.packages = PackageState()
        self._checked_launch: tuple[int, int] | None = None

    def record_task(self, request: TaskRequest, manifest: CodeManifest) -> None:
        if manifest.can_change_process:
            self._epoch, self._stateful_sequence = (
                request.epoch,
                max(self._stateful_sequence, request.sequence),
            )
        if manifest.can_change_libraries and request.sequence >= self._sequence:
            self._sequence, self._code_digest = request.sequence, manifest.code_digest

    def record_squashes(self, request: TaskRequest) -> None:
        """Call this for every request. A new epoch discards all uncommitted launches."""
        first_discarded = 0 if request.epoch != self._epoch else request.squashed_sequence
        self.has_discarded_changes |= (
            first_discarded is not None and first_discarded <= self._stateful_sequence
        )

    def is_stale(self, request: TaskRequest, manifest: CodeManifest, kernel: bytes) -> bool:
        """Return whether another launch may have left changes, or an imported file has changed."""
        is_overtaken = request.sequence < self._sequence and manifest.code_digest != self._code_digest
        if is_overtaken and manifest.can_change_libraries:
            return True
        if manifest.is_stateless:
            return False
        if self.packages.is_stale(kernel):
            return True
        launch, self._checked_launch = self._checked_launch, (request.epoch, request.sequence)
        packages = request.environment.packages
        if launch != self._checked_launch and self.installed_code.has_changed(packages):
            return True
        return self.installed_code.has_other_variables(
            packages, decode_settings(request.environment.settings)
        )
