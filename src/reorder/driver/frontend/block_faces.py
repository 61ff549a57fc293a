"""Copies the faces of cached blocks that a stencil reads as halos, so that each block has only one reader."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from reorder.primitives.expressions import Expression, Faced, Stored, Take
from reorder.primitives.payload import IndexPayload
from reorder.primitives.planning import plan_tile_loop
from reorder.primitives.stage import Operand, Output, Stage, make_identity_axes
from reorder.protocol.grid import Region, encode_chunks, get_bounds, get_grid_shape
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version

MAX_DEPTH_FRACTION = 1 / 16
"""Of the length of a block. Deeper faces take about as much storage as they let a stage free."""


class FacePlan(NamedTuple):
    stages: list[Stage]
    """Each copies the faces along one axis. Block b of its output comes from block b of the version."""
    values: Expression
    """Of the version."""


def plan_faces(
    version: Version, regions: Iterable[Region], allocate_serial: Callable[[], VersionSerial]
) -> FacePlan:
    """Return the faces for the reads of regions. They are along each axis on which those have thin halos."""
    values: Expression = Stored(version)
    stages, axes = [], make_identity_axes(len(version.shape))
    for axis, spans in enumerate(zip(*regions, strict=True)):
        bounds = np.asarray(get_bounds(version.blocks[axis]))
        if not (depth := _find_halo_depth(bounds, np.array(spans))):
            continue
        sizes = np.diff(bounds)
        has_interior = sizes > 2 * depth
        starts = np.append(0, bounds[1:][has_interior] - depth)
        stops = np.append(bounds[:-1][has_interior] + depth, bounds[-1])
        indices = np.concatenate(list(map(np.arange, starts, stops)), dtype=np.int64)
        blocks = list(version.blocks)
        blocks[axis] = encode_chunks(np.minimum(sizes, 2 * depth).tolist())
        faces = Version(allocate_serial(), version.dtype_code, tuple(blocks), version.placement)
        selection = Take(
            Stored(version),
            get_grid_shape(faces.blocks),
            axis,
            IndexPayload(indices.tobytes()),
            version.blocks[axis],
        )
        loop = replace(plan_tile_loop(faces.blocks, 1), placement=version.placement)
        stages.append(Stage(loop, (Operand(selection, axes),), (Output(faces, axes),)))
        periods, lengths = np.diff(starts, append=bounds[-1]).tolist(), (stops - starts).tolist()
        operands = (values, Stored(faces))
        values = Faced(
            version.shape, version.dtype_code, operands, axis, encode_chunks(periods), encode_chunks(lengths)
        )
    return FacePlan(stages, values)


def _find_halo_depth(bounds: np.ndarray, spans: np.ndarray) -> int:
    """Return how far the (start, stop) of spans reach into the adjacent blocks, or 0 if that is too far."""
    starts, stops = spans.T
    before = bounds[bounds.searchsorted(starts)] - starts
    after = stops - bounds[bounds.searchsorted(stops, "right") - 1]
    depths, sizes = np.append(before, after), np.diff(bounds)
    # The others are parts of a block, such as a slice that omits its first row.
    depths = depths[depths <= MAX_DEPTH_FRACTION * sizes.max()]
    return int(depths.max(initial=0)) if len(sizes) > 1 and sizes.all() else 0
