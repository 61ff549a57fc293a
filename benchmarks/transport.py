"""Message rate, round trip and memory per connection of the transport, between two processes.

Usage: python benchmarks/transport.py
"""

import asyncio
import json
import multiprocessing
import time

import psutil
from msgspec import Struct

from reorder.transport.credentials import Credentials
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import run_server


class Control(Struct, tag=True, array_like=True):
    number: int
    needs_reply: bool


def raise_link_failure(peer):
    raise ConnectionError(f"link to peer={peer} failed")


async def serve_replies(credentials, force_tls, pipe):
    def handle_message(peer, message):
        if message.needs_reply:
            endpoint.send(peer, message)

    endpoint = Endpoint(credentials, Control, handle_message, lambda peer: None, force_tls=force_tls)
    pipe.send(await endpoint.listen("127.0.0.1", 0, "127.0.0.1"))
    await asyncio.Event().wait()


async def measure_transport(credentials, force_tls, address, server):
    replies = asyncio.Queue()

    def create_endpoint(name):
        return Endpoint(
            credentials,
            Control,
            lambda peer, message: replies.put_nowait(message),
            raise_link_failure,
            name,
            force_tls=force_tls,
        )

    async def wait_for_reply(endpoint):
        endpoint.send(address, Control(0, True))
        await replies.get()

    endpoint = create_endpoint("client")
    await wait_for_reply(endpoint)
    result = {}

    start = time.perf_counter()
    for _ in range(5000):
        await wait_for_reply(endpoint)
    result["round_trip_us"] = (time.perf_counter() - start) / 5000 * 1e6

    start = time.perf_counter()
    for _ in range(5000):
        for number in range(100):
            endpoint.send(address, Control(number, False))
        await asyncio.sleep(0)
    await wait_for_reply(endpoint)
    result["messages_per_second"] = 500_000 / (time.perf_counter() - start)

    resident_bytes = server.memory_info().rss
    endpoints = [create_endpoint(f"client-{index}") for index in range(500)]
    start = time.perf_counter()
    for other in endpoints:
        await wait_for_reply(other)
    result["handshake_us"] = (time.perf_counter() - start) / 500 * 1e6
    result["kib_per_connection"] = (server.memory_info().rss - resident_bytes) / 500 / 1024
    for other in (endpoint, *endpoints):
        other.close()
    return {name: round(value, 1) for name, value in result.items()}


def run_case(force_tls):
    credentials = Credentials.generate()
    receiver, sender = multiprocessing.Pipe(duplex=False)
    server = multiprocessing.get_context("fork").Process(
        target=lambda: run_server(serve_replies(credentials, force_tls, sender)), daemon=True
    )
    server.start()
    try:
        return run_server(
            measure_transport(credentials, force_tls, receiver.recv(), psutil.Process(server.pid))
        )
    finally:
        server.kill()


if __name__ == "__main__":
    print(json.dumps({"plaintext": run_case(False), "tls": run_case(True)}))
