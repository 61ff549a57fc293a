"""A simulated storage.interface.Store, and the executor's view of it.

Memory is recycled and poisoned, so a stale lease or an early release yields wrong bytes. Every store of a
cluster shares one StorageRegistry, which also checks that all copies of a key are equal.
"""

from functools import cache
from itertools import count
from math import prod

from reorder.protocol.grid import get_region_shape
from reorder.protocol.messages import Location
from reorder.protocol.version import decode_dtype
from reorder.storage.interface import (
    CACHE_VERSION_ID,
    ArenaUnavailableError,
    Buffer,
    CorruptSegmentError,
    StorageFullError,
)

POISON = b"\xa5"


class Violation(AssertionError):
    """The system under test broke a promise or an invariant."""


class StorageRegistry:
    def __init__(self, scheduler):
        self.random = scheduler.random
        self.numbers = count(1)
        self.array_owners = {}
        """The SimulatedBulk of each driver that has leased an array, by access key."""
        self.stores = {}
        """By arena token, including the stores of dead nodes."""
        self.segments = {}
        """The files that exist, by path."""
        self.contents = {}
        self.owners = {}
        """The (node id, host) pairs that have ever held each key."""

    def record_copy(self, key, data, owner):
        if self.contents.setdefault(key, data) != data:
            raise Violation(f"node {owner[0]} stored other bytes under key={key} than an earlier copy has")
        self.owners.setdefault(key, set()).add(owner)

    def check_input(self, part):
        """A result may stand only if the memory that the task read still held its input."""
        key, source = part.key, part.source
        expected = self.contents.get(key, b"")
        nbytes = prod(get_region_shape(part.region)) * decode_dtype(part.dtype_code).itemsize
        if (
            isinstance(source, Location)
            and nbytes == len(expected)
            and not source.is_segment
            and self.stores[source.token].slots[source.offset][part.offset :][:nbytes] != expected
        ):
            raise Violation(f"a task read recycled memory instead of key={key}")

    def read_segment(self, path):
        """Return the bytes, or None if the file is missing or corrupt."""
        segment = self.segments.get(path)
        return None if segment is None or segment.is_corrupt else segment.data

    def open_arena(self, token):
        """Return the store, or None. The arena of a dead node is readable only if it was already mapped."""
        store = self.stores[token]
        return store if store.process.is_alive or self.random.random() < 0.5 else None


class Segment:
    def __init__(self, path, data):
        self.location = Location(path, 0, len(data), 0, is_segment=True)
        self.data = data
        self.is_corrupt = False


class NodeDisk:
    """Outlives the runs of a node."""

    def __init__(self, links=()):
        self.links = dict(links)
        """Segment by key."""
        self.synced_keys = set(self.links)

    def lose_power(self, random):
        for key in [key for key in self.links if key not in self.synced_keys]:
            if random.random() < 0.7:
                del self.links[key]
            elif random.random() < 0.5:
                self.links[key] = Segment(self.links[key].location.path, self.links[key].data)
                self.links[key].is_corrupt = True


class _Block(Buffer):
    __slots__ = ("keys", "pin_count", "segment")

    def __init__(self, location, pin_count, segment=None):
        super().__init__(location)
        self.keys = {}
        self.pin_count = pin_count
        self.segment = segment


class SimulatedStore:
    def __init__(self, registry, process, disk, owner, post_callback, write_behind_probability):
        """post_callback(callback, *arguments) runs callback later, on the node's event loop."""
        self.process = process
        self.epoch = 0
        self.slots = []
        self.blocks = {}
        self.pin_count = 0
        self.reserved_bytes = 0
        self.full_probability = 0.0
        """The probability that an allocation or a durable write finds no space."""
        self.token = next(registry.numbers)
        self._registry = registry
        self._random = registry.random
        self._disk = disk
        self._owner = owner
        self._post_callback = post_callback
        self._write_behind_probability = write_behind_probability
        self._free_slots = {}
        self._on_loss = None
        self._is_releasing_memory = False
        registry.stores[self.token] = self
        restored = {}
        for key, old_segment in disk.links.items():
            if old_segment not in restored:
                segment = self._create_segment(old_segment.data)
                segment.is_corrupt = old_segment.is_corrupt
                restored[old_segment] = _Block(segment.location, 0, segment)
            block = self.blocks[key] = restored[old_segment]
            block.keys[key] = None
            disk.links[key] = block.segment

    def set_loss_handler(self, handler):
        self._on_loss = handler

    def allocate(self, nbytes, spare_bytes=0):
        if self.full_probability and self._random.random() < self.full_probability:
            self.discard_version(CACHE_VERSION_ID)
            raise StorageFullError(f"cannot allocate {nbytes} bytes")
        free_slots = self._free_slots.get(nbytes)
        if not free_slots:
            free_slots = [len(self.slots)]
            self.slots.append(bytearray(POISON * nbytes))
        self.pin_count += 1
        return _Block(Location("arena", free_slots.pop(), nbytes, self.token), 1)

    def insert(self, key, buffer):
        if not buffer.pin_count and not buffer.keys:
            raise Violation(f"key={key} was given a recycled buffer")
        data = buffer.segment.data if buffer.location.is_segment else bytes(self.get_memory(buffer))
        if key[0] != CACHE_VERSION_ID:
            self._registry.record_copy(key, data, self._owner)
        if key not in self.blocks:
            self.blocks[key] = buffer
            buffer.keys[key] = None
            if self._random.random() < self._write_behind_probability:
                self._post_callback(self._write_behind, key)

    def alias(self, key, source_key):
        if key not in self.blocks:
            self.insert(key, self.blocks[source_key])

    def get_aliases(self, key, max_count):
        keys = list(self.blocks[key].keys) if key in self.blocks else []
        return [alias for alias in keys[:max_count] if alias != key]

    def acquire(self, key):
        block = self.blocks.get(key)
        if block is not None:
            block.pin_count += 1
            self.pin_count += 1
        return block

    def retain(self, buffer):
        if buffer.pin_count <= 0:
            raise Violation(f"the buffer at {buffer.location} is not pinned")
        buffer.pin_count += 1
        self.pin_count += 1

    def release(self, buffer):
        if buffer.pin_count <= 0:
            raise Violation(f"the buffer at {buffer.location} is not pinned")
        buffer.pin_count -= 1
        self.pin_count -= 1
        self._recycle_unused_block(buffer)

    def discard(self, key):
        block = self.blocks.pop(key, None)
        if block is not None:
            del block.keys[key]
            self._disk.links.pop(key, None)
            self._disk.synced_keys.discard(key)
            self._recycle_unused_block(block)

    def discard_version(self, version_id):
        for key in [key for key in self.blocks if key[0] == version_id]:
            self.discard(key)

    def __contains__(self, key):
        return key in self.blocks

    def get_keys(self):
        return list(self.blocks)

    def is_disk_suspect(self):
        return False

    def get_metrics(self):
        return {"memory_used_bytes": 0, "disk_used_bytes": 0, "spilled_bytes": 0}

    def get_unbacked_bytes(self):
        return 0

    def release_memory(self, unbacked_bytes):
        def finish_write():
            self._is_releasing_memory = False

        if not self._is_releasing_memory and self._random.random() < 0.3:
            self._is_releasing_memory = True
            self._post_callback(finish_write)

    def is_releasing_memory(self):
        return self._is_releasing_memory

    def reserve_memory(self, unbacked_bytes):
        self.reserved_bytes = unbacked_bytes

    def get_memory(self, buffer):
        return memoryview(self.slots[buffer.location.offset])

    def open_memory(self, buffer, callback, part=None):
        if buffer.location.is_segment:
            self._post_callback(lambda: callback(self._registry.read_segment(buffer.location.path)))
        else:
            callback(self.get_memory(buffer))

    def start_job(self, function, buffers, callback):
        @cache
        def run_job():
            return function([self.get_memory(buffer) for buffer in buffers])

        def finish_job():
            self._post_callback(callback, run_job())

        self._post_callback(finish_job)
        return run_job

    def copy_from(self, location, epoch, buffer, callback):
        def finish_copy():
            if location.is_segment:
                data = self._registry.read_segment(location.path)
            else:
                owner = self._registry.open_arena(location.token)
                data = owner.slots[location.offset] if owner and owner.epoch == epoch else None
            if data is not None:
                self.get_memory(buffer)[:] = data
            self._post_callback(callback, data is not None)

        self._post_callback(finish_copy)

    def set_epoch(self, epoch):
        self.epoch = epoch

    def discard_segment(self, path):
        self._registry.segments.pop(path, None)
        for key, block in list(self.blocks.items()):
            if block.location.path == path:
                self.discard(key)
                self._on_loss()

    def persist(self, keys, callback):
        self._post_callback(self._write_durably, list(keys), callback)

    def persist_revocably(self, keys, callback):
        self.persist(keys, callback)

    def _write_durably(self, keys, callback):
        for key in keys:
            block = self.blocks.get(key)
            if block is None or key in self._disk.synced_keys:
                continue
            if self._random.random() < self.full_probability:
                return callback(f"block {key} does not fit on the disk")
            if block.segment is not None and block.segment.is_corrupt:
                path = block.location.path
                self.discard_segment(path)
                return callback(str(CorruptSegmentError(path)))
            self._write_behind(key)
            self._disk.synced_keys.add(key)
        return callback(None)

    def _create_segment(self, data):
        segment = Segment(f"segment-{next(self._registry.numbers)}", data)
        self._registry.segments[segment.location.path] = segment
        return segment

    def _write_behind(self, key):
        """Write the block of key to a segment, and perhaps evict it."""
        block = self.blocks.get(key)
        if block is None:
            return
        if block.segment is None:
            block.segment = self._create_segment(bytes(self.get_memory(block)))
        elif block.segment.is_corrupt and self._random.random() < 0.5:
            # The real store verifies a restored segment before it links another key to it.
            self.discard_segment(block.location.path)
            return
        self._disk.links[key] = block.segment
        if not block.pin_count and not block.location.is_segment and self._random.random() < 0.5:
            self._free_slot(block)
            block.location = block.segment.location

    def _recycle_unused_block(self, block):
        if block.keys or block.pin_count:
            return
        if block.segment is not None:
            self._registry.segments.pop(block.segment.location.path, None)
        if not block.location.is_segment:
            self._free_slot(block)

    def _free_slot(self, block):
        self.get_memory(block)[:] = POISON * block.nbytes
        self._free_slots.setdefault(block.nbytes, []).append(block.location.offset)

    def has_intact_copy(self, key):
        block = self.blocks.get(key)
        return block is not None and not (block.location.is_segment and block.segment.is_corrupt)

    def get_evicted_segments(self):
        return [block.segment for block in self.blocks.values() if block.location.is_segment]


class SimulatedMapper:
    """A storage.mapper.LocationMapper over simulated stores."""

    def __init__(self, registry, store):
        self._registry = registry
        self._store = store
        self._task_peers = []

    def map_input(self, location):
        if location.is_segment:
            data = self._registry.read_segment(location.path)
            if data is None:
                raise CorruptSegmentError(location.path)
            return data
        owner = self._registry.open_arena(location.token)
        if owner is None:
            raise ArenaUnavailableError(f"the owner of arena {location.token} has exited")
        if owner is not self._store:
            self._task_peers.append(owner)
        return memoryview(owner.slots[location.offset]).toreadonly()

    def map_output(self, location):
        return memoryview(self._store.slots[location.offset])

    @property
    def has_peer_inputs(self):
        return bool(self._task_peers)

    def check_epoch(self, epoch):
        if any(owner.epoch != epoch for owner in self._task_peers):
            raise ArenaUnavailableError(f"the owner of an input has left epoch={epoch}")

    def finish_task(self):
        self._task_peers.clear()

    def forget_peers(self):
        """Nothing is mapped between tasks."""
