"""After kills at random points, a restart must return one whole commit from the last successful sync on."""

import os
import random
import subprocess
import sys
import time
import zlib
from contextlib import suppress

import numpy as np
import pytest

import reorder as ro

LENGTHS = {"rebound": 1 << 18, "patched": (1 << 18) + 1, "published": (1 << 18) + 2}
CLIENT_PROGRAM = """
import sys
import numpy as np
import reorder as ro

client = ro.connect(sys.argv[1], progress_bar=False, commit_interval=float(sys.argv[2]), data_loss_timeout=2)
upload = lambda length: ro.asarray(np.arange(length), chunks=1 << 15)
for line in sys.stdin:
    try:
        exec(line)
    except ro.ClusterMemoryError as error:
        if "nothing was rolled back" not in str(error):
            raise
        print("stale", flush=True)
    else:
        print("returned", flush=True)
"""


def generate_statements(generator, count):
    yield "rebound, patched = upload({rebound}), upload({patched})".format(**LENGTHS)
    yield "client.publish('published', upload({published}))".format(**LENGTHS)
    yield "client.sync(durable=True)"
    for index in range(1, count):
        start = generator.randrange(1 << 18)
        yield generator.choice(
            [
                *[f"rebound = rebound + {index}", f"patched[{start}:{start + 50_000}] = {index}"] * 3,
                *["client.sync()"] * 3,
                f"client.publish('published', upload({LENGTHS['published']}) + {index})",
                "int(rebound.sum())",
                "large = upload(3 << 20)",  # It exceeds disk_limit.
                "large = None",
            ]
        )


class ModelClient:
    def __init__(self, namespace):
        self.namespace = namespace

    def publish(self, name, values):
        self.namespace[name] = values

    def sync(self, durable=False):
        pass


def compute_states(statements):
    """Return the checksums of the three arrays after each statement."""
    namespace, states = {"upload": np.arange}, []
    namespace["client"] = ModelClient(namespace)
    for statement in statements:
        exec(statement, namespace)
        states.append({name: zlib.crc32(namespace[name]) for name in LENGTHS if name in namespace})
    return states


def recover_checksums(client):
    """Return the checksums of the snapshot by name, and free all arrays."""
    arrays = client.recover_arrays()
    arrays |= {name: client.get_published(name) for name in client.get_published_names()}
    checksums = {}
    for name, length in LENGTHS.items():
        labels = [label for label, array in arrays.items() if array.size == length]
        checksums[name] = set()
        # A current value replaces one of the snapshot only if that has no earlier value.
        for label in [label for label in labels if label.endswith("(snapshot)")] or labels:
            with suppress(ro.DataLostError):
                checksums[name].add(zlib.crc32(arrays[label].compute()))
    for name in client.get_published_names():
        client.unpublish(name)
    return checksums


def inject_fault(cluster, generator):
    kind = generator.choice(["none", "node", "coordinator", "cluster"])
    if kind == "node":
        cluster.restart_node(generator.randrange(cluster.node_count))
    elif kind == "coordinator":
        cluster.restart_coordinator(generator.randrange(3))
    elif kind == "cluster":
        cluster.restart()
    return kind


@pytest.mark.long
@pytest.mark.parametrize("seed", range(int(os.environ.get("REORDER_SNAPSHOT_SEED_COUNT", "2"))))
def test_restart_returns_one_commit_from_the_last_successful_sync_on(tmp_path, seed):
    generator = random.Random(seed)
    statements = list(generate_statements(generator, 400))
    states = compute_states(statements)
    options = {"executors_per_node": 1, "disk_limit": "14MiB", "data_directory": tmp_path}
    with ro.LocalCluster(3, "256MiB", **options) as cluster:
        command = [sys.executable, "-c", CLIENT_PROGRAM, cluster.address, generator.choice(["0.01", "0.5"])]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            try:
                process.stdin.write("\n".join(statements) + "\n")
                process.stdin.flush()
                replies = [process.stdout.readline() for _ in range(generator.randrange(3, 60))]
                fault_kind = inject_fault(cluster, generator)
                time.sleep(generator.random())
            finally:
                process.kill()
            replies += process.stdout.readlines()
        replies = [reply.strip() for reply in replies if reply]
        first_index = max(
            index
            for index, reply in enumerate(replies)
            if reply == "returned" and statements[index].startswith("client.")
        )
        cluster.restart()
        with ro.connect(cluster.address, data_loss_timeout=2) as client:
            checksums = recover_checksums(client)
            client.sync()
            assert client.get_stats()["bytes_stored"] == 0
    print(f"{fault_kind=} {first_index=} reply_count={len(replies)} stale_count={replies.count('stale')}")
    assert first_index >= 2
    assert any(
        all(checksum in checksums[name] for name, checksum in state.items())
        for state in states[first_index : len(replies) + 1]
    )
