"""Connects the published names of a client to the automatic checkpoint that has their values."""

import logging
import secrets
import socket
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from reorder.driver.core.reads import ReadRequest
from reorder.driver.frontend.faults import FaultHistory
from reorder.driver.frontend.session import Session
from reorder.errors import ClusterError, CorruptSourceError, DataLostError
from reorder.files.checkpoints import cluster_records
from reorder.files.checkpoints.arrays import list_object_ids
from reorder.files.checkpoints.catalog import (
    NO_SPACE_ERRORS,
    RESERVE_BYTES,
    RESERVE_KEY,
    Manifest,
    describe_checkpoint,
    find_automatic_number,
    read_catalog,
    read_manifest,
)
from reorder.files.checkpoints.cluster_records import ClusterRecord
from reorder.files.checkpoints.final_writes import report_open_clusters, wait_for_final_writes
from reorder.files.checkpoints.objects import check_objects_exist
from reorder.files.checkpoints.restoring import add_refill_sources, add_store_credentials, is_visible_to_nodes
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import Reads, collect_reads
from reorder.protocol.coordination import ORIGINAL_HISTORY_ID
from reorder.protocol.grid import is_empty_region, make_full_region, split_region
from reorder.transport.credentials import ConnectionInfo
from reorder.xarray.checkpoint_series import CheckpointSeries, CommittedNames, make_cluster_id, select_names
from reorder.xarray.checkpoint_values import ValueEncoder, iterate_refillable_keys
from reorder.xarray.checkpoints import list_resumed_names, publish_checkpoint, record_latest_checkpoint

_logger = logging.getLogger("reorder.checkpoint")


class UnsharedStoreError(ClusterError):
    """The store of this process is not that of the nodes."""


def list_published_names(session: Session, previous: CommittedNames | None = None) -> CommittedNames:
    """Return the names as the program sees them. A publish in progress has not committed."""
    items = session.registers.published.copy().items()
    return select_names(0, {key: value for key, item in items if (value := item.value) is not None}, previous)


def open_series(
    session: Session, store: BlockStore, connection: ConnectionInfo, is_final: bool
) -> CheckpointSeries:
    """An error ends connect, because a checkpoint of this cluster would supersede the unread one."""
    channel = session.channel
    add_store_credentials(
        store, [*channel.get_committed_values().values(), *channel.snapshot.superseded.values()]
    )
    cluster_id = make_cluster_id(connection.credentials.certificate, channel.history_id)
    if (record := cluster_records.read_cluster_record(store, cluster_id)) is None:
        if not is_final:
            wait_for_final_writes(store)
            report_open_clusters(store, cluster_id)
        else:
            _check_store_is_shared(session, store)
        series = CheckpointSeries(store, cluster_id, _resume_names(session, store, cluster_id, connection))
        series.save_record()
        return series
    series = CheckpointSeries(store, cluster_id, record)
    latest = series.refresh_record(read_catalog(store))
    series.attachment_number = latest.number if latest else 0
    if series.record.number:
        with suppress(CorruptSourceError):  # A later cluster may have pruned it.
            manifest = read_manifest(store, series.record.number)
            record_latest_checkpoint(session, store, describe_checkpoint(manifest))
            register_refill_sources(session, series, manifest, list_published_names(session))
    return series


def _check_store_is_shared(session: Session, store: BlockStore) -> None:
    """A host without the mount would create the directory on its own disk, and localhost differs by host."""
    store.put_object(key := f"probe-{secrets.token_hex(8)}", [b""])
    try:
        is_shared = is_visible_to_nodes(session, store, key)
    finally:
        store.delete_objects([key])
    if not is_shared:
        raise UnsharedStoreError(f"checkpoint={store.url!r} is another store on this host than on the nodes")


def _resume_names(
    session: Session, store: BlockStore, cluster_id: str, connection: ConnectionInfo
) -> ClusterRecord:
    members = session.channel.view.members if session.channel.view else ()
    is_temporary = not any(member.has_data_directory for member in members)
    record = ClusterRecord(socket.gethostname(), connection.coordinators, is_temporary)
    _ensure_space(store)
    catalog = read_catalog(store)
    automatic_number = find_automatic_number(store, catalog)
    if (number := automatic_number or max(catalog.checkpoint_numbers, default=None)) is None:
        return record
    # A connect that ended between its commit and its record has left them, and number may be a later one.
    for name in list_resumed_names(session, cluster_id):
        session.unpublish(name)
    own_digests = list_published_names(session).digests
    checkpoint = publish_checkpoint(session, store, cluster_id, number, lambda name: name not in own_digests)
    record_latest_checkpoint(session, store, checkpoint)
    digests = list_published_names(session).digests
    record.number, record.digests = number, {name: digests[name] for name in digests.keys() - own_digests}
    if own_digests and automatic_number and session.channel.history_id != ORIGINAL_HISTORY_ID:
        record.inherited_digests = own_digests
        _logger.warning(
            "The published names %s have the values of the restored backup, and checkpoint number %d at %s "
            "may have later ones, which reorder.restore returns. The next publish supersedes them.",
            sorted(own_digests),
            number,
            store.url,
        )
    return record


def _ensure_space(store: BlockStore) -> None:
    """The objects of a killed write may leave no space for the hold and the record."""
    try:
        store.put_object(RESERVE_KEY, [secrets.token_bytes(RESERVE_BYTES)])
    except OSError as error:
        if error.errno not in NO_SPACE_ERRORS:
            raise
        cluster_records.prune_automatic(store, deletes_unfinished=True)


def register_refill_sources(
    session: Session, series: CheckpointSeries, manifest: Manifest, names: CommittedNames
) -> None:
    """Let the driver refill the lost blocks of the names that manifest, which the record names, has."""
    add_refill_sources(
        session.channel, series.store, manifest, find_saved_arrays(series.record, manifest, names)
    )


def find_saved_arrays(record: ClusterRecord, manifest: Manifest, names: CommittedNames) -> dict[str, object]:
    """Return the arrays of the names that manifest has unchanged, by their keys in it."""
    arrays = dict[str, object]()
    for name, digest in names.digests.items():
        is_saved = record.number == manifest.number and record.digests.get(name) == digest
        if is_saved and name in manifest.values and any(item.versions for item in names.list_values([name])):
            encoder = ValueEncoder(lambda array: np.empty(0, object))
            with suppress(TypeError, ValueError):  # An upgrade of a library has changed its structure.
                own_keys = iterate_refillable_keys(encoder.encode_value(names.view_value(name), name))
                pairs = list(zip(iterate_refillable_keys(manifest.values[name]), own_keys, strict=True))
                arrays.update((key, encoder.arrays[own_key]) for key, own_key in pairs)
    return arrays


def resume_lost_name(session: Session, series: CheckpointSeries, name: str) -> None:
    """Publish name as a reference to its checkpoint, if it has lost blocks that no refill restores."""
    with session.get_lock():
        record, names = series.record, list_published_names(session)
        digest = names.digests.get(name)
        if digest is None or digest != record.digests.get(name) or not _has_lost_blocks(session, names, name):
            return
    store = series.store
    try:
        manifest = read_manifest(store, record.number)
        entries = [manifest.arrays[key] for key in iterate_refillable_keys(manifest.values[name])]
        check_objects_exist(store, [item for entry in entries for item in list_object_ids(store, entry)])
    except CorruptSourceError as error:  # The holders of the blocks may still return.
        _logger.warning("The published name %r cannot be resumed: %s", name, error)
        return
    with session.get_lock():
        if list_published_names(session).digests.get(name) != digest:
            return
        publish_checkpoint(session, store, series.cluster_id, record.number, name.__eq__)
        resumed = {name: list_published_names(session).digests[name]}
    series.update_record(
        lambda item: replace(item, digests=item.digests | resumed) if item.number == record.number else item
    )
    series.save_record()


def _has_lost_blocks(session: Session, names: CommittedNames, name: str) -> bool:
    """Read one element of each block, which also refills the lost ones."""
    reads: Reads = []
    for value in names.list_values([name]):
        collect_reads(value.expression, make_full_region(value.expression.shape), reads)
    elements = [
        (version, tuple((start, start + 1) for start, _ in part))
        for version, region in reads
        for _, part in split_region(version.blocks, region)
        if not is_empty_region(part)
    ]
    if not elements:
        return False
    session.commit()
    with session.waiter.isolate_errors(FaultHistory(session)):
        try:
            session.waiter.wait_for_request(ReadRequest(elements))
        except DataLostError:
            return True
    return False
