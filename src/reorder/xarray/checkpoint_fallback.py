"""Finds the lost blocks of a published name in its automatic checkpoint, for a client that cannot refill."""

from reorder.driver.launch import Value
from reorder.files.checkpoints.catalog import read_manifest
from reorder.files.checkpoints.cluster_records import read_cluster_record
from reorder.files.checkpoints.restoring import list_saved_copies
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.expressions import Expression
from reorder.primitives.expressions.inversion import invert_view
from reorder.protocol.version import Version
from reorder.transport.credentials import ConnectionInfo
from reorder.xarray.checkpoint_resumption import find_saved_arrays
from reorder.xarray.checkpoint_series import make_cluster_id, select_names


def find_version_sources(
    connection: ConnectionInfo, history_id: str | None, table: dict[str, Value]
) -> dict[Version, Expression]:
    """Return an expression over the checkpoint for each version of table that it has unchanged."""
    assert connection.checkpoint is not None
    store = open_block_store(connection.checkpoint.url, connection.checkpoint.options or None)
    record = read_cluster_record(store, make_cluster_id(connection.credentials.certificate, history_id))
    if record is None or not record.number:
        return {}
    manifest = read_manifest(store, record.number)
    copies = list_saved_copies(store, manifest, find_saved_arrays(record, manifest, select_names(0, table)))
    return dict(filter(None, (invert_view(*item) for item in copies)))
