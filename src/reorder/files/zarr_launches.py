"""Plans the launches that write arrays into staged Zarr files.

A task evaluates the expression for its files directly. If those cut across the chunks of a source, an earlier
stage decodes each chunk once, in as many passes over the source as the free memory requires.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from reorder.array.core.array import Array
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import iterate_slabs, plan_blocks, store_file_chunks
from reorder.array.core.views import select_region_expression
from reorder.driver.launch import Launch
from reorder.files.patching import surround_patch
from reorder.files.zarr_metadata import get_file_grid
from reorder.files.zarr_sink import ZarrSink
from reorder.primitives.expressions import Expression, Source
from reorder.primitives.payload import pack_object
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import get_box_region, slice_grid
from reorder.protocol.grid import Grid, Region


class TaskWrite(NamedTuple):
    array: Array
    region: Region
    aligned_region: Region
    """region, extended to whole files."""
    sink: ZarrSink
    old_values: Source | None
    """Supplies the rest of the files that region covers in part."""

    def get_expression(self) -> Expression:
        expression = self.array.get_expression()
        if self.old_values is None:
            return expression
        return surround_patch(expression, self.region, self.old_values, self.aligned_region)

    def get_files(self) -> Grid:
        return get_file_grid(self.sink.layout, self.aligned_region)


def launch_writes(writes: Sequence[TaskWrite]) -> None:
    """Return once all files are staged."""
    session = writes[0].array.session
    policy, shuffled_writes = MaterializationPolicy(session), []
    with session.begin_launch("to_zarr", is_staging=True, wait=True) as launch:
        for write in writes:
            expression, files = write.get_expression(), write.get_files()
            if policy.is_amplified(expression, plan_blocks(launch, expression, files)[1]):
                shuffled_writes.append(write)
            else:
                _add_sink_stage(launch, expression, files, write.sink)
    for write in shuffled_writes:
        expression, files = write.get_expression(), write.get_files()
        for box in iterate_slabs(files, policy.get_buffer_bytes() // expression.dtype.itemsize):
            region = get_box_region(files, box)
            slab, slab_files = select_region_expression(expression, region), slice_grid(files, region)
            origin = tuple(
                offset + start for offset, (start, _) in zip(write.sink.origin, region, strict=True)
            )
            with session.begin_launch("to_zarr", is_staging=True, wait=True) as launch:
                chunks = store_file_chunks(launch, slab, slab_files)
                _add_sink_stage(launch, chunks, slab_files, replace(write.sink, origin=origin))


def _add_sink_stage(launch: Launch, expression: Expression, files: Grid, sink: ZarrSink) -> None:
    operands = [Operand(expression, make_identity_axes(len(files)))]
    launch.add_stage(launch.plan_loop(files, operands), pack_object(sink), operands, (), takes_context=True)
