"""Reads the clock of a service whose client library does not expose the headers of a response."""

import asyncio
import os
from email.utils import parsedate_to_datetime
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import HTTPRedirectHandler, Request, build_opener

_TIMEOUT_SECONDS = 30


class _RedirectRefuser(HTTPRedirectHandler):
    def redirect_request(self, *arguments: Any, **options: Any) -> None:
        """The target of a redirect has another clock."""


async def read_date_header(url: str) -> float | None:
    """Return the time of the host of url, or None. No credentials are sent: a refusal has a date too."""
    parts = urlsplit(url)
    request = Request(f"{parts.scheme}://{parts.netloc.rpartition('@')[2]}/", method="HEAD")
    try:
        response = await asyncio.to_thread(
            build_opener(_RedirectRefuser).open, request, None, _TIMEOUT_SECONDS
        )
    except HTTPError as error:
        response = error
    except OSError:
        return None
    with response:
        return parsedate_to_datetime(date).timestamp() if (date := response.headers["Date"]) else None


def find_obstore_endpoint(store: Any) -> str | None:
    """Return the URL of the service that a store of obstore sends its requests to."""
    config, variables = getattr(store, "config", {}), os.environ
    match type(store).__name__:
        case "HTTPStore":
            return str(store.url)
        case "S3Store":
            region = config.get("region") or variables.get("AWS_REGION") or "us-east-1"
            endpoint = variables.get("AWS_ENDPOINT_URL") or variables.get("AWS_ENDPOINT")
            return str(config.get("endpoint") or endpoint or f"https://s3.{region}.amazonaws.com")
        case "AzureStore":
            account = config.get("account_name") or variables.get("AZURE_STORAGE_ACCOUNT_NAME")
            endpoint = config.get("endpoint") or variables.get("AZURE_STORAGE_ENDPOINT")
            return str(endpoint or f"https://{account}.blob.core.windows.net")
        case "GCSStore":
            return str(config.get("base_url") or "https://storage.googleapis.com")
    return None
