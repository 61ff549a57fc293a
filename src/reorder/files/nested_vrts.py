"""Finds the remote VRTs that have the suffix of another format, among the sources that a read has used."""

import ctypes
import posixpath
from collections.abc import Collection, Iterable, Sequence
from typing import Any
from xml.etree import ElementTree

from reorder.files.gdal_options import load_gdal

_HEADER_BYTES = 1024
"""GDAL identifies a format by this many bytes."""

_other_formats: set[tuple[bytes, str]] = set()
"""The token of an opening, and the name of a source that is no VRT."""


def may_include_vrt(token: bytes, names: Iterable[str]) -> bool:
    """GDAL's cache usually has the header of a source that was just read. An unreadable one may be a VRT."""
    gdal, buffer = load_gdal(), ctypes.create_string_buffer(_HEADER_BYTES)
    for name in names:
        if (token, name) in _other_formats:
            continue
        if not (handle := gdal.VSIFOpenExL(name.encode(), b"rb", 0)):
            return True
        try:
            byte_count = gdal.VSIFReadL(buffer, 1, _HEADER_BYTES, handle)
        finally:
            gdal.VSIFCloseL(handle)
        if not byte_count or b"<VRTDataset" in buffer.raw[:byte_count]:
            return True
        _other_formats.add((token, name))
    return False


def select_window_paths(dataset: Any, slices: Sequence[slice], paths: Collection[str]) -> list[str]:
    """Omit those of paths that the XML of dataset, which is of rasterio, positions outside slices."""
    text = "".join("=".join(item) for item in dataset.tags(ns="xml:VRT").items())
    try:
        root = ElementTree.fromstring(text[text.index("<VRTDataset") :])
    except (ValueError, ElementTree.ParseError):
        return list(paths)
    inner_names, outer_names = set[str](), set[str]()
    for source in root.iterfind(".//*[SourceFilename]"):
        is_inside = True
        if (rectangle := source.find("DstRect")) is not None:
            for axis, part, length in zip("yx", slices[-2:], dataset.shape, strict=False):
                scale = length / int(root.attrib[f"raster{axis.upper()}Size"])  # Of an overview.
                start, size = (float(rectangle.attrib[axis + name]) * scale for name in ("Off", "Size"))
                indices = range(length)[part]
                is_inside &= start <= indices.stop and indices.start <= start + size
        (inner_names if is_inside else outer_names).add(
            posixpath.basename(source.findtext("SourceFilename", ""))
        )
    outer_names -= inner_names
    return [path for path in paths if posixpath.basename(path) not in outer_names]
