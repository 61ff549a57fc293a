"""Runs xarray on reorder arrays: the chunk manager, the patches while connected, and atomic writers.

xarray imports this package in every program, through the chunk manager's entry point. The public names are
therefore listed in __init__.pyi and imported on first use.
"""

import lazy_loader

__getattr__, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)
