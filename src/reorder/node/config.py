"""Settings of one node process."""

from dataclasses import dataclass
from pathlib import Path

from reorder.transport.credentials import ConnectionInfo

ARENA_FRACTION = 0.75
"""Share of memory_limit that holds blocks, after PROCESS_BYTES. The rest is for the temporaries of tasks."""
HEAP_DIVISOR = 6
"""Between tasks, the executors together keep private memory of this fraction of the arena."""
PROCESS_BYTES = 20 << 20
"""Private memory of the node's process and of each executor."""
MEMORY_PER_TRANSFER_PROCESS = 256 << 20
"""Of memory_limit. A transfer process takes about 16 MiB, and only once it has been needed."""


@dataclass(frozen=True)
class NodeConfig:
    connection: ConnectionInfo
    node_id: str
    data_directory: Path
    executor_count: int
    memory_limit: int
    disk_limit: int
    host: str
    memory_domain: str
    bind_host: str = "127.0.0.1"
    advertised_host: str = "127.0.0.1"
    port: int = 0
    is_directory_temporary: bool = False

    @property
    def arena_bytes(self) -> int:
        usable_bytes = self.memory_limit - PROCESS_BYTES * (1 + self.executor_count)
        return max(self.memory_limit // 4, int(usable_bytes * ARENA_FRACTION))

    @property
    def max_transfer_processes(self) -> int:
        return max(1, min(self.executor_count, self.memory_limit // MEMORY_PER_TRANSFER_PROCESS))
