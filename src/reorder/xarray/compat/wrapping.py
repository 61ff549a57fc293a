"""Wraps the result of a reduction without xarray's protocol check, which builds its imaginary part."""

from typing import Any

from xarray.namedarray import core

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def wrap_array(original: Original, dims: Any, data: Any, *args: Any, **options: Any) -> Any:
    return (core.NamedArray if type(data) is Array else original)(dims, data, *args, **options)


PATCHES = [Patch(core, "from_array", wrap_array)]
