"""Messages between the coordinators and their clients: nodes, the driver and administrative commands."""

import os
import socket
import zlib
from math import inf

from msgspec import Struct, field, msgpack

from reorder.protocol.cluster import (
    Catalog,
    Cut,
    CutCommitted,
    HistoryPosition,
    Member,
    Rejected,
    ShardsReleased,
    Shutdown,
    View,
)
from reorder.protocol.identifiers import Epoch

HEARTBEAT_INTERVAL = 0.5
"""Seconds between the heartbeats of a node or driver."""
MAX_COMPRESSED_VIEW_BYTES = 4 << 20
"""A larger view is mostly compressed bindings. Compressing it again would outlast an election timeout."""
ORIGINAL_HISTORY_ID = "original"
"""The history id of a cluster until `reorder restore` assigns one, and of the releases up to 0.4."""
STANDBY_DRIVER_PREFIX = "checkpoint-standby"
"""Of the peer name of a driver that writes a checkpoint in place of a client."""
FINAL_DRIVER_PREFIX = f"{STANDBY_DRIVER_PREFIX}-final"
"""Of the standby driver of a cluster that is shutting down. It displaces an attached client."""
READER_PREFIX = "reader-"
"""Of the peer name of a read-only client, which is new for each download."""
READER_TIMEOUT = 10.0
"""A node closes the link of a read-only client that is silent for this long, and ends its leases."""


class DriverIdentity(Struct, frozen=True, array_like=True):
    name: str
    """Peer name in the transport. It must differ for every connection of a client."""
    software: tuple[tuple[str, str], ...]
    process: str = field(default_factory=lambda: f"process {os.getpid()} on {socket.gethostname()}")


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
    requests_commit: bool = False
    """The driver should commit what has retired, because primaries are about to move."""
    lease_deadline: float = -inf
    """On the receiver's clock. Until then, this member may run tasks with external effects."""
    position: HistoryPosition | None = None
    history_id: str = ORIGINAL_HISTORY_ID
    is_repair_stalled: bool = False
    """No repair has progressed for a while, so no former holder should expect the release of a shard."""
    requests_speed_probe: bool = False
    """The node should measure its speed, and report it in its metrics."""
    effect_pause_number: int = 0
    """Unless it is 0, the driver should start no launch with side effects, because an epoch is planned."""
    waiting_storage_bytes: int = 0
    """For the driver: the memory and disk of the nodes that wait after repeated evictions."""


class NotLeader(ControlMessage):
    coordinators: tuple[str, ...]
    error: str | None = None
    """Why the sender cannot vote, or refuses another replica."""


class CheckPeer(ControlMessage):
    """From the leader: send Ping to address, and report its Pong as PeerReached."""

    address: str
    check_time: float
    """On the leader's clock. Together with the two ends, it identifies the check."""


class Ping(ControlMessage):
    check_time: float
    padding: bytes = b""
    """Returned in the Pong, so that a link which drops only large packets fails the check."""


class Pong(ControlMessage):
    check_time: float
    padding: bytes = b""


class PeerReached(ControlMessage):
    address: str
    check_time: float


class MeasureLink(ControlMessage):
    """From the leader: run a LinkProbe with the nodes at addresses, and answer with LinkMeasured."""

    number: int
    addresses: list[str]
    target_rate: float
    """In bytes per second. The probe ends once it has reached this rate."""


class ProbeRequest(ControlMessage):
    number: int
    padding: bytes


class ProbeReply(ControlMessage):
    number: int
    padding: bytes


class LinkMeasured(ControlMessage):
    number: int
    rate: float


class Heartbeat(ControlMessage):
    """Repeats all of the sender's reports about epoch, so a new leader needs nothing from the old one."""

    epoch: Epoch
    """Of the newest view that the sender has, or 0."""
    contact_term: int
    contact_time: float
    """Echo of the last LeaderContact."""
    suspects: list[str | None]
    metrics: dict[str, float]
    send_time: float
    """On the sender's clock. A lease counts from here, so a late answer cannot extend it."""
    position: HistoryPosition | None
    """The newest that the sender or its disk has seen."""


class NodeHeartbeat(Heartbeat):
    member: Member
    repaired_shards: list[int]
    former_shards: list[int]
    """Shards that the node keeps as a former holder."""
    is_draining: bool = False
    """The node got SIGTERM."""
    lacks_only_lost_blocks: bool = False
    """No member has the blocks that keep the node's other shards from being repaired."""
    disk_error: str | None = None
    history_id: str | None = None
    """That of the node's blocks, or None if any history may take the node."""
    disk_tokens: tuple[int, ...] = ()
    """The history tokens whose segments the node's directory may have."""


class DriverHeartbeat(Heartbeat):
    identity: DriverIdentity
    has_uncommitted_work: bool = False
    pins_level: bool = False
    """As in a Binding, for any value of the driver that is live or being computed."""
    lacks_capacity: bool = False
    """A launch waits until the unhealthy members and the waiting nodes hold shards again."""
    confirmed_pause_number: int = 0
    """The effect_pause_number of the last LeaderContact, or 0 while a launch has uncommitted side effects."""


class DetachRequest(ControlMessage):
    """The driver is closing."""


class CommitRequest(ControlMessage):
    epoch: Epoch
    cut: Cut


class Fence(Struct, frozen=True, array_like=True):
    """For how long a launch must wait, because a former member may still run a task of its kind."""

    effect_seconds: float = 0.0
    writer_seconds: float = 0.0


class EncodedView(ControlMessage):
    """A view that is encoded and compressed once for all of its receivers."""

    epoch: Epoch
    data: bytes
    fan_out: int = 0
    """If not 0, the receiver forwards the message to its children in the tree with this fan-out."""
    fence: Fence = Fence()
    """For the driver."""


def encode_view(view: View) -> EncodedView:
    data = msgpack.encode(view)
    return EncodedView(view.epoch, zlib.compress(data, 1 if len(data) <= MAX_COMPRESSED_VIEW_BYTES else 0))


def decode_view(message: EncodedView) -> View:
    return msgpack.decode(zlib.decompress(message.data), type=View)


LinkMessage = (
    LeaderContact
    | NotLeader
    | EncodedView
    | CutCommitted
    | ShardsReleased
    | Rejected
    | Shutdown
    | CheckPeer
    | Ping
    | Pong
    | MeasureLink
    | ProbeRequest
    | ProbeReply
)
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
    epoch: Epoch
    """Of the newest view that the node has confirmed."""
    metrics: dict[str, float]
    is_draining: bool = False
    disk_error: str | None = None


class ClusterStatus(ControlMessage):
    leader: str
    term: int
    replicas: list[ReplicaStatus]
    epoch: Epoch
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
    driver_process: str | None = None
    unreachable_nodes: list[str] = field(default_factory=list)
    """Ids of the joining nodes that members have failed to reach."""
    drained_incarnations: dict[str, int] = field(default_factory=dict)
    """By node id, for the last nodes that left after a complete handover."""
    has_data_directory: bool = False
    """The log of the leader outlasts a stop."""
    exposed_domains: list[str] = field(default_factory=list)
    """The failure_domain labels that have all holders of some shard."""
    absent_holder_ids: list[str] = field(default_factory=list)
    """Evicted nodes that may have the only copies of committed blocks which must outlast a stop."""


class StatusRequest(ControlMessage):
    """Answered by ClusterStatus or NotLeader."""


class CatalogRequest(ControlMessage):
    """From a read-only client. Answered by CatalogExcerpt or NotLeader, and changes nothing."""

    key_prefix: str | None = None
    """Selects bindings. None selects none."""
    version_ids: list[int] | None = None
    """Selects versions. None selects all."""
    position: HistoryPosition | None = None
    """At which the sender has obtained its version ids."""
    view_position: HistoryPosition | None = None
    """At which the sender has obtained its view."""


class CatalogExcerpt(ControlMessage):
    position: HistoryPosition
    contains_position: bool
    """The position of the request is this one or an earlier one, so its version ids name the same values."""
    catalog: Catalog
    view: EncodedView | None
    """None if the sender of the request has it."""
    history_id: str = ORIGINAL_HISTORY_ID


class ReplaceRequest(ControlMessage):
    old_address: str
    new_address: str


class ShutdownRequest(ControlMessage):
    """Stop the nodes and the replicas."""


class DrainRequest(ControlMessage):
    """The sender repeats it, because a new leader returns the shards of a drain that nobody asks for."""

    node_ids: list[str]
    is_cancellation: bool = False


class StopSubscription(ControlMessage):
    """To a node, which returns it at once, and sends StopResult before it exits."""


class StopResult(ControlMessage):
    error: str | None
    """None if the node has written all of its committed blocks."""


class RequestDone(ControlMessage):
    error: str | None = None


ClientRequest = (
    FindLeader | NodeHeartbeat | DriverHeartbeat | DetachRequest | CommitRequest | PeerReached | LinkMeasured
)
AdminRequest = StatusRequest | CatalogRequest | ReplaceRequest | ShutdownRequest | DrainRequest
AdminReply = ClusterStatus | CatalogExcerpt | RequestDone | NotLeader
