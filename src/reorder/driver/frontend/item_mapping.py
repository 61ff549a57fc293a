"""reorder.map: one launch with a task per Python object."""

import typing
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar, overload

import numpy as np
from numpy.typing import NDArray

from reorder.driver.frontend.faults import MAP_OPERATION
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session, get_session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.contexts import contextmanager
from reorder.primitives.exceptions import break_reference_cycles, decode_exception, load_in_client
from reorder.primitives.expressions import Literal
from reorder.primitives.items import CaughtError, decode_result, encode_item, pack_items
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.stage import AxisMap, Operand
from reorder.protocol.grid import encode_chunks
from reorder.protocol.version import encode_dtype
from reorder.user_code.item_pickling import load_item, restore_generator
from reorder.user_code.reductions import PickledCall
from reorder.user_code.sentinels import sent_markers

Item = TypeVar("Item")
Result = TypeVar("Result")


@overload
def map(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    /,
    *,
    side_effects: bool = False,
    return_exceptions: typing.Literal[False] = False,
) -> list[Result]: ...


@overload
def map(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    /,
    *,
    side_effects: bool = False,
    return_exceptions: bool,
) -> list[Result | Exception]: ...


def map(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    /,
    *,
    side_effects: bool = False,
    return_exceptions: bool = False,
) -> list[Any]:
    """Return [function(item) for item in items], computed on the nodes in one launch. This is a sync point.

    If calls raise, the error of the first such item is raised, and fault.tile_index is (its index,). With
    return_exceptions=True, every item runs, and an Exception takes the place of its result. Pass
    side_effects=True if function writes files or has other external effects.
    """
    if not callable(function):
        raise TypeError(f"the first argument of map must be callable, not {type(function).__name__}")
    results: list[Any] = map_items(
        get_session(), MAP_OPERATION, function, items, side_effects, return_exceptions
    )
    return [
        break_reference_cycles(decode_exception(item.data)[0]) if type(item) is CaughtError else item
        for item in results
    ]


def map_items(
    session: Session,
    operation: str,
    function: Callable[[Item], Result],
    items: Iterable[Item],
    side_effects: bool = False,
    returns_exceptions: bool = False,
) -> list[Result]:
    markers: dict[Any, Any] = {}
    with _use_markers(markers):
        kernel, packed_items = pack_items(function, items, returns_exceptions)
    pickled_items = [item.data for item in packed_items]
    if not pickled_items:
        return []

    def run_launch(begin_launch: Callable[..., Launch]) -> None:
        with begin_launch(side_effects=side_effects) as launch:
            operands = _upload_items(launch, kernel, pickled_items)
            loop = launch.plan_loop((((1, len(pickled_items)),),), operands, per_tile=True)
            output = OutputSpec((len(pickled_items),), np.dtype(bool), (AxisMap(0),))
            launch.add_stage(loop, kernel, operands, [output], per_tile=True)

    pickled_results = collect_results(session, operation, run_launch)
    results: dict[int, Result] = {}
    with _use_markers(markers):
        while pickled_results:  # Each pickle is freed once it is loaded.
            index, results[index], states = decode_result(pickled_results.pop())
            for generator, state in zip(packed_items[index].generators, states, strict=True):
                restore_generator(generator, state)
    return [results[index] for index in range(len(pickled_items))]


@contextmanager
def _use_markers(markers: dict[Any, Any]) -> Iterator[None]:
    token = sent_markers.set(markers)
    try:
        yield
    finally:
        sent_markers.reset(token)


def _upload_items(launch: Launch, kernel: Payload, pickled_items: list[bytes]) -> list[Operand]:
    """Return the operand of the next stage. Each node receives only the items of its own tasks."""
    encoded_items = [encode_item(index, data) for index, data in enumerate(pickled_items)]
    chunks = encode_chunks(len(data) for data in encoded_items)
    stored = launch.upload(np.frombuffer(b"".join(encoded_items), np.uint8), (chunks,))
    items = pack_importable(PickledCall(_load_items, kernel.data, pickled_items))
    reported = Literal((len(pickled_items),), encode_dtype(np.dtype(object)), items)
    launch.reported_operands[len(launch.stages)] = (Operand(reported, (AxisMap(0),)),)
    launch.reports_arguments = False
    return [Operand(stored, (AxisMap(0, chunks),))]


def _load_items(kernel_data: bytes, pickled_items: list[bytes]) -> NDArray[np.object_]:
    """Return the input that a Fault reports."""
    _, shared_values = load_in_client(kernel_data).args
    return np.fromiter((load_item(data, shared_values)[0] for data in pickled_items), object)
