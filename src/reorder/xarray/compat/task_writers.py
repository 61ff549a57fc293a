"""Importing this module installs the staged writers for the life of an executor.

An executor undoes the changes that a task makes to a package, but keeps those of an import.
"""

from contextlib import ExitStack

from reorder.xarray.compat.features import FEATURES
from reorder.xarray.compat.patching import install_features

_MODULE_SUFFIXES = (".writing", ".raster_staging", ".scipy_scalars")
_FEATURES = [feature for feature in FEATURES if feature.module_name.endswith(_MODULE_SUFFIXES)]

_installation = ExitStack()
_installation.enter_context(install_features(_FEATURES))
