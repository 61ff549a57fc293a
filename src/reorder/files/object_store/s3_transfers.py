"""Makes the frequent and the large requests to S3 on blocking connections, in the calling thread.

aiobotocore takes 2 ms per request, copies a body four times and hashes it twice. After any outcome but
success the caller repeats the request through s3fs, which has the retries, redirects and error messages.
See journal/decisions/s3-transfers.md.
"""

import os
import select
import ssl
import threading
import time
from base64 import b64encode
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection
from importlib import import_module
from typing import Any
from xml.sax.saxutils import escape

import deflate

from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.s3_signing import (
    PAYLOAD_HASH_HEADER,
    TEMPLATE_KEY,
    RequestTemplate,
    SignedRequest,
    create_template,
    register_handlers,
)
from reorder.files.object_store.store_client import Upload
from reorder.primitives.block_store import Buffer, RangeRead

MIN_BODY_BYTES = 64 << 10
"""A smaller upload gains nothing."""
MAX_BODY_BYTES = 1 << 30
PAUSE_SECONDS = 5.0
"""After an unexpected outcome, all requests go through s3fs for this long."""

_PIECE_BYTES = 256 << 10
"""Fits in the processor's cache. A socket's timeout applies to each piece."""
_CRC32_HEADER = "x-amz-checksum-crc32"

_XML_NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/"
_MAX_FILE_SYSTEMS = 8
_MAX_IDLE_CONNECTIONS = 64
"""Per file system and host. Those of all file systems must fit in a client's limit of 1,024 descriptors."""
_TEMPLATE_OPTIONS: dict[str, dict[str, Any]] = {
    "complete_multipart_upload": {"UploadId": "0", "MultipartUpload": {"Parts": []}},
    "get_object": {},
    "list_parts": {"UploadId": "0"},
    "put_object": {"Body": b"", "ChecksumCRC32": "0"},
    "upload_part": {"Body": b"", "ChecksumCRC32": "0", "UploadId": "0", "PartNumber": 1},
}
"""By the method of botocore. Each request replaces the values."""

_transfers: dict[Any, "S3Transfers | None"] = {}
_transfers_lock = threading.Lock()
_inherited_transfers: list[object] = []
"""Are never freed, because the finalizer of an open socket makes a system call that ends a confined fork."""


class TransferError(Exception):
    """The request must be repeated through s3fs. An upload may have taken effect."""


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
    """The connections of one process to the service of one file system of s3fs.

    A path begins with the bucket. Each method may raise TransferError.
    """

    def __init__(self, file_system: Any, config: Any, verify: bool | str) -> None:
        self._file_system = file_system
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
        self._templates: dict[tuple[str, str], RequestTemplate] = {}
        self._resume_time = 0.0

    def _take_connection(self, scheme: str, host: str) -> HTTPConnection:
        with self._lock:
            connections = self._idle_connections.setdefault((scheme, host), [])
            while connections:
                if _is_open(connection := connections.pop()):
                    return connection
                connection.close()
            if scheme == "http":
                return HTTPConnection(host, timeout=self._timeout)
            if self._tls_context is None:  # Loading the certificates takes 20 ms.
                path = import_module("botocore.httpsession").get_cert_path(self._verify)
                self._tls_context = ssl.create_default_context(cafile=path)
            return HTTPSConnection(host, timeout=self._timeout, context=self._tls_context)

    async def _make_template_request(self, method: str, bucket: str) -> None:
        await self._file_system.set_session()
        register_handlers(await self._file_system.get_s3(bucket))
        options = self._file_system.req_kw | _TEMPLATE_OPTIONS[method]
        await self._file_system._call_s3(method, Bucket=bucket, Key=TEMPLATE_KEY, **options)

    def _sign_request(
        self, method: str, path: str, query: Mapping[str, str], headers: Mapping[str, str]
    ) -> SignedRequest:
        bucket, key, _ = self._file_system.split_path(path)
        with self._lock:
            template = self._templates.get((method, bucket))
            if template is None or template.has_expired:
                template = wait_for(create_template(partial(self._make_template_request, method, bucket)))
                self._templates[method, bucket] = template
        if not template.is_usable:
            raise TransferError
        return template.sign_request(key, query, headers)

    @contextmanager
    def _exchange_request(
        self, method: str, path: str, query: Mapping[str, str], headers: Mapping[str, str], body: Any = None
    ) -> Iterator[HTTPResponse]:
        """Yield the response. The block must read its whole body."""
        if time.monotonic() < self._resume_time:
            raise TransferError
        connection = None
        try:
            request = self._sign_request(method, path, query, headers)
            connection = self._take_connection(request.scheme, request.host)
            connection.request(request.method, request.target, body, request.headers)
            with connection.getresponse() as response:
                yield response
                if not response.isclosed() or response.length:
                    raise TransferError
            with self._lock:
                if len(idle := self._idle_connections[request.scheme, request.host]) < _MAX_IDLE_CONNECTIONS:
                    idle.append(connection)
                    connection = None
        except Exception as error:
            self._resume_time, self._templates = time.monotonic() + PAUSE_SECONDS, {}
            raise TransferError from error
        finally:
            if connection is not None:
                connection.close()

    def read_object(self, path: str, headers: Mapping[str, str]) -> tuple[bytes | None, str | None]:
        """Return the body and the ETag, or None twice if the object does not exist. headers has the range."""
        with self._exchange_request("get_object", path, {}, headers) as response:
            data = response.read()
            if response.status == 404 and b"<Code>NoSuchKey</Code>" in data:
                return None, None
            is_delimited = response.length is not None or response.chunked
            if response.status != (206 if headers else 200) or not is_delimited:
                raise TransferError
            _check_response_checksum(response, data)
            return data, response.headers.get("ETag", "").strip('"')

    def read_ranges(self, path: str, ranges: Sequence[RangeRead]) -> None:
        """Fill ranges of bytes, whose offsets increase, with one request. The gaps are read and discarded."""
        position, stop = ranges[0][1], ranges[-1][1] + len(ranges[-1][2])
        headers = {"range": f"bytes={position}-{stop - 1}"}
        with self._exchange_request("get_object", path, {}, headers) as response:
            if response.status != 206 or response.length != stop - position:
                raise TransferError
            for _, offset, buffer in ranges:
                if len(response.read(offset - position)) + position != offset:
                    raise TransferError
                if response.readinto(buffer) != len(buffer):
                    raise TransferError
                position = offset + len(buffer)

    def send_body(
        self, method: str, path: str, buffers: Sequence[Buffer], query: Mapping[str, str], is_new: bool
    ) -> str:
        """Make a request of put_object or upload_part, and return the ETag."""
        views = [view.cast("B") for item in buffers if (view := memoryview(item)).nbytes]
        byte_count = sum(map(len, views))
        if not (self._has_default_uploads and MIN_BODY_BYTES <= byte_count <= MAX_BODY_BYTES):
            raise TransferError
        headers = {_CRC32_HEADER: _encode_crc32(views), "content-length": str(byte_count)}
        headers |= {"if-none-match": "*"} if is_new else {}
        with self._exchange_request(method, path, query, headers, _iterate_pieces(views)) as response:
            response.read()
            if response.status != 200 or not (tag := response.headers.get("ETag")):
                raise TransferError
            return tag

    def confirm_upload(self, path: str, upload: Upload) -> None:
        with self._exchange_request("list_parts", path, {"uploadId": upload.id}, {}) as response:
            if b"<ListPartsResult" not in response.read() or response.status != 200:
                raise TransferError

    def complete_upload(self, path: str, upload: Upload) -> None:
        """S3 can report an error in a response with status 200."""
        parts = "".join(
            f"<Part><PartNumber>{number}</PartNumber><ETag>{escape(tag)}</ETag></Part>"
            for number, tag in enumerate(upload.part_tags, 1)
        )
        body = f'<CompleteMultipartUpload xmlns="{_XML_NAMESPACE}">{parts}</CompleteMultipartUpload>'.encode()
        query, headers = {"uploadId": upload.id}, {PAYLOAD_HASH_HEADER: sha256(body).hexdigest()}
        with self._exchange_request("complete_multipart_upload", path, query, headers, body) as response:
            if b"</CompleteMultipartUploadResult>" not in response.read() or response.status != 200:
                raise TransferError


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
    return S3Transfers(file_system, config, verify) if is_ordinary and verify else None


def get_transfers(file_system: Any) -> S3Transfers:
    """file_system is that of s3fs. Raise TransferError if all of its requests must go through it."""
    with _transfers_lock:
        if file_system not in _transfers:
            try:
                client = wait_for(file_system.set_session())
            except Exception as error:
                raise TransferError from error
            if len(_transfers) == _MAX_FILE_SYSTEMS:
                del _transfers[next(iter(_transfers))]
            _transfers[file_system] = _create_transfers(file_system, client)
        if (transfers := _transfers[file_system]) is None:
            raise TransferError
        return transfers


def _forget_transfers() -> None:
    """A forked process must not share connections with its parent."""
    global _transfers_lock
    _transfers_lock = threading.Lock()
    _inherited_transfers.extend(_transfers.values())
    _transfers.clear()


os.register_at_fork(after_in_child=_forget_transfers)
