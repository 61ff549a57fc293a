"""Pulls blocks of the retired state into the driver."""

from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import Reads
from reorder.primitives.stage import group_reads
from reorder.protocol.fragments import FragmentAssembler
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.identifiers import Epoch, RequestId, VersionId
from reorder.protocol.messages import Fragment, Missing, Release, make_pull
from reorder.protocol.network import Network
from reorder.protocol.version import BlockKey, Version


def _rename_by_serial(version: Version) -> Version:
    """A replay changes the id of a version, possibly in the middle of a read. Its serial stays."""
    return replace(version, id=VersionId(version.serial))


class _SerialPartReader(PartReader):
    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        return super().__call__(_rename_by_serial(version), region)

    def read_into(self, version: Version, region: Region, out: NDArray[Any]) -> None:
        super().read_into(_rename_by_serial(version), region, out)


class ReadRequest(SyncRequest):
    """Asks for regions of versions, as of all launches submitted before it."""

    def __init__(self, reads: Reads) -> None:
        super().__init__(SyncLevel.OBSERVABLE)
        self.versions = {VersionId(version.serial): version for version, _ in reads}
        groups = group_reads([(_rename_by_serial(version), region) for version, region in reads])
        self.missing_parts = {
            key: (region, np.empty(get_region_shape(region), version.dtype))
            for key, (version, region) in groups.items()
        }
        """By (serial, block). The I/O thread removes each part when it has arrived."""
        self.reader: PartReader = _SerialPartReader(dict(self.missing_parts))
        """Valid once the request is done without an error."""


class _PartTransfer:
    def __init__(self, peer: str, key: BlockKey, values: NDArray[Any]) -> None:
        self.peer = peer
        self.key = key
        self.memory = values.reshape(-1).view(np.uint8).data
        self.assembler = FragmentAssembler(values.nbytes)


class BlockReader:
    """Pulls the missing parts of one ReadRequest at a time, within one epoch."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._transfers: dict[RequestId, _PartTransfer] = {}
        self._last_request_id = RequestId(0)
        self._epoch = Epoch(0)
        self.request: ReadRequest | None = None
        self.lost_block: int | None = None

    def send_pulls(self, request: ReadRequest, dispatcher: Dispatcher) -> None:
        self.cancel_pulls()
        self.request, self._epoch = request, dispatcher.view.epoch
        for key, (region, values) in request.missing_parts.items():
            version, block = request.versions[key[0]], key[1]
            request_id = self._last_request_id = RequestId(self._last_request_id + 1)
            peer = dispatcher.view.get_block_primary(version, block).address
            self._transfers[request_id] = _PartTransfer(peer, key, values)
            self._network.send(peer, make_pull(self._epoch, request_id, version, block, region))

    def handle_answer(self, answer: Fragment | Missing) -> None:
        transfer = self._transfers.get(answer.request_id)
        if transfer is None or self.request is None:
            return
        if isinstance(answer, Missing):
            self.lost_block = transfer.key[1]
        elif transfer.assembler.add_fragment(transfer.memory, answer.offset, answer.data):
            del self._transfers[answer.request_id], self.request.missing_parts[transfer.key]
            if not self._transfers:
                self.request.finish()
                self.forget_pulls()

    def cancel_pulls(self) -> None:
        for request_id, transfer in self._transfers.items():
            self._network.send(transfer.peer, Release(self._epoch, request_id))
        self.forget_pulls()

    def forget_pulls(self) -> None:
        """The nodes forget them too at the end of an epoch. The parts that have arrived stay valid."""
        self._transfers.clear()
        self.request = self.lost_block = None
