"""Resolves the ways to name a file or a Zarr store, so that two names of one place compare equal."""

import os
import re
import secrets
from collections.abc import Mapping
from typing import Any

from zarr.abc.store import Store
from zarr.storage import FsspecStore, LocalStore, MemoryStore, ObjectStore, StorePath

from reorder.files.cached_stores import validate_cache
from reorder.primitives.public_pickles import remove_credentials
from reorder.primitives.s3_variables import add_s3_variables

Location = str | Store
"""The resolved path of a directory, or any other store."""

_FILE_URL_PATTERN = re.compile(r"^(file|local)://")
_CHAINED_URL_PATTERN = re.compile(r"\w+::")
_CACHED_URL_PATTERN = re.compile(r"(?:simple|file)cache::((gc?s|https?|s3a?)://.*)")


def resolve_path(path: str | os.PathLike[str]) -> str:
    """Return the absolute path without symbolic links, which names the same file for every process."""
    if not isinstance(path, str | os.PathLike):
        raise TypeError(f"path must be a str or os.PathLike, not {type(path).__name__}")
    if is_remote_url(path):
        raise ValueError(f"path={remove_credentials(str(path))!r} is a URL; a local path is required")
    if not (path := _FILE_URL_PATTERN.sub("", os.fspath(path))):
        raise ValueError("path is empty")
    return os.path.realpath(os.path.expanduser(path))


def is_remote_url(path: Any) -> bool:
    return isinstance(path, str) and "://" in _FILE_URL_PATTERN.sub("", path)


def complete_storage_options(url: str, storage_options: Mapping[str, Any] | None) -> dict[str, Any]:
    """With a higher max_concurrency, s3fs asks for the size of each object before it reads it."""
    options = dict(storage_options or {})
    if match := _CACHED_URL_PATTERN.fullmatch(url):
        # zarr-python makes only the cache asynchronous, and then calls the inner file system on its own loop.
        inner_options = {"asynchronous": True, **options.get(match[2], {})}
        return {**options, match[2]: complete_storage_options(match[1], inner_options)}
    return (
        {"max_concurrency": 1, **add_s3_variables(options)}
        if url.startswith(("s3://", "s3a://"))
        else options
    )


def resolve_location(store: Any, storage_options: Mapping[str, Any] | None = None) -> tuple[Location, str]:
    """Return the location of anything that zarr-python accepts as a store, and the path of a node in it."""
    if isinstance(store, os.PathLike) and is_remote_url(os.fspath(store)):
        store = os.fspath(store)
    if is_remote_url(store) or (isinstance(store, str) and _CHAINED_URL_PATTERN.match(store)):
        store = FsspecStore.from_url(store, storage_options=complete_storage_options(store, storage_options))
    elif storage_options and not (isinstance(store, str) and "://" in store):
        raise TypeError("storage_options applies only to a store that is given as a URL")
    if isinstance(store, str | os.PathLike):
        return resolve_path(store), ""
    if isinstance(store, StorePath):
        return resolve_location(store.store)[0], store.path
    if isinstance(store, dict):
        return MemoryStore(store), ""
    if hasattr(store, "fs") and hasattr(store, "root"):
        store = FsspecStore.from_mapper(store)
    if not isinstance(store, Store):
        raise TypeError(f"a store must be a path, a URL or a zarr Store, not {type(store).__name__}")
    if type(store) is LocalStore:
        return resolve_path(store.root), ""
    if isinstance(store, FsspecStore) and _is_local(store.fs):
        return resolve_path(store.path), ""
    if isinstance(store, ObjectStore) and type(store.store).__name__ == "LocalStore":
        # The protocol for object stores cannot replace a directory of chunks with one chunk.
        return resolve_path(_find_obstore_root(store.store)), ""
    return validate_cache(_adapt_cache(store)) if isinstance(store, FsspecStore) else store, ""


def _adapt_cache(store: FsspecStore) -> FsspecStore:
    """Move the file system below a cache to zarr-python's loop, like complete_storage_options."""
    if type(store) is not FsspecStore or not is_cache(cache := store.fs):
        return store
    if not cache.fs.async_impl or cache.fs.asynchronous:
        return store
    inner, options = cache.fs, dict(cache.storage_options)
    if options.get("fs") is None:
        options["target_options"] = {**(options.get("target_options") or {}), "asynchronous": True}
    else:
        options["fs"] = type(inner)(*inner.storage_args, **{**inner.storage_options, "asynchronous": True})
    return FsspecStore(type(cache)(**options), store.read_only, store.path, store.allowed_exceptions)


def _is_local(file_system: Any) -> bool:
    file_system = getattr(file_system, "sync_fs", file_system)
    protocol = file_system.protocol
    return (
        _is_local(file_system.fs)
        if is_cache(file_system)
        else "file" in ([protocol] if isinstance(protocol, str) else protocol)
    )


def is_cache(file_system: Any) -> bool:
    """Return whether a file system of fsspec keeps local copies of the files of another."""
    return any(base.__name__ == "CachingFileSystem" for base in type(file_system).__mro__)


def find_origin_url(file_system: Any, path: str) -> str:
    """Return the resolved path or the URL, without credentials, of a file below all of fsspec's wrappers."""
    if is_cache(file_system):
        return find_origin_url(file_system.fs, file_system.fs._strip_protocol(path))
    if hasattr(file_system, "sync_fs"):
        return find_origin_url(file_system.sync_fs, path)
    protocol = file_system.protocol if isinstance(file_system.protocol, str) else file_system.protocol[0]
    if protocol == "dir":
        return find_origin_url(file_system.fs, file_system._join(path).rstrip("/"))
    if protocol == "file":
        return os.path.realpath(str(file_system._strip_protocol(path)))
    return remove_credentials(path if "://" in path else f"{protocol}://{path}")


def remove_cache(store: FsspecStore) -> FsspecStore:
    """The file system below a cache has its connections on another event loop, so a new one is made."""
    inner = store.fs.fs
    options = {**inner.storage_options, "asynchronous": True, "skip_instance_cache": True}
    return FsspecStore(type(inner)(*inner.storage_args, **options), path=store.path)


def _find_obstore_root(store: Any) -> str:
    """obstore resolves a relative prefix when the store is created, and only its errors tell the result."""
    if os.path.isabs(prefix := str(store.prefix or os.sep)):
        return prefix
    try:
        store.head(name := secrets.token_hex())
    except FileNotFoundError as error:
        if match := re.search(f"location (/.*)/{name}", str(error)):
            return match[1]
    raise ValueError(f"the directory of prefix={prefix!r} is unknown; give LocalStore an absolute path")


def get_protocols(store: FsspecStore) -> tuple[str, ...]:
    protocol = store.fs.protocol
    return (protocol,) if isinstance(protocol, str) else tuple(protocol)


def join_key(prefix: str, name: str) -> str:
    return f"{prefix}/{name}" if prefix and name else prefix or name
