"""Captures a source twice: whole for the tasks, and in its public form for the coordinators' disks."""

import io
import pickle
from dataclasses import astuple
from typing import Any, NoReturn

import cloudpickle
from msgspec.structs import replace
from numcodecs.abc import Codec
from zarr.abc.codec import BaseCodec
from zarr.abc.store import Store

from reorder.files.captured_reader import CapturedObject, load_captured_store, pickle_definitions
from reorder.files.object_store.fsspec_clients import make_s3_task_options
from reorder.files.omitted_entries import OmittedArray
from reorder.primitives.expressions import Expression, Source
from reorder.primitives.expressions.traversal import replace_sources
from reorder.primitives.payload import Payload
from reorder.primitives.pins import Pins, pin_registry
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE, make_public_pickle, raise_missing_source
from reorder.primitives.remote import PrivatePayload, RemotePayload, RemoteSourcePickle, has_missing_source
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE
from reorder.user_code.user_modules import is_user_code


def is_store_or_file_system(value: object) -> bool:
    return isinstance(value, Store) or (
        hasattr(type(value), "_strip_protocol") and hasattr(value, "storage_options")
    )


class _SourcePickler(cloudpickle.Pickler):  # type: ignore[misc]
    captures_stores = True
    embeds_pins = False
    is_remote = False

    def reducer_override(self, value: Any) -> Any:
        if self.embeds_pins and type(value) is Pins:
            return Pins, astuple(value.embed_table())
        is_store = is_store_or_file_system(value)
        self.is_remote |= is_store or (type(value) is CapturedObject and value.is_remote)
        if (
            (is_store or isinstance(value, Codec | BaseCodec))
            and self.captures_stores
            and is_user_code(type(value))
            and (store := capture_user_object(value))
        ):
            return load_captured_store, (store,)
        if type(value).__module__ == "s3fs.core" and is_store:
            function, (*arguments, options) = value.__reduce__()
            return function, (*arguments, make_s3_task_options(options))
        return super().reducer_override(value)


class _ObjectPickler(_SourcePickler):
    captures_stores = False

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.definitions: dict[Any, int] = {}

    def persistent_id(self, value: Any) -> int | None:
        is_definition = is_user_code(value.__wrapped__ if type(value) is CACHED_FUNCTION_TYPE else value)
        return self.definitions.setdefault(value, len(self.definitions)) if is_definition else None


def capture_user_object(value: object, omitted: list[OmittedArray] | None = None) -> CapturedObject | None:
    """Return None if the pickle of value has no class or function of the user."""
    (pickler := _ObjectPickler(buffer := io.BytesIO())).dump(value)
    if not pickler.definitions:
        return None
    return CapturedObject(
        buffer.getvalue(), pickle_definitions(list(pickler.definitions), omitted), pickler.is_remote
    )


def _create_file_system(file_system_type: Any, options: dict[str, Any]) -> Any:
    """Descriptions that release 0.2 stored name this function and the next."""
    return file_system_type(**options)


def _raise_missing_credentials(type_name: str) -> NoReturn:
    raise_missing_source()


def pack_source(source: object, embeds_pins: bool = False) -> Payload:
    """Return the payload of a Source expression."""
    pickler = _SourcePickler(buffer := io.BytesIO())
    pickler.embeds_pins = embeds_pins
    pickler.dump(source)
    public_data = make_public_pickle(data := buffer.getvalue())
    if not pickler.is_remote:
        return (
            Payload(data)
            if public_data == data
            else PrivatePayload(data, public_data or MISSING_SOURCE_PICKLE)
        )
    public_data = pickle.dumps(RemoteSourcePickle(public_data)) if public_data else MISSING_SOURCE_PICKLE
    return RemotePayload(pickle.dumps(RemoteSourcePickle(data)), public_data)


def embed_pins(expression: Expression) -> Expression:
    """Return expression with the digests of its pinned sources, which a later client then compares too."""

    def repack_source(leaf: Source) -> Source:
        tables = pin_registry.encode_tables([leaf.source.data]).values()
        if all(table in leaf.source.data for table in tables) or has_missing_source(leaf):
            return leaf
        return replace(leaf, source=pack_source(leaf.source.load(), embeds_pins=True))

    return replace_sources(expression, repack_source)
