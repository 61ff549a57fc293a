"""Makes every function of xarray that writes a file atomic, and checks the values that it stores."""

from reorder.xarray.compat.writing.patches import PRIVATE_ATTRIBUTES, list_patches

__all__ = ["PRIVATE_ATTRIBUTES", "list_patches"]
