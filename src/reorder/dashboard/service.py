"""The dashboard of one client. It works only while a browser or write_report asks for a summary."""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path

from reorder.dashboard.history import SessionHistory
from reorder.dashboard.page import render_page
from reorder.dashboard.server import DashboardServer
from reorder.dashboard.snapshot import Snapshot, take_snapshot
from reorder.dashboard.status import StatusSource
from reorder.dashboard.summary import Row, build_summary, summarize_variables
from reorder.dashboard.variables import find_variable_names
from reorder.deploy.batch.state import read_job_table
from reorder.driver.frontend.session import Session
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import ConnectionInfo

CACHE_SECONDS = 0.4
"""The pages that ask within this time get the same summary."""
MAX_CPU_FRACTION = 0.01
"""Of one core. The list of variables takes time in proportion to the arrays, and is cached accordingly."""
LIVE_STATUS_TIMEOUT, REPORT_STATUS_TIMEOUT = 0.3, 3.0


class Dashboard:
    def __init__(
        self,
        find_session: Callable[[], Session | None],
        history: SessionHistory,
        connection: ConnectionInfo,
        connection_file: Path,
        address: str | None,
    ) -> None:
        """find_session returns None until the client has attached. address is that of the server."""
        self._find_session, self._address = find_session, address
        self._history = history
        self._status = StatusSource(connection)
        self._connection_file = connection_file
        self._server: DashboardServer | None = None
        self._cache_lock = threading.Lock()
        self._cached_summary, self._cache_deadline = b"", 0.0
        self._variables: Row = {}
        self._variables_deadline = 0.0

    def get_link(self) -> str:
        """The first call starts the server."""
        if session := self._find_session():
            session.check_open()
        if self._server is None:
            self._server = DashboardServer(self._address, self._encode_summary)
        return self._server.format_link()

    def write_report(self, path: Path) -> None:
        if (session := self._find_session()) and not session.is_closed:
            session.check_open()  # It raises in a fork, which has no I/O thread.
        snapshot, status = self._collect_state(REPORT_STATUS_TIMEOUT)
        variables = summarize_variables(snapshot.values, find_variable_names())
        path.write_text(render_page(self._build_summary(snapshot, status, variables)), "utf-8")

    def close(self) -> None:
        if self._server is not None:
            self._server.close()

    def _encode_summary(self) -> bytes:
        with self._cache_lock:
            if time.monotonic() >= self._cache_deadline:
                snapshot, status = self._collect_state(LIVE_STATUS_TIMEOUT)
                if snapshot.time >= self._variables_deadline:
                    start = time.thread_time()
                    self._variables = summarize_variables(snapshot.values, find_variable_names())
                    self._variables_deadline = snapshot.time + (time.thread_time() - start) / MAX_CPU_FRACTION
                summary = self._build_summary(snapshot, status, self._variables)
                self._cached_summary = json.dumps(summary, separators=(",", ":")).encode()
                self._cache_deadline = time.monotonic() + CACHE_SECONDS
            return self._cached_summary

    def _collect_state(self, status_timeout: float) -> tuple[Snapshot, ClusterStatus | None]:
        session = self._find_session()
        status = self._status.get_status(status_timeout) if session is None or session.is_usable else None
        return take_snapshot(session, self._history), status

    def _build_summary(self, snapshot: Snapshot, status: ClusterStatus | None, variables: Row) -> Row:
        job_table, session = read_job_table(self._connection_file), self._find_session()
        return build_summary(snapshot, status, job_table, list(session.faults) if session else [], variables)
