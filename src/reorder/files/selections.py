"""Stores the values of files for publish and sync(durable=True), so that they outlast the files.

A variable or a selection that does not fit raises, or with allow_references stays a reference to its file.
A self-contained expression that does not fit stays a description.
"""

import gc
from collections.abc import Container, Iterator, Sequence
from functools import reduce
from math import prod
from weakref import WeakKeyDictionary

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_array, store_expression
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import can_store_tiles, store_tiles
from reorder.array.core.views import apply_view, get_view_tiles, make_region_view, select_region_expression
from reorder.driver.frontend import publication
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, Register
from reorder.errors import ClusterMemoryError
from reorder.files.object_store.credentials import embed_pins
from reorder.files.patching import surround_patch
from reorder.primitives.expressions import (
    Expression,
    Source,
    get_nbytes,
    has_source,
    is_derived,
    iterate_leaves,
)
from reorder.primitives.payload import Payload
from reorder.primitives.remote import has_missing_source
from reorder.primitives.scratch_arrays import reads_only_scratch, reads_scratch
from reorder.primitives.self_contained import is_self_contained, needs_stored_copy
from reorder.protocol.grid import Grid, Region, get_region_shape, make_full_region, merge_regions
from reorder.protocol.version import encode_dtype

_published_copies: WeakKeyDictionary[Session, dict[str, list[tuple[Expression, Expression]]]] = (
    WeakKeyDictionary()
)
"""By name, each large reference that was last published, with its stored copy."""


def _iterate_source_regions(expression: Expression) -> Iterator[Region]:
    stack = [] if 0 in expression.shape else [(expression, make_full_region(expression.shape))]
    while stack:
        node, region = stack.pop()
        stack += node.get_child_regions(region)
        if type(node) is Source:
            yield region


def _reads_file(expression: Expression) -> bool:
    return next(_iterate_source_regions(expression), None) is not None


def _store_values(launch: Launch, expression: Expression, tiles: Grid) -> Expression:
    return (store_expression if expression.dtype.hasobject else store_tiles)(launch, expression, tiles)


def _is_selection(expression: Expression) -> bool:
    """Return whether expression reads a file, and has fewer elements than the variables that it names."""
    sizes = {
        leaf.source.data: prod(leaf.shape) for leaf in iterate_leaves(expression) if type(leaf) is Source
    }
    return prod(expression.shape) < sum(sizes.values()) and _reads_file(expression)


def _evaluate_if_fitting(launch: Launch, expression: Expression, tiles: Grid) -> Expression:
    return launch.evaluate(expression, tiles) if can_store_tiles(launch, expression, tiles) else expression


def prepare_publication(array: Array) -> Array:
    """Return array, or a stored copy if it reads a file and fits or a later client could not read it."""
    expression, session = array.get_expression(), array.session
    if is_derived(expression):
        uses_scratch = session.scratch.is_enabled and not MaterializationPolicy(session).can_store(
            array.nbytes
        )
        if not uses_scratch and not is_self_contained(expression):
            return array  # Publishing evaluates it.
        evaluate = store_expression if uses_scratch else _evaluate_if_fitting
        with session.begin_launch("publish", wait=True) as launch:
            return create_array(launch, evaluate(launch, expression, array.tiles), array.tiles)
    if not has_missing_source(expression) and not (
        _reads_file(expression) and MaterializationPolicy(session).can_keep(expression)
    ):
        return array
    with session.begin_launch("publish", wait=True) as launch:
        return create_array(launch, _store_values(launch, expression, array.tiles), array.tiles)


def make_arrays_durable(session: Session, allow_references: bool) -> None:
    if not _store_live_arrays(session) or allow_references:
        return
    gc.collect()  # A reference cycle, such as that of a traceback, may hold a variable that was dropped.
    if descriptions := _store_live_arrays(session):
        raise ClusterMemoryError(
            "all other arrays are durable, but these opened variables "
            f"{'or arrays in scratch ' * session.scratch.is_in_use}do not fit on the nodes' disks: "
            f"{', '.join(descriptions)}. Drop them, or pass allow_references=True and keep their files"
        )


def _store_live_arrays(session: Session) -> list[str]:
    """Put every live array on disk, and describe the references that do not fit.

    Large references come last, because derived arrays have to fit.
    """
    session.wait_until_observable()
    with session.lock:
        unheld_keys = session.faults.get_unheld_keys() | set(session.registers.orphans)
        keys = {register.key for register in session.get_registers()} - unheld_keys
        for register, region in _find_references(session, keys):
            selection = _select_region(register, region)
            if _reads_file(selection) and MaterializationPolicy(session).can_keep(selection):
                _store_region(session, "sync", register, region)
        _store_self_contained_arrays(session, keys)
        session.sync(durable=True)
        references = _store_large_references(session, keys)
        # A reference to a file is published only with allow_references.
        return [
            f"{get_nbytes(_select_region(register, region)):,} bytes from {register.get_value().origin.label}"
            for register, region in references
            if register.key not in session.registers.published
            or reads_scratch(register.get_value().expression)
        ]


def _store_self_contained_arrays(session: Session, keys: Container[str]) -> None:
    """Store those among keys that fit, because their operands may need more disk space than their values."""
    for register in session.get_registers():
        expression, tiles = (value := register.get_value()).expression, value.tiles
        if register.key in keys and is_derived(expression) and is_self_contained(expression):
            with session.begin_launch("sync", wait=True) as launch:
                if (stored := _evaluate_if_fitting(launch, expression, tiles)) is not expression:
                    launch.assign(register, stored)


def publish_values(
    session: Session,
    name: str,
    values: Sequence[tuple[Expression, Grid]],
    allow_references: bool,
    is_object: bool = False,
) -> None:
    """The arrays among values are results of prepare_publication."""
    copies = _read_large_references(session, name, values, allow_references)
    pairs = [
        (values[index][0], copy.get_expression())
        for index, copy in copies.items()
        if not is_derived(values[index][0])
    ]
    values = [
        (copies[index].get_expression() if index in copies else embed_pins(expression), tiles)
        for index, (expression, tiles) in enumerate(values)
    ]
    session.publish(name, values, is_object)
    _published_copies.setdefault(session, {}).pop(name, None)
    if pairs:
        _published_copies[session][name] = pairs


def _find_published_copy(session: Session, name: str, expression: Expression) -> Expression | None:
    """Return the stored copy of expression, if it is still published."""
    values = [item.value for item in session.registers.published.values() if item.value is not None]
    for reference, stored in _published_copies.get(session, {}).get(name, ()):
        if reference is expression and any(value.expression is stored for value in values):
            return stored
    return None


def _read_large_references(
    session: Session, name: str, values: Sequence[tuple[Expression, Grid]], allow_references: bool
) -> dict[int, Array]:
    """Return stored copies by index, so that a read error is raised before the published name changes."""
    derived_indices = [index for index, (item, _) in enumerate(values) if needs_stored_copy(item)]
    sizes = {
        index: get_nbytes(item)
        for index, (item, _) in enumerate(values)
        if index not in derived_indices and _reads_file(item) and not reads_only_scratch(item)
    }
    copies: dict[int, Array] = {}
    for index in derived_indices if sizes else ():
        expression, tiles = values[index]
        with session.begin_launch("publish", wait=True) as launch:
            copies[index] = create_array(launch, launch.evaluate(expression, tiles), tiles)
    if sizes:
        session.commit()
    for index in sorted(sizes, key=sizes.__getitem__):
        expression, tiles = values[index]
        if (stored := _find_published_copy(session, name, expression)) is not None:
            with session.begin_launch("publish") as launch:
                copies[index] = create_array(launch, stored, tiles)
        elif sizes[index] <= (free_bytes := session.get_free_bytes()):
            with session.suppress_shortage():
                with session.begin_launch("publish", wait=True) as launch:
                    copy = create_array(launch, _store_values(launch, expression, tiles), tiles)
                session.commit()
                copies[index] = copy
        elif sizes[index] <= free_bytes + publication.count_exclusive_bytes(session, name):
            raise ClusterMemoryError(
                f"a variable with nbytes={sizes[index]:,} fits only in place of the value that is published "
                f"as name={name!r}, which a read error would then lose. Call unpublish({name!r}) first"
            )
        if index not in copies and not allow_references:
            raise ClusterMemoryError(
                f"nothing was published as name={name!r}, because an opened variable with "
                f"nbytes={sizes[index]:,} does not fit in the cluster. Publish a selection, or pass "
                "allow_references=True and keep its file"
            )
        is_replacement = name in session.get_published_names()
        if index not in copies and is_replacement and sizes[index] <= session.channel.limits.capacity_bytes:
            # An unreadable reference must not replace the earlier value.
            with session.begin_launch("publish") as launch:
                reference = create_array(launch, expression, tiles)
            (reference == reference).sum().item()
    return copies


def _store_large_references(session: Session, keys: Container[str]) -> list[tuple[Register, Region]]:
    """Put each reference that fits on disk, and return the others. All else has committed."""
    remaining = []
    for register, region in _find_references(session, keys):
        if not _reads_file(selection := _select_region(register, region)):
            continue
        if get_nbytes(selection) <= session.get_free_durable_bytes():
            reference = register.get_value()
            with session.suppress_shortage():
                _store_region(session, "sync", register, region)
                session.sync(durable=True)
                continue
            if register.get_value().expression is not reference.expression:
                # A copy that is only in memory would keep the snapshot from advancing.
                with session.begin_launch("sync") as launch:
                    launch.assign(register, reference.expression)
                session.sync()
        remaining.append((register, region))
    for register, _ in remaining:
        if (expression := embed_pins(old := register.get_value().expression)) is not old:
            with session.begin_launch("sync") as launch:
                launch.assign(register, expression)
            session.sync(durable=True)
    return [item for item in remaining if _reads_file(_select_region(*item))]


def _find_references(session: Session, keys: Container[str]) -> list[tuple[Register, Region]]:
    """Return the regions that the program holds of opened variables and selections, among keys."""
    regions: dict[Register, list[Region]] = {}
    for register in session.get_registers():
        expression = register.get_value().expression
        if register.key not in keys or not has_source(expression) or is_derived(expression):
            continue
        views = [reference() for reference in list((register.view_references or {}).values())]
        boxes = [make_full_region(expression.shape)] if _is_selection(expression) or not views else []
        boxes += [
            _find_register_region(view, expression)
            for view in views
            if view is not None and _reads_file(view.get_expression())
        ]
        if boxes:
            regions[register] = sorted(dict.fromkeys(boxes), key=_count_elements, reverse=True)
    # Small selections come first, so that a large variable does not take their storage.
    registers = sorted(regions, key=lambda item: _count_elements(regions[item][-1]))
    return [(register, region) for register in registers for region in regions[register]]


def _count_elements(region: Region) -> int:
    return prod(get_region_shape(region))


def _find_register_region(view: Array, base: Expression) -> Region:
    """Return the box around the elements of its register that view shows."""
    expression: Expression = Source(base.shape, encode_dtype(base.dtype), Payload(b""))
    for step in view.views:
        expression = apply_view(expression, step)
    return reduce(merge_regions, _iterate_source_regions(expression))


def _select_region(register: Register, region: Region) -> Expression:
    return select_region_expression(register.get_value().expression, region)


def _store_region(session: Session, operation: str, register: Register, region: Region) -> None:
    value = register.get_value()
    with session.begin_launch(operation, wait=True) as launch:
        tiles = get_view_tiles(value.tiles, make_region_view(region))
        patch = _store_values(launch, _select_region(register, region), tiles)
        full_region = make_full_region(value.expression.shape)
        launch.assign(register, surround_patch(patch, region, value.expression, full_region))
