"""Lets x = f(x) run in the storage that is reserved for a backup of x, instead of committing x first.

After a commit, a loop has a dead committed version, its input and its result. If these exceed the capacity,
only a cut frees the first. That cut copies an input which is about to die, so every step would be copied.
An uncommitted version has no backup yet, so the three fit without a cut. Such a launch retires only together
with the drop of its input, so the retired state can always commit. Without that drop it is undone, and runs
again after the cut. See journal/decisions/replacing-launches.md.
"""

from collections.abc import Sequence
from itertools import takewhile

from reorder.driver.core import cut_policy
from reorder.driver.core.commit import Committer
from reorder.driver.core.limits import Limits
from reorder.driver.core.requests import SyncRequest
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, EntryState
from reorder.driver.launch import Origin
from reorder.protocol.identifiers import LaunchPosition
from reorder.protocol.version import Version

DROP_TIMEOUT_SECONDS = 1.0
"""From the completion of a launch. An idle front end sends its drops every MAX_BATCH_SECONDS."""
MAX_CALL_SITES = 4096


class InputReplacement:
    """An entry with replaces_input is dispatched only as the oldest, and never runs beside a cut."""

    def __init__(self, window: Window, tables: RenameTables, committer: Committer) -> None:
        self._window = window
        self._tables = tables
        self._committer = committer
        self._call_sites: dict[tuple[str, str, int], bool] = {}
        """True if a launch has replaced its input there, and False for good once one has failed to."""
        self._last_entry: Entry | None = None
        """The latest retired launch, if it is large and only drops have retired after it."""
        self._admitted_origin: Origin | None = None
        self.drop_position = LaunchPosition(0)
        """No cut may begin before the entries up to this position have retired."""

    def retire_entry(self, entry: Entry) -> None:
        """Call this after the tables have retired entry."""
        if entry.replaces_input:
            self.drop_position = max([item.position for item in (entry, *self._list_drops(0))])
        if entry.records:
            is_large = entry.load.nbytes >= cut_policy.MIN_LARGE_CUT_BYTES
            # A launch that commits or shows its output does so before its call returns.
            self._last_entry = entry if is_large and entry.is_reproducible and not entry.outputs else None
        if (launch := self._last_entry) is not None and launch.origin is not None:
            inputs = {version for record in launch.records for version in record.inputs}
            inputs.difference_update(launch.get_output_versions())
            if 2 * sum(item.nbytes for item in inputs if not self._tables.is_live(item)) > launch.load.nbytes:
                if len(self._call_sites) >= MAX_CALL_SITES:
                    self._call_sites.clear()
                self._call_sites.setdefault(launch.origin.call_site, True)

    def admit_launch(self, origin: Origin, inputs: set[Version], nbytes: int, limits: Limits) -> bool:
        """Return whether the next launch, with results of nbytes, fits if it replaces inputs.

        It also has to fit after a cut, in case it does not replace them.
        """
        tables, committer = self._tables, self._committer
        excess_bytes = tables.stored_bytes + nbytes - limits.capacity_bytes
        resident_bytes = limits.count_resident_bytes(tables.stored_bytes, tables.new_bytes)
        is_admitted = (
            self._call_sites.get(origin.call_site, False)
            and self._window.is_empty
            and committer.is_idle
            and not (committer.has_early_copies or tables.snapshot.is_active or tables.snapshot.superseded)
            and excess_bytes <= min(tables.count_dead_bytes(), tables.count_uncommitted_bytes(inputs))
            and resident_bytes + nbytes <= limits.replica_count * limits.capacity_bytes
        )
        self._admitted_origin = origin if is_admitted else None
        return is_admitted

    def submit_entry(self, entry: Entry) -> None:
        entry.replaces_input = entry.origin is not None and entry.origin is self._admitted_origin

    def admit_dispatch(self, entry: Entry) -> bool:
        if entry.awaits_cut:
            return self._committer.get_oldest_entry() is None
        return not entry.replaces_input or (
            self._committer.is_idle and self._window.get_oldest_entry() is entry
        )

    def _list_drops(self, start: int = 1) -> list[Entry]:
        """Return the entries of the window from index start up to the next launch."""
        return list(takewhile(lambda entry: entry.origin is None, self._window.get_entries()[start:]))

    def _is_input_dropped(self, entry: Entry, limits: Limits) -> bool:
        writes = {key: value for item in (entry, *self._list_drops()) for key, value in item.writes.items()}
        stored_bytes = self._tables.stored_bytes - self._tables.count_freed_bytes(writes)
        return stored_bytes + entry.load.nbytes <= limits.capacity_bytes

    def admit_retirement(self, entry: Entry, limits: Limits) -> bool:
        """Return whether the oldest entry, which is complete, may retire now."""
        return not entry.replaces_input or (
            self._is_input_dropped(entry, limits)
            and all(item.state == EntryState.COMPLETE for item in self._list_drops())
        )

    def undo_unreplaced_input(self, limits: Limits, requests: Sequence[SyncRequest], now: float) -> None:
        """Undo the oldest entry if its call has returned, and the program has continued without the drop."""
        entry = self._window.complete[0] if self._window.complete else None
        if entry is None or not (entry.replaces_input and entry.is_confirmed):
            return
        if not self._is_input_dropped(entry, limits) and (
            len(self._window.get_entries()) > 1 + len(self._list_drops())
            or any(request.position >= entry.position for request in requests)
            or now - entry.complete_time > DROP_TIMEOUT_SECONDS
        ):
            self.reject_guess(entry)

    def reject_guess(self, entry: Entry) -> None:
        """Undo the oldest entry, and let no later launch of its line replace its input."""
        assert entry.origin is not None
        self._call_sites[entry.origin.call_site] = False
        self.undo_dispatch()

    def undo_dispatch(self) -> None:
        """If the oldest entry replaces its input and is on the nodes, make it wait for a cut."""
        entry = self._window.get_oldest_entry()
        if entry is None or not entry.replaces_input or not entry.sequence:
            return
        entry.replaces_input, entry.awaits_cut = False, True
        self._window.requeue_entries()
        self._window.dispatcher.send_frees(self._tables.versions.take_freed())
