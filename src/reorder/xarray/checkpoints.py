"""Writes named arrays and xarray objects as a checkpoint, and restores them."""

import os
from collections.abc import Callable, Mapping
from typing import Any

import xarray as xr
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lowering import MAX_LITERAL_BYTES
from reorder.array.core.materialization import MaterializationPolicy
from reorder.driver.frontend.publication import extract_names
from reorder.driver.frontend.replacement_storage import store_array
from reorder.driver.frontend.session import Session, get_session
from reorder.files.checkpoints.arrays import ArrayEntry, CheckpointSource
from reorder.files.checkpoints.catalog import CheckpointRecord, Manifest, describe_checkpoint
from reorder.files.checkpoints.restoring import open_array, open_checkpoint
from reorder.files.checkpoints.writing import write_arrays
from reorder.files.object_store.block_store import open_block_store
from reorder.files.zarr_transaction import check_writable
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import get_nbytes, get_versions, is_derived
from reorder.protocol.grid import Grid, get_region_slices, make_full_region
from reorder.xarray.checkpoint_values import ValueEncoder, decode_value, refer_to_variables
from reorder.xarray.publishing import get_published, publish_references


def write_checkpoint(
    session: Session,
    url: str | os.PathLike[str],
    values: dict[str, Any] | None,
    is_incremental: bool,
    storage_options: Mapping[str, Any] | None,
) -> CheckpointRecord:
    """See Client.checkpoint. None stands for all published names."""
    session.check_open()
    check_writable(url)
    store = open_block_store(url, storage_options)
    if values is None:
        with session.get_lock():
            values = {name: get_published(session, name) for name in session.get_published_names()}
        if not values:
            raise ValueError(
                "values was omitted, and no name is published; pass a dict, as in {'name': array}"
            )
    if not isinstance(values, dict):
        raise TypeError(f"values must be a dict, as in {{'name': array}}, not {type(values).__name__}")
    if names := [name for name in values if not isinstance(name, str)]:
        raise TypeError(f"each name in values must be a str, not {names[0]!r}")
    encoder = ValueEncoder()
    documents = {name: encoder.encode_document(value, name) for name, value in values.items()}
    for key, array in encoder.arrays.items():
        if isinstance(array, Array) and array.session is not session:
            raise ValueError(f"{key!r} belongs to another client")
    for array in encoder.arrays.values():
        if isinstance(array, Array):
            _store_mixed_expression(array)
    checkpoint = describe_checkpoint(write_arrays(session, store, documents, encoder.arrays, is_incremental))
    record_latest_checkpoint(session, store, checkpoint)
    return checkpoint


def _store_mixed_expression(array: Array) -> None:
    """Store an array such as `restored + stored`, because a checkpoint cannot refill its operands.

    It takes no more space than the stored operands that it then stops keeping alive.
    """
    session, register = array.session, array.register
    with session.get_lock():
        expression = register.get_value().expression
        if (
            is_derived(expression)
            and array.nbytes
            == get_nbytes(expression)
            <= sum(item.nbytes for item in set(get_versions(expression)))
            and MaterializationPolicy(session).can_keep(expression)
        ):
            store_array(session, register, "checkpoint")


def record_latest_checkpoint(session: Session, store: BlockStore, checkpoint: CheckpointRecord) -> None:
    """Let the dashboard and the errors of a loss name it."""
    time = checkpoint.time.astimezone().strftime("%Y-%m-%d %H:%M:%S")
    session.waiter.latest_checkpoint = f"number {checkpoint.number} of {time} at {store.url}"


def read_numpy_array(store: BlockStore, entry: ArrayEntry) -> NDArray[Any]:
    return CheckpointSource(store, entry)[get_region_slices(make_full_region(entry.layout.shape))]


def decode_values(
    session: Session,
    store: BlockStore,
    manifest: Manifest,
    is_selected: Callable[[str], bool] = lambda _: True,
) -> dict[str, Any]:
    def open_entry(key: str, tiles: Grid | None) -> Any:
        entry = manifest.arrays[key]
        if tiles is None:
            return read_numpy_array(store, entry)
        return open_array(session, store, entry, tiles or entry.layout.boxes)

    documents = manifest.values.items()
    return {name: decode_value(session, item, open_entry) for name, item in documents if is_selected(name)}


def restore(
    url: str | os.PathLike[str],
    number: int | None = None,
    *,
    storage_options: Mapping[str, Any] | None = None,
) -> dict[str, Any]:
    """Return the values of the latest checkpoint at url, or of the one with number, by name.

    No distributed array is read: each later launch reads and verifies the parts that it uses. Raises
    FileNotFoundError if there is no such checkpoint.
    """
    session, store = get_session(), open_block_store(url, storage_options)
    with session.get_lock():  # Until the arrays exist, the sync of another thread would end the hold.
        return decode_values(session, store, open_checkpoint(session, store, number, None))


def publish_checkpoint(
    session: Session,
    store: BlockStore,
    owner: str,
    number: int | None = None,
    is_selected: Callable[[str], bool] = lambda name: True,
) -> CheckpointRecord:
    """Publish the arrays and xarray objects of a checkpoint in one commit.

    Distributed arrays and large NumPy variables are references to the checkpoint, which is held for owner.
    """
    manifest = open_checkpoint(session, store, number, owner)
    for document in manifest.values.values():
        refer_to_variables(document, lambda key: manifest.arrays[key].layout.nbytes > MAX_LITERAL_BYTES)
    values = {
        name: value
        for name, value in decode_values(session, store, manifest, is_selected).items()
        if isinstance(value, Array | xr.DataArray | xr.Dataset | xr.DataTree)
    }
    publish_references(session, values, _make_origin_filename(owner))
    return describe_checkpoint(manifest)


def _make_origin_filename(owner: str) -> str:
    return f"<checkpoint of {owner}>"


def list_resumed_names(session: Session, owner: str) -> set[str]:
    """Return the names whose current values publish_checkpoint has published for owner."""
    filename, registers = _make_origin_filename(owner), session.registers.published.copy().items()
    return set(
        extract_names(key for key, item in registers if item.value and item.value.origin.filename == filename)
    )
