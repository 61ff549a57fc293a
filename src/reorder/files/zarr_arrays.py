"""from_zarr and to_zarr."""

import errno
import os
from typing import Any

import numpy as np
import zarr

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.creation import asarray
from reorder.array.core.lowering import create_array
from reorder.driver.frontend.session import get_session
from reorder.durability import sync_path
from reorder.errors import CorruptSourceError
from reorder.files.dependents import materialize_dependents
from reorder.files.posix.staging import begin_attempt, recover_target, resolve_path
from reorder.files.zarr_metadata import make_source
from reorder.files.zarr_writing import (
    check_replaceable,
    choose_storage_options,
    make_regular_grid,
    write_region,
)
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype


def from_zarr(path: str | os.PathLike[str], component: str | None = None, chunks: Any = None) -> Array:
    """Open a Zarr 2 or 3 array. Only its metadata is read: each later launch reads the tiles that it uses.

    component is the path of the array inside a group. chunks defaults to the stored chunks. If the files
    change afterwards, reading them raises SourceChangedError.
    """
    directory = resolve_path(path)
    if not os.path.exists(directory):
        recover_target(directory)
    directory = resolve_path(os.path.join(directory, (component or "").strip("/")))
    stored = _open_array(directory)
    if stored.dtype.hasobject:
        return asarray(np.asarray(stored[...], object), chunks=chunks)
    source = make_source(stored, directory)
    dtype = source.layout.dtype
    tiles = normalize_chunks(chunks, stored.shape, dtype, make_regular_grid(stored.shape, stored.chunks))
    with get_session().begin_launch("from_zarr") as launch:
        return create_array(launch, Source(stored.shape, encode_dtype(dtype), pack_importable(source)), tiles)


def _open_array(directory: str) -> zarr.Array[Any]:
    try:
        node = zarr.open(directory, mode="r")
    except FileNotFoundError as error:
        raise FileNotFoundError(errno.ENOENT, "no Zarr array or group", directory) from error
    except (ValueError, KeyError, TypeError) as error:
        raise CorruptSourceError(f"cannot decode the Zarr metadata in {directory}: {error!r}") from error
    if not isinstance(node, zarr.Array):
        raise ValueError(f"{directory} is a Zarr group; pass one of {sorted(node.keys())} as component")
    return node


def to_zarr(array: Any, path: str | os.PathLike[str], overwrite: bool = False) -> None:
    """Write array as a Zarr 3 array. After an error or a crash, path holds either the old or the new store.

    This is a sync point. overwrite=True replaces an existing Zarr store, and never anything else.
    """
    target = resolve_path(path)
    array = asarray(array)
    if array.dtype.hasobject:
        raise TypeError(f"dtype={array.dtype} holds Python objects, which to_zarr cannot store")
    array.session.sync()
    with begin_attempt(target) as attempt:
        check_replaceable(target)
        if os.path.exists(target) and os.listdir(target):
            if not overwrite:
                raise FileExistsError(f"{target} exists; pass overwrite=True to replace it")
            materialize_dependents(array.session, [target])
        staged = zarr.create_array(
            attempt.staged_path,
            shape=array.shape,
            dtype=array.dtype,
            fill_value=np.nan if array.dtype.kind == "f" else None,
            zarr_format=3,
            **choose_storage_options(array, 3),
        )
        write_region(array, staged, attempt.staged_path, (0,) * array.ndim)
        sync_path(os.path.join(attempt.staged_path, "zarr.json"))
        sync_path(attempt.staged_path)
        attempt.publish()
