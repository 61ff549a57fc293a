"""A scheduler and its transfer layer on a real store. The test supplies every event and the time."""

from contextlib import chdir
from functools import cache
from math import inf

import numpy as np

from reorder.executor.worker import TaskRunner
from reorder.node.context import EpochContext
from reorder.node.scheduling.actions import (
    KillTask,
    ReportSquash,
    RequestKeys,
    StartTask,
    StopTask,
    TaskFinished,
    Tick,
)
from reorder.node.scheduling.scheduler import Scheduler
from reorder.node.transfer.engine import TransferEngine
from reorder.node.transfer.events import InputResolved
from reorder.node.transfer.partial_copies import PartialCopies
from reorder.primitives.execution import KEYS_REQUESTED
from reorder.primitives.expressions import Stored
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import get_output_blocks
from reorder.primitives.stage import (
    Descriptor,
    Environment,
    Loop,
    Operand,
    Output,
    Stage,
    encode_inline,
    make_identity_axes,
)
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.grid import get_region_slices, make_regular_chunks
from reorder.protocol.messages import Command, Dispatch
from reorder.protocol.version import Placement, Version
from reorder.storage.mapper import LocationMapper
from tests.simulation.kernels import TaskCapture, TaskState
from tests.simulation.processes import StoppableProgress

calls = []
"""The first element of each tile that increment_tile has received."""


def increment_tile(tile):
    calls.append(int(tile.flat[0]))
    TaskCapture.state.outputs.append(("stdout", f"{calls[-1]} "))
    if (tile < 0).any():
        raise ValueError("negative input")
    return tile + 1


def make_version(version_id, shape, block_shape, serial=None):
    blocks = tuple(map(make_regular_chunks, shape, block_shape))
    block_count = int(np.prod([-(-length // size) for length, size in zip(shape, block_shape, strict=True)]))
    return Version(serial or version_id, "<i8", blocks, Placement(block_count, 1, 0), version_id)


def make_dispatch(sequence, source, output_id, serial=None, **options):
    """Return a launch of increment_tile on tiles of one element, with the blocks of source."""
    loop = Loop(tuple(((1, length),) for length in source.shape), source.blocks, source.placement)
    axes = make_identity_axes(len(source.shape))
    blocks = get_output_blocks(loop, axes, source.shape)
    output = Output(Version(serial or output_id, "<i8", blocks, source.placement, output_id), axes)
    stage = Stage(loop, (Operand(Stored(source), axes),), (output,), pack_importable(increment_tile), True)
    descriptor = encode_inline(Descriptor([stage], [Environment()]))
    return Dispatch(1, None, 2, sequence, descriptor, [], False, False, **options), output.version


class ScriptedNode:
    """Member 0 is the primary of the only shard, and member 1 its backup."""

    def __init__(self, store, index=0, executor_count=1, memory_bytes=1 << 20, names="ab"):
        self.store, self.index = store, index
        self.jobs, store.start_job = [], self._queue_job
        """advance finishes them, unless holds_jobs is set."""
        self.holds_jobs = False
        self.members = tuple(
            Member(name, 0, name, name, name, executor_count, memory_bytes, 0, ()) for name in names
        )
        self.scheduler = Scheduler(self.members[index], store)
        self.now = 0.0
        self.sent, self.reads, self.cancelled_reads, self.suspects = [], [], [], []
        self.access_key = b"key"
        self.requests = {}
        """By slot, as are the three sets below."""
        self.stopped, self.keyed, self.killed = set(), set(), set()
        self._progress = StoppableProgress([0] * 4)
        self._runner = TaskRunner(
            LocationMapper(store.get_arena_descriptors()), TaskCapture(), self._progress
        )
        self.context = None
        self.begin_epoch()

    def send(self, peer, message):
        self.sent.append(message)

    def start_read(self, read):
        self.reads.append(read)

    def cancel_read(self, read):
        self.cancelled_reads.append(read)

    def _queue_job(self, function, buffers, callback):
        run_job = cache(lambda: function([self.store.get_memory(buffer) for buffer in buffers]))
        self.jobs.append(lambda: callback(run_job()))
        return run_job

    def begin_epoch(self, driver="driver", holders=(0, 1)):
        if self.context is not None:
            self.context.is_current = False
            self._perform_actions(self.scheduler.end_epoch())
        epoch = self.context.epoch + 1 if self.context else 1
        view = View(epoch, self.members, (Shard(holders),), 2, driver, Catalog())
        self.context = EpochContext(view, self.index, self, self, self.store, self.suspects.append)
        self.tree = self.context.tree
        self.transfers = TransferEngine(self.context, set(), PartialCopies(self.store))
        self.scheduler.begin_epoch(self.context, self.transfers.resolver)

    def add_version(self, version_id, values, block_shape):
        version = make_version(version_id, values.shape, block_shape)
        self.add_blocks(version, values)
        return version

    def add_blocks(self, version, values, blocks=None):
        for block in blocks or range(version.placement.block_count):
            data = values[get_region_slices(version.get_block_region(block))].tobytes()
            buffer = self.store.allocate(len(data))
            self.store.get_memory(buffer)[:] = data
            self.transfers.resolver.add_block((version.id, block), buffer)
            self.store.release(buffer)
        self.advance()

    def read_block(self, version, block=0):
        buffer = self.store.acquire((version.id, block))
        values = np.frombuffer(self.store.get_memory(buffer), version.dtype).tolist()
        self.store.release(buffer)
        return values

    def handle_event(self, event):
        if isinstance(event, Command):
            self.tree.forward_command(event)
            self.sent.clear()
            if not self.index and hasattr(event, "sequence"):
                self.tree.launches.record_child_watermark("b", event.sequence)
        self._perform_actions(self.scheduler.handle_event(event))
        self.advance()

    def advance(self):
        while self.jobs and not self.holds_jobs:
            self.jobs.pop(0)()
        for event in self.transfers.advance():
            if isinstance(event, InputResolved):
                self._perform_actions(self.scheduler.handle_event(event))
        self._perform_actions(self.scheduler.advance(self.now))
        self.scheduler.result_receiver.request_results()
        if self.transfers.events or (self.jobs and not self.holds_jobs):
            self.advance()

    def pass_time(self, seconds, *current_tiles):
        self.now += seconds
        self.handle_event(Tick(self.now, dict(zip(sorted(self.requests), current_tiles, strict=True))))

    def finish_task(self, slot=0, seconds=0.25, tiles_until_stop=inf):
        request, TaskCapture.state = self.requests.pop(slot), TaskState()
        self._progress[KEYS_REQUESTED], self._progress.tiles_until_stop = slot in self.keyed, tiles_until_stop
        with chdir("."):
            result = self._runner.run_task(request)
        self.now += seconds
        self.handle_event(TaskFinished(slot, result, self.now))

    def finish_all_tasks(self):
        while self.requests:
            self.finish_task(min(self.requests))

    def split_first_task(self):
        """Let the task of block 0 take 0.25 s per tile, so that it is stopped after two of them."""
        self.pass_time(0.25, 1)
        self.pass_time(0.2, 1)
        assert self.stopped == {0}
        self.finish_task(seconds=0.05, tiles_until_stop=2)

    def _perform_actions(self, actions):
        slot_sets = {StopTask: self.stopped, RequestKeys: self.keyed, KillTask: self.killed}
        for action in actions:
            if isinstance(action, StartTask):
                assert action.slot not in self.requests
                self.requests[action.slot] = action.request
                for slots in slot_sets.values():
                    slots.discard(action.slot)
            elif not isinstance(action, ReportSquash):
                slot_sets[type(action)].add(action.slot)
