"""Decides which results are stored on the nodes, and which stay expressions that each consumer evaluates.

The rules:
- Whatever is derived safely from a file stays an expression, because the file may be larger than the cluster.
- Whatever is derived from stored data is stored, unless it is a copy or a much larger form of that data.
- An expression is stored once it is oversized, so that its description and its cost per use stay bounded.
"""

from math import prod

from reorder.driver.frontend.session import Session
from reorder.primitives.expressions import (
    Expression,
    Map,
    Stored,
    get_read_amplification,
    get_versions,
    has_source,
    measure_expression,
)
from reorder.primitives.layout import count_leaf_elements
from reorder.protocol.grid import Grid

MAX_READ_AMPLIFICATION = 2.0
"""Tasks read a file directly if they decode each chunk at most this often on average."""

MAX_STORED_DEPTH = 8
"""Of an expression without a file."""

SOFT_TERM_LIMIT, HARD_TERM_LIMIT, TERMS_PER_SOURCE = 256, 4096, 16
SOFT_DEPTH_LIMIT, HARD_DEPTH_LIMIT = 16, 64
"""Above a soft limit a file-backed expression is stored if it fits, and above a hard limit in any case."""

MAX_PINNED_VERSIONS = 8
"""A file-backed expression may keep this many versions alive, however large they are."""

MIN_EXPANDED_ELEMENTS = 1 << 16
"""A smaller function of an expanding view is evaluated at once."""

WORKING_SET_FACTOR = 3
"""Operations on a stored array store their results too, so it must leave room for them."""

BUFFER_FRACTION = 0.6
"""Of the free storage. The rest is for the transfer buffers of the shuffle, and for blocks of uneven size."""


def get_nbytes(expression: Expression) -> int:
    return prod(expression.shape) * expression.dtype.itemsize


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

    def get_buffer_bytes(self, result_bytes: int = 0) -> int:
        """Return how large the temporaries of a launch may be, beside results of result_bytes."""
        replica_count = self._session.queue.channel.limits.replica_count  # A temporary has no backup.
        return int(BUFFER_FRACTION * replica_count * (self._session.get_free_bytes() - result_bytes))

    def can_buffer(self, expression: Expression) -> bool:
        return get_nbytes(expression) <= self.get_buffer_bytes()

    def is_oversized(self, expression: Expression) -> bool:
        term_count, depth, source_count = measure_expression(expression)
        if not source_count:
            return depth > MAX_STORED_DEPTH or term_count > SOFT_TERM_LIMIT
        if term_count > HARD_TERM_LIMIT + 4 * TERMS_PER_SOURCE * source_count or depth > HARD_DEPTH_LIMIT:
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
        """Stored pieces are joined at once, so that they can be freed."""
        return not has_source(expression) or self.is_oversized(expression)

    def should_store_selection(self, expression: Expression, base: Expression) -> bool:
        """A selection by indices from stored data is compacted, unless it repeats its elements."""
        is_cheap = (
            has_source(base) or prod(expression.shape) >= 2 * prod(base.shape) or not get_versions(base)
        )
        return not is_cheap or expression.dtype.hasobject or self.should_store_copy(expression)

    def should_store_patch(self, patch: Expression) -> bool:
        """A patch that reads a file usually reads its own target, whose expression it would double."""
        if not has_source(patch):
            return self.should_store_copy(patch)
        cluster = self._session.cluster_shape
        return prod(patch.shape) <= cluster.executor_count * cluster.max_block_elements and self.can_keep(
            patch
        )

    def can_defer_function(self, function: Map) -> bool:
        """Return whether function mainly reads a file, or maps a view that is much larger than its data."""
        size = prod(function.shape)
        if (
            function.dtype == bool
            and not self.can_keep(function)
            and all(2 * count_leaf_elements(child) <= size for child in function.operands)
        ):
            return True  # xarray builds masks of the shape of a file from constants and vectors.
        if all(type(child) is Stored or not child.shape for child in function.operands) and function.shape:
            return False
        file_sizes, stored_sizes = [], [0]
        for child in function.operands:
            if has_source(child):
                file_sizes.append(prod(child.shape))
            else:
                stored_sizes += [min(prod(child.shape), prod(item.shape)) for item in get_versions(child)]
        if file_sizes:
            return max(file_sizes) >= max(stored_sizes)
        spanning = [child for child in function.operands if child.shape == function.shape]
        return (
            size >= MIN_EXPANDED_ELEMENTS
            and 0 < 2 * max(map(count_leaf_elements, spanning), default=0) <= size
            and not any(type(child) is Stored and 2 * prod(child.shape) > size for child in function.operands)
        )

    def is_amplified(self, expression: Expression, blocks: Grid) -> bool:
        """Return whether tasks that read blocks of expression would decode the same chunks too often."""
        return has_source(expression) and get_read_amplification(expression, blocks) > MAX_READ_AMPLIFICATION
