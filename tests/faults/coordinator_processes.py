"""Real coordinator processes on loopback, and links to them that run in the test's own event loop."""

import asyncio
import multiprocessing
import os
import secrets
import signal
import socket
import time

from reorder.coordinator import admin
from reorder.coordinator.server import CoordinatorConfig, run_coordinator
from reorder.protocol.cluster import Binding, Cut, CutCommitted, Member, View, get_software_versions
from reorder.protocol.link import CoordinatorLink, DriverIdentity, LinkMessage
from reorder.transport.credentials import ConnectionInfo, Credentials
from reorder.transport.endpoint import Endpoint

process_context = multiprocessing.get_context("forkserver")
process_context.set_forkserver_preload(["reorder.coordinator.server"])


class CoordinatorProcesses:
    def __init__(self, directory, **settings):
        self._directory = directory
        self._settings = settings
        self._reservations = []
        self.processes = {}
        self.connection = ConnectionInfo([self.reserve_address() for _ in range(3)], Credentials.generate())

    def __enter__(self):
        for address in self.connection.coordinators:
            self.start_replica(address, bootstrap=True)
        return self

    def __exit__(self, *exception_info):
        for address in self.processes:
            self.kill_replica(address)
        for reservation in self._reservations:
            reservation.close()

    def reserve_address(self):
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self._reservations.append(reservation)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def get_directory(self, address):
        return self._directory / address.replace(":", "-")

    def start_replica(self, address, **options):
        config = CoordinatorConfig(
            connection=self.connection,
            address=address,
            data_directory=self.get_directory(address),
            **self._settings,
            **options,
        )
        self.processes[address] = process_context.Process(target=run_coordinator, args=(config,), daemon=True)
        self.processes[address].start()

    def kill_replica(self, address):
        self.processes[address].kill()
        self.processes[address].join()

    def pause_replica(self, address):
        os.kill(self.processes[address].pid, signal.SIGSTOP)

    def resume_replica(self, address):
        os.kill(self.processes[address].pid, signal.SIGCONT)

    async def get_status(self, timeout=60):
        return await asyncio.to_thread(admin.get_status, self.connection, timeout)

    async def wait_for_voters(self):
        """Return the status once every replica votes and has the leader's whole log."""
        async with asyncio.timeout(60):
            while True:
                status = await self.get_status()
                if all(
                    replica.is_reachable
                    and replica.is_voting
                    and replica.log_index == status.replicas[0].log_index
                    for replica in status.replicas
                ):
                    return status
                await asyncio.sleep(0.05)


class LinkClient:
    """The part of a node or driver that talks to the coordinators."""

    def __init__(self, connection, name=None, tick_interval=0.05):
        self._connection = connection
        self._tick_interval = tick_interval
        self._has_notice = asyncio.Event()
        self.notices = []
        self.view = None
        self.cut_number = 0
        self.endpoint = Endpoint(
            connection.credentials,
            LinkMessage,
            self._handle_message,
            lambda peer: self.link.handle_link_failure(peer, time.monotonic()),
            name,
        )

    @classmethod
    async def start_node(cls, connection, node_id, executor_count=2, software=None, **options):
        client = cls(connection, **options)
        address = await client.endpoint.listen("127.0.0.1", 0, "127.0.0.1")
        software = software or get_software_versions()
        client._start_link(
            Member(node_id, secrets.randbits(63), address, node_id, node_id, executor_count, 0, 0, software)
        )
        return client

    @classmethod
    def start_driver(cls, connection):
        client = cls(connection, f"driver-{secrets.token_hex(4)}")
        client._start_link(DriverIdentity(client.endpoint.name, get_software_versions()))
        return client

    def close(self):
        self._timer.cancel()
        self.endpoint.close()

    async def wait_until(self, predicate, timeout=60):
        async with asyncio.timeout(timeout):
            while not predicate():
                self._has_notice.clear()
                await self._has_notice.wait()

    async def wait_for_view(self, predicate=lambda view: True):
        await self.wait_until(lambda: self.view is not None and predicate(self.view))
        return self.view

    async def commit_value(self, value):
        """Bind the key "x" to value, repeating the cut in any new epoch that does not have it."""
        number = self.cut_number + 1
        while self.cut_number < number:
            view = self.view
            self.link.request_commit(view.epoch, Cut(number, bindings={"x": Binding("x", value)}))
            await self.wait_until(lambda view=view: self.cut_number == number or self.view is not view)

    def _start_link(self, identity):
        self.identity = identity
        self.link = CoordinatorLink(self._connection.coordinators, identity, self.endpoint)
        self._handle_tick()

    def _handle_tick(self):
        self.link.handle_tick(time.monotonic())
        self._timer = asyncio.get_running_loop().call_later(self._tick_interval, self._handle_tick)

    def _handle_message(self, peer, message):
        notice = self.link.handle_message(peer, message, time.monotonic())
        if isinstance(notice, View):
            self.view, self.cut_number = notice, notice.catalog.cut_number
        elif isinstance(notice, CutCommitted):
            self.cut_number = notice.number
        elif notice is not None:
            self.notices.append(notice)
        self._has_notice.set()
