"""How long the driver keeps waiting and replaying before it reports a ClusterError."""

from reorder.driver.settings import Settings
from reorder.protocol.cluster import Member, View

FORCED_CUT_EPOCHS = 4
"""After more failures than this without a commit, whatever retires is committed at once."""
MAX_EPOCHS_WITHOUT_PROGRESS = 8
"""Work is abandoned once more failures than this have restarted it, over more than recovery_timeout."""
MAX_FUTILE_EPOCHS = 4
"""The same limit for consecutive failures that changed no member, as when neither end of a broken link
can be evicted. Each of these takes a link timeout, and leaves the cause as it was."""
MIN_FUTILE_SECONDS = 30.0
"""A shorter series of such failures may be transient, whatever recovery_timeout is."""
PREDICTION_LIFETIME = 2.0
"""Seconds that predictions are kept while the real driver launches nothing."""
MAX_TICK_SECONDS = 0.5
"""A longer gap between ticks means that this process was paused, which does not count toward a timeout."""


def is_drain_step(previous_view: View, view: View) -> bool:
    """Return whether members have handed over all their shards, or have left after that."""
    previous_members, members = set(previous_view.members), set(view.members)
    if members == previous_members:
        return _find_holders(view) < _find_holders(previous_view)
    return members < previous_members and _find_holders(previous_view) <= members


def _find_holders(view: View) -> set[Member]:
    return {view.members[index] for index in {index for shard in view.shards for index in shard.holders}}


class RecoveryPolicy:
    """Counts failures, and the seconds for which each adverse condition has held without a break."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._epochs_without_progress = self._futile_epochs = 0
        self._futile_seconds = 0.0
        self._last_tick = self._last_contact_time = 0.0
        self.seconds_without_quorum = 0.0
        self._recovery_seconds = self._stall_seconds = self._data_loss_seconds = self._prediction_seconds = (
            0.0
        )

    def handle_epoch(self, has_restarted_work: bool, has_same_members: bool) -> None:
        self._epochs_without_progress += has_restarted_work
        self._futile_epochs = self._futile_epochs + has_restarted_work if has_same_members else 0
        self._data_loss_seconds = 0.0

    def handle_progress(self) -> None:
        """A cut has committed, or a running launch has kept more finished tasks than ever before."""
        # A forced cut may only have saved work that preceded the failures, so it does not restart the count.
        self._epochs_without_progress = FORCED_CUT_EPOCHS if self.forces_cuts else 0
        self._futile_epochs = 0

    def handle_rollback(self) -> None:
        self._epochs_without_progress, self._futile_epochs, self._stall_seconds = 0, 0, 0.0

    def extend_stall_timeout(self) -> None:
        self._stall_seconds = 0.0

    def handle_tick(
        self,
        now: float,
        contact_time: float,
        *,
        has_work: bool = False,
        is_idle: bool = False,
        is_stalled: bool = False,
        is_data_lost: bool = False,
        has_only_predictions: bool = False,
    ) -> None:
        """contact_time is when a coordinator with a majority was last heard.

        is_idle means that all work has run, and nothing waits for its commit. That time is no recovery.
        """
        elapsed, self._last_tick = min(now - self._last_tick, MAX_TICK_SECONDS), now
        has_contact, self._last_contact_time = contact_time != self._last_contact_time, contact_time
        if not has_work:
            self._epochs_without_progress = self._futile_epochs = 0
        self.seconds_without_quorum = 0.0 if has_contact else self.seconds_without_quorum + elapsed
        busy_seconds = 0.0 if is_idle else elapsed
        self._recovery_seconds = self._recovery_seconds + busy_seconds if self._epochs_without_progress else 0
        self._futile_seconds = self._futile_seconds + elapsed if self._futile_epochs else 0.0
        self._stall_seconds = self._stall_seconds + elapsed if is_stalled else 0.0
        self._data_loss_seconds = self._data_loss_seconds + elapsed if is_data_lost else 0.0
        self._prediction_seconds = self._prediction_seconds + elapsed if has_only_predictions else 0.0

    @property
    def forces_cuts(self) -> bool:
        """While failures keep coming, each replay must start further on than the last."""
        return self._epochs_without_progress > FORCED_CUT_EPOCHS

    @property
    def has_too_many_restarts(self) -> bool:
        timeout = self._settings.recovery_timeout
        return (
            self._epochs_without_progress > MAX_EPOCHS_WITHOUT_PROGRESS and self._recovery_seconds > timeout
        ) or (
            self._futile_epochs > MAX_FUTILE_EPOCHS
            and self._futile_seconds > max(timeout, MIN_FUTILE_SECONDS)
        )

    @property
    def is_stalled(self) -> bool:
        return self._stall_seconds > 0

    @property
    def has_stall_timed_out(self) -> bool:
        return self._stall_seconds > self._settings.recovery_timeout

    @property
    def has_data_loss_timed_out(self) -> bool:
        return self._data_loss_seconds >= self._settings.data_loss_timeout

    @property
    def have_predictions_expired(self) -> bool:
        return self._prediction_seconds > PREDICTION_LIFETIME
