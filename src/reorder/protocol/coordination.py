"""Messages between the coordinators and their clients: nodes, the driver and administrative commands."""

import zlib

from msgspec import Struct, msgpack

from reorder.protocol.cluster import Cut, CutCommitted, Member, Rejected, ShardsReleased, Shutdown, View

HEARTBEAT_INTERVAL = 0.5
"""Seconds between the heartbeats of a node or driver."""


class DriverIdentity(Struct, frozen=True, array_like=True):
    name: str
    """Peer name in the transport. It must differ for every connection of a client."""
    software: tuple[tuple[str, str], ...]


class ControlMessage(Struct, tag=True, array_like=True):
    """Base of every message that a coordinator sends or receives, except the notices."""


class FindLeader(ControlMessage):
    """Answered by LeaderContact or NotLeader."""


class LeaderContact(ControlMessage):
    """The sender is the leader and has a quorum."""

    term: int
    time: float
    """On the leader's clock."""
    coordinators: tuple[str, ...]
    is_probe: bool = False
    """Answer at once with a heartbeat."""


class NotLeader(ControlMessage):
    coordinators: tuple[str, ...]


class Heartbeat(ControlMessage):
    """Repeats all of the sender's reports about epoch, so a new leader needs nothing from the old one."""

    epoch: int
    """Of the newest view that the sender has, or 0."""
    contact_term: int
    contact_time: float
    """Echo of the last LeaderContact."""
    suspects: list[str | None]
    metrics: dict[str, float]


class NodeHeartbeat(Heartbeat):
    member: Member
    repaired_shards: list[int]
    former_shards: list[int]
    """Shards that the node keeps as a former holder."""


class DriverHeartbeat(Heartbeat):
    identity: DriverIdentity


class DetachRequest(ControlMessage):
    """The driver is closing."""


class CommitRequest(ControlMessage):
    epoch: int
    cut: Cut


class EncodedView(ControlMessage):
    """A view that is encoded and compressed once for all of its receivers."""

    epoch: int
    data: bytes


def encode_view(view: View) -> EncodedView:
    return EncodedView(view.epoch, zlib.compress(msgpack.encode(view), 1))


def decode_view(message: EncodedView) -> View:
    return msgpack.decode(zlib.decompress(message.data), type=View)


LinkMessage = LeaderContact | NotLeader | EncodedView | CutCommitted | ShardsReleased | Rejected | Shutdown
"""What the endpoint of a node or driver must decode and pass to CoordinatorLink.handle_message."""


class ReplicaStatus(Struct):
    address: str
    is_reachable: bool
    is_voting: bool
    """False until a restarted replica has caught up."""
    log_index: int


class MemberStatus(Struct):
    member: Member
    heartbeat_age: float
    """Seconds since the last heartbeat."""
    epoch: int
    """Of the newest view that the node has confirmed."""
    metrics: dict[str, float]


class ClusterStatus(ControlMessage):
    leader: str
    term: int
    replicas: list[ReplicaStatus]
    epoch: int
    """0 until the first expected_node_count nodes have joined."""
    epoch_reason: str
    members: list[MemberStatus]
    joining_nodes: list[str]
    """Ids of the nodes that wait for an epoch which includes them."""
    is_forming: bool
    """The leader waits for the nodes of a first start or of a restart of the whole cluster."""
    replica_count: int
    shard_count: int
    repairing_shard_count: int
    """Shards for which some holder has not reported, in this epoch, that it has every committed block."""
    driver: str | None
    driver_metrics: dict[str, float]
    cut_number: int
    version_count: int
    binding_count: int
    catalog_bytes: int
    """Total size of the committed versions, counting one copy."""
    eviction_count: int
    leader_cpu_seconds: float


class StatusRequest(ControlMessage):
    """Answered by ClusterStatus or NotLeader."""


class ReplaceRequest(ControlMessage):
    old_address: str
    new_address: str


class ShutdownRequest(ControlMessage):
    """Stop the nodes and the replicas."""


class RequestDone(ControlMessage):
    error: str | None = None


ClientRequest = FindLeader | NodeHeartbeat | DriverHeartbeat | DetachRequest | CommitRequest
AdminRequest = StatusRequest | ReplaceRequest | ShutdownRequest
AdminReply = ClusterStatus | RequestDone | NotLeader
