"""What a node measures about itself, so that the leader can find an unhealthy one."""

from collections.abc import Mapping

from msgspec import Struct, structs


class HealthMetrics(Struct, gc=False):
    """The fields travel as heartbeat metrics. Counts and times are totals since the node's start."""

    task_seconds: float = 0.0
    """The running time of all attempts."""
    failure_count: float = 0
    """Tasks that hung or were killed here and finished on another host, and killed transfer processes."""
    failure_seconds: float = 0.0
    """The delay that they caused."""
    transfer_crash_count: float = 0
    """The killed transfer processes among them."""
    stuck_executors: float = 0
    """Those that were killed and have not exited."""
    probe_count: float = 0
    probe_seconds: float = 0.0
    """What the latest speed probe took."""
    finished_block_tasks: float = 0
    received_bytes: float = 0
    """From other hosts."""
    oldest_sequence: float = 0
    """Of the launches that are open on the node, or 0."""
    running_count: float = 0
    core_utilization: float = 0.0
    """Of the node's cores since its previous tick, by any process, the kernel or the hypervisor."""
    executor_cpu_share: float = 0.0
    """The CPU time of the executors since that tick, over one core for each running task, at least one."""
    transfer_host_count: float = 0
    """The other hosts from which the node is reading array data, or to which it has leased some."""

    def record_failure(self, seconds: float) -> None:
        self.failure_count += 1
        self.failure_seconds += seconds

    def record_transfer_crash(self, seconds: float) -> None:
        self.record_failure(seconds)
        self.transfer_crash_count += 1

    def record_probe(self, seconds: float) -> None:
        self.probe_count += 1
        self.probe_seconds = seconds


def encode_health(health: HealthMetrics) -> dict[str, float]:
    return structs.asdict(health)


def decode_health(metrics: Mapping[str, float]) -> HealthMetrics:
    return HealthMetrics(*[metrics.get(name, 0.0) for name in HealthMetrics.__struct_fields__])
