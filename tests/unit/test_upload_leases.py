"""The dispatcher keeps a leased array exactly as long as a node can read it."""

import weakref

import numpy as np
import pytest

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.driver.launch import Origin
from reorder.primitives.stage import Environment, Loop, Output, Stage, make_identity_axes
from reorder.protocol import messages
from reorder.protocol.bulk import MAX_REMOTE_INLINE_BYTES
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.grid import make_regular_chunks
from reorder.protocol.tree import RetireTree
from reorder.protocol.version import Placement, Version

ADDRESSES = ["a:1", "b:1"]


class ModelCluster:
    """A Dispatcher whose nodes receive their commands only in deliver_commands."""

    access_key = b""

    def __init__(self):
        members = tuple(Member(name, 1, name, name, name, 1, 1 << 40, 0, ()) for name in ADDRESSES)
        view = View(1, members, (Shard((0, 1)), Shard((1, 0))), 2, "driver", Catalog(), shards_per_executor=1)
        self.queues = {address: [] for address in ADDRESSES}
        self.trees = [RetireTree(self, 1, ADDRESSES, index) for index in range(2)]
        self.dispatcher = Dispatcher(view, self, self, 8)

    def send(self, address, message):
        if isinstance(message, messages.Report):
            self.dispatcher.tree.handle_report(address, message)
        elif isinstance(message, messages.Command):
            self.queues[address].append(message)

    def lease_array(self, values):
        return messages.Location("", 0, values.nbytes, 0)

    def dispatch_upload(self, node_index):
        """Return a weak reference to the array of one block, whose primary is node_index."""
        values, placement = np.zeros(MAX_REMOTE_INLINE_BYTES + 1, np.uint8), Placement(1, 2, node_index)
        tiles = (make_regular_chunks(values.size, values.size),)
        version, origin = Version(1, "|u1", tiles, placement), Origin(1, "test", "job.py", 1)
        loop = Loop(tiles, (make_regular_chunks(1, 1),), placement)
        stage = Stage(loop, (), (Output(version, make_identity_axes(1)),))
        entry = Entry([StageRecord(stage, origin, Environment(), None, [])], {}, Load(1, 1, 0), origin)
        entry.uploads[version] = values
        self.dispatcher.dispatch_entry(entry)
        return weakref.ref(values)

    def deliver_commands(self, node_index):
        tree, queue = self.trees[node_index], self.queues[ADDRESSES[node_index]]
        for command in queue:
            tree.forward_command(command)
        for command in queue:
            if isinstance(command, messages.Dispatch):
                tree.launches.finish_command(command.sequence)
            elif isinstance(command, messages.StopEffects):
                assert not command.stops_tasks
                tree.barriers.finish_command(command.sequence)
        queue.clear()
        tree.send_report(ADDRESSES[node_index], 0.0)
        self.dispatcher.release_uploads()


def test_array_is_released_when_its_launch_has_finished():
    cluster = ModelCluster()
    reference = cluster.dispatch_upload(0)
    cluster.deliver_commands(1)
    assert reference() is not None
    cluster.deliver_commands(0)
    assert reference() is None


@pytest.mark.parametrize("has_later_launch", [False, True])
def test_squashed_array_is_released_when_its_reader_has_received_the_squash(has_later_launch):
    cluster = ModelCluster()
    reference = cluster.dispatch_upload(0)
    cluster.dispatcher.squash_after(messages.FIRST_TASK_KEY)
    if has_later_launch:
        cluster.dispatch_upload(1)
    cluster.deliver_commands(1)
    assert reference() is not None
    cluster.deliver_commands(0)
    assert reference() is None
