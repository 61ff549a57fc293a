"""A cut or a view that takes longer to send than the timeouts of the client's link."""

import shutil
import subprocess
import sys

import pytest

from tests.integration.network_namespaces import ADDRESSES, namespace_pair  # noqa: F401

SERVER_SOURCE = f"""
import sys, reorder as ro
options = dict(executors_per_node=1, driver_timeout=2, advertised_host={ADDRESSES[0]!r})
with ro.LocalCluster(1, "256MiB", **options) as cluster:
    print(cluster.address, flush=True)
    sys.stdin.read()
"""
CLIENT_SOURCE = """
import sys, numpy as np, xarray as xr, reorder as ro
expected = np.random.default_rng(0).random(1_000_000)
with ro.connect(sys.argv[1]) as client:
    client.publish("grid", xr.Dataset(coords={"latitude": ("x", expected)}))
with ro.connect(sys.argv[1], recovery_timeout=6) as client:
    assert np.array_equal(client.get_published("grid").latitude, expected)
"""


@pytest.mark.long
@pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")
def test_large_descriptions_pass_a_slow_link(namespace_pair):  # noqa: F811
    for namespace in namespace_pair:
        command = "tc qdisc add dev veth root tbf rate 8mbit burst 64kb latency 100ms"
        subprocess.run([*namespace.prefix, *command.split()], check=True)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    server = namespace_pair[0].start_process([sys.executable, "-c", SERVER_SOURCE], **pipes)
    address = server.stdout.readline().strip()
    assert namespace_pair[1].start_process([sys.executable, "-c", CLIENT_SOURCE, address]).wait(120) == 0
