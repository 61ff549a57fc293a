"""The chunked arrays that a call of to_zarr or to_netcdf has to write, and the result of compute=False."""

import importlib
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xarray.namedarray.parallelcompat import get_chunked_array_type
from xarray.namedarray.utils import is_duck_dask_array

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_array, evaluate_array
from reorder.files.streaming import stream_array
from reorder.files.zarr_filters import verify_assignments
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import has_source, make_map
from reorder.primitives.payload import pack_object
from reorder.protocol.version import encode_dtype

_DASK_MODULE = "reorder.xarray.dask_writes"


class ArrayWrite(NamedTuple):
    """An Array or another library's chunked array, and the variable that xarray has created for it."""

    array: Any
    target: Any
    region: Sequence[slice] | None

    def get_starts(self) -> tuple[int, ...]:
        if not self.region:
            return (0,) * int(self.array.ndim)
        return tuple(
            range(length)[part].start for part, length in zip(self.region, self.target.shape, strict=True)
        )


WriteHandler = Callable[[list[ArrayWrite]], None]

write_handler: ContextVar[WriteHandler | None] = ContextVar("reorder_write_handler", default=None)
"""Set while xarray writes to a staged file. It receives the chunked arrays in place of their manager."""


@contextmanager
def handle_writes(handler: WriteHandler) -> Iterator[None]:
    token = write_handler.set(handler)
    try:
        yield
    finally:
        write_handler.reset(token)


def map_elements(
    function: Callable[[NDArray[Any]], NDArray[Any]],
    array: Any,
    dtype: np.dtype[Any],
    is_operand: bool = False,
) -> Any:
    """Apply a function that may raise to a chunked array. is_operand says that launches use the result."""
    if not isinstance(array, Array):
        return get_chunked_array_type(array).map_blocks(function, array, dtype=dtype)
    with array.session.get_lock():
        operands = (array.get_expression(),)
        expression = make_map(array.shape, encode_dtype(dtype), operands, pack_object(function))
        is_stored = is_operand and not has_source(expression)
        with array.session.begin_launch("encode", fallible=is_stored) as launch:
            return (evaluate_array if is_stored else create_array)(launch, expression, array.tiles)


def write_through_client(
    writes: Sequence[ArrayWrite], options: dict[str, Any] | None = None, allows_workers: bool = False
) -> None:
    """Assign each array to its target. options are for another library's chunk manager.

    With allows_workers, the processes of Dask's scheduler may assign the blocks that they compute.
    """
    writes = [write._replace(target=verify_assignments(write.target)) for write in writes]
    for write in writes:
        if isinstance(write.array, Array):
            stream_array(write.array, write.target, write.get_starts())
    other_writes = [write for write in writes if not isinstance(write.array, Array)]
    if dask_writes := [write for write in other_writes if is_duck_dask_array(write.array)]:
        importlib.import_module(_DASK_MODULE).store_dask_arrays(dask_writes, options or {}, allows_workers)
    if other_writes := [write for write in other_writes if not is_duck_dask_array(write.array)]:
        arrays, targets, regions = map(list, zip(*other_writes, strict=True))
        manager: Any = get_chunked_array_type(*arrays)
        manager.store(arrays, targets, regions=regions, **{"lock": None, **(options or {})})


def detach_from_files(writes: Sequence[ArrayWrite], replaced_paths: Sequence[str]) -> list[ArrayWrite]:
    """Return writes with values that outlast replaced_paths. WriteBarrier does that for an Array."""
    arrays = {
        index: write.array
        for index, write in enumerate(writes)
        if not isinstance(write.array, Array) and is_duck_dask_array(write.array)
    }
    if arrays and replaced_paths:
        arrays = importlib.import_module(_DASK_MODULE).load_if_dependent(arrays, replaced_paths)
    return [write._replace(array=arrays.get(index, write.array)) for index, write in enumerate(writes)]


def _refuse_remote_write() -> None:
    raise RuntimeError(
        "the result of compute=False cannot be computed in another process; call its compute method, or pass "
        "it directly to dask.compute"
    )


class PendingWrite:
    """The result of compute=False. It is also a Dask collection, so that dask.compute performs the write."""

    _lock = threading.RLock()
    """Dask's threads would run conflicting transactions on one target."""

    def __init__(self, write: Callable[[], None]) -> None:
        self._write = write
        self._key = f"reorder-write-{uuid.uuid4().hex}"

    def compute(self, **scheduler_options: Any) -> None:
        """Write, as one atomic update, the values that the arrays had when this object was created."""
        with self._lock:
            self._write()

    def persist(self, **scheduler_options: Any) -> "PendingWrite":
        """Write, and return an object whose compute method does nothing."""
        self.compute()
        return PendingWrite(lambda: None)

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process has neither the checks nor the live arrays of the client."""
        return type(self), (_refuse_remote_write,), {"_key": self._key}

    def __dask_graph__(self) -> dict[str, None]:
        return {self._key: None}

    def __dask_keys__(self) -> list[str]:
        return [self._key]

    def __dask_tokenize__(self) -> str:
        return self._key

    def __dask_postcompute__(self) -> tuple[Callable[..., None], tuple[()]]:
        return lambda results: self.compute(), ()

    __dask_postpersist__ = __dask_postcompute__
    __dask_optimize__ = None

    @staticmethod
    def __dask_scheduler__(graph: Any, keys: Any, **options: Any) -> Any:
        from dask.threaded import get

        return get(graph, keys, **options)
