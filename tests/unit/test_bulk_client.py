"""The order, the credit and the failure of reads. The test plays the transfer process."""

import asyncio
import socket
from unittest.mock import Mock

from reorder.bulk.client import CHUNK_BYTES, CREDIT_BYTES, MIN_COMMIT_CONNECTIONS, BulkClient
from reorder.bulk.reading import ChunkEnded, ConnectionEnded
from reorder.protocol.bulk import BulkRead, LeasedRegion
from reorder.protocol.messages import Location

CREDIT_CHUNKS = CREDIT_BYTES // CHUNK_BYTES


class ScriptedClient:
    def __init__(self, stream_count=1):
        async def open_route(peer, service):
            return Mock(socket=Mock(spec=socket.socket))

        self.workers, self.results = Mock(), {}
        endpoint = Mock(**{"router.open_route": open_route})
        self.client = BulkClient(endpoint, self.workers, stream_count, Mock(), Mock())

    async def start_read(self, name, chunk_count, priority, finished_offsets=(), is_commit_copy=False):
        nbytes = chunk_count * CHUNK_BYTES
        location = Location(name, 0, nbytes, 0)
        source = LeasedRegion(1, location, (nbytes,), 1, ((0, nbytes),))
        read = BulkRead(
            "a:1", b"key", source, location, lambda error: self.results.update({name: error}), priority
        )
        read.finished_offsets.update(finished_offsets)
        read.is_commit_copy = is_commit_copy
        self.client.start_read(read)
        await self.run_callbacks()
        return read

    async def deliver_event(self, event):
        self.client.handle_event(event)
        await self.run_callbacks()

    async def run_callbacks(self):
        for _ in range(10):
            await asyncio.sleep(0)

    def get_requested_names(self):
        return [
            source.location.path for call in self.workers.read_chunk.call_args_list for source in call.args[1]
        ]


def test_background_read_keeps_to_the_credit_and_yields_to_a_later_read():
    async def run_script():
        script = ScriptedClient()
        await script.start_read("copy", CREDIT_CHUNKS + 1, (True, 1))
        await script.start_read("input", 1, (False, 2))
        assert script.get_requested_names() == ["copy"] * CREDIT_CHUNKS
        for _ in range(CREDIT_CHUNKS + 2):
            await script.deliver_event(ChunkEnded(0, True, 0))
        assert script.get_requested_names()[CREDIT_CHUNKS:] == ["input", "copy"]
        assert list(script.results.items()) == [("input", None), ("copy", None)]

    asyncio.run(run_script())


def test_read_requests_only_the_parts_that_an_earlier_one_has_not_finished():
    async def run_script():
        script = ScriptedClient()
        first = await script.start_read("first", 3, ())
        script.client.cancel_read(first)
        for is_complete in (False, True):
            await script.deliver_event(ChunkEnded(0, is_complete, 0))
        assert first.finished_offsets == {CHUNK_BYTES}
        script.workers.reset_mock()
        await script.start_read("second", 3, (), first.finished_offsets)
        for _ in range(2):
            await script.deliver_event(ChunkEnded(0, True, 0))
        calls = [call.args for call in script.workers.read_chunk.call_args_list]
        assert [(sources[0].region[0][0], targets[0][1]) for _, sources, targets in calls] == [
            (0, 0),
            (2 * CHUNK_BYTES, 2 * CHUNK_BYTES),
        ]
        assert script.results["second"] is None

    asyncio.run(run_script())


def test_cancelled_read_ends_only_when_its_chunks_can_no_longer_be_written():
    async def run_script():
        script = ScriptedClient()
        script.client.cancel_read(await script.start_read("copy", CREDIT_CHUNKS + 1, ()))
        script.client.disconnect("a:1")
        await script.run_callbacks()
        script.workers.close_connection.assert_called_once_with(0)
        assert script.results == {}
        await script.deliver_event(ConnectionEnded(0, "closed"))
        assert isinstance(script.results["copy"], ConnectionAbortedError)
        assert script.get_requested_names() == ["copy"] * CREDIT_CHUNKS

    asyncio.run(run_script())


def test_input_does_not_wait_for_the_credit_of_a_commit():
    async def run_script():
        script = ScriptedClient()
        chunk_count = MIN_COMMIT_CONNECTIONS * CREDIT_CHUNKS
        await script.start_read("copy", chunk_count + 1, (False, 1), is_commit_copy=True)
        await script.start_read("input", 1, (False, 2))
        assert script.get_requested_names() == ["copy"] * chunk_count + ["input"]
        await script.deliver_event(ChunkEnded(MIN_COMMIT_CONNECTIONS, True, 0))
        assert script.results == {"input": None}

    asyncio.run(run_script())


def test_peer_with_outstanding_chunks_counts_in_the_division_of_the_streams():
    async def run_script():
        script = ScriptedClient(stream_count=2)
        await script.start_read("first", 1, (), is_commit_copy=True)
        await script.start_read("second", 4 * CREDIT_CHUNKS, ())
        assert script.get_requested_names() == ["first"] + ["second"] * CREDIT_CHUNKS

    asyncio.run(run_script())
