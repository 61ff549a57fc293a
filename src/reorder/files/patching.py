"""Combines a box of new values with the old values around it, in an expression that reads only the rest."""

from reorder.array.core.views import select_region_expression
from reorder.primitives.expressions import Concatenate, Expression
from reorder.protocol.grid import Region, get_region_shape, is_empty_region, replace_range
from reorder.protocol.version import encode_dtype


def surround_patch(patch: Expression, region: Region, base: Expression, outer_region: Region) -> Expression:
    """Return outer_region of base, with patch in place of region."""
    for axis in reversed(range(len(region))):
        (start, stop), (low, high) = region[axis], outer_region[axis]
        if (start, stop) == (low, high):
            continue
        before, after = (
            [] if is_empty_region(margin) else [select_region_expression(base, margin)]
            for margin in (replace_range(region, axis, low, start), replace_range(region, axis, stop, high))
        )
        parts, region = (*before, patch, *after), replace_range(region, axis, low, high)
        lengths = tuple((part.shape[axis], 1) for part in parts)
        patch = Concatenate(get_region_shape(region), encode_dtype(base.dtype), parts, axis, lengths)
    return patch
