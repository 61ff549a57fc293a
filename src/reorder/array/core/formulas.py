"""Turns elementwise functions into formulas, which later launches evaluate on behalf of the current line."""

from collections.abc import Hashable
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from reorder.array.core.safety import is_exactly_rounded, is_silent
from reorder.driver.call_site import is_warning_ignored, raises_on_floating_point
from reorder.driver.launch import Origin
from reorder.primitives.expressions import (
    CONDITION_NAMES,
    OTHER_WARNINGS_BIT,
    Elementwise,
    Expression,
    Instruction,
    WarningSite,
    get_structure_key,
    has_source,
    is_formula,
    is_map,
    iterate_nodes,
)

MAX_FILE_OPERANDS = 8
"""A task holds a chunk of each operand of a formula at once, so a formula with more operands is nested."""


def can_defer_functions(expression: Expression) -> bool:
    """Return whether no function of expression that is still to be deferred could raise at this line."""
    return not raises_on_floating_point() or all(
        is_silent(_load_function(node)) for node in iterate_nodes(expression) if is_map(node)
    )


def defer_functions(expression: Expression, origin: Origin) -> Expression:
    """Replace each map by a formula that keeps the caller's line, error state and warning filters."""
    if is_formula(expression) or not (old := expression.get_children()):
        return expression
    new = tuple([defer_functions(child, origin) for child in old])
    if is_map(expression) and expression.error_state is None:
        return _make_formula(expression, new, origin)
    return expression if new == old else expression.replace_children(new)


def _load_function(node: Elementwise) -> Any:
    function = node.instructions[0].function.load()
    return function.func if isinstance(function, partial) else function


def _get_warning_mask(function: Any) -> int:
    name = function.__name__ if isinstance(function, np.ufunc) else "cast"
    return sum(
        1 << bit
        for bit, (condition, mode) in enumerate(zip(CONDITION_NAMES, np.geterr().values(), strict=True))
        if mode != "ignore" and not is_warning_ignored(RuntimeWarning, f"{condition} encountered in {name}")
    )


def make_warning_site(origin: Origin) -> WarningSite:
    """Return the site of a kernel that the current line leaves unevaluated."""
    mask = _get_warning_mask(None) | (not is_warning_ignored(RuntimeWarning, "")) << OTHER_WARNINGS_BIT
    return WarningSite(mask, origin.filename, origin.lineno)


def _make_formula(node: Elementwise, children: tuple[Expression, ...], origin: Origin) -> Elementwise:
    function = _load_function(node)
    is_exact = is_exactly_rounded(function, [node.dtype, *(child.dtype for child in children)])
    mask = 0 if is_silent(function) else _get_warning_mask(function)
    last = replace(
        node.instructions[0],
        is_exact=is_exact,
        warning_mask=mask,
        filename=origin.filename,
        lineno=origin.lineno,
    )
    inlined = [child for child in children if is_formula(child) and child.shape == node.shape]
    formula = _assemble_formula(node, children, inlined, last)
    if _count_file_operands(formula) > max([MAX_FILE_OPERANDS, *map(_count_file_operands, inlined)]):
        return _assemble_formula(node, children, [], last)
    return formula


def _count_file_operands(formula: Elementwise) -> int:
    return sum(map(has_source, formula.operands))


def _assemble_formula(
    node: Elementwise, children: tuple[Expression, ...], inlined: list[Elementwise], last: Instruction
) -> Elementwise:
    """Return last applied to children, with equal operands and equal instructions merged."""
    operands: dict[Hashable, tuple[int, Expression]] = {}
    instructions: dict[Hashable, tuple[int, Instruction]] = {}

    def add_operand(operand: Expression) -> int:
        return operands.setdefault(get_structure_key(operand), (~len(operands), operand))[0]

    def add_instruction(instruction: Instruction, arguments: list[int]) -> int:
        instruction = replace(instruction, arguments=tuple(arguments))
        return instructions.setdefault(get_structure_key(instruction), (len(instructions), instruction))[0]

    def add_child(child: Expression) -> int:
        if not is_formula(child) or child not in inlined:
            return add_operand(child)
        indices = {~index: add_operand(operand) for index, operand in enumerate(child.operands)}
        for index, instruction in enumerate(child.instructions):
            indices[index] = add_instruction(instruction, [indices[item] for item in instruction.arguments])
        return indices[len(child.instructions) - 1]

    # The last instruction cannot equal an earlier one, because it reads the last result of each child.
    add_instruction(last, list(map(add_child, children)))
    return Elementwise(
        node.shape,
        node.dtype_code,
        tuple([operand for _, operand in operands.values()]),
        tuple([instruction for _, instruction in instructions.values()]),
    )
