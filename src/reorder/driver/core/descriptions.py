"""The stored format of an array's description: the value of a Binding in the coordinators' catalog.

In format 2 a large payload, such as the source of a file, is a binding of its own under its digest. It is
recorded once however many arrays use it, and removed by the cut that removes its last user.
"""

import logging
import pickle
import re
import zlib
from collections import Counter
from collections.abc import Collection, Mapping
from functools import partial

from msgspec import Struct, msgpack
from msgspec.structs import replace

from reorder.driver.call_site import escape_surrogates, get_source_name
from reorder.driver.launch import Origin, Value
from reorder.errors import ClusterError
from reorder.primitives.expressions import Expression, Stored, iterate_leaves, migrate_expressions
from reorder.primitives.payload import REFERENCE_PREFIX, IndexPayload, Payload
from reorder.primitives.remote import PrivatePayload, RemotePayload
from reorder.primitives.s3_variables import add_s3_variables_to_pickle
from reorder.protocol.cluster import Binding, Catalog
from reorder.protocol.grid import Grid

DESCRIPTION_FORMAT = 2
PAYLOAD_KEY_PREFIX = "payload/"
MAX_EMBEDDED_PAYLOAD_BYTES = 200
MIN_COMPRESSED_BYTES = 1024

_REMOTE_PREFIX = b"@"
"""Precedes the data of a RemotePayload. A pickle never begins with it."""

_SOURCE_PATTERN = re.compile(rb"reorder\.(files\.(decoding|zarr_source)|xarray\.compat\.readers)")
_PRIVATE_CLASS_PATTERN = re.compile(rb"xarray\.(backends|coding|core)\.|zarr\.core\.metadata\.")
_LOADER_PREFIX = pickle.PROTO + b"\x05" + pickle.GLOBAL + b"reorder.files."
_logger = logging.getLogger(__name__)


class _Header(Struct, array_like=True):
    format: int


class _Envelope(_Header):
    is_compressed: bool
    body: bytes


_Version1 = tuple[int, Expression, Grid, tuple[int, str, str, int]]
_Body = tuple[Expression, Grid, tuple[int, str, bytes, int], bytes]


class DescriptionTable:
    """The descriptions in the committed catalog, and how many of them use each shared payload."""

    def __init__(self) -> None:
        self._payload_keys: dict[str, Collection[str]] = {}
        self._use_counts: Counter[str] = Counter()
        self._dangling_keys: dict[str, None] = {}
        """Of bindings to a removed version, which 0.3.0 could commit. The next cut drops them."""

    def decode_catalog(self, catalog: Catalog) -> dict[str, Value]:
        """Return the arrays of catalog by key. They refer to the instances in catalog.versions."""
        values, payloads = {}, dict[str, Payload]()
        for key, binding in catalog.bindings.items():
            if key.startswith(PAYLOAD_KEY_PREFIX):
                continue
            used_keys: set[str] = set()
            value = _decode_value(binding, partial(_resolve_payload, catalog, payloads, used_keys), catalog)
            if value is None:
                _logger.warning("The array %r from %s is dropped: its data was freed.", key, binding.label)
                self._dangling_keys[key] = None
            else:
                values[key] = value
            self._record_uses(key, used_keys)
        return values

    def encode_cut(
        self, values: Mapping[str, Value | None], durable_keys: Collection[str]
    ) -> dict[str, Binding | None]:
        """Return the catalog entries of the next cut. None removes an entry."""
        bindings: dict[str, Binding | None] = {}
        count_changes: Counter[str] = Counter()
        for key, value in {**self._dangling_keys, **values}.items():
            payloads: dict[str, Payload] = {}
            bindings[key] = None if value is None else _encode_value(value, key in durable_keys, payloads)
            count_changes.subtract(self._payload_keys.get(key, ()))
            count_changes.update(payloads.keys())
            for payload_key, payload in payloads.items():
                if payload_key not in self._use_counts and payload_key not in bindings:
                    bindings[payload_key] = Binding("", _wrap_body(_get_stored_data(payload)))
        bindings.update(
            (key, None) for key, change in count_changes.items() if not self._use_counts[key] + change
        )
        return bindings

    def commit_cut(self, values: Mapping[str, Value | None]) -> None:
        """Call this when the result of encode_cut for values has committed."""
        values, self._dangling_keys = {**self._dangling_keys, **values}, {}
        for key, value in values.items():
            payloads: dict[str, Payload] = {}
            if value is not None and type(value.expression) is not Stored:
                msgpack.encode(value.expression, enc_hook=partial(_encode_payload, payloads))
            self._record_uses(key, set(payloads))

    def _record_uses(self, key: str, payload_keys: set[str]) -> None:
        self._use_counts.update(payload_keys)
        for payload_key in self._payload_keys.pop(key, ()):
            self._use_counts[payload_key] -= 1
            if not self._use_counts[payload_key]:
                del self._use_counts[payload_key]
        if payload_keys:
            self._payload_keys[key] = payload_keys


def _wrap_body(body: bytes) -> bytes:
    is_compressed = len(body) >= MIN_COMPRESSED_BYTES
    return msgpack.encode(
        _Envelope(DESCRIPTION_FORMAT, is_compressed, zlib.compress(body, 1) if is_compressed else body)
    )


def _unwrap_body(data: bytes) -> bytes:
    envelope = msgpack.decode(data, type=_Envelope)
    return zlib.decompress(envelope.body) if envelope.is_compressed else envelope.body


def _get_public_payload(payload: Payload) -> Payload:
    return payload.public_payload if isinstance(payload, PrivatePayload) else payload


def _get_stored_data(payload: Payload) -> bytes:
    data = _get_public_payload(payload).data
    return _REMOTE_PREFIX + data if type(payload) is RemotePayload else data


def _encode_payload(payloads: dict[str, Payload], payload: Payload) -> bytes:
    if type(payload) is IndexPayload or len(_get_public_payload(payload).data) <= MAX_EMBEDDED_PAYLOAD_BYTES:
        return _get_stored_data(payload)
    # The digest of a pickle with a password in it would allow guessing the password.
    digest = _get_public_payload(payload).get_digest()
    payloads[_get_payload_key(digest)] = payload
    return digest


def _get_payload_key(digest: bytes) -> str:
    return PAYLOAD_KEY_PREFIX + digest[len(REFERENCE_PREFIX) :].hex()


def _encode_value(value: Value, is_durable: bool, payloads: dict[str, Payload]) -> Binding:
    # A later driver cannot map the temporary file of a notebook cell to the cell's name.
    origin = replace(value.origin, filename=get_source_name(value.origin.filename))
    fields = (
        origin.launch_index,
        escape_surrogates(origin.operation),
        _encode_filename(origin.filename),
        origin.lineno,
    )
    body = msgpack.encode(
        (value.expression, value.tiles, fields, value.views), enc_hook=partial(_encode_payload, payloads)
    )
    return Binding(escape_surrogates(origin.label), _wrap_body(body), is_durable, value.is_recomputed)


def _encode_filename(filename: str) -> bytes:
    return filename.encode(errors="surrogatepass")


def _resolve_payload(
    catalog: Catalog, payloads: dict[str, Payload], used_keys: set[str], payload_type: type, data: bytes
) -> Payload:
    if payload_type is IndexPayload:
        return IndexPayload(data)
    if not data.startswith(REFERENCE_PREFIX):
        if not data.startswith(_REMOTE_PREFIX):
            return Payload(_migrate_source(data))
        data = data.removeprefix(_REMOTE_PREFIX)
        return RemotePayload(_migrate_source(add_s3_variables_to_pickle(data)), _migrate_source(data))
    used_keys.add(key := _get_payload_key(data))
    if key not in payloads:
        payloads[key] = _resolve_payload(
            catalog, payloads, used_keys, payload_type, _unwrap_body(catalog.bindings[key].value)
        )
    return payloads[key]


def _migrate_source(data: bytes) -> bytes:
    """Have files.stored_sources load a source that holds private objects of another library."""
    is_source = data.endswith(pickle.STOP) and _SOURCE_PATTERN.search(data)
    if not is_source or data.startswith(_LOADER_PREFIX) or not _PRIVATE_CLASS_PATTERN.search(data):
        return data
    return _make_loader_call(b"stored_sources\nload_source\n", data)


def _migrate_payload(payload_type: type, data: bytes) -> Payload:
    """Of format 1, whose classes in this package have moved."""
    if payload_type is IndexPayload:
        return IndexPayload(data)
    return Payload(_make_loader_call(b"version_1\nload_payload\n", data) if b"reorder." in data else data)


def _make_loader_call(function: bytes, data: bytes) -> bytes:
    """Return a pickle that calls a function of a module in reorder.files with data.

    The migration runs in the process that uses the source, so attaching imports no library and cannot fail.
    """
    argument = pickle.BINBYTES8 + len(data).to_bytes(8, "little") + data
    return _LOADER_PREFIX + function + argument + pickle.TUPLE1 + pickle.REDUCE + pickle.STOP


def _decode_value(binding: Binding, resolve_payload: partial[Payload], catalog: Catalog) -> Value | None:
    """Return None if catalog lacks a version of binding."""
    description_format = msgpack.decode(binding.value, type=_Header).format
    if description_format == 1:
        _, expression, tiles, fields = msgpack.decode(
            migrate_expressions(binding.value), type=_Version1, dec_hook=_migrate_payload
        )
        origin, views = Origin(*fields), b""
    elif description_format == DESCRIPTION_FORMAT:
        body = migrate_expressions(_unwrap_body(binding.value))
        expression, tiles, (index, operation, filename, lineno), views = msgpack.decode(
            body, type=_Body, dec_hook=resolve_payload
        )
        origin = Origin(index, operation, filename.decode(errors="surrogatepass"), lineno)
    else:
        raise ClusterError(
            f"the array from {binding.label} has format={description_format}, but this release reads "
            f"formats up to {DESCRIPTION_FORMAT}; upgrade reorder"
        )
    for leaf in iterate_leaves(expression):
        if type(leaf) is Stored:
            if leaf.version.id not in catalog.versions:
                return None
            leaf.version = catalog.versions[leaf.version.id]
    return Value(expression, tiles, origin, views)
