"""Finds the subexpressions whose work several tasks of a stage would repeat, and plans buffers for them.

The repeated work is the decoding of a file chunk, or the run of a kernel that is inside an expression.
"""

from collections.abc import Collection, Hashable, Sequence
from math import prod

from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    Graph,
    collect_source_reads,
    get_read_amplification,
    get_structure_key,
    has_source,
    is_kernel,
    is_map,
    iterate_nodes,
    make_map,
)
from reorder.primitives.expressions.file_reads import count_cell_elements, count_decoded_elements
from reorder.primitives.layout import count_leaf_elements
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import plan_tile_loop
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.remote import needs_connection
from reorder.primitives.scratch_arrays import select_values
from reorder.primitives.stage import Loop, Operand
from reorder.primitives.stencils import find_stencil_inputs
from reorder.protocol.grid import (
    Grid,
    Region,
    get_chunk_counts,
    get_region_shape,
    group_chunks,
    is_empty_region,
    merge_regions,
)
from reorder.protocol.version import encode_dtype

MAX_READ_AMPLIFICATION = 2.0
"""Tasks read a file directly if they decode each chunk at most this often on average."""

MAX_KERNEL_AMPLIFICATION = 1.5
"""The same for the runs of a kernel."""

MAX_STENCIL_AMPLIFICATION = 3.0
"""The same for the input of a stencil. Its neighbors along one axis are usually in the decoded cache."""

SAMPLE_BLOCK_COUNT = 7
MAX_BUFFER_REGIONS = 4
"""Of one subexpression. A periodic boundary reads both ends of an axis, and nothing in between."""


def _count_elements(region: Region) -> int:
    return prod(get_region_shape(region))


def is_operand_amplified(loop: Loop, operand: Operand) -> bool:
    """Return whether too many blocks of loop would decode the same file chunks of operand."""
    expression = operand.expression
    return has_source(expression) and (
        get_read_amplification(expression, get_operand_blocks(loop, operand)) > MAX_READ_AMPLIFICATION
    )


def get_operand_blocks(loop: Loop, operand: Operand) -> Grid:
    blocks = [
        ((length, 1),)
        if axis is None
        else group_chunks(axis.chunks or loop.tiles[axis.loop_axis], loop.blocks[axis.loop_axis])
        for axis, length in zip(operand.axes, operand.expression.shape, strict=True)
    ]
    return tuple(blocks)


def has_kernel(expression: Expression) -> bool:
    return any(map(is_kernel, iterate_nodes(expression)))


def has_map(expression: Expression) -> bool:
    return any(map(is_map, iterate_nodes(expression)))


def needs_confinement(node: Expression) -> bool:
    return type(node) is Blockwise and node.call.needs_confinement


def make_gated_read(source: Expression, gate: Expression) -> Expression:
    """Return the values of source, for tasks that start once gate exists."""
    return make_map(source.shape, encode_dtype(source.dtype), (source, gate), pack_importable(select_values))


def _is_interior(node: Expression) -> bool:
    """Return whether the candidates are inside node. A buffer inside a gated read would lack its gate."""
    if is_map(node) and node.instructions[0].function.data == pack_importable(select_values).data:
        return False
    # The error of a map belongs to a tile of the stage, and not to a chunk of a buffer.
    return has_kernel(node) or (
        has_source(node) and (has_map(node) or 0 < 2 * count_leaf_elements(node) <= prod(node.shape))
    )


def _find_exchanged_operands(node: Expression) -> list[Expression]:
    """Return the kernels whose tiles node, a kernel that is called per tile, cuts across."""
    if type(node) is not Blockwise or node.call.max_bytes:
        return []
    loop = plan_tile_loop(node.call.tiles, 1)
    return [
        child
        for child, axes in zip(node.operands, node.call.operand_axes, strict=True)
        if is_kernel(child)
        and get_read_amplification(child, get_operand_blocks(loop, Operand(child, axes)))
        >= MAX_READ_AMPLIFICATION
    ]


class SharedReads:
    """The subexpressions of the operands of one loop that an earlier stage should store.

    A candidate is a kernel, or a largest subexpression that reads a file, has no kernel, and is not
    much larger than what it reads, as sliding windows are. A stencil's candidate is what it shifts.
    """

    def __init__(
        self,
        loop: Loop,
        operands: Sequence[Operand],
        per_tile: bool = False,
        is_streaming: bool = False,
        is_confined: bool = False,
    ) -> None:
        """A streaming task reads one tile at a time. User code, per_tile or recomputed, has no network."""
        self._loop = loop
        self._operands = operands
        self._keys: dict[int, tuple[object, Hashable]] = {}
        self._interior_ids: set[int] = set()
        self._stencil_keys: set[Hashable] = set()
        self.nodes: dict[Hashable, Expression] = {}
        """By structure key. One may lie inside another."""
        self.required_keys: set[Hashable] = set()
        """Those of nodes that must be stored."""
        self.exchange_keys: set[Hashable] = set()
        """Those of nodes that a single task would compute again for each tile of a kernel that reads them."""
        for operand in operands:
            expression = operand.expression
            is_amplified = not is_streaming and is_operand_amplified(loop, operand)
            if is_amplified or per_tile or has_kernel(expression):
                self._scan_node(expression, per_tile, is_confined)
            elif loop.tile_count and has_source(expression):
                self._scan_stencil(operand)
            if is_amplified and id(expression) not in self._interior_ids:
                self.nodes[self.get_key(expression)] = expression
        if self._interior_ids and loop.tile_count:
            # A large stencil is evaluated in pieces of about one chunk, in any stage.
            self._select_candidates(is_streaming or bool(self._stencil_keys))

    def get_key(self, node: Expression) -> Hashable:
        return get_structure_key(node, self._keys)

    def _scan_node(self, node: Expression, is_user_input: bool, is_confined: bool) -> None:
        """Find the nodes above the candidates, and select those that this stage must not evaluate."""
        if needs_confinement(node) and not is_confined:
            self._require_node(node)
            is_confined = True
        if _is_interior(node):
            self._interior_ids.add(id(node))
            for child in _find_exchanged_operands(node):
                self.nodes[self.get_key(child)] = child
                self.exchange_keys.add(self.get_key(child))
            for child in node.get_children():
                self._scan_node(child, is_user_input or is_recomputed(node), is_confined)
        elif is_user_input and needs_connection(node):
            self._require_node(node)

    def _scan_stencil(self, operand: Operand) -> None:
        """Make candidates of the outermost inputs of stencils."""
        box = self._get_sample_box(self._loop.placement.block_count // 2, is_streaming=True)
        found = find_stencil_inputs(operand.expression, operand.get_region(self._loop, box))
        input_ids = set(map(id, found))

        def scan_node(node: Expression) -> bool:
            if id(node) in input_ids:
                self._stencil_keys.add(self.get_key(node))
            elif any([scan_node(child) for child in node.get_children()]):  # noqa: C419
                self._interior_ids.add(id(node))
            return id(node) in input_ids or id(node) in self._interior_ids

        if found:
            scan_node(operand.expression)

    def _get_sample_box(self, block: int, is_streaming: bool) -> Region:
        """Return the tiles that the task of block evaluates at once."""
        box = self._loop.get_tile_ranges(block)
        if not is_streaming:
            return box
        return tuple([((start + stop - 1) // 2, (start + stop + 1) // 2) for start, stop in box])

    def _require_node(self, node: Expression) -> None:
        self.nodes[self.get_key(node)] = node
        self.required_keys.add(self.get_key(node))

    def _walk_candidates(
        self, box: Region, stop_keys: Collection[Hashable] = ()
    ) -> dict[Hashable, tuple[Expression, list[Region]]]:
        """Return the regions that a box of tiles reads of each candidate, but of none inside stop_keys."""
        candidates: dict[Hashable, tuple[Expression, list[Region]]] = {}
        stack = [(item.expression, item.get_region(self._loop, box)) for item in self._operands]
        while stack:
            node, region = stack.pop()
            is_interior = id(node) in self._interior_ids
            if is_empty_region(region) or not (is_interior or has_source(node)):
                continue
            if is_kernel(node) or not is_interior:
                regions = candidates.setdefault(key := self.get_key(node), (node, []))[1]
                is_repeated = region in regions
                regions.append(region)
                if is_repeated or key in stop_keys:
                    continue
            if is_interior:
                stack += node.get_child_regions(region)
        return candidates

    def _select_candidates(self, is_streaming: bool) -> None:
        loop = self._loop
        costs: dict[Hashable, tuple[int, int]] = {}
        block_count = loop.placement.block_count
        positions = range(1, 2 * SAMPLE_BLOCK_COUNT, 2)
        samples = {position * block_count // (2 * SAMPLE_BLOCK_COUNT) for position in positions}
        read_count = loop.tile_count if is_streaming else block_count
        for block in samples:
            for key, (node, regions) in self._walk_candidates(
                self._get_sample_box(block, is_streaming)
            ).items():
                merged = _merge_nearby_regions(regions)
                # A task decodes a chunk once for all of its reads, but runs a kernel for each.
                work = sum(count_work(node, item) for item in (regions if is_kernel(node) else merged))
                old_work, old_size = costs.get(key, (0, 0))
                costs[key] = old_work + work, old_size + sum(map(_count_elements, merged))
        for key, (node, regions) in self._walk_candidates(get_loop_box(loop)).items():
            if key in costs:
                merged, (work, size) = _merge_nearby_regions(regions), costs[key]
                least_work = sum(count_work(node, region) for region in merged)
                limit = MAX_KERNEL_AMPLIFICATION if is_kernel(node) else MAX_READ_AMPLIFICATION
                limit = MAX_STENCIL_AMPLIFICATION if key in self._stencil_keys else limit
                # The first factor is too high for sparse reads, the second for a node that few blocks read.
                total_work = work * min(sum(map(_count_elements, merged)) / size, read_count / len(samples))
                if total_work > limit * least_work:
                    self.nodes[key] = node

    def find_regions(self, box: Region) -> dict[Hashable, list[Region]]:
        """Return the regions to store for a box of tiles, of the nodes that no other one of them contains."""
        return {
            key: _merge_nearby_regions(regions)
            for key, (_, regions) in self._walk_candidates(box, self.nodes).items()
            if key in self.nodes
        }

    def count_bytes(self, box: Region) -> int:
        return sum(
            self.nodes[key].dtype.itemsize * sum(map(_count_elements, regions))
            for key, regions in self.find_regions(box).items()
        )

    def count_levels(self, node: Expression) -> int:
        """Return the length of the longest chain of nodes, each inside the previous, that node contains."""
        is_interior = id(node) in self._interior_ids
        count = max(map(self.count_levels, node.get_children()), default=0) if is_interior else 0
        return count + self.is_selected(node)

    def is_selected(self, node: Expression) -> bool:
        is_candidate = is_kernel(node) or id(node) not in self._interior_ids
        return is_candidate and self.get_key(node) in self.nodes

    def replace_nodes(self, node: Expression, replacements: dict[Hashable, Expression]) -> Expression:
        """replacements has keys from find_regions."""
        if self.is_selected(node):
            return replacements.get(self.get_key(node), node)
        if id(node) not in self._interior_ids:
            return node
        return node.replace_children(
            tuple([self.replace_nodes(item, replacements) for item in node.get_children()])
        )


def get_loop_box(loop: Loop) -> Region:
    return tuple([(0, count) for count in get_chunk_counts(loop.tiles)])


def count_work(node: Expression, region: Region) -> int:
    """Return the elements that are computed or decoded for region."""
    if type(node) is Blockwise:
        box = node.call.find_tile_ranges(node.output_index, region)
        return _count_elements(node.call.get_output_regions(box)[node.output_index])
    if type(node) is Graph and node.has_kernels:
        return count_cell_elements(node.cells, region)
    return sum([count_decoded_elements(*read) for read in collect_source_reads(node, region)])


def _merge_nearby_regions(regions: Sequence[Region]) -> list[Region]:
    """Return at most MAX_BUFFER_REGIONS boxes, one of which contains each of regions."""
    merged: list[Region] = []
    for region in sorted(regions, key=_count_elements, reverse=True):
        growths = [_count_elements(merge_regions(item, region)) - _count_elements(item) for item in merged]
        if growths and (min(growths) <= 2 * _count_elements(region) or len(merged) == MAX_BUFFER_REGIONS):
            index = growths.index(min(growths))
            merged[index] = merge_regions(merged[index], region)
        else:
            merged.append(region)
    return merged
