"""Applies elementwise decoding, such as unpacking, to the values that another source reads."""

from collections.abc import Callable
from dataclasses import dataclass
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from reorder.files.source_protocol import SourceWrapper
from reorder.protocol.grid import Region

DECODING_ATTRIBUTES = (
    *("_Encoding", "_FillValue", "_Unsigned", "add_offset", "calendar"),
    *("dtype", "missing_value", "scale_factor", "units"),
)

Decoder = Callable[[NDArray[Any]], Any]


@dataclass(frozen=True)
class DecodedSource(SourceWrapper):
    source: Any
    decoders: tuple[Decoder, ...]
    """Applied in order. Each may modify its argument."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        values: NDArray[Any] = self.source[slices]
        for decode in self.decoders:
            values = np.asarray(decode(values))
        return values

    def check_region(self, region: Region) -> None:
        self.source.check_region(region)

    def identify_region(self, region: Region) -> object:
        identity = self.source.identify_region(region) if hasattr(self.source, "identify_region") else None
        return identity and (identity, self.decoders)

    def locate_region(self, region: Region) -> Region:
        return region


def mask_values(
    values: NDArray[Any], encoded_fill_values: Any, decoded_fill_value: Any, dtype: DTypeLike
) -> NDArray[Any]:
    """Replace the elements that equal a _FillValue or a missing_value of the CF conventions."""
    values = np.asarray(values, dtype)
    for fill_value in encoded_fill_values:
        values[values == fill_value] = decoded_fill_value
    return values


def unpack_values(values: NDArray[Any], scale_factor: Any, add_offset: Any, dtype: DTypeLike) -> NDArray[Any]:
    """Apply the packing attributes of the CF conventions, in the precision of dtype."""
    values = np.asarray(values, dtype)
    for operation, operand in ((np.multiply, scale_factor), (np.add, add_offset)):
        if operand is not None:
            operation(values, operand, out=values)
    return values


def convert_to_native(values: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(values, values.dtype.newbyteorder("="))


def decode_datetimes(values: NDArray[Any], **options: Any) -> Any:
    """Stored descriptions name this function and the next, and so no private module of xarray."""
    return import_module("xarray.coding.times").decode_cf_datetime(values, **options)


def decode_timedeltas(values: NDArray[Any], **options: Any) -> Any:
    return import_module("xarray.coding.times").decode_cf_timedelta(values, **options)
