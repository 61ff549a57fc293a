"""Delivery, flow control and link failures of Endpoint, over loopback sockets."""

import asyncio
import ctypes
import functools
import itertools
import os
import random
import socket
import struct
import subprocess
import sys
from contextlib import asynccontextmanager, suppress

import msgspec
import pytest
import uvloop
from msgspec import Struct
from msgspec.structs import replace

from reorder.transport import connection, dialing, framing
from reorder.transport import endpoint as endpoint_module
from reorder.transport.address import parse_address
from reorder.transport.credentials import Credentials
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import CRASH_EXIT_CODE
from reorder.transport.timeouts import DEFAULT_TIMEOUTS, MANY_LINKS_COUNT

CREDENTIALS = Credentials.generate()
FRAGMENT = os.urandom(1 << 20)


class Control(Struct, tag=True, array_like=True):
    number: int


class Data(Struct, tag=True, array_like=True):
    number: int
    data: memoryview


class Text(Struct, tag=True, array_like=True):
    lines: dict[str, list[str]]
    data: bytes


class Recorder:
    def __init__(self, name=None, credentials=CREDENTIALS, force_tls=False):
        self.messages = []
        self.failures = []
        self.byte_counts = []
        self.endpoint = Endpoint(
            credentials,
            Control | Data | Text,
            self.record_message,
            self.failures.append,
            name,
            force_tls=force_tls,
            on_bytes_sent=lambda peer, byte_count: self.byte_counts.append(byte_count),
        )

    def record_message(self, peer, message):
        if isinstance(message, Data):
            message = (message.number, bytes(message.data))
        self.messages.append((peer, message))

    async def listen(self, port=0):
        return await self.endpoint.listen("127.0.0.1", port, "127.0.0.1")


async def wait_until(predicate):
    async with asyncio.timeout(30):
        while not predicate():
            await asyncio.sleep(0.002)


def run_on_uvloop(test):
    @functools.wraps(test)
    def run_test(**arguments):
        errors = []

        async def run_main():
            asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
            await test(**arguments)

        uvloop.run(run_main())
        assert errors == []

    return run_test


@asynccontextmanager
async def open_pair(force_tls=False, client_name=None):
    server, client = Recorder(force_tls=force_tls), Recorder(client_name, force_tls=force_tls)
    await server.listen()
    if client_name is None:
        await client.listen()
    try:
        yield server, client
    finally:
        server.endpoint.close()
        client.endpoint.close()


with_and_without_tls = pytest.mark.parametrize("force_tls", [False, True])


@with_and_without_tls
@run_on_uvloop
async def test_order_is_kept_when_both_ends_dial_at_once(force_tls):
    async with open_pair(force_tls) as (first, second):
        for number in range(3000):
            first.endpoint.send(second.endpoint.name, Control(number))
            second.endpoint.send(first.endpoint.name, Control(number))
            if number % 7 == 0:
                await asyncio.sleep(0)
        await wait_until(lambda: len(first.messages) == len(second.messages) == 3000)
        assert first.messages == [(second.endpoint.name, Control(number)) for number in range(3000)]
        assert second.messages == [(first.endpoint.name, Control(number)) for number in range(3000)]
        assert first.failures == second.failures == []


@run_on_uvloop
async def test_message_is_encoded_when_send_is_called():
    async with open_pair() as (server, client):
        buffer = bytearray(b"before")
        client.endpoint.send(server.endpoint.name, Data(0, memoryview(buffer)))
        buffer[:] = b"after!"
        with pytest.raises(TypeError):
            client.endpoint.send(server.endpoint.name, Control(object()))
        client.endpoint.send(server.endpoint.name, Control(1))
        await wait_until(lambda: len(server.messages) == 2)
        assert [message for _, message in server.messages] == [(0, b"before"), Control(1)]


@run_on_uvloop
async def test_message_larger_than_a_frame_arrives_in_order():
    data = FRAGMENT * (2 * framing.MAX_FRAME_BYTES // len(FRAGMENT))
    async with open_pair() as (server, client):
        for message in (Control(0), Data(1, memoryview(data)), Control(2)):
            client.endpoint.send(server.endpoint.name, message)
        await wait_until(lambda: len(server.messages) == 3)
        assert [message for _, message in server.messages] == [Control(0), (1, data), Control(2)]


@run_on_uvloop
async def test_lone_surrogates_are_escaped():
    async with open_pair() as (server, client):
        client.endpoint.send(server.endpoint.name, Text({"caf\udce9": ["\ud800", "café"]}, b"\xff"))
        await wait_until(lambda: server.messages)
        assert server.messages[0][1] == Text({r"caf\udce9": [r"\ud800", "café"]}, b"\xff")


def reset_connection(open_connection):
    """Connecting a TCP socket to AF_UNSPEC resets it at both ends."""
    descriptor = open_connection._transport.get_extra_info("socket").fileno()
    assert ctypes.CDLL(None).connect(descriptor, bytes(16), 16) == 0


@with_and_without_tls
@pytest.mark.parametrize("client_name", [None, "driver"])
@run_on_uvloop
async def test_reset_connections_lose_and_repeat_nothing(force_tls, client_name):
    generator = random.Random(0)
    fragments = [FRAGMENT[:200_000], bytes(300_000), b"small"]
    async with open_pair(force_tls, client_name) as (server, client):
        directions = [(client, server), (server, client)]
        client.endpoint.send(server.endpoint.name, Control(-1))
        await wait_until(lambda: server.messages)
        server.messages.clear()
        for number in range(12):
            for sender, receiver in directions:
                sender.endpoint.send(receiver.endpoint.name, Control(number))
                for fragment in fragments:
                    sender.endpoint.send(receiver.endpoint.name, Data(number, memoryview(fragment)))
            for _ in range(generator.randrange(4)):
                await asyncio.sleep(0)
            sender, receiver = generator.choice(directions)
            broken_connection = sender.endpoint._links[receiver.endpoint.name].sender
            reset_connection(broken_connection)
            await wait_until(lambda broken=broken_connection: broken._transport is None)
            count = 4 * (number + 1)
            await wait_until(
                lambda count=count: len(server.messages) == len(client.messages) == count or client.failures
            )
            assert client.failures == server.failures == []
            await wait_until(lambda: all(map(is_connected, (server, client))))
        for recorder in (server, client):
            messages = [message for _, message in recorder.messages]
            assert [message for message in messages if type(message) is Control] == list(
                map(Control, range(12))
            )
            assert [message for message in messages if type(message) is tuple] == list(
                itertools.product(range(12), fragments)
            )
            assert recorder.failures == []


def is_connected(recorder):
    return all(link.connections.get(link.sender) for link in recorder.endpoint._links.values())


@pytest.mark.parametrize("client_name", [None, "driver"])
@run_on_uvloop
async def test_link_fails_if_the_peer_has_dropped_it_during_a_reset(client_name, monkeypatch):
    monkeypatch.setattr(endpoint_module, "DEFAULT_TIMEOUTS", replace(DEFAULT_TIMEOUTS, resume_seconds=0.2))
    async with open_pair(client_name=client_name) as (server, client):
        client.endpoint.send(server.endpoint.name, Control(0))
        await wait_until(lambda: server.messages and is_connected(client))
        server.endpoint.send(client.endpoint.name, Control(1))
        reset_connection(client.endpoint._links[server.endpoint.name].sender)
        client.endpoint.disconnect(server.endpoint.name)
        await wait_until(lambda: server.failures)
        assert client.messages == client.failures == []


@run_on_uvloop
async def test_silent_peers_fill_the_dial_slots_only_for_a_while(monkeypatch):
    monkeypatch.setattr(dialing, "MAX_CONCURRENT_DIALS", 2)
    monkeypatch.setattr(dialing, "SLOT_SECONDS", 0.05)
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        async with open_pair() as (server, client):
            for listener in (first, second):
                client.endpoint.send(f"127.0.0.1:{listener.getsockname()[1]}", Control(0))
            await asyncio.sleep(0)
            client.endpoint.send(server.endpoint.name, Control(1))
            await wait_until(lambda: server.messages)
            assert client.failures == []


@run_on_uvloop
async def test_waiting_dial_is_cancelled_when_the_peer_dials_first(monkeypatch):
    monkeypatch.setattr(dialing, "MAX_CONCURRENT_DIALS", 1)
    monkeypatch.setattr(dialing, "SLOT_SECONDS", 600)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent_peer = f"127.0.0.1:{listener.getsockname()[1]}"
        async with open_pair() as (first, second):
            first.endpoint.send(silent_peer, Control(0))
            await asyncio.sleep(0)
            first.endpoint.send(second.endpoint.name, Control(1))
            await asyncio.sleep(0.05)
            assert second.messages == []
            second.endpoint.send(first.endpoint.name, Control(2))
            await wait_until(lambda: first.messages and second.messages)
            first.endpoint.disconnect(silent_peer)
            await asyncio.sleep(0.05)
            assert len(first.endpoint._link_by_connection) == 1


@run_on_uvloop
async def test_dial_slot_is_released_by_success_and_by_failure(monkeypatch):
    monkeypatch.setattr(dialing, "MAX_CONCURRENT_DIALS", 1)
    monkeypatch.setattr(dialing, "SLOT_SECONDS", 600)
    client, *servers = (Recorder() for _ in range(7))
    addresses = [await recorder.listen() for recorder in (client, *servers)][1:]
    for server in servers[:3]:
        server.endpoint.close()
    for address in addresses:
        client.endpoint.send(address, Control(0))
    await wait_until(lambda: len(client.failures) == 3 and all(server.messages for server in servers[3:]))
    for recorder in (client, *servers):
        recorder.endpoint.close()


@run_on_uvloop
async def test_idle_connections_of_a_large_cluster_are_not_probed():
    async with open_pair(force_tls=True) as (server, client):
        client.endpoint.expect_peers(MANY_LINKS_COUNT)
        client.endpoint.send(server.endpoint.name, Control(0))
        await wait_until(lambda: server.messages)

        def list_keepalive_options():
            return [
                item._transport.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
                for recorder in (client, server)
                for item in recorder.endpoint._link_by_connection
            ]

        assert list_keepalive_options() == [0, 1]
        server.endpoint.expect_peers(MANY_LINKS_COUNT)
        assert list_keepalive_options() == [0, 0]


@run_on_uvloop
async def test_endpoint_sends_to_itself():
    async with open_pair() as (server, _):
        server.endpoint.send(server.endpoint.name, Control(5))
        await wait_until(lambda: server.messages)
        assert server.messages == [(server.endpoint.name, Control(5))]


@with_and_without_tls
@run_on_uvloop
async def test_failure_is_reported_once_and_the_next_send_dials_again(force_tls):
    async with open_pair(force_tls, "driver") as (server, client):
        address = server.endpoint.name
        client.endpoint.send(address, Control(0))
        await wait_until(lambda: server.messages)
        server.endpoint.close()
        await wait_until(lambda: client.failures)

        client.endpoint.send(address, Control(1))
        assert client.failures == [address]
        await wait_until(lambda: len(client.failures) > 1)
        assert client.failures == [address] * 2

        replacement = Recorder(force_tls=force_tls)
        await replacement.listen(parse_address(address)[1])
        client.endpoint.send(address, Control(3))
        await wait_until(lambda: replacement.messages)
        assert replacement.messages == [("driver", Control(3))]
        assert (client.failures, server.failures) == ([address] * 2, [])
        replacement.endpoint.close()


@run_on_uvloop
async def test_send_to_an_unconnected_dial_only_peer_fails():
    async with open_pair() as (server, _):
        server.endpoint.send("driver", Control(0))
        assert server.failures == []
        await wait_until(lambda: server.failures)
        assert server.failures == ["driver"]


@run_on_uvloop
async def test_disconnect_is_silent_and_does_not_affect_the_next_link():
    async with open_pair() as (server, client):
        address = server.endpoint.name
        for number in range(20):
            client.endpoint.send(address, Control(number))
            await wait_until(lambda number=number: len(server.messages) > number)
            client.endpoint.send(address, Control(-1))
            client.endpoint.disconnect(address)
        await wait_until(lambda: len(server.failures) == 20)
        assert [message.number for _, message in server.messages] == list(range(20))
        assert client.failures == []


@run_on_uvloop
async def test_new_process_under_the_same_name_fails_the_old_link():
    async with open_pair(client_name="driver") as (server, client):
        client.endpoint.send(server.endpoint.name, Control(0))
        await wait_until(lambda: server.messages)
        successor = Recorder("driver")
        successor.endpoint.send(server.endpoint.name, Control(1))
        await wait_until(lambda: len(server.messages) == 2)
        assert server.failures == ["driver"]
        server.endpoint.send("driver", Control(2))
        await wait_until(lambda: successor.messages and client.failures)
        assert client.messages == successor.failures == []
        successor.endpoint.close()


@pytest.mark.parametrize("seed", range(5))
@run_on_uvloop
async def test_no_message_is_reordered_or_lost_without_a_failure(seed):
    generator = random.Random(seed)
    async with open_pair() as pair:
        events = ([], [])
        for recorder, log in zip(pair, events, strict=True):
            recorder.endpoint._on_message = lambda peer, message, log=log: log.append(message.number)
        counters = [0, 0]
        # Each end starts a new series of numbers whenever it knows that its link has ended.
        for index, recorder in enumerate(pair):

            def start_series(peer, index=index):
                counters[index] += 10_000 - counters[index] % 10_000

            recorder.endpoint._on_link_failure = start_series
        for _ in range(4000):
            index = generator.randrange(2)
            endpoint, peer = pair[index].endpoint, pair[1 - index].endpoint.name
            if generator.random() < 0.01:
                endpoint.disconnect(peer)
                endpoint._on_link_failure(peer)
            else:
                endpoint.send(peer, Control(counters[index]))
                counters[index] += 1
            if generator.random() < 0.5:
                await asyncio.sleep(0)
        await wait_until(
            lambda: all(
                counters[index] % 10_000 == 0 or events[1 - index][-1:] == [counters[index] - 1]
                for index in range(2)
            )
        )
        for log in events:
            assert len(log) > 100
            for previous, number in itertools.pairwise(log):
                assert number == previous + 1 or (number > previous and number % 10_000 == 0)


@run_on_uvloop
async def test_close_writes_queued_messages():
    async with open_pair(client_name="driver") as (server, client):
        client.endpoint.send(server.endpoint.name, Control(0))
        await wait_until(lambda: server.messages)
        server.endpoint.send("driver", Control(1))
        server.endpoint.close()
        await wait_until(lambda: client.failures)
        assert client.messages == [(server.endpoint.name, Control(1))]


def test_exception_in_on_message_terminates_a_server():
    script = """
import asyncio, msgspec
from reorder.transport.credentials import Credentials
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import run_server

class Ping(msgspec.Struct, tag=True, array_like=True): ...

def handle_message(peer, message):
    raise ConnectionResetError("raised by the handler")

async def main():
    endpoint = Endpoint(Credentials.generate(), Ping, handle_message, print)
    endpoint.send(await endpoint.listen("127.0.0.1", 0, "127.0.0.1"), Ping())
    await asyncio.sleep(30)

run_server(main())
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    assert result.returncode == CRASH_EXIT_CODE
    assert "raised by the handler" in result.stderr


# Refusal of bad input


async def read_until_closed(reader):
    async with asyncio.timeout(10):
        with suppress(ConnectionResetError):
            return await reader.read()
    return b""


@pytest.mark.parametrize(
    ("server_tls", "client_tls", "credentials"),
    [
        (False, False, Credentials.generate()),
        (True, True, Credentials.generate()),
        (True, True, msgspec.structs.replace(Credentials.generate(), secret=CREDENTIALS.secret)),
        (True, False, CREDENTIALS),
        (False, True, CREDENTIALS),
    ],
    ids=["other secret", "other cluster", "other certificate", "plaintext to TLS", "TLS to plaintext"],
)
@run_on_uvloop
async def test_mismatched_peer_is_refused(server_tls, client_tls, credentials):
    server, client = Recorder(force_tls=server_tls), Recorder("driver", credentials, client_tls)
    client.endpoint.send(await server.listen(), Control(0))
    await wait_until(lambda: client.failures)
    assert server.messages == server.failures == []
    server.endpoint.close()


@with_and_without_tls
@run_on_uvloop
async def test_unauthenticated_input_is_refused(force_tls, monkeypatch):
    monkeypatch.setattr(endpoint_module, "DEFAULT_TIMEOUTS", replace(DEFAULT_TIMEOUTS, accept_seconds=0.5))
    generator = random.Random(0)
    challenge = framing.make_frame(connection.MAGIC + bytes(connection.NONCE_BYTES))
    batch = framing.make_frame(msgspec.msgpack.encode([Control(0)]))
    inputs = [b"", b"\xff" * 4, bytes(4), batch, challenge[:9], challenge + batch]
    inputs += [challenge + framing.make_frame(bytes(32)) + batch, b"GET / HTTP/1.1\r\n\r\n"]
    inputs += [generator.randbytes(generator.randrange(1, 5000)) for _ in range(50)]
    async with open_pair(force_tls) as (server, client):

        async def send_input(data):
            reader, writer = await asyncio.open_connection(*parse_address(server.endpoint.name))
            writer.write(data)
            await read_until_closed(reader)
            writer.close()

        await asyncio.gather(*map(send_input, inputs))
        assert server.messages == server.failures == []
        monkeypatch.undo()
        client.endpoint.send(server.endpoint.name, Control(1))
        await wait_until(lambda: server.messages)


@run_on_uvloop
async def test_pending_handshakes_are_bounded(monkeypatch):
    async with open_pair() as (server, _):
        monkeypatch.setattr(endpoint_module, "MAX_PENDING_HANDSHAKES", 4)
        streams = [await asyncio.open_connection(*parse_address(server.endpoint.name)) for _ in range(5)]
        assert await read_until_closed(streams[0][0]) == b""
        for _, writer in streams:
            writer.close()


@run_on_uvloop
async def test_corrupt_frames_from_an_authenticated_peer_fail_only_its_link():
    generator = random.Random(0)
    valid = msgspec.msgpack.encode([Control(1), Data(2, memoryview(b"abcdef")), Control(1 << 40)])

    def make_frame(body, flags=1, number=1, acknowledged_count=0):
        return framing.make_frame(struct.pack(">BQQ", flags, number, acknowledged_count) + body)

    frames = [(framing.MAX_FRAME_BYTES + 1).to_bytes(4, "big"), make_frame(b"\x91" * 100_000)]
    frames += [make_frame(b"\xdd\x0f\xff\xff\xff"), framing.make_frame(b"short"), make_frame(valid, flags=7)]
    frames += [make_frame(valid, number=2), make_frame(valid, acknowledged_count=1)]
    for _ in range(200):
        body = bytearray(valid[: generator.randrange(1, len(valid) + 1)])
        body[generator.randrange(len(body))] = generator.randrange(256)
        frames.append(make_frame(bytes(body)))
    async with open_pair(client_name="driver") as (server, client):
        address = server.endpoint.name
        for index, frame in enumerate(frames):
            server.messages.clear()
            client.endpoint.send(address, Control(0))
            await wait_until(lambda: server.messages)
            client.endpoint._links[address].sender.write_frames([frame, bytes(4)])
            await wait_until(lambda index=index: len(client.failures) == len(server.failures) == index + 1)
            assert len(server.messages) in (1, 4)
