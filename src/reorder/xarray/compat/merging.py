"""Compares the variables of a merge on the cluster. xarray would load the first of them."""

from typing import Any

from xarray.structure import merge

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch

_METHOD_NAMES = {
    "identical": "identical",
    "equals": "equals",
    "broadcast_equals": "broadcast_equals",
    "minimal": "broadcast_equals",
    "no_conflicts": "no_conflicts",
}


def find_unique_variable(
    original: Original, name: Any, variables: Any, compat: Any = "broadcast_equals", equals: Any = None
) -> Any:
    """Also return whether the variables are equal without a comparison of values, or None, as xarray does."""
    first, *others = variables
    # The default of compat is an object that compares equal to a string.
    method_name = next((value for key, value in _METHOD_NAMES.items() if compat == key), None)
    if equals is not None or method_name is None or type(first._data) is not Array:
        return original(name, variables, compat, equals)
    compare = getattr(first, method_name)
    if all(compare(other, equiv=merge.lazy_array_equiv) for other in others):  # type: ignore[attr-defined]
        return original(name, variables, compat, True)
    return None, original(name, variables, compat, all(map(compare, others)))[1]


PATCHES = [Patch(merge, "unique_variable", find_unique_variable)]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data"]
