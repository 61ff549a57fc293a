"""The share of this host's cores, memory and disk that each node gets."""

import os
import shutil
from dataclasses import dataclass
from operator import index
from pathlib import Path

import psutil

from reorder.deploy.temporary import get_temporary_root, is_memory_backed
from reorder.linux import read_boot_id
from reorder.protocol.sizes import parse_byte_count

MEMORY_FRACTION = 0.5
"""The rest is for the driver, the interpreters, the temporaries of tasks and the page cache."""
DISK_FRACTION = 0.8
DISK_TO_MEMORY_RATIO = 20
DISKLESS_DISK_TO_MEMORY_RATIO = 0.5
"""Files in RAM count toward the memory limit of a batch job, of which memory_limit is MEMORY_FRACTION."""
MIN_LIMIT_BYTES = 1 << 20

_CGROUP_ROOT = Path("/sys/fs/cgroup")


@dataclass(frozen=True)
class NodeResources:
    executor_count: int
    memory_limit: int
    disk_limit: int


def parse_size(size: int | str, parameter: str) -> int:
    """Convert a byte count, or a string such as "4GiB" or "1.5 GB", to bytes."""
    if isinstance(size, str):
        byte_count = parse_byte_count(size, parameter)
    else:
        byte_count = index(int(size) if isinstance(size, float) else size)
    if byte_count < MIN_LIMIT_BYTES:
        raise ValueError(f"{parameter}={size!r} is less than the minimum of {MIN_LIMIT_BYTES} bytes")
    return byte_count


def check_count(count: int, parameter: str) -> int:
    if not hasattr(count, "__index__") or count < 1:
        raise ValueError(f"{parameter}={count!r} must be a positive integer")
    return index(count)


def divide_resources(
    node_count: int,
    data_directory: str | os.PathLike[str] | None,
    executor_count: int | None,
    memory_limit: int | str | None,
    disk_limit: int | str | None,
    is_batch_job: bool = False,
) -> NodeResources:
    """Validate the given limits, and replace each None with an equal share of this host."""
    if executor_count is None:
        executor_count = max(1, get_usable_core_count() // node_count)
    if memory_limit is None:
        memory_limit = int(get_usable_memory() * MEMORY_FRACTION) // node_count
    memory_bytes = parse_size(memory_limit, "memory_limit")
    if disk_limit is None:
        disk_share = int(_get_usable_disk(data_directory) * DISK_FRACTION) // node_count
        directory = Path(data_directory or get_temporary_root()).expanduser()
        is_diskless = is_batch_job and is_memory_backed(directory)
        ratio = DISKLESS_DISK_TO_MEMORY_RATIO if is_diskless else DISK_TO_MEMORY_RATIO
        disk_limit = max(MIN_LIMIT_BYTES, min(int(ratio * memory_bytes), disk_share))
    return NodeResources(
        check_count(executor_count, "executors_per_node"), memory_bytes, parse_size(disk_limit, "disk_limit")
    )


def get_usable_core_count() -> int:
    """Return the least of the CPU affinity mask's size, the control group's quota and Slurm's allocation."""
    quotas = [max(1, int(quota) // int(period)) for quota, period in _read_cgroup_limits("cpu.max")]
    if "SLURM_CPUS_ON_NODE" in os.environ:
        quotas.append(_get_slurm_core_count())
    return min([len(os.sched_getaffinity(0)), *quotas])


def _get_slurm_core_count() -> int:
    """Inside an allocation, `srun --exclusive` gives a step one core, although it is the host's only task."""
    environment = os.environ
    step_count = int(environment["SLURM_CPUS_ON_NODE"])
    is_only_task = environment.get("SLURM_STEP_NUM_TASKS", "") == environment.get("SLURM_STEP_NUM_NODES")
    if not is_only_task or "SLURM_CPUS_PER_TASK" in environment:
        return step_count
    # The format is "72(x2),36". A step does not know the index of its host in that list.
    job_counts = [
        int(item.partition("(")[0]) for item in environment.get("SLURM_JOB_CPUS_PER_NODE", "0").split(",")
    ]
    return max(step_count, min(job_counts))


def get_usable_memory() -> int:
    """Return the least of the size of RAM, the control group's limit and Slurm's allocation."""
    limits = _read_cgroup_limits("memory.max") + _read_cgroup_limits("memory.limit_in_bytes", "memory")
    slurm_mebibytes = int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or (
        int(os.environ.get("SLURM_MEM_PER_CPU", 0)) * get_usable_core_count()
    )
    total_bytes = psutil.virtual_memory().total
    return min([total_bytes, slurm_mebibytes << 20 or total_bytes, *(int(limit) for (limit,) in limits)])


def get_memory_domain(host: str) -> str:
    """Return a string that is equal exactly for nodes that can open each other's descriptors and files."""
    namespaces = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("pid", "mnt", "user")]
    return "/".join([read_boot_id(), *namespaces, str(os.geteuid()), str(os.getegid()), host])


def _get_usable_disk(data_directory: str | os.PathLike[str] | None) -> int:
    """Return the free space plus what an earlier run of the same nodes already occupies."""
    if data_directory is None:
        return shutil.disk_usage(get_temporary_root()).free
    data_directory = Path(data_directory).expanduser().absolute()
    if not data_directory.exists():
        return shutil.disk_usage(next(path for path in data_directory.parents if path.exists())).free
    statuses = map(Path.lstat, data_directory.glob("node-*/**/*"))
    used_bytes = sum({(item.st_dev, item.st_ino): item.st_blocks * 512 for item in statuses}.values())
    return shutil.disk_usage(data_directory).free + used_bytes


def _read_cgroup_limits(file_name: str, controller: str = "") -> list[list[str]]:
    """Return the fields of each finite limit of this process's control group and its ancestors.

    controller is empty for the unified hierarchy, and names a controller of a version 1 hierarchy.
    """
    limits = []
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers != controller:
            continue
        relative_path = Path(group.lstrip("/"))
        for directory in (relative_path, *relative_path.parents):
            path = _CGROUP_ROOT / controller / directory / file_name
            if path.exists() and (fields := path.read_text().split())[0] != "max":
                limits.append(fields)
    return limits
