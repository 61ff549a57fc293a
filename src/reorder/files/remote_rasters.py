"""Reads rasters whose files are not local. GDAL caches their blocks without validating them."""

import os
import posixpath
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from functools import cache
from importlib import import_module
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.errors import SourceChangedError
from reorder.files.gdal_options import consume_string_list, get_gdal_option, load_gdal
from reorder.files.nested_vrts import may_include_vrt, select_window_paths
from reorder.files.raster_masks import (
    OPENER_PATTERN,
    STREAMING_PATTERN,
    MaskState,
    get_mask_state,
    iterate_new_datasets,
    list_open_datasets,
    read_mask_state,
    watch_openings,
)
from reorder.files.remote_netcdf import HttpFileInfo, make_http_info
from reorder.primitives.public_pickles import remove_credentials

Slices = tuple[slice, ...]
Headers = Mapping[str, str]

_REMOTE_PATH_PATTERN = re.compile(r"/vsi(adls|az|curl|gs|oss|s3|swift)[/?]")
_ARCHIVE_PATTERN = re.compile(
    r"/vsi(?:gzip|tar|zip)(?:/\{|/)?(/vsi.*?\.(?:gz|tar|tgz|zip))(?:[/}]|$)", re.IGNORECASE
)
_DRIVER_PREFIX_PATTERN = re.compile(r'^\w+:(?:\w+:)*(?:"(/vsi.*)".*|(/vsi.*))')
"""Matches names such as GTIFF_DIR:1:/vsis3/bucket/a.tif and NETCDF:"/vsis3/bucket/a.nc":t."""
_URL_PATTERN = re.compile(r"(ftp|https?)://|/vsi(web)?hdfs/")
_VRT_NAME_PATTERN = re.compile(r"^vrt://|\.vrt(\?|$)", re.IGNORECASE)
_KNOWN_SUFFIX_PATTERN = re.compile(r"\.(hgt|img|jp2|jpe?g|msk|ovr|png|tiff?|vrt)(\?|$)", re.IGNORECASE)
_UNLISTED_SOURCE_DRIVERS = ("GTI", "STACIT", "STACTA", "WCS", "WMS", "WMTS")
"""Their local file describes sources that GDAL's list of files omits."""
_PIXEL_VRT = (
    '<VRTDataset rasterXSize="1" rasterYSize="1"><VRTRasterBand band="1">{}</VRTRasterBand></VRTDataset>'
)

_cache_validators: dict[bytes, object] = {}
"""By the token of an opening, the validator of the bytes that GDAL has cached in this process."""


def find_remote_file(name: str) -> str | None:
    """Return the path of the object that GDAL's name denotes, or of the archive that holds it."""
    name = _DRIVER_PREFIX_PATTERN.sub(r"\1\2", name)
    if name.startswith(("http://", "https://")):
        return f"/vsicurl/{name}"
    path = match[1] if (match := _ARCHIVE_PATTERN.match(name)) else name
    path = STREAMING_PATTERN.sub(r"\1", path)
    return path if _REMOTE_PATH_PATTERN.match(path) else None


def is_remote_name(name: str) -> bool:
    return bool(find_remote_file(name) or OPENER_PATTERN.match(name))


def clear_cache(paths: Iterable[str]) -> None:
    """The listing of the directory is cached too, and decides whether a raster and its sidecars exist."""
    prefixes_by_server = defaultdict(list)
    for path in paths:
        prefixes_by_server[path.partition("://")[2].partition("/")[0], *path.split("/")[:3]].append(
            path if "?" in path else posixpath.dirname(path)
        )
    for prefixes in prefixes_by_server.values():  # Each call scans the whole cache.
        load_gdal().VSICurlPartialClearCache(os.path.commonprefix(prefixes).encode())  # noqa: RUF071


def _read_headers(path: str) -> dict[str, str]:
    """Return no headers if the request fails."""
    lines = load_gdal().VSIGetFileMetadata(path.encode(), b"HEADERS", None)
    return {name.lower(): value for name, value in consume_string_list(lines).items()}


def _request_headers(url: str, paths: Collection[str]) -> dict[str, Headers]:
    """Use the credentials with which rasterio opens url."""
    add_credentials = import_module("rasterio.env").ensure_env_with_credentials
    return add_credentials(lambda _: {path: _read_headers(path) for path in paths})(url) if paths else {}


def _get_tag(headers: Headers) -> str:
    return headers.get("etag") or headers.get("last-modified", "")


def _get_size(headers: Headers) -> str:
    return headers.get("content-range", headers.get("content-length", "")).rpartition("/")[2]


def _get_http_fields(headers: Headers) -> dict[str, str]:
    """Return the version headers under the names that fsspec gives them."""
    return {
        name: headers[name.lower()]
        for name in ("Age", "Date", "ETag", "Last-Modified")
        if name.lower() in headers
    }


def _get_validator(headers: Mapping[str, Headers]) -> object:
    """Return a value that differs after a change, and may differ without one."""
    return [_get_tag(fields) or object() for fields in headers.values()]


def _describe_mask(dataset: Any) -> str:
    return repr((dataset.nodatavals, [sum(flags) for flags in dataset.mask_flag_enums]))


def _describe_layout(dataset: Any) -> str:
    return repr((dataset.height, dataset.width, dataset.dtypes, tuple(dataset.transform)))


def is_vrt_name(name: str) -> bool:
    if _VRT_NAME_PATTERN.search(name):
        return True
    with suppress(OSError), open(name, "rb", buffering=0) as file:
        return b"<VRTDataset" in file.read(1024)
    return False


def _read_vrt_xml(dataset: Any, names: Iterable[str] = ()) -> str:
    """Concatenate the XML of dataset, if it is a VRT, and of the nested VRTs among its files names."""
    if dataset.driver != "VRT":
        return ""
    documents = ["=".join(item) for item in dataset.tags(ns="xml:VRT").items()]
    for name in filter(is_vrt_name, set(names) - {dataset.name}):
        try:
            with open_source(name) as source:
                documents.append(_read_vrt_xml(source))
        except OSError:
            documents.append("MaskBand")  # It may use masks.
    return "".join(documents)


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


@contextmanager
def apply_environment(options: Mapping[str, Any]) -> Iterator[None]:
    module = import_module("rasterio.env")
    with module.Env(module.DummySession()):
        module.setenv(**options)  # The constructor refuses credentials as options.
        yield


def get_opener(manager: Any) -> Any:
    """Return the opener argument of rasterio.open that a file manager holds, or None."""
    return (getattr(manager, "_kwargs", None) or {}).get("opener")


class RemoteRaster(NamedTuple):
    """Stored array descriptions name this class. Those of release 0.4 have its first five fields."""

    url: str
    """As given to rasterio.open."""
    paths: tuple[str, ...]
    """GDAL's names of the remote files: the raster, its sidecar files and the sources of a VRT."""
    versions: dict[str, str]
    """By path, its ETag if is_versioned, and otherwise its size. Empty if has_sources."""
    mask_description: str = ""
    """Empty for a pinned raster without sidecar files."""
    uses_source_masks: bool = False
    uses_source_nodata: bool = True
    is_versioned: bool = True
    """Whether all files are in an object store. The values of any other raster are pinned."""
    has_sources: bool = False
    layout: str = ""
    """Empty if is_versioned."""
    http_infos: tuple[HttpFileInfo, ...] = ()
    """For each key of versions, or empty if is_versioned."""

    def read_window(
        self, token: bytes, manager: Any, read: Callable[[Slices], NDArray[Any]], slices: Slices
    ) -> NDArray[Any]:
        """Return read(slices), which reads the dataset of manager. token identifies the opening."""
        validator = object() if self.has_sources else None if self.is_versioned else self._check_headers()
        if token not in _cache_validators or _cache_validators[token] != validator:
            self._drop_cache(manager)
            _cache_validators[token] = validator
        try:
            if self.uses_source_masks:
                return self._read_with_source_masks(manager, read, slices)
            if not self.has_sources:
                return self._read_dataset(manager, read, slices)
            with _watch_pool() as has_overflowed:
                values = self._read_dataset(manager, read, slices)
                open_names, is_incomplete = list(list_open_datasets().values()), has_overflowed()
            if self._may_use_unknown_vrt(token, manager, slices, open_names, is_incomplete):
                self._drop_cache(manager)
                verified = self._replace(uses_source_masks=True, uses_source_nodata=True)
                return verified._read_with_source_masks(manager, read, slices)
            return values
        except OSError:
            self._drop_cache(manager)  # It would keep a wrong mask.
            raise

    def _may_use_unknown_vrt(
        self, token: bytes, manager: Any, slices: Slices, open_names: list[str], is_incomplete: bool
    ) -> bool:
        """The opening has examined only the nested VRTs that it could recognize by their names."""
        paths, opener_prefix = set(self.paths), OPENER_PATTERN.match(manager.acquire().name)
        names = {
            name
            for name in open_names
            if (_has_own_requests(name) and find_remote_file(name) in paths)
            or (opener_prefix and name.startswith(opener_prefix[0]))
        }
        if is_incomplete:
            if not names <= paths:
                return True  # paths lacks the members of archives.
            names.update(select_window_paths(manager.acquire(), slices, self.paths))
        if any(map(STREAMING_PATTERN.match, names)):
            manager.close()  # A streaming source occupies a worker of its server.
        return may_include_vrt(token, (name for name in names - {self.url} if not is_vrt_name(name)))

    def _drop_cache(self, manager: Any) -> None:
        manager.close()
        clear_cache(self.paths)

    def _read_dataset(
        self, manager: Any, read: Callable[[Slices], NDArray[Any]], slices: Slices
    ) -> NDArray[Any]:
        name = remove_credentials(OPENER_PATTERN.sub("", self.url))
        if self.layout and _describe_layout(manager.acquire()) != self.layout:
            raise SourceChangedError(
                f"{name} was modified after it was opened: its shape, dtype or transform differs; "
                "open it again"
            )
        values = read(slices)
        if self.mask_description and _describe_mask(manager.acquire()) != self.mask_description:
            raise OSError(
                f"{name} has another nodata value or mask than at its opening; "
                "the request for a sidecar file may have failed"
            )
        return values

    def _read_with_source_masks(
        self, manager: Any, read: Callable[[Slices], NDArray[Any]], slices: Slices
    ) -> NDArray[Any]:
        """Verify each source that the read has opened. Halve a read whose sources overflow GDAL's pool."""
        manager.close()
        has_concurrent_opening, earlier_datasets = watch_openings(), list_open_datasets()
        try:
            with _watch_pool() as has_overflowed:
                values = self._read_dataset(manager, read, slices)
                opened, is_incomplete = list(iterate_new_datasets(earlier_datasets)), has_overflowed()
            sources = {handle: name for handle, name in opened if _has_own_requests(name)}
            # A handle may belong to the other thread, which can close it.
            if is_concurrent := has_concurrent_opening():
                states = list(self._reopen_sources(set(sources.values())))
            else:
                states = [read_mask_state(handle, name) for handle, name in sources.items()]
        finally:
            manager.close()  # A streaming source occupies a worker of its server.
        if is_incomplete:
            axis, halves = _split_slices(slices, values.shape)
            return np.concatenate(
                [self._read_with_source_masks(manager, read, half) for half in halves], axis
            )
        for state in states:
            state.check_mask_file(get_opener(manager))
            if self.uses_source_nodata and not state.has_stored_mask:
                state.check_nodata_file(get_opener(manager))
        if is_concurrent:  # The states are not of the datasets that were read.
            with closing(manager):
                if read(slices).tobytes() != values.tobytes():
                    raise OSError(
                        f"two reads of {remove_credentials(self.url)} differ; the request for a sidecar file "
                        "may have failed, so try again"
                    )
        return values

    def _reopen_sources(self, names: Iterable[str]) -> Iterator[MaskState]:
        for name in names:
            try:
                with closing(open_source(name)) as source:
                    yield get_mask_state(source, name)
            except OSError:
                if find_remote_file(name) in self.paths:  # Any other may need another thread's credentials.
                    raise

    def _check_headers(self) -> object:
        """Return the validator. The mirrors behind one URL have their own ETags, but equal sizes."""
        for path, fields in (headers := _request_headers(self.url, self.versions)).items():
            if self.versions[path] and _get_size(fields) not in ("", self.versions[path]):
                raise _make_change_error(path)
        for path, info in zip(self.versions, self.http_infos, strict=False):
            if info.is_rewritten(_get_http_fields(headers[path])):
                raise _make_change_error(path)
        return _get_validator(headers)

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
        for path, expected in self.versions.items() if self.is_versioned else ():
            version = ""
            if options is not None:
                with apply_environment(options):
                    version = _get_tag(_read_headers(path))
            version = version or _get_tag(_request_headers(self.url, [path])[path])
            if version == expected:
                continue
            clear_cache([path])
            if version:
                raise _make_change_error(path)
            if not allows_missing:
                name = remove_credentials(path)
                raise OSError(f"cannot read the version of {name}, which may have been removed")


def _make_change_error(path: str) -> SourceChangedError:
    return SourceChangedError(f"{remove_credentials(path)} was modified after it was opened; open it again")


@contextmanager
def _watch_pool() -> Iterator[Callable[[], bool]]:
    """Yield a function that tells whether GDAL's pool may have closed a source that the block has opened.

    The pool closes its least recently used source, so it first closes one that was opened before the block.
    A count would not do: a nested VRT is closed together with its sources.
    """
    with import_module("rasterio.io").MemoryFile(_PIXEL_VRT.format("").encode(), ext=".vrt") as file:
        source = (
            f"<SimpleSource><SourceFilename>{file.name}</SourceFilename>"
            '<SourceProperties RasterXSize="1" RasterYSize="1" DataType="Byte"/></SimpleSource>'
        )
        with closing(open_source(_PIXEL_VRT.format(source))) as dataset:
            dataset.read(1)
            yield lambda: file.name not in list_open_datasets().values()


def _has_own_requests(name: str) -> bool:
    """A dataset whose name has the prefix of a driver reads another open dataset."""
    return name.startswith("/vsi") and is_remote_name(name)


def _split_slices(slices: Slices, shape: Sequence[int]) -> tuple[int, list[Slices]]:
    """Halve the longest axis of a selection whose result has shape."""
    axis = int(np.argmax(shape))
    if shape[axis] < 2:
        pool_size = get_gdal_option("", "GDAL_MAX_DATASET_POOL_SIZE", "100")
        raise OSError(
            f"one element of a VRT fills GDAL_MAX_DATASET_POOL_SIZE={pool_size} with sources, so GDAL closes "
            "some before their masks are verified; raise that option"
        )
    start, stop, step = slices[axis].start or 0, slices[axis].stop, slices[axis].step or 1
    middle = start + shape[axis] // 2 * step
    halves = slice(start, middle, step), slice(middle, stop, step)
    return axis, [(*slices[:axis], half, *slices[axis + 1 :]) for half in halves]


def _may_hide_masks(name: str) -> bool:
    """The XML of vrt:// has a mask only if GDAL found that of its source. An unknown file may be a VRT."""
    is_unknown = is_remote_name(name) and not _KNOWN_SUFFIX_PATTERN.search(name)
    return is_unknown or "vrt://" in name


def has_remote_inputs(dataset: Any, names: Iterable[str]) -> bool:
    """names are the files of a dataset of rasterio, and those of its nested VRTs."""
    return dataset.driver in _UNLISTED_SOURCE_DRIVERS or any(
        is_remote_name(name) or _URL_PATTERN.search(name) for name in (dataset.name, *names)
    )


def identify_remote_raster(dataset: Any, names: Collection[str], token: bytes) -> RemoteRaster | None:
    """names are as for has_remote_inputs, and token identifies the opening."""
    if not has_remote_inputs(dataset, names):
        return None
    url, paths = dataset.name, tuple(dict.fromkeys(filter(None, map(find_remote_file, names))))
    has_sources = dataset.driver in ("VRT", *_UNLISTED_SOURCE_DRIVERS)
    headers = _request_headers(url, () if has_sources else paths)
    is_versioned = bool(headers) and all(
        not path.startswith("/vsicurl") and _get_tag(fields) for path, fields in headers.items()
    )
    _cache_validators[token] = None if is_versioned else _get_validator(headers)
    xml = _read_vrt_xml(dataset, names)
    uses_nodata = "MaskBand" in xml or dataset.driver == "GTI"
    uses_nodata |= has_sources and any(map(_may_hide_masks, (url, *names)))
    return RemoteRaster(
        url,
        paths,
        {path: (_get_tag if is_versioned else _get_size)(fields) for path, fields in headers.items()},
        _describe_mask(dataset) if is_versioned or len(dataset.files) > 1 else "",
        uses_source_masks=uses_nodata or "VRTWarpedDataset" in xml,
        uses_source_nodata=uses_nodata,
        is_versioned=is_versioned,
        has_sources=has_sources,
        layout="" if is_versioned else _describe_layout(dataset),
        http_infos=()
        if is_versioned
        else tuple(map(make_http_info, map(_get_http_fields, headers.values()))),
    )
