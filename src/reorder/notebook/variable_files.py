"""The directory beside the connection file that records the variable names of a notebook.

It holds an index and immutable blobs, which are named by their digests. The cluster knows nothing of it.
"""

import os
import tempfile
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, msgpack

from reorder.primitives.expressions import Expression, Reference
from reorder.primitives.payload import IndexPayload, Payload
from reorder.primitives.remote import PrivatePayload
from reorder.protocol.version import Version
from reorder.transport.credentials import ConnectionInfo

_INDEX_NAME = "index-1"


class ArrayLabel(Struct, frozen=True):
    key: str
    """Of its register."""
    fingerprint: bytes
    """Of the register's value."""
    views: bytes
    """Its one chain, encoded as in Value.views."""
    array_id: str
    alias_group_id: str
    is_writeable: bool
    is_opened_variable: bool
    is_lazy_copy: bool


class VariableLabel(Struct, frozen=True):
    object_id: str
    arrays: list[ArrayLabel]
    """Empty if the object could not be recorded."""
    digests: list[str]
    """Of its blobs, beginning with its pickle. A bare array has none."""


def compute_fingerprint(expression: Expression) -> bytes:
    """Return a digest that every write to an array changes, and that its commit and recovery preserve."""
    return blake2b(msgpack.encode(_describe_node(expression), enc_hook=int), digest_size=16).digest()


def _describe_node(node: Any) -> Any:
    if isinstance(node, Version):
        return node.serial  # Its id changes with each dispatch.
    if type(node) is Reference:  # Saved labels have fingerprints without file_chunks, which changes no value.
        return "Reference", (node.shape, node.dtype_code, node.reference_index)
    if type(node) is IndexPayload:
        return node.data
    if isinstance(node, Payload):
        return (node.public_payload if isinstance(node, PrivatePayload) else node).get_digest()
    if isinstance(node, Struct):
        return type(node).__name__, _describe_node(msgspec.structs.astuple(node))
    return list(map(_describe_node, node)) if isinstance(node, tuple | list) else node


class VariableDirectory:
    def __init__(self, address: str, connection: ConnectionInfo) -> None:
        self.path = Path(f"{os.path.realpath(address)}.variables")
        self._cluster_digest = blake2b(msgpack.encode(connection.credentials), digest_size=16).digest()

    def _check_owner(self) -> None:
        """Loading a pickle runs code, and the parent directory may be shared."""
        status = self.path.lstat()
        if status.st_uid != os.getuid() or status.st_mode & 0o022:
            raise PermissionError(f"other users can write to path={str(self.path)!r}")

    def read_labels(self) -> dict[str, VariableLabel]:
        with suppress(OSError, msgspec.DecodeError):
            index_type = tuple[bytes, dict[str, VariableLabel]]
            cluster_digest, labels = msgpack.decode(self.read_file(_INDEX_NAME), type=index_type)
            if cluster_digest == self._cluster_digest:
                return dict(labels)
        return {}

    def read_file(self, name: str) -> bytes:
        self._check_owner()
        return (self.path / name).read_bytes()

    def write_labels(
        self,
        labels: Mapping[str, VariableLabel],
        serializers: Mapping[str, Callable[[], bytes]],
        retained_digests: Collection[str],
    ) -> None:
        """Replace the index atomically. Remove the blobs that neither labels nor retained_digests name."""
        self.path.mkdir(mode=0o700, exist_ok=True)
        self._check_owner()
        digests = {digest for label in labels.values() for digest in label.digests}
        existing_names = set(os.listdir(self.path))
        for digest in (digests & serializers.keys()) - existing_names:
            self._write_file(digest, serializers[digest]())
        self._write_file(_INDEX_NAME, msgpack.encode((self._cluster_digest, labels)))
        for name in existing_names - {_INDEX_NAME, *digests, *retained_digests}:
            (self.path / name).unlink(missing_ok=True)

    def _write_file(self, name: str, data: bytes) -> None:
        descriptor, temporary_path = tempfile.mkstemp(dir=self.path)
        try:
            with open(descriptor, "wb") as file:
                file.write(data)
            os.replace(temporary_path, self.path / name)
        finally:
            Path(temporary_path).unlink(missing_ok=True)  # A partial file would keep the nodes' disk full.

    def remove_index(self) -> None:
        with suppress(OSError):
            (self.path / _INDEX_NAME).unlink()
