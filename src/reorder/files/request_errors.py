"""Gives a request that has failed an OSError, which does not claim that the object is absent."""

from collections.abc import Iterator
from contextlib import contextmanager

from reorder.primitives.public_pickles import remove_credentials

_ABSENCE_STATUSES = (404, 410)
_TRANSIENT_STATUSES = (408, 429, 500, 502, 503, 504)
_NETWORK_ERROR_NAMES = {
    "aiohttp.client_exceptions.ClientError",
    "botocore.exceptions.ConnectionError",
    "botocore.exceptions.HTTPClientError",
}


class ServiceUnavailableError(OSError):
    """A server has answered with a status that says nothing about the object."""


def make_status_error(url: str, status: int) -> OSError:
    error_type = PermissionError if status in (401, 403) else OSError
    error_type = ServiceUnavailableError if status in _TRANSIENT_STATUSES else error_type
    return error_type(f"a request to {remove_credentials(url)} failed: HTTP status {status}")


def _is_network_error(error: BaseException | None) -> bool:
    return any(f"{base.__module__}.{base.__name__}" in _NETWORK_ERROR_NAMES for base in type(error).__mro__)


@contextmanager
def translate_request_errors(url: str = "a store") -> Iterator[None]:
    """Over HTTP, fsspec raises FileNotFoundError from any error of a request for the version of url.

    The errors of HTTP libraries are not chained, because they hold their requests, with the credentials.
    """
    try:
        yield
    except Exception as error:
        cause = error.__cause__ if isinstance(error, FileNotFoundError) else error
        status = getattr(cause, "status", None)
        is_timeout = isinstance(cause, TimeoutError) and cause is not error
        if not (is_timeout or _is_network_error(cause)) or (
            status in _ABSENCE_STATUSES and cause is not error
        ):
            raise
        url = str(getattr(getattr(cause, "request_info", None), "url", url))
        if status is None:
            raise ConnectionError(
                f"cannot reach {remove_credentials(url)}: {remove_credentials(str(cause))}"
            ) from None
        raise make_status_error(url, status) from None
