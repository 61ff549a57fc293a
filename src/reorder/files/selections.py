"""Stores the selections from files that publish and sync(durable=True) save, so that they outlast the files.

A whole opened variable, and a selection that does not fit, stay references to their files.
"""

from collections.abc import Iterator
from functools import reduce
from math import prod

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_array
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import store_tiles
from reorder.array.core.views import apply_view, get_view_tiles, make_region_view, select_region_expression
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Register
from reorder.files.patching import surround_patch
from reorder.primitives.expressions import Expression, Source, has_source, is_derived, iterate_leaves
from reorder.primitives.payload import Payload
from reorder.primitives.remote import has_missing_source
from reorder.protocol.grid import Region, make_full_region, merge_regions
from reorder.protocol.version import encode_dtype


def _iterate_source_regions(expression: Expression) -> Iterator[Region]:
    stack = [] if 0 in expression.shape else [(expression, make_full_region(expression.shape))]
    while stack:
        node, region = stack.pop()
        stack += node.get_child_regions(region)
        if type(node) is Source:
            yield region


def _is_selection(expression: Expression) -> bool:
    """Return whether expression reads a file, and has fewer elements than the variables that it names."""
    sizes = {
        leaf.source.data: prod(leaf.shape) for leaf in iterate_leaves(expression) if type(leaf) is Source
    }
    return (
        prod(expression.shape) < sum(sizes.values())
        and next(_iterate_source_regions(expression), None) is not None
    )


def prepare_publication(array: Array) -> Array:
    """Return array, or a stored copy if it is a selection that fits or a later client could not read it."""
    expression, session = array.get_expression(), array.session
    if is_derived(expression):
        return array  # Publishing evaluates it.
    if not has_missing_source(expression) and not (
        _is_selection(expression) and MaterializationPolicy(session).can_keep(expression)
    ):
        return array
    with session.begin_launch("publish", wait=True) as launch:
        return create_array(launch, store_tiles(launch, expression, array.tiles), array.tiles)


def store_selections(session: Session) -> None:
    """Store each live selection that fits. Session.sync evaluates the arrays that compute on a file."""
    session.wait_until_observable()
    with session.lock:
        for register in session.get_registers():
            expression = register.get_value().expression
            if (
                register.key in session.registers.orphans
                or not has_source(expression)
                or is_derived(expression)
            ):
                continue
            if _is_selection(expression) and _store_region(
                session, register, make_full_region(expression.shape)
            ):
                continue
            views = [reference() for reference in list((register.view_references or {}).values())]
            for view in sorted((view for view in views if view is not None), key=lambda view: -view.size):
                if _is_selection(view.get_expression()):
                    _store_region(session, register, _find_register_region(view, expression))


def _find_register_region(view: Array, base: Expression) -> Region:
    """Return the box around the elements of its register that view shows."""
    expression: Expression = Source(base.shape, encode_dtype(base.dtype), Payload(b""))
    for step in view.views:
        expression = apply_view(expression, step)
    return reduce(merge_regions, _iterate_source_regions(expression))


def _store_region(session: Session, register: Register, region: Region) -> bool:
    """Return False if region does not fit."""
    value = register.get_value()
    selection = select_region_expression(value.expression, region)
    if not MaterializationPolicy(session).can_keep(selection):
        return False
    with session.begin_launch("sync", wait=True) as launch:
        patch = store_tiles(launch, selection, get_view_tiles(value.tiles, make_region_view(region)))
        full_region = make_full_region(value.expression.shape)
        launch.assign(register, surround_patch(patch, region, value.expression, full_region))
    return True
