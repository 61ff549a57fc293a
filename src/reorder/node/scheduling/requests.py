"""Pins the inputs of a task and describes the task to an executor."""

from reorder.executor.messages import InputPart, TaskRequest
from reorder.node.scheduling.subtasks import can_split_block
from reorder.node.scheduling.task import (
    BlockTask,
    ProbeTask,
    StolenTask,
    Task,
)
from reorder.primitives.stage import encode_inline
from reorder.storage.interface import StorageFullError


def acquire_buffers(task: Task) -> list[InputPart] | None:
    """Allocate the outputs, and return the inputs as _pin_inputs does. This can raise StorageFullError."""
    if (inputs := _pin_inputs(task)) is None:
        return None
    try:
        task.allocate_outputs()
    except StorageFullError:
        # The store cannot move pinned blocks, and the inputs usually follow the ranges of freed ones.
        task.launch.context.release_buffers(task.input_buffers)
        task.allocate_outputs()
        return _pin_inputs(task)
    return inputs


def _pin_inputs(task: Task) -> list[InputPart] | None:
    """Return the inputs, or None if a local block has disappeared, for which the task then waits again.

    Such a block was corrupt, and a new epoch is due, or was freed under a prediction that cannot be adopted.
    """
    store = task.launch.context.store
    inputs = []
    for key, version in task.local_blocks.items():
        if (buffer := store.acquire(key)) is None:
            task.release_buffers()
            task.launch.resolver.request_local_block(task, version, key[1])
            return None
        task.input_buffers.append(buffer)
        inputs.append(InputPart(key, version.dtype_code, version.get_block_region(key[1]), buffer.location))
    for transfer in task.transfers:
        version = transfer.version
        region = version.get_block_region(transfer.key[1]) if transfer.is_lease else transfer.region
        inputs.append(
            InputPart(transfer.key, version.dtype_code, region, transfer.source or b"", transfer.offset)
        )
    return inputs


def build_request(task: Task, inputs: list[InputPart]) -> TaskRequest:
    launch, stage_index = task.launch, task.key[1]
    is_derived = task.stage is not launch.descriptor.stages[stage_index] and not task.has_own_stage
    is_block = type(task) is BlockTask or (type(task) is StolenTask and task.is_whole_block)
    return TaskRequest(
        launch.context.epoch,
        encode_inline(task.stage) if task.has_own_stage else launch.get_stage_bytes(stage_index),
        launch.descriptor.environments[stage_index],
        task.block,
        inputs,
        [buffer.location for buffer in task.output_buffers],
        launch.command.side_effects and not task.stage.is_confined,
        launch.command.is_predicted,
        launch.payloads,
        has_returned=launch.command.has_returned,
        is_probe=type(task) is ProbeTask,
        collects_faults=launch.command.runs_to_end,
        sequence=launch.sequence,
        writes_scratch=task.stage.writes_scratch,
        is_splittable=is_block and can_split_block(task.stage, task.tile_count),
        tile_ranges=task.stage.loop.get_tile_ranges(task.block) if is_derived else None,
    )
