"""reorder.map: one launch with a task per Python object."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from reorder.driver.frontend.faults import MAP_OPERATION
from reorder.driver.frontend.session import get_session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.exceptions import load_in_client
from reorder.primitives.expressions import Literal
from reorder.primitives.items import apply_to_item, decode_result, encode_item
from reorder.primitives.payload import add_libraries, pack_importable, pack_object
from reorder.primitives.stage import AxisMap, Operand
from reorder.protocol.grid import encode_chunks
from reorder.protocol.version import encode_dtype

Item = TypeVar("Item")
Result = TypeVar("Result")


def map(
    function: Callable[[Item], Result], items: Iterable[Item], /, *, side_effects: bool = False
) -> list[Result]:
    """Return [function(item) for item in items], computed on the nodes in one launch. This is a sync point.

    If calls raise, the error of the first such item is raised, and fault.tile_index is (its index,). Pass
    side_effects=True if function writes files or has other external effects.
    """
    if not callable(function):
        raise TypeError(f"the first argument of map must be callable, not {type(function).__name__}")
    session = get_session()
    payloads = [pack_object(item) for item in items]
    pickled_items = [item.data for item in payloads]
    kernel = add_libraries(pack_object(partial(apply_to_item, function)), payloads)
    if not pickled_items:
        return []
    release = session.queue.output_release
    with session.lock:
        try:
            with session.begin_launch(MAP_OPERATION, side_effects=side_effects, wait=True) as launch:
                release.result_origin, release.results = launch.origin, []
                operands = _upload_items(launch, pickled_items)
                loop = launch.plan_loop((((1, len(pickled_items)),),), operands, per_tile=True)
                output = OutputSpec((len(pickled_items),), np.dtype(bool), (AxisMap(0),))
                launch.add_stage(loop, kernel, operands, [output], per_tile=True)
            session.wait_until_observable()
            pickled_results = release.results
        finally:
            release.result_origin, release.results = None, []
    results: dict[int, Result] = {}
    while pickled_results:  # Each pickle is freed once it is loaded.
        index, results[index] = decode_result(pickled_results.pop())
    return [results[index] for index in range(len(pickled_items))]


def _upload_items(launch: Launch, pickled_items: list[bytes]) -> list[Operand]:
    """Return the operand of the next stage. Each node receives only the items of its own tasks."""
    encoded_items = [encode_item(index, data) for index, data in enumerate(pickled_items)]
    chunks = encode_chunks(len(data) for data in encoded_items)
    stored = launch.upload(np.frombuffer(b"".join(encoded_items), np.uint8), (chunks,))
    items = pack_importable(_PickledItems(pickled_items))
    reported = Literal((len(pickled_items),), encode_dtype(np.dtype(object)), items)
    launch.reported_operands[len(launch.stages)] = (Operand(reported, (AxisMap(0),)),)
    launch.reports_arguments = False
    return [Operand(stored, (AxisMap(0, chunks),))]


class _PickledItems:
    """Unpickles as an object array of the items, which is the input that a Fault reports."""

    def __init__(self, pickled_items: list[bytes]) -> None:
        self._pickled_items = pickled_items

    def __reduce__(self) -> tuple[Any, ...]:
        return _load_items, (self._pickled_items,)


def _load_items(pickled_items: list[bytes]) -> NDArray[np.object_]:
    return np.fromiter((load_in_client(data) for data in pickled_items), object)
