"""Measures the coordinators alone: `python -m tests.faults.coordinator_measurements [NODES [SECONDS]]`.

The nodes are links without executors, spread over a few processes.
"""

import asyncio
import gc
import json
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from tests.faults.coordinator_processes import CoordinatorProcesses, LinkClient, process_context

NODES_PER_PROCESS = 50


def summarize_milliseconds(durations):
    values = np.percentile(durations, [50, 99, 100]) * 1000
    return dict(zip(["p50_ms", "p99_ms", "max_ms"], values.round(2).tolist(), strict=True))


def run_nodes(connection, node_ids):
    gc.freeze()

    async def serve():
        clients = [
            await LinkClient.start_node(connection, node_id, 8, tick_interval=0.25) for node_id in node_ids
        ]
        for client in clients:
            client.link.set_metrics({f"metric_{index}": index for index in range(12)})
        while True:
            await asyncio.sleep(0.5)
            for client in clients:
                client.view = None

    asyncio.run(serve())


def start_nodes(connection, node_ids):
    process = process_context.Process(target=run_nodes, args=(connection, node_ids), daemon=True)
    process.start()
    return process


async def time_call(awaitable):
    start_time = time.perf_counter()
    await awaitable
    return time.perf_counter() - start_time


def measure_sync(path):
    durations = []
    with open(path, "ab", buffering=0) as file:
        for _ in range(500):
            start_time = time.perf_counter()
            file.write(bytes(200))
            os.fdatasync(file.fileno())
            durations.append(time.perf_counter() - start_time)
    return summarize_milliseconds(durations)


async def measure_cluster(cluster, node_count, idle_seconds):
    results = {}
    node_ids = [f"node-{index}" for index in range(node_count)]
    for start in range(0, node_count, NODES_PER_PROCESS):
        start_nodes(cluster.connection, node_ids[start : start + NODES_PER_PROCESS])
    driver = LinkClient.start_driver(cluster.connection)
    results["formation_seconds"] = round(await time_call(driver.wait_for_view()), 2)
    await asyncio.sleep(2)
    before = await cluster.get_status()
    await asyncio.sleep(idle_seconds)
    after = await cluster.get_status()
    results["leader_core_fraction"] = round(
        (after.leader_cpu_seconds - before.leader_cpu_seconds) / idle_seconds, 4
    )
    results["commit"] = summarize_milliseconds(
        [await time_call(driver.commit_value(bytes(100))) for _ in range(1000)]
    )
    for name, stop_replica in (
        ("killed_leader", cluster.kill_replica),
        ("silent_leader", cluster.pause_replica),
    ):
        durations = []
        for _ in range(5):
            leader = (await cluster.wait_for_voters()).leader
            stop_replica(leader)
            durations.append(await time_call(driver.commit_value(b"")))
            await asyncio.sleep(2)
            cluster.kill_replica(leader)
            cluster.start_replica(leader)
        results[name] = summarize_milliseconds(durations)
    status = await cluster.wait_for_voters()
    results["epoch_after_failovers"], results["false_eviction_count"] = status.epoch, status.eviction_count
    durations = []
    for _ in range(5):
        process = start_nodes(cluster.connection, ["extra"])
        await driver.wait_for_view(lambda view: len(view.members) > node_count)
        await asyncio.sleep(2)
        process.kill()
        durations.append(await time_call(driver.wait_for_view(lambda view: len(view.members) <= node_count)))
    results["killed_node"] = summarize_milliseconds(durations)
    return results


def main(node_count=4, idle_seconds=10):
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory() as directory:
        results = {"node_count": node_count, "fdatasync": measure_sync(Path(directory, "probe"))}
        with CoordinatorProcesses(Path(directory), expected_node_count=node_count) as cluster:
            results |= asyncio.run(measure_cluster(cluster, node_count, idle_seconds))
    print(json.dumps(results))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
