"""The consumers that wait for a block to appear in this node's store."""

from reorder.node.transfer.events import BlockAwaited, BlockFailure, EventQueue, InputResolved
from reorder.protocol.version import BlockKey


class BlockWaiters:
    """Each wait yields one InputResolved, unless it is cancelled first."""

    def __init__(self, events: EventQueue) -> None:
        self._events = events
        self._consumers: dict[BlockKey, dict[object, None]] = {}
        self.lost_keys: set[BlockKey] = set()
        """Committed blocks that no member has."""

    def wait_for_block(self, consumer: object, key: BlockKey) -> None:
        if key in self.lost_keys:
            self._events.append(InputResolved(consumer, BlockFailure.from_lost_key(key)))
        elif key in self._consumers:
            self._consumers[key][consumer] = None
        else:
            self._consumers[key] = {consumer: None}
            self._events.append(BlockAwaited(key))

    def cancel_wait(self, consumer: object, key: BlockKey) -> None:
        if (consumers := self._consumers.get(key)) is not None:
            consumers.pop(consumer, None)
            if not consumers:
                del self._consumers[key]

    def announce_block(self, key: BlockKey) -> None:
        for consumer in self._consumers.pop(key, ()):
            self._events.append(InputResolved(consumer))

    def announce_loss(self, key: BlockKey) -> None:
        self.lost_keys.add(key)
        self.announce_failure(key, BlockFailure.from_lost_key(key))

    def announce_failure(self, key: BlockKey, failure: BlockFailure) -> None:
        for consumer in self._consumers.pop(key, ()):
            self._events.append(InputResolved(consumer, failure))
