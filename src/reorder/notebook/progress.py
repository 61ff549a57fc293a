"""A progress bar for long waits. Nodes report the tasks of a block when the whole block has finished."""

import sys
from functools import partial
from html import escape
from typing import Any

from tqdm import tqdm

from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.core.machine import DriverCore
from reorder.driver.entry import Entry, EntryState
from reorder.driver.frontend.session import Session
from reorder.notebook.progress_counts import format_line, get_program_line, measure_progress

DELAY_SECONDS = 1.5
_BAR_FORMAT = "{percentage:3.0f}%|{bar:20}| "


class _TerminalLine(tqdm):  # type: ignore[type-arg]
    """A line that shares the terminal with the program's own tqdm bars."""

    monitor_interval = 0

    def __init__(self) -> None:
        super().__init__(leave=False, dynamic_ncols=True, bar_format="{desc}")

    def show_text(self, text: str) -> None:
        self.set_description_str(text)


class _NotebookLine:
    """An output that is updated in place, without widgets. The waits of one cell share it."""

    def __init__(self, shell: Any) -> None:
        self.execution_count = shell.execution_count
        self._publisher = shell.display_pub
        self._transient = {"display_id": f"reorder-progress-{id(self)}-{self.execution_count}"}
        self._publisher.publish({"text/plain": ""}, transient=self._transient)

    def show_text(self, text: str) -> None:
        data = {"text/plain": text, "text/html": f"<pre>{escape(text)}</pre>"}
        self._publisher.publish(data, transient=self._transient, update=True)

    def close(self) -> None:
        self._publisher.publish({"text/plain": "", "text/html": ""}, transient=self._transient, update=True)


def _get_window_entries(core: DriverCore) -> list[Entry]:
    return [entry for entry in core.window.get_entries() if entry.origin]


class ProgressBar:
    """Implements waiting.WaitObserver. The runahead fork never waits, so it never draws."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._line: _TerminalLine | _NotebookLine | None = None
        self._notebook_line: _NotebookLine | None = None
        self._entries: list[Entry] = []

    def update(self, waited_seconds: float) -> None:
        if waited_seconds < DELAY_SECONDS:
            return
        if self._line is None:
            if (line := self._open_line()) is None:
                return
            self._line, self._entries = line, self._session.inspect_core(_get_window_entries)
        self._line.show_text(self._session.inspect_core(partial(self._format_progress, waited_seconds)))

    def finish(self) -> None:
        line, self._line, self._entries = self._line, None, []
        if line is not None:
            line.close()

    def _open_line(self) -> _TerminalLine | _NotebookLine | None:
        shell = get_ipython_shell()
        if hasattr(shell, "kernel"):
            if self._notebook_line is None or self._notebook_line.execution_count != shell.execution_count:
                self._notebook_line = _NotebookLine(shell)
            return self._notebook_line
        return _TerminalLine() if sys.stderr is not None and sys.stderr.isatty() else None

    def _format_progress(self, waited_seconds: float, core: DriverCore) -> str:
        clock = f"[{tqdm.format_interval(waited_seconds)}]"
        if self._session.channel.seconds_without_quorum > DELAY_SECONDS:
            return f"{clock} waiting for the coordinators"
        if not core.window.dispatcher.can_replicate:
            return f"{clock} waiting for nodes"
        pending = [entry for entry in self._entries if entry.state < EntryState.COMPLETE]
        if not pending or (origin := pending[0].origin) is None:
            return f"{clock} {'transferring data' if core.committer.is_idle else 'committing'}"
        unit = measure_progress(pending[0]).unit
        entries = [item for item in map(measure_progress, self._entries) if item.unit == unit]
        finished, total = sum(item.finished for item in entries), sum(item.total for item in entries)
        failed = sum(len(entry.tile_faults) for entry in pending) or int(core.window.fault is not None)
        bar = tqdm.format_meter(finished, max(total, 1), waited_seconds, bar_format=_BAR_FORMAT)
        counts = f"{finished:,}/{total:,} {unit}" + (f", {failed:,} failed" if failed else "")
        return f"{bar}{counts} {clock} {origin.operation} at {format_line(get_program_line(origin))}"
