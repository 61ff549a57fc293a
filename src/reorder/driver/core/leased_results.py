"""Reads the large results of tasks. Their launch stays open on the node until the lease is released."""

from collections.abc import Callable
from functools import partial

import numpy as np

from reorder.driver.core.dispatch import Dispatcher
from reorder.protocol.bulk import MAX_READ_ATTEMPTS, BulkNetwork, BulkRead, LeasedRegion, ReleaseBuffers
from reorder.protocol.messages import RESULT_CHANNEL, ResultLease, TaskOutput


class LeasedResultReader:
    """on_unreachable(address) runs when every attempt to read a result from that member has failed."""

    def __init__(self, bulk: BulkNetwork, on_unreachable: Callable[[str], None]) -> None:
        self._bulk = bulk
        self._on_unreachable = on_unreachable
        self._reads: dict[ResultLease, BulkRead] = {}

    def start_reads(self, dispatcher: Dispatcher) -> None:
        """Take the leases that have reached the root of the tree."""
        for lease in dispatcher.tree.result_leases:
            self._start_read(dispatcher, lease, 1)
        dispatcher.tree.result_leases.clear()

    def end_epoch(self) -> None:
        while self._reads:
            self._bulk.cancel_read(self._reads.popitem()[1])

    def _start_read(self, dispatcher: Dispatcher, lease: ResultLease, attempt_count: int) -> None:
        if not dispatcher.tree.launches.is_open(lease.key[0]):
            _release_lease(dispatcher, lease)
            return
        source = LeasedRegion.from_buffer(dispatcher.view.epoch, lease.location)
        data = np.empty(source.nbytes, np.uint8).data
        on_end = partial(self._finish_read, dispatcher, lease, attempt_count, data)
        read = self._reads[lease] = BulkRead(lease.address, lease.access_key, source, data, on_end)
        self._bulk.start_read(read)

    def _finish_read(
        self,
        dispatcher: Dispatcher,
        lease: ResultLease,
        attempt_count: int,
        data: memoryview,
        error: OSError | None,
    ) -> None:
        if self._reads.pop(lease, None) is None:
            return
        if error is None:
            dispatcher.tree.outputs.append(TaskOutput(lease.key, RESULT_CHANNEL, data))
            _release_lease(dispatcher, lease)
        elif attempt_count < MAX_READ_ATTEMPTS:
            self._start_read(dispatcher, lease, attempt_count + 1)
        else:
            self._on_unreachable(lease.address)


def _release_lease(dispatcher: Dispatcher, lease: ResultLease) -> None:
    dispatcher.network.send(lease.address, ReleaseBuffers(lease.epoch, lease.request_id))
