"""The clusters on which trials run. Each opener yields a cluster and the location of the Zarr store."""

import contextlib
import logging
import os
import signal
import sys
import threading
from unittest.mock import patch

import reorder as ro
from benchmarks.harness.faults import enter_private_network
from benchmarks.harness.routed_network import open_routed_cluster
from tests.audit.functions import PACKAGE_DIRECTORY_NAME

BUCKET_NAME = "audit"


@contextlib.contextmanager
def open_local_cluster(schedule, directory, has_hosts, seed):
    (directory / PACKAGE_DIRECTORY_NAME).mkdir()
    with (
        patch.object(sys, "path", [*sys.path, str(directory / PACKAGE_DIRECTORY_NAME)]),
        ro.LocalCluster(
            schedule.nodes,
            schedule.memory_limit,
            disk_limit="2GiB",
            executors_per_node=1 + seed % 2,
            hosts=min(3, schedule.nodes) if has_hosts or schedule.requires_hosts else None,
            preload=["tests.audit.planted_bugs"],
        ) as cluster,
    ):
        yield cluster, directory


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
