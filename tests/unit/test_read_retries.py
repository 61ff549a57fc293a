"""The sources that a node and the driver try after a failed read of a block that is being repaired."""

from collections import deque
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from reorder.driver.core.reads import BlockReader, ReadRequest
from reorder.node.context import EpochContext
from reorder.node.transfer.fetch import BlockFetcher
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.messages import InlinePart, Lease, Location, Missing, Pull
from reorder.protocol.version import Placement, Version

MEMBERS = tuple(Member(name, 0, name, name, name, 1, 1 << 30, 0, ()) for name in "abcde")
VERSION = Version(1, "|u1", (((4, 1),),), Placement(1, 1, 0), 1)
REGION = VERSION.get_block_region(0)
SHARD = Shard(holders=(0, 1), former_holders=(2, 3))
VIEW = View(1, MEMBERS, (SHARD,), 2, "driver", Catalog(versions={VERSION.id: VERSION}))


def start_node_read(network, bulk, report_suspect):
    context = EpochContext(VIEW, 4, network, bulk, Mock(), report_suspect)
    context.network = network
    fetcher = BlockFetcher(context, deque(), Mock())
    transfer = fetcher.fetch_part(object(), VERSION, 0, REGION)
    return fetcher, lambda: transfer.source is not None


def start_driver_read(network, bulk, report_suspect):
    reader, request = BlockReader(network, bulk, report_suspect), ReadRequest([(VERSION, REGION)])
    reader.send_pulls(request, VIEW)
    return reader, lambda: not request.missing_parts


@pytest.mark.parametrize("start_read", [start_node_read, start_driver_read])
@pytest.mark.parametrize("failing_address", ["a", "b", "c"])
def test_failed_read_is_repeated_from_a_former_holder(start_read, failing_address):
    messages, bulk, report_suspect = deque(), Mock(), Mock()
    network = Mock(send=lambda address, message: messages.append((address, message)))
    reader, has_arrived = start_read(network, bulk, report_suspect)
    while messages:
        address, message = messages.popleft()
        if not isinstance(message, Pull):
            continue
        if address == failing_address:
            reader.handle_answer(Lease(1, message.request_id, Location("", 0, 4, 0), b"key"))
            bulk.start_read.call_args.args[0].on_end(ConnectionError())
        elif address == "d":
            reader.handle_answer(InlinePart(1, message.request_id, b"data"))
        else:
            reader.handle_answer(Missing(1, message.request_id))
    report_suspect.assert_not_called()
    assert has_arrived()


def test_uncommitted_block_is_not_requested_from_a_former_holder():
    assert VIEW.get_retry_sources(replace(VERSION, id=2), 0) == list(MEMBERS[:2])
