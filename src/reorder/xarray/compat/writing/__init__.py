"""Makes every function of xarray that writes a file atomic, and checks the values that it stores."""

from reorder.xarray.compat.writing.patches import PATCHES, PRIVATE_ATTRIBUTES

__all__ = ["PATCHES", "PRIVATE_ATTRIBUTES"]
