"""Stores the values of files that publish and sync(durable=True) save, so that they outlast the files.

A variable or a selection that does not fit stays a reference to its file.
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
from reorder.protocol.grid import Region, get_region_shape, make_full_region, merge_regions
from reorder.protocol.version import encode_dtype


def _iterate_source_regions(expression: Expression) -> Iterator[Region]:
    stack = [] if 0 in expression.shape else [(expression, make_full_region(expression.shape))]
    while stack:
        node, region = stack.pop()
        stack += node.get_child_regions(region)
        if type(node) is Source:
            yield region


def _reads_file(expression: Expression) -> bool:
    """Return whether expression reads values from a file that the nodes can store."""
    return not expression.dtype.hasobject and next(_iterate_source_regions(expression), None) is not None


def _is_selection(expression: Expression) -> bool:
    """Return whether expression reads a file, and has fewer elements than the variables that it names."""
    sizes = {
        leaf.source.data: prod(leaf.shape) for leaf in iterate_leaves(expression) if type(leaf) is Source
    }
    return prod(expression.shape) < sum(sizes.values()) and _reads_file(expression)


def prepare_publication(array: Array) -> Array:
    """Return array, or a stored copy if it reads a file and fits or a later client could not read it."""
    expression, session = array.get_expression(), array.session
    if is_derived(expression):
        return array  # Publishing evaluates it.
    if not has_missing_source(expression) and not (
        _reads_file(expression) and MaterializationPolicy(session).can_keep(expression)
    ):
        return array
    with session.begin_launch("publish", wait=True) as launch:
        return create_array(launch, store_tiles(launch, expression, array.tiles), array.tiles)


def store_selections(session: Session) -> None:
    """Store each live variable or selection that fits. Session.sync evaluates derived arrays."""
    session.wait_until_observable()
    with session.lock:
        regions: dict[Register, list[Region]] = {}
        unheld_keys = session.faults.get_unheld_keys() | set(session.registers.orphans)
        for register in session.get_registers():
            expression = register.get_value().expression
            if register.key in unheld_keys or not has_source(expression) or is_derived(expression):
                continue
            views = [reference() for reference in list((register.view_references or {}).values())]
            boxes = [make_full_region(expression.shape)] if _is_selection(expression) or not views else []
            boxes += [
                _find_register_region(view, expression)
                for view in views
                if view is not None and _reads_file(view.get_expression())
            ]
            if boxes:
                regions[register] = sorted(boxes, key=_count_elements, reverse=True)
        # Small selections come first, so that a large variable does not take their storage.
        for register in sorted(regions, key=lambda item: _count_elements(regions[item][-1])):
            for region in regions[register]:
                _store_region(session, register, region)


def _count_elements(region: Region) -> int:
    return prod(get_region_shape(region))


def _find_register_region(view: Array, base: Expression) -> Region:
    """Return the box around the elements of its register that view shows."""
    expression: Expression = Source(base.shape, encode_dtype(base.dtype), Payload(b""))
    for step in view.views:
        expression = apply_view(expression, step)
    return reduce(merge_regions, _iterate_source_regions(expression))


def _store_region(session: Session, register: Register, region: Region) -> None:
    """Do nothing if region is already stored or does not fit."""
    value = register.get_value()
    selection = select_region_expression(value.expression, region)
    if not (_reads_file(selection) and MaterializationPolicy(session).can_keep(selection)):
        return
    with session.begin_launch("sync", wait=True) as launch:
        patch = store_tiles(launch, selection, get_view_tiles(value.tiles, make_region_view(region)))
        full_region = make_full_region(value.expression.shape)
        launch.assign(register, surround_patch(patch, region, value.expression, full_region))
