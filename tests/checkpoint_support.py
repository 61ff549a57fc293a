"""Reads the automatic checkpoints of a directory without a cluster."""

from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.arrays import CheckpointSource
from reorder.files.checkpoints.catalog import find_automatic_number, read_catalog, read_manifest
from reorder.files.object_store.block_store import open_block_store


def read_saved_arrays(url):
    """Return the first distributed array of each name of the latest automatic checkpoint."""
    store = open_block_store(url)
    while True:
        if (number := find_automatic_number(store, catalog := read_catalog(store))) is None:
            return {}
        try:
            manifest = read_manifest(store, number)
            entries = {name: manifest.arrays[name] for name in manifest.values}
            return {
                name: CheckpointSource(store, entry)[tuple(slice(0, length) for length in entry.layout.shape)]
                for name, entry in entries.items()
            }
        except CorruptSourceError:
            if read_catalog(store).generation == catalog.generation:
                raise
