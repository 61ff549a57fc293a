"""The union of the node types. An encoded node is tagged with the name of its class, not with its module."""

from reorder.primitives.expressions import base_nodes
from reorder.primitives.expressions.elementwise_node import Elementwise
from reorder.primitives.expressions.graph_nodes import Graph, Reference
from reorder.primitives.expressions.join_nodes import Concatenate, Faced, Overlay
from reorder.primitives.expressions.kernel_nodes import Blockwise, Scan
from reorder.primitives.expressions.leaf_nodes import Literal, Source, Stored
from reorder.primitives.expressions.selection_nodes import Gather, Reshape, Strided, Take

Expression = (
    Stored
    | Literal
    | Source
    | Strided
    | Reshape
    | Take
    | Gather
    | Concatenate
    | Elementwise
    | Overlay
    | Blockwise
    | Scan
    | Reference
    | Graph
    | Faced
)

vars(base_nodes)["Child"] = Expression
