"""A firewall that answers with resets makes a running node look like one whose process has ended."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reorder as ro
from benchmarks.harness.routed_network import open_routed_cluster
from tests.integration.network_namespaces import require_namespaces
from tests.support import wait_until

REJECT_RULES = (
    "add table inet firewall; add chain inet firewall input { type filter hook input priority 0; }; "
    "add rule inet firewall input iifname uplink meta l4proto tcp reject with tcp reset"
)
OLD_TASK_SECONDS = 2.5


def run_scenario(directory):
    path, marker = directory / "value", directory / "namespace"

    def write_value(value):
        if not marker.is_symlink():
            marker.symlink_to(os.readlink("/proc/self/ns/net"))
            time.sleep(OLD_TASK_SECONDS)
        path.write_text(value)

    with open_routed_cluster(3) as routed, ro.connect(routed.cluster.address), ThreadPoolExecutor(1) as pool:

        def reject_connections():
            wait_until(marker.is_symlink)
            namespaces = [f"/proc/{process.pid}/ns/net" for process in routed.node_processes]
            (namespace,) = [item for item in namespaces if os.readlink(item) == os.readlink(marker)]
            subprocess.run(["nsenter", f"--net={namespace}", "nft", REJECT_RULES], check=True)

        rejection = pool.submit(reject_connections)
        for value in ("old", "new"):
            ro.map(write_value, [value], side_effects=True)
        rejection.result()
        time.sleep(OLD_TASK_SECONDS + 1)


@pytest.mark.long
def test_old_task_does_not_overwrite_what_a_later_launch_wrote(tmp_path):
    require_namespaces()
    command = [sys.executable, "-m", "tests.faults.test_refusing_node", tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])
    assert (tmp_path / "value").read_text() == "new"


if __name__ == "__main__":
    run_scenario(Path(sys.argv[1]))
