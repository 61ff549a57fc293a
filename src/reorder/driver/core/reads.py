"""Pulls committed blocks into the driver."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.driver.core.dispatch import Dispatcher
from reorder.errors import DiscardedArrayError
from reorder.primitives.expressions import Reads
from reorder.primitives.stage import group_reads
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.messages import Fragment, Missing, Release, make_pull
from reorder.protocol.network import Network
from reorder.protocol.version import BlockKey, Version


class ReadRequest:
    """The parts of blocks that one read needs. Their versions must be committed."""

    def __init__(self, reads: Reads) -> None:
        self.missing: dict[BlockKey, tuple[Version, Region]] = group_reads(reads)
        self.parts: dict[BlockKey, tuple[Region, NDArray[Any]]] = {
            key: (region, np.empty(get_region_shape(region), version.dtype))
            for key, (version, region) in self.missing.items()
        }
        self.error: Exception | None = None

    @property
    def is_done(self) -> bool:
        return not self.missing or self.error is not None


class _Transfer:
    def __init__(self, peer: str, key: BlockKey, values: NDArray[Any]) -> None:
        self.peer = peer
        self.key = key
        self.memory = values.reshape(-1).view(np.uint8).data
        self.received_bytes = 0


class BlockReader:
    """Serves one ReadRequest at a time, and starts its missing parts again in each new epoch."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._transfers: dict[int, _Transfer] = {}
        self._next_request_id = 0
        self.request: ReadRequest | None = None
        self.lost_key: BlockKey | None = None

    def send_pulls(self, dispatcher: Dispatcher) -> None:
        self._transfers.clear()
        self.lost_key = None
        if self.request is None or not dispatcher.can_dispatch:
            return
        for key, (version, region) in self.request.missing.items():
            self._next_request_id += 1
            peer = dispatcher.get_primary_address(version, key[1])
            self._transfers[self._next_request_id] = _Transfer(peer, key, self.request.parts[key][1])
            self._network.send(
                peer, make_pull(dispatcher.view.epoch, self._next_request_id, version, key[1], region)
            )

    def handle_answer(self, answer: Fragment | Missing) -> None:
        transfer = self._transfers.get(answer.request_id)
        if transfer is None or self.request is None:
            return
        if isinstance(answer, Missing):
            self.lost_key = transfer.key
            return
        transfer.memory[answer.offset : answer.offset + len(answer.data)] = answer.data
        transfer.received_bytes += len(answer.data)
        if transfer.received_bytes == len(transfer.memory):
            del self._transfers[answer.request_id], self.request.missing[transfer.key]
            if not self.request.missing:
                self.request = None

    def check_versions(self, epoch: int) -> None:
        """End a request for a version that has been freed, since no node would ever answer it.

        That happens to the inputs of a Fault, which do not keep their arrays alive.
        """
        if self.request is not None and not all(version.id for version, _ in self.request.missing.values()):
            self.cancel_request(epoch, DiscardedArrayError("the value was dropped while it was being read"))

    def cancel_request(self, epoch: int, error: Exception | None = None) -> None:
        for request_id, transfer in self._transfers.items():
            self._network.send(transfer.peer, Release(epoch, request_id))
        self._transfers.clear()
        if self.request is not None:
            self.request.error = error
        self.request, self.lost_key = None, None
