"""The other systems, each in its fastest configuration: one single-threaded process per core."""

from contextlib import AbstractContextManager
from importlib import import_module
from typing import Any, Protocol


class Peer(Protocol):
    def map(self, function: Any, arguments: list[Any]) -> list[Any]:
        """Submit one task per argument, which is a value or a future."""

    def wait(self, futures: list[Any]) -> None:
        """Return when every task has completed or failed, without fetching results."""

    def gather(self, futures: list[Any]) -> list[Any]: ...


def start_peer(system: str, core_count: int, **options: Any) -> AbstractContextManager[Any]:
    """Import only the requested system, because each one changes global state on import."""
    peer: AbstractContextManager[Any] = import_module(f"benchmarks.peers.{system}_peer").start_peer(
        core_count, **options
    )
    return peer
