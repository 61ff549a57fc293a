"""Detects the changes of a file on a server that pins cannot, because they precede the first read of a cell.

Stored array descriptions name these classes and their attributes.
"""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from email.utils import mktime_tz, parsedate_tz
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.errors import SourceChangedError
from reorder.files.netcdf_variables import H5netcdfVariable
from reorder.files.source_protocol import SourceWrapper
from reorder.files.zarr_metadata import DECODING_ATTRIBUTES
from reorder.protocol.grid import Region


class HttpFileInfo(NamedTuple):
    """Extends ObjectInfo. Another ETag alone is no change, because each mirror has its own."""

    size: int | None
    etag: str | None
    min_rewrite_time: int
    """The least Last-Modified of a file that was written after the opening."""
    version: str = ""

    def is_rewritten(self, fields: Mapping[str, Any]) -> bool:
        """A generated response has a new Last-Modified too, but not a new ETag."""
        is_new = _parse_modification_time(fields) >= self.min_rewrite_time
        return is_new and self.etag is not None and fields.get("ETag", self.etag) != self.etag


def make_http_info(fields: Mapping[str, Any]) -> HttpFileInfo:
    """fields is the result of fsspec's method info at the opening."""
    min_rewrite_time = max(_parse_modification_time(fields) + 1, int(time.time()))
    return HttpFileInfo(fields.get("size"), fields.get("ETag"), min_rewrite_time)


def _parse_modification_time(fields: Mapping[str, Any]) -> int:
    parts = parsedate_tz(fields.get("Last-Modified", ""))
    return mktime_tz(parts) if parts else 0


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
        values: NDArray[Any] = (source := self.source)[slices]
        variable = source.get_variable() if type(source) is H5netcdfVariable else source.backend.get_array()
        if read_packing(variable) != self.packing:
            raise SourceChangedError(
                f"the packing, fill value or units of {self.name} changed after it was opened; open it again"
            )
        return values

    def locate_region(self, region: Region) -> Region:
        return region
