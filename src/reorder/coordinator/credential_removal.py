"""Removes from a log the credentials that release 0.2 stored in array descriptions of format 2.

See driver.core.descriptions for the format. The result depends only on the input, so all replicas agree, and
a description without credentials stays as it is.
"""

import pickle
import pickletools
import re
import zlib
from typing import Any

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from reorder.coordinator.record import CommitCut, Record, RecordCommand
from reorder.primitives.pickle_graph import Call, Global, dump_graph, iterate_graph, load_graph
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE, make_public_pickle, remove_credentials
from reorder.protocol.cluster import Binding

_DESCRIPTION_FORMAT = 2
_REMOTE_PREFIX = b"@"
_STORAGE_CLIENT_PATTERN = re.compile(
    r"(adlfs|aiohttp|azure|boto3|botocore|fsspec|gcsfs|google|icechunk|obstore|pydap|requests|s3fs)[.:]"
)
_ANY_NAME_PATTERN = re.compile("")


def clean_log_value(data: bytes, is_snapshot: bool) -> bytes:
    """Return the state of a snapshot, or the command of an entry, without credentials."""
    if not data:
        return data
    value: Any = msgpack.decode(data, type=Record if is_snapshot else RecordCommand)
    if not isinstance(value, Record | CommitCut):
        return data
    bindings: Any = value.catalog.bindings if isinstance(value, Record) else value.cut.bindings
    cleaned = {key: binding and _clean_binding(binding) for key, binding in bindings.items()}
    if cleaned == bindings:
        return data
    bindings.update(cleaned)
    return msgpack.encode(value)


def _clean_binding(binding: Binding) -> Binding:
    try:
        description_format, is_compressed, body = msgpack.decode(binding.value, type=tuple[int, bool, bytes])
    except DecodeError:
        return binding
    if description_format != _DESCRIPTION_FORMAT:
        return binding
    body = zlib.decompress(body) if is_compressed else body
    # The body is either one shared payload, or the fields of an array.
    is_payload = body.startswith((pickle.PROTO, _REMOTE_PREFIX))
    fields = body if is_payload else msgpack.decode(body)
    if (cleaned := _clean_fields(fields)) == fields:
        return binding
    body = cleaned if is_payload else msgpack.encode(cleaned)
    envelope = (description_format, is_compressed, zlib.compress(body, 1) if is_compressed else body)
    return replace(binding, value=msgpack.encode(envelope))


def _clean_fields(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_clean_fields, value))
    if isinstance(value, dict):
        return {name: _clean_fields(item) for name, item in value.items()}
    try:
        return _clean_payload(value) if isinstance(value, bytes) else value
    except pickle.UnpicklingError:
        return value


def _clean_payload(data: bytes) -> bytes:
    if data.startswith(_REMOTE_PREFIX + pickle.PROTO) and b"load_remote_source" in data:
        call = load_graph(data[1:])
        if (public_data := make_public_pickle(call.args[0]) or MISSING_SOURCE_PICKLE) == call.args[0]:
            return data
        return _REMOTE_PREFIX + dump_graph(call.function(public_data))
    if not data.startswith(pickle.PROTO):
        return data
    if b"xarray.core.data" in data and b"_close" in data:
        nodes = list(iterate_graph(load_graph(data)))
        dtypes = [node.args[0] for node in nodes if isinstance(node, Call) and node.name == "numpy:dtype"]
        if dtypes != ["u1"]:
            return data
        headers = [node for node in nodes if isinstance(node, bytes | bytearray)]
        header = bytes(max(headers, key=len, default=b""))
        return data.replace(header, _clean_header(header))
    has_url = b"://" in data or b"/vsi" in data
    if has_url and b"reorder.xarray.compat.readers" in data and isinstance(root := load_graph(data), Call):
        names = [node.name for node in iterate_graph(root) if isinstance(node, Global)]
        if any(map(_STORAGE_CLIENT_PATTERN.match, names)):
            return make_public_pickle(data) or MISSING_SOURCE_PICKLE
        # This is the only description of the array, so an unknown class alone does not remove it.
        return make_public_pickle(data, _ANY_NAME_PATTERN) or MISSING_SOURCE_PICKLE
    return data


def _clean_header(header: bytes) -> bytes:
    """Clean the pickle of a published xarray object. Its length is the shape of an array, so it is kept."""
    root, is_changed = load_graph(header), False
    for node in iterate_graph(root):
        if not isinstance(node, Call) or not isinstance(node.state, tuple):
            continue
        # The state of an object with __slots__ is (__dict__, slots).
        for attributes in (part for part in node.state if isinstance(part, dict)):
            if attributes.get("_close") is not None:
                attributes["_close"], is_changed = None, True
            encoding = attributes.get("_encoding")
            if isinstance(encoding, dict) and isinstance(source := encoding.get("source"), str):
                encoding["source"] = remove_credentials(source)
                is_changed |= encoding["source"] != source
    if not is_changed:
        return header
    cleaned = pickletools.optimize(dump_graph(root))
    return cleaned.ljust(len(header), b"\0") if len(cleaned) <= len(header) else header
