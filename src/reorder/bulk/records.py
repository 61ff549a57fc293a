"""AES-GCM records. docs/operations/security.md specifies the format and the keys.

    owner -> reader    salt
    reader -> owner    salt
    then, both ways    kind (1 byte), payload length (4), ciphertext, tag (16)

The keys derive from the owner's access key and both salts, so each connection and direction has its own. The
nonce is the number of the record and is never sent: a replayed, reordered or omitted record fails its tag.
"""

import secrets
import struct
from enum import IntEnum

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF, HKDFExpand

from reorder.bulk.sockets import DataSocket

KEY_BYTES = SALT_BYTES = 32
TAG_BYTES = 16
NONCE_BYTES = 12
HEADER = struct.Struct(">BI")
"""Kind and payload length. It is the associated data of its record."""
PREFIX_BYTES = HEADER.size + TAG_BYTES
"""The size of an empty record."""
REKEY_BYTES = 1 << 32
"""A direction changes its key after this much ciphertext, which is 1% of the limit that TLS 1.3 sets."""


class RecordKind(IntEnum):
    REQUEST = 1
    DATA = 2
    COMPRESSED_DATA = 3
    END = 4
    """The lease still held after the last byte of the request had been read."""
    UNAVAILABLE = 5
    """Ends a request in place of END. Its data records are void."""


class RecordError(ConnectionError):
    """The peer sent bytes that are not its next authentic record."""


class ScratchBuffer:
    """Uninitialized memory that grows on demand."""

    def __init__(self) -> None:
        self._view = memoryview(bytearray())

    def get_view(self, nbytes: int) -> memoryview:
        if len(self._view) < nbytes:
            self._view = np.empty(nbytes, np.uint8).data
        return self._view[:nbytes]

    def release(self) -> None:
        self._view = memoryview(bytearray())


class _Direction:
    """The key and the record number of one direction of a connection."""

    def __init__(self, access_key: bytes, salt: bytes, sender: bytes) -> None:
        self._key = HKDF(SHA256(), KEY_BYTES, salt, b"reorder bulk 1 from " + sender).derive(access_key)
        self._cipher = AESGCM(self._key)
        self._record_number = self._key_usage_bytes = 0

    def start_record(self, payload_bytes: int) -> tuple[AESGCM, bytes]:
        """Return the cipher and the nonce of the next record. No two calls return the same nonce."""
        if self._key_usage_bytes >= REKEY_BYTES:
            self._key = HKDFExpand(SHA256(), KEY_BYTES, b"reorder bulk 1 rekey").derive(self._key)
            self._cipher, self._key_usage_bytes = AESGCM(self._key), 0
        self._key_usage_bytes += payload_bytes + TAG_BYTES
        self._record_number += 1
        return self._cipher, self._record_number.to_bytes(NONCE_BYTES, "big")


class RecordStream:
    """One task may call send_record while another receives. After any exception, close the connection."""

    def __init__(self, socket: DataSocket, outgoing: _Direction, incoming: _Direction) -> None:
        self.socket = socket
        self._outgoing = outgoing
        self._incoming = incoming
        self._header = b""
        self._prefix = b""
        """The first PREFIX_BYTES of the next record, if they have been received."""
        self._ciphertext = ScratchBuffer()
        self._unsent_records: list[memoryview] = []

    @classmethod
    async def open(cls, socket: DataSocket, access_key: bytes, *, is_owner: bool) -> "RecordStream":
        """Exchange the salts. The peer is authenticated by its first record."""
        own_salt, peer_salt = secrets.token_bytes(SALT_BYTES), bytearray(SALT_BYTES)
        if is_owner:
            await socket.send_all([memoryview(own_salt)])
        await socket.receive_exactly(memoryview(peer_salt))
        if not is_owner:
            await socket.send_all([memoryview(own_salt)])
        salt = own_salt + peer_salt if is_owner else bytes(peer_salt) + own_salt
        from_owner, from_reader = (_Direction(access_key, salt, sender) for sender in (b"owner", b"reader"))
        return cls(socket, from_owner, from_reader) if is_owner else cls(socket, from_reader, from_owner)

    def queue_record(self, kind: RecordKind, payload: bytes | memoryview) -> None:
        """Encrypt payload now. Call flush or send_record before the next queue_record or receive_payload."""
        record = self._ciphertext.get_view(PREFIX_BYTES + len(payload))
        self._unsent_records.append(self._encrypt_record(kind, payload, record))

    async def flush(self) -> None:
        await self.socket.send_all(self._unsent_records)

    async def send_record(self, kind: RecordKind, payload: bytes = b"") -> None:
        """Send a short record, in one system call with the queued one."""
        record = memoryview(bytearray(PREFIX_BYTES + len(payload)))
        self._unsent_records.append(self._encrypt_record(kind, payload, record))
        await self.flush()

    async def receive_header(self, max_payload_bytes: int) -> tuple[int, int]:
        """Return (kind, payload length). Both are unauthenticated until receive_payload has returned."""
        if not self._prefix:
            prefix = bytearray(PREFIX_BYTES)
            await self.socket.receive_exactly(memoryview(prefix))
            self._prefix = bytes(prefix)
        self._header = self._prefix[: HEADER.size]
        kind, payload_bytes = HEADER.unpack(self._header)
        if payload_bytes > max_payload_bytes:
            raise RecordError(f"payload_bytes={payload_bytes} exceeds max_payload_bytes={max_payload_bytes}")
        return kind, payload_bytes

    async def receive_payload(self, target: memoryview, has_successor: bool = False) -> None:
        """Fill target, whose length is the payload's. After an exception its content is arbitrary.

        With has_successor, the same system call receives the header of the next record.
        """
        ciphertext_bytes = len(target) + TAG_BYTES
        received = self._ciphertext.get_view(ciphertext_bytes + has_successor * PREFIX_BYTES)
        received[:TAG_BYTES] = self._prefix[HEADER.size :]
        await self.socket.receive_exactly(received[TAG_BYTES:])
        self._prefix = bytes(received[ciphertext_bytes:])
        cipher, nonce = self._incoming.start_record(len(target))
        try:
            cipher.decrypt_into(nonce, received[:ciphertext_bytes], self._header, target)
        except InvalidTag:
            raise RecordError(f"record {int.from_bytes(nonce, 'big')} failed authentication") from None

    def release_buffer(self) -> None:
        self._ciphertext.release()

    def _encrypt_record(
        self, kind: RecordKind, payload: bytes | memoryview, record: memoryview
    ) -> memoryview:
        header = record[: HEADER.size] = HEADER.pack(kind, len(payload))
        cipher, nonce = self._outgoing.start_record(len(payload))
        cipher.encrypt_into(nonce, payload, header, record[HEADER.size :])
        return record
