"""Captures a source twice: whole for the tasks, and without credentials for the coordinators' disks."""

import io
import pickle
from collections.abc import Mapping
from typing import Any, NoReturn

import cloudpickle
from zarr.abc.store import Store
from zarr.storage import FsspecStore

from reorder.files.locations import remove_credentials
from reorder.primitives.payload import Payload
from reorder.primitives.remote import RemotePayload, RemoteSourcePickle

_PUBLIC_OPTIONS = frozenset(
    [
        "account_name",
        "anon",
        "asynchronous",
        "client_kwargs",
        "endpoint_url",
        "profile",
        "project",
        "region_name",
        "requester_pays",
        "use_ssl",
        "version_aware",
    ]
)


class _SourcePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO, keeps_credentials: bool) -> None:
        super().__init__(file)
        self.is_remote = False
        self._keeps_credentials = keeps_credentials

    def reducer_override(self, value: Any) -> Any:
        is_file_system = hasattr(type(value), "_strip_protocol") and hasattr(value, "storage_options")
        if not is_file_system and not isinstance(value, Store):
            return super().reducer_override(value)
        self.is_remote = True
        if self._keeps_credentials or (isinstance(value, FsspecStore) and _is_public(value.path)):
            return NotImplemented
        if is_file_system and not value.storage_args and not hasattr(value, "sync_fs"):
            return _create_file_system, (type(value), _get_public_options(value.storage_options))
        return _raise_missing_credentials, (type(value).__name__,)


def _is_public(value: Any) -> bool:
    return not isinstance(value, str) or remove_credentials(value) == value


def _get_public_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {
        name: _get_public_options(value)
        if isinstance(value, Mapping)
        else remove_credentials(value)
        if isinstance(value, str)
        else value
        for name, value in options.items()
        if name in _PUBLIC_OPTIONS
    }


def _create_file_system(file_system_type: Any, options: dict[str, Any]) -> Any:
    return file_system_type(**options)


def _raise_missing_credentials(type_name: str) -> NoReturn:
    raise PermissionError(
        f"an earlier client opened this array from a {type_name}, whose credentials were not stored; "
        "open it again"
    )


def pack_source(source: object) -> Payload:
    """Return the payload of a Source expression."""
    pickler = _SourcePickler(buffer := io.BytesIO(), keeps_credentials=True)
    pickler.dump(source)
    if not pickler.is_remote:
        return Payload(buffer.getvalue())
    _SourcePickler(public_buffer := io.BytesIO(), keeps_credentials=False).dump(source)
    return RemotePayload(
        *[pickle.dumps(RemoteSourcePickle(item.getvalue())) for item in (buffer, public_buffer)]
    )
