"""Finds which arrays occupy the cluster, and which of the user's variables keep them alive."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import islice
from types import FrameType
from typing import Any, NamedTuple

from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.call_site import find_user_call, get_source_name
from reorder.driver.frame_locals import read_locals
from reorder.driver.frontend.arguments import find_arrays
from reorder.driver.frontend.faults import FaultHistory
from reorder.driver.frontend.registers import PUBLISHED_PREFIX, RegisterFile
from reorder.driver.launch import PART_SEPARATOR

MAX_SEARCHED_ITEMS = 10_000
"""Per list, tuple or dict."""
DESCRIBED_ARRAY_COUNT = 5
OUTPUT_ALIAS = re.compile(r"_{1,3}|_\d+|_oh")
"""IPython's other names for Out and its items."""


class ArrayRecord(NamedTuple):
    """The storage that an array shares with its views."""

    bytes_stored: int
    """One copy of the blocks that it keeps alive. Copies of an array share blocks, and each counts them."""
    filename: str
    lineno: int
    variable_names: tuple[str, ...]
    """The variables that hold it or a view of it, directly or in a list, tuple, dict or xarray object."""
    shape: tuple[int, ...]
    dtype: str
    retained_by: str | None
    """What else keeps it: "published as 'name'", "an earlier client" or "the latest fault"."""


def list_arrays(registers: RegisterFile, history: FaultHistory) -> list[ArrayRecord]:
    """Return a record for each live register, largest first."""
    names: defaultdict[str | None, dict[str, None]] = defaultdict(dict)
    for name, value in _iterate_variables():
        for array in find_arrays(value, 1):
            names[array.register_key][name] = None
    retainers = {
        **dict.fromkeys(history.get_pinned_keys(), "the latest fault"),
        **dict.fromkeys(registers.orphans, "an earlier client"),
        **{key: f"published as {_get_published_name(key)!r}" for key in registers.published},
    }
    records = []
    for register in registers.get_registers():
        value = register.get_value()
        records.append(
            ArrayRecord(
                sum(version.nbytes for version in set(value.versions)),
                get_source_name(value.origin.filename),
                value.origin.lineno,
                tuple(names[register.key]),
                value.expression.shape,
                str(value.expression.dtype),
                retainers.get(register.key),
            )
        )
    return sorted(records, key=lambda record: -record.bytes_stored)


def describe_largest_arrays(registers: RegisterFile, history: FaultHistory) -> str:
    """Return lines to append to an error message, or nothing if no array is stored."""
    lines = []
    for record in list_arrays(registers, history)[:DESCRIBED_ARRAY_COUNT]:
        holders = ", ".join(filter(None, (*record.variable_names[:4], record.retained_by)))
        if record.bytes_stored:
            location = f"{record.filename}:{record.lineno}"
            lines.append(f"\n  {record.bytes_stored:,} bytes from {location}" + (holders and f" ({holders})"))
    return f". The largest in client.list_arrays() are:{''.join(lines)}" if lines else ""


def _get_published_name(key: str) -> str:
    return key.removeprefix(PUBLISHED_PREFIX).partition(PART_SEPARATOR)[0]


def _iterate_variables() -> Iterator[tuple[str, Any]]:
    """Yield the variables of the user's stack and of the notebook, with the items of built-in containers."""
    shell = get_ipython_shell()
    namespaces: dict[int, Mapping[str, Any]] = {} if shell is None else {id(shell.user_ns): shell.user_ns}
    frame: FrameType | None = find_user_call()[0]
    while frame is not None:
        # Holding each mapping keeps its id unique.
        variables = read_locals(frame)
        namespaces.update((id(item), item) for item in (variables, frame.f_globals))
        if shell is not None and variables is shell.user_ns:
            break
        frame = frame.f_back
    for namespace in namespaces.values():
        for name, value in list(namespace.items()):
            if shell is not None and OUTPUT_ALIAS.fullmatch(str(name)):
                continue
            if type(value) in (list, tuple, dict):
                items = value.items() if type(value) is dict else enumerate(value)
                for key, item in list(islice(items, MAX_SEARCHED_ITEMS)):
                    yield (f"{name}[{key!r}]" if type(key) in (int, str) else f"{name}[...]"), item
            else:
                yield name, value
