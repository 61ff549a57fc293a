"""Tells whether a stage will read an operand from a buffer."""

from reorder.array.core.materialization import MaterializationPolicy
from reorder.primitives import shared_reads
from reorder.primitives.stage import Loop, Operand


def is_operand_amplified(policy: MaterializationPolicy, loop: Loop, operand: Operand) -> bool:
    return shared_reads.is_operand_amplified(loop, operand)
