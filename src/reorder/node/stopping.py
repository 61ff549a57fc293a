"""How a node saves its blocks when it stops, and how it reports the outcome."""

import asyncio
from enum import IntEnum

from reorder.errors import ClusterError
from reorder.protocol.version import BlockKey
from reorder.storage.store import BlockStore

SAVED_MARKER_NAME = "blocks-saved"
"""Exists in a node's directory from a successful save until the next start."""
INCOMPLETE_MARKER_NAME = "blocks-missing"
"""Exists from a stop during a repair until the next start."""
SAVING_MARKER_NAME = "save-started"
"""Exists from the start of a save until it succeeds, or until the next start."""


class StopFailure(IntEnum):
    """Exit codes of a node."""

    SAVE = 3
    HANDOVER = 4


class NodeStopError(ClusterError):
    def __init__(self, failure: StopFailure, message: str) -> None:
        super().__init__(message)
        self.failure = failure


async def save_blocks(store: BlockStore, committed_keys: list[BlockKey]) -> None:
    """Make committed_keys durable, or raise NodeStopError. No other block is used after a restart."""
    for key in set(store.get_keys()).difference(committed_keys):
        store.discard(key)
    result: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()
    store.persist_before_exit(committed_keys, result.set_result)
    if (disk_error := await result) is not None:
        raise NodeStopError(StopFailure.SAVE, f"not every committed block could be saved: {disk_error}")
