"""Requests byte ranges with the standard library, because an installation may lack fsspec and aiohttp."""

import netrc
import ssl
import time
from base64 import b64encode
from contextlib import suppress
from functools import cache
from http.client import HTTPException
from urllib import request
from urllib.error import HTTPError
from urllib.parse import quote, unquote, urlsplit

from reorder.files.request_errors import ServiceUnavailableError, make_status_error
from reorder.primitives.network_access import network_access
from reorder.primitives.public_pickles import remove_credentials

_TIMEOUT_SECONDS = 120
_RETRY_SECONDS = (0.1, 0.5, 2.0)


class _CredentialHandler(request.BaseHandler):
    """Like netCDF-C, sends the credentials of the URL to its host, and those of ~/.netrc to theirs."""

    def __init__(self, origin: str, credentials: str) -> None:
        self._origin, self._credentials = origin, credentials

    def http_request(self, query: request.Request) -> request.Request:
        credentials = self._credentials if query.full_url.startswith(f"{self._origin}/") else ""
        with suppress(OSError, netrc.NetrcParseError):
            if not credentials and (
                entry := netrc.netrc().hosts.get(urlsplit(query.full_url).hostname or "")
            ):
                credentials = f"{entry[0]}:{entry[2]}"
        if credentials:
            query.add_unredirected_header(
                "Authorization", f"Basic {b64encode(credentials.encode()).decode()}"
            )
        return query

    https_request = http_request


@cache
def _create_opener(origin: str, credentials: str) -> request.OpenerDirector:
    """It uses the proxies of the environment, and keeps the cookies of a login."""
    return request.build_opener(
        _CredentialHandler(origin, credentials),
        request.HTTPCookieProcessor(),
        request.HTTPSHandler(context=ssl.create_default_context()),
    )


def _request_once(url: str, start: int, stop: int) -> tuple[bytes, int]:
    parts, name = urlsplit(url), remove_credentials(url)
    credentials, _, host = parts.netloc.rpartition("@")
    origin = f"{parts.scheme}://{host}"
    target = origin + quote(parts._replace(scheme="", netloc="").geturl(), safe="!#$%&'()*+,/:;=?@[]~")
    query = request.Request(target, headers={"Range": f"bytes={start}-{stop - 1}"})
    try:
        with _create_opener(origin, unquote(credentials)).open(query, timeout=_TIMEOUT_SECONDS) as response:
            bounds, _, size = response.headers.get("Content-Range", "").partition("/")
            data = response.read() if bounds.startswith(f"bytes {start}-") and size.isdecimal() else None
    except HTTPError as error:
        error.close()
        raise make_status_error(url, error.code) from None
    except (HTTPException, OSError) as error:
        raise ConnectionError(f"cannot reach {name}: {getattr(error, 'reason', error)!r}") from None
    if data is None or len(data) != min(stop, int(size)) - start:
        raise OSError(f"{name} did not answer with the bytes {start} to {stop}")
    return data, int(size)


def request_range(url: str, start: int, stop: int) -> tuple[bytes, int]:
    """Return the bytes from start to stop, or to the end of the file, and the size of the file."""
    network_access.require_network()
    for delay in _RETRY_SECONDS:
        with suppress(ConnectionError, ServiceUnavailableError):
            return _request_once(url, start, stop)
        time.sleep(delay)
    return _request_once(url, start, stop)
