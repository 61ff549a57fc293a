"""Products, decompositions and solvers: numpy.linalg for Arrays."""

from reorder.array.linalg.functions import *  # noqa: F403
from reorder.array.linalg.functions import __all__ as __all__
