"""Hashes a task's output blocks, so that a rerun can be verified against the run that was observed."""

from collections.abc import Callable, Sequence
from typing import Any

from numpy.typing import NDArray
from xxhash import xxh3_64

from reorder.primitives.digests import compute_digest
from reorder.protocol.messages import DIGEST_MODULUS

MIN_STREAMED_BYTES = 1 << 19
_UNPADDED_TYPE_CODES = "?bBhHiIlLqQefdFD"


class OutputHasher:
    """Gives the result of compute_digest, from pieces that are still in the processor's cache if it can."""

    def __init__(self, outputs: Sequence[NDArray[Any]], block: int) -> None:
        self._outputs = outputs
        self._block = block
        self._state = xxh3_64(seed=block)
        self._byte_count = 0

    def get_consumer(self) -> Callable[[NDArray[Any]], None] | None:
        """Return a function that takes consecutive finished pieces of the only output, unless it is small."""
        if len(self._outputs) != 1 or self._outputs[0].nbytes < MIN_STREAMED_BYTES:
            return None
        return self._add_piece if self._outputs[0].dtype.char in _UNPADDED_TYPE_CODES else None

    def _add_piece(self, piece: Any) -> None:
        self._state.update(piece)
        self._byte_count += piece.nbytes

    def compute_digest(self) -> int:
        if self._byte_count and self._byte_count == self._outputs[0].nbytes:
            return self._state.intdigest() % DIGEST_MODULUS
        return compute_digest(self._outputs, self._block)
