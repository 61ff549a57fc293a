"""Finds the operands of an expression that can be read without its files."""

from collections.abc import Iterator

from reorder.primitives.expressions import Expression, Stored, get_versions, has_source
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import Grid
from reorder.protocol.version import Version

VIEW_TILE_ELEMENTS = 1 << 20
"""An expression does not record the tiles that its operands had."""


def _iterate_operands(expression: Expression) -> Iterator[Expression]:
    if has_source(expression):
        for child in expression.get_children():
            yield from _iterate_operands(child)
    elif get_versions(expression):
        yield expression


def list_stored_operands(expression: Expression) -> list[tuple[Expression, Grid]]:
    """Return each maximal subexpression without a source, followed by its versions, with tiles for each."""
    operands: dict[Expression | Version, tuple[Expression, Grid]] = {}
    for operand in _iterate_operands(expression):
        if type(operand) is not Stored:
            operands[operand] = operand, fit_tiles(operand.shape, VIEW_TILE_ELEMENTS)
        operands |= {version: (Stored(version), version.blocks) for version in get_versions(operand)}
    return list(operands.values())
