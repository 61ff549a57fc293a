"""The leader's decision on which driver is attached."""

from collections.abc import Mapping

from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.record import Record
from reorder.coordinator.session import CONFLICT_TIMEOUT, SUSPECT_TIMEOUT, PeerSession, find_software_mismatch
from reorder.errors import SHUTDOWN_MESSAGE
from reorder.protocol.coordination import (
    FINAL_DRIVER_PREFIX,
    HEARTBEAT_INTERVAL,
    STANDBY_DRIVER_PREFIX,
    DriverHeartbeat,
)


class DriverSlot:
    def __init__(
        self, record: Record, settings: ClusterSettings, sessions: Mapping[str, PeerSession], now: float
    ) -> None:
        self._record = record
        self._settings = settings
        self._sessions = sessions
        self.planned_driver = record.driver
        """Differs from the record's driver while an epoch is being recorded."""
        self.waiting_drivers: dict[str, None] = {}
        self._heartbeat_time = now
        self._loss_cause: str | None = None

    @property
    def needs_epoch(self) -> bool:
        return self._loss_cause is not None or (bool(self.waiting_drivers) and self.planned_driver is None)

    @property
    def is_lost(self) -> bool:
        return self._loss_cause is not None

    def get_responsive_driver(self, now: float) -> str | None:
        return self._record.driver if now - self._heartbeat_time <= SUSPECT_TIMEOUT else None

    def get_driver_process(self) -> str | None:
        session = self._sessions.get(self._record.driver or "")
        return (
            session.heartbeat.identity.process
            if session and type(session.heartbeat) is DriverHeartbeat
            else None
        )

    def mark_lost(self, peer: str | None, cause: str) -> None:
        if peer is not None and peer == self.planned_driver:
            self._loss_cause = cause

    def handle_epoch(self, now: float) -> None:
        if self._record.driver in self.waiting_drivers:
            del self.waiting_drivers[self._record.driver]
            self._heartbeat_time = now

    def substitute_heartbeat(self, peer: str, now: float) -> bool:
        """Count peer as heard, and return True, if it is the driver and its heartbeat is overdue."""
        is_overdue = peer == self._record.driver and now - self._heartbeat_time > HEARTBEAT_INTERVAL
        if is_overdue:
            self._heartbeat_time = now
        return is_overdue

    def handle_heartbeat(self, peer: str, heartbeat: DriverHeartbeat, now: float) -> str | None:
        """Return the reason if the driver is rejected."""
        record = self._record
        if peer == record.driver:
            self._heartbeat_time = now
            return None
        if heartbeat.epoch > record.epoch:
            return None  # This leader has been deposed.
        if self._is_displaced(peer):
            if (record.last_driver or "").startswith(FINAL_DRIVER_PREFIX):
                return SHUTDOWN_MESSAGE
            return f"driver {peer} was detached, and driver {record.last_driver} has attached since"
        # After an upgrade, the record lists the members of the previous run, which have no session.
        members = [member for member in record.members.values() if member.address in self._sessions]
        software_owners = {member.software: f"node {member.node_id}" for member in members}
        for software, owner in (software_owners or {self._settings.software: "the cluster"}).items():
            if mismatch := find_software_mismatch(heartbeat.identity.software, software):
                return f"this client runs {mismatch[0]}, but {owner} runs {mismatch[1]}"
        incumbent = self._sessions.get(record.driver or "")
        is_standby_attached = (record.driver or "").startswith(STANDBY_DRIVER_PREFIX)
        if peer.startswith(FINAL_DRIVER_PREFIX) and not is_standby_attached:
            self.mark_lost(record.driver, "the cluster is shutting down")
        elif incumbent and incumbent.has_responded_after(self._sessions[peer].start_time + CONFLICT_TIMEOUT):
            return (
                "the cluster serves one client at a time; first close the attached driver "
                f"{record.driver} in {self.get_driver_process()}"
            )
        self.waiting_drivers[peer] = None
        return None

    def check_timeout(self, now: float) -> None:
        driver, heartbeat_age = self._record.driver, now - self._heartbeat_time
        if heartbeat_age > self._settings.driver_timeout:
            self.mark_lost(driver, f"silent for driver_timeout={self._settings.driver_timeout} s")
        elif self.waiting_drivers and driver not in self._sessions and heartbeat_age > SUSPECT_TIMEOUT:
            self.mark_lost(driver, "not connected to the new leader")

    def plan_driver(self) -> list[str]:
        """Set planned_driver for the next epoch, and describe each change."""
        changes = []
        if self._loss_cause is not None:
            changes.append(f"detached driver {self.planned_driver} ({self._loss_cause})")
            self.planned_driver = self._loss_cause = None
        for name in list(self.waiting_drivers):
            if self._is_displaced(name):
                del self.waiting_drivers[name]  # Its next heartbeat is rejected.
            elif self.planned_driver is None:
                self.planned_driver = name
                changes.append(f"attached driver {name}")
        return changes

    def _is_displaced(self, peer: str) -> bool:
        return self._sessions[peer].heartbeat.epoch > 0 and peer != self._record.last_driver
