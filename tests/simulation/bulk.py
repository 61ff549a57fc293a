"""A simulated protocol.bulk.BulkNetwork.

A read copies its bytes some time after its start, whether or not it has been cancelled, and a failed read
leaves poison. A target that is recycled before on_end, or a lease that ends early, thus yields wrong bytes.
"""

import weakref

from reorder.protocol.block_bytes import select_bytes
from reorder.protocol.messages import Location
from tests.simulation.block_stores import POISON
from tests.simulation.network import LINK_TIMEOUT, RETRANSMIT_INTERVAL

FAILURE_PROBABILITIES = (0, 0, 0.01, 0.05)
"""Per read, as if a transfer process had died."""
PAUSE_PROBABILITY = 0.01
"""A read of a faulty transfer process is delayed by up to MAX_PAUSE_SECONDS."""
MAX_PAUSE_SECONDS = 0.5
PART_COUNT = 4
"""A read that fails can have finished some of its parts."""


class SimulatedBulk:
    def __init__(self, cluster, shell, store=None):
        self.access_key = str(store.token if store else shell.process.name).encode()
        self.arrays = []
        self.references = []
        """The client's lease ends with its array. The copies keep a run independent of garbage collection."""
        self.open_reads = {}
        """Whether each has been cancelled."""
        self.resumed_count = 0
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._random = cluster.scheduler.random
        self._shell = shell
        self.process = shell.process
        self._store = store
        self.failure_probability = self._random.choice(FAILURE_PROBABILITIES)

    def start_read(self, read):
        self.open_reads[read] = False
        self.resumed_count += bool(read.finished_offsets)
        self._write_parts(read, self._read_source(self._find_owner(read), read.source), 0.6)
        delay = 2 * self._cluster.network.draw_delay()
        if self._cluster.max_read_seconds:
            delay += self._random.uniform(0, self._cluster.max_read_seconds)
        for link in self._cluster.network.find_slow_links(self.process.name, read.peer):
            delay += link.reserve_bytes(link.read_bytes, self._scheduler.now, is_read=True)
            network = self._cluster.network
            network.slow_read_end_time = max(network.slow_read_end_time, self._scheduler.now + delay)
        if self.failure_probability and self._random.random() < PAUSE_PROBABILITY:
            delay += self._random.uniform(0, MAX_PAUSE_SECONDS)
        self._scheduler.call_later(delay, self._run_read, read, self._scheduler.now + delay + LINK_TIMEOUT)

    def lease_array(self, values):
        self._cluster.storage.array_owners[self.access_key] = self
        self.arrays.append(values.copy())
        self.references.append(weakref.ref(values))
        return Location("", 0, values.nbytes, len(self.arrays) - 1)

    def check_lease(self, source):
        if self.process.is_alive and self._shell.machine.window.dispatcher.view.epoch == source.epoch:
            assert self.references[source.location.token]() is not None, "an upload ended before its read"

    def cancel_read(self, read):
        if read in self.open_reads:
            self.open_reads[read] = True

    def _run_read(self, read, deadline):
        process, owner = self.process, self._find_owner(read)
        if not process.is_alive:
            return
        if isinstance(owner, SimulatedBulk) and not self.open_reads[read]:
            owner.check_lease(read.source)
        is_silent = owner.process.is_paused or owner.process.is_silent
        data = error = None
        view = self._shell.machine.view
        if read.peer not in (view.driver, *(member.address for member in view.members)):
            error = ConnectionAbortedError()  # As BulkClient.disconnect does at a new view.
        elif is_silent or not self._cluster.network.can_dial(process.name, read.peer):
            if self._scheduler.now < deadline and not self.open_reads[read]:
                self._scheduler.call_later(RETRANSMIT_INTERVAL, self._run_read, read, deadline)
                return
            error = TimeoutError()
        elif killing_nodes := [
            end for end in (process, owner.process) if end in self._cluster.transfer_killers
        ]:
            for end in killing_nodes:
                end.machine.machine.handle_transfer_crash(1.0)
        elif self._random.random() >= self.failure_probability:
            data = self._read_source(owner, read.source)
        if data is None or (self.open_reads[read] and self._random.random() < 0.5):
            error = error or ConnectionError()
        self._write_parts(read, data, 0.7 if error else 1)
        process.call_later(self._cluster.network.draw_delay(), self._end_read, read, error)

    def _find_owner(self, read):
        storage = self._cluster.storage
        return storage.array_owners.get(read.access_key) or storage.stores[int(read.access_key)]

    def _write_parts(self, read, data, probability):
        """Finish each remaining part with probability, and leave poison in the others."""
        target = read.target
        if isinstance(target, Location):
            target = memoryview(self._store.slots[target.offset])
        target = target[read.target_offset :][: read.source.nbytes]
        part_bytes = -(-len(target) // PART_COUNT)
        for offset in sorted({*range(0, len(target), part_bytes)} - read.finished_offsets):
            part = target[offset : offset + part_bytes]
            if data is None or self._random.random() >= probability:
                part[:] = POISON * len(part)
            else:
                part[:] = data[offset : offset + part_bytes]
                read.finished_offsets.add(offset)

    def _read_source(self, owner, source):
        if not owner.process.is_alive:
            return None
        if isinstance(owner, SimulatedBulk):
            memory = owner.arrays[source.location.token].tobytes()
        elif source.location.is_segment:
            memory = self._cluster.storage.read_segment(source.location.path)
        else:
            memory = owner.slots[source.location.offset] if owner.epoch == source.epoch else None
        return memory and select_bytes(memory, source.block_shape, source.itemsize, source.region).tobytes()

    def _end_read(self, read, error):
        del self.open_reads[read]
        self._shell.run_callback(read.on_end, error)
