"""Immutable descriptions of array values. Any region of one can be located and evaluated on its own.

Nodes call collect_reads to find the blocks that a task needs; executors call the functions of evaluation.
"""

from reorder.primitives.expressions.base_nodes import Reader, get_node_types
from reorder.primitives.expressions.elementwise_node import Elementwise, is_formula, is_map, make_map
from reorder.primitives.expressions.evaluation import evaluate_into, evaluate_region, evaluate_regions
from reorder.primitives.expressions.file_reads import (
    collect_source_reads,
    get_read_amplification,
    get_read_grid,
    is_scanned_backward,
    split_file_region,
)
from reorder.primitives.expressions.graph_nodes import Graph, Reference
from reorder.primitives.expressions.instructions import (
    ErrorState,
    Instruction,
)
from reorder.primitives.expressions.join_nodes import Concatenate, Faced, Overlay
from reorder.primitives.expressions.kernel_calls import BoxContext, KernelCall, KernelOutput
from reorder.primitives.expressions.kernel_nodes import Blockwise, Scan
from reorder.primitives.expressions.leaf_nodes import Literal, Source, Stored
from reorder.primitives.expressions.migration import migrate_expressions
from reorder.primitives.expressions.nodes import Expression
from reorder.primitives.expressions.scanning import ScanKernel, ScanRule
from reorder.primitives.expressions.selection_nodes import Gather, Reshape, Strided, Take
from reorder.primitives.expressions.traversal import (
    Reads,
    collect_reads,
    get_nbytes,
    get_structure_key,
    get_versions,
    has_rechunk,
    has_source,
    is_derived,
    is_kernel,
    is_rechunk,
    iterate_leaves,
    iterate_nodes,
    may_read_versions,
    measure_expression,
    replace_sources,
)
from reorder.primitives.expressions.warning_sites import CONDITION_NAMES, OTHER_WARNINGS_BIT, WarningSite

__all__ = [
    "CONDITION_NAMES",
    "OTHER_WARNINGS_BIT",
    "Blockwise",
    "BoxContext",
    "Concatenate",
    "Elementwise",
    "ErrorState",
    "Expression",
    "Faced",
    "Gather",
    "Graph",
    "Instruction",
    "KernelCall",
    "KernelOutput",
    "Literal",
    "Overlay",
    "Reader",
    "Reads",
    "Reference",
    "Reshape",
    "Scan",
    "ScanKernel",
    "ScanRule",
    "Source",
    "Stored",
    "Strided",
    "Take",
    "WarningSite",
    "collect_reads",
    "collect_source_reads",
    "evaluate_into",
    "evaluate_region",
    "evaluate_regions",
    "get_nbytes",
    "get_node_types",
    "get_read_amplification",
    "get_read_grid",
    "get_structure_key",
    "get_versions",
    "has_rechunk",
    "has_source",
    "is_derived",
    "is_formula",
    "is_kernel",
    "is_map",
    "is_rechunk",
    "is_scanned_backward",
    "iterate_leaves",
    "iterate_nodes",
    "make_map",
    "may_read_versions",
    "measure_expression",
    "migrate_expressions",
    "replace_sources",
    "split_file_region",
]
