"""Remembers which user functions have acted outside their arrays, to spare their next launch a restart."""

from collections import Counter

from reorder.driver.entry import Entry


class KernelHistory:
    def __init__(self) -> None:
        self._effectful_digests: set[bytes] = set()
        self._file_read_counts: Counter[bytes] = Counter()

    def record_effect(self, entry: Entry) -> None:
        self._effectful_digests.update(_get_user_kernels(entry))

    def record_file_read(self, entry: Entry) -> None:
        self._file_read_counts.update(_get_user_kernels(entry))

    def has_effectful_kernel(self, entry: Entry) -> bool:
        """Whether entry calls a user function that has attempted an external effect before."""
        digests = self._effectful_digests
        return bool(digests) and not digests.isdisjoint(_get_user_kernels(entry))

    def has_file_reading_kernel(self, entry: Entry) -> bool:
        """Whether a user function of entry keeps reading files. A single time may have been an import."""
        counts = self._file_read_counts
        return bool(counts) and any(counts[digest] > 1 for digest in _get_user_kernels(entry))


def _get_user_kernels(entry: Entry) -> list[bytes]:
    stages = (record.stage for record in entry.records)
    return [stage.kernel.get_digest() for stage in stages if stage.kernel and stage.per_tile]
