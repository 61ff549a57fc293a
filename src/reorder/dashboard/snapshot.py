"""Copies the state that the dashboard shows from the driver's I/O thread, without the session lock."""

import time
from concurrent.futures import Future
from copy import copy
from typing import NamedTuple

from reorder.dashboard.history import EpochEvent, LineProfile, LoopProgress, SessionHistory
from reorder.driver.core.machine import DriverCore
from reorder.driver.entry import Entry
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Origin, Value
from reorder.protocol.cluster import Member

TIMEOUT_SECONDS = 10.0
MAX_SILENT_SECONDS = 1.5


class Snapshot(NamedTuple):
    time: float
    state: str
    members: tuple[Member, ...]
    window_entries: list[Entry]
    """They are not yet in profile."""
    prediction_count: int
    has_fault: bool
    values: dict[str, Value]
    stored_bytes: int
    statistics: dict[str, int]
    profile: LineProfile
    failures: list[tuple[Origin, float]]
    epochs: list[EpochEvent]
    loop: LoopProgress | None = None
    latest_checkpoint: str = ""
    checkpoint_error: str = ""


def take_snapshot(session: Session | None, history: SessionHistory) -> Snapshot:
    """session is None until the client has attached. Raise TimeoutError if the I/O thread does not answer."""
    if session is None:
        profile = history.profile.copy_profile()
        return Snapshot(time.monotonic(), "not attached", (), [], 0, False, {}, 0, {}, profile, [], [])
    return _take_core_snapshot(session, history)._replace(
        latest_checkpoint=session.waiter.latest_checkpoint, checkpoint_error=session.checkpoint_error
    )


def _take_core_snapshot(session: Session, history: SessionHistory) -> Snapshot:
    if session.is_closed:
        return _copy_state(session.core, history)._replace(state="closed")
    result: Future[Snapshot] = Future()

    def set_result() -> None:
        try:
            result.set_result(_copy_state(session.core, history))
        except Exception as error:  # On the I/O thread, it would stop the driver.
            result.set_exception(error)

    session.backend.post_call(set_result)
    return result.result(TIMEOUT_SECONDS)


def _copy_state(core: DriverCore, history: SessionHistory) -> Snapshot:
    window = core.window
    return Snapshot(
        time.monotonic(),
        _describe_state(core),
        window.dispatcher.view.members,
        [copy(entry) for entry in window.get_entries() if entry.origin and entry.records],
        window.prediction_count,
        window.fault is not None,
        dict(core.tables.retired),
        core.tables.stored_bytes,
        dict(core.statistics),
        history.profile.copy_profile(),
        list(history.failures),
        list(history.epochs),
        history.loop,
    )


def _describe_state(core: DriverCore) -> str:
    if core.fatal_error is not None:
        return f"stopped: {core.fatal_error}"
    if core.recovery.seconds_without_quorum > MAX_SILENT_SECONDS:
        return "waiting for the coordinators"
    if not core.window.dispatcher.can_replicate:
        return "waiting for nodes"
    if not core.window.is_empty:
        return "running"
    return "idle" if core.committer.is_idle else "committing"
