"""Sources that tasks read over the network, and whose credentials must not be stored."""

import pickle
from typing import Any, NamedTuple

from reorder.primitives.expressions import Expression, Source, iterate_leaves
from reorder.primitives.network_access import network_access
from reorder.primitives.payload import Payload


class RemotePayload(Payload):
    """The payload of such a source in the driver. public_payload is the same without the credentials."""

    __slots__ = ("public_payload",)

    def __init__(self, data: bytes, public_data: bytes) -> None:
        super().__init__(data)
        self.public_payload = Payload(public_data)


class RemoteSourcePickle(NamedTuple):
    """Unpickles as the source in data. Even importing a client library can open a socket."""

    data: bytes

    def __reduce__(self) -> tuple[Any, ...]:
        return load_remote_source, (self.data,)


def load_remote_source(data: bytes) -> Any:
    network_access.require_network()
    return pickle.loads(data)


def reads_remote_source(expression: Expression) -> bool:
    """Call this in the driver: a descriptor that a node has decoded holds plain payloads."""
    return any(
        type(leaf) is Source and type(leaf.source) is RemotePayload for leaf in iterate_leaves(expression)
    )
