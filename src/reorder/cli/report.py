"""A cluster's status as text and as Prometheus metrics."""

import re
from collections.abc import Callable, Iterator, Sequence

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from reorder.coordinator.failure_domains import MAX_DOMAIN_SHARE, find_domain_labels
from reorder.errors import ClusterError
from reorder.notebook.markup import format_bytes
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import ClusterStatus, MemberStatus, ReplicaStatus


def format_status(status: ClusterStatus, node_limit: int | None = None) -> str:
    """Return a summary and a table of up to node_limit nodes."""
    members = [entry.member for entry in status.members]
    replicas = ", ".join(
        f"{replica.address} ({_describe_replica(replica, status.leader)})" for replica in status.replicas
    )
    summary = [
        ("State", _describe_state(status)),
        ("Epoch", f"{status.epoch} ({status.epoch_reason})" if status.epoch_reason else str(status.epoch)),
        ("Coordinators", replicas),
        ("Nodes", f"{len(members)} on {len({member.host for member in members})} host(s)"),
        *([("Domains", _describe_domains(status))] if any(item.failure_domain for item in members) else []),
        ("Executors", str(sum(member.executor_count for member in members))),
        (
            "Block memory",
            _format_usage(status.members, "memory_used_bytes", lambda member: member.memory_bytes),
        ),
        ("Committed", f"{format_bytes(status.catalog_bytes)} in {status.version_count} version(s)"),
        ("Replicas", str(status.replica_count)),
        (
            "Driver",
            f"{status.driver} ({status.driver_process or 'not connected'})" if status.driver else "none",
        ),
        ("Tasks", _describe_tasks(status)),
    ]
    if not members:
        return _format_table(summary)
    rows: list[tuple[str, ...]] = [("NODE", "HOST", "ADDRESS", "EXECUTORS", "MEMORY", "DISK", "HEARTBEAT")]
    rows += [
        (
            entry.member.node_id,
            entry.member.host,
            entry.member.address,
            f"{entry.metrics.get('running_tasks', 0):.0f} of {entry.member.executor_count} busy",
            _format_usage([entry], "memory_used_bytes", lambda member: member.memory_bytes),
            _format_usage([entry], "disk_used_bytes", lambda member: member.disk_bytes),
            f"{entry.heartbeat_age:.1f} s ago"
            + (", draining" if entry.is_draining else "")
            + (", disk full" if entry.metrics.get("disk_missing_bytes") else "")
            + (", disk failed" if entry.disk_error else ""),
        )
        for entry in status.members[:node_limit]
    ]
    omitted_count = len(members) - (len(rows) - 1)
    footer = f"\n... and {omitted_count} more" if omitted_count else ""
    return f"{_format_table(summary)}\n\n{_format_table(rows)}{footer}"


def _describe_domains(status: ClusterStatus) -> str:
    members = [entry.member for entry in status.members]
    labels = {member.failure_domain for member in members} - {""}
    large_labels = labels.difference(find_domain_labels(members).values())
    text = f"{len(labels.difference(large_labels, status.exposed_domains))} whose loss the copies survive"
    for names, cause in (
        (large_labels, f"over {MAX_DOMAIN_SHARE:.0%} of the storage"),
        (set(status.exposed_domains) - large_labels, "all copies of some blocks"),
    ):
        if names:
            text += f"; not {', '.join(sorted(names))}, which has {cause}"
    return text


class StatusCollector(Collector):
    """Asks the leader for its status on every scrape."""

    def __init__(self, get_status: Callable[[], ClusterStatus]) -> None:
        self._get_status = get_status

    def collect(self) -> Iterator[Metric]:
        try:
            status = self._get_status()
        except ClusterError:
            status = None
        yield GaugeMetricFamily("reorder_up", "Whether a leader answered", status is not None)
        if status is not None:
            yield from _collect_cluster_metrics(status)
            yield from _collect_node_metrics(status)


def _collect_cluster_metrics(status: ClusterStatus) -> Iterator[Metric]:
    voting_count = sum(replica.is_reachable and replica.is_voting for replica in status.replicas)
    for name, description, value in (
        ("epoch", "Number of the current epoch", status.epoch),
        ("nodes", "Members of the current epoch", len(status.members)),
        ("joining_nodes", "Nodes that wait for an epoch", len(status.joining_nodes)),
        ("voting_coordinators", "Coordinators that are reachable and vote", voting_count),
        ("shards", "Shards in the shard map", status.shard_count),
        ("repairing_shards", "Shards that may lack a copy", status.repairing_shard_count),
        ("committed_bytes", "Size of the committed versions, counting one copy", status.catalog_bytes),
        ("committed_versions", "Versions in the catalog", status.version_count),
        ("driver_attached", "Whether a driver is attached", status.driver is not None),
    ):
        yield GaugeMetricFamily(f"reorder_{name}", description, value)
    yield CounterMetricFamily("reorder_cuts", "Committed cuts", status.cut_number)
    yield CounterMetricFamily("reorder_evictions", "Evicted nodes", status.eviction_count)
    yield CounterMetricFamily("reorder_leader_cpu_seconds", "CPU time", status.leader_cpu_seconds)
    for key, reported_value in status.driver_metrics.items():
        yield GaugeMetricFamily(_make_metric_name("driver", key), "Reported by the driver", reported_value)


def _collect_node_metrics(status: ClusterStatus) -> Iterator[Metric]:
    families: dict[str, GaugeMetricFamily] = {}
    for entry in status.members:
        member = entry.member
        values = entry.metrics | {
            "heartbeat_age_seconds": entry.heartbeat_age,
            "executors": member.executor_count,
            "memory_capacity_bytes": member.memory_bytes,
            "disk_capacity_bytes": member.disk_bytes,
        }
        for key, value in values.items():
            name = _make_metric_name("node", key)
            if name not in families:
                families[name] = GaugeMetricFamily(name, "Reported by each node", labels=["node", "host"])
            families[name].add_metric([member.node_id, member.host], value)
    yield from families.values()


def _make_metric_name(source: str, key: str) -> str:
    return f"reorder_{source}_{re.sub(r'[^0-9A-Za-z]', '_', key)}"


def _format_usage(entries: list[MemberStatus], metric: str, get_capacity: Callable[[Member], int]) -> str:
    used_bytes = int(sum(entry.metrics.get(metric, 0) for entry in entries))
    return (
        f"{format_bytes(used_bytes)} of {format_bytes(sum(get_capacity(entry.member) for entry in entries))}"
    )


def _describe_tasks(status: ClusterStatus) -> str:
    metrics = status.driver_metrics
    if not metrics.get("total_tasks"):
        return "none running"
    text = f"{metrics.get('finished_tasks', 0):,.0f} of {metrics['total_tasks']:,.0f} finished"
    return (
        f"{text}, about {seconds:,.0f} s remaining" if (seconds := metrics.get("remaining_seconds")) else text
    )


def _describe_state(status: ClusterStatus) -> str:
    if status.is_forming:
        return f"waiting for nodes ({len(status.joining_nodes)} joined)"
    state = "running" if status.members else "no nodes"
    if status.repairing_shard_count:
        state = f"repairing {status.repairing_shard_count} of {status.shard_count} shards"
    if full_count := sum(bool(entry.metrics.get("shards_without_space")) for entry in status.members):
        state += f"; {full_count} node(s) have no space for further copies, so add a node or drop arrays"
    if status.unreachable_nodes:
        state += f"; cannot join, because members cannot reach them: {', '.join(status.unreachable_nodes)}"
    return state


def _describe_replica(replica: ReplicaStatus, leader: str) -> str:
    if replica.address == leader:
        return "leader"
    if not replica.is_reachable:
        return "unreachable"
    return "follower" if replica.is_voting else "catching up"


def _format_table(rows: Sequence[tuple[str, ...]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
