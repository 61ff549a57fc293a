"""Derives signed S3 requests from one that botocore has built, in a fiftieth of botocore's time.

The template has the effect of every option of s3fs, such as the endpoint, headers and credentials.
It is used only if this module reproduces botocore's signature of it.
"""

import hmac
import re
import time
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from hashlib import sha256
from types import SimpleNamespace
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, quote, urlsplit

TEMPLATE_KEY = "reorder-template"
PAYLOAD_HASH_HEADER = "x-amz-content-sha256"

_TEMPLATE_SECONDS = 120.0
"""S3 accepts a signature for 15 minutes, and botocore refreshes credentials 10 minutes before they expire."""
_AUTHORIZATION_PATTERN = re.compile(
    r"(?P<prefix>AWS4-HMAC-SHA256 Credential=.*/(?P<scope>\d{8}/[^/]*/[^/]+/aws4_request), "
    r"SignedHeaders=(?P<names>[^,]+), Signature=)[0-9a-f]+"
)

_interception: ContextVar[SimpleNamespace | None] = ContextVar("reorder_interception", default=None)


class SignedRequest(NamedTuple):
    method: str
    scheme: str
    host: str
    target: str
    headers: dict[str, str]


class _InterceptedRequest(BaseException):
    """Passes through the retry loops of botocore and s3fs."""


class RequestTemplate:
    """A request for the object TEMPLATE_KEY."""

    def __init__(self, request: Any, secret_key: str) -> None:
        self._expiry_time = time.time() + _TEMPLATE_SECONDS
        self._method, self._url = request.method, urlsplit(request.url)
        self._query = dict(parse_qsl(self._url.query, keep_blank_values=True))
        self._headers = {"host": self._url.netloc} | {
            name.lower(): value.decode() if isinstance(value, bytes) else value
            for name, value in request.headers.items()
            if name.lower() not in ("content-length", "expect")
        }
        authorization = self._headers.get("authorization")
        self._match = _AUTHORIZATION_PATTERN.fullmatch(authorization or "")
        self._signing_key = f"AWS4{secret_key}".encode()
        for part in self._match["scope"].split("/") if self._match else ():
            self._signing_key = hmac.digest(self._signing_key, part.encode(), "sha256")
        self.is_usable = self._url.path.endswith(f"/{TEMPLATE_KEY}") and (
            authorization is None
            or (
                self._match is not None
                and "x-amz-date" in self._headers
                and self.sign_request(TEMPLATE_KEY, {}, {}).headers["authorization"] == authorization
            )
        )

    @property
    def has_expired(self) -> bool:
        return time.time() > self._expiry_time

    def sign_request(self, key: str, query: Mapping[str, str], headers: Mapping[str, str]) -> SignedRequest:
        """key is relative to the bucket. Of headers, in lower case, only those of the template are signed."""
        path = self._url.path.removesuffix(TEMPLATE_KEY) + quote(key)
        pairs = sorted({**self._query, **query}.items())
        query_text = "&".join([f"{quote(name, safe='')}={quote(value, safe='')}" for name, value in pairs])
        headers = {**self._headers, **headers}
        if match := self._match:
            lines = [f"{name}:{' '.join(headers[name].split())}" for name in match["names"].split(";")]
            lines = [self._method, path, query_text, *lines, "", match["names"], headers[PAYLOAD_HASH_HEADER]]
            digest = sha256("\n".join(lines).encode()).hexdigest()
            text = f"AWS4-HMAC-SHA256\n{headers['x-amz-date']}\n{match['scope']}\n{digest}"
            signature = hmac.digest(self._signing_key, text.encode(), "sha256")
            headers["authorization"] = match["prefix"] + signature.hex()
        target = f"{path}?{query_text}" if pairs else path
        return SignedRequest(self._method, self._url.scheme, self._url.netloc, target, headers)


def _record_signer(request: Any, request_signer: Any, **_: Any) -> None:
    if (interception := _interception.get()) is not None:
        interception.signer = request_signer
        if request.method == "PUT":  # The signature covers the body's CRC-32, as it does by default with TLS.
            request.context["client_config"] = SimpleNamespace(s3={"payload_signing_enabled": False})


def _intercept_request(request: Any, **_: Any) -> None:
    if _interception.get() is not None:
        raise _InterceptedRequest(request)


def register_handlers(client: Any) -> None:
    """Prepare a client of aiobotocore for create_template."""
    events = client.meta.events
    events.register("before-sign.s3", _record_signer, unique_id="reorder-signer")
    events.register_last("before-send.s3", _intercept_request, unique_id="reorder-interception")


async def create_template(make_request: Callable[[], Awaitable[object]]) -> RequestTemplate:
    """make_request calls a prepared client for TEMPLATE_KEY. Nothing is sent. Run this as its own task."""
    _interception.set(interception := SimpleNamespace())
    try:
        await make_request()
    except _InterceptedRequest as error:
        request = error.args[0]
    else:
        raise RuntimeError("the client of the request was not prepared with register_handlers")
    finally:
        _interception.set(None)
    is_signed = "Authorization" in request.headers
    credentials = await interception.signer._credentials.get_frozen_credentials() if is_signed else None
    return RequestTemplate(request, credentials.secret_key if credentials else "")
