"""Decides which results are stored on the nodes, and which stay expressions that each consumer evaluates.

The rules:
- Whatever is derived safely from a file stays an expression, because the file may be larger than the cluster.
- Whatever is derived from stored data is stored, unless it is a copy, is a much larger form of that data,
  or would be refused.
- The result of any other kernel is stored if it fits, and is an expression otherwise.
- An expression is stored once it is oversized, so that its description and its cost per use stay bounded.
"""

from collections.abc import Sequence
from math import prod

from reorder.driver.frontend.node_storage import PlannedResult
from reorder.driver.frontend.result_cache import WORKING_SET_FACTOR
from reorder.driver.frontend.session import Session
from reorder.primitives.expressions import (
    Elementwise,
    Expression,
    Overlay,
    Stored,
    get_nbytes,
    get_read_amplification,
    get_versions,
    has_source,
    is_formula,
    is_map,
    measure_expression,
)
from reorder.primitives.layout import count_leaf_elements
from reorder.primitives.remote import has_missing_source
from reorder.primitives.shared_reads import MAX_READ_AMPLIFICATION
from reorder.protocol.grid import Grid
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Placement, Version, encode_dtype

MAX_STORED_DEPTH = 8
"""Of an expression without a file."""

SOFT_TERM_LIMIT, HARD_TERM_LIMIT, TERMS_PER_SOURCE = 256, 4096, 16
SOFT_DEPTH_LIMIT, HARD_DEPTH_LIMIT = 16, 64
"""Above a soft limit a file-backed expression is stored if it fits, and above a hard limit in any case."""

MAX_MIXED_TERMS = 2 * TERMS_PER_SOURCE
"""Per source, of a file-backed operand of a function that has an equally large stored operand."""

MAX_LAUNCH_TERMS = 250_000
"""A node cannot answer heartbeats while it decodes and plans a larger expression."""

MAX_PINNED_VERSIONS = 8
"""A file-backed expression may keep this many versions alive, however large they are."""

MIN_EXPANDED_ELEMENTS = 1 << 16
"""A smaller function of an expanding view is evaluated at once."""

MIN_OUTER_PRODUCT_ELEMENTS = 1 << 22
"""A smaller function of operands that all broadcast is evaluated at once."""

RESULT_FRACTION = 0.5
"""Of the free storage. A larger result would leave too little for the results that follow it."""

UNCHECKED_FRACTION = 1 / 8
"""Of the free storage. The blocks of a smaller result are assumed to fit on their nodes."""

MAX_SMALL_RESULT_BYTES = 1 << 12
"""A result of this size is no larger than the description of an expression."""


def _pins_excess(expression: Expression, min_version_count: int) -> bool:
    versions = set(get_versions(expression))
    pinned_bytes = sum([version.nbytes for version in versions])
    return len(versions) >= min_version_count and pinned_bytes > 2 * get_nbytes(expression)


class MaterializationPolicy:
    def __init__(self, session: Session) -> None:
        self._session = session

    def can_keep(self, expression: Expression) -> bool:
        """Return whether the value fits as a stored array, together with results that are derived from it."""
        return WORKING_SET_FACTOR * get_nbytes(expression) <= self._session.get_free_bytes()

    def can_store(self, nbytes: int) -> bool:
        """Return whether a launch with results of nbytes would be admitted. This may wait for dead arrays."""
        session = self._session
        return (
            nbytes <= session.get_free_bytes()
            or session.queue.is_predicting
            or session.admission.reclaim_storage(nbytes)
        )

    def is_far_below_capacity(self, nbytes: int) -> bool:
        """Return whether results of nbytes fit wherever their blocks are placed. A prediction assumes so."""
        return (
            self._session.queue.is_predicting or nbytes <= UNCHECKED_FRACTION * self._session.get_free_bytes()
        )

    def can_store_blocks(
        self, expression: Expression, blocks: Grid, placement: Placement, is_shuffled: bool = False
    ) -> bool:
        """Like can_store for a copy of expression, but each node must also have space for its blocks."""
        session, nbytes = self._session, get_nbytes(expression)
        if not self.can_store(nbytes):
            return False
        if self.is_far_below_capacity(nbytes):
            return True
        result = Version(VersionSerial(0), encode_dtype(expression.dtype), blocks, placement)
        return session.admission.reclaim_node_storage(
            PlannedResult(result, 1, is_shuffled), set(get_versions(expression))
        )

    def can_store_derived(self, nbytes: int, operands: Sequence[Expression]) -> bool:
        """Like can_store_blocks, for results of nbytes with the layout of their largest stored input."""
        session = self._session
        if not self.can_store(nbytes):
            return False
        if self.is_far_below_capacity(nbytes):
            return True
        inputs = {version for operand in operands for version in get_versions(operand)}
        largest = max(inputs, key=lambda version: (version.nbytes, version.serial), default=None)
        if largest is None or 2 * largest.nbytes < nbytes or nbytes <= MAX_SMALL_RESULT_BYTES:
            return True
        return session.admission.reclaim_node_storage(PlannedResult(largest, nbytes / largest.nbytes), inputs)

    def can_store_with_temporary(self, nbytes: int) -> bool:
        """Like can_store, for a result of nbytes and a temporary of the same size, which has no backup."""
        return self.can_store(nbytes + nbytes // self._session.channel.limits.replica_count)

    def should_store_result(self, nbytes: int, operands: Sequence[Expression] = ()) -> bool:
        """Return whether to store the outputs of a kernel, if its consumers could also compute them again.

        An expression would keep operands that are all stored alive, so it is the last resort for them.
        """
        if nbytes <= MAX_SMALL_RESULT_BYTES or nbytes <= RESULT_FRACTION * self._session.get_free_bytes():
            return True
        return (
            bool(operands) and not any(map(has_source, operands)) and self.can_store_derived(nbytes, operands)
        )

    def would_spill(self, nbytes: int) -> bool:
        return nbytes > self._session.channel.limits.memory_bytes

    def get_buffer_bytes(self) -> int:
        return self._session.get_buffer_bytes()

    def can_buffer(self, expression: Expression) -> bool:
        return get_nbytes(expression) <= self.get_buffer_bytes()

    def is_oversized(self, expression: Expression) -> bool:
        term_count, depth, source_count, step_term_count = measure_expression(expression)
        if step_term_count > MAX_LAUNCH_TERMS:
            return True
        if not source_count:
            return depth > MAX_STORED_DEPTH or term_count > SOFT_TERM_LIMIT
        if term_count > HARD_TERM_LIMIT + 4 * TERMS_PER_SOURCE * source_count or depth > HARD_DEPTH_LIMIT:
            return True
        # A later client could neither read the source nor apply the assignments to a reopened one.
        if type(expression) is Overlay and has_missing_source(expression):
            return True
        return (
            term_count > SOFT_TERM_LIMIT + TERMS_PER_SOURCE * source_count
            or depth > SOFT_DEPTH_LIMIT
            or _pins_excess(expression, MAX_PINNED_VERSIONS + 1)
        ) and self.can_keep(expression)

    def should_store_copy(self, expression: Expression) -> bool:
        """A copy shares the blocks of its original, unless it would keep much more than itself alive."""
        if type(expression) is Stored:
            return False
        return self.is_oversized(expression) or (not has_source(expression) and _pins_excess(expression, 1))

    def should_store_join(self, expression: Expression) -> bool:
        """Stored pieces are joined at once, so that they can be freed. Refuse what no launch can carry."""
        if not has_source(expression):
            return True
        term_count, _, source_count, _ = measure_expression(expression)
        if term_count > MAX_LAUNCH_TERMS + 4 * TERMS_PER_SOURCE * source_count:
            raise ValueError(
                f"the joined arrays have term_count={term_count} reads and operations on {source_count} "
                f"sources, above the limit of {MAX_LAUNCH_TERMS}; select with an array of indices, or call "
                "persist() before selecting"
            )
        return self.is_oversized(expression)

    def should_store_selection(self, expression: Expression, base: Expression) -> bool:
        """A selection by indices from stored data is compacted, unless it repeats its elements."""
        is_cheap = (
            has_source(base) or prod(expression.shape) >= 2 * prod(base.shape) or not get_versions(base)
        )
        return not is_cheap or expression.dtype.hasobject or self.should_store_copy(expression)

    def should_store_patch(self, patch: Expression) -> bool:
        """A patch that reads a file usually reads its own target, whose expression it may double."""
        if not has_source(patch):
            return self.should_store_copy(patch)
        if measure_expression(patch).term_count <= TERMS_PER_SOURCE:
            return False
        cluster = self._session.cluster_shape
        return prod(patch.shape) <= cluster.executor_count * cluster.max_block_elements and self.can_keep(
            patch
        )

    def can_defer_function(self, function: Elementwise) -> bool:
        """Return whether function mainly reads a file, or is much larger than the data that it reads."""
        files = [child for child in function.operands if has_source(child)]
        if not files:
            return self._is_expansion(function)
        stored_sizes = [
            min(prod(child.shape), prod(version.shape))
            for child in function.operands
            if child not in files
            for version in get_versions(child)
        ]
        file_size, stored_size = max([prod(child.shape) for child in files]), max(stored_sizes, default=0)
        if file_size == stored_size and self.can_keep(function):
            # Otherwise a loop whose sum has been stored once would keep growing around the same file.
            sizes = map(measure_expression, files)
            return all(size.term_count <= MAX_MIXED_TERMS * size.source_count for size in sizes)
        return file_size >= stored_size

    def _is_expansion(self, function: Elementwise) -> bool:
        """Return whether function maps a sliding window or a broadcast, or is a large outer product."""
        size = prod(function.shape)
        is_unfit_mask = function.dtype == bool and not self.can_keep(function)
        if size < MIN_EXPANDED_ELEMENTS and not is_unfit_mask:
            return False
        counts = list(map(count_leaf_elements, function.operands))
        if 2 * max(counts) > size:
            return False
        if is_unfit_mask:
            return True  # xarray builds masks of the shape of a file from constants and vectors.
        return any(
            count and (child.shape == function.shape or size >= MIN_OUTER_PRODUCT_ELEMENTS)
            for child, count in zip(function.operands, counts, strict=True)
        )

    def can_defer_assignment(self, current: Expression, value: Expression) -> bool:
        """Return whether value may stay an expression when it replaces the whole of current."""
        if has_source(current) or (has_source(value) and not get_versions(current)):
            return True
        return is_formula(current) and is_map(value) and self.can_defer_function(value)

    def is_amplified(self, expression: Expression, blocks: Grid) -> bool:
        """Return whether tasks that read blocks of expression would decode the same chunks too often."""
        return has_source(expression) and get_read_amplification(expression, blocks) > MAX_READ_AMPLIFICATION
