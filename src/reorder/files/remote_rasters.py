"""The versions of rasters that GDAL reads from a server. GDAL caches their blocks without validating them."""

import html
import posixpath
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cache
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
_SOURCE_ELEMENT_PATTERN = re.compile(r"<SourceFilename.*?</\w+Source>", re.DOTALL)
_VRT_NAME_PATTERN = re.compile(r"^vrt://|\.vrt(\?|$)", re.IGNORECASE)
_TIFF_PREFIX_PATTERN = re.compile(r"^GTIFF_(RAW|DIR(:off)?:\d+):", re.IGNORECASE)

_cache_tokens: dict[str, bytes] = {}
"""By path, the token of the opening for which this process has last cleared GDAL's cache."""


def find_remote_file(name: str) -> str | None:
    """Return the path of the object that GDAL's name denotes, or of the archive that holds it."""
    name = _TIFF_PREFIX_PATTERN.sub("", name)
    if name.startswith(("http://", "https://")):
        return f"/vsicurl/{name}"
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


def _describe_source_mask(source: Any) -> str:
    """Omit nodata values that do not define the mask. A VRT has its own."""
    nodata_flag = import_module("rasterio.enums").MaskFlags.nodata
    bands = zip(source.nodatavals, source.mask_flag_enums, strict=True)
    return repr([(value if nodata_flag in flags else None, sum(flags)) for value, flags in bands])


def is_vrt_name(name: str) -> bool:
    return bool(_VRT_NAME_PATTERN.search(name))


def _read_vrt_xml(dataset: Any, names: Iterable[str] = ()) -> str:
    """Concatenate the XML of dataset, if it is a VRT, and of the nested VRTs among its files names."""
    if dataset.driver != "VRT":
        return ""
    documents = ["=".join(item) for item in dataset.tags(ns="xml:VRT").items()]
    for name in filter(is_vrt_name, set(names) - {dataset.name}):
        with suppress(OSError), open_source(name) as source:
            documents.append(_read_vrt_xml(source))
    return "".join(documents)


def _describe_source_masks(names: Iterable[str], xml: str) -> tuple[tuple[str, str], ...]:
    """Describe the masks that the VRTs in xml can use, of those of names that have a sidecar file."""
    if not _MASK_USE_PATTERN.search(xml):
        return ()
    elements = _SOURCE_ELEMENT_PATTERN.findall(xml)
    mask_xml = html.unescape("".join(item for item in elements if "UseMaskBand" in item or ">mask" in item))
    dataset_flag = import_module("rasterio.enums").MaskFlags.per_dataset
    descriptions = []
    for name in names:
        with suppress(OSError), _open_mask_source(name) as source:
            if source.driver == "VRT" or len(source.files) < 2:
                continue
            has_mask_band = any(dataset_flag in flags for flags in source.mask_flag_enums)
            if has_mask_band or posixpath.basename(name.partition("?")[0]) in mask_xml:
                descriptions.append((name, _describe_source_mask(source)))
    return tuple(descriptions)


@cache
def _create_reader_class() -> Any:
    """read_transform emits NotGeoreferencedWarning, and warnings.catch_warnings is not thread-safe."""
    methods = {"read_transform": lambda _: [0.0, 1.0, 0.0, 0.0, 0.0, 1.0]}
    return type("SourceReader", (import_module("rasterio.io").DatasetReader,), methods)


def open_source(name: str) -> Any:
    """Open a source of a VRT like rasterio.open, but without its geotransform."""
    path = import_module("rasterio._path")._parse_path(name)
    add_credentials = import_module("rasterio.env").ensure_env_with_credentials
    return add_credentials(lambda _: _create_reader_class()(path, sharing=False))(name)


def _open_mask_source(name: str) -> Any:
    """A streaming handle occupies a worker of the server, so uncached range requests replace it."""
    if (path := _STREAMING_PATTERN.sub(r"\1", name)) != name:
        clear_cache([path])
    return open_source(path)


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
            self._compare_mask(_describe_mask(manager.acquire()), self.mask_description)

    def _compare_mask(self, actual: str, expected: str) -> None:
        if actual != expected:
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
                source = stack.enter_context(closing(_open_mask_source(path)))
                self._compare_mask(_describe_source_mask(source), expected)
            yield
            for path, expected in self.source_masks:
                source = stack.enter_context(closing(_open_mask_source(path)))
                self._compare_mask(_describe_source_mask(source), expected)

    @contextmanager
    def check_client_read(self, manager: Any, lock: Any) -> Iterator[None]:
        """Close the dataset of manager, which lock guards, after an OSError. It would keep a wrong mask."""
        try:
            with self.check_versions_afterwards(), self._check_source_masks():
                yield
                with lock:
                    self._compare_mask(
                        _describe_mask(manager.acquire(needs_lock=False)), self.mask_description
                    )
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
    # GDAL downloads a source that is a plain URL without its sidecar files.
    url_paths = {f"/vsicurl/{name}" for name in names}
    source_names = [streaming_names.get(path, path) for path in versioned_paths if path not in url_paths]
    source_masks = _describe_source_masks(source_names, _read_vrt_xml(dataset, names))
    return RemoteRaster(url, paths, versions, mask_description, source_masks)
