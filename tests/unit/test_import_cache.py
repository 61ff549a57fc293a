"""A description of a fresh import is reused by a later session only while its inputs are the same."""

import importlib
import os
import sys
import time

import pytest

from reorder.user_code import fresh_import, import_cache
from reorder.user_code.cached_files import TIMESTAMP_TOLERANCE

SOURCE = """
import importlib, os
SCALE = 1 + len(os.listdir(os.path.dirname(__file__) + "/../plugins"))
SCALE += int(open(os.path.dirname(__file__) + "/../scale").read())
SCALE += os.path.exists(os.path.dirname(__file__) + "/../override")
SCALE += "SSH_CACHED_FLAG" in os.environ
SCALE += sum(name.startswith("CACHED_") for name in os.environ)
TOKEN = "sec" + "ret-token"
try:
    importlib.import_module('cached_optional')
    SCALE += 1
except ImportError:
    pass
"""
CHANGES = {
    "source": lambda root, _: (root / "site-packages/cached.py").write_text(
        SOURCE.replace("= 1 +", "= 1 + 1 +")
    ),
    "data": lambda root, _: (root / "scale").write_text("1"),
    "listing": lambda root, _: (root / "plugins/first").touch(),
    "existence": lambda root, _: (root / "override").touch(),
    "installed_module": lambda root, _: (root / "site-packages/cached_optional.py").touch(),
    "user_module": lambda root, _: (root / "program/cached_optional.py").touch(),
    "named_variable": lambda _, patch: patch.setenv("SSH_CACHED_FLAG", "1"),
    "listed_variable": lambda _, patch: patch.setenv("CACHED_FLAG", "1"),
}


@pytest.fixture
def read_scale(tmp_path, monkeypatch):
    """Return a function that gives SCALE as a new session finds it, and whether an interpreter ran."""
    for name in ("site-packages", "plugins", "program"):
        (tmp_path / name).mkdir()
    (tmp_path / "site-packages/cached.py").write_text(SOURCE)
    (tmp_path / "scale").write_text("0")
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.syspath_prepend(tmp_path / "program")
    monkeypatch.setattr(import_cache, "get_cache_directory", lambda: tmp_path / "cache")
    importlib.import_module("cached")
    calls, run_import = [], fresh_import._import_in_new_process
    monkeypatch.setattr(
        fresh_import, "_import_in_new_process", lambda *items: (calls.append(items), run_import(*items))[1]
    )

    def read():
        time.sleep(2 * TIMESTAMP_TOLERANCE)
        fresh_import._kept_states.clear()
        calls.clear()
        state = fresh_import.find_fresh_state(["cached"], ["cached"], ())
        return int(state.modules["cached"]["SCALE"], 16), bool(calls)

    yield read
    del sys.modules["cached"]


@pytest.mark.parametrize("change", CHANGES)
def test_a_changed_input_repeats_the_import(read_scale, tmp_path, monkeypatch, change):
    assert read_scale() == (1, True)
    (tmp_path / "program/result.nc").touch()
    monkeypatch.setenv("SSH_TTY", "other")
    assert read_scale() == (1, False)
    CHANGES[change](tmp_path, monkeypatch)
    assert read_scale() == (2, True)


def test_an_import_that_starts_a_process_is_not_kept(read_scale, tmp_path):
    (tmp_path / "site-packages/cached.py").write_text(SOURCE + "os.system('true')")
    assert [read_scale(), read_scale()] == [(1, True)] * 2


def test_a_failed_import_is_not_kept(read_scale, tmp_path):
    (tmp_path / "site-packages/cached.py").write_text("raise MemoryError")
    with pytest.raises(KeyError, match="cached"):
        read_scale()
    assert not (tmp_path / "cache").exists()


def test_an_entry_holds_no_string_and_a_damaged_one_is_ignored(read_scale, tmp_path):
    read_scale()
    (path,) = (tmp_path / "cache").iterdir()
    data = bytearray(path.read_bytes())
    assert b"secret-token" not in data and os.stat(path).st_mode & 0o077 == 0
    data[-30] ^= 1
    for damaged in (data, data[:100]):
        path.write_bytes(damaged)
        assert read_scale() == (1, True)
