"""Products, decompositions and solvers: numpy.linalg for Arrays."""

from reorder.array.linalg import functions
from reorder.array.linalg.extensions import solve_triangular, svd_compressed
from reorder.array.linalg.functions import *  # noqa: F403

__all__ = ["solve_triangular", "svd_compressed"]
__all__ += functions.__all__
