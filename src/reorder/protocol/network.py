"""The only interface through which a state machine reaches its peers."""

from collections.abc import Collection
from typing import Protocol

from msgspec import Struct


class Network(Protocol):
    """Sockets in production, a seeded simulator in tests.

    Messages to one peer arrive once and in order. If one may have been lost, the owner of the network is told
    of a link failure.
    """

    def send(self, peer: str, message: Struct) -> None:
        """Queue message without blocking."""

    def set_peers(self, members: Collection[str], coordinators: Collection[str]) -> None:
        """Prepare for links to these addresses, each of which may relay to the others."""


class EpochNetwork:
    """A Network for one epoch, which sends nothing more to a peer after a link failure.

    Receivers rely on having no gaps. A watermark that followed a lost Dispatch, or a lost Report with a
    fault, would complete a launch that has not run or has failed, before the next epoch replays it.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self.failed_peers: set[str] = set()

    def send(self, peer: str, message: Struct) -> None:
        if peer not in self.failed_peers:
            self._network.send(peer, message)

    def set_peers(self, members: Collection[str], coordinators: Collection[str]) -> None:
        self._network.set_peers(members, coordinators)
