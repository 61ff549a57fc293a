"""Immutable descriptions of array values. Any region of one can be located and evaluated on its own.

Nodes call collect_reads to find the blocks that a task needs; executors call the functions of evaluation.
"""

from reorder.primitives.expressions.evaluation import evaluate_into, evaluate_region, evaluate_regions
from reorder.primitives.expressions.file_reads import (
    collect_source_reads,
    get_read_amplification,
    get_read_grid,
    split_file_region,
)
from reorder.primitives.expressions.instructions import (
    CONDITION_NAMES,
    STRIP_ELEMENTS,
    ErrorState,
    Instruction,
)
from reorder.primitives.expressions.nodes import (
    Concatenate,
    Elementwise,
    Expression,
    Formula,
    Gather,
    Literal,
    Map,
    Overlay,
    Reader,
    Reshape,
    Source,
    Stored,
    Strided,
    Take,
)
from reorder.primitives.expressions.traversal import (
    Reads,
    collect_reads,
    get_structure_key,
    get_versions,
    has_source,
    is_derived,
    iterate_leaves,
    iterate_nodes,
    measure_expression,
    replace_sources,
)

__all__ = [
    "CONDITION_NAMES",
    "STRIP_ELEMENTS",
    "Concatenate",
    "Elementwise",
    "ErrorState",
    "Expression",
    "Formula",
    "Gather",
    "Instruction",
    "Literal",
    "Map",
    "Overlay",
    "Reader",
    "Reads",
    "Reshape",
    "Source",
    "Stored",
    "Strided",
    "Take",
    "collect_reads",
    "collect_source_reads",
    "evaluate_into",
    "evaluate_region",
    "evaluate_regions",
    "get_read_amplification",
    "get_read_grid",
    "get_structure_key",
    "get_versions",
    "has_source",
    "is_derived",
    "iterate_leaves",
    "iterate_nodes",
    "measure_expression",
    "replace_sources",
    "split_file_region",
]
