"""to_zarr of a Dataset or a DataTree as one transaction: xarray writes to the staged view of the store."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from typing import Any, NamedTuple

import xarray as xr
import zarr
from zarr.storage import LocalStore, MemoryStore, StorePath

from reorder.array.core.array import Array
from reorder.errors import SourceChangedError
from reorder.files.locations import Location, join_key, resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_metadata import holds_same_chunks
from reorder.files.zarr_options import choose_storage_options
from reorder.files.zarr_transaction import (
    ZarrTransaction,
    begin_transaction,
    check_writable,
    repeat_interrupted_write,
)
from reorder.xarray.compat.writing.encoding import describe_decoding
from reorder.xarray.compat.writing.groups import (
    Tree,
    copy_arrays,
    get_chunked_arrays,
    get_groups,
    get_sessions,
    list_unchunked_paths,
)
from reorder.xarray.compat.writing.update_checks import TreeUpdate, check_zarr_update, hash_labels
from reorder.xarray.storing import (
    ArrayWrite,
    PendingWrite,
    detach_from_files,
    handle_writes,
    write_through_client,
)


@repeat_interrupted_write
def write_zarr(write: Callable[..., Any], data: Tree, store: Any, options: dict[str, Any]) -> Any:
    """write is xarray's implementation of data.to_zarr, and options are its arguments."""
    check_writable(store)
    options = dict(options)
    if isinstance(data, xr.DataTree) and (paths := set(options.get("encoding") or ()) - set(data.groups)):
        raise ValueError(f"unexpected encoding group name(s) provided: {paths}")
    storage_options = options.pop("storage_options", None)
    location, root_path = resolve_location(MemoryStore() if store is None else store, storage_options)
    group = join_key(root_path, (options.get("group") or "").strip("/"))
    is_computed, store_options = options.pop("compute", True), options.get("chunkmanager_store_kwargs")
    barrier = WriteBarrier(get_sessions(data), is_transaction=True)
    if all(isinstance(array, Array) for array in get_chunked_arrays(data)):
        # A task writes whole files, and concurrent writers of one file are detected.
        options.update(safe_chunks=False, align_chunks=False)
        data = _choose_missing_chunks(data, options)
    elif not options.get("safe_chunks", True):
        # Blocks that share a stored chunk would overwrite each other's part of it.
        store_options = {"lock": True, **(store_options or {})}
    writes: list[ArrayWrite] = []
    with begin_transaction(location, barrier) as transaction:
        _check_target(transaction, data, group, options)
        # Only a node that exists has values that the first update can destroy.
        may_replace = not is_computed and not transaction.is_new and transaction.has_entries(group)
        updated_paths = set(
            filter(transaction.is_node, list_unchunked_paths(data, group) if may_replace else ())
        )
        with handle_writes(writes.extend):
            write(
                data if is_computed else copy_arrays(data),
                transaction.store,
                **{**options, "group": group or None},
            )
        metadata = zarr.open_group(transaction.store, mode="r", path=group, use_consolidated=False).metadata
        if is_computed:
            _add_writes(transaction, location, writes, store_options)
        else:
            prefixes = transaction.store.replaced_prefixes | updated_paths if may_replace else ()
            replaced_paths = list(map(transaction.get_path, prefixes))
            writes = detach_from_files(writes, replaced_paths)
            deferred_writes = [_DeferredWrite.capture(item) for item in writes]
        transaction.commit()
    if not is_computed:
        return PendingWrite(partial(_write_deferred, location, deferred_writes, store_options))
    target = LocalStore(location) if isinstance(location, str) else location
    return xr.backends.ZarrStore(
        zarr.Group(zarr.AsyncGroup(metadata, StorePath(target, group))),
        mode="r+",
        use_zarr_fill_value_as_mask=metadata.zarr_format == 2,
        cache_members=False,
    )


def _choose_missing_chunks(data: Tree, options: dict[str, Any]) -> Tree:
    """Give a regular chunk shape to each Array that has none, because xarray rejects irregular tiles."""
    data = data.copy(deep=False)
    is_tree, encoding = isinstance(data, xr.DataTree), options.get("encoding") or {}
    new_encoding: dict[Any, Any] = {}
    for path, dataset in get_groups(data).items():
        given = dict(encoding.get("/" + path, {}) if is_tree else encoding)
        for name, variable in dataset.variables.items():
            if variable.chunks is not None and variable.ndim:
                chunks = choose_storage_options(variable.data, 2)["chunks"]
                if name in given:
                    if not isinstance(given[name], Mapping):
                        raise ValueError(f"encoding[{name!r}] must be a mapping, not {given[name]!r}")
                    given[name] = {"chunks": chunks, **given[name]}
                elif not _is_chunk_shape(variable.encoding.get("chunks"), variable.ndim):
                    variable.encoding = {**variable.encoding, "chunks": chunks, "shards": None}
        new_encoding.update({"/" + path: given} if is_tree and given else {} if is_tree else given)
    options["encoding"] = {**encoding, **new_encoding}
    return data


def _is_chunk_shape(chunks: Any, ndim: int) -> bool:
    return isinstance(chunks, int) or (
        bool(chunks) and len(chunks) == ndim and all(type(size) is int for size in chunks)
    )


def _check_target(transaction: ZarrTransaction, data: Tree, group: str, options: dict[str, Any]) -> None:
    mode, append_dim, region = (options.get(name) for name in ("mode", "append_dim", "region"))
    is_update = append_dim is not None or region is not None
    if mode != "w" and isinstance(data, xr.Dataset):
        transaction.prefetch_group(group, list(map(str, data.variables)), list(map(str, data.xindexes)))
    if mode == "w":
        transaction.check_replaceable(group)
    elif not transaction.is_node(group):
        if mode == "r+" or append_dim is not None or (region is not None and mode is None):
            raise FileNotFoundError(
                f"{transaction.get_path(group)} does not exist, so it cannot be appended to or updated"
            )
        if mode in (None, "w-"):
            transaction.check_replaceable(group)
    elif mode == "w-" or (mode is None and not is_update):
        raise FileExistsError(
            f"{transaction.get_path(group)} exists; pass mode='w' (or overwrite=True) to replace it"
        )
    else:
        update = TreeUpdate(
            {join_key(group, path): dataset for path, dataset in get_groups(data).items()},
            cache(partial(_open_stored_group, transaction)),
            partial(_list_child_groups, transaction),
        )
        for path in filter(transaction.is_node, update.datasets):
            check_zarr_update(update, path, append_dim, region)


def _open_stored_group(transaction: ZarrTransaction, path: str) -> xr.Dataset:
    if not transaction.is_node(path):
        return xr.Dataset()
    stored: xr.Dataset = xr.open_zarr(
        transaction.store,
        path or None,
        chunks=None,
        consolidated=False,
        decode_cf=False,
        create_default_indexes=False,
    )
    return stored


def _list_child_groups(transaction: ZarrTransaction, path: str) -> list[str]:
    group = zarr.open_group(transaction.store, mode="r", path=path, use_consolidated=False)
    return [join_key(path, name) for name in group.group_keys()]


def _add_writes(
    transaction: ZarrTransaction,
    location: Location,
    writes: Sequence[ArrayWrite],
    store_options: dict[str, Any] | None,
) -> None:
    other_writes = [write for write in writes if not isinstance(write.array, Array)]
    for write in writes:
        if isinstance(write.array, Array):
            transaction.add_write(write.array, write.target, write.get_starts())
        else:
            transaction.declare_write(write.target, write.get_starts(), write.array.shape)
    if other_writes:
        # What another process reads of the target is not validated, and its memory stores are its own.
        is_shared = isinstance(location, str) or make_client(location).is_writable_by_tasks
        allows_workers = is_shared and all(
            transaction.store.is_replaced(item.target.path) for item in other_writes
        )
        transaction.add_client_write(
            partial(write_through_client, other_writes, store_options, allows_workers)
        )


class _DeferredWrite(NamedTuple):
    """An ArrayWrite that outlives the transaction in which its target was created."""

    array: Any
    path: str
    metadata: Any
    config: Any
    region: tuple[slice, ...]
    label_hashes: dict[str, int]

    @classmethod
    def capture(cls, write: ArrayWrite) -> "_DeferredWrite":
        region = tuple(
            slice(start, start + length)
            for start, length in zip(write.get_starts(), write.array.shape, strict=True)
        )
        return cls(
            write.array,
            write.target.path,
            write.target.metadata,
            write.target.config,
            region,
            _hash_indexes(write.target, region),
        )

    def reopen(self, transaction: ZarrTransaction) -> ArrayWrite:
        target = zarr.open_array(transaction.store, path=self.path, mode="r+").with_config(self.config)
        decoding, expected = (describe_decoding(item.attributes) for item in (target.metadata, self.metadata))
        if (
            decoding != expected
            or not holds_same_chunks(target.metadata, self.metadata)
            or not self.label_hashes.items() <= _hash_indexes(target, self.region).items()
        ):
            raise SourceChangedError(
                f"{transaction.get_path(self.path)} or its labels changed after the call with compute=False"
            )
        return ArrayWrite(self.array, target, self.region)


def _hash_indexes(target: Any, region: tuple[slice, ...]) -> dict[str, int]:
    """Return the hash of the labels of region, for each dimension that has a coordinate beside target."""
    names = getattr(target.metadata, "dimension_names", None) or target.attrs.get("_ARRAY_DIMENSIONS", ())
    hashes = {}
    for name, part in zip(names, region, strict=True):
        if (path := join_key(target.path.rpartition("/")[0], str(name))) != target.path:
            with suppress(FileNotFoundError):
                index = zarr.open(target.store, path=path, mode="r", zarr_format=target.metadata.zarr_format)
                if isinstance(index, zarr.Array) and index.ndim == 1:
                    hashes[name] = hash_labels(index[part])
    return hashes


@repeat_interrupted_write
def _write_deferred(
    location: Location, writes: list[_DeferredWrite], store_options: dict[str, Any] | None
) -> None:
    barrier = WriteBarrier(write.array.session for write in writes if isinstance(write.array, Array))
    with begin_transaction(location, barrier) as transaction:
        _add_writes(transaction, location, [write.reopen(transaction) for write in writes], store_options)
        transaction.commit()
