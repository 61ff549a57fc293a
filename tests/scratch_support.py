"""A client with a scratch directory, and too little capacity for its arrays."""

from contextlib import contextmanager

from tests.capacity_support import connect_with_capacity


def list_scratch_arrays(directory):
    return sorted(directory.glob("scratch/*/*"))


def count_read_bytes(client):
    client.sync()
    return client.get_stats()["bytes_read"]


def count_archive_bytes(directory):
    return sum(path.stat().st_size for path in (directory / "archive" / "c").rglob("*") if path.is_file())


@contextmanager
def connect_with_scratch(cluster, directory, archive_multiple=0.25, **settings):
    with connect_with_capacity(
        cluster, archive_multiple, scratch=directory / "scratch", **settings
    ) as client:
        yield client
