"""Runs the methods of the str accessor whose function, in xarray, captures the accessor and its array."""

from typing import Any

import numpy as np
from xarray.core.accessor_str import StringAccessor

from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed


def partition_strings(original: Original, accessor: Any, *, func: Any, dim: Any, sep: Any) -> Any:
    if dim is None or not is_distributed(accessor._obj) or not accessor._obj.size:
        return original(accessor, func=func, dim=dim, sep=sep)
    return accessor._apply(
        func=lambda text, separator: np.array(func(text, separator)),
        func_args=(accessor._stringify(sep),),
        dtype=accessor._obj.dtype,
        output_core_dims=[[dim]],
        output_sizes={dim: 3},
    )


PATCHES = [Patch(StringAccessor, "_partitioner", partition_strings)]
PRIVATE_ATTRIBUTES = [
    f"xarray.core.accessor_str:StringAccessor.{name}" for name in ("_apply", "_obj", "_stringify")
]
