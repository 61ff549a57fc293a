"""Dask's scheduler="reorder": runs a dask.delayed graph on the nodes, as one reorder.map per level."""

import reprlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from functools import partial
from graphlib import TopologicalSorter
from typing import Any, NamedTuple

import dask.base
import dask.threaded
from dask._task_spec import DataNode, Task, TaskRef, convert_legacy_graph, cull
from dask.core import flatten
from dask.local import nested_get
from dask.sizeof import sizeof
from dask.utils import funcname

from reorder.driver.frontend import item_mapping
from reorder.driver.frontend.faults import get_attached_fault
from reorder.primitives.items import UnlimitedResult
from reorder.user_code.item_pickling import SharedObjects, pickle_item

MIN_SHARED_BYTES = 1 << 16
"""A value of this size that several calls take is sent once per level, instead of once per call."""
_NOTE_PREFIX = "Raised by the delayed call "

Graph = dict[Any, Any]


class Chain(NamedTuple):
    """An item of reorder.map: tasks of which each is the only dependent of its predecessor."""

    tasks: list[Any]
    inputs: Graph


def compute_graph(expression: Any, keys: Any, **options: Any) -> Any:
    """A Dask scheduler. options apply only to a graph with blocks of another collection."""
    output_keys = set(flatten([keys]))  # type: ignore[no-untyped-call]
    graph = expression if isinstance(expression, Mapping) else expression.__dask_graph__()
    graph = cull(convert_legacy_graph(dict(graph)), list(output_keys))
    # The tasks of other collections can change the client's objects, as those of dask.array.store do.
    # A block has a tuple as its key, unless Dask has fused it with the task that assembles its collection.
    if any(isinstance(key, tuple) or "hlgfinalizecompute" in str(key) for key in graph):
        return dask.threaded.get(graph, keys, **options)
    pickle_item(graph, SharedObjects())  # An argument that map refuses must raise before any call has run.
    values = {key: node.value for key, node in graph.items() if isinstance(node, DataNode)}
    pending = {key: node for key, node in graph.items() if key not in values}
    _extract_shared_arguments(pending, values)
    use_counts = Counter(key for task in pending.values() for key in task.dependencies)
    use_counts.update(output_keys)
    for level in _iterate_levels(pending, use_counts):
        results = _map_chains(level, values)
        for tasks in reversed(level):
            values[tasks[-1].key] = results.pop().value
            for key in (key for task in tasks for key in task.dependencies):
                use_counts[key] -= 1
                if not use_counts[key]:
                    values.pop(key, None)
    return nested_get(keys, values)  # type: ignore[no-untyped-call]


def _extract_shared_arguments(tasks: Graph, values: Graph) -> None:
    """Move each large argument that several tasks have in common to values."""
    calls = {key: task for key, task in tasks.items() if type(task) is Task}
    arguments = [item for task in calls.values() for item in (*task.args, *task.kwargs.values())]
    counts = Counter(map(id, arguments))
    references = {}
    for identity, item in {id(item): item for item in arguments}.items():
        if (
            counts[identity] > 1
            and not hasattr(type(item), "substitute")
            and sizeof(item) >= MIN_SHARED_BYTES
        ):
            references[identity] = TaskRef(("argument", identity))
            values["argument", identity] = item
    for key, task in calls.items() if references else ():
        keywords: Graph = {name: references.get(id(item), item) for name, item in task.kwargs.items()}
        tasks[key] = Task(key, task.func, *[references.get(id(item), item) for item in task.args], **keywords)


def _iterate_levels(tasks: Graph, use_counts: Mapping[Any, int]) -> Iterator[list[list[Any]]]:
    """Yield the chains of each level. They depend only on the last tasks of the chains of earlier levels."""
    dependencies = {key: [item for item in task.dependencies if item in tasks] for key, task in tasks.items()}
    chains: dict[Any, tuple[int, list[Any]]] = {}
    levels = defaultdict[int, list[list[Any]]](list)
    for key in TopologicalSorter(dependencies).static_order():
        if len(parents := dependencies[key]) == 1 and use_counts[parents[0]] == 1:
            chains[key] = chains[parents[0]]
        else:
            depth = 1 + max((chains[item][0] for item in parents), default=-1)
            chains[key] = depth, []
            levels[depth].append(chains[key][1])
        task = tasks[key]
        chains[key][1].append(task if task.key == key else task.substitute({}, key=key))
    for depth in range(len(levels)):
        yield levels[depth]


def _map_chains(level: list[list[Any]], values: Graph) -> list[UnlimitedResult]:
    input_keys = [{key for task in tasks for key in task.dependencies if key in values} for tasks in level]
    counts = Counter(key for keys in input_keys for key in keys)
    shared_inputs = {
        key: values[key] for key in counts if counts[key] > 1 and sizeof(values[key]) >= MIN_SHARED_BYTES
    }
    chains = [
        Chain(tasks, {key: values[key] for key in keys if key not in shared_inputs})
        for tasks, keys in zip(level, input_keys, strict=True)
    ]
    try:
        return item_mapping.map(partial(run_chain, shared_inputs), chains)
    except Exception as error:
        notes = [note for note in getattr(error, "__notes__", ()) if note.startswith(_NOTE_PREFIX)]
        if notes and (fault := get_attached_fault(error)):
            fault.operation = notes[-1].removeprefix("Raised by the ")
        raise


def run_chain(shared_inputs: Graph, chain: Chain) -> UnlimitedResult:
    """Return the result of the last task."""
    inputs, previous = shared_inputs | chain.inputs, Graph()
    for task in chain.tasks:
        arguments = inputs | previous
        try:
            previous = {task.key: task(arguments)}
        except Exception as error:
            # add_note fails for a frozen dataclass.
            vars(error).setdefault("__notes__", []).append(_NOTE_PREFIX + _describe_call(task, arguments))
            raise
    return UnlimitedResult(*previous.values())


def _describe_call(task: Any, values: Graph) -> str:
    formatter = reprlib.Repr()
    formatter.maxstring = formatter.maxother = 200

    def format_argument(argument: Any) -> str:
        is_reference = isinstance(argument, TaskRef)
        return formatter.repr(values[argument.key] if is_reference else argument)

    keywords = [f"{name}={format_argument(item)}" for name, item in task.kwargs.items()]
    arguments = ", ".join([*map(format_argument, task.args), *keywords])
    return f"{funcname(task.func)}({arguments}), key={task.key!r}"


dask.base.named_schedulers["reorder"] = compute_graph  # type: ignore[assignment]
