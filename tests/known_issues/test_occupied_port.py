"""The replicated record stores the coordinators' addresses, so a local cluster resumes only on its ports."""

import socket

import pytest

import reorder as ro
from reorder.transport.address import parse_address

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=ro.ClusterError, reason="a restart does not move a coordinator")
def test_local_cluster_resumes_while_another_process_listens_on_its_port(tmp_path):
    with ro.LocalCluster(1, "128MiB", executors_per_node=1, data_directory=tmp_path) as cluster:
        address = parse_address(cluster.connection.coordinators[0])
    with (
        socket.create_server(address),
        ro.LocalCluster(1, "128MiB", executors_per_node=1, data_directory=tmp_path) as cluster,
    ):
        assert len(cluster.get_status().members) == 1
