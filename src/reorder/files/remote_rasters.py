"""The versions of rasters that GDAL reads from a server. GDAL caches their blocks without validating them."""

import posixpath
import re
import warnings
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from importlib import import_module
from typing import Any, NamedTuple

from reorder.errors import SourceChangedError
from reorder.files.gdal_options import consume_string_list, load_gdal
from reorder.files.generated_responses import probe_response
from reorder.primitives.public_pickles import remove_credentials

MAX_FULLY_VERSIONED_FILES = 64
"""Each takes one request per read, and a VRT may have thousands of sources."""
MAX_VERSIONED_FILES = 8
"""Of a raster with more than MAX_FULLY_VERSIONED_FILES."""
OPENER_PREFIX = "/vsiriopener"
"""Of the name of a dataset that rasterio reads through opener=."""
_REMOTE_PATH_PATTERN = re.compile(r"/vsi(adls|az|curl|gs|oss|s3|swift)[/?]")
_STREAMING_PATTERN = re.compile(r"^(/vsi\w+)_streaming")
_ARCHIVE_PATTERN = re.compile(
    r"/vsi(?:gzip|tar|zip)(?:/\{|/)?(/vsi.*?\.(?:gz|tar|tgz|zip))(?:[/}]|$)", re.IGNORECASE
)
_MASK_USE_PATTERN = re.compile("MaskBand|VRTWarpedDataset")
"""Matches the XML of a VRT. A warped one always applies the mask of its source."""

_cache_tokens: dict[str, bytes] = {}
"""By path, the token of the opening for which this process has last cleared GDAL's cache."""


def find_remote_file(name: str) -> str | None:
    """Return the path of the object that GDAL's name denotes, or of the archive that holds it."""
    path = match[1] if (match := _ARCHIVE_PATTERN.match(name)) else name
    path = _STREAMING_PATTERN.sub(r"\1", path)
    return path if _REMOTE_PATH_PATTERN.match(path) else None


def clear_cache(paths: Iterable[str]) -> None:
    """The listing of the directory is cached too, and decides whether a raster and its sidecars exist."""
    for prefix in {path if "?" in path else posixpath.dirname(path) for path in paths}:
        load_gdal().VSICurlPartialClearCache(prefix.encode())


def _read_headers(path: str) -> dict[str, str]:
    """Return no headers if the request fails."""
    lines = load_gdal().VSIGetFileMetadata(path.encode(), b"HEADERS", None)
    return {name.lower(): value for name, value in consume_string_list(lines).items()}


def _get_version(headers: Mapping[str, str]) -> str:
    """Return an empty string if the request failed, or the response has neither an ETag nor a time."""
    return headers.get("etag") or headers.get("last-modified", "")


def _read_opened_version(path: str) -> str | None:
    """Return None if the file has no version, and an empty string if two requests fail."""
    headers, is_generated = probe_response(lambda: _read_headers(path) or _read_headers(path))
    return None if is_generated or (headers and not _get_version(headers)) else _get_version(headers)


def _read_versions(url: str, paths: Collection[str], options: Mapping[str, Any] | None) -> dict[str, str]:
    """Use options, or, if a request fails with them, the credentials with which rasterio opens url."""

    def request_versions(_: str) -> dict[str, str]:
        return {path: _get_version(_read_headers(path)) for path in paths}

    module = import_module("rasterio.env")
    if options is not None:
        with module.Env(module.DummySession()):
            module.setenv(**options)  # The constructor refuses credentials as options.
            if all((versions := request_versions(url)).values()):
                return versions
    return dict(module.ensure_env_with_credentials(request_versions)(url))


def _describe_mask(dataset: Any) -> str:
    return repr((dataset.nodatavals, [sum(flags) for flags in dataset.mask_flag_enums]))


def _uses_source_masks(dataset: Any, names: Iterable[str] = ()) -> bool:
    """Return whether dataset, or a nested VRT among its files names, is a VRT that reads mask bands."""
    if dataset.driver != "VRT":
        return False
    if _MASK_USE_PATTERN.search(str(dataset.tags(ns="xml:VRT"))):
        return True
    for name in names:
        if name.lower().endswith(".vrt"):
            with suppress(OSError), _open_source(name) as source:
                if _uses_source_masks(source):
                    return True
    return False


def _describe_source_masks(paths: Iterable[str]) -> tuple[tuple[str, str], ...]:
    """Describe the masks of those of paths that have a sidecar file."""
    descriptions = []
    for path in paths:
        with suppress(OSError), _open_source(path) as source:
            if source.driver != "VRT" and len(source.files) > 1:
                descriptions.append((path, _describe_mask(source)))
    return tuple(descriptions)


def _open_source(path: str) -> Any:
    rasterio = import_module("rasterio")
    with warnings.catch_warnings(action="ignore", category=rasterio.errors.NotGeoreferencedWarning):
        return rasterio.open(path)


class RemoteRaster(NamedTuple):
    url: str
    """As given to rasterio.open."""
    paths: tuple[str, ...]
    """GDAL's names of the remote files: the raster, its sidecar files and the sources of a VRT."""
    versions: dict[str, str]
    """An empty one means that its request failed. A read raises if a later request succeeds."""
    mask_description: str = ""
    """Empty if no sidecar file can define the mask."""
    source_masks: tuple[tuple[str, str], ...] = ()
    """The result of _describe_source_masks."""

    def check_mask(self, manager: Any) -> None:
        """GDAL ignores a sidecar file that it cannot fetch. manager holds the dataset that was read."""
        if self.mask_description:
            self._compare_mask(manager.acquire(), self.mask_description)

    def _compare_mask(self, dataset: Any, expected: str) -> None:
        if _describe_mask(dataset) != expected:
            clear_cache(self.paths)
            raise OSError(
                f"{remove_credentials(self.url)} has another nodata value or mask than at its opening; "
                "the request for a sidecar file may have failed"
            )

    @contextmanager
    def check_read(self, token: bytes) -> Iterator[None]:
        """Raise afterwards if a file has changed. token identifies the opening."""
        if stale_paths := [path for path in self.paths if _cache_tokens.get(path) != token]:
            clear_cache(stale_paths)
            _cache_tokens.update(dict.fromkeys(stale_paths, token))
        with self.check_versions_afterwards(), self._check_source_masks():
            yield

    @contextmanager
    def _check_source_masks(self) -> Iterator[None]:
        """A VRT does not expose its open sources, but shares GDAL's cache of responses and failed requests.

        Closing a source evicts responses with Cache-Control: no-cache, so they stay open during the block.
        """
        with ExitStack() as stack:
            for path, expected in self.source_masks:
                self._compare_mask(stack.enter_context(closing(_open_source(path))), expected)
            yield
            for path, expected in self.source_masks:
                self._compare_mask(stack.enter_context(closing(_open_source(path))), expected)

    @contextmanager
    def check_client_read(self, manager: Any, lock: Any) -> Iterator[None]:
        """Close the dataset of manager, which lock guards, after an OSError. It would keep a wrong mask."""
        try:
            with self.check_versions_afterwards(), self._check_source_masks():
                yield
                with lock:
                    self._compare_mask(manager.acquire(needs_lock=False), self.mask_description)
        except OSError:
            with lock:
                manager.close(needs_lock=False)
            clear_cache(self.paths)
            raise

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
            if not self.versions[path]:
                raise SourceChangedError(f"the version of {name} was unavailable at opening; open it again")
            if version:
                raise SourceChangedError(f"{name} was modified after it was opened; open it again")
            if not allows_missing:
                raise OSError(f"cannot read the version of {name}, which may have been removed")


def identify_remote_raster(dataset: Any, names: Collection[str]) -> RemoteRaster | None:
    """names are the files of a dataset of rasterio, with its own first."""
    paths = tuple(dict.fromkeys(filter(None, map(find_remote_file, names))))
    has_several_files = len(dataset.files) > 1
    if not paths and not (has_several_files and dataset.name.startswith(OPENER_PREFIX)):
        return None
    url, is_complete = dataset.name, len(paths) <= MAX_FULLY_VERSIONED_FILES
    versioned_paths = paths if is_complete else paths[:MAX_VERSIONED_FILES]
    add_credentials = import_module("rasterio.env").ensure_env_with_credentials
    versions = add_credentials(lambda _: {path: _read_opened_version(path) for path in versioned_paths})(url)
    versions = {path: version for path, version in versions.items() if version is not None}
    mask_description = _describe_mask(dataset) if has_several_files else ""
    streaming_names = {_STREAMING_PATTERN.sub(r"\1", name): name for name in names}
    source_names = [streaming_names.get(path, path) for path in versioned_paths]
    source_masks = _describe_source_masks(source_names) if _uses_source_masks(dataset, set(names)) else ()
    return RemoteRaster(url, paths, versions, mask_description, source_masks)
