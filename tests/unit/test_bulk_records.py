"""The record layer of data connections, with the test in the middle of both ends."""

import asyncio
import socket
from contextlib import ExitStack

import pytest

from reorder.bulk import records
from reorder.bulk.records import HEADER, SALT_BYTES, TAG_BYTES, RecordError, RecordKind, RecordStream
from reorder.bulk.sockets import DataSocket

ACCESS_KEY = bytes(range(32))
PAYLOAD = b"sixteen bytes..."
RECORD_BYTES = HEADER.size + len(PAYLOAD) + TAG_BYTES


def connect_sockets():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname(), timeout=30), listener.accept()[0]


class InterceptedConnection:
    def __init__(self, stack, reader_key=ACCESS_KEY, owner_salt=None):
        """If owner_salt is given, the reader receives it instead of the owner's."""
        self.owner_tap, owner_end = map(stack.enter_context, connect_sockets())
        self.reader_tap, reader_end = map(stack.enter_context, connect_sockets())
        self.run = stack.enter_context(asyncio.Runner()).run

        async def open_stream(end, access_key, is_owner):
            return await RecordStream.open(DataSocket(end, 30), access_key, is_owner=is_owner)

        def forward_salts():
            self.owner_salt = self.owner_tap.recv(SALT_BYTES)
            self.reader_tap.sendall(owner_salt or self.owner_salt)
            self.owner_tap.sendall(self.reader_tap.recv(SALT_BYTES))

        async def open_streams():
            owner, reader = (
                open_stream(owner_end, ACCESS_KEY, True),
                open_stream(reader_end, reader_key, False),
            )
            return await asyncio.gather(owner, reader, asyncio.to_thread(forward_salts))

        self.owner, self.reader, _ = self.run(open_streams())

    def capture_record(self):
        self.run(self.owner.send_record(RecordKind.DATA, PAYLOAD))
        return self.owner_tap.recv(RECORD_BYTES)

    def deliver_records(self, *chunks):
        self.reader_tap.sendall(b"".join(chunks))
        self.reader_tap.shutdown(socket.SHUT_WR)

    def receive_payload(self):
        payload = bytearray(self.run(self.reader.receive_header(len(PAYLOAD)))[1])
        self.run(self.reader.receive_payload(memoryview(payload)))
        return payload


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def connection(stack):
    return InterceptedConnection(stack)


def test_equal_payloads_arrive_intact_and_never_have_equal_ciphertexts(stack, monkeypatch):
    monkeypatch.setattr(records, "REKEY_BYTES", 3 * len(PAYLOAD))
    ciphertexts, keys = set(), set()
    for connection in (InterceptedConnection(stack), InterceptedConnection(stack)):
        captured = []
        for _ in range(6):
            captured.append(connection.capture_record())
            keys.add(connection.owner._outgoing._key)
        connection.deliver_records(*captured)
        assert [connection.receive_payload() for _ in captured] == [PAYLOAD] * 6
        ciphertexts.update(record[HEADER.size : -TAG_BYTES] for record in captured)
    assert (len(ciphertexts), len(keys), PAYLOAD in ciphertexts) == (12, 6, False)


@pytest.mark.parametrize("index", range(RECORD_BYTES))
def test_altered_record_is_rejected(connection, index):
    record = bytearray(connection.capture_record())
    record[index] ^= 0x10
    connection.deliver_records(record)
    with pytest.raises(RecordError):
        connection.receive_payload()


@pytest.mark.parametrize("order", [(0, 0), (0, 2, 1), (0, 2)], ids=["replayed", "reordered", "omitted"])
def test_record_out_of_sequence_is_rejected(connection, order):
    captured = [connection.capture_record() for _ in range(3)]
    connection.deliver_records(*[captured[index] for index in order])
    assert connection.receive_payload() == PAYLOAD
    with pytest.raises(RecordError, match="record 2 failed authentication"):
        connection.receive_payload()


@pytest.mark.parametrize("length", [0, 1, HEADER.size, RECORD_BYTES - TAG_BYTES, RECORD_BYTES - 1])
def test_truncated_record_is_rejected(connection, length):
    connection.deliver_records(connection.capture_record()[:length])
    with pytest.raises(ConnectionError, match="the connection ended"):
        connection.receive_payload()


def test_replay_of_a_whole_connection_is_rejected(stack, connection):
    second = InterceptedConnection(stack, owner_salt=connection.owner_salt)
    second.deliver_records(connection.capture_record())
    with pytest.raises(RecordError, match="failed authentication"):
        second.receive_payload()


def test_reflected_record_is_rejected(connection):
    connection.run(connection.reader.send_record(RecordKind.DATA, PAYLOAD))
    connection.deliver_records(connection.reader_tap.recv(RECORD_BYTES))
    with pytest.raises(RecordError, match="failed authentication"):
        connection.receive_payload()


def test_other_access_key_is_rejected(stack):
    connection = InterceptedConnection(stack, reader_key=bytes(32))
    connection.deliver_records(connection.capture_record())
    with pytest.raises(RecordError, match="failed authentication"):
        connection.receive_payload()
