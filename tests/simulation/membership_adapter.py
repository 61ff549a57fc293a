"""The whole-system simulator's only access to the internals of the coordinators."""

from reorder.coordinator import health, link_health, partner_graph, shard_map
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.coordinator import Coordinator
from reorder.protocol.cluster import Member, get_software_versions

FEW_PARTNER_CONSTANTS = ((shard_map, "MAX_UNLIMITED_HOST_COUNT", 2), (partner_graph, "MIN_PAIR_LIMIT", 0))
"""A few hosts then have the shard map of a large cluster."""
EAGER_DEMOTION_CONSTANTS = (
    (health, "MIN_FAILURE_SPAN", 0.5),
    (health, "MIN_DEMOTION_SECONDS", 2.0),
    (health, "MAX_DEMOTION_SECONDS", 8.0),
    (health, "EPOCH_SECONDS", 0.0),
    (health, "IDLE_SECONDS", 2.0),
    (health, "PROBE_INTERVAL", 0.5),
    (health, "CONFIRMATION_COUNT", 1),
)
EAGER_LINK_CONSTANTS = (
    *EAGER_DEMOTION_CONSTANTS,
    (link_health, "MIN_SUSPECT_SECONDS", 0.2),
    (link_health, "PROBE_INTERVAL", 0.5),
    (link_health, "SUSPECT_PEER_COUNT", 1),
    (link_health, "REFERENCE_DELAY", 0.5),
)


def make_cluster_settings(node_count):
    return ClusterSettings(
        expected_node_count=node_count, failure_timeout=1.5, driver_timeout=2.5, restart_timeout=3.0
    )


def make_member(node_id, incarnation, address, host, executor_count, memory_bytes, failure_domain=""):
    resources = (executor_count, memory_bytes, 1 << 30, get_software_versions())
    return Member(node_id, incarnation, address, host, host, *resources, failure_domain=failure_domain)


def make_observed_coordinator_type(on_epoch):
    """Return a Coordinator that calls on_epoch(members, draining_ids, holder_lists) while it leads."""

    class ObservedCoordinator(Coordinator):
        def apply_command(self, command):
            epoch = self.record.epoch
            super().apply_command(command)
            if self.leader is not None and (record := self.record).epoch != epoch:
                on_epoch(record.members, record.draining_ids, [shard.holders for shard in record.shards])

    return ObservedCoordinator


def get_stable_epoch(coordinators, members):
    """Return the epoch, if every replica votes, exactly members are admitted and no change is pending."""
    leader = coordinators.get_leader()
    is_stable = (
        leader is not None
        and leader.leader is not None
        and not leader.leader._is_epoch_pending
        and all(map(coordinators.is_voting, coordinators.addresses))
        and leader.record.members == members
    )
    return leader.record.epoch if is_stable else None


def get_catalog(coordinators):
    return coordinators.get_leader().record.catalog


def get_draining_ids(coordinators):
    leader = coordinators.get_leader()
    return leader.record.draining_ids if leader else []


def get_holders(coordinators, shard):
    return coordinators.get_leader().record.shards[shard].holders
