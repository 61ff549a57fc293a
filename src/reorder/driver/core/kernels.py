"""Remembers which user functions have acted outside their arrays, to spare their next launch a restart."""

from collections import Counter

from reorder.driver.entry import Entry
from reorder.primitives.payload import Payload

MIN_EFFECTFUL_VARIANTS = 2
"""Code that has had effects with this many different arguments is expected to have them with any."""


class KernelHistory:
    def __init__(self) -> None:
        self._effectful_digests: set[bytes] = set()
        self._effect_counts_by_code: Counter[int | None] = Counter()
        self._file_read_counts: Counter[bytes] = Counter()

    def record_effect(self, entry: Entry) -> None:
        for kernel in _get_user_kernels(entry):
            if kernel.get_digest() not in self._effectful_digests:
                self._effectful_digests.add(kernel.get_digest())
                self._effect_counts_by_code[_get_code_digest(kernel)] += 1

    def record_file_read(self, entry: Entry) -> None:
        self._file_read_counts.update(map(Payload.get_digest, _get_user_kernels(entry)))

    def has_effectful_kernel(self, entry: Entry) -> bool:
        """Whether entry calls a user function that has attempted an external effect before."""
        digests = self._effectful_digests
        return bool(digests) and any(
            kernel.get_digest() in digests
            or self._effect_counts_by_code[_get_code_digest(kernel)] >= MIN_EFFECTFUL_VARIANTS
            for kernel in _get_user_kernels(entry)
        )

    def has_file_reading_kernel(self, entry: Entry) -> bool:
        """Whether a user function of entry keeps reading files. A single time may have been an import."""
        counts = self._file_read_counts
        return bool(counts) and any(counts[kernel.get_digest()] > 1 for kernel in _get_user_kernels(entry))


def _get_user_kernels(entry: Entry) -> list[Payload]:
    stages = (record.stage for record in entry.records)
    return [stage.kernel for stage in stages if stage.kernel and stage.per_tile]


def _get_code_digest(kernel: Payload) -> int | None:
    manifest = kernel.get_manifest()
    return manifest.code_digest if manifest else None
