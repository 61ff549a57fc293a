"""Functions that rearrange, join and retile arrays."""
