"""The relays that the executors of a node share. Each starts when an executor first connects to it."""

import asyncio
import os
import signal
import socket
from collections.abc import Callable
from functools import partial

from reorder.executor.relay_server import run_shared_relay
from reorder.node.forking import fork_child


class RelayPool:
    """Slot s uses relay s % relay_count. The node keeps both ends of each socket for the next relay."""

    def __init__(self, relay_count: int, prepare_child: Callable[[], object]) -> None:
        self._loop = asyncio.get_running_loop()
        self._relay_count = relay_count
        self._prepare_child = prepare_child
        self._sockets: dict[int, tuple[socket.socket, socket.socket]] = {}
        """By relay: its own end, and that of the executors."""
        self._pids: dict[int, int] = {}

    def get_pids(self) -> list[int]:
        return list(self._pids.values())

    def get_descriptor(self, slot: int) -> int:
        """Return the socket to which an executor of slot sends its end of a connection."""
        if (index := slot % self._relay_count) not in self._sockets:
            self._sockets[index] = socket.socketpair(type=socket.SOCK_SEQPACKET)
            self._watch_socket(index)
        return self._sockets[index][1].fileno()

    def _watch_socket(self, index: int) -> None:
        self._loop.add_reader(self._sockets[index][0].fileno(), self._start_relay, index)

    def _start_relay(self, index: int) -> None:
        descriptor = self._sockets[index][0].fileno()
        self._pids[index] = fork_child(partial(self._enter_relay, descriptor), [descriptor])
        self._loop.remove_reader(descriptor)

    def _enter_relay(self, descriptor: int) -> None:
        self._prepare_child()
        os.set_blocking(descriptor, True)  # The event loop has changed that.
        run_shared_relay(descriptor)

    def reap_relays(self) -> set[int]:
        """Return the results of get_descriptor whose relays have ended since the last call."""
        ended = [index for index, pid in self._pids.items() if os.waitpid(pid, os.WNOHANG)[0]]
        for index in ended:
            del self._pids[index]
            self._watch_socket(index)
        return {self._sockets[index][1].fileno() for index in ended}

    def close(self) -> None:
        for pid in self._pids.values():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
        for relay_end, executor_end in self._sockets.values():
            self._loop.remove_reader(relay_end.fileno())
            relay_end.close()
            executor_end.close()
