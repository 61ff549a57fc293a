"""An all-to-all exchange of the main job's data between hosts with rate-limited links. Needs root.

Each host is a process in a private network namespace, behind a bridge. It reports the rate of array bytes,
the round trip of control messages meanwhile, and its own count of sent bytes against the kernel's.

Usage: python benchmarks/slow_links.py [--hosts 4] [--megabytes-per-second 100] [--mebibytes 256]
"""

import argparse
import asyncio
import ctypes
import json
import multiprocessing
import os
import subprocess
import time

import numpy as np
import psutil
from msgspec import Struct

from reorder.demo.generator import GeneratedArchive
from reorder.transport.credentials import Credentials
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import run_server

CLONE_NEWNET = 0x40000000
PORT = 7000


class Probe(Struct, tag=True, array_like=True):
    time: float
    is_reply: bool


class Data(Struct, tag=True, array_like=True):
    data: memoryview


def enter_new_network_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise PermissionError("creating a network namespace requires root")


def run_command(command):
    subprocess.run(command.split(), check=True)


def get_host(index):
    return f"10.202.0.{index + 1}"


def make_fragments(is_random):
    """Return pieces of 1 MiB of anomalies, in blocks of whole time series."""
    if is_random:
        return [memoryview(os.urandom(1 << 20))]
    archive = GeneratedArchive((240, 1441, 2880))
    fragments = []
    for index in range(16):
        row, column = 90 * index, 360 * (3 * index % 8)
        values = archive[:, row : row + 24, column : column + 360].reshape(20, 12, -1)
        fragments.append(memoryview((values - values.mean(0)).tobytes()[: 1 << 20]))
    return fragments


async def exchange_data(index, credentials, fragments, options, barrier):
    peers = [f"{get_host(other)}:{PORT}" for other in range(options.hosts) if other != index]
    fragment_count = options.mebibytes // len(peers)
    round_trips, sent_bytes, received_count = [], [], 0

    def handle_message(peer, message):
        nonlocal received_count
        if type(message) is Data:
            received_count += 1
        elif message.is_reply:
            round_trips.append(time.perf_counter() - message.time)
        else:
            endpoint.send(peer, Probe(message.time, True))

    endpoint = Endpoint(
        credentials,
        Probe | Data,
        handle_message,
        lambda peer: None,
        on_bytes_sent=lambda _, count: sent_bytes.append(count),
    )
    await endpoint.listen(get_host(index), PORT, get_host(index))
    await asyncio.to_thread(barrier.wait)
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    for peer in peers:
        messages = (Data(fragments[number % len(fragments)]) for number in range(fragment_count))
        endpoint.send_bulk(peer, messages, lambda: None)
    while received_count < fragment_count * len(peers):
        await asyncio.sleep(0.01)
        endpoint.send(peers[len(round_trips) % len(peers)], Probe(time.perf_counter(), False))
    seconds = time.perf_counter() - start_time
    await asyncio.to_thread(barrier.wait)
    array_bytes, kernel_bytes = received_count << 20, psutil.net_io_counters(pernic=True)["veth"].bytes_sent
    return {
        "megabytes_per_second": array_bytes / seconds / 1e6,
        "cpu_seconds_per_gigabyte": (time.process_time() - start_cpu_time) / array_bytes * 1e9,
        "round_trip_p50_ms": np.median(round_trips) * 1e3,
        "kernel_bytes_per_array_byte": kernel_bytes / array_bytes,
        "counted_bytes_per_kernel_byte": sum(sent_bytes) / kernel_bytes,
    }


def run_host(index, credentials, fragments, options, barrier, results):
    enter_new_network_namespace()
    run_command(
        f"ip link add name veth mtu 60000 type veth peer name host{index} mtu 60000 netns {os.getppid()}"
    )
    run_command(f"ip address add {get_host(index)}/24 dev veth")
    run_command("ip link set veth up")
    run_command(f"nsenter --net=/proc/{os.getppid()}/ns/net ip link set host{index} master bridge0 up")
    if rate := options.megabytes_per_second:
        run_command(f"tc qdisc add dev veth root tbf rate {rate}mbps burst 512kb latency 200ms")
    results.put(run_server(exchange_data(index, credentials, fragments, options, barrier)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--megabytes-per-second", type=int, default=100, help="per host; 0 is unlimited")
    parser.add_argument("--mebibytes", type=int, default=256, help="sent by each host")
    parser.add_argument("--random", action="store_true", help="send incompressible bytes")
    options = parser.parse_args()
    enter_new_network_namespace()
    run_command("ip link add name bridge0 up type bridge")
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    arguments = (
        Credentials.generate(),
        make_fragments(options.random),
        options,
        context.Barrier(options.hosts),
    )
    for index in range(options.hosts):
        context.Process(target=run_host, args=(index, *arguments, results), daemon=True).start()
    rows = [results.get() for _ in range(options.hosts)]
    print(json.dumps({name: round(float(np.median([row[name] for row in rows])), 3) for name in rows[0]}))


if __name__ == "__main__":
    main()
