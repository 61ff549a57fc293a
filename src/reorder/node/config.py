"""Settings of one node process."""

from dataclasses import dataclass
from pathlib import Path

from reorder.transport.credentials import ConnectionInfo

ARENA_FRACTION = 0.75
"""Share of memory_limit that holds blocks, after the processes. The rest is for the temporaries of tasks."""
HEAP_DIVISOR = 6
"""Between tasks, the executors together keep private memory of this fraction of the arena."""
PROCESS_BYTES = 20 << 20
"""Private memory of the node's process and of each executor."""
TRANSFER_PROCESS_BYTES = 16 << 20
TRANSFER_MEMORY_DIVISOR = 16
"""Transfer processes after the first start only within this fraction of memory_limit."""
CLIENT_PROCESS_BYTES = 75 << 20
"""Private memory of a process with the client library of an object store, without the data of its tasks."""
RELAY_PROCESS_BYTES = 90 << 20
"""The same for one that several executors share."""


def compute_transfer_bytes(memory_limit: int, executor_count: int) -> int:
    """Return the memory that is reserved for transfer processes."""
    share_bytes = min(executor_count * TRANSFER_PROCESS_BYTES, memory_limit // TRANSFER_MEMORY_DIVISOR)
    return max(TRANSFER_PROCESS_BYTES, share_bytes)


def compute_arena_bytes(memory_limit: int, executor_count: int) -> int:
    transfer_bytes = compute_transfer_bytes(memory_limit, executor_count)
    process_bytes = PROCESS_BYTES * (1 + executor_count) + transfer_bytes
    return max(memory_limit // 4, int((memory_limit - process_bytes) * ARENA_FRACTION))


def compute_share_bytes(arena_bytes: int) -> int:
    """Return the memory beside the arena, for the temporaries of tasks."""
    return int(arena_bytes * (1 - ARENA_FRACTION) / ARENA_FRACTION)


def compute_relay_count(arena_bytes: int) -> int:
    """The relays to scratch on an object store take at most half of the share, or there is only one."""
    return max(1, compute_share_bytes(arena_bytes) // (2 * RELAY_PROCESS_BYTES))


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
    failure_domain: str = ""
    bind_host: str = "127.0.0.1"
    advertised_host: str = "127.0.0.1"
    port: int = 0
    is_directory_temporary: bool = False
    job_id: str = ""
    """In a batch job, SIGTERM to every host is the ordinary end of the cluster and its data."""
    job_end_time: float | None = None
    death_timeout: float | None = None
    """Seconds without an answer from a leader after which the node stops. None waits indefinitely."""

    @property
    def arena_bytes(self) -> int:
        return compute_arena_bytes(self.memory_limit, self.executor_count)

    @property
    def max_transfer_processes(self) -> int:
        return compute_transfer_bytes(self.memory_limit, self.executor_count) // TRANSFER_PROCESS_BYTES
