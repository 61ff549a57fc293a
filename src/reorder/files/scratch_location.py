"""Finds the scratch of a client, and the prefix in it that belongs to its cluster."""

import logging
import os
import secrets
from collections.abc import Mapping
from hashlib import blake2b
from typing import Any

from msgspec.structs import replace

from reorder.driver.settings import Settings
from reorder.errors import ScratchError
from reorder.files.object_store.block_store import open_block_store
from reorder.files.owners import has_process_ended, make_process_name
from reorder.primitives.block_store import BlockStore, DirectoryBlockStore
from reorder.transport.credentials import (
    ConnectionInfo,
    ScratchDefaults,
    write_connection_file,
)

_PREFIX = "reorder-"
_logger = logging.getLogger(__name__)


def make_scratch_defaults(
    scratch: str | os.PathLike[str] | None, options: Mapping[str, Any] | None
) -> ScratchDefaults:
    """Check the arguments of a cluster. A client may have another working directory."""
    if scratch is None:
        return ScratchDefaults()
    store = open_block_store(scratch, options)
    return ScratchDefaults(os.fspath(scratch) if store.is_remote else store.url, dict(options or {}))


def record_scratch_defaults(
    address: str, connection: ConnectionInfo, defaults: ScratchDefaults, owner_pid: int | None
) -> None:
    """Put defaults in connection and its file. With owner_pid, the cluster's arrays end with that process."""
    defaults = replace(defaults, owner=make_process_name(owner_pid) if owner_pid else "")
    if defaults != connection.scratch:
        connection.scratch = defaults
        write_connection_file(address, connection)


def get_scratch_prefix(connection: ConnectionInfo) -> str:
    """The certificate is public, differs between clusters, and outlasts restarts."""
    cluster_id = blake2b(connection.credentials.certificate.encode(), digest_size=8).hexdigest()
    return _PREFIX + "-".join(filter(None, (cluster_id, connection.scratch.owner)))


def select_scratch_store(settings: Settings, connection: ConnectionInfo) -> BlockStore | None:
    """Return the store that settings or the cluster select. This sends no request."""
    location, options = settings.scratch, settings.scratch_options
    if location is None:
        location, options = connection.scratch.location, {**connection.scratch.options, **(options or {})}
    store = open_block_store(location, options or None) if location else None
    return (
        DirectoryBlockStore(store.url, is_private=True) if isinstance(store, DirectoryBlockStore) else store
    )


def open_scratch(settings: Settings, connection: ConnectionInfo) -> BlockStore | None:
    """Return the selected store, once this process has written there."""
    if (store := select_scratch_store(settings, connection)) is None:
        return None
    # The name is that of an array of epoch 0, so a later client deletes it if this one is killed.
    probe_prefix = f"{get_scratch_prefix(connection)}/0-{secrets.token_hex(12)}"
    try:
        store.create_object(f"{probe_prefix}/probe", [b""], sync=False)
        store.delete_prefix(probe_prefix)
    except Exception as error:
        raise ScratchError(f"scratch={store.url!r} cannot be written: {error}") from error
    delete_ended_clusters(store)
    return store


def delete_ended_clusters(store: BlockStore, ended_prefix: str = "") -> None:
    """Delete ended_prefix, and the arrays of this host's temporary clusters that have ended."""
    try:
        for name in store.list_names():
            if name == ended_prefix or (name.startswith(_PREFIX) and has_process_ended(name)):
                store.delete_prefix(name)
    except Exception as error:  # The prefix may be that of another user.
        _logger.warning("Objects in scratch=%r could not be deleted: %s", store.url, error)


def clear_default_scratch(connection: ConnectionInfo) -> None:
    """Call this after a cluster has stopped."""
    if (defaults := connection.scratch).location and defaults.owner:
        store = open_block_store(defaults.location, defaults.options or None)
        delete_ended_clusters(store, get_scratch_prefix(connection))
