"""The clusters on which trials run. Each opener yields a cluster and the location of the Zarr store."""

import contextlib
import functools
import logging
import os
import random
import signal
import sys
import threading
import time
from unittest.mock import patch

import reorder as ro
from benchmarks.harness.faults import enter_private_network
from benchmarks.harness.routed_network import open_routed_cluster
from reorder.deploy import local_servers
from tests.audit.functions import PACKAGE_DIRECTORY_NAME

BUCKET_NAME = "audit"
AUTOMATIC_CHECKPOINT_NAME = "automatic-checkpoints"


def start_cluster(schedule, directory, has_hosts, seed, node_count, **options):
    options["hosts"] = min(3, node_count) if has_hosts or schedule.requires_hosts else None
    if schedule.has_automatic_checkpoints:
        options = {"checkpoint": directory / AUTOMATIC_CHECKPOINT_NAME, "checkpoint_interval": 1, **options}
    return ro.LocalCluster(
        node_count,
        schedule.memory_limit,
        disk_limit="2GiB",
        executors_per_node=1 + seed % 2,
        preload=["tests.audit.planted_bugs"],
        **options | schedule.cluster_options,
    )


@contextlib.contextmanager
def open_local_cluster(schedule, directory, has_hosts, seed):
    (directory / PACKAGE_DIRECTORY_NAME).mkdir()
    with (
        patch.object(sys, "path", [*sys.path, str(directory / PACKAGE_DIRECTORY_NAME)]),
        start_cluster(schedule, directory, has_hosts, seed, schedule.nodes) as cluster,
    ):
        yield cluster, directory


class AllocationSequence:
    """One LocalCluster after another. Their nodes report a batch job, and share only a checkpoint URL."""

    def __init__(self, schedule, directory, has_hosts, seed):
        self.start_cluster = functools.partial(start_cluster, schedule, directory, has_hosts, seed)
        self.random, self.job_number, self.endings = random.Random(seed), seed, schedule.allocation_endings
        self.start_allocation(schedule.nodes)

    def __getattr__(self, name):
        return getattr(self.cluster, name)

    def start_allocation(self, node_count):
        """Unless it is to crash, its interval is so long that only its end causes a checkpoint."""
        self.job_number += 1
        self.ending = self.endings[self.job_number % len(self.endings)]
        self.end_time = time.time() + self.random.uniform(18, 22) if self.ending == "wall_time" else None
        make_config = functools.partial(
            local_servers.NodeConfig, job_id=str(self.job_number), job_end_time=self.end_time
        )
        with patch.object(local_servers, "NodeConfig", make_config):
            self.cluster = self.start_cluster(
                node_count, checkpoint_interval=0.5 if self.ending == "crash" else 600
            )


@contextlib.contextmanager
def open_allocations(schedule, directory, has_hosts, seed):
    allocations = AllocationSequence(schedule, directory, has_hosts, seed)
    try:
        yield allocations, directory
    finally:
        allocations.cluster.close()


@contextlib.contextmanager
def open_object_store_cluster(*arguments):
    """Stores go to an S3 server in this process, which enters a private network namespace for good."""
    import s3fs
    from moto.moto_server.werkzeug_app import create_backend_app
    from werkzeug.serving import make_server

    enter_private_network()
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = make_server("127.0.0.1", 0, create_backend_app("s3"), threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummy",
        AWS_EC2_METADATA_DISABLED="true",
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}",
    )
    s3fs.S3FileSystem().makedirs(BUCKET_NAME)
    with open_local_cluster(*arguments) as (cluster, _):
        yield cluster, f"s3://{BUCKET_NAME}"


class BreakableCluster:
    """The part of LocalCluster that link faults need, for nodes that each have a network namespace."""

    def __init__(self, routed):
        self.routed = routed
        self.node_count = len(routed.node_processes)
        self.node_directories = [
            routed.get_node_directory(index) / "node-0" for index in range(self.node_count)
        ]

    def __getattr__(self, name):
        return getattr(self.routed.cluster, name)

    def pause_node(self, index):
        self.routed.signal_node(index, signal.SIGSTOP)

    def resume_node(self, index):
        self.routed.signal_node(index, signal.SIGCONT)


@contextlib.contextmanager
def open_breakable_cluster(schedule, directory, has_hosts, seed):
    """This process enters a private network namespace for good. Every node has its own host label."""
    with open_routed_cluster(schedule.nodes, f"{schedule.memory_limit}B") as routed:
        yield BreakableCluster(routed), directory
