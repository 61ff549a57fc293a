"""Reads stored arrays without waiting for the launches of a `deferred(wait=False)` block.

The caller holds the session's lock and the registers, so no launch can free what is being read.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, Protocol
from weakref import ref

from numpy.typing import NDArray

from reorder.array.core.reading import can_evaluate_on_driver, check_gather_size
from reorder.array.core.views import ViewStep, apply_view
from reorder.driver.core.reads import count_transferred_bytes
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, Register, Selection
from reorder.primitives.expressions import Expression, Reads, collect_reads, get_nbytes
from reorder.protocol.grid import make_full_region

MAX_GAP_BYTES = 256 << 20
"""A sparse selection travels with its gaps. With more of them, it waits for a launch that compacts it."""


class RegisterView(Protocol):
    """The part of an Array that these functions use."""

    register: Register
    views: tuple[ViewStep, ...]

    @property
    def session(self) -> Session: ...


def _find_source(array: RegisterView) -> tuple[Register, Expression]:
    """Return the oldest register that determines array, and the values of array as a selection from it."""
    register = array.register
    expression = register.get_value().expression
    while register.value is None and register.fallback is not None:
        register = register.fallback
    if (selection := register.selection) and selection.result is expression:
        source = selection.source()
        if source and source.value and source.value.expression is selection.source_expression:
            register, expression = source, selection.expression
    return register, reduce(apply_view, array.views, expression)


def record_selection(launch: Launch, array: RegisterView, select: Callable[[Expression], Expression]) -> None:
    """Record that the last register of launch equals select(expression), for any expression of array."""
    if array.session.queue.has_pending_block:
        (register, value), (source, expression) = launch.writes[-1], _find_source(array)
        if can_evaluate_on_driver(expression):
            launch.is_selection = True
            source_expression = source.get_value().expression
            register.selection = Selection(
                value.expression, ref(source), source_expression, select(expression)
            )


def gather_bypassing(session: Session, arrays: Sequence[RegisterView]) -> list[NDArray[Any]] | None:
    """Wait only for the launches that write arrays. Return None if an ordinary read is needed."""
    if not session.queue.has_pending_block:
        return None
    sources = list(map(_find_source, arrays))
    items = [(expression, make_full_region(expression.shape)) for _, expression in sources]
    reads: Reads = []
    for expression, region in items:
        check_gather_size(session, expression.shape, expression.dtype)
        if not can_evaluate_on_driver(expression):
            return None
        collect_reads(expression, region, reads)
    if (
        count_transferred_bytes(reads)
        > sum(get_nbytes(expression) for expression, _ in items) + MAX_GAP_BYTES
    ):
        return None
    return session.read_regions(items, {item.key: item.get_value().expression for item, _ in sources})
