"""The user's program. It takes one command per line of its input, and answers each with one line."""

import json
import sys

import numpy as np
import xarray as xr

import reorder as ro

CLUSTER_OPTIONS = {"nodes": 2, "memory_limit": "256MiB", "executors_per_node": 1}


def make_values(step):
    values = np.random.default_rng(step).random(40_000)
    values[0] = step
    return values


def publish_step(client, name, step):
    array = ro.asarray(make_values(step), chunks=10_000).persist()
    client.publish(name, xr.DataArray(array, dims="time", attrs={"step": step}) if step % 2 else array)


def read_step(client, name):
    """Return -1 for values that no publish has had."""
    values = np.asarray(client.get_published(name))
    return int(values[0]) if np.array_equal(values, make_values(int(values[0]))) else -1


def run_program(url, interval, address=None):
    cluster = (
        None
        if address
        else ro.LocalCluster(**CLUSTER_OPTIONS, checkpoint=url, checkpoint_interval=float(interval))
    )
    client = ro.connect(address or cluster)
    commands = {
        "read": lambda: {name: read_step(client, name) for name in client.get_published_names()},
        "publish": lambda name, step: publish_step(client, name, step),
        "unpublish": client.unpublish,
        "close_client": client.close,
        "close_cluster": lambda: cluster.close(),
    }
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        try:
            reply = {"result": commands[name](*arguments)}
        except ro.ClusterError as error:
            reply = {"error": str(error)}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    run_program(*sys.argv[1:])
