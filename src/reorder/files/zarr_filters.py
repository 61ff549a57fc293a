"""The precision of the Zarr codecs that change values. Chunks that pass through one are decoded again."""

from collections.abc import Iterator
from math import inf
from typing import Any

import numpy as np
import zarr

from reorder.files.value_checks import Tolerance, check_round_trip

_LOSSY_CODEC_NAMES = (
    *("astype", "bitround", "categorize", "delta", "fixedscaleoffset", "quantize", "zfpy"),
    *("cast_value", "scale_offset"),
)
_DTYPE_KEYS = ("astype", "encode_dtype", "dtype", "data_type")
"""The first of these in the configuration of a codec names the dtype of its output."""


def _iterate_configurations(codecs: Any) -> Iterator[dict[str, Any]]:
    """Yield each codec of the metadata in the form of Zarr 2."""
    for codec in filter(None, codecs):
        codec = codec.get_config() if hasattr(codec, "get_config") else codec
        if "id" not in codec:
            codec = {**codec.get("configuration", {}), "id": codec["name"].removeprefix("numcodecs.")}
        yield codec
        yield from _iterate_configurations(codec.get("codecs", ()))


def _parse_number(value: Any, dtype: np.dtype[Any]) -> float:
    """Zarr 3 may give the bits of a floating-point number in hexadecimal."""
    if isinstance(value, str) and value.startswith("0x"):
        return float(np.frombuffer(bytes.fromhex(value[2:]), dtype.newbyteorder(">"))[0])
    return float(value)


def find_codec_tolerance(array: zarr.Array[Any]) -> Tolerance | None:
    """Return the error that the codecs of array introduce by design, or None if they are lossless."""
    fields: Any = array.metadata.to_dict()
    codecs = fields.get("codecs") or [*(fields["filters"] or ()), fields["compressor"]]
    lossy_codecs = [item for item in _iterate_configurations(codecs) if item["id"] in _LOSSY_CODEC_NAMES]
    absolute, relative, scale, offset = 0.0, 0.0, 1.0, 0.0
    dtype = array.dtype
    for codec in lossy_codecs:
        input_dtype, dtype = dtype, np.dtype(next(filter(None, map(codec.get, _DTYPE_KEYS)), dtype))
        epsilon = float(np.finfo(dtype).eps) if dtype.kind == "f" else 0.0
        relative += epsilon
        match codec["id"]:
            case "fixedscaleoffset":
                offset += abs(codec["offset"]) / scale
                scale *= abs(codec["scale"])
                absolute += 1 / scale + (array.dtype.kind in "iu")
            case "scale_offset":
                offset += abs(_parse_number(codec.get("offset", 0), dtype)) / scale
                scale *= abs(_parse_number(codec.get("scale", 1), dtype))
            case "cast_value" if dtype.kind in "iu" and input_dtype.kind == "f":
                absolute += 1 / scale
            case "quantize":
                absolute += 10.0 ** -codec["digits"] / scale
            case "bitround":
                relative += 2.0 ** -codec["keepbits"]
            case "delta" | "zfpy" if epsilon or codec["id"] == "zfpy":
                # The error depends on the neighboring elements, so only finiteness is compared.
                absolute = inf
        absolute += float(np.finfo(dtype).smallest_subnormal) / scale if epsilon else 0.0
    if array.dtype.kind == "f":
        absolute += offset * (relative + 4 * float(np.finfo(array.dtype).eps))
    return Tolerance(absolute, relative) if lossy_codecs else None


class VerifiedArray:
    """Assigns to array, and reads the values back unless tolerance is None."""

    def __init__(self, array: zarr.Array[Any], tolerance: Tolerance | None) -> None:
        self._array = array
        self._tolerance = tolerance
        self.shape = array.shape

    def __setitem__(self, key: Any, values: Any) -> None:
        # The codecs of variable-length strings would store the elements in their order in memory.
        self._array[key] = values = np.asarray(values, order="C")
        if self._tolerance is not None:
            actual = np.asarray(self._array[key])
            check_round_trip(self._array.path, values, actual, "its Zarr filters", self._tolerance)


def verify_assignments(target: Any) -> Any:
    """Return target, in a VerifiedArray if it is a Zarr array whose codecs could change values."""
    if not isinstance(target, zarr.Array):
        return target
    tolerance = find_codec_tolerance(target)
    return VerifiedArray(target, tolerance) if tolerance is not None or target.dtype.hasobject else target
