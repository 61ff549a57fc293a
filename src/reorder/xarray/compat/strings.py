"""Runs the methods of the str accessor that xarray cannot apply to chunks."""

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


def split_strings(original: Original, accessor: Any, *, dim: Any, sep: Any, **options: Any) -> Any:
    """xarray declares one part too few. The parts are Python objects, which only the client can hold."""
    if dim is None or not (is_distributed(accessor._obj) or is_distributed(sep)):
        return original(accessor, dim=dim, sep=sep, **options)
    separator = sep.compute() if is_distributed(sep) else sep
    result = original(accessor._obj.compute().str, dim=dim, sep=separator, **options)
    return result.chunk(accessor._obj.variable.chunksizes)


PATCHES = [
    Patch(StringAccessor, "_partitioner", partition_strings),
    Patch(StringAccessor, "_splitter", split_strings),
]
PRIVATE_ATTRIBUTES = [
    f"xarray.core.accessor_str:StringAccessor.{name}" for name in ("_apply", "_obj", "_stringify")
]
