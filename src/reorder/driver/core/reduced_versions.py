"""Keeps dead results of reductions on the nodes until their launch commits.

Without them, a replay would need every input of a reduction to restore one block that depends on it.
"""

from collections import OrderedDict

from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, StageRecord
from reorder.primitives.expressions import get_nbytes
from reorder.protocol.cluster import View
from reorder.protocol.version import Version

MIN_REDUCTION_FACTOR = 16
"""An input has at least this many times the bytes of the outputs."""
MIN_TASK_SECONDS = 0.005
"""The stages of an entry whose tasks took less in total are not examined."""
MEMORY_DIVISOR = 64
"""The dead versions take at most this fraction of the smallest arena, on any node."""


def _is_reduction(record: StageRecord) -> bool:
    operands = [operand.expression for operand in record.stage.operands]
    sizes = [version.nbytes for version in record.inputs]
    sizes += map(get_nbytes, operands)
    return MIN_REDUCTION_FACTOR * record.stage.get_allocated_bytes() <= max(sizes, default=0)


class ReducedVersions:
    def __init__(self, versions: VersionTable) -> None:
        self._versions = versions
        self._candidates: set[Version] = set()
        self._dead: OrderedDict[Version, int] = OrderedDict()
        """With the bytes that each takes on the node that has most of it, oldest first."""
        self.node_bytes = self._max_node_bytes = 0
        self._node_count = 1

    def handle_view(self, view: View) -> None:
        self._node_count = max(1, len(view.members))
        self._max_node_bytes = min((item.memory_bytes for item in view.members), default=0) // MEMORY_DIVISOR

    def retire_entry(self, entry: Entry) -> None:
        if entry.summary.total_seconds >= MIN_TASK_SECONDS:
            for record in entry.records:
                if record.stage.outputs and record.stage.base is None and _is_reduction(record):
                    self._candidates.update(output.version for output in record.stage.outputs)

    def release_version(self, version: Version) -> None:
        """Free a dead version now, or keep it."""
        if version in self._candidates:
            self._candidates.remove(version)
            node_bytes = version.nbytes // min(self._node_count, version.placement.block_count)
            if node_bytes <= self._max_node_bytes:
                self._dead[version] = node_bytes
                self.node_bytes += node_bytes
                while self.node_bytes > self._max_node_bytes:
                    self._free_version(next(iter(self._dead)))
                return
        self._versions.free_version(version)

    def forget_entries(self, entries: list[Entry]) -> None:
        """entries have committed, or will be replayed in full or rolled back."""
        for entry in entries if self._candidates or self._dead else ():
            for version in entry.get_output_versions():
                self._candidates.discard(version)
                if version in self._dead:
                    self._free_version(version)

    def _free_version(self, version: Version) -> None:
        self.node_bytes -= self._dead.pop(version)
        self._versions.free_version(version)
