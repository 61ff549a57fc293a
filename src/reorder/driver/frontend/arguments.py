"""Translates the region of a failing task into a region of the array that the user passed.

Between the user's call and the stage, xarray and the array library transpose, reshape and overlay operands.
None of them records that. Instead, a fallible launch keeps the expressions of the call's arguments, and a
fault looks for the region of an argument that reads the same elements as the task.
"""

import inspect
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from functools import singledispatch
from itertools import chain, islice, permutations, product
from types import FrameType
from typing import Any, NamedTuple, cast

import numpy as np

from reorder.driver.frontend.group_scopes import GroupScope, active_group_scopes
from reorder.primitives.expressions import Expression, Literal, Source, Stored, iterate_leaves
from reorder.protocol.grid import Region, is_empty_region, merge_regions
from reorder.protocol.version import Version

MAX_CONTAINER_ITEMS = 64
MAX_PERMUTED_AXES = 6
_CACHE_KEY = "<reorder arguments>"


class PassedArray(NamedTuple):
    """An array among the arguments of a call. It does not keep the array alive."""

    shape: tuple[int, ...]
    expression: Expression | None = None
    """None for a NumPy array."""
    register_key: str | None = None
    dimensions: tuple[Hashable, ...] | None = None
    reversed_view: Expression | None = None
    """If it is a view with a negative step: the same view of a placeholder for its register."""
    group_scopes: tuple[GroupScope, ...] = ()
    """The calls by GroupBy.map that enclose the call, innermost first."""


@singledispatch
def list_passed_arrays(value: object) -> Iterable[PassedArray]:
    """Return the arrays that value consists of. The client and reorder.xarray register their types."""
    return [PassedArray(value.shape)] if isinstance(value, np.ndarray) else ()


def find_arrays(value: object, max_depth: int) -> Iterable[PassedArray]:
    """Like list_passed_arrays, but also search the first items of built-in containers."""
    if type(value) not in (tuple, list, dict):
        return list_passed_arrays.dispatch(type(value))(value)
    items: Any = value.values() if type(value) is dict else value
    items = tuple(islice(items, MAX_CONTAINER_ITEMS if max_depth else 0))
    return chain.from_iterable(find_arrays(item, max_depth - 1) for item in items)


def capture_arguments(frame: FrameType) -> list[PassedArray]:
    """Return the arrays among the parameters of the call that frame executes, as of its first launch."""
    code, variables = frame.f_code, frame.f_locals
    # A call on a Dataset makes a launch per variable. The extra key lives exactly as long as the frame.
    if (arguments := variables.get(_CACHE_KEY)) is None:
        count = code.co_argcount + code.co_kwonlyargcount
        count += (code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)).bit_count()
        start = int(code.co_name == "__init__")  # The instance has no attributes yet.
        arguments = [
            item for name in code.co_varnames[start:count] for item in find_arrays(variables.get(name), 3)
        ]
        if scopes := tuple(
            [item for item in active_group_scopes.get() if item.caller_id != id(frame.f_back)]
        ):
            arguments = [item._replace(group_scopes=scopes) for item in arguments]
        variables[_CACHE_KEY] = arguments
    return cast(list[PassedArray], arguments)


class RegionMatcher:
    def __init__(
        self,
        temporaries: dict[Version, Expression],
        uploads: Container[Version],
        written_keys: Mapping[str | None, bool],
    ) -> None:
        """temporaries are the versions that earlier stages of the launch stored, with their values.

        written_keys tells for each register that the launch writes whether the stage stores its whole value.
        """
        self._uploads = uploads
        self._written_keys = written_keys
        self._temporaries = temporaries

    def find_region(
        self, operands: Sequence[tuple[Expression, Region]], arguments: Sequence[PassedArray]
    ) -> tuple[PassedArray, Region] | None:
        """Return the argument behind the first operand that has one, and the operand's region of it.

        A copy from an earlier launch of the same call has no region, because its elements may have moved.
        """
        ambiguous, has_unknown_operand = None, False
        for expression, region in operands:
            nodes = self._list_nodes(expression, region)
            for argument in arguments:
                matches = self._match_elements(nodes, argument)
                if matches and has_unknown_operand and argument is not arguments[0]:
                    return None
                if len(set(matches)) > 1 and self._is_written_in_reverse(argument):
                    return self._choose_written_region(argument, matches, region)
                if len(set(matches)) > 1 and self._reads_several_regions(argument, matches[0]):
                    return None  # A formula such as x - x.T reads the same elements for a transposed region.
                if len(set(matches)) > 1 and argument.dimensions is not None:
                    ambiguous = ambiguous or (argument, matches[0])
                elif matches:
                    return argument, matches[0]
            if ambiguous:
                continue
            if not all(
                type(leaf) is Literal or (type(leaf) is Stored and leaf.version in self._uploads)
                for leaf in iterate_leaves(expression)
            ):
                has_unknown_operand = True
                continue
            for argument in () if has_unknown_operand else arguments:
                if argument.dimensions is not None:
                    continue
                if argument.shape == expression.shape:
                    return argument, region
                if len(regions := set(_permute_region(expression.shape, region, argument.shape))) == 1:
                    return argument, regions.pop()
        return ambiguous

    def _reads_several_regions(self, argument: PassedArray, region: Region) -> bool:
        """Return whether region of argument reads different regions of one version, source or literal."""
        leaves = () if argument.expression is None else self._get_leaf_regions(argument.expression, region)
        leaf_keys = [key for key, part in leaves if part]
        return len(set(leaf_keys)) < len(leaf_keys)

    def _is_written_in_reverse(self, argument: PassedArray) -> bool:
        """The tiles of such a launch are those of the register, and so are mirrored in the argument."""
        return argument.reversed_view is not None and argument.register_key in self._written_keys

    def _choose_written_region(
        self, argument: PassedArray, candidates: list[Region], task_region: Region
    ) -> tuple[PassedArray, Region] | None:
        if (view := argument.reversed_view) is not None and self._written_keys[argument.register_key]:
            for candidate in candidates:
                if [part for _, part in self._get_leaf_regions(view, candidate)] == [task_region]:
                    return argument, candidate
        return None

    def _walk_regions(self, expression: Expression, region: Region) -> list[tuple[Expression, Region]]:
        nodes = [] if is_empty_region(region) else [(expression, region)]
        for node, part in nodes:
            if type(node) is Stored and node.version in self._temporaries:
                nodes.append((self._temporaries[node.version], part))
            else:
                nodes += node.get_child_regions(part)
        return nodes

    def _list_nodes(self, expression: Expression, region: Region) -> list[tuple[Expression, Region]]:
        """Return the subexpressions, outermost first, with the bounding box of what region reads of each."""
        nodes: dict[int, tuple[Expression, Region]] = {}
        for node, part in self._walk_regions(expression, region):
            nodes[id(node)] = (node, merge_regions(nodes[id(node)][1], part) if id(node) in nodes else part)
        return list(nodes.values())

    def _get_leaf_regions(self, expression: Expression, region: Region) -> set[tuple[object, Region]]:
        leaves: set[tuple[object, Region]] = set()
        for node, part in self._walk_regions(expression, region):
            if type(node) is Stored:
                leaves.add((node.version, part))
            elif type(node) is Source:
                leaves.add((node.source, part))
            elif type(node) is Literal:
                leaves.add((node.value, part))
        return leaves

    def _match_elements(self, nodes: list[tuple[Expression, Region]], argument: PassedArray) -> list[Region]:
        """Return the regions of argument that read the same elements as one of nodes, untransposed first."""
        if (expression := argument.expression) is None:
            return []
        if matches := [region for node, region in nodes if node is expression]:
            return matches
        # Every region of a constant reads the same element. Its innermost occurrence has its own axes.
        is_constant = not any(leaf.shape for leaf in iterate_leaves(expression))
        # A formula such as x + x[::-1] reads the same elements for a region and for its mirror image. The
        # view that maps a write back to its base then matches too, so nodes of the argument's type go first.
        by_type = sorted(nodes, key=lambda item: type(item[0]) is not type(expression))
        for node, region in reversed(nodes) if is_constant else by_type:
            if candidates := list(_permute_region(node.shape, region, argument.shape)):
                if self._is_written_in_reverse(argument):
                    candidates = [
                        item for part in candidates for item in _mirror_region(argument.shape, part)
                    ]
                leaves = self._get_leaf_regions(node, region)
                if matches := [
                    item for item in candidates if self._get_leaf_regions(expression, item) <= leaves
                ]:
                    break
        return matches


def _mirror_region(shape: tuple[int, ...], region: Region) -> Iterator[Region]:
    """Yield region under the reversal of each subset of the axes."""
    return product(
        *[
            ((start, stop), (length - stop, length - start))
            for length, (start, stop) in zip(shape, region, strict=True)
        ]
    )


def _permute_region(
    shape: tuple[int, ...], region: Region, target_shape: tuple[int, ...]
) -> Iterator[Region]:
    """Yield region under each transposition of shape to target_shape, ignoring axes of length 1."""
    axes = [(length, span) for length, span in zip(shape, region, strict=True) if length != 1]
    lengths = [length for length in target_shape if length != 1]
    if sorted(lengths) != sorted(length for length, _ in axes):
        return
    for order in permutations(axes) if len(axes) <= MAX_PERMUTED_AXES else [tuple(axes)]:
        if [length for length, _ in order] == lengths:
            spans = (span for _, span in order)
            yield tuple((0, 1) if length == 1 else next(spans) for length in target_shape)
