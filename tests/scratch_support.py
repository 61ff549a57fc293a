"""A client with a scratch directory, and too little capacity for its arrays."""

from contextlib import contextmanager
from pathlib import Path

from tests.capacity_support import connect_with_capacity
from tests.support import wait_until


def list_scratch_arrays(directory):
    return sorted(directory.glob("scratch/*/*"))


def assert_single_decoding(client, directory):
    """A node reports its reads shortly after their task."""
    paths = filter(Path.is_file, (directory / "archive" / "c").rglob("*"))
    archive_bytes = sum(path.stat().st_size for path in paths)
    client.sync()
    wait_until(lambda: client.get_stats()["bytes_read"] >= archive_bytes)
    assert client.get_stats()["bytes_read"] == archive_bytes


@contextmanager
def connect_with_scratch(cluster, directory, archive_multiple=0.25, **settings):
    with connect_with_capacity(
        cluster, archive_multiple, scratch=directory / "scratch", **settings
    ) as client:
        yield client


def collect_scratch(client):
    """Run a collection now, instead of at the next poll."""
    client.session.scratch._collector.wait_for_collection()
