"""The modes of created directories, and the removal of temporary ones."""

import os
import shutil

from reorder.deploy import temporary
from reorder.deploy.directories import create_private_directory


def test_missing_parents_are_private(tmp_path):
    previous_umask = os.umask(0o002)
    try:
        create_private_directory(tmp_path / "a/b/c")
    finally:
        os.umask(previous_umask)
    assert [path.stat().st_mode & 0o777 for path in tmp_path.rglob("*")] == [0o700] * 3


def test_copied_or_renamed_temporary_directory_is_not_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(temporary, "get_temporary_root", lambda: tmp_path)
    first, second = (temporary.create_temporary_directory() for _ in range(2))
    for directory in (first, second):
        temporary.set_temporary_marker(directory, True)
    expected = {shutil.copytree(first, first.with_suffix(".bak")), second.rename(second.with_suffix(".old"))}
    expected.add(temporary.create_temporary_directory())
    assert set(tmp_path.iterdir()) == expected
