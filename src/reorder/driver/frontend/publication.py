"""Named snapshots that outlast their client. The caller commits the changes.

An array is one register. Any other object is a register with its pickle, and one more for each of its arrays.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, cast

from msgspec.structs import replace

from reorder.driver.call_site import escape_surrogates
from reorder.driver.frontend.atomic import apply_steps
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.registers import PUBLISHED_PREFIX
from reorder.driver.launch import PART_SEPARATOR, Launch, Origin, Register, Value
from reorder.primitives.expressions import Expression
from reorder.primitives.self_contained import needs_stored_copy
from reorder.protocol.grid import Grid
from reorder.protocol.version import Version

SNAPSHOT_SUFFIX = " (snapshot)"
"""Of the label or the published name of a value that was recovered from the durable snapshot."""
_OBJECT_OPERATION = "publish_object"
"""The origin of a published value tells whether it is an array or a pickle."""


class Publication(NamedTuple):
    """One array, or the pickle of an object followed by its arrays."""

    values: Sequence[tuple[Expression, Grid]]
    is_object: bool


def get_names(session: FrontEnd) -> list[str]:
    registers = list(session.registers.published.items())
    return extract_names(key for key, register in registers if register.value is not None)


def extract_names(published_keys: Iterable[str]) -> list[str]:
    return sorted(key.removeprefix(PUBLISHED_PREFIX) for key in published_keys if PART_SEPARATOR not in key)


def get_keys(name: str, value_count: int) -> set[str]:
    return {_make_key(name, index) for index in range(value_count)}


def make_snapshot_key(session: FrontEnd, key: str) -> str:
    """Return the key under an unused name for the recovered value of a published key."""
    name, separator, index = key.partition(PART_SEPARATOR)
    name += SNAPSHOT_SUFFIX
    while name.removeprefix(PUBLISHED_PREFIX) in get_names(session):
        name += SNAPSHOT_SUFFIX
    return name + separator + index


def count_exclusive_bytes(session: FrontEnd, name: str) -> int:
    """Return the bytes that the removal of name would free."""
    keys = get_keys(name, len(session.registers.published))
    versions, other_versions = set[Version](), set[Version]()
    for register in session.registers.get_registers():
        (versions if register.key in keys else other_versions).update(register.get_value().versions)
    return sum(version.nbytes for version in versions - other_versions)


def write_values(
    session: FrontEnd, name: str, values: Sequence[tuple[Expression, Grid]], is_object: bool
) -> None:
    _check_name(name)
    operation = _OBJECT_OPERATION if is_object else "publish"
    with session.begin_launch(operation, wait=any(needs_stored_copy(item) for item, _ in values)) as launch:
        _add_writes(session, launch, name, values, launch.origin)
    _drop_values(session, name, len(values))


def write_references(session: FrontEnd, publications: Mapping[str, Publication], filename: str) -> None:
    """Publish all names in one launch, which no commit divides. Their origins have the given filename."""
    for name in publications:
        _check_name(name)
    with session.begin_launch("publish") as launch:
        for name, (values, is_object) in publications.items():
            operation = _OBJECT_OPERATION if is_object else "publish"
            origin = replace(launch.origin, operation=operation, filename=filename, lineno=0)
            _add_writes(session, launch, name, values, origin)
    for name, (values, _) in publications.items():
        _drop_values(session, name, len(values))


def _check_name(name: str) -> None:
    if escape_surrogates(name) != name or PART_SEPARATOR in name:
        raise ValueError(f"name={name!r} must be encodable as UTF-8, and contain no null character")


def _add_writes(
    session: FrontEnd, launch: Launch, name: str, values: Sequence[tuple[Expression, Grid]], origin: Origin
) -> None:
    for index, (expression, tiles) in enumerate(values):
        if needs_stored_copy(expression):
            expression = launch.evaluate(expression, tiles)
        key = _make_key(name, index)
        register = session.registers.published.setdefault(key, Register(session, key, None))
        launch.writes.append((register, Value(expression, tiles, origin)))


def copy_values(session: FrontEnd, name: str) -> tuple[list[Register], bool]:
    """Return new registers with the values published as name, and whether the first is a pickle."""
    with session.begin_launch("get_published") as launch:
        values = _get_values(session, name)
        registers = [launch.create_register(value.expression, value.tiles) for value in values]
    return registers, values[0].origin.operation == _OBJECT_OPERATION


def view_values(table: Mapping[str, Value], name: str) -> tuple[list[Register], bool]:
    """Like copy_values for a rename table, without a launch. The registers only describe the values."""
    values, is_object = select_values(table, name)
    return [Register(cast(FrontEnd, None), "", value) for value in values], is_object


def select_values(table: Mapping[str, Value], name: str) -> tuple[list[Value], bool]:
    """Return the values of name, which table must have, and whether the first is a pickle."""
    values = _list_parts(table.get, name)
    return values, values[0].origin.operation == _OBJECT_OPERATION


def remove_name(session: FrontEnd, name: str) -> None:
    session.begin_operation("unpublish")
    _get_values(session, name)
    _drop_values(session, name, 0)


def _get_values(session: FrontEnd, name: str) -> list[Value]:
    published = session.registers.published
    values = _list_parts(lambda key: published[key].value if key in published else None, name)
    if not values or PART_SEPARATOR in name:
        raise KeyError(f"no array is published as name={name!r}; published names: {get_names(session)}")
    return values


def _list_parts(find_value: Callable[[str], Value | None], name: str) -> list[Value]:
    values: list[Value] = []
    while (value := find_value(_make_key(name, len(values)))) is not None:
        values.append(value)
    # The parts of an earlier object remain if its replacement was interrupted.
    return [value for value in values if value.origin == values[0].origin]


def _drop_values(session: FrontEnd, name: str, first_index: int) -> None:
    """The drop does not wait for a register to die, because a traceback may still refer to it."""
    published, steps = session.registers.published, []
    index = first_index
    while (key := _make_key(name, index)) in published:
        steps += [*session.queue.plan_drop(key), (published.pop, key)]
        index += 1
    apply_steps(steps)


def _make_key(name: str, index: int) -> str:
    return f"{PUBLISHED_PREFIX}{name}{PART_SEPARATOR}{index}" if index else PUBLISHED_PREFIX + name
