"""The one interface between the user's thread and the driver's I/O thread.

Commands go one way, in order. The other way, the user's thread reads the properties below, each of which the
I/O thread replaces in one step, and the is_done and error of its own requests.
"""

import sys
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

from reorder.driver.backend import Backend
from reorder.driver.core.committed_reads import CommittedRead
from reorder.driver.core.durability import Snapshot
from reorder.driver.core.limits import Limits
from reorder.driver.core.machine import DriverCore
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.entry import Entry, EntryState, Failure, Load, StageRecord
from reorder.driver.launch import Origin, Value
from reorder.errors import ClusterError
from reorder.primitives.expressions import Expression, Reads
from reorder.protocol.cluster import View
from reorder.protocol.identifiers import SequenceNumber
from reorder.protocol.messages import InterruptedTile, TaskOutput
from reorder.protocol.version import Version

Result = TypeVar("Result")
CoreCall = Callable[[], None]

WAIT_SLICE_SECONDS = 0.25
ALL_LAUNCHES = range(sys.maxsize)


class Channel:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._core = core = backend.core
        self.settings = core.settings
        self.coordinators = core.coordinators
        self.commands: deque[CoreCall] = core.commands
        """The I/O thread runs these after wake, and otherwise at its next tick."""
        self.released_outputs: deque[tuple[StageRecord, TaskOutput]] = core.observations.released_outputs
        """The text and warnings of observable launches, in program order, for the user's thread to take."""

    # Commands

    def wake(self) -> None:
        self._backend.post_call(self._core.run_commands)

    def post(self, command: CoreCall) -> None:
        self.commands.append(command)
        self.wake()

    def make_submission(self, entry: Entry) -> CoreCall:
        return partial(self._core.submit_entry, entry)

    def make_cancellation(self, entry: Entry) -> CoreCall:
        """Return the command that squashes the youngest entry, which must not have been confirmed."""
        return partial(self._core.cancel_entry, entry)

    def make_acknowledgement(self, failure: Failure) -> CoreCall:
        """Return the command after which entries and requests are accepted again."""
        return partial(self._core.acknowledge_failure, failure)

    def make_request(self, request: SyncRequest) -> CoreCall:
        return partial(self._core.add_request, request)

    def add_request(self, request: SyncRequest) -> None:
        """Start to work toward request. The caller need not wait for it."""
        self.post(self.make_request(request))

    def cancel_request(self, request: SyncRequest) -> None:
        self.post(partial(self._core.cancel_request, request))

    def start_committed_read(self, reads: Reads) -> CommittedRead:
        """Any thread may call this, without the session's lock. The versions of reads must have committed."""
        self.post(partial(self._core.committed_reads.requests.append, request := CommittedRead(reads)))
        return request

    def fetch_committed_values(self) -> Future[tuple[int, dict[str, Value]]]:
        """Return the last cut's number and values. Any thread may call this, without the session's lock."""
        state = Future[tuple[int, dict[str, Value]]]()
        self.post(lambda: state.set_result((self._core.tables.cut_number, dict(self._core.tables.committed))))
        return state

    def add_refill_sources(self, url: str, copies: list[tuple[Expression, Expression]]) -> None:
        """See Refiller.add_checkpoint."""
        self.post(partial(self._core.refiller.add_checkpoint, url, copies))

    def get_refill_timeout_note(self) -> str:
        return self._core.refiller.timeout_note

    def cancel_refill(self) -> None:
        self.post(self._core.refiller.cancel)

    def cancel_launches(
        self, cause: ClusterError | None = None, launch_indices: range = ALL_LAUNCHES
    ) -> None:
        """Make the oldest unfinished one of launch_indices fail with cause or LaunchCancelledError."""
        if cause is None:
            self.cancel_refill()
        self.post(partial(self._core.cancel_launches, cause, launch_indices))

    def withdraw_cancellation(self) -> None:
        self.post(self._core.withdraw_cancellation)

    def set_lacks_capacity(self, lacks_capacity: bool) -> None:
        """While it is true, the leader returns the shards of unhealthy members."""
        self.post(partial(setattr, self._core.link, "lacks_capacity", lacks_capacity))

    def extend_stall_timeout(self) -> None:
        """Count recovery_timeout from now, because the missing nodes are on their way."""
        self.post(self._core.recovery.extend_stall_timeout)

    def abandon_stalled_work(self, reason: str) -> None:
        """If work waits for nodes, fail it with NodeLostError(reason) before recovery_timeout."""
        self.post(partial(self._core.abandon_stalled_work, reason))

    def stop(self, error: ClusterError) -> None:
        """End every present and future wait with error."""
        self._core.fatal_error = error

    def check_running(self) -> None:
        if self.fatal_error is not None:
            raise ClusterError(*self.fatal_error.args) from self.fatal_error.__cause__

    def wait_for_stale_effects(self) -> None:
        """Return once the commands so far have run, and the tasks with effects that they squashed have ended.

        Without a quorum no member confirms that or is evicted, but every lease expires.
        """
        self._wait_while_connected(lambda: not self.has_stale_effects)

    def wait_for_commit_or_failure(self, entry: Entry) -> None:
        """Return once entry can no longer be replayed. An error stays pending for the next sync point."""
        request = SyncRequest(SyncLevel.LAUNCHES_COMMITTED)
        try:
            self.add_request(request)
            self._wait_while_connected(
                lambda: entry.state == EntryState.COMMITTED or request.is_done or self.failure is not None
            )
        finally:
            self.cancel_request(request)

    def _wait_while_connected(self, predicate: Callable[[], bool]) -> None:
        timeout = self.settings.recovery_timeout
        while not self._backend.wait_until(predicate, WAIT_SLICE_SECONDS):
            if self.fatal_error is not None or self.seconds_without_quorum > timeout:
                return

    def inspect_core(self, function: Callable[[DriverCore], Result]) -> Result:
        """Return function(core), called on the I/O thread so that the state cannot change meanwhile."""
        results: list[Result] = []
        self.post(lambda: results.append(function(self._core)))
        while not self._backend.wait_until(lambda: True, WAIT_SLICE_SECONDS):
            pass
        return results[0]

    # State

    @property
    def is_attached(self) -> bool:
        return self._core.is_attached

    @property
    def view(self) -> View | None:
        return self._core.view

    @property
    def history_id(self) -> str | None:
        return self._core.link.history_id

    @property
    def limits(self) -> Limits:
        return self._core.limits

    @property
    def stored_bytes(self) -> int:
        """One copy of every version of the retired and the committed state."""
        return self._core.tables.stored_bytes

    @property
    def spare_bytes(self) -> int:
        """Up to which large launches may overlap."""
        return self._core.get_spare_bytes()

    @property
    def retired_load(self) -> Load:
        return self._core.retired_load

    @property
    def failure(self) -> Failure | None:
        return self._core.failure

    @property
    def fatal_error(self) -> ClusterError | None:
        return self._core.fatal_error

    @property
    def waiting_storage_bytes(self) -> int:
        return self._core.link.waiting_storage_bytes

    @property
    def seconds_without_quorum(self) -> float:
        return self._core.recovery.seconds_without_quorum

    @property
    def has_stale_effects(self) -> bool:
        """Whether a task with effects of a squashed launch may still be running."""
        return self._core.effect_barrier.is_pending and self._core.fatal_error is None

    @property
    def has_predictions(self) -> bool:
        return self._core.window.prediction_count > 0

    @property
    def has_uncommitted_launches(self) -> bool:
        """As of the commands that have run."""
        return self._core.has_uncommitted_launches

    def get_interrupted_tile(self, sequence: SequenceNumber) -> InterruptedTile | None:
        """Return the longest-running tile that nodes have reported since the dispatch was squashed."""
        tile = self._core.window.dispatcher.tree.interrupted_tile
        return tile if tile is not None and tile.key[0] == sequence else None

    def admit_replacement(self, origin: Origin, inputs: set[Version], nbytes: int) -> bool:
        """Return whether the launch of origin, with results of nbytes, may replace its inputs."""
        return self.inspect_core(
            lambda core: core.replacement.admit_launch(origin, inputs, nbytes, core.limits)
        )

    def get_statistics(self) -> dict[str, int]:
        return {**self._core.statistics, "bytes_cached": self._core.cached_versions.count_bytes()}

    def get_committed_values(self) -> dict[str, Value]:
        """Return the arrays that earlier drivers left, by key. Call this before the first submission."""
        return dict(self._core.tables.committed)

    @property
    def snapshot(self) -> Snapshot:
        """The user's thread may read its flags, inherited_names and superseded, and may set is_active."""
        return self._core.tables.snapshot
