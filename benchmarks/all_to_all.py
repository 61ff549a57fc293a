"""The cost of the first exchange between all pairs of endpoints, with TLS, and that of a later one.

Each endpoint sends a request to every other in the same order, and waits for the replies. Endpoints share
processes, so the figure to read is the CPU time per endpoint: on one-core machines it is the wall time.

Usage: python benchmarks/all_to_all.py [--endpoints 100] [--processes 4] [--reply-kibibytes 0]
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import time

import psutil
from msgspec import Struct

from reorder.transport import dialing
from reorder.transport.credentials import Credentials
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import run_server


class Request(Struct, tag=True, array_like=True):
    pass


class Reply(Struct, tag=True, array_like=True):
    data: memoryview


async def exchange_messages(credentials, options, addresses, barrier):
    reply, replies = Reply(memoryview(os.urandom(options.reply_kibibytes << 10))), asyncio.Queue()

    def create_endpoint():
        def handle_message(peer, message):
            if type(message) is Request:
                endpoint.send(peer, reply)
            else:
                replies.put_nowait(None)

        endpoint = Endpoint(credentials, Request | Reply, handle_message, replies.put_nowait, force_tls=True)
        return endpoint

    endpoints = [create_endpoint() for _ in range(options.endpoints // options.processes)]
    dialing.SLOT_SECONDS *= len(endpoints)  # Each endpoint has only that fraction of a core.
    addresses.extend([await endpoint.listen("127.0.0.1", 0, "127.0.0.1") for endpoint in endpoints])
    await asyncio.to_thread(barrier.wait)
    peers, result = list(addresses), {}
    link_count = len(endpoints) * (len(peers) - 1)
    descriptor_count = psutil.Process().num_fds()
    for name in ("first", "later"):
        start_cpu_time = time.process_time()
        for endpoint in endpoints:
            for peer in peers:
                if peer != endpoint.name:
                    endpoint.send(peer, Request())
        for _ in range(link_count):
            if failed_peer := await replies.get():
                raise ConnectionError(f"link to peer={failed_peer} failed")
        await asyncio.to_thread(barrier.wait)
        result[f"{name}_cpu_ms_per_peer"] = (time.process_time() - start_cpu_time) / link_count * 1e3
    result["connections_per_peer"] = (psutil.Process().num_fds() - descriptor_count) / link_count
    await asyncio.to_thread(barrier.wait)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", type=int, default=100)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--reply-kibibytes", type=int, default=0)
    options = parser.parse_args()
    context = multiprocessing.get_context("fork")
    with context.Manager() as manager:
        arguments = (Credentials.generate(), options, manager.list(), context.Barrier(options.processes))
        results = context.SimpleQueue()
        for _ in range(options.processes):
            context.Process(
                target=lambda: results.put(run_server(exchange_messages(*arguments))), daemon=True
            ).start()
        rows = [results.get() for _ in range(options.processes)]
    print(json.dumps({name: round(sum(row[name] for row in rows) / len(rows), 3) for name in rows[0]}))


if __name__ == "__main__":
    main()
