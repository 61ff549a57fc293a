"""Rewrites the encoded expressions of earlier releases, which had a node type Map for a single function."""

from typing import Any

from msgspec import msgpack

_MAP_TAG = "Map"


def migrate_expressions(data: bytes) -> bytes:
    """Return the MessagePack document data with each Map replaced by the equivalent Elementwise."""
    if msgpack.encode(_MAP_TAG) not in data:
        return data
    return msgpack.encode(_migrate_item(msgpack.decode(data)))


def _migrate_item(item: Any) -> Any:
    if type(item) is not list:
        return item
    fields = list(map(_migrate_item, item))
    if fields[:1] != [_MAP_TAG]:
        return fields
    _, shape, dtype_code, operands, function, *error_state = fields
    instruction = [function, [~index for index in range(len(operands))], dtype_code, True, 0, "", 0]
    return ["Formula", shape, dtype_code, operands, [instruction], False, *error_state]
