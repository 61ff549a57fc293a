"""Opens the scratch of a client, and names the part of it that belongs to one cluster."""

import secrets
from hashlib import blake2b

from reorder.driver.settings import Settings
from reorder.errors import ScratchError
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.block_store import BlockStore
from reorder.transport.credentials import ConnectionInfo


def get_scratch_prefix(connection: ConnectionInfo) -> str:
    """The certificate is public, differs between clusters, and outlasts restarts."""
    return f"reorder-{blake2b(connection.credentials.certificate.encode(), digest_size=8).hexdigest()}"


def open_scratch(settings: Settings, connection: ConnectionInfo) -> BlockStore | None:
    """Return the store that settings select, once this process has proved that it can write there."""
    if not settings.scratch:
        return None
    store = open_block_store(settings.scratch, settings.scratch_options)
    # The name is one of epoch 0, so a later client deletes it if this one is killed.
    prefix = f"{get_scratch_prefix(connection)}/0-{secrets.token_hex(12)}"
    try:
        store.create_object(f"{prefix}/probe", [b""], sync=False)
        store.delete_prefix(prefix)
    except Exception as error:
        raise ScratchError(f"scratch={store.url!r} cannot be written: {error}") from error
    return store
