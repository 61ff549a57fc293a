"""NumPy semantics, lowered to stages. Importing a module registers its operations with Array."""

import reorder.array.core.creation
import reorder.array.elementwise.functions
import reorder.array.elementwise.routines
import reorder.array.elementwise.ufuncs
import reorder.array.fft
import reorder.array.indexing.indexers
import reorder.array.indexing.selection
import reorder.array.indexing.storing
import reorder.array.indexing.subscripts
import reorder.array.indexing.top_k
import reorder.array.linalg
import reorder.array.manipulation.assembly
import reorder.array.manipulation.index_arrays
import reorder.array.manipulation.joining
import reorder.array.manipulation.matrices
import reorder.array.manipulation.rechunk
import reorder.array.manipulation.shapes
import reorder.array.mapping.along_axis
import reorder.array.mapping.blocks
import reorder.array.mapping.gufunc
import reorder.array.numerics.calculus
import reorder.array.numerics.fitting
import reorder.array.random
import reorder.array.reductions.functions
import reorder.array.reductions.histograms
import reorder.array.reductions.scans
import reorder.array.sorting.quantiles
import reorder.array.sorting.sets  # noqa: F401
