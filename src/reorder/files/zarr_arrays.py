"""from_zarr and to_zarr."""

import errno
import os
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import zarr
from zarr.abc.store import Store
from zarr.api import asynchronous

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.creation import asarray
from reorder.array.core.lowering import create_array
from reorder.driver.frontend.session import get_session
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.locations import Location, join_key, resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.credentials import pack_source
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.publication import PLACEHOLDER
from reorder.files.object_store.snapshots import PrefetchedListing
from reorder.files.posix.fingerprints import combine_clock_waits
from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_metadata import get_chunk_grid
from reorder.files.zarr_opening import (
    is_readable_by_tasks,
    make_source,
    open_published_node,
    prefetch_listing,
)
from reorder.files.zarr_options import choose_storage_options
from reorder.files.zarr_transaction import begin_transaction, check_writable, repeat_interrupted_write
from reorder.primitives.expressions import Source
from reorder.protocol.grid import decode_chunks
from reorder.protocol.version import encode_dtype

StoreLike = str | os.PathLike[str] | Store


def from_zarr(
    path: StoreLike,
    component: str | None = None,
    chunks: Any = None,
    *,
    storage_options: Mapping[str, Any] | None = None,
) -> Array:
    """Open a Zarr 2 or 3 array. Only its metadata is read: each later launch reads the tiles that it uses.

    path is a path, a URL with optional storage_options, or a zarr Store. component is the path of the array
    inside a group. chunks defaults to the stored chunks. If the files change afterwards, reading them raises
    SourceChangedError.
    """
    location, node_path = resolve_location(path, storage_options)
    node_path = join_key(node_path, (component or "").strip("/"))
    with prefetch_listing(location, node_path) as listing:
        stored = open_published_node(location, node_path, partial(_open_array, location, node_path), listing)
        return _load_array(stored, chunks, listing)


def _load_array(stored: zarr.Array[Any], chunks: Any, listing: PrefetchedListing | None) -> Array:
    if stored.dtype.hasobject:
        return asarray(np.asarray(stored[...], object), chunks=chunks)
    dtype = stored.dtype.newbyteorder("=")
    stored_chunks = get_chunk_grid(stored)
    tiles = normalize_chunks(chunks, stored.shape, dtype, stored_chunks)
    if not is_readable_by_tasks(stored):
        return asarray(np.asarray(stored[...], dtype), chunks=tuple(map(decode_chunks, tiles)))
    with combine_clock_waits():
        reader = make_source(stored, listing)
        source = Source(
            stored.shape, encode_dtype(dtype), pack_source(reader), stored_chunks, reader.detects_changes
        )
    with get_session().begin_launch("from_zarr") as launch:
        return create_array(launch, source, tiles)


def _open_array(location: Location, node_path: str) -> zarr.Array[Any]:
    name = (
        join_key(location, node_path)
        if isinstance(location, str)
        else make_client(location).get_url(node_path)
    )
    store = Path(location) if isinstance(location, str) else location  # zarr-python parses a str as a URL.
    try:
        node = wait_for(asynchronous.open(store=store, path=node_path, mode="r"))
    except FileNotFoundError as error:
        raise FileNotFoundError(errno.ENOENT, "no Zarr array or group", name) from error
    except (ValueError, KeyError, TypeError) as error:
        if getattr(error, "doc", None) == PLACEHOLDER.decode():
            raise SourceChangedError(f"{name}: {PLACEHOLDER.decode()}") from None
        raise CorruptSourceError(f"cannot decode the Zarr metadata in {name}: {error!r}") from error
    if not isinstance(node, zarr.AsyncArray):
        raise ValueError(
            f"{name} is a Zarr group; pass one of {sorted(zarr.Group(node).keys())} as component"
        )
    return zarr.Array(node)


@repeat_interrupted_write
def to_zarr(
    array: Any, path: StoreLike, overwrite: bool = False, *, storage_options: Mapping[str, Any] | None = None
) -> None:
    """Write array as a Zarr 3 array. After an error or a crash, path holds either the old or the new store.

    path is as in from_zarr. This is a sync point. overwrite=True replaces an existing Zarr store, and never
    anything else.
    """
    check_writable(path)
    location, node_path = resolve_location(path, storage_options)
    array = asarray(array)
    if array.dtype.hasobject:
        raise TypeError(f"dtype={array.dtype} holds Python objects, which to_zarr cannot store")
    barrier = WriteBarrier([array.session], is_transaction=True)
    with begin_transaction(location, barrier, node_path) as transaction:
        transaction.check_replaceable(node_path)
        if not overwrite and transaction.has_entries(node_path):
            raise FileExistsError(
                f"{transaction.get_path(node_path)} exists; pass overwrite=True to replace it"
            )
        creation = asynchronous.create_array(
            transaction.store,
            name=node_path,
            shape=array.shape,
            dtype=array.dtype,
            fill_value=np.nan if array.dtype.kind == "f" else None,
            zarr_format=3,
            overwrite=True,
            **choose_storage_options(array, 3, is_remote=not isinstance(location, str)),
        )
        transaction.add_write(array, zarr.Array(wait_for(creation)), (0,) * array.ndim)
        transaction.commit()
