"""Runs a function whose results hold Python objects. The nodes cannot store those, so tasks send them."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.file_stages import StagePlan
from reorder.array.core.reading import check_gather_size
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext, send_result
from reorder.primitives.items import decode_result, encode_result
from reorder.primitives.kernel_results import store_values
from reorder.primitives.payload import Payload
from reorder.primitives.stage import map_tile_ranges
from reorder.protocol.grid import get_region_slices
from reorder.protocol.version import encode_dtype


def send_tile_results(
    kernel: Callable[..., Any],
    dtypes: Sequence[np.dtype[Any]],
    takes_context: bool,
    exact_dtypes: bool,
    context: TaskContext,
    *tiles: Any,
) -> None:
    """Call kernel in a stage whose Boolean outputs stand for outputs of dtypes."""
    stage, outputs, regions = context.stage, [], []
    for output, placeholder, dtype in zip(stage.outputs, context.outputs, dtypes, strict=True):
        placeholder[...] = False
        outputs.append(replace(output, version=replace(output.version, dtype_code=encode_dtype(dtype))))
        regions.append(
            map_tile_ranges(stage.loop.tiles, context.tile_ranges, output.axes, output.version.shape)
        )
    values = list(map(np.empty_like, context.outputs, dtypes))
    context = TaskContext(replace(stage, outputs=tuple(outputs)), context.tile_ranges, values)
    result = kernel(context, *tiles) if takes_context else kernel(*tiles)
    if result is not None or not takes_context:
        store_values(result, values, exact_dtypes)
    send_result(encode_result(list(zip(regions, values, strict=True))))


def gather_tile_results(
    session: Session,
    operation: str,
    kernel: Payload,
    plan_stage: Callable[[Launch], StagePlan],
    outputs: Sequence[OutputSpec],
    side_effects: bool,
) -> list[NDArray[Any]]:
    """Launch kernel, which is a call of send_tile_results, and return outputs. This is a sync point."""

    def run_launch(begin_launch: Callable[..., Launch]) -> None:
        with begin_launch(side_effects=side_effects) as launch:
            tiles, operands, *_ = plan_stage(launch)
            loop = launch.plan_loop(tiles, operands, per_tile=True)
            placeholders = [output._replace(dtype=np.dtype(bool)) for output in outputs]
            launch.add_stage(loop, kernel, operands, placeholders, per_tile=True, takes_context=True)

    for shape, dtype, _ in outputs:
        check_gather_size(session, shape, dtype)
    arrays = [np.empty(shape, dtype) for shape, dtype, _ in outputs]
    for data in collect_results(session, operation, run_launch):
        for array, (region, values) in zip(arrays, decode_result(data), strict=True):
            array[get_region_slices(region) or ...] = values
    return arrays
