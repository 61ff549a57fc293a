"""The router's guards, and its choice between direct and relayed connections."""

import asyncio
import errno
import itertools
import socket
from contextlib import asynccontextmanager

import pytest

from reorder.transport import routing
from reorder.transport.credentials import Credentials
from reorder.transport.hops import MAX_REQUEST_BYTES, HopRequest, open_hop
from reorder.transport.route_search import MAX_RELAY_ATTEMPTS, RouteSearch
from reorder.transport.stalls import StallDetector
from tests.unit.test_transport_endpoint import CREDENTIALS, Recorder, run_on_uvloop, wait_until


@asynccontextmanager
async def open_endpoints(count):
    """Yield the endpoints, and the sockets that their service "test" has received."""
    recorders, sockets = [Recorder() for _ in range(count)], []
    for recorder in recorders:
        await recorder.listen()
        recorder.endpoint.router.services["test"] = sockets.append
    try:
        yield [recorder.endpoint for recorder in recorders], sockets
    finally:
        for item in (*sockets, *(recorder.endpoint for recorder in recorders)):
            item.close()


@run_on_uvloop
async def test_relay_forwards_bytes_and_their_end_only_to_members():
    loop = asyncio.get_running_loop()
    async with open_endpoints(2) as ((relay, target), sockets):
        request = HopRequest(target.name, "test")
        with pytest.raises(OSError, match="cannot reach"):
            await open_hop(relay.name, request, CREDENTIALS.secret, None)
        assert sockets == []
        relay.set_peers([relay.name, target.name], [])
        with await open_hop(relay.name, request, CREDENTIALS.secret, None) as dialer:
            await wait_until(lambda: sockets)
            for source, destination in ((dialer, sockets[0]), (sockets[0], dialer)):
                await loop.sock_sendall(source, b"opaque")
                source.shutdown(socket.SHUT_WR)
                assert [await loop.sock_recv(destination, 100) for _ in range(2)] == [b"opaque", b""]


@run_on_uvloop
async def test_departure_of_the_target_resets_the_dialer():
    async with open_endpoints(2) as ((relay, target), _):
        relay.set_peers([relay.name, target.name], [])
        with await open_hop(relay.name, HopRequest(target.name, "test"), CREDENTIALS.secret, None) as dialer:
            relay.set_peers([relay.name], [])
            with pytest.raises(ConnectionResetError):
                await asyncio.get_running_loop().sock_recv(dialer, 1)


@pytest.mark.parametrize("defect", ["secret", "length", "service"])
@run_on_uvloop
async def test_invalid_request_reaches_no_service(defect):
    secret = (Credentials.generate() if defect == "secret" else CREDENTIALS).secret
    padding = bytes(MAX_REQUEST_BYTES if defect == "length" else 0)
    request = HopRequest(None, "unknown" if defect == "service" else "test", padding=padding)
    async with open_endpoints(1) as ((target,), sockets):
        with pytest.raises(OSError, match=r"closed|reset|cannot reach"):
            await open_hop(target.name, request, secret, None)
        assert sockets == []


@run_on_uvloop
async def test_link_returns_to_the_direct_route(monkeypatch):
    monkeypatch.setattr(routing, "DIRECT_RETRY_SECONDS", 0.05)
    async with open_endpoints(3) as ((source, relay, target), _):
        for endpoint in (source, relay):
            endpoint.set_peers([source.name, relay.name, target.name], [])
        announcement = HopRequest(source.name, routing.ANNOUNCEMENT_SERVICE, path=(target.name,))
        with await open_hop(relay.name, announcement, CREDENTIALS.secret, None):
            assert source.router.get_next_hop(target.name) == relay.name
        await wait_until(lambda: source.router.get_next_hop(target.name) is None)


class ScriptedAttempts:
    """outcomes maps a relay, or None, to an error or to an event after which its attempts succeed."""

    def __init__(self, outcomes):
        self.outcomes = outcomes
        self.sockets = []
        self.pending_count = self.max_pending_count = 0

    async def open_attempt(self, relay, has_timeout):
        if isinstance(outcome := self.outcomes.get(relay, asyncio.Event()), OSError):
            raise outcome
        self.pending_count += relay is not None
        self.max_pending_count = max(self.max_pending_count, self.pending_count)
        await outcome.wait()
        self.sockets.append(socket.socket())
        return self.sockets[-1]

    def start_search(self, relays, trusts_refusal=True):
        search = RouteSearch(self.open_attempt, stall_seconds=0.06)
        return asyncio.create_task(search.find_route(None, itertools.cycle(relays), 0.01, trusts_refusal))


@run_on_uvloop
async def test_busy_peer_is_reached_directly_with_bounded_attempts():
    relays, is_answering = [f"relay-{index}" for index in range(600)], asyncio.Event()
    attempts = ScriptedAttempts(dict.fromkeys([None, *relays], is_answering))
    search = attempts.start_search(relays)
    await asyncio.sleep(0.3)
    is_answering.set()
    route = await search
    await wait_until(lambda: [item for item in attempts.sockets if item.fileno() >= 0] == [route.socket])
    route.socket.close()
    assert route.relay is None
    assert 0 < attempts.max_pending_count <= MAX_RELAY_ATTEMPTS


@pytest.mark.parametrize("trusts_refusal", [True, False])
@run_on_uvloop
async def test_refusal_ends_a_search_unless_a_firewall_is_suspected(trusts_refusal):
    is_answering = asyncio.Event()
    is_answering.set()
    refusal = OSError(errno.ECONNREFUSED, "refused")
    search = ScriptedAttempts({None: refusal, "relay": is_answering}).start_search(["relay"], trusts_refusal)
    if trusts_refusal:
        with pytest.raises(ConnectionRefusedError):
            await search
    else:
        route = await search
        route.socket.close()
        assert route.relay == "relay"


def test_full_receive_window_is_not_a_stall():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
    ):
        sender.settimeout(1)
        with pytest.raises(TimeoutError):
            sender.sendall(bytes(64 << 20))
        detector = StallDetector(sender)
        assert [detector.is_stalled(now, 1.5) for now in (0, 10, 100)] == [False] * 3
        assert not detector.is_idle


@run_on_uvloop
async def test_search_tries_the_relay_that_a_concurrent_search_has_found():
    router, addresses = routing.Router(b"", lambda: None), [f"node:{port}" for port in range(1, 1000)]
    router.set_peers(addresses, [])
    relays = router._iterate_relays(addresses[0], ())
    other_peer, expected, *_ = set(addresses[1:]) - {next(relays)}
    router._next_hops[other_peer] = expected
    assert next(relays) == expected
