"""The transport between two network namespaces, where addresses are not loopback."""

import select
import signal
import subprocess
import sys
import time

import pytest

from reorder.transport.credentials import ConnectionInfo, Credentials, write_connection_file
from reorder.transport.timeouts import DEFAULT_TIMEOUTS
from tests.integration.network_namespaces import ADDRESSES, namespace_pair  # noqa: F401

PEER_SCRIPT = """
import asyncio, sys, msgspec
from reorder.transport.credentials import read_connection_file
from reorder.transport.endpoint import Endpoint
from reorder.transport.runtime import run_server
from reorder.transport.timeouts import MANY_LINKS_COUNT

class Text(msgspec.Struct, tag=True, array_like=True):
    text: str

async def main(path, host, peer):
    endpoint = Endpoint(
        read_connection_file(path).credentials,
        Text,
        lambda peer, message: print(message.text, flush=True),
        lambda peer: print("link failure", flush=True),
    )
    await endpoint.listen("0.0.0.0", 7000, host)

    def send_line():
        line = input()
        if line == "expect many links":
            endpoint.expect_peers(MANY_LINKS_COUNT)
            print("ready", flush=True)
        else:
            endpoint.send(peer, Text(line))

    asyncio.get_running_loop().add_reader(0, send_line)
    print("listening", flush=True)
    await asyncio.Event().wait()

run_server(main(*sys.argv[1:]))
"""

CAPTURE_SCRIPT = """
import socket, sys
capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
with open(sys.argv[1], "wb", 0) as file:
    capture.bind(("veth", 0))
    print("listening", flush=True)
    while True:
        file.write(capture.recv(1 << 16))
"""


def start_script(namespace, script, *arguments):
    process = namespace.start_process(
        [sys.executable, "-c", script, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert process.stdout.readline() == "listening\n"
    return process


def send_line(sender, line):
    print(line, file=sender.stdin, flush=True)


@pytest.fixture
def peers(namespace_pair, tmp_path):  # noqa: F811
    path = tmp_path / "connection.json"
    write_connection_file(path, ConnectionInfo(["unused:1"], Credentials.generate()))
    return [
        start_script(namespace, PEER_SCRIPT, path, ADDRESSES[index], f"{ADDRESSES[1 - index]}:7000")
        for index, namespace in enumerate(namespace_pair)
    ]


def test_traffic_between_hosts_is_encrypted(namespace_pair, peers, tmp_path):  # noqa: F811
    capture_path = tmp_path / "packets"
    start_script(namespace_pair[0], CAPTURE_SCRIPT, capture_path)
    line = "confidential" * 1000
    send_line(peers[0], line)
    assert peers[1].stdout.readline() == line + "\n"
    while capture_path.stat().st_size < len(line):
        time.sleep(0.01)
    packets = capture_path.read_bytes()
    assert b"confidential" not in packets
    assert b"reorder" not in packets


@pytest.mark.long
@pytest.mark.parametrize("is_connected", [True, False])
def test_large_cluster_outlasts_a_silent_network(namespace_pair, peers, is_connected):  # noqa: F811
    if is_connected:
        send_line(peers[0], "first")
        assert peers[1].stdout.readline() == "first\n"
    for peer in peers:
        send_line(peer, "expect many links")
        assert peer.stdout.readline() == "ready\n"
    namespace_pair[1].run_ip("link set veth down")
    send_line(peers[0], "delayed")
    time.sleep(DEFAULT_TIMEOUTS.silence_seconds + DEFAULT_TIMEOUTS.resume_seconds + 2)
    namespace_pair[1].run_ip("link set veth up")
    assert select.select([peer.stdout for peer in peers], [], [], 60)[0] == [peers[1].stdout]
    assert peers[1].stdout.readline() == "delayed\n"
    send_line(peers[1], "reply")
    assert peers[0].stdout.readline() == "reply\n"


@pytest.mark.long
def test_stopped_peer_keeps_its_link_and_a_partition_fails_it(namespace_pair, peers):  # noqa: F811
    send_line(peers[0], "first")
    assert peers[1].stdout.readline() == "first\n"

    peers[1].send_signal(signal.SIGSTOP)
    send_line(peers[0], "while stopped")
    time.sleep(12)
    peers[1].send_signal(signal.SIGCONT)
    assert peers[1].stdout.readline() == "while stopped\n"
    send_line(peers[1], "reply")
    assert peers[0].stdout.readline() == "reply\n"

    namespace_pair[1].run_ip("link set veth down")
    assert [peer.stdout.readline() for peer in peers] == ["link failure\n"] * 2

    namespace_pair[1].run_ip("link set veth up")
    namespace_pair[0].run_ip("neighbour flush dev veth")
    send_line(peers[0], "after the partition")
    assert peers[1].stdout.readline() == "after the partition\n"
