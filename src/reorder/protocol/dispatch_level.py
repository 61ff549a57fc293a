"""The processor-specific kernels of NumPy and BLAS, which must be equal for results to have equal bits."""

from msgspec import Struct


class DispatchLevel(Struct, frozen=True, array_like=True, gc=False):
    machine: str
    """As in platform.machine."""
    cpu_features: tuple[str, ...]
    """The optional instruction sets that NumPy uses, in NumPy's order."""
    blas_kernel: str
    """A value of OPENBLAS_CORETYPE, or empty for another BLAS."""


def intersect_levels(first: DispatchLevel | None, second: DispatchLevel | None) -> DispatchLevel | None:
    """Return the highest level that both can run. None stands for a level that is not known."""
    if first is None or second is None or first.machine != second.machine:
        return first or second
    features = tuple(name for name in first.cpu_features if name in second.cpu_features)
    if first.blas_kernel == second.blas_kernel:
        blas_kernel = first.blas_kernel
    elif first.machine != "x86_64":
        blas_kernel = "armv8"
    else:
        # NumPy 2.4 has replaced the names of single instruction sets with those of groups.
        blas_kernel = "Haswell" if {"X86_V3", "AVX2"} & set(features) else "Nehalem"
    return DispatchLevel(first.machine, features, blas_kernel)
