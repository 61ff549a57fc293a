"""Encrypts a replica's log, which holds values of the user such as attributes. This is file version 3.

After the header come frames of AES-256-GCM, one per write. Their plaintext is a file of an earlier version.
A release that does not know this version refuses the file.
"""

import os
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from reorder.consensus.log import Disk

_PREFIX = b"REORDLOG" + (3).to_bytes(4, "little")
_HEADER = struct.Struct("<12s32s16sI")
"""The prefix, a salt that is new for each file, a value that identifies the key, and their CRC-32."""
_FRAME_HEADER = struct.Struct("<I12s")
"""The length of the ciphertext with its tag, and the random nonce."""
_DAMAGE_MARKER = b"\0"
"""Follows the intact frames of a damaged file. It is no record, so the log counts as torn."""


class EncryptedDisk:
    """See log.Disk. The first write must replace the content, as that of a Log does."""

    def __init__(self, disk: Disk, secret: bytes) -> None:
        self._disk = disk
        self._secret = secret
        self._cipher: AESGCM | None = None

    @property
    def error(self) -> str | None:
        return self._disk.error

    def read(self) -> tuple[bytes, bool]:
        data, is_current = self._disk.read()
        return decrypt_log(data, self._secret), is_current

    def write(self, data: bytes, replace: bool, is_voting: bool, on_durable: Callable[[], None]) -> None:
        header = b""
        if replace:
            header, self._cipher = _make_header(self._secret, os.urandom(32))
        if self._cipher is None:
            raise RuntimeError("the first write to an EncryptedDisk must have replace=True")
        if data:
            ciphertext = self._cipher.encrypt(nonce := os.urandom(12), data, None)
            data = _FRAME_HEADER.pack(len(ciphertext), nonce) + ciphertext
        self._disk.write(header + data, replace, is_voting, on_durable)


def _make_header(secret: bytes, salt: bytes) -> tuple[bytes, AESGCM]:
    key_material = HKDF(SHA256(), 48, salt, b"reorder coordinator log").derive(secret)
    key, key_id = key_material[:32], key_material[32:]
    return _HEADER.pack(_PREFIX, salt, key_id, zlib.crc32(salt + key_id)), AESGCM(key)


def is_log_encrypted(data: bytes) -> bool:
    return data.startswith(_PREFIX)


def decrypt_log(data: bytes, secret: bytes) -> bytes:
    """Return the plaintext up to the first damaged frame. A file of another version is returned unchanged."""
    if not is_log_encrypted(data):
        return data
    if len(data) < _HEADER.size:
        return _DAMAGE_MARKER
    _, salt, key_id, checksum = _HEADER.unpack_from(data)
    if checksum != zlib.crc32(salt + key_id):
        return _DAMAGE_MARKER
    header, cipher = _make_header(secret, salt)
    if not data.startswith(header):
        raise ValueError("the coordinator log belongs to a cluster with another connection file")
    parts, offset = [], _HEADER.size
    with suppress(InvalidTag, struct.error):
        while offset < len(data):
            length, nonce = _FRAME_HEADER.unpack_from(data, offset)
            start = offset + _FRAME_HEADER.size
            parts.append(cipher.decrypt(nonce, data[start : start + length], None))
            offset = start + length
    return b"".join(parts) + (b"" if offset == len(data) else _DAMAGE_MARKER)
