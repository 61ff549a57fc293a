"""Selection and assignment by slices, integer arrays and masks."""
