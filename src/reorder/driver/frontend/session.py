"""What the array layer and the client call: launches, reads, sync points and named arrays."""

from collections.abc import Callable
from math import prod
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from reorder.driver.backend import Backend
from reorder.driver.core.machine import DriverCore
from reorder.driver.core.reads import ReadRequest
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.frontend.batch import make_drop_record
from reorder.driver.frontend.faults import Fault, get_fault, label_registers
from reorder.driver.frontend.front_end import WAIT_SLICE_SECONDS, FrontEnd
from reorder.driver.frontend.registers import PUBLISHED_PREFIX
from reorder.driver.launch import Launch, Register, Value
from reorder.errors import ClusterError, LaunchCancelledError
from reorder.primitives.expressions import Expression, Reads, collect_reads, evaluate_region, get_versions
from reorder.protocol.grid import Grid, Region, make_full_region, make_regular_chunks

Result = TypeVar("Result")

STATISTIC_NAMES = (
    "tasks_committed",
    "launches_dispatched",
    "launches_retired",
    "launches_committed",
    "launches_squashed",
    "runahead_hits",
    "runahead_mispredictions",
    "predictions_squashed",
    "window_peak_launches",
    "window_peak_tasks",
    "window_peak_bytes",
    "effect_reissues",
    "read_reissues",
    "recoveries",
)
RUNAHEAD_OFF_STATISTICS = {
    "runahead_state": "off",
    "runahead_forks": 0,
    "runahead_fork_seconds": 0.0,
    "runahead_stops": {},
    "runahead_last_stop": None,
}


class Session(FrontEnd):
    def __init__(self, backend: Backend, wrap_register: Callable[[Register], Any]) -> None:
        super().__init__(backend, wrap_register)
        self.max_gather_bytes = self.settings.max_gather_bytes
        self._durable_keys = set(self.core.tables.durable_keys)
        self._bytes_gathered = 0

    def begin_launch(
        self, operation: str, *, fallible: bool = False, side_effects: bool = False, wait: bool = False
    ) -> Launch:
        """Return a context manager that describes one launch. See Launch for the flags."""
        return Launch(self, operation, fallible, side_effects, wait)

    def sync(self, durable: bool = False) -> None:
        with self.lock:
            self.check_open()
            self.enter_sync_point()
            self.commit_launches(durable)
            if durable:
                self._durable_keys = {register.key for register in self.get_registers()}

    def cancel(self) -> Fault | None:
        self.check_open()
        with self.lock:
            self.enter_sync_point()
            self.flush_batch()
            self.channel.cancel_launches()
            try:
                self.wait_for_request(SyncRequest(SyncLevel.OBSERVABLE))
            except LaunchCancelledError as error:
                return get_fault(error)
            return None

    def get_registers(self) -> list[Register]:
        return self.registers.get_registers()

    def read(self, expression: Expression, tiles: Grid | None = None) -> NDArray[Any]:
        """Return the committed value of expression as a new array. This is a sync point."""
        region = make_full_region(expression.shape)
        reads: Reads = []
        collect_reads(expression, region, reads)
        nbytes = prod(expression.shape) * expression.dtype.itemsize
        if sum(version.get_region_nbytes(part) for version, part in reads) <= 4 * nbytes + (1 << 20):
            return self.read_region(expression, region)
        # A sparse selection is cheaper to compact on the nodes than to transfer with its gaps.
        with self.lock:
            with self.begin_launch("read") as launch:
                tiles = tiles or tuple(
                    make_regular_chunks(length, max(1, length // 8)) for length in expression.shape
                )
                register = launch.create_register(launch.evaluate(expression, tiles), tiles)
            return self.read_region(register.get_value().expression, region)

    def read_region(self, expression: Expression, region: Region) -> NDArray[Any]:
        with self.lock:
            self.check_open()
            self.enter_sync_point()
            self.check_versions(get_versions(expression))
            reads: Reads = []
            collect_reads(expression, region, reads)
            request = ReadRequest(reads)
            self.wait_for_request(request)
        values = evaluate_region(expression, region, request.reader)
        self._bytes_gathered += values.nbytes
        is_private = values.flags.owndata and values.flags.writeable and bool(reads)
        return values if is_private else np.array(values, order="C")

    def publish(self, name: str, expression: Expression, tiles: Grid) -> None:
        """Commit a snapshot of expression under name."""
        key = PUBLISHED_PREFIX + name
        with self.lock:
            register = self.registers.published.setdefault(key, Register(self, key, None))
            with self.begin_launch("publish") as launch:
                launch.writes.append((register, Value(expression, tiles, launch.origin)))
            self.sync()

    def unpublish(self, name: str) -> None:
        with self.lock:
            self.get_published_value(name)
            # The drop does not wait for the register to die, because a traceback may still refer to it.
            key = PUBLISHED_PREFIX + name
            self._batch.append(make_drop_record(key))
            self.registers.forget_register(key)
            del self.registers.published[key]
            self.sync()

    def get_published_names(self) -> list[str]:
        published = self.registers.published
        return sorted(
            key.removeprefix(PUBLISHED_PREFIX) for key, item in published.items() if item.value is not None
        )

    def get_published_value(self, name: str) -> Value:
        register = self.registers.published.get(PUBLISHED_PREFIX + name)
        if register is None or register.value is None:
            raise KeyError(
                f"no array is published as name={name!r}; published names: {self.get_published_names()}"
            )
        return register.value

    def recover_arrays(self) -> dict[str, Any]:
        with self.lock:
            self.check_open()
            arrays = label_registers(list(self.registers.orphans.values()), self.wrap_register)
            self.registers.orphans.clear()
            return arrays

    def inspect_core(self, function: Callable[[DriverCore], Result]) -> Result:
        """Return function(core), called on the I/O thread so that the state cannot change meanwhile."""
        with self.lock:
            if self.is_closed:
                return function(self.core)
            results: list[Result] = []
            self.backend.post_call(lambda: results.append(function(self.core)))
            while not self.backend.wait_until(lambda: True, WAIT_SLICE_SECONDS):
                pass
            return results[0]

    def get_statistics(self) -> dict[str, Any]:
        core = self.core
        return {
            **{name: core.statistics[name] for name in STATISTIC_NAMES},
            "bytes_replicated": core.statistics["bytes_replicated"],
            "bytes_stored": core.tables.stored_bytes,
            "bytes_gathered": self._bytes_gathered,
            "cuts_committed": core.statistics["cuts_committed"],
            "node_count": len(core.view.members) if core.view else 0,
            **(self.runahead.get_statistics() if self.runahead else RUNAHEAD_OFF_STATISTICS),
        }

    def close(self) -> None:
        """Sync, then free the arrays that are neither published, orphaned nor confirmed as durable."""
        with self.lock:
            if self.is_closed:
                return
            self.stop_runahead("client closed")
            is_reachable = self.core.fatal_error is None and self.channel.seconds_without_quorum < 2.0
            has_pending_launches = self.has_uncommitted_launches()
            try:
                if is_reachable or has_pending_launches:
                    self.commit_launches(include_drops=False)
            except (ClusterError, KeyboardInterrupt):
                is_reachable = False
                raise
            finally:
                self._release_arrays(is_reachable)

    def _release_arrays(self, is_reachable: bool) -> None:
        kept_keys = {*self._durable_keys, *self.registers.published, *self.registers.orphans}
        registers = self.get_registers()
        try:
            if is_reachable:
                self._batch += [make_drop_record(item.key) for item in registers if item.key not in kept_keys]
                self.commit_launches()
        finally:
            self.is_closed = True
            for register in registers:
                register.value, register.discard_reason = None, "its client is closed"
            if self in _open_sessions:
                _open_sessions.remove(self)
            self.backend.close()


_open_sessions: list[Session] = []


def activate_session(session: Session) -> None:
    """Make session the one that new arrays belong to, until it closes."""
    _open_sessions.append(session)


def notify_shutdown(coordinators: list[str]) -> None:
    """Spare the sessions of a cluster that this process has stopped the wait for its coordinators."""
    for session in _open_sessions:
        if session.core.coordinators == coordinators:
            session.core.fatal_error = ClusterError("the cluster has been shut down")


def get_session() -> Session:
    if not _open_sessions:
        raise ClusterError("no client is connected; call reorder.connect() first")
    return _open_sessions[-1]
