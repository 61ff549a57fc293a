"""The Array class: metadata, conversion to NumPy, and dispatch of every operation to the registry."""

import operator
import uuid
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from math import prod
from typing import Any, NoReturn, Self, SupportsIndex

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray

import reorder
from reorder.array.core.bypassing_reads import gather_bypassing
from reorder.array.core.dispatch import IMPLEMENTATIONS, compute_dask_operands
from reorder.array.core.masked_operands import (
    MASK_PRESERVING_FUNCTIONS,
    call_with_gathered_operands,
    has_masked_elements,
    masks_zero_divisor,
    needs_masked_result,
)
from reorder.array.core.reading import gather_expression
from reorder.array.core.row_swaps import row_reads
from reorder.array.core.views import (
    ComponentView,
    Shape,
    ViewStep,
    append_view,
    apply_view,
    get_component_dtype,
    get_view_tiles,
)
from reorder.driver.frontend.atomic import apply_steps, plan_assignments
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Register
from reorder.primitives.expressions import Expression
from reorder.primitives.tiling import count_tiles, get_max_chunk
from reorder.protocol.grid import Grid, decode_chunks, get_chunk_counts, get_grid_shape

_NUMPY_UFUNC_OVERRIDE = np.ndarray.__array_ufunc__
_POWER_SHORTCUTS: dict[tuple[type, float], tuple[np.ufunc, str]] = {
    (int, 2): (np.square, "biufc"),
    (int, -1): (np.reciprocal, "fc"),
    (float, 0.5): (np.sqrt, "fc"),
}


@dataclass(frozen=True)
class Flags:
    writeable: bool
    owndata: bool
    c_contiguous: bool = True
    """That is the order of a gathered array."""

    def __getitem__(self, name: str) -> bool:
        return bool(vars(self)[name.lower()])


def _call_function(session: Session, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
    """Call the implementation of a NumPy function."""
    args, kwargs = map(compute_dask_operands, (args, kwargs))
    with session.get_lock():
        if function in MASK_PRESERVING_FUNCTIONS and needs_masked_result(args, kwargs):
            return call_with_gathered_operands(function, Array, args, kwargs)
        return IMPLEMENTATIONS[function](*args, **kwargs)


def _forward(key: Any) -> Callable[..., Any]:
    """Return a method that calls the implementation registered under key."""

    def method(self: "Array", /, *args: Any, **kwargs: Any) -> Any:
        if not callable(key):
            return IMPLEMENTATIONS[key](self, *args, **kwargs)
        return _call_function(self.session, key, (self, *args), kwargs)

    method.__doc__ = f"See numpy.{key.__name__}." if callable(key) else None
    return method


class Array(NDArrayOperatorsMixin):
    """A distributed array with NumPy's semantics. Each operation is launched when it is called."""

    __slots__ = (
        "__weakref__",
        "_dtype",
        "_is_opened",
        "_register_tiles",
        "_shape",
        "_tiles",
        "alias_group",
        "is_lazy_copy",
        "register",
        "views",
        "writeable",
    )
    __array_priority__ = 20

    def __init__(self, register: Register, shape: Shape, dtype: np.dtype[Any], tiles: Grid) -> None:
        self.register = register
        self._shape = shape
        self._dtype = dtype
        self.views: tuple[ViewStep, ...] = ()
        """The steps from the register's value to this array."""
        self.writeable = True
        self._is_opened = False
        self.is_lazy_copy = False
        """It takes a register of its own before it is written, if another array has the same."""
        self.alias_group: object = None
        """The same for a lazy copy and its views, which take the new register together."""
        self._register_tiles = tiles
        self._tiles: Grid | None = tiles

    @classmethod
    def from_register(cls, register: Register) -> Self:
        value = register.get_value()
        return cls(register, value.expression.shape, value.expression.dtype, value.tiles)

    @property
    def shape(self) -> Shape:
        return self._shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._dtype

    @property
    def is_opened_variable(self) -> bool:
        """xarray opened it and nothing has written to it, so its selections and transposes are copies."""
        return self._is_opened and not ((value := self.register.value) is not None and value.is_written)

    @is_opened_variable.setter
    def is_opened_variable(self, is_opened: bool) -> None:
        self._is_opened = is_opened

    def get_expression(self) -> Expression:
        """Return the current value. It is valid until the array or an alias is assigned to or dropped.

        Any thread can do that, so hold the session's lock until the launch or the read that uses the value.
        """
        expression = self.register.get_value().expression
        for view in self.views:
            expression = apply_view(expression, view)
        return expression

    def make_view(self, view: ViewStep, writeable: bool = True) -> Self:
        """Return an array that aliases this one."""
        dtype = get_component_dtype(self.dtype) if type(view) is ComponentView else self.dtype
        result = type(self)(self.register, view.shape, dtype, self._register_tiles)
        result.views = append_view(self.views, view, self.register_shape)
        result.writeable = writeable and self.writeable
        result.is_opened_variable, result.is_lazy_copy = self.is_opened_variable, self.is_lazy_copy
        result.alias_group = self.alias_group
        if result.views:
            result._tiles = None
        self.register.track_view(self, result)
        return result

    def make_lazy_copy(self) -> Self:
        """Return a copy of an opened variable without a launch. Both arrays become lazy copies."""
        result = type(self)(self.register, self.shape, self.dtype, self._register_tiles)
        result.views, result._tiles, result.writeable = self.views, self._tiles, self.writeable
        self.is_lazy_copy = result.is_lazy_copy = result.is_opened_variable = True
        result.alias_group = object()
        self.register.track_view(self, result)
        return result

    def unshare_register(self) -> None:
        """Call this before a write, outside any launch."""
        if not self.is_lazy_copy:
            return
        shared = self.register
        tracked = [reference() for reference in list((shared.view_references or {}).values())]
        others = [array for array in tracked if array is not None and array is not self]
        aliases = [self, *(array for array in others if array.alias_group is self.alias_group)]
        register = shared
        if shared.has_copies or len(aliases) <= len(others):
            with self.session.begin_launch("copy") as launch:
                value = shared.get_value()
                register = launch.create_register(value.expression, value.tiles)
            shared.has_copies, register.fallback = True, shared
            base, *views = sorted(aliases, key=lambda array: len(array.views))
            for view in views:
                register.track_view(base, view)
        apply_steps(
            [
                step
                for array in aliases
                for step in plan_assignments(array, register=register, is_lazy_copy=False)
            ]
        )

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """isinstance consults this when the type itself does not match. It cannot be patched directly."""
        return self.get_apparent_class()

    def get_apparent_class(self) -> type:
        """reorder.xarray.interop replaces this, so that libraries take their code path for Dask arrays."""
        return type(self)

    @property
    def session(self) -> Session:
        return self.register.session  # type: ignore[return-value]

    @property
    def register_shape(self) -> Shape:
        return get_grid_shape(self._register_tiles) if self.views else self.shape

    @property
    def tiles(self) -> Grid:
        """The run-length encoded form of chunks."""
        if self._tiles is None:
            tiles = self._register_tiles
            for view in self.views:
                tiles = get_view_tiles(tiles, view)
            self._tiles = tiles
        return self._tiles

    @property
    def chunks(self) -> tuple[tuple[int, ...], ...]:
        return tuple(map(decode_chunks, self.tiles))

    @property
    def chunksize(self) -> Shape:
        return tuple(map(get_max_chunk, self.tiles))

    @property
    def numblocks(self) -> tuple[int, ...]:
        """The number of tiles along each axis."""
        return get_chunk_counts(self.tiles)

    @property
    def npartitions(self) -> int:
        """The number of tiles."""
        return count_tiles(self.tiles)

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return prod(self.shape)

    @property
    def itemsize(self) -> int:
        return self.dtype.itemsize

    @property
    def nbytes(self) -> int:
        return prod(self.shape) * self.dtype.itemsize

    @property
    def flags(self) -> Flags:
        return Flags(self.writeable, not self.views)

    @property
    def T(self) -> "Array":
        return self.transpose()

    @property
    def mT(self) -> "Array":
        return IMPLEMENTATIONS[np.matrix_transpose](self)  # type: ignore[no-any-return]

    @property
    def real(self) -> "Array":
        return IMPLEMENTATIONS[np.real](self)  # type: ignore[no-any-return]

    @real.setter
    def real(self, value: Any) -> None:
        self.unshare_register()
        self.real[...] = value

    @property
    def imag(self) -> "Array":
        return IMPLEMENTATIONS[np.imag](self)  # type: ignore[no-any-return]

    @imag.setter
    def imag(self, value: Any) -> None:
        self.unshare_register()
        self.imag[...] = value

    def compute(self) -> NDArray[Any]:
        """Gather the array into a new NumPy array. This is a sync point."""
        with self.session.get_lock():
            if (results := gather_bypassing(self.session, [self])) is not None:
                return results[0]
            return gather_expression(self.session, self.get_expression(), self.tiles)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        """Gather. Without copy=True the result is read-only, because a write to it would be lost."""
        if copy is False:
            raise ValueError("a distributed array cannot be converted to a NumPy array with copy=False")
        values = np.asarray(self.compute(), dtype)
        values.flags.writeable = bool(copy)
        return values

    def item(self, *index: Any) -> Any:
        if not index:
            if self.size != 1:
                raise ValueError("can only convert an array of size 1 to a Python scalar")
            return self.compute().item()
        key = index[0] if len(index) == 1 else index
        return self[(*(key if isinstance(key, tuple) else np.unravel_index(key, self.shape)), ...)].item()

    def tolist(self) -> Any:
        return self.compute().tolist()

    def _gather_scalar(self) -> NDArray[Any]:
        if self.shape:
            raise TypeError(
                f"only 0-dimensional arrays can be converted to Python scalars, but shape={self.shape}"
            )
        try:
            return self.compute()
        except KeyboardInterrupt as interrupt:
            self.session.waiter.delivery.track_error(interrupt)
            raise

    def __bool__(self) -> bool:
        if self.size != 1:
            raise ValueError(
                f"the truth value of an array of shape={self.shape} is ambiguous; use any() or all()"
            )
        return bool(self.compute())

    def __int__(self) -> int:
        return int(self._gather_scalar())

    def __float__(self) -> float:
        return float(self._gather_scalar())

    def __complex__(self) -> complex:
        return complex(self._gather_scalar())

    def __index__(self) -> int:
        # NumPy calls this on any indexer and suppresses every exception, so metadata must reject it first.
        if self.shape or self.dtype.kind not in "iu":
            raise TypeError("only integer scalar arrays can be converted to a scalar index")
        return operator.index(self._gather_scalar())

    def __format__(self, format_spec: str) -> str:
        return format(self._gather_scalar(), format_spec) if format_spec else repr(self)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("len() of unsized object")
        return self.shape[0]

    def __iter__(self) -> Iterator["Array"]:
        return (IMPLEMENTATIONS["Array.get_row"](self, index) for index in range(len(self)))

    def __contains__(self, value: Any) -> bool:
        return bool((self == value).any())

    def __repr__(self) -> str:
        return (
            f"reorder.Array<shape={self.shape}, dtype={self.dtype}, chunksize={self.chunksize}, "
            f"tiles={count_tiles(self.tiles)}>"
        )

    def _repr_inline_(self, max_width: int) -> str:
        return f"reorder.Array<chunksize={self.chunksize}>"

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """Gather. The pickle loads as a NumPy array, so it outlives the client."""
        return np.asarray, (self.compute(),)

    def __reject_capture__(self) -> NoReturn:
        """Called in place of __reduce_ex__ for a task function, which would carry the values to each task."""
        raise TypeError(
            "a reorder.Array cannot be pickled or captured by a task function; pass it as an argument of "
            "map_blocks or apply_gufunc, or use its .compute() result"
        )

    def __dask_tokenize__(self) -> str:
        """An Array is mutable, so no two tokens are equal. Without this method, Dask would pickle it."""
        return uuid.uuid4().hex

    def __copy__(self) -> "Array":
        return self.copy()  # type: ignore[no-any-return]

    def __deepcopy__(self, memo: dict[int, Any]) -> "Array":
        return self.copy()  # type: ignore[no-any-return]

    @property
    def __pandas_priority__(self) -> int:
        """pandas takes an Array of times for incomparable, so __array_ufunc__ gathers it first."""
        return 5000 if self.dtype.kind in "mM" else 0

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **kwargs: Any) -> Any:
        has_mask = False
        for value in (*inputs, *kwargs["out"]) if "out" in kwargs else inputs:
            override = getattr(type(value), "__array_ufunc__", _NUMPY_UFUNC_OVERRIDE)
            if override is not Array.__array_ufunc__ and override is not _NUMPY_UFUNC_OVERRIDE:
                if self._needs_values_for(value) and "out" not in kwargs:
                    values = [item.compute() if isinstance(item, Array) else item for item in inputs]
                    return getattr(ufunc, method)(*values, **kwargs)
                return NotImplemented
            has_mask = has_mask or (override is _NUMPY_UFUNC_OVERRIDE and has_masked_elements(value))
        kwargs = kwargs and compute_dask_operands(kwargs)
        with self.session.get_lock():
            is_plain_call = method in ("__call__", "outer") and "out" not in kwargs
            if is_plain_call and (has_mask or masks_zero_divisor(ufunc, inputs)):
                return call_with_gathered_operands(getattr(ufunc, method), Array, inputs, kwargs)
            if method != "__call__":
                return IMPLEMENTATIONS[f"ufunc.{method}"](ufunc, *inputs, **kwargs)
            if ufunc in IMPLEMENTATIONS:
                return IMPLEMENTATIONS[ufunc](*inputs, **kwargs)
            return IMPLEMENTATIONS["ufunc.gufunc" if ufunc.signature else "ufunc.__call__"](
                ufunc, *inputs, **kwargs
            )

    def __array_function__(
        self, function: Callable[..., Any], types: Collection[type], args: Any, kwargs: Any
    ) -> Any:
        for argument_type in types:
            if not issubclass(argument_type, (Array, np.ndarray)):
                return NotImplemented
        return _call_function(self.session, function, args, kwargs)

    def _needs_values_for(self, other: Any) -> bool:
        return (
            hasattr(other, "__pandas_priority__") and not isinstance(other, Array) and self.dtype.kind in "mM"
        )

    def __radd__(self, other: Any) -> Any:
        return other + self.compute() if self._needs_values_for(other) else super().__radd__(other)

    def __rsub__(self, other: Any) -> Any:
        return other - self.compute() if self._needs_values_for(other) else super().__rsub__(other)

    def _raise_to_power(self, exponent: Any, **options: Any) -> Any:
        """As ndarray does, use another ufunc for a simple exponent. Its special cases differ from power's."""
        if type(exponent) in (int, float) and (shortcut := _POWER_SHORTCUTS.get((type(exponent), exponent))):
            ufunc, kinds = shortcut
            if self.dtype.kind in kinds:
                return ufunc(self, **options)
        return np.power(self, exponent, **options)

    def __pow__(self, exponent: Any) -> Any:
        return (
            NotImplemented
            if getattr(exponent, "__array_ufunc__", True) is None
            else self._raise_to_power(exponent)
        )

    def __ipow__(self, exponent: Any) -> Any:
        return self._raise_to_power(exponent, out=(self,))

    def __getitem__(self, key: Any) -> "Array":
        result: Array = IMPLEMENTATIONS["Array.__getitem__"](self, key)
        if type(key) is int and result.shape:
            row_reads.record_read(self, key, result)
        return result

    def __setitem__(self, key: Any, value: Any) -> None:
        if type(key) is int:
            row_reads.reject_swap(self, key, value)
        IMPLEMENTATIONS["Array.__setitem__"](self, key, value)

    def transpose(self, *axes: Any) -> "Array":
        order = axes[0] if len(axes) == 1 and (axes[0] is None or np.iterable(axes[0])) else axes or None
        return IMPLEMENTATIONS[np.transpose](self, order)  # type: ignore[no-any-return]

    def reshape(self, *shape: Any, order: str = "C", copy: bool | None = None) -> "Array":
        return IMPLEMENTATIONS[np.reshape](self, shape[0] if len(shape) == 1 else shape, order, copy=copy)  # type: ignore[no-any-return]

    def flatten(self, order: str = "C") -> "Array":
        return self.ravel(order).copy() if order == "K" else self.reshape(-1, order=order, copy=True)

    def fill(self, value: Any) -> None:
        self[...] = value

    def conj(self) -> "Array":
        if self.dtype.kind in "cO":
            return np.conjugate(self)  # type: ignore[return-value, no-any-return, unused-ignore]
        return self.copy() if self.is_opened_variable else self

    def compress(self, condition: Any, axis: int | None = None) -> "Array":
        return IMPLEMENTATIONS[np.compress](condition, self, axis)  # type: ignore[no-any-return]

    def sort(self, axis: int = -1, *args: Any, **kwargs: Any) -> None:
        with self.session.get_lock():
            self[...] = IMPLEMENTATIONS[np.sort](self, operator.index(axis), *args, **kwargs)

    def to_zarr(self, *args: Any, **kwargs: Any) -> None:
        """See reorder.to_zarr."""
        reorder.to_zarr(self, *args, **kwargs)

    conjugate = conj
    blocks = property(_forward("Array.blocks"))
    vindex = property(_forward("Array.vindex"))
    _repr_html_ = _forward("Array._repr_html_")
    all = _forward(np.all)
    any = _forward(np.any)
    argmax = _forward(np.argmax)
    argmin = _forward(np.argmin)
    argsort = _forward(np.argsort)
    argtopk = _forward("Array.argtopk")
    astype = _forward("Array.astype")
    choose = _forward(np.choose)
    clip = _forward(np.clip)
    copy = _forward(np.copy)
    cumprod = _forward(np.cumprod)
    cumsum = _forward(np.cumsum)
    diagonal = _forward(np.diagonal)
    dot = _forward(np.dot)
    map_blocks = _forward("Array.map_blocks")
    map_overlap = _forward("Array.map_overlap")
    max = _forward(np.max)
    mean = _forward(np.mean)
    min = _forward(np.min)
    nonzero = _forward(np.nonzero)
    persist = _forward("Array.persist")
    prod = _forward(np.prod)
    ravel = _forward(np.ravel)
    rechunk = _forward("Array.rechunk")
    repeat = _forward(np.repeat)
    round = _forward(np.round)
    searchsorted = _forward(np.searchsorted)
    squeeze = _forward(np.squeeze)
    std = _forward(np.std)
    store = _forward("Array.store")
    sum = _forward(np.sum)
    swapaxes = _forward(np.swapaxes)
    take = _forward(np.take)
    topk = _forward("Array.topk")
    trace = _forward(np.trace)
    var = _forward(np.var)
    view = _forward("Array.view")
