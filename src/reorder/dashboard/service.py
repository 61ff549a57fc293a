"""The dashboard of one client. It works only while a browser or write_report asks for a summary."""

import json
import threading
import time
from pathlib import Path

from reorder.dashboard.history import SessionHistory
from reorder.dashboard.page import render_page
from reorder.dashboard.server import DashboardServer
from reorder.dashboard.snapshot import take_snapshot
from reorder.dashboard.status import StatusSource
from reorder.dashboard.summary import Row, build_summary
from reorder.dashboard.variables import find_variable_names
from reorder.deploy.batch.state import read_job_table
from reorder.driver.frontend.session import Session
from reorder.transport.credentials import ConnectionInfo

CACHE_SECONDS = 0.4
"""The pages that ask within this time get the same summary."""
MAX_CPU_FRACTION = 0.05
"""Of one core. A summary that is slower to build, as with 100,000 arrays, is cached for longer."""
LIVE_STATUS_TIMEOUT, REPORT_STATUS_TIMEOUT = 0.3, 3.0


class Dashboard:
    def __init__(
        self, session: Session, history: SessionHistory, connection: ConnectionInfo, connection_file: Path
    ) -> None:
        self._session = session
        self._history = history
        self._status = StatusSource(connection)
        self._connection_file = connection_file
        self._server: DashboardServer | None = None
        self._cache_lock = threading.Lock()
        self._cached_summary, self._cache_deadline = b"", 0.0

    def get_link(self) -> str:
        """The first call starts the server."""
        self._session.check_open()
        if self._server is None:
            self._server = DashboardServer(self._session.settings.dashboard_address, self._encode_summary)
        return self._server.format_link()

    def write_report(self, path: Path) -> None:
        if not self._session.is_closed:
            self._session.check_open()  # It raises in a fork, which has no I/O thread.
        path.write_text(render_page(self._build_summary(REPORT_STATUS_TIMEOUT)), "utf-8")

    def close(self) -> None:
        if self._server is not None:
            self._server.close()

    def _encode_summary(self) -> bytes:
        with self._cache_lock:
            if time.monotonic() >= self._cache_deadline:
                start = time.thread_time()
                self._cached_summary = json.dumps(
                    self._build_summary(LIVE_STATUS_TIMEOUT), separators=(",", ":")
                ).encode()
                seconds = max(CACHE_SECONDS, (time.thread_time() - start) / MAX_CPU_FRACTION)
                self._cache_deadline = time.monotonic() + seconds
            return self._cached_summary

    def _build_summary(self, status_timeout: float) -> Row:
        status = self._status.get_status(status_timeout) if self._session.is_usable else None
        snapshot = take_snapshot(self._session, self._history)
        job_table, faults = read_job_table(self._connection_file), list(self._session.faults)
        return build_summary(snapshot, status, job_table, faults, find_variable_names())
