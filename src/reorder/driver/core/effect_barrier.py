"""Knows whether a task with effects may still run although the program has moved past its launch."""

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.entry import Entry, EntryState
from reorder.protocol.link import CoordinatorLink


class EffectBarrier:
    """Stale tasks have ended once every member has confirmed StopEffects and every former lease has expired.

    Only the replay in a new epoch starts beside the earlier tasks of its launch: the nodes make each of its
    tasks wait for the earlier attempt at the same block.
    """

    def __init__(self, link: CoordinatorLink) -> None:
        self._link = link
        self.is_pending = False
        """Stale tasks may be running."""
        self._entry: Entry | None = None
        """The admitted launch, until it is complete or squashed."""
        self._is_writer = False
        self._is_replayed = self._awaits_replay = False
        self._has_stopped_previous_driver = False
        self._sequence = 0
        self._effect_position = 0
        """Of the admitted launch with side effects, until it has committed or is squashed. Otherwise 0."""

    def is_paused(self, entry: Entry) -> bool:
        """Return whether entry waits for an epoch that the leader has planned."""
        return self._link.are_effects_paused and self._has_new_effects(entry)

    def is_delayed(self, entry: Entry) -> bool:
        """Return whether entry, which runs alone, waits for an epoch or for the leases of former members."""
        return self.is_paused(entry) or not all(map(self._link.have_former_leases_expired, (False, True)))

    def _has_new_effects(self, entry: Entry) -> bool:
        return entry.side_effects and entry.position > self._effect_position

    def admit_entry(self, entry: Entry, dispatcher: Dispatcher) -> bool:
        """Return whether entry, which runs alone, may be dispatched now."""
        if self.is_paused(entry):
            return False
        if not self._has_stopped_previous_driver or (entry is self._entry and not self._awaits_replay):
            self._has_stopped_previous_driver, self._is_writer = True, not entry.side_effects
            self._open_barrier()
            self.advance(dispatcher)
        if self.is_pending or not self._link.have_former_leases_expired(not entry.side_effects):
            return False
        self._entry, self._is_writer = entry, not entry.side_effects
        self._is_replayed, self._awaits_replay = self._awaits_replay, False
        if self._has_new_effects(entry):
            self._set_effect_position(entry.position)
        return True

    def _set_effect_position(self, position: int) -> None:
        self._effect_position = position
        self._link.set_uncommitted_effects(bool(position))

    def handle_commit(self, position: int) -> None:
        if 0 < self._effect_position <= position:
            self._set_effect_position(0)

    def _open_barrier(self) -> None:
        self.is_pending, self._sequence, self._entry, self._awaits_replay = True, 0, None, False

    def handle_squash(self, entry: Entry) -> None:
        if entry is self._entry:
            self._open_barrier()
        if 0 < entry.position <= self._effect_position:  # Every younger entry is squashed too.
            self._set_effect_position(0)

    def handle_epoch(self) -> None:
        self._sequence, self._awaits_replay = 0, self._entry is not None

    def advance(self, dispatcher: Dispatcher) -> None:
        if self._entry is not None and self._entry.state >= EntryState.COMPLETE:
            self._entry = None
            if self._is_replayed:
                self._open_barrier()
        if self.is_pending:
            self._sequence = self._sequence or dispatcher.stop_effects()
            self.is_pending = not (
                dispatcher.tree.barriers.value >= self._sequence
                and self._link.have_former_leases_expired(self._is_writer)
            )
