"""A pytest plugin that adds the logs of a test's servers to its failure report."""

import contextlib
from pathlib import Path
from weakref import WeakSet

import pytest

from reorder.deploy.launcher import Launcher

MAX_LOG_CHARACTERS = 6000

_open_launchers = WeakSet()
_saved_logs = {}
"""By path, the logs of the running test whose directories may since have been removed."""


def _save_logs(launcher):
    for path in Path(launcher.data_directory).glob("*/process.log"):
        with contextlib.suppress(FileNotFoundError):
            if text := path.read_text(errors="replace")[-MAX_LOG_CHARACTERS:]:
                _saved_logs[path] = text


@pytest.fixture(scope="session", autouse=True)
def track_launchers():
    start_server, close = Launcher.start_server, Launcher.close

    def track_and_start_server(launcher, *arguments, **keywords):
        _open_launchers.add(launcher)
        return start_server(launcher, *arguments, **keywords)

    def save_logs_and_close(launcher, *arguments, **keywords):
        if launcher in _open_launchers:
            _open_launchers.remove(launcher)
            _save_logs(launcher)
        close(launcher, *arguments, **keywords)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(Launcher, "start_server", track_and_start_server)
        monkeypatch.setattr(Launcher, "close", save_logs_and_close)
        yield


def pytest_runtest_logstart():
    _saved_logs.clear()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        for launcher in list(_open_launchers):
            _save_logs(launcher)
        report.sections += [(f"Server log {path}", text) for path, text in sorted(_saved_logs.items())]
    return report
