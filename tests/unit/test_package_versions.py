"""The look-up of the versions of installed packages."""

import pytest

from reorder.user_code.package_versions import find_package_versions


def test_distribution_without_a_metadata_file_is_left_out(tmp_path, monkeypatch):
    pytest.importorskip("importlib_metadata")  # Its finder makes importlib.metadata raise for such a one.
    for name, package_name in [("incomplete", "incomplete"), ("complete", "renamed")]:
        (tmp_path / f"{package_name}.py").touch()
        (tmp_path / f"{name}-1.2.3.dist-info").mkdir()
        (tmp_path / f"{name}-1.2.3.dist-info/RECORD").write_text(f"{package_name}.py,,")
    (tmp_path / "complete-1.2.3.dist-info/METADATA").write_text("Name: complete\nVersion: 1.2.3\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert find_package_versions(frozenset({"incomplete", "renamed"})) == (("complete", "1.2"),)
