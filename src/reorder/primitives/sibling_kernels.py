"""The kernel of several built-in stages that have one loop and the same inputs, and run as one stage."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.kernel_results import store_values
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.stage import Stage


class SiblingKernel(NamedTuple):
    members: tuple[tuple[bytes, int, int], ...]
    """The pickled kernel, the operand count and the output count of each stage."""

    def __call__(self, context: TaskContext, *readers: RegionReader) -> None:
        stage, operands, outputs = context.stage, slice(0, 0), slice(0, 0)
        for data, operand_count, output_count in self.members:
            operands = slice(operands.stop, operands.stop + operand_count)
            outputs = slice(outputs.stop, outputs.stop + output_count)
            member = replace(stage, operands=stage.operands[operands], outputs=stage.outputs[outputs])
            member_context = TaskContext(member, context.tile_ranges, context.outputs[outputs])
            if (result := Payload(data).load()(member_context, *readers[operands])) is not None:
                store_values(result, member_context.outputs, stage.exact_dtypes)
            for reader in readers[operands]:
                reader.release_values()


def merge_siblings(stages: Sequence[Stage]) -> Stage:
    """Return one stage with the operands and outputs of stages, which take a context and lazy operands."""
    members = [
        (stage.kernel.data, len(stage.operands), len(stage.outputs)) for stage in stages if stage.kernel
    ]
    return replace(
        stages[0],
        kernel=pack_importable(SiblingKernel(tuple(members))),
        operands=tuple([operand for stage in stages for operand in stage.operands]),
        outputs=tuple([output for stage in stages for output in stage.outputs]),
    )
