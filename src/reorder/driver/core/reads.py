"""Pulls blocks of the retired state into the driver."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.entry import Failure
from reorder.driver.launch import Value
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import Expression, Reads
from reorder.primitives.stage import group_reads
from reorder.protocol.bulk import BulkNetwork, BulkRead, LeasedRegion, RetrySources
from reorder.protocol.cluster import Member, View
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.identifiers import RequestId, VersionId
from reorder.protocol.messages import InlinePart, Lease, Missing, Pull, Release, make_pull
from reorder.protocol.network import Network
from reorder.protocol.version import BlockKey, Version


def _rename_by_serial(version: Version) -> Version:
    """A replay changes the id of a version, possibly in the middle of a read. Its serial stays."""
    return replace(version, id=VersionId(version.serial))


def count_transferred_bytes(reads: Reads) -> int:
    """Several regions of one block travel as their bounding box."""
    if len(reads) > 1:
        reads = list(
            group_reads([(_rename_by_serial(version), region) for version, region in reads]).values()
        )
    return sum(version.get_region_nbytes(region) for version, region in reads)


class _SerialPartReader(PartReader):
    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        return super().__call__(_rename_by_serial(version), region)

    def read_into(self, version: Version, region: Region, out: NDArray[Any]) -> None:
        super().read_into(_rename_by_serial(version), region, out)


class ReadRequest(SyncRequest):
    """Asks for regions of versions, as of all launches submitted before it."""

    def __init__(self, reads: Reads) -> None:
        super().__init__(SyncLevel.OBSERVABLE)
        """What the program reads. A constant among them has no version."""
        self.versions = {VersionId(version.serial): version for version, _ in reads}
        groups = group_reads([(_rename_by_serial(version), region) for version, region in reads])
        self.missing_parts = {
            key: (region, np.empty(get_region_shape(region), version.dtype))
            for key, (version, region) in groups.items()
        }
        """By (serial, block). The I/O thread removes each part when it has arrived."""
        self._parts = dict(self.missing_parts)
        self.reader: PartReader = _SerialPartReader(self._parts)
        """Valid once the request is done without an error."""

    def replace_buffer(self, key: BlockKey) -> None:
        """Leave the part's buffer to a cancelled read, which may still write to it."""
        region, values = self._parts[key]
        self._parts[key] = self.missing_parts[key] = (region, np.empty_like(values))


class BypassingRead(ReadRequest):
    """Asks only for the launches up to the last one that has changed a register of expressions."""

    def __init__(self, reads: Reads, expressions: Mapping[str, Expression]) -> None:
        """expressions has the current expression of each register that is read, by key."""
        super().__init__(reads)
        self.expressions = expressions

    def matches_table(self, table: Mapping[str, Value]) -> bool:
        return all(key in table and table[key].expression is item for key, item in self.expressions.items())

    def is_affected_by(self, failure: Failure) -> bool:
        return not self.matches_table(failure.table)


class _PartTransfer:
    pull: Pull

    def __init__(self, request: ReadRequest, key: BlockKey, view: View) -> None:
        self.request = request
        self.key = key
        self.view = view
        self.version = request.versions[key[0]]
        self.primary = self.owner = view.get_block_primary(self.version, key[1])
        self.set_first_owner(self.primary)
        self.read: BulkRead | None = None

    def set_first_owner(self, owner: Member) -> None:
        self.first_owner = owner
        self.retries = RetrySources(owner, self.view.get_retry_sources(self.version, self.key[1]))

    def get_memory(self) -> memoryview:
        return self.request.missing_parts[self.key][1].reshape(-1).view(np.uint8).data


class BlockReader:
    """Pulls the missing parts of one ReadRequest at a time, within one epoch.

    on_unreachable(address) runs when every attempt to read a part from that member has failed.
    """

    def __init__(
        self, network: Network, bulk: BulkNetwork, on_unreachable: Callable[[str], None], first_id: int = 1
    ) -> None:
        self._network = network
        self._bulk = bulk
        self._on_unreachable = on_unreachable
        self._transfers: dict[RequestId, _PartTransfer] = {}
        self._last_request_id = RequestId(first_id - 1)
        self.request: ReadRequest | None = None
        self.lost_block: BlockKey | None = None

    def send_pulls(self, request: ReadRequest, view: View) -> None:
        self.cancel_pulls()
        self.request = request
        for key in request.missing_parts:
            transfer = _PartTransfer(request, key, view)
            self._send_pull(transfer, transfer.primary)

    def handle_answer(self, answer: InlinePart | Lease | Missing) -> None:
        if (transfer := self._transfers.get(answer.request_id)) is None:
            return
        if isinstance(answer, Lease):
            region = transfer.request.missing_parts[transfer.key][0]
            source = LeasedRegion.from_lease(answer, transfer.version, transfer.key[1], region)
            on_end = partial(self._finish_read, answer.request_id)
            peer = transfer.owner.address
            transfer.read = BulkRead(peer, answer.access_key, source, transfer.get_memory(), on_end)
            self._bulk.start_read(transfer.read)
        elif isinstance(answer, InlinePart):
            transfer.get_memory()[:] = answer.data
            self._finish_part(self._transfers.pop(answer.request_id))
        elif transfer.owner is not transfer.first_owner:
            self._retry_transfer(self._transfers.pop(answer.request_id), None)
        elif sources := transfer.view.get_fallback_sources(transfer.version, transfer.key[1], transfer.owner):
            transfer.set_first_owner(sources[0])
            self._send_pull(self._transfers.pop(answer.request_id), sources[0])
        else:
            self.lost_block = (transfer.request.versions[transfer.key[0]].id, transfer.key[1])

    def cancel_pulls(self) -> None:
        for transfer in self._transfers.values():
            self._send_release(transfer)
        self.forget_pulls()

    def forget_pulls(self) -> None:
        """The nodes forget them too at the end of an epoch. The parts that have arrived stay valid."""
        for transfer in self._transfers.values():
            if transfer.read is not None:
                self._bulk.cancel_read(transfer.read)
                transfer.request.replace_buffer(transfer.key)
        self._transfers.clear()
        self.request = self.lost_block = None

    def _send_pull(self, transfer: _PartTransfer, owner: Member, is_retry: bool = False) -> None:
        request_id = self._last_request_id = RequestId(self._last_request_id + 1)
        region = transfer.request.missing_parts[transfer.key][0]
        transfer.owner = owner
        transfer.pull = make_pull(transfer.view.epoch, request_id, transfer.version, transfer.key[1], region)
        transfer.pull.is_repair = owner is not transfer.primary
        transfer.pull.is_retry = is_retry
        self._transfers[request_id] = transfer
        self._network.send(owner.address, transfer.pull)

    def _send_release(self, transfer: _PartTransfer) -> None:
        self._network.send(transfer.owner.address, Release(transfer.pull.epoch, transfer.pull.request_id))

    def _finish_read(self, request_id: RequestId, error: OSError | None) -> None:
        if (transfer := self._transfers.pop(request_id, None)) is None:
            return
        transfer.read = None
        self._send_release(transfer)
        if error is None:
            self._finish_part(transfer)
        else:
            self._retry_transfer(transfer, error)

    def _retry_transfer(self, transfer: _PartTransfer, error: OSError | None) -> None:
        if (owner := transfer.retries.take_source(error)) is None:
            self._on_unreachable(transfer.first_owner.address)
        else:
            self._send_pull(transfer, owner, is_retry=True)

    def _finish_part(self, transfer: _PartTransfer) -> None:
        del transfer.request.missing_parts[transfer.key]
        if not transfer.request.missing_parts:
            transfer.request.finish()
            self.forget_pulls()
