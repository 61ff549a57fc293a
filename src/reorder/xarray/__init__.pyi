from .accessor import ReorderAccessor as ReorderAccessor
from .blocks import map_blocks as map_blocks
from .configuration import configure_xarray as configure_xarray
