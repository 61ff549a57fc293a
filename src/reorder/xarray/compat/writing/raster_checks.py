"""Checks the values that rioxarray passes to GDAL, and the files that GDAL leaves.

GDAL writes buffered blocks and sidecar files when a dataset is closed, and rasterio only logs those errors.
"""

import os
import tempfile
import warnings
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from numpy.typing import NDArray

from reorder.xarray.compat.writing.encoding import check_values, encode_variable, request_dtype
from reorder.xarray.storing import map_elements

_PROBE_BYTES = 64 << 10
_LOSSLESS_DRIVERS = ("GTiff", "ENVI", "EHdr", "PNG")
_LOSSLESS_COMPRESSIONS = ("none", "deflate", "lzma", "lzw", "packbits", "zstd")
_LOSSLESS_OPTIONS = {
    *("driver", "dtype", "tags", "windowed", "recalc_transform", "lock", "compute"),
    *("bigtiff", "blocksize", "blockxsize", "blockysize", "interleave", "num_threads", "tiled"),
    *("compress", "level", "predictor", "zlevel", "zstd_level"),
}
"""Another option may reproject, quantize or convert colors."""


def _compute_checksum(values: NDArray[Any]) -> int:
    """The checksums of the parts of an array add up to its own, modulo 2**64."""
    values = np.ascontiguousarray(values, values.dtype.newbyteorder("="))
    if values.dtype.kind == "f":
        # GDAL regenerates empty blocks, without the sign of a zero or the payload of a NaN.
        values = np.where(np.isnan(values), np.inf, values + 0)
    return int(values.view(f"u{min(values.itemsize, 4)}").sum(dtype=np.uint64))


def _cast_block(name: Any, dtype: np.dtype[Any], attributes: dict[str, Any], values: Any) -> NDArray[Any]:
    with np.errstate(all="ignore"):
        stored: NDArray[Any] = values.astype(dtype)
    if values.size:
        check_values(name, values, stored, attributes, is_inherited=False)
    return stored


@dataclass
class RasterCheck:
    """The state of one call of to_raster, whose keyword arguments are options."""

    name: Any
    nodata: Any
    options: dict[str, Any]
    is_written_by_dask: bool
    _checksum: int = 0

    def encode_window(self, variable: xr.Variable) -> xr.Variable:
        """Return variable in the dtype of the file, so that rioxarray's cast does nothing."""
        has_dtype = str(self.options.get("dtype")) not in ("None", "complex_int16")
        variable, dtype = variable.copy(deep=False), np.dtype(self.options["dtype"]) if has_dtype else None
        if dtype is not None:
            variable.encoding = request_dtype(variable.encoding, dtype)
        encoded_dtype, fill_value = variable.encoding.get("dtype"), variable.encoding.get("_FillValue")
        if (
            has_dtype
            and fill_value is not None
            and encoded_dtype is not None
            and pd.api.types.is_integer_dtype(encoded_dtype)
        ):
            limits = np.iinfo(encoded_dtype)
            if fill_value < limits.min or fill_value > limits.max:  # It would wrap before the cast to dtype.
                variable.encoding["dtype"] = dtype
        if isinstance(scale_factor := variable.encoding.get("scale_factor"), int | np.integer):
            variable.encoding["scale_factor"] = np.float64(scale_factor)  # As GDAL stores it.
        encoded = encode_variable(variable if self.is_written_by_dask else variable.compute(), self.name)
        if dtype is None and "dtype" not in variable.encoding:
            dtype = variable.dtype  # Packing may have widened it.
        if dtype is not None and dtype != encoded.dtype:
            cast = partial(
                _cast_block, self.name, dtype, {} if self.nodata is None else {"_FillValue": self.nodata}
            )
            data = (
                map_elements(cast, encoded.data, dtype) if self.is_written_by_dask else cast(encoded.values)
            )
            encoded = encoded.copy(data=data)
        if not self.is_written_by_dask:
            self._checksum += _compute_checksum(encoded.values)
        return encoded

    def check_files(self, path: Path, open_raster: Any) -> None:
        """Raise OSError unless the raster at path and its sidecar files are complete."""
        # The sidecar files are written last, so one that did not fit has left the disk full.
        with tempfile.TemporaryFile(dir=path.parent) as probe:
            probe.write(os.urandom(_PROBE_BYTES))
            probe.flush()
            os.fsync(probe.fileno())
        options = {key.lower(): value for key, value in self.options.items()}
        with warnings.catch_warnings(action="ignore"):
            name = str(path)
            if "append_subdataset" in options:
                with open_raster(name) as dataset:
                    name = [name, *dataset.subdatasets][-1]
            with open_raster(name) as dataset:
                checksum = sum(
                    _compute_checksum(dataset.read(window=item)) for _, item in dataset.block_windows(1)
                )
                is_comparable = (
                    not self.is_written_by_dask
                    and dataset.driver in _LOSSLESS_DRIVERS
                    and "complex" not in dataset.dtypes[0]
                    and options.keys() <= _LOSSLESS_OPTIONS
                    and str(options.get("compress")).lower() in _LOSSLESS_COMPRESSIONS
                    # rioxarray adds the profile of an opened raster to options.
                    and dataset.profile.get("compress", "none") in _LOSSLESS_COMPRESSIONS
                    and "photometric" not in dataset.profile
                )
        if is_comparable and (checksum - self._checksum) % 2**64:
            raise OSError(
                f"GDAL has stored other values in {path.name} than it was given, so it was discarded"
            )
