"""Detects a server that sends the time of each response as Last-Modified, which is then no version."""

import time
from collections.abc import Callable, Mapping
from email.utils import mktime_tz, parsedate_tz

MAX_GENERATION_SECONDS = 5
"""By how much that header may differ from Date, in addition to the duration of the request."""


def probe_response(read_headers: Callable[[], Mapping[str, str]]) -> tuple[Mapping[str, str], bool]:
    """Return the first result of read_headers, whose names are in lower case, and whether it is generated."""
    headers, is_current = _read_timed_headers(read_headers)
    if not is_current:
        return headers, False
    time.sleep(1)  # A new file then keeps its time, unlike a generated response.
    later, is_current = _read_timed_headers(read_headers)
    return headers, is_current and later["last-modified"] != headers["last-modified"]


def _read_timed_headers(read_headers: Callable[[], Mapping[str, str]]) -> tuple[Mapping[str, str], bool]:
    """Also return whether Last-Modified is the only version, and is the time of the request."""
    start_time = time.monotonic()
    headers = read_headers()
    tolerance = MAX_GENERATION_SECONDS + time.monotonic() - start_time
    modified, sent = (parsedate_tz(headers.get(name, "")) for name in ("last-modified", "date"))
    if "etag" in headers or modified is None or sent is None:
        return headers, False
    return headers, abs(mktime_tz(sent) - mktime_tz(modified)) <= tolerance
