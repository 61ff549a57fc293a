"""Verifies the masks of remote rasters. GDAL takes a sidecar file that it cannot fetch for an absent one."""

import ctypes
import os
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain, repeat, tee
from operator import attrgetter
from typing import Any, NamedTuple
from xml.etree import ElementTree

import numpy as np

from reorder.driver.frontend.atomic import apply_steps
from reorder.files.gdal_options import get_gdal_option, load_gdal
from reorder.primitives.public_pickles import remove_credentials

OPENER_PATTERN = re.compile(r"^/vsiriopener[^/]*/")
"""The prefix of the name of a dataset that rasterio reads through opener=."""
STREAMING_PATTERN = re.compile(r"^(/vsi\w+)_streaming")
_ABSENT_STATUSES = (404, 410)
_REFUSED_STATUSES = (400, 403)
_ABSENT_VSI_ERRORS = (0, 8)
"""None, as when a listing lacks the file, and VSIE_ObjectNotFound."""
_VSI_ACCESS_DENIED = 6
_NO_SIDECAR_PATTERN = re.compile(r"/vsicurl(_streaming)?/.*\?|/vsicurl\?|^/vsisubfile/")
_TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
_DERIVED_MASK_FLAGS = 1 | 4 | 8
"""GMF_ALL_VALID, GMF_ALPHA and GMF_NODATA, which GDAL uses only if it has found no stored mask."""

_started_openings, _finished_openings = Counter[int](), Counter[int]()
"""By thread, the number of its calls of rasterio.open."""


class MaskState(NamedTuple):
    """What an open dataset of GDAL has concluded about the mask of its file."""

    name: str
    driver: str
    has_stored_mask: bool
    nodata_values: Sequence[float | None]

    def check_mask_file(self, opener: Any) -> None:
        if not self.has_stored_mask and self._read_sidecar(".msk", opener, 4) in _TIFF_SIGNATURES:
            raise self._make_error(".msk", "GDAL did not load it")

    def check_nodata_file(self, opener: Any) -> None:
        if (
            self.driver == "VRT"
            or get_gdal_option(self.name, "GDAL_PAM_ENABLED", "YES") in ("0", "FALSE", "NO", "OFF")
            or "PAM" not in get_gdal_option(self.name, "GDAL_GEOREF_SOURCES", "PAM")
            or b"<" not in self._read_sidecar(".aux.xml", opener, 4)
        ):
            return
        with suppress(ElementTree.ParseError, ValueError, IndexError):  # GDAL ignores such a file too.
            document = ElementTree.fromstring(self._read_sidecar(".aux.xml", opener, -1))
            for band in document.iterfind("PAMRasterBand[NoDataValue]"):
                actual = self.nodata_values[int(band.get("band", "")) - 1]
                expected = float(band.findtext("NoDataValue", ""))
                # Other drivers may prefer the value in the raster.
                if actual is None or (
                    self.driver == "GTiff" and not np.isclose(actual, expected, equal_nan=True)
                ):
                    raise self._make_error(".aux.xml", "GDAL did not load it")

    def _read_sidecar(self, suffix: str, opener: Any, byte_count: int) -> bytes:
        """Return no bytes if the file is absent, or if GDAL does not look for it."""
        if get_gdal_option(self.name, "GDAL_DISABLE_READDIR_ON_OPEN", "") == "EMPTY_DIR":
            return b""
        try:
            if OPENER_PATTERN.match(self.name):
                name = OPENER_PATTERN.sub("", self.name)
                return _read_optional_file(partial(_read_opener_file, opener), name, suffix, byte_count)
            if _NO_SIDECAR_PATTERN.search(self.name):
                return b""
            return _read_optional_file(_read_vsi_file, self.name, suffix, byte_count)
        except Exception as error:
            raise self._make_error(suffix, remove_credentials(str(error.__cause__ or error))) from None

    def _make_error(self, suffix: str, reason: str) -> OSError:
        return OSError(
            f"cannot verify the mask of {remove_credentials(OPENER_PATTERN.sub('', self.name))}, because a "
            f"request for its {suffix} file failed ({reason}); try again, or set "
            "GDAL_DISABLE_READDIR_ON_OPEN=EMPTY_DIR to ignore all sidecar files"
        )


def _read_optional_file(
    read_file: Callable[[str, int], bytes | None], name: str, suffix: str, byte_count: int
) -> bytes:
    """Return no bytes if name + suffix is absent. read_file then returns None, or raises PermissionError.

    A bucket refuses the request for an absent key unless the reader may list it. A refusal therefore means
    absent if it recurs after a successful request for the raster, and if an absent file is refused too.
    """
    with suppress(PermissionError):
        return read_file(name + suffix, byte_count) or b""
    if read_file(name, 0) is None:
        raise OSError("the raster is absent")
    with suppress(PermissionError):
        return read_file(name + suffix, byte_count) or b""
    try:
        read_file(f"{name}.absent{suffix}", 0)
    except PermissionError:
        return b""
    raise OSError("access is denied")


def _read_opener_file(opener: Any, path: str, byte_count: int) -> bytes | None:
    open_file = opener if callable(opener) else opener.open
    try:
        try:
            context = open_file(path, mode="rb")
        except ValueError:  # As rasterio does for ZipFile.open.
            context = open_file(path, mode="r")
        with context as file:
            return bytes(file.read(byte_count))
    except Exception as error:
        # Over HTTP, fsspec raises FileNotFoundError from any error of a request.
        cause = error.__cause__ or error
        status = getattr(cause, "status", None) or getattr(
            getattr(cause, "response", None), "status_code", None
        )
        if status in _REFUSED_STATUSES:
            raise PermissionError(f"HTTP status {status}") from None
        absence_types = (FileNotFoundError, KeyError)
        is_network_error = isinstance(cause, OSError) and not isinstance(cause, absence_types)
        if (
            status in _ABSENT_STATUSES
            if status
            else isinstance(error, absence_types) and not is_network_error
        ):
            return None
        raise


def _read_vsi_file(name: str, byte_count: int) -> bytes | None:
    """A streaming handle reports no status, so a range handle requests that."""
    gdal, path = load_gdal(), STREAMING_PATTERN.sub(r"\1", name).encode()
    gdal.VSICurlPartialClearCache(path)  # It holds failed requests too.
    gdal.VSIErrorReset()
    if not (handle := gdal.VSIFOpenExL(path, b"rb", 1)):
        message = gdal.VSIGetLastErrorMsg().decode(errors="replace")
        status = int(match[1]) if (match := re.match(r"HTTP response code: (\d+)", message)) else None
        if status in _REFUSED_STATUSES or gdal.VSIGetLastErrorNo() == _VSI_ACCESS_DENIED:
            raise PermissionError(message)
        if status in _ABSENT_STATUSES or gdal.VSIGetLastErrorNo() in _ABSENT_VSI_ERRORS:
            return None
        raise OSError(message)
    try:
        gdal.VSIFSeekL(handle, 0, 2)
        size = gdal.VSIFTellL(handle)
    finally:
        gdal.VSIFCloseL(handle)
    buffer = ctypes.create_string_buffer(size if byte_count < 0 else min(size, byte_count))
    if not (handle := gdal.VSIFOpenExL(name.encode(), b"rb", 1)):
        raise OSError("it exists, but cannot be opened")
    try:
        if gdal.VSIFReadL(buffer, 1, len(buffer), handle) < len(buffer):
            raise OSError("it exists, but cannot be read")
    finally:
        gdal.VSIFCloseL(handle)
    return buffer.raw


def get_mask_state(dataset: Any, name: str) -> MaskState:
    """dataset is of rasterio."""
    has_stored_mask = any(path.lower().endswith(".msk") for path in dataset.files) or any(
        not sum(flags) & _DERIVED_MASK_FLAGS for flags in dataset.mask_flag_enums
    )
    return MaskState(name, dataset.driver, has_stored_mask, dataset.nodatavals)


def check_opened_mask(dataset: Any, opener: Any) -> None:
    """Raise OSError unless a dataset of rasterio has loaded the sidecar files that its server has."""
    state = get_mask_state(dataset, dataset.files[0])
    state.check_mask_file(opener)
    state.check_nodata_file(opener)


@contextmanager
def count_opening() -> Iterator[None]:
    _started_openings[threading.get_ident()] += 1
    try:
        yield
    finally:
        _finished_openings[threading.get_ident()] += 1


def watch_openings() -> Callable[[], bool]:
    """Return a function that tells whether another thread has been inside count_opening since this call."""
    finished = Counter(dict(_finished_openings))
    return lambda: bool((Counter(dict(_started_openings)) - finished).keys() - {threading.get_ident()})


def list_open_datasets() -> dict[int, str]:
    """Return the name of each dataset that GDAL has open, also as the source of a VRT, by its handle.

    The steps keep the GIL, so no other thread can begin to close a dataset between them.
    """
    gdal = load_gdal(ctypes.PyDLL)
    array, count, names = ctypes.POINTER(ctypes.c_void_p)(), ctypes.c_int(), dict[int, bytes]()
    indices = chain.from_iterable(map(range, map(attrgetter("value"), repeat(count, 1))))
    keys, handles = tee(map(array.__getitem__, indices))
    apply_steps(
        [
            (gdal.GDALGetOpenDatasets, ctypes.byref(array), ctypes.byref(count)),
            (names.update, zip(keys, map(gdal.GDALGetDescription, handles), strict=True)),
        ]
    )
    return {handle: os.fsdecode(name) for handle, name in names.items()}


def iterate_new_datasets(earlier_datasets: Mapping[int, str]) -> Iterator[tuple[int, str]]:
    """Yield the handle and the name of each open raster that is not in earlier_datasets."""
    for handle, name in list_open_datasets().items():
        if earlier_datasets.get(handle) != name and not name.lower().endswith((".msk", ".ovr")):
            yield handle, name


def read_mask_state(handle: int, name: str) -> MaskState:
    """A dataset looks for its mask once, so this is the state with which it was read."""
    gdal, is_set = load_gdal(), ctypes.c_int()
    bands = [gdal.GDALGetRasterBand(handle, index + 1) for index in range(gdal.GDALGetRasterCount(handle))]
    nodata_values = []
    for band in bands:
        value = gdal.GDALGetRasterNoDataValue(band, ctypes.byref(is_set))
        nodata_values.append(value if is_set else None)
    has_stored_mask = any(not gdal.GDALGetMaskFlags(band) & _DERIVED_MASK_FLAGS for band in bands)
    driver = gdal.GDALGetDatasetDriver(handle)
    return MaskState(
        name, gdal.GDALGetDescription(driver).decode() if driver else "", has_stored_mask, nodata_values
    )
