"""Finds the DispatchLevel of this process, and selects another for a new interpreter."""

import os
import platform
from functools import cache

from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__  # type: ignore[import-not-found]
from threadpoolctl import threadpool_info

from reorder.protocol.dispatch_level import DispatchLevel


@cache
def get_dispatch_level() -> DispatchLevel:
    kernels = [item["architecture"] for item in threadpool_info() if item["internal_api"] == "openblas"]
    features = tuple(name for name in __cpu_dispatch__ if __cpu_features__[name])
    return DispatchLevel(platform.machine(), features, next(iter(kernels), None) or "")


def make_level_environment(level: DispatchLevel) -> dict[str, str] | None:
    """Return the environment under which an interpreter loads level, or None if a fork already has it."""
    own_level = get_dispatch_level()
    if level == own_level or level.machine != own_level.machine:
        return None
    environment = {name: value for name, value in os.environ.items() if name != "NPY_ENABLE_CPU_FEATURES"}
    disabled_features = [name for name in __cpu_dispatch__ if name not in level.cpu_features]
    environment["NPY_DISABLE_CPU_FEATURES"] = " ".join(disabled_features)
    if level.blas_kernel:
        environment["OPENBLAS_CORETYPE"] = level.blas_kernel
    return environment
