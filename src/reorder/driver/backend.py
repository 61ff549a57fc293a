"""The driver's I/O shell: runs the state machine on its own thread, beside the user's program."""

import asyncio
import logging
import secrets
import threading
import time
from collections.abc import Callable
from typing import Any, Protocol

import uvloop

from reorder.bulk.in_process import DriverBulkClient
from reorder.driver.core.machine import DriverCore
from reorder.driver.netcdf_finalizers import protect_netcdf_files
from reorder.driver.settings import Settings
from reorder.errors import ClusterError
from reorder.protocol.bulk import ConnectionRequest
from reorder.protocol.cluster import get_software_versions
from reorder.protocol.link import DriverIdentity, LinkMessage
from reorder.protocol.messages import DataMessage
from reorder.transport.credentials import ConnectionInfo
from reorder.transport.endpoint import Endpoint

TICK_INTERVAL = 0.05
_logger = logging.getLogger(__name__)


class Backend(Protocol):
    """How the front end reaches the state machine: a thread in production, a simulator in tests."""

    core: DriverCore

    def post_call(self, function: Callable[..., None], *arguments: Any) -> None:
        """Run function on the state machine's thread. Calls run in order."""

    def post_timer(self, delay: float, function: Callable[[], None]) -> None: ...

    def wait_until(self, predicate: Callable[[], bool], timeout: float) -> bool:
        """Block until predicate holds after all calls posted so far, or timeout passes. Return which."""

    def get_time(self) -> float: ...

    def close(self) -> None: ...


class ThreadBackend:
    def __init__(self, connection: ConnectionInfo, settings: Settings, name_prefix: str = "driver") -> None:
        self._name_prefix = name_prefix
        self._loop = uvloop.new_event_loop()
        self._loop.set_exception_handler(self._handle_loop_error)
        self._waiters: list[tuple[Callable[[], bool], threading.Lock]] = []
        self._is_advance_scheduled = False
        self._thread = threading.Thread(target=self._loop.run_forever, name="reorder-driver", daemon=True)
        self._connection, self._settings = connection, settings

    def start_thread(self) -> None:
        """Begin to attach. Call close afterwards, also if this is interrupted."""
        protect_netcdf_files()
        self._thread.start()
        asyncio.run_coroutine_threadsafe(self._start(self._connection, self._settings), self._loop).result()

    async def _start(self, connection: ConnectionInfo, settings: Settings) -> None:
        identity = DriverIdentity(f"{self._name_prefix}-{secrets.token_hex(8)}", get_software_versions())
        self._endpoint = Endpoint(
            connection.credentials,
            DataMessage | LinkMessage | ConnectionRequest,
            self._handle_message,
            self._handle_link_failure,
            identity.name,
            on_receive_progress=lambda peer: self.core.link.handle_receive_progress(peer, time.monotonic()),
        )
        self._bulk = DriverBulkClient(self._endpoint, self._count_bytes, self._schedule_advance)
        self.core = DriverCore(identity, connection.coordinators, self._endpoint, self._bulk, settings)
        self._handle_tick()

    def post_call(self, function: Callable[..., None], *arguments: Any) -> None:
        self._loop.call_soon_threadsafe(self._run_call, function, arguments)

    def post_timer(self, delay: float, function: Callable[[], None]) -> None:
        self._loop.call_soon_threadsafe(self._loop.call_later, delay, function)

    def wait_until(self, predicate: Callable[[], bool], timeout: float) -> bool:
        # A bare lock, unlike a Condition, cannot be left in a broken state by KeyboardInterrupt.
        signal = threading.Lock()
        signal.acquire()
        waiter = (predicate, signal)
        self.post_call(self._waiters.append, waiter)
        is_satisfied = False
        try:
            is_satisfied = signal.acquire(timeout=timeout)
        finally:
            if not is_satisfied:
                self.post_call(self._remove_waiter, waiter)
        return is_satisfied

    def _remove_waiter(self, waiter: tuple[Callable[[], bool], threading.Lock]) -> None:
        if waiter in self._waiters:
            self._waiters.remove(waiter)

    def get_time(self) -> float:
        return time.monotonic()

    def close(self) -> None:
        if not self._thread.is_alive():
            return
        asyncio.run_coroutine_threadsafe(self._detach(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _detach(self) -> None:
        if not hasattr(self, "core"):
            return
        self.core.link.detach()
        await asyncio.sleep(0.002)
        self._endpoint.close()
        self._bulk.close()
        await asyncio.sleep(0)

    def _run_call(self, function: Callable[..., None], arguments: tuple[Any, ...]) -> None:
        function(*arguments)
        self._schedule_advance()

    def _handle_message(self, peer: str, message: Any) -> None:
        if type(message) is ConnectionRequest:
            self._bulk.handle_connection_request(peer, message)
            return
        view = self.core.view
        self.core.handle_message(peer, message, time.monotonic())
        if view is not None and self.core.view is not None and self.core.view is not view:
            for address in view.get_departed_peers(self.core.view):
                self._endpoint.disconnect(address)
                self._bulk.disconnect(address)
        self._schedule_advance()

    def _count_bytes(self, peer: str, byte_count: int) -> None:
        """The driver counts as remote if the members are on more than one host."""
        members = self.core.view.members if self.core.view else ()
        if any(member.host != members[0].host for member in members):
            self.core.statistics["bytes_transferred"] += byte_count

    def _handle_link_failure(self, peer: str) -> None:
        self.core.handle_link_failure(peer, time.monotonic())

    def _handle_tick(self) -> None:
        self._loop.call_later(TICK_INTERVAL, self._handle_tick)
        self._bulk.check_connections()
        if self.core.fatal_error is None:
            self.core.handle_tick(time.monotonic())
        self._schedule_advance()

    def _handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """An exception here is a bug. The state machine stops, and the waiting call reports it."""
        if self.core.fatal_error is None:
            _logger.error("Internal error in the driver", exc_info=context.get("exception"))
            self.core.fatal_error = ClusterError(f"internal error in the driver: {context['message']}")
            self.core.fatal_error.__cause__ = context.get("exception")

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self._loop.call_soon(self._advance)

    def _advance(self) -> None:
        self._is_advance_scheduled = False
        if self.core.fatal_error is None:
            self.core.advance(time.monotonic())
        for waiter in [waiter for waiter in self._waiters if waiter[0]()]:
            self._waiters.remove(waiter)
            waiter[1].release()
