"""Requests through fsspec's HTTP file system that also return what the response says about the version.

Stored array descriptions name Validator and FileSample. See journal/decisions/http-validators.md.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from email.utils import mktime_tz, parsedate_tz
from typing import Any, NamedTuple, Self

from xxhash import xxh3_64_intdigest

SAMPLE_BYTES = 16 << 10
_MAX_GENERATION_SECONDS = 2
"""A Last-Modified that is closer to the Date of its response may have been written for that response."""
_RANGE_REFUSALS = (400, 416, 501)

_generating_sources: set[str] = set()


def parse_http_time(text: str | None) -> int | None:
    return mktime_tz(parts) if (parts := parsedate_tz(text or "")) else None


def get_server_time(headers: Mapping[str, str]) -> int:
    """A cache repeats the Date of its origin, and adds Age. A server without a clock sends neither."""
    if (date := parse_http_time(headers.get("Date"))) is None:
        return int(time.time())
    return date + (int(age) if (age := headers.get("Age", "")).isdecimal() else 0)


class Validator(NamedTuple):
    """Each mirror has its own, so another one does not prove a change."""

    etag: str
    modification_time: int | None

    @classmethod
    def parse_headers(cls, headers: Mapping[str, Any]) -> Self:
        return cls(headers.get("ETag", "").removeprefix("W/"), parse_http_time(headers.get("Last-Modified")))

    def encode_version(self) -> str:
        return f"{self.modification_time or ''} {self.etag}"

    @classmethod
    def decode_version(cls, version: str) -> Self:
        modification_time, _, etag = version.partition(" ")
        return cls(etag, int(modification_time) if modification_time else None)

    def is_later_than(self, server_time: int) -> bool:
        return self.modification_time is not None and self.modification_time > server_time


class FileSample(NamedTuple):
    """Tells a mirror of a file from another version of it."""

    validator: Validator
    server_time: int
    size: int | None
    digest: int
    """Of at most SAMPLE_BYTES."""

    def has_version(self, validator: Validator) -> bool:
        """A file can change again within the second of its time."""
        if self.validator.etag:
            return validator.etag == self.validator.etag
        return (
            validator == self.validator
            and (validator.modification_time or self.server_time) < self.server_time
        )

    def has_bytes_of(self, other: "FileSample | None") -> bool:
        if other is None:
            return False
        return self.digest == other.digest and (self.size == other.size or None in (self.size, other.size))


def make_sample(headers: Mapping[str, str], data: bytes) -> FileSample:
    headers = {name.lower(): value for name, value in headers.items()}
    fields = {
        name: headers[name.lower()]
        for name in ("Age", "Date", "ETag", "Last-Modified")
        if name.lower() in headers
    }
    text = headers.get("content-range", headers.get("content-length", "")).rpartition("/")[2]
    size = int(text) if text.isdecimal() and "content-encoding" not in headers else None
    return FileSample(
        Validator.parse_headers(fields), get_server_time(fields), size, xxh3_64_intdigest(data[:SAMPLE_BYTES])
    )


def is_http_file_system(file_system: Any) -> bool:
    """A subclass may read by other means."""
    return type(file_system).__module__ == "fsspec.implementations.http"


async def read_with_validator(
    file_system: Any, url: str, start: int | None, stop: int | None
) -> tuple[bytes, Validator]:
    """aiohttp passes each response to the function raise_for_status. fsspec then checks it, and retries."""
    validators = []

    async def record_validator(response: Any) -> None:
        validators.append(Validator.parse_headers(response.headers))

    data = await file_system._cat_file(url, start, stop, raise_for_status=record_validator)
    return data, validators[-1]


class _SampleComplete(Exception):
    """Ends a response after its first bytes, because a server may ignore the range."""


async def read_sample(file_system: Any, url: str, offset: int = 0) -> FileSample | None:
    """Return None if the file is absent."""

    async def take_sample(response: Any) -> None:
        if response.status not in (200, 206):
            return
        try:
            data = await response.content.readexactly(SAMPLE_BYTES)
        except asyncio.IncompleteReadError as error:
            data = error.partial
        response.release()
        raise _SampleComplete(make_sample(response.headers, data))

    headers = {**file_system.kwargs.get("headers", {}), "Accept-Encoding": "identity"}
    for byte_range in ((offset, offset + SAMPLE_BYTES), ()):
        try:
            await file_system._cat_file(url, *byte_range, headers=headers, raise_for_status=take_sample)
        except _SampleComplete as carrier:
            return carrier.args[0]  # type: ignore[no-any-return]
        except FileNotFoundError:
            break
        except Exception as error:
            if not byte_range or getattr(error, "status", None) not in _RANGE_REFUSALS:
                raise
    return None


async def has_generated_time(
    source_name: str, request_sample: Callable[[], Awaitable[FileSample | None]]
) -> bool:
    """Return whether the Last-Modified of a file is the time of the request. True is kept by source."""
    if source_name not in _generating_sources:
        first = await request_sample()
        if first is None or not first.validator.is_later_than(
            first.server_time - _MAX_GENERATION_SECONDS - 1
        ):
            return False
        await asyncio.sleep(1.1)  # The header has whole seconds.
        second = await request_sample()
        if second is None or not second.validator.is_later_than(first.validator.modification_time or 0):
            return False
        _generating_sources.add(source_name)
    return True
