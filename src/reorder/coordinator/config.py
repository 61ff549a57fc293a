"""Settings of a coordinator process."""

from math import inf
from pathlib import Path
from typing import Any

from msgspec import Struct, field

from reorder.protocol.cluster import get_software_versions
from reorder.protocol.coordination import HEARTBEAT_INTERVAL
from reorder.transport.credentials import ConnectionInfo

MAX_COORDINATOR_COUNT = 3
"""The rule for replicas that lost state, in consensus/replica.py, is safe only up to this count."""
MARKER_DIRECTORY_NAME = "markers"
"""A subdirectory, because creating or removing a file beside the log invalidates the stamp of FileDisk."""
SHUTDOWN_MARKER_NAME = f"{MARKER_DIRECTORY_NAME}/shutdown-requested"
"""Exists in a coordinator's directory from its exit on a shutdown request until the next start."""
REMOVED_MARKER_NAME = f"{MARKER_DIRECTORY_NAME}/removed"
"""Exists from a coordinator's exit after its replacement until the next start."""
RESTORED_MARKER_NAME = f"{MARKER_DIRECTORY_NAME}/restored-history-id"
"""Has the id that `reorder restore` assigned, until the coordinator has written that to its log."""
IDENTITY_MARKER_NAME = f"{MARKER_DIRECTORY_NAME}/identity"
"""Empty, and never changed. See coordinator.directory_ids."""
REPLICATED_MARKER_CONTENT = b"replicated\n"
"""The content of the leader's file if no shard lacked a copy. A follower's record can be stale."""


class ClusterSettings(Struct, frozen=True, kw_only=True):
    """Membership policy. Give every replica the same values. Times are in seconds."""

    expected_node_count: int = 1
    """The first epoch starts once this many nodes have joined."""
    replica_count: int = 2
    """Holders per shard."""
    min_replica_count: int = 1
    max_replica_count: int | None = None
    """Both limit replica_count, also an inherited one. The maximum takes precedence."""
    failure_timeout: float = 4.0
    """A node that is silent for this long is evicted. It grows up to 5 times while many nodes are late."""
    driver_timeout: float = 10.0
    """A driver that is silent for this long is detached."""
    restart_timeout: float = 15.0
    """After a restart of the whole cluster, the wait for each further previous member."""
    formation_timeout: float = inf
    """At the first start, the wait for each further expected node."""
    has_data_directory: bool = False
    """The record outlasts a stop."""
    software: tuple[tuple[str, str], ...] = field(default_factory=get_software_versions)
    """The versions that a joining node must have."""
    inherited_names: tuple[str, ...] = ()
    """The settings that the operator has not given. A leader takes them from the record, once it has them."""

    @staticmethod
    def from_options(**options: Any) -> "ClusterSettings":
        """An option that is None is inherited."""
        given_options = {name: value for name, value in options.items() if value is not None}
        inherited_names = tuple(name for name in options if name not in given_options)
        return ClusterSettings(**given_options, inherited_names=inherited_names)

    def __post_init__(self) -> None:
        for name in ("expected_node_count", "replica_count"):
            if getattr(self, name) < 1:
                raise ValueError(f"{name}={getattr(self, name)} must be at least 1")
        for name in ("failure_timeout", "driver_timeout"):
            if not getattr(self, name) >= 2 * HEARTBEAT_INTERVAL:
                raise ValueError(
                    f"{name}={getattr(self, name)} must be at least {2 * HEARTBEAT_INTERVAL} seconds, "
                    "which is two heartbeat intervals"
                )


class CoordinatorConfig(ClusterSettings, frozen=True, kw_only=True):
    connection: ConnectionInfo
    address: str
    """host:port of this replica, as the other processes know it."""
    data_directory: Path
    bind_host: str | None = None
    """Defaults to the host of address."""
    bootstrap: bool = False
    """Create the record of a new cluster of connection.coordinators, unless data_directory has a record.

    Set it only for the very first start. A replacement replica, or one that lost its disk, starts without it.
    """
    trust_disk: bool = False
    """Vote without catching up. This loses committed state if data_directory is an old copy.

    It is for one start of the two remaining replicas, if the third is lost and their machines have rebooted.
    """

    def __post_init__(self) -> None:
        super().__post_init__()
        coordinators = self.connection.coordinators
        if self.bootstrap and (self.address not in coordinators or len(coordinators) > MAX_COORDINATOR_COUNT):
            raise ValueError(
                f"bootstrap needs at most {MAX_COORDINATOR_COUNT} coordinators, including "
                f"address={self.address}, but coordinators={coordinators}"
            )
