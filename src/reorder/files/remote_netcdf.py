"""Detects the changes of a file on a server that pins cannot, because they precede the first read of a cell.

Stored array descriptions name these classes and their attributes.
"""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.errors import SourceChangedError
from reorder.files.decoding import DECODING_ATTRIBUTES
from reorder.files.http_requests import (
    SAMPLE_BYTES,
    FileSample,
    Validator,
    get_server_time,
    has_generated_time,
    is_http_file_system,
    read_sample,
)
from reorder.files.netcdf_variables import H5netcdfVariable
from reorder.files.request_errors import translate_request_errors
from reorder.files.source_protocol import SourceWrapper
from reorder.primitives.public_pickles import remove_credentials
from reorder.protocol.grid import Region

_SAMPLE_COUNT = 8


class HttpFileInfo(NamedTuple):
    """Extends ObjectInfo. Another ETag alone is no change, because each mirror has its own."""

    size: int | None
    etag: str | None
    min_rewrite_time: int
    """The least Last-Modified of a file that was written after the opening."""
    version: str = ""
    samples: tuple[FileSample, ...] = ()
    """At the offsets of _request_samples. Empty unless fsspec reads the file."""

    def is_rewritten(self, fields: Mapping[str, Any]) -> bool:
        """A generated response has a new Last-Modified too, but not a new ETag."""
        is_new = _parse_modification_time(fields) >= self.min_rewrite_time
        return is_new and self.etag is not None and fields.get("ETag", self.etag) != self.etag

    def has_other_bytes(self, fields: Mapping[str, Any], file_system: Any, url: str) -> bool:
        """Detect what is_rewritten cannot: an older file that is moved in, or a change without ETags."""
        validator = Validator.parse_headers(fields)
        if not self.samples or not any(validator) or self.samples[0].has_version(validator):
            return False
        if not validator.etag and validator.is_later_than(self.min_rewrite_time):
            request_sample = partial(read_sample, file_system, url)
            if not _run_requests(file_system, url, has_generated_time, url, request_sample):
                return True
        samples = _run_requests(file_system, url, _request_samples, file_system, url, self.size)
        return not all(map(FileSample.has_bytes_of, self.samples, samples))


def make_http_info(fields: Mapping[str, Any], server_time: int | None = None) -> HttpFileInfo:
    """fields is the result of fsspec's method info at the opening, or has the headers of a response."""
    min_rewrite_time = max(_parse_modification_time(fields) + 1, server_time or get_server_time(fields))
    return HttpFileInfo(fields.get("size"), fields.get("ETag"), min_rewrite_time)


def request_http_info(fields: Mapping[str, Any], file_system: Any, url: str) -> HttpFileInfo:
    """Like make_http_info, with samples and the server's clock."""
    if not is_http_file_system(file_system) or not any(Validator.parse_headers(fields)):
        return make_http_info(fields)
    samples = _run_requests(file_system, url, _request_samples, file_system, url, fields.get("size"))
    if None in samples:
        raise FileNotFoundError(remove_credentials(url))
    return make_http_info(fields, samples[0].server_time)._replace(samples=tuple(samples))


def _run_requests(file_system: Any, url: str, function: Any, *args: Any) -> Any:
    with translate_request_errors(url):
        return import_module("fsspec.asyn").sync(file_system.loop, function, *args)


async def _request_samples(file_system: Any, url: str, size: int | None) -> list[FileSample | None]:
    """They include both ends, and cover the whole of a small file."""
    count = min(_SAMPLE_COUNT, -(-(size or 1) // SAMPLE_BYTES))
    offsets = np.linspace(0, max(0, (size or 0) - SAMPLE_BYTES), count).astype(int).tolist()
    return await asyncio.gather(*[read_sample(file_system, url, offset) for offset in offsets])


def _parse_modification_time(fields: Mapping[str, Any]) -> int:
    return Validator.parse_headers(fields).modification_time or 0


def read_packing(variable: Any) -> str:
    """Return the attributes that decode variable, which is of netCDF4 or h5netcdf. A NaN equals itself."""
    attributes = vars(variable) if hasattr(type(variable), "ncattrs") else variable.attrs
    return repr([np.ravel(attributes.get(name)).tolist() for name in DECODING_ATTRIBUTES])


@dataclass(frozen=True)
class PackingCheckedVariable(SourceWrapper):
    """New stored values with the packing of the opening would give values that the file never had."""

    source: Any
    """An H5netcdfVariable or a BackendVariable."""
    name: str
    packing: str

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        try:
            values: NDArray[Any] = (source := self.source)[slices]
        except RuntimeError as error:  # netCDF-C reports a failed request like a damaged file.
            raise OSError(f"cannot read {self.name}: {error}") from error
        variable = source.get_variable() if type(source) is H5netcdfVariable else source.backend.get_array()
        if read_packing(variable) != self.packing:
            raise SourceChangedError(
                f"the packing, fill value or units of {self.name} changed after it was opened; open it again"
            )
        return values

    def locate_region(self, region: Region) -> Region:
        return region
