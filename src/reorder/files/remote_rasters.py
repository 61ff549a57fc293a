"""The versions of rasters that GDAL reads from a server. GDAL caches their blocks without validating them."""

import ctypes
import posixpath
import re
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from email.utils import mktime_tz, parsedate_tz
from importlib import import_module
from itertools import count, takewhile
from typing import Any, NamedTuple

from reorder.errors import SourceChangedError
from reorder.files.gdal_options import load_gdal
from reorder.primitives.public_pickles import remove_credentials

MAX_GENERATION_SECONDS = 5
"""By how much the Last-Modified header of a generated response may precede its Date."""
MAX_FULLY_VERSIONED_FILES = 64
"""Each takes one request per read, and a VRT may have thousands of sources."""
MAX_VERSIONED_FILES = 8
"""Of a raster with more than MAX_FULLY_VERSIONED_FILES."""
_REMOTE_PATH_PATTERN = re.compile(r"/vsi(adls|az|curl|gs|oss|s3|swift)[/?]")
_ARCHIVE_PATTERN = re.compile(
    r"/vsi(?:gzip|tar|zip)(?:/\{|/)?(/vsi.*?\.(?:gz|tar|tgz|zip))(?:[/}]|$)", re.IGNORECASE
)

_cache_tokens: dict[str, bytes] = {}
"""By path, the token of the opening for which this process has last cleared GDAL's cache."""


def find_remote_file(name: str) -> str | None:
    """Return the path of the object that GDAL's name denotes, or of the archive that holds it."""
    path = match[1] if (match := _ARCHIVE_PATTERN.match(name)) else name
    return path if _REMOTE_PATH_PATTERN.match(path) else None


def clear_cache(paths: Iterable[str]) -> None:
    """The listing of the directory is cached too, and decides whether a raster and its sidecars exist."""
    for prefix in {path if "?" in path else posixpath.dirname(path) for path in paths}:
        load_gdal().VSICurlPartialClearCache(prefix.encode())


def _read_headers(path: str) -> dict[str, str]:
    """Return no headers if the request fails."""
    gdal = load_gdal()
    if not (lines := gdal.VSIGetFileMetadata(path.encode(), b"HEADERS", None)):
        return {}
    fields = (line.decode("latin-1").partition("=") for line in takewhile(bool, (lines[i] for i in count())))
    headers: dict[str, str] = {name.lower(): value for name, _, value in fields}
    gdal.CSLDestroy(ctypes.cast(lines, ctypes.c_void_p))
    return headers


def _read_version(path: str, is_opening: bool = False) -> str:
    """Return an empty string if the request fails, or the response has neither an ETag nor a time."""
    headers = _read_headers(path)
    if is_opening and _has_current_time(headers):
        time.sleep(1)  # A new file then keeps its time, unlike a generated response.
        if (
            _has_current_time(later := _read_headers(path))
            and later["last-modified"] != headers["last-modified"]
        ):
            return ""
    return headers.get("etag") or headers.get("last-modified", "")


def _has_current_time(headers: Mapping[str, str]) -> bool:
    modified, sent = (parsedate_tz(headers.get(name, "")) for name in ("last-modified", "date"))
    if "etag" in headers or modified is None or sent is None:
        return False
    return abs(mktime_tz(sent) - mktime_tz(modified)) <= MAX_GENERATION_SECONDS


def _read_versions(
    url: str, paths: Collection[str], options: Mapping[str, Any] | None = None, is_opening: bool = False
) -> dict[str, str]:
    """Use options, or, if a request fails with them, the credentials with which rasterio opens url."""
    module = import_module("rasterio.env")
    if options is not None:
        with module.Env(module.DummySession()):
            module.setenv(**options)  # The constructor refuses credentials as options.
            if all((versions := {path: _read_version(path) for path in paths}).values()):
                return versions
    add_credentials = module.ensure_env_with_credentials
    return dict(add_credentials(lambda _: {path: _read_version(path, is_opening) for path in paths})(url))


class RemoteRaster(NamedTuple):
    url: str
    """As given to rasterio.open."""
    paths: tuple[str, ...]
    """GDAL's names of the remote files: the raster, its sidecar files and the sources of a VRT."""
    versions: dict[str, str]

    @contextmanager
    def check_read(self, token: bytes) -> Iterator[None]:
        """Raise afterwards if a file has changed. token identifies the opening."""
        if stale_paths := [path for path in self.paths if _cache_tokens.get(path) != token]:
            clear_cache(stale_paths)
            _cache_tokens.update(dict.fromkeys(stale_paths, token))
        with self.check_versions_afterwards():
            yield

    @contextmanager
    def check_versions_afterwards(self, options: Mapping[str, Any] | None = None) -> Iterator[None]:
        """options, from capture_environment, are tried before the active rasterio.Env."""
        try:
            yield
        except Exception:
            self._check_versions(allows_missing=True, options=options)
            raise
        self._check_versions(allows_missing=False, options=options)

    def capture_environment(self) -> dict[str, Any]:
        """Return GDAL's options with the credentials. An open dataset keeps them after its Env has ended."""
        module = import_module("rasterio.env")
        return dict(module.ensure_env_with_credentials(lambda _: module.getenv())(self.url))

    def _check_versions(self, allows_missing: bool, options: Mapping[str, Any] | None) -> None:
        for path, version in _read_versions(self.url, self.versions, options).items():
            if version == self.versions[path]:
                continue
            clear_cache([path])
            name = remove_credentials(path)
            if version:
                raise SourceChangedError(f"{name} was modified after it was opened; open it again")
            if not allows_missing:
                raise OSError(f"cannot read the version of {name}, which may have been removed")


def identify_remote_raster(url: str, names: Iterable[str]) -> RemoteRaster | None:
    """names are the files of the dataset at url, with its own first."""
    if not (paths := tuple(dict.fromkeys(filter(None, map(find_remote_file, names))))):
        return None
    is_complete = len(paths) <= MAX_FULLY_VERSIONED_FILES
    versions = _read_versions(url, paths if is_complete else paths[:MAX_VERSIONED_FILES], is_opening=True)
    return RemoteRaster(url, paths, {path: version for path, version in versions.items() if version})
