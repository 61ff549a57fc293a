"""Selects the members that should hold no shard for a while, because their host is slow or fails tasks.

Load decides nothing, because tasks are uneven. A node's delay of a launch counts only if its host is the
cause: it has failed speed probes, its link is slow (coordinator.link_health), or its cores are saturated by
something other than its tasks. A failure counts only if another host has finished the same task. Moving
shards stalls the job, so each move waits until not moving has cost as much.
See journal/decisions/stragglers.md.
"""

import logging
from collections import Counter, deque
from collections.abc import Container, Mapping
from math import exp, inf
from statistics import fmean, median_high

from reorder.coordinator.failure_domains import can_move_shards, find_domain_labels
from reorder.coordinator.record import Record
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import NodeHeartbeat
from reorder.protocol.health import HealthMetrics, decode_health

logger = logging.getLogger(__name__)

CHECK_INTERVAL = 0.25
MIN_FAILURE_REPORTS = 3
MIN_FAILURE_SPAN = 2.0
"""A node fails persistently if that many of its heartbeats, over this time, have reported new failures."""
MIN_FAILURE_SHARE = 0.5
"""Of the running time of its tasks since the first of those heartbeats."""
FAILURE_HISTORY_LENGTH = 16
FAILURE_HISTORY_SECONDS = 600.0
COMMON_CAUSE_SECONDS = 10.0
"""If too many hosts had a failure within this time, the cause is not a host."""
RECENT_CRASH_SECONDS = 10.0
MIN_SUSPECT_UTILIZATION = 0.1
SUSPECT_UTILIZATION_FACTOR = 1.5
"""A node whose executors are this much busier than those of the median node is probed."""
MAX_PROBED_COUNT = 8
REFERENCE_COUNT = 3
PROBE_INTERVAL = 10.0
"""After a probe that changed nothing."""
PROBE_TIMEOUT = 10.0
CONFIRMATION_COUNT = 3
"""Consecutive probes that must agree."""
SLOW_FACTOR = 5.0
RECOVERED_FACTOR = 3.0
"""Healthy processors differ by a factor of 2, and the probe of a busy node shares a core with a task."""
SATURATED_UTILIZATION = 0.9
MAX_STARVED_CPU_SHARE = 0.5
"""A node is starved if its cores are saturated, and its executors get less than this share."""
MAX_WORK_FACTOR = 2.0
"""A starved node with this many times the blocks or bytes of the median node may just have more work."""
NEGLIGIBLE_BYTES = 1 << 24
WORK_HISTORY_SECONDS = 60.0
NODES_PER_STRAGGLER = 4
"""A launch is in its tail once at most one in this many nodes works on it."""
MIN_DELAY_SHARE = 0.1
"""A delay of less than this share of the time, or than the node's share of the cluster, is tolerated."""
MIN_DELAYED_LAUNCH_COUNT = 2
EPOCH_SECONDS = 2.0
MOVE_BYTES_PER_SECOND = 100e6
"""With EPOCH_SECONDS, the estimate of how long a move of a node's shards stalls the job."""
MIN_BUSY_UTILIZATION = 0.01
IDLE_SECONDS = 120.0
"""After this long without a task, a move disturbs no job."""
MIN_DEMOTION_SECONDS = 15.0
MAX_DEMOTION_SECONDS = 960.0
DEMOTION_GROWTH_FACTOR = 4
"""Only tasks can show that a host no longer fails them, so each further demotion is longer."""
DEMOTION_HISTORY_SECONDS = 3600.0
HOSTS_PER_DEMOTED_HOST = 4
MAX_USAGE_FOR_DEMOTION = 0.7
MAX_USAGE_WHILE_DEMOTED = 0.85
"""Of the memory and disk of the other members."""
SLOW_LINK_CAUSE = f"its link is at least {SLOW_FACTOR:.0f} times slower than those of other hosts"


class _NodeHealth:
    def __init__(self, member: Member, metrics: HealthMetrics, now: float) -> None:
        self.member = member
        self.metrics = metrics
        self.stored_bytes = self.utilization = 0.0
        self._sample = (now, metrics.task_seconds)
        self.failures: deque[tuple[float, HealthMetrics]] = deque(maxlen=FAILURE_HISTORY_LENGTH)
        """The heartbeats that have reported new failures."""
        self.has_slow_link = False
        self.is_slow = False
        self.disagreement_count = 0
        """Consecutive probes that contradict is_slow."""
        self.probe_time = -inf
        """When it may next be probed."""
        self.is_demoted = False
        self.demotion_seconds = 0.0
        self.demotion_end_time = -inf
        self._heartbeat_time = now
        self.recent_block_count = self.recent_bytes = 0.0
        """They decay with the time constant WORK_HISTORY_SECONDS."""
        self.is_launch_unchanged = False
        """The last two heartbeats have named the same oldest launch."""
        self.delay_seconds = 0.0
        """For how long the cluster has waited because of this host, beyond the tolerated share."""
        self.delayed_launch_count = 0
        self._delayed_sequence = 0.0
        self.lost_seconds = 0.0
        """The time that the job has lost since the demotion, for lack of this node."""
        self.demotion_cost_seconds = 0.0
        self._demotion_crash_count = 0.0
        self.transfer_crash_time = -inf

    @property
    def is_stuck(self) -> bool:
        return 2 * self.metrics.stuck_executors >= self.member.executor_count

    @property
    def can_block_launches(self) -> bool:
        """For a demoted node: whether a launch may be unable to commit until the shards have moved."""
        return self.is_stuck or self.metrics.transfer_crash_count > self._demotion_crash_count

    @property
    def is_saturated(self) -> bool:
        return self.metrics.core_utilization >= SATURATED_UTILIZATION

    @property
    def is_starved(self) -> bool:
        is_deprived = self.metrics.executor_cpu_share < MAX_STARVED_CPU_SHARE
        return self.is_launch_unchanged and self.is_saturated and is_deprived

    @property
    def is_working(self) -> bool:
        """False for a node that has finished its launches, or only waits for its peers."""
        return bool(self.metrics.oldest_sequence and (self.metrics.running_count or self.is_saturated))

    def estimate_copy_seconds(self) -> float:
        return self.stored_bytes / MOVE_BYTES_PER_SECOND

    def record_delay(self, seconds: float, tolerated_seconds: float) -> None:
        self.delay_seconds = max(0.0, self.delay_seconds + seconds - tolerated_seconds)
        if not self.delay_seconds:
            self.delayed_launch_count, self._delayed_sequence = 0, 0
        elif seconds and self.metrics.oldest_sequence != self._delayed_sequence:
            self.delayed_launch_count += 1
            self._delayed_sequence = self.metrics.oldest_sequence

    def record_metrics(self, metrics: HealthMetrics, now: float) -> None:
        previous, decay = self.metrics, exp((self._heartbeat_time - now) / WORK_HISTORY_SECONDS)
        self.recent_block_count = (
            decay * self.recent_block_count + metrics.finished_block_tasks - previous.finished_block_tasks
        )
        self.recent_bytes = decay * self.recent_bytes + metrics.received_bytes - previous.received_bytes
        if metrics != previous:  # A node may send one sample twice.
            self.is_launch_unchanged = 0 != metrics.oldest_sequence == previous.oldest_sequence
        self._heartbeat_time = now
        if metrics.failure_count > self.metrics.failure_count and not self.is_demoted:
            self.failures.append((now, metrics))
        if metrics.transfer_crash_count > previous.transfer_crash_count:
            self.transfer_crash_time = now
        self.metrics = metrics
        if (seconds := now - self._sample[0]) >= CHECK_INTERVAL:
            utilization = (metrics.task_seconds - self._sample[1]) / (seconds * self.member.executor_count)
            self.utilization = (self.utilization + utilization) / 2
            self._sample = (now, metrics.task_seconds)

    def record_slowdown(self, factor: float, now: float) -> None:
        is_contradicted = factor <= RECOVERED_FACTOR if self.is_slow else factor >= SLOW_FACTOR
        self.disagreement_count = self.disagreement_count + 1 if is_contradicted else 0
        if self.disagreement_count == CONFIRMATION_COUNT:
            self.is_slow, self.disagreement_count = not self.is_slow, 0
        self.probe_time = now if self.disagreement_count else now + PROBE_INTERVAL

    def find_lasting_cause(self) -> str | None:
        """Return a cause whose end shows without tasks."""
        if self.is_stuck:
            return "its killed executors do not exit"
        if self.has_slow_link:
            return SLOW_LINK_CAUSE
        return f"it is at least {SLOW_FACTOR:.0f} times slower than other hosts" if self.is_slow else None

    def find_demotion_cause(self) -> str | None:
        """A host that is only slow must have delayed the job by as much as its demotion will."""
        if self.is_stuck or (self.is_slow and self.delay_seconds >= self.estimate_copy_seconds()):
            return self.find_lasting_cause()
        if (
            self.delayed_launch_count >= MIN_DELAYED_LAUNCH_COUNT
            and self.delay_seconds >= EPOCH_SECONDS + self.estimate_copy_seconds()
        ):
            return f"its host is overloaded, which has delayed launches by {self.delay_seconds:.0f} s"
        return None

    def is_failing(self, now: float) -> bool:
        while self.failures and now - self.failures[0][0] > FAILURE_HISTORY_SECONDS:
            self.failures.popleft()
        return len(self.failures) >= MIN_FAILURE_REPORTS and any(
            self.failures[-1][0] - time >= MIN_FAILURE_SPAN
            and self.metrics.failure_seconds - metrics.failure_seconds
            >= MIN_FAILURE_SHARE * (self.metrics.task_seconds - metrics.task_seconds)
            for time, metrics in list(self.failures)[: 1 - MIN_FAILURE_REPORTS]
        )

    def begin_demotion(self, now: float) -> None:
        is_repeated = now - self.demotion_end_time < DEMOTION_HISTORY_SECONDS
        seconds = DEMOTION_GROWTH_FACTOR * self.demotion_seconds if is_repeated else MIN_DEMOTION_SECONDS
        self.demotion_seconds = min(seconds, MAX_DEMOTION_SECONDS)
        self.is_demoted, self.demotion_end_time = True, now + self.demotion_seconds
        self.demotion_cost_seconds = EPOCH_SECONDS + self.estimate_copy_seconds()
        self.delay_seconds = self.lost_seconds = 0.0
        self._demotion_crash_count = self.metrics.transfer_crash_count
        self.failures.clear()

    def is_return_profitable(self) -> bool:
        """A return moves the shards. A relapse delays the job by as much again, and then moves them back."""
        return self.lost_seconds >= 3 * self.demotion_cost_seconds


def _get_max_host_count(host_count: int) -> int:
    """Return how many hosts may be without shards."""
    return max(1, host_count // HOSTS_PER_DEMOTED_HOST)


def _select_overloaded_nodes(
    starved_nodes: list[_NodeHealth], holders: list[_NodeHealth]
) -> list[_NodeHealth]:
    """Most holders must have finished similar work, on cores that are not saturated too."""
    if 2 * sum(not (node.metrics.oldest_sequence or node.is_saturated) for node in holders) <= len(holders):
        return []
    max_block_count = MAX_WORK_FACTOR * median_high(node.recent_block_count for node in holders)
    max_bytes = MAX_WORK_FACTOR * median_high(node.recent_bytes for node in holders) + NEGLIGIBLE_BYTES
    return [
        node
        for node in starved_nodes
        if max_block_count >= max(1, node.recent_block_count) and node.recent_bytes <= max_bytes
    ]


class HealthMonitor:
    """Its state is not replicated. A new leader returns the shards, and detects the fault again."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._nodes: dict[str, _NodeHealth] = {}
        """By the address of a member."""
        self._joiners: dict[str, _NodeHealth] = {}
        """Those that the next epoch admits without shards."""
        self.slow_link_delays: Mapping[str, float] = {}
        """See LinkHealthMonitor.get_slow_host_delays."""
        self._check_time = self._busy_time = -inf
        self._subjects: list[_NodeHealth] = []
        self._references: list[_NodeHealth] = []
        self._awaited_nodes: set[_NodeHealth] = set()
        """Those of the present round of probes that have no result yet."""
        self._round_deadline = inf
        self._round_count = 0
        self.demoted_ids: set[str] = set()
        self.blocking_ids: set[str] = set()
        """Those of them whose shards must move without waiting for a running launch."""

    def handle_epoch(self) -> None:
        members = self._record.members
        self._nodes = {
            address: node
            for address, node in (self._nodes | self._joiners).items()
            if members.get(node.member.node_id) == node.member
        }
        self._joiners = {}
        self._update_demoted_ids()

    def handle_heartbeat(self, heartbeat: NodeHeartbeat, now: float) -> None:
        address, metrics = heartbeat.member.address, decode_health(heartbeat.metrics)
        if (node := self._nodes.get(address)) is None:
            node = self._nodes[address] = _NodeHealth(heartbeat.member, metrics, now)
        if metrics.probe_count > node.metrics.probe_count:
            self._awaited_nodes.discard(node)
        node.record_metrics(metrics, now)
        node.stored_bytes = sum(
            heartbeat.metrics.get(name, 0) for name in ("memory_used_bytes", "spilled_bytes")
        )

    def find_crashing_addresses(self, now: float) -> set[str]:
        """Return the members whose killed transfer processes explain the failures of their links."""
        nodes = self._nodes.items()
        return {address for address, node in nodes if now - node.transfer_crash_time < RECENT_CRASH_SECONDS}

    def requests_probe(self, address: str) -> bool:
        return self._nodes.get(address) in self._awaited_nodes

    def can_spare(self, candidate: Member, unavailable_ids: Container[str]) -> bool:
        """Return whether the holders could do without the capacity and the location of a joining node."""
        holders = [
            node
            for node in self._nodes.values()
            if not (node.is_demoted or node.member.node_id in unavailable_ids)
        ]
        return self._can_replace(candidate, holders, holders, {candidate.host})

    def demote_joiner(self, member: Member, now: float) -> bool:
        """Admit a node with a slow link without shards, unless too many hosts would then have none."""
        nodes = [*self._nodes.values(), *self._joiners.values()]
        hosts = {member.host, *(node.member.host for node in nodes if node.is_demoted)}
        if len(hosts) > _get_max_host_count(len(hosts.union(node.member.host for node in nodes))):
            return False
        node = self._joiners[member.address] = _NodeHealth(member, HealthMetrics(), now)
        node.begin_demotion(now)
        logger.warning("Node %s joins without shards, because %s", member.node_id, SLOW_LINK_CAUSE)
        return True

    def check_members(self, unavailable_ids: Container[str], lacks_space: bool, now: float) -> None:
        """Update demoted_ids. unavailable_ids should hold no shard for other reasons."""
        if now < self._check_time or len(self._nodes) < len(self._record.members):
            return
        seconds = CHECK_INTERVAL + min(now - self._check_time, CHECK_INTERVAL)
        self._check_time = now + CHECK_INTERVAL
        nodes = [node for node in self._nodes.values() if node.member.node_id not in unavailable_ids]
        holders = [node for node in nodes if not node.is_demoted]
        host_count = len({node.member.host for node in nodes})
        max_host_count = _get_max_host_count(host_count)
        if host_count > max(2, self._record.replica_count):
            self._advance_probes(nodes, holders, max_host_count, now)
        if holders:
            self._record_delays(holders, seconds)
            self._record_losses(holders, seconds, now)
        is_idle = now - self._busy_time >= IDLE_SECONDS
        needs_all_nodes = lacks_space or bool(
            self.demoted_ids and not self._can_hold_shards(holders, holders, MAX_USAGE_WHILE_DEMOTED)
        )
        for node in self._nodes.values():
            node.has_slow_link = node.member.host in self.slow_link_delays
            if not node.is_demoted:
                cause = (
                    node.find_demotion_cause()
                    or self._find_link_cause(node)
                    or self._find_failure_cause(node, max_host_count, now)
                )
                is_allowed = not lacks_space and now >= node.demotion_end_time
                if cause and is_allowed and self._can_demote(node, nodes, max_host_count):
                    node.begin_demotion(now)
                    logger.warning("Node %s loses its shards, because %s", node.member.node_id, cause)
            elif needs_all_nodes or (
                now >= node.demotion_end_time
                and node.find_lasting_cause() is None
                and (is_idle or node.is_return_profitable())
            ):
                node.is_demoted = False
                node.demotion_end_time = max(now, node.demotion_end_time)
                logger.info("Node %s gets its shards back", node.member.node_id)
        self._update_demoted_ids()

    def _record_delays(self, holders: list[_NodeHealth], seconds: float) -> None:
        """The nodes that work in the tail of a launch share the delay, because the last one decides."""
        max_count = max(1, len(holders) // NODES_PER_STRAGGLER)
        working_nodes = [node for node in holders if node.is_working]
        blamed_nodes = set()
        if len(working_nodes) <= max_count:
            blamed_nodes = {node for node in working_nodes if node.is_slow}
            if starved_nodes := [node for node in working_nodes if node.is_starved]:
                blamed_nodes.update(_select_overloaded_nodes(starved_nodes, holders))
        tolerated_seconds = seconds * max(MIN_DELAY_SHARE, 1 / len(holders))
        for node in holders:
            node.record_delay(seconds / len(working_nodes) if node in blamed_nodes else 0, tolerated_seconds)

    def _record_losses(self, holders: list[_NodeHealth], seconds: float, now: float) -> None:
        utilization = fmean(node.utilization for node in holders)
        if utilization >= MIN_BUSY_UTILIZATION or any(node.metrics.oldest_sequence for node in holders):
            self._busy_time = now
        executor_count = sum(node.member.executor_count for node in holders)
        for node in self._nodes.values():
            if node.is_demoted:
                node.lost_seconds += seconds * utilization * node.member.executor_count / executor_count

    def _update_demoted_ids(self) -> None:
        nodes = [node for node in self._nodes.values() if node.is_demoted]
        self.demoted_ids = {node.member.node_id for node in nodes}
        self.blocking_ids = {node.member.node_id for node in nodes if node.can_block_launches}

    def _find_link_cause(self, node: _NodeHealth) -> str | None:
        """The nodes of a host have the same threshold, so that one epoch demotes them all."""
        if not node.has_slow_link:
            return None
        host = node.member.host
        seconds = max(
            item.estimate_copy_seconds() for item in self._nodes.values() if item.member.host == host
        )
        return SLOW_LINK_CAUSE if self.slow_link_delays[host] > seconds else None

    def _find_failure_cause(self, node: _NodeHealth, max_host_count: int, now: float) -> str | None:
        if not node.is_failing(now):
            return None
        hosts = {
            other.member.host
            for other in self._nodes.values()
            if other.failures and node.failures[-1][0] - other.failures[-1][0] < COMMON_CAUSE_SECONDS
        }
        return "its tasks hang or its processes are killed" if len(hosts) <= max_host_count else None

    def _can_demote(self, node: _NodeHealth, nodes: list[_NodeHealth], max_host_count: int) -> bool:
        hosts = {node.member.host, *(other.member.host for other in nodes if other.is_demoted)}
        receivers = [other for other in nodes if not other.is_demoted and other is not node]
        return (
            len(hosts) <= max_host_count
            and node in nodes
            and self._can_replace(node.member, receivers, [*receivers, node], hosts)
        )

    def _can_replace(
        self, member: Member, receivers: list[_NodeHealth], holders: list[_NodeHealth], hosts: set[str]
    ) -> bool:
        """Return whether receivers outside hosts can take the data of holders, if member has no shard."""
        members = self._record.members | {member.node_id: member}
        excluded_ids = members.keys() - {other.member.node_id for other in receivers}
        persistent_count = sum(other.member.has_data_directory for other in receivers)
        return (
            (not member.has_data_directory or persistent_count >= self._record.replica_count)
            and len({other.member.host for other in receivers} - hosts) >= max(2, self._record.replica_count)
            and self._can_hold_shards(receivers, holders, MAX_USAGE_FOR_DEMOTION)
            and can_move_shards(members.values(), excluded_ids, self._record.replica_count)
        )

    def _can_hold_shards(
        self, receivers: list[_NodeHealth], holders: list[_NodeHealth], usage: float
    ) -> bool:
        """Return whether receivers can store what holders have, with its copies in separate domains."""
        labels = find_domain_labels(list(self._record.members.values()))
        sizes: Counter[str] = Counter()
        for member in (node.member for node in receivers):
            sizes[labels.get(member.host, "")] += member.memory_bytes + member.disk_bytes
        # The hosts outside a domain have a copy of everything.
        outside_bytes = sizes.total() - max((size for label, size in sizes.items() if label), default=0)
        replica_count = self._record.replica_count
        capacity_bytes = min(sizes.total(), replica_count * outside_bytes if replica_count > 1 else inf)
        return (
            len({node.member.host for node in receivers}) >= max(2, self._record.replica_count)
            and sum(node.stored_bytes for node in holders) <= usage * capacity_bytes
        )

    def _advance_probes(
        self, nodes: list[_NodeHealth], holders: list[_NodeHealth], max_host_count: int, now: float
    ) -> None:
        if self._subjects:
            if self._awaited_nodes and now < self._round_deadline:
                return
            self._finish_round(now)
        if not holders:
            return
        utilization = median_high(node.utilization for node in holders)
        min_utilization = max(MIN_SUSPECT_UTILIZATION, SUSPECT_UTILIZATION_FACTOR * utilization)
        suspects = [
            node
            for node in nodes
            if now >= node.probe_time
            and (node.is_slow or node.disagreement_count or node.utilization >= min_utilization)
        ]
        hosts: set[str] = set()
        for node in sorted(suspects, key=lambda item: (-item.disagreement_count, item.probe_time)):
            if len(self._subjects) < MAX_PROBED_COUNT and len(hosts | {node.member.host}) <= max_host_count:
                self._subjects.append(node)
                hosts.add(node.member.host)
        if not self._subjects:
            return
        others = list({node.member.host: node for node in holders if node.member.host not in hosts}.values())
        self._round_count += 1
        start = self._round_count * REFERENCE_COUNT % max(1, len(others))
        self._references = (others[start:] + others[:start])[:REFERENCE_COUNT]
        self._awaited_nodes = {*self._subjects, *self._references}
        self._round_deadline = now + PROBE_TIMEOUT

    def _finish_round(self, now: float) -> None:
        times = [node.metrics.probe_seconds for node in self._references if node not in self._awaited_nodes]
        for node in self._subjects:
            if times and node not in self._awaited_nodes:
                node.record_slowdown(node.metrics.probe_seconds / median_high(times), now)
            else:
                node.probe_time = now + PROBE_INTERVAL
        self._subjects, self._references, self._awaited_nodes = [], [], set()
