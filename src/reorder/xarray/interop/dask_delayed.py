"""Runs dask.delayed graphs on the nodes, as one reorder.map per level. docs/guide/dask.md has the rules."""

import io
import logging
import os
import reprlib
import sys
import threading
import warnings
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from functools import partial
from graphlib import TopologicalSorter
from traceback import walk_stack
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import dask
import dask.base
from dask._task_spec import DataNode, Task, TaskRef, convert_legacy_graph, cull
from dask.core import flatten
from dask.delayed import Delayed
from dask.local import nested_get
from dask.sizeof import sizeof
from dask.utils import SerializableLock, funcname

from reorder.confinement.effects import is_executor_confined
from reorder.driver.call_site import get_module_name
from reorder.driver.frontend import item_mapping
from reorder.driver.frontend.faults import get_attached_fault
from reorder.primitives.items import UnlimitedResult, encode_result
from reorder.user_code.code_pickling import CodePickler
from reorder.user_code.user_modules import (
    find_imported_names,
    get_package_name,
    is_installed_module,
    is_user_code,
)
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.interop.mutation_check import MutationCheck

MIN_SHARED_BYTES = 1 << 16
"""A value of this size that several calls take is sent once per level, instead of once per call."""
_NOTE_PREFIX = "Raised by the delayed call "
_REPETITION_ADVICE = (
    'Pass scheduler="threads". The calls are not repeated in the client, because they may have had external '
    "effects, such as writing a file"
)
_LOCK_TYPES = (type(threading.Lock()), type(threading.RLock()), SerializableLock)
_logger = logging.getLogger(__name__)

Graph = dict[Any, Any]


class Chain(NamedTuple):
    """An item of reorder.map: tasks of which each is the only dependent of its predecessor."""

    tasks: list[Any]
    inputs: dict[Any, Any]
    private_keys: list[Any]
    """Of the results that only this chain uses, and may therefore change."""
    aliases: list[Any]
    """The parts of those results that an earlier call has taken from its arguments."""


class _ClientRequiredError(Exception):
    """A call needs the client's process, and its level has had no external effect."""


class _PortabilityPickler(CodePickler):
    """Also raises for the picklable objects whose copies would not act like the original."""

    def reducer_override(self, value: Any) -> Any:
        value_type = type(value)
        if issubclass(value_type, ModuleType):
            module_name = value.__name__
        else:
            module_name = str(
                (value if issubclass(value_type, type | FunctionType) else value_type).__module__
            )
        # CodePickler itself refers to reorder.user_code.
        uses_client = get_package_name(module_name) == "reorder" and ".user_code" not in module_name
        is_stream = issubclass(value_type, io.IOBase) and value not in (sys.stdout, sys.stderr)
        if uses_client or is_stream or issubclass(value_type, _LOCK_TYPES):
            raise TypeError(f"it holds an object of type {value_type.__name__} from {module_name}")
        if (
            value_type is FunctionType
            and is_user_code(value)
            and "reorder" in find_imported_names(value.__code__, value.__globals__.get("__package__"))
        ):
            raise TypeError(f"{value.__qualname__} imports reorder")
        return super().reducer_override(value)

    def _reduce_generator(self, generator: Any) -> Any:
        """The default would advance generator."""
        return tuple, ()


def select_scheduler(client_pid: int, original: Original, *args: Any, **options: Any) -> Any:
    """Replace Dask's default scheduler if the user's own code computes only Delayed objects."""
    scheduler, collections = original(*args, **options), options.get("collections")
    if (
        not collections
        or not all(isinstance(item, Delayed) for item in collections)
        or scheduler is not Delayed.__dask_scheduler__
        or options.get("scheduler") is not None
        or dask.config.get("scheduler", None)
        or os.getpid() != client_pid
        or _is_called_by_library()
    ):
        return scheduler
    return partial(compute_graph, scheduler)


def _is_called_by_library() -> bool:
    for frame, _ in walk_stack(sys._getframe()):
        if get_package_name(name := get_module_name(frame)) not in ("dask", "reorder"):
            return is_installed_module(name)
    return True


def compute_graph(local_scheduler: Original, expression: Any, keys: Any, **options: Any) -> Any:
    """A Dask scheduler. It delegates to local_scheduler if the graph depends on the client's process."""
    output_keys = set(flatten([keys]))  # type: ignore[no-untyped-call]
    graph = expression if isinstance(expression, Mapping) else expression.__dask_graph__()
    graph = cull(convert_legacy_graph(dict(graph)), list(output_keys))
    if reason := f"it has the scheduler options {list(options)}" if options else _find_local_reason(graph):
        _logger.info("A dask.delayed graph runs in the client, because %s", reason)
        return local_scheduler(graph, keys, **options)
    values = {key: node.value for key, node in graph.items() if isinstance(node, DataNode)}
    pending = {key: node for key, node in graph.items() if key not in values}
    _extract_shared_arguments(pending, values)
    use_counts = Counter(key for task in pending.values() for key in task.dependencies)
    use_counts.update(output_keys)
    private_keys = {key for key in pending if use_counts[key] == 1}
    aliases = Graph()
    for level in _iterate_levels(pending, use_counts):
        try:
            results = _map_chains(level, values, private_keys, aliases)
        except _ClientRequiredError as error:
            reason = str(error)
            break
        for tasks in reversed(level):
            values[tasks[-1].key], aliases[tasks[-1].key], is_repeatable = results.pop().value
            # A chain with aliases stays pending, so that the client can repeat it on the originals.
            for task in () if aliases[tasks[-1].key] and is_repeatable else tasks:
                for key in pending.pop(task.key).dependencies:
                    use_counts[key] -= 1
                    if not use_counts[key]:
                        values.pop(key, None)
                        aliases.pop(key, None)
    if reason:
        warnings.warn(
            f'{reason}, so the rest of the graph runs in the client. Pass scheduler="threads" to start there',
            RuntimeWarning,
            stacklevel=1,
        )
        copies = [("an argument", item) for key in aliases.keys() - pending.keys() for item in aliases[key]]
        check = MutationCheck(copies, includes_library_objects=False)
        result = local_scheduler({key: DataNode(key, values[key]) for key in values} | pending, keys)
        if check.find_change():
            raise RuntimeError(
                "a delayed call has changed the copy of an argument that an earlier call has returned. "
                f"{_REPETITION_ADVICE}"
            )
        return result
    return nested_get(keys, values)  # type: ignore[no-untyped-call]


def _find_local_reason(graph: Graph) -> str | None:
    # The tasks of other collections can change the client's objects, as those of dask.array.store do.
    # A block has a tuple as its key, unless Dask has fused it with the task that assembles its collection.
    if any(isinstance(key, tuple) or "hlgfinalizecompute" in str(key) for key in graph):
        return "it has blocks of a Dask array, bag or data frame"
    try:
        _PortabilityPickler(captures_modules=True).pickle_value(graph)
    except Exception as error:
        return f"it cannot be copied: {error}"
    return None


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


def _map_chains(level: list[list[Any]], values: Graph, private_keys: set[Any], aliases: Graph) -> list[Any]:
    input_keys = [{key for task in tasks for key in task.dependencies if key in values} for tasks in level]
    counts = Counter(key for keys in input_keys for key in keys)
    shared_inputs = {
        key: values[key] for key in counts if counts[key] > 1 and sizeof(values[key]) >= MIN_SHARED_BYTES
    }
    chains = [
        Chain(
            tasks,
            {key: values[key] for key in keys if key not in shared_inputs},
            list(keys & private_keys),
            [item for key in keys & private_keys for item in aliases[key]],
        )
        for tasks, keys in zip(level, input_keys, strict=True)
    ]
    try:
        return item_mapping.map(partial(run_chain, shared_inputs), chains)
    except Exception as error:
        notes = [note for note in getattr(error, "__notes__", ()) if note.startswith(_NOTE_PREFIX)]
        if notes and (fault := get_attached_fault(error)):
            fault.operation = notes[-1].removeprefix("Raised by the ")
        raise


def run_chain(shared_inputs: Graph, chain: Chain) -> Any:
    """Return the result of the last task, its aliases, and whether the chain can be repeated."""
    inputs, previous = shared_inputs | chain.inputs, Graph()
    is_confined = is_executor_confined()
    keys = {key for task in chain.tasks for key in task.dependencies if key in inputs}
    roots = [*chain.tasks, *chain.aliases, *(inputs[key] for key in keys.difference(chain.private_keys))]
    # A false positive costs only time if the level can still move to the client.
    check = MutationCheck([("an argument", item) for item in roots], includes_library_objects=is_confined)
    for task in chain.tasks:
        arguments = inputs | previous
        try:
            previous = {task.key: task(arguments)}
        except Exception as error:
            # add_note fails for a frozen dataclass.
            vars(error).setdefault("__notes__", []).append(_NOTE_PREFIX + _describe_call(task, arguments))
            raise
    (result,) = previous.values()
    if label := check.find_change():
        names = ", ".join(dict.fromkeys(funcname(getattr(item, "func", item)) for item in chain.tasks))
        reason = f"a delayed call of {names} changes {label}, of which a node has only a copy"
    else:
        try:
            encode_result(result)
            return UnlimitedResult((result, check.find_aliases(result), is_confined))
        except Exception as error:
            reason = (
                f"the result of the delayed call {_describe_call(task, arguments)} cannot be pickled: {error}"
            )
    if is_confined:
        raise _ClientRequiredError(reason)
    raise RuntimeError(f"{reason}. {_REPETITION_ADVICE}")


def _describe_call(task: Any, values: Graph) -> str:
    formatter = reprlib.Repr()
    formatter.maxstring = formatter.maxother = 200

    def format_argument(argument: Any) -> str:
        is_reference = isinstance(argument, TaskRef)
        return formatter.repr(values[argument.key] if is_reference else argument)

    keywords = [f"{name}={format_argument(item)}" for name, item in task.kwargs.items()]
    arguments = ", ".join([*map(format_argument, task.args), *keywords])
    return f"{funcname(task.func)}({arguments}), key={task.key!r}"


def list_patches() -> list[Patch]:
    return [Patch(dask.base, "get_scheduler", partial(select_scheduler, os.getpid()))]
