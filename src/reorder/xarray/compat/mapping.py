"""Runs the function of map_blocks on each tile. xarray would call it once, on the whole array."""

from typing import Any

import xarray as xr
from xarray.core import parallel

from reorder.xarray.blocks import map_blocks
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed


def dispatch_map_blocks(
    original: Original, func: Any, obj: Any, args: Any = (), kwargs: Any = None, template: Any = None
) -> Any:
    function = map_blocks if any(map(is_distributed, (obj, *args))) else original
    return function(func, obj, args, kwargs, template)


PATCHES = [
    Patch(parallel, "map_blocks", dispatch_map_blocks),
    Patch(xr, "map_blocks", dispatch_map_blocks),
]
