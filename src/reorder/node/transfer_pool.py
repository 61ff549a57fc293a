"""Transfer processes: forks them when connections need them, sends them commands, and ends the idle ones."""

import asyncio
import logging
import os
import signal
import socket
from collections import deque
from collections.abc import Callable
from itertools import cycle
from typing import cast

from msgspec import msgpack

from reorder.bulk.client import BulkClient, Target
from reorder.bulk.dialing import SERVICE_NAME
from reorder.bulk.process import (
    CloseConnection,
    OpenConnection,
    ProcessEvent,
    ProcessIdle,
    ReadChunk,
    ServeConnection,
    TransferCommand,
    run_transfer_process,
)
from reorder.bulk.reading import ConnectionEnded, ReadEvent
from reorder.linux import request_kill_on_parent_exit
from reorder.node.forking import MAX_STOPPED_CHECKS, fork_child, is_child_stopped
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.messages import Location
from reorder.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

MAX_EVENT_BYTES = 1 << 12

_decode_event = msgpack.Decoder(ProcessEvent).decode


class _TransferProcess:
    def __init__(self, slot: int, pid: int, channel: socket.socket) -> None:
        self.slot = slot
        self.pid = pid
        self.channel = channel
        self.unsent: deque[tuple[bytes, socket.socket | None]] = deque()
        self.command_count = self.stopped_count = 0


class TransferPool:
    """The ReadWorkers of its client, and the node's bulk service. See BulkClient for the callbacks."""

    def __init__(
        self,
        endpoint: Endpoint,
        arena_descriptors: list[int],
        process_count: int,
        on_bytes_received: Callable[[str, int], None],
        on_activity: Callable[[], None],
        on_crash: Callable[[], None] = lambda: None,
    ) -> None:
        self._on_crash = on_crash
        self.client = BulkClient(endpoint, self, process_count, on_bytes_received, on_activity)
        self._loop = asyncio.get_running_loop()
        self._arena_descriptors = arena_descriptors
        slots = range(process_count)
        self._reading_slots, self._serving_slots = cycle(slots), cycle(slots)
        self._processes: dict[int, _TransferProcess] = {}
        self._process_by_connection: dict[int, _TransferProcess] = {}
        endpoint.router.services[SERVICE_NAME] = self._serve_connection

    def get_pids(self) -> list[int]:
        return [process.pid for process in self._processes.values()]

    def open_connection(
        self, connection_id: int, tcp_socket: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        process = self._process_by_connection[connection_id] = self._get_process(next(self._reading_slots))
        self._send_command(process, OpenConnection(connection_id, access_key, timeout), tcp_socket)

    def read_chunk(self, connection_id: int, sources: list[LeasedRegion], targets: list[Target]) -> None:
        command = ReadChunk(connection_id, sources, cast("list[tuple[Location, int]]", targets))
        self._send_command(self._process_by_connection[connection_id], command)

    def close_connection(self, connection_id: int) -> None:
        self._send_command(self._process_by_connection[connection_id], CloseConnection(connection_id))

    def handle_tick(self) -> None:
        self.client.check_connections()
        for process in self._processes.values():
            process.stopped_count = process.stopped_count + 1 if is_child_stopped(process.pid) else 0
            if process.stopped_count == MAX_STOPPED_CHECKS:
                os.kill(process.pid, signal.SIGKILL)

    def close(self) -> None:
        self.client.close()
        for process in list(self._processes.values()):
            self._reap_process(process)

    def _serve_connection(self, connection: socket.socket) -> None:
        self._send_command(self._get_process(next(self._serving_slots)), ServeConnection(), connection)

    def _get_process(self, slot: int) -> _TransferProcess:
        if slot not in self._processes:
            node_end, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)

            def run_child() -> None:
                request_kill_on_parent_exit()
                run_transfer_process(child_end, self._arena_descriptors, self.client.access_key)

            with child_end:
                pid = fork_child(run_child, [child_end.fileno(), *self._arena_descriptors])
            node_end.setblocking(False)
            self._processes[slot] = _TransferProcess(slot, pid, node_end)
            self._loop.add_reader(node_end.fileno(), self._receive_events, self._processes[slot])
            logger.info("Transfer process pid=%d started", pid)
        return self._processes[slot]

    def _send_command(
        self, process: _TransferProcess, command: TransferCommand, connection: socket.socket | None = None
    ) -> None:
        if self._processes.get(process.slot) is not process:
            return  # It has been reaped, and its connections are being reported as ended.
        process.command_count += 1
        process.unsent.append((msgpack.encode(command), connection))
        if len(process.unsent) == 1 and not self._flush_commands(process):
            self._loop.add_writer(process.channel.fileno(), self._continue_commands, process)

    def _continue_commands(self, process: _TransferProcess) -> None:
        if self._flush_commands(process):
            self._loop.remove_writer(process.channel.fileno())

    def _flush_commands(self, process: _TransferProcess) -> bool:
        """Return whether all were sent. A process that misses a command is killed."""
        while process.unsent:
            packet, connection = process.unsent[0]
            try:
                if connection is None:
                    process.channel.send(packet)
                else:
                    socket.send_fds(process.channel, [packet], [connection.fileno()])
            except BlockingIOError:
                return False
            except OSError:
                os.kill(process.pid, signal.SIGKILL)
            process.unsent.popleft()
            if connection is not None:
                connection.close()
        return True

    def _receive_events(self, process: _TransferProcess) -> None:
        while True:
            try:
                packet = process.channel.recv(MAX_EVENT_BYTES)
            except BlockingIOError:
                return
            except ConnectionError:
                break
            if not packet:
                break
            if not isinstance(event := _decode_event(packet), ProcessIdle):
                self._deliver_event(event)
            elif event.command_count == process.command_count:
                self._reap_process(process)
                logger.info("Transfer process pid=%d was idle and has been ended", process.pid)
                return
        exit_code = self._reap_process(process)
        logger.warning("Transfer process pid=%d ended: exit_code=%d", process.pid, exit_code)
        self._on_crash()
        for connection_id in [key for key, each in self._process_by_connection.items() if each is process]:
            self._deliver_event(ConnectionEnded(connection_id, "the transfer process ended"))

    def _deliver_event(self, event: ReadEvent) -> None:
        self.client.handle_event(event)
        if isinstance(event, ConnectionEnded):
            del self._process_by_connection[event.connection_id]

    def _reap_process(self, process: _TransferProcess) -> int:
        """Only afterwards may the targets of its chunks be recycled: a stopped process could still write."""
        del self._processes[process.slot]
        self._loop.remove_reader(process.channel.fileno())
        self._loop.remove_writer(process.channel.fileno())
        process.channel.close()
        for _, connection in process.unsent:
            if connection is not None:
                connection.close()
        os.kill(process.pid, signal.SIGKILL)
        return os.waitstatus_to_exitcode(os.waitpid(process.pid, 0)[1])
