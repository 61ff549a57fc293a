"""Decides whether the description of an unstored array is as durable as its stored operands."""

from reorder.primitives.expressions import Blockwise, Expression, Graph, Source, is_derived, iterate_nodes
from reorder.primitives.recomputation import is_recomputed


def is_self_contained(expression: Expression) -> bool:
    """Return whether expression consists of stored arrays, literals and built-in operations on them.

    A kernel without operands may draw random numbers, which another version of NumPy may not reproduce.
    """
    for node in iterate_nodes(expression):
        if type(node) is Source or is_recomputed(node) or (type(node) is Blockwise and not node.operands):
            return False
        if type(node) is Graph and not all(map(is_self_contained, node.steps)):
            return False
    return True


def needs_stored_copy(expression: Expression) -> bool:
    """Return whether publish and sync(durable=True) must evaluate expression, or else raise."""
    return is_derived(expression) and not is_self_contained(expression)
