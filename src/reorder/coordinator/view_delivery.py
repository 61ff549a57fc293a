"""The leader's delivery of views to the nodes and the driver."""

from msgspec.structs import replace

from reorder.coordinator.leases import LeaseTable
from reorder.coordinator.record import Record
from reorder.protocol.coordination import (
    HEARTBEAT_INTERVAL,
    EncodedView,
    Heartbeat,
    NodeHeartbeat,
    encode_view,
)
from reorder.protocol.network import Network
from reorder.protocol.tree import ROOT, get_subtrees

FAN_OUT = 32
MAX_DIRECT_MEMBER_COUNT = 64
"""A larger cluster gets its views down a tree. Sending them all delays the leader's own heartbeats."""
RELAY_TIMEOUT = HEARTBEAT_INTERVAL
"""After this time, a node that still reports an older epoch gets the view from the leader."""


class ViewSender:
    def __init__(self, record: Record, leases: LeaseTable, network: Network) -> None:
        self._record = record
        self._leases = leases
        self._network = network
        self._node_view: EncodedView | None = None
        self._unconfirmed_epochs: dict[str, int] = {}
        """The one view in flight to each peer. A slow peer skips epochs instead of falling further behind."""
        self._relay_deadline = 0.0

    def broadcast_view(self, driver: str | None, now: float) -> None:
        """Send the view of a new epoch to driver and to the members."""
        self._node_view = None
        if driver is not None:
            self._send_view(driver, now)
        addresses = [member.address for member in self._record.members.values()]
        if len(addresses) <= MAX_DIRECT_MEMBER_COUNT:
            for address in addresses:
                self._send_view(address, now)
            return
        self._relay_deadline = now + RELAY_TIMEOUT
        message = replace(self.get_node_view(), fan_out=FAN_OUT)
        for subtree in get_subtrees(len(addresses), ROOT, FAN_OUT):
            self._network.send(addresses[subtree.start], message)

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat, now: float) -> None:
        if heartbeat.epoch >= self._unconfirmed_epochs.get(peer, 0):
            self._unconfirmed_epochs.pop(peer, None)
        if heartbeat.epoch >= self._record.epoch:
            return
        if not isinstance(heartbeat, NodeHeartbeat):
            is_due = peer == self._record.driver
        elif self._record.members.get(heartbeat.member.node_id) == heartbeat.member:
            is_due = now >= self._relay_deadline
        else:
            is_due = heartbeat.epoch > 0  # A former member must learn that it is out. A new node can wait.
        if is_due:
            self._send_view(peer, now)

    def handle_link_failure(self, peer: str) -> None:
        self._unconfirmed_epochs.pop(peer, None)

    def _send_view(self, peer: str, now: float) -> None:
        if peer in self._unconfirmed_epochs:
            return
        self._unconfirmed_epochs[peer] = self._record.epoch
        if peer == self._record.driver:
            message = encode_view(self._record.make_view(has_bindings=True))
            self._network.send(peer, replace(message, fence=self._leases.get_fence(now)))
        else:
            self._network.send(peer, self.get_node_view())

    def get_node_view(self) -> EncodedView:
        if self._node_view is None:
            self._node_view = encode_view(self._record.make_view(has_bindings=False))
        return self._node_view
