"""Sources whose credentials must not be stored, and those that tasks read over the network."""

from typing import Any, NamedTuple

from reorder.primitives.expressions import Expression, Source, iterate_leaves
from reorder.primitives.network_access import network_access
from reorder.primitives.payload import Payload
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE
from reorder.user_code.class_loading import load_with_protection


class PrivatePayload(Payload):
    """The payload of a source in the driver. public_payload is what a coordinator may store of it."""

    __slots__ = ("public_payload",)

    def __init__(self, data: bytes, public_data: bytes) -> None:
        super().__init__(data)
        self.public_payload = Payload(public_data)


class RemotePayload(PrivatePayload):
    """Of a source that needs the network."""

    __slots__ = ()


class RemoteSourcePickle(NamedTuple):
    """Unpickles as the source in data. Even importing a client library can open a socket."""

    data: bytes

    def __reduce__(self) -> tuple[Any, ...]:
        return load_remote_source, (self.data,)


def load_remote_source(data: bytes) -> Any:
    if (open_source := network_access.open_relayed_source) and (source := open_source(data)) is not None:
        return source
    network_access.require_network()
    return load_with_protection(data)


def has_missing_source(expression: Expression) -> bool:
    """Return whether a later client could not read expression from its stored description."""
    return any(
        type(leaf) is Source
        and isinstance(leaf.source, PrivatePayload)
        and leaf.source.public_payload.data == MISSING_SOURCE_PICKLE
        for leaf in iterate_leaves(expression)
    )


def reads_remote_source(expression: Expression) -> bool:
    """Call this in the driver: a descriptor that a node has decoded holds plain payloads."""
    return any(
        type(leaf) is Source and type(leaf.source) is RemotePayload for leaf in iterate_leaves(expression)
    )


def needs_connection(expression: Expression) -> bool:
    """Like reads_remote_source, without scratch, which an executor reads through a relay."""
    return any(
        type(leaf) is Source and type(leaf.source) is RemotePayload and not leaf.scratch_name
        for leaf in iterate_leaves(expression)
    )
