"""The array of a read-only client: indexing is lazy, and conversion to NumPy downloads."""

from functools import partial
from math import prod
from typing import Any, NoReturn, Self, SupportsIndex

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray

from reorder.array.core.array import Array
from reorder.array.core.views import (
    Shape,
    apply_view,
    gather_expression_points,
    reshape_expression,
    take_expression,
    transpose_expression,
)
from reorder.array.indexing.gather import broadcast_index_shapes, normalize_index
from reorder.array.indexing.keys import expand_masks, parse_key
from reorder.primitives.expressions import Expression
from reorder.read_only.published_values import PublishedValues


def _select_elements(expression: Expression, key: Any) -> Expression:
    """Return expression[key], as in NumPy."""
    parsed = parse_key(key, expression.shape)
    view = apply_view(expression, parsed.view)
    if not parsed.indices:
        return view
    indices, result_axis, names = expand_masks(parsed)
    shape, axes = broadcast_index_shapes(indices), tuple(sorted(indices))
    rows = [
        normalize_index(
            names[axis], view.shape[axis], np.broadcast_to(np.asarray(indices[axis]), shape).ravel()
        )
        for axis in axes
    ]
    points = (
        take_expression(view, axes[0], rows[0])
        if len(axes) == 1
        else gather_expression_points(view, axes, np.stack(rows))
    )
    order = [axis for axis in range(len(points.shape)) if axis != axes[0]]
    order.insert(result_axis, axes[0])
    points = transpose_expression(points, tuple(order))
    return reshape_expression(points, (*points.shape[:result_axis], *shape, *points.shape[result_axis + 1 :]))


def _reject_launch(operation: str, *args: object, **kwargs: object) -> NoReturn:
    raise TypeError(
        f"{operation} of a PublishedArray needs a launch, which a read-only client cannot make; download a "
        "selection with array[...].compute() and use that, or have the writing client publish the result"
    )


class PublishedArray(NDArrayOperatorsMixin):
    """An immutable selection of what was published under a name when get_published was called."""

    def __init__(self, values: PublishedValues, expression: Expression) -> None:
        self._values = values
        self._expression = expression

    @property
    def shape(self) -> Shape:
        return self._expression.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._expression.dtype

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return prod(self.shape)

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize

    @property
    def T(self) -> "PublishedArray":
        return self.permute_axes(tuple(reversed(range(self.ndim))))

    def permute_axes(self, order: tuple[int, ...]) -> "PublishedArray":
        """order is a permutation of range(ndim)."""
        return PublishedArray(self._values, transpose_expression(self._expression, order))

    def __getitem__(self, key: Any) -> "PublishedArray":
        return PublishedArray(self._values, _select_elements(self._expression, key))

    def compute(self) -> NDArray[Any]:
        """Download the values into a new NumPy array."""
        return self._values.read_expression(self._expression)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise ValueError("a PublishedArray cannot be converted to a NumPy array with copy=False")
        return np.asarray(self.compute(), dtype)

    def item(self) -> Any:
        return self.compute().item()

    def tolist(self) -> Any:
        return self.compute().tolist()

    def __bool__(self) -> bool:
        return bool(self.compute())

    def __int__(self) -> int:
        return int(self.compute())

    def __float__(self) -> float:
        return float(self.compute())

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("len() of unsized object")
        return self.shape[0]

    def __iter__(self) -> Any:
        return iter(self.compute()) if self.ndim < 2 else map(self.__getitem__, range(len(self)))

    def __repr__(self) -> str:
        return f"reorder.PublishedArray<name={self._values.name!r}, shape={self.shape}, dtype={self.dtype}>"

    def __reduce_ex__(self, protocol: SupportsIndex) -> NoReturn:
        raise TypeError("a PublishedArray cannot be pickled; download it with compute() first")

    def __deepcopy__(self, memo: object = None) -> Self:
        return self

    __copy__ = __deepcopy__

    def __setitem__(self, key: Any, value: Any) -> None:
        _reject_launch("an assignment to elements")

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **kwargs: Any) -> NoReturn:
        _reject_launch(f"numpy.{ufunc.__name__}")

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not callable(getattr(Array, name, None)):
            raise AttributeError(f"'PublishedArray' object has no attribute {name!r}")
        return partial(_reject_launch, f"the method {name}")
