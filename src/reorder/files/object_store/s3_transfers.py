"""Moves the bodies of S3 objects on blocking connections, in the calling thread.

botocore builds and signs each request, so every option and credential of s3fs applies. Only the exchange
bypasses aiobotocore, which copies a body four times and hashes it twice. After any outcome but plain success
the caller repeats the request through s3fs, which has the retries, redirects and error messages.
See journal/decisions/s3-transfers.md.
"""

import os
import select
import ssl
import threading
import time
from base64 import b64encode
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection
from importlib import import_module
from types import SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import deflate

from reorder.files.object_store.event_loop import wait_for
from reorder.primitives.block_store import Buffer, RangeRead

MIN_BODY_BYTES = 64 << 10
"""A smaller upload gains nothing."""
MAX_BODY_BYTES = 1 << 30
PAUSE_SECONDS = 5.0
"""After an unexpected outcome, all requests go through s3fs for this long."""

_SIGNATURE_SECONDS = 120.0
"""S3 accepts a signature for 15 minutes, and botocore refreshes credentials 10 minutes before they expire."""
_MAX_SIGNED_READS = 2048
_PIECE_BYTES = 256 << 10
"""Fits in the processor's cache. A socket's timeout applies to each piece."""
_CRC32_HEADER = "x-amz-checksum-crc32"

ObjectCall = Callable[..., Awaitable[Any]]
"""Calls a method of aiobotocore, by name, for one object."""

_is_signing_only: ContextVar[bool] = ContextVar("reorder_signing_only", default=False)
_transfers: WeakKeyDictionary[Any, "S3Transfers | None"] = WeakKeyDictionary()
_transfers_lock = threading.Lock()


class TransferError(Exception):
    """The request must be repeated through s3fs. An upload may have taken effect."""


class _SignedRequest(NamedTuple):
    url: str
    headers: dict[str, str]
    time: float


class _InterceptedRequest(BaseException):
    """Passes through the retry loops of botocore and s3fs."""


def _omit_payload_hash(request: Any, **_: Any) -> None:
    """The signature covers the body's CRC-32 instead, as it does by default with TLS."""
    if _is_signing_only.get() and request.method == "PUT":
        request.context["client_config"] = SimpleNamespace(s3={"payload_signing_enabled": False})


def _intercept_request(request: Any, **_: Any) -> None:
    if _is_signing_only.get():
        headers = {
            name: value.decode() if isinstance(value, bytes) else value
            for name, value in request.headers.items()
            if name.lower() not in ("content-length", "expect")
        }
        raise _InterceptedRequest(_SignedRequest(request.url, headers, time.monotonic()))


def register_handlers(client: Any) -> None:
    """Prepare a client of aiobotocore for the ObjectCall of S3Transfers."""
    events = client.meta.events
    events.register("before-sign.s3", _omit_payload_hash, unique_id="reorder-payload-hash")
    events.register_last("before-send.s3", _intercept_request, unique_id="reorder-interception")


def _sign_request(call: ObjectCall, method: str, **options: Any) -> _SignedRequest:
    async def intercept_call() -> _SignedRequest:
        _is_signing_only.set(True)
        try:
            await call(method, **options)
        except _InterceptedRequest as interception:
            request: _SignedRequest = interception.args[0]
            return request
        raise TransferError

    return wait_for(intercept_call())


def _encode_crc32(buffers: Sequence[Buffer]) -> str:
    checksum = 0
    for buffer in buffers:
        checksum = deflate.crc32(buffer, checksum)
    return b64encode(checksum.to_bytes(4)).decode()


def _iterate_pieces(views: Sequence[memoryview]) -> Iterator[Buffer]:
    """Split large buffers, and join small ones."""
    pending = bytearray()
    for view in views:
        is_small = 8 * len(view) < _PIECE_BYTES
        if pending and (not is_small or len(pending) >= _PIECE_BYTES):
            yield pending
            pending = bytearray()
        if is_small:
            pending += view
        else:
            yield from (view[start : start + _PIECE_BYTES] for start in range(0, len(view), _PIECE_BYTES))
    yield pending


def _is_open(connection: HTTPConnection) -> bool:
    """An idle connection becomes readable when the service closes it."""
    if connection.sock is None:
        return False
    (poller := select.poll()).register(connection.sock, select.POLLIN)
    return not poller.poll(0)


def _check_response_checksum(response: HTTPResponse, data: bytes) -> None:
    """Leave to botocore the other algorithms that it validates. The checksum of parts has a dash."""
    for name in (_CRC32_HEADER, "x-amz-checksum-sha1", "x-amz-checksum-sha256"):
        expected = response.headers.get(name, "-")
        if "-" not in expected and (name != _CRC32_HEADER or expected != _encode_crc32([data])):
            raise TransferError


class S3Transfers:
    """The connections of one process to the service of one client. Each method may raise TransferError."""

    def __init__(self, config: Any, verify: bool | str) -> None:
        self._verify = verify
        self._timeout = config.read_timeout and max(config.read_timeout, config.connect_timeout or 0)
        self._has_default_uploads = (
            getattr(config, "request_checksum_calculation", None) == "when_supported"
            and not (config.s3 or {}).get("payload_signing_enabled")
            and config.signature_version != "s3"
        )
        self._lock = threading.Lock()
        self._tls_context: ssl.SSLContext | None = None
        self._idle_connections: dict[tuple[str, str], list[HTTPConnection]] = {}
        self._signed_reads: dict[str, _SignedRequest] = {}
        self._resume_time = 0.0

    def _take_connection(self, scheme: str, host: str) -> HTTPConnection:
        with self._lock:
            connections = self._idle_connections.setdefault((scheme, host), [])
            while connections:
                if _is_open(connection := connections.pop()):
                    return connection
                connection.close()
            if scheme == "http:":
                return HTTPConnection(host, timeout=self._timeout)
            if self._tls_context is None:  # Loading the certificates takes 20 ms.
                path = import_module("botocore.httpsession").get_cert_path(self._verify)
                self._tls_context = ssl.create_default_context(cafile=path)
            return HTTPSConnection(host, timeout=self._timeout, context=self._tls_context)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        if time.monotonic() < self._resume_time:
            raise TransferError
        try:
            yield
        except Exception as error:
            self._resume_time, self._signed_reads = time.monotonic() + PAUSE_SECONDS, {}
            raise TransferError from error

    @contextmanager
    def _exchange_request(
        self, method: str, request: _SignedRequest, headers: dict[str, str], body: Any = None
    ) -> Iterator[HTTPResponse]:
        """Yield the response. The block must read its whole body."""
        scheme, _, host, path = request.url.split("/", 3)
        connection = self._take_connection(scheme, host)
        try:
            connection.request(method, f"/{path}", body, request.headers | headers)
            with connection.getresponse() as response:
                yield response
                if not response.isclosed() or response.length:
                    raise TransferError
        except BaseException:
            connection.close()
            raise
        self._idle_connections[scheme, host].append(connection)

    def _sign_read(self, call: ObjectCall, path: str) -> _SignedRequest:
        """The signature does not cover the range, so it serves all reads of the object."""
        request = self._signed_reads.get(path)
        if request is None or time.monotonic() - request.time > _SIGNATURE_SECONDS:
            if len(self._signed_reads) >= _MAX_SIGNED_READS:
                self._signed_reads = {}
            request = self._signed_reads[path] = _sign_request(call, "get_object")
        return request

    def read_object(
        self, call: ObjectCall, path: str, headers: dict[str, str]
    ) -> tuple[bytes | None, str | None]:
        """Return the body and the ETag, or None twice if the object does not exist."""
        with (
            self._translate_errors(),
            self._exchange_request("GET", self._sign_read(call, path), headers) as response,
        ):
            data = response.read()
            if response.status == 404 and b"<Code>NoSuchKey</Code>" in data:
                return None, None
            if response.status != (206 if headers else 200):
                raise TransferError
            if response.length is None and not response.chunked:  # Truncation could not be detected.
                raise TransferError
            _check_response_checksum(response, data)
            return data, response.headers.get("ETag", "").strip('"')

    def read_ranges(self, call: ObjectCall, path: str, ranges: Sequence[RangeRead]) -> None:
        """Fill ranges of bytes, whose offsets increase, with one request. The gaps are read and discarded."""
        position, stop = ranges[0][1], ranges[-1][1] + len(ranges[-1][2])
        headers = {"Range": f"bytes={position}-{stop - 1}"}
        with (
            self._translate_errors(),
            self._exchange_request("GET", self._sign_read(call, path), headers) as response,
        ):
            if response.status != 206 or response.length != stop - position:
                raise TransferError
            for _, offset, buffer in ranges:
                if len(response.read(offset - position)) + position != offset:
                    raise TransferError
                if response.readinto(buffer) != len(buffer):
                    raise TransferError
                position = offset + len(buffer)

    def send_body(self, call: ObjectCall, method: str, buffers: Sequence[Buffer], **options: Any) -> str:
        """Make a request of put_object or upload_part, and return the ETag."""
        views = [view.cast("B") for item in buffers if (view := memoryview(item)).nbytes]
        byte_count = sum(map(len, views))
        if not (self._has_default_uploads and MIN_BODY_BYTES <= byte_count <= MAX_BODY_BYTES):
            raise TransferError
        with self._translate_errors():
            request = _sign_request(call, method, Body=b"", ChecksumCRC32=_encode_crc32(views), **options)
            headers = {"Content-Length": str(byte_count)}
            with self._exchange_request("PUT", request, headers, _iterate_pieces(views)) as response:
                response.read()
                if response.status != 200:
                    raise TransferError
                tag: str = response.headers["ETag"]
                return tag


def _create_transfers(file_system: Any, client: Any) -> S3Transfers | None:
    """Return None if only aiobotocore can make the connections, or if the user's code may observe them."""
    config, options = client.meta.config, file_system.storage_options
    verify = getattr(client._endpoint.http_session, "_verify", None)
    is_ordinary = (
        type(file_system).__module__ == "s3fs.core"
        and "session" not in options
        and {"connector_args", "http_session_cls"}.isdisjoint(file_system.config_kwargs)
        and {"ChecksumAlgorithm", "Range"}.isdisjoint(file_system.s3_additional_kwargs)
        and not (config.proxies or config.client_cert)
        and not import_module("botocore.utils").get_environ_proxies(client.meta.endpoint_url).keys()
        & {"http", "https"}
    )
    return S3Transfers(config, verify) if is_ordinary and verify else None


def get_transfers(file_system: Any) -> S3Transfers:
    """file_system is that of s3fs. Raise TransferError if all of its requests must go through it."""
    with _transfers_lock:
        if file_system not in _transfers:
            try:
                client = wait_for(file_system.set_session())
            except Exception as error:
                raise TransferError from error
            _transfers[file_system] = _create_transfers(file_system, client)
        if (transfers := _transfers[file_system]) is None:
            raise TransferError
        return transfers


def _forget_transfers() -> None:
    """A forked process must not share connections with its parent."""
    global _transfers_lock
    _transfers_lock = threading.Lock()
    _transfers.clear()


os.register_at_fork(after_in_child=_forget_transfers)
