"""Injects faults into a SimulatedCluster. Each one ends by itself after a bounded time."""

from enum import IntEnum

from tests.simulation import membership_adapter, node_adapter
from tests.simulation.block_stores import NodeDisk
from tests.simulation.network import SlowLink

PREEMPTION_SECONDS = 15.0
"""A drain that other faults delay for this long is cut short."""


class Profile(IntEnum):
    """Which faults may overlap, and therefore what the system still promises."""

    SINGLE = 0
    """Any one fault, and the next only after the repair. No ClusterError and no loss."""
    TRANSIENT = 1
    """Overlapping faults that destroy no block. Every committed array is readable afterwards."""
    CRASHES = 2
    """Also overlapping crashes with intact disks. Every array saved by a durable sync survives."""
    DESTRUCTIVE = 3
    """Also wiped, old, corrupt and full disks. No wrong value."""


class FaultInjector:
    def __init__(self, cluster, profile, fault_names, trace):
        self._cluster = cluster
        self._profile = profile
        self._trace = trace
        self._scheduler = cluster.scheduler
        self._random = random = cluster.scheduler.random
        self._network = cluster.network
        self._active_count = 0
        self._old_disks = {}
        faults = [
            *[self._pause_process, self._partition_process, self._reset_link] * 2,
            *[self._lose_one_message, self._stagger_epoch] * 3,
            self._block_inbound_connections,
            self._kill_executor,
            self._restart_coordinator,
            self._kill_driver,
            self._add_node,
        ]
        if profile != Profile.SINGLE:
            faults += [self._partition_randomly, self._lose_messages]
        if profile != Profile.TRANSIENT:
            faults += [*[self._restart_node] * 4, self._lose_host, self._drain_nodes, self._drain_nodes]
        if profile >= Profile.CRASHES:
            faults += [self._lose_power, self._restart_all_nodes]
        if profile in (Profile.SINGLE, Profile.DESTRUCTIVE):
            faults += [self._corrupt_segments, self._corrupt_segments, self._replace_node]
        if profile == Profile.DESTRUCTIVE:
            faults += [self._fill_disk] * 3 + [self._add_full_node]
        # Each seed omits some kinds of fault, so that the others combine more often.
        self._faults = random.sample(faults, random.randint(2, len(faults)))
        if fault_names:
            self._faults = [getattr(self, f"_{name}") for name in fault_names]

    @property
    def is_idle(self):
        return not self._active_count

    def schedule_fault(self):
        """Start a fault within the next milliseconds, unless the profile forbids it."""
        if self._profile != Profile.SINGLE or self.is_idle:
            self._call_later(self._draw_onset(), self._inject_fault)

    def _draw_onset(self):
        return self._random.expovariate(self._random.choice([30, 300, 3000]))

    def _draw_duration(self):
        return self._random.choice([0.01, 0.3, 0.3, 2, 5]) * self._random.random()

    def _call_later(self, delay, callback, *arguments):
        def run_callback():
            self._trace(callback.__name__, *arguments)
            callback(*arguments)
            self._active_count -= 1

        self._active_count += 1
        self._scheduler.call_later(delay, run_callback)

    def _inject_fault(self):
        for node_id, node in self._cluster.nodes.items():
            if self._random.random() < 0.5:
                self._old_disks[node_id] = dict(node.disk.links)
        self._call_later(0, self._random.choice(self._faults))
        if self._profile == Profile.SINGLE:
            self._call_later(0.3, self._wait_for_repair, False)
        elif self._random.random() < 0.5:
            # The second fault often lands in the recovery from the first.
            self._call_later(
                self._random.choice([0.01, 0.2, 2, 4]) * self._random.random(), self._inject_fault
            )

    def _wait_for_repair(self, was_repaired):
        is_repaired = self._active_count == 1 and self._cluster.is_repaired()
        if not (was_repaired and is_repaired):
            self._call_later(0.3, self._wait_for_repair, is_repaired)

    def _choose_node(self):
        node = self._random.choice(list(self._cluster.nodes.values()))
        self._trace("node", node.member.node_id)
        return node

    def _get_names(self):
        cluster = self._cluster
        addresses = [node.member.address for node in cluster.nodes.values()]
        return [*addresses, cluster.backend.process.name, *cluster.coordinators.addresses]

    def _pause_process(self):
        name = self._random.choice(self._get_names())
        self._trace("process", name)
        self._network.processes[name].pause()
        self._call_later(self._draw_duration(), self._network.processes[name].resume)

    def _pause_node(self):
        """The node is evicted, and returns with all its memory."""
        process = self._choose_node().process
        process.pause()
        self._call_later(self._random.uniform(1, 5), process.resume)

    def _partition_process(self):
        names = self._get_names()
        self._partition_network([names.pop(self._random.randrange(len(names)))], names)

    def _partition_randomly(self):
        names = self._get_names()
        self._random.shuffle(names)
        count = self._random.randint(1, len(names) // 2)
        self._partition_network(names[:count], names[count:], self._random.choice([1, 1, 1, 4]))

    def _partition_network(self, side, others, duration_factor=1):
        if self._random.random() < 0.4:
            others = self._random.sample(others, self._random.randint(1, len(others)))
        sides = self._random.sample([side, others], 2)
        is_one_way = self._random.random() < 0.4
        self._trace("sides", sides, is_one_way)
        self._network.partition(*sides, is_one_way)
        self._call_later(duration_factor * self._draw_duration(), self._network.heal)

    def _partition_until_end(self):
        """Only the end of the program heals this, so each call has to succeed or fail while it lasts."""
        first, *others = self._random.sample(self._get_names(), self._random.choice([2, 2, 4]))
        self._trace("sides", first, others)
        self._network.partition(*self._random.sample([[first], others], 2), self._random.random() < 0.5)

    def _block_inbound_connections(self):
        node = self._choose_node()
        self._network.block_inbound_connections(node.member.address)
        self._call_later(self._draw_duration(), self._network.heal)

    def _reset_link(self):
        process = self._choose_node().process
        if process.links:
            self._network.break_link(process.name, self._random.choice(list(process.links)))

    def _stagger_epoch(self):
        """Start a new epoch while one process hears of it late, or its own messages arrive late."""
        cluster, node = self._cluster, self._choose_node()
        names = self._get_names()
        addresses = cluster.coordinators.addresses
        late_name, *others = self._random.sample(names[: -len(addresses)], len(names) - len(addresses))
        if self._random.random() < 0.5:
            self._network.partition(addresses, [late_name], is_one_way=True)
        else:
            self._network.partition([late_name], others, is_one_way=True)
        node_adapter.request_epoch(node)
        self._call_later(self._random.uniform(0.1, 0.7), self._network.heal)

    def _lose_one_message(self):
        self._cluster.loss_countdown = self._random.randint(1, 25)
        self._call_later(0.25, setattr, self._cluster, "loss_countdown", 0)

    def _lose_messages(self):
        self._network.loss_probability = self._random.choice([0.003, 0.03])
        self._call_later(self._draw_duration(), setattr, self._network, "loss_probability", 0)

    def _kill_executor(self):
        busy_nodes = [node for node in self._cluster.nodes.values() if node.executions]
        if busy_nodes:
            node = self._random.choice(busy_nodes)
            node.kill_task(self._random.choice(list(node.executions)))

    def _kill_executors_of_host(self):
        """As the kernel of a host does that is short of memory. Another host must exist."""
        host, nodes = self._choose_node().member.host, list(self._cluster.nodes.values())
        victims = [node for node in nodes if node.member.host == host]
        duration = self._random.uniform(0.5, 20)
        for node in victims if len(victims) < len(nodes) else ():
            node.kill_probability = self._random.choice([0.5, 1])
            self._call_later(duration, setattr, node, "kill_probability", 0)

    def _choose_host_nodes(self):
        host = self._choose_node().member.host
        return [node for node in self._cluster.nodes.values() if node.member.host == host]

    def _hang_tasks_of_host(self):
        """As a stalled mount does. In an uninterruptible call, a killed executor does not exit."""
        duration = self._random.uniform(0.5, 20)
        for node in self._choose_host_nodes():
            node.hang_probability = self._random.choice([0.2, 1])
            node.hang_end_time = self._scheduler.now + duration
            node.is_hang_killable = self._random.random() < 0.7
            self._call_later(duration, setattr, node, "hang_probability", 0)

    def _kill_children_of_host(self):
        """Executors and transfer processes. The scenario needs enough hosts for one to lose its shards."""
        duration = self._random.uniform(0.5, 60)
        for node in self._choose_host_nodes():
            node.kill_probability = self._random.choice([0, 1])
            self._cluster.transfer_killers.add(node.process)
            self._call_later(duration, setattr, node, "kill_probability", 0)
            self._call_later(duration, self._cluster.transfer_killers.discard, node.process)

    def _slow_host(self, nodes=None):
        duration = self._random.uniform(0.5, 20)
        for node in nodes or self._choose_host_nodes():
            node.slowdown = self._random.choice([3, 10])
            self._call_later(duration, setattr, node, "slowdown", 1)

    def _slow_all_hosts(self):
        """Backups and their originals then finish in either order."""
        self._slow_host(list(self._cluster.nodes.values()))

    def _slow_link(self):
        """Where messages queue behind the reads, the host is evicted."""
        link = SlowLink(4e6, self._random.choice([1e5, 1e6]), self._random.random() < 0.5)
        duration = self._random.uniform(2, 20)
        for node in self._choose_host_nodes():
            self._network.slow_links[node.member.address] = link
            self._call_later(duration, self._network.slow_links.pop, node.member.address, None)

    def _kill_driver(self):
        self._cluster.backend.process.kill(is_silent=self._random.random() < 0.3)

    def _restart_coordinator(self, address=None, is_power_loss=False):
        coordinators = self._cluster.coordinators
        leader = coordinators.get_leader()
        address = address or self._random.choice(
            coordinators.addresses + ([leader.replica.address] * 3 if leader else [])
        )
        if coordinators.processes[address].is_alive:
            coordinators.kill_replica(address, is_power_loss)
            self._call_later(self._draw_duration(), coordinators.start_replica, address)

    def _add_node(self):
        if len(self._cluster.nodes) < 8:
            self._cluster.add_node()

    def _restart_node(self, node=None, is_power_loss=False, downtime=None):
        node = node or self._choose_node()
        if node.process.is_alive:
            is_power_loss = is_power_loss or self._random.random() < 0.25
            node.process.kill(is_silent=is_power_loss)
            if is_power_loss:
                node.disk.lose_power(self._random)
            self._call_later(downtime or self._draw_duration(), self._start_node, node.member.node_id)

    def _start_node(self, node_id):
        node = self._cluster.nodes[node_id]
        disk, member = node.disk, node.member
        if self._profile in (Profile.SINGLE, Profile.DESTRUCTIVE):
            disk = self._random.choice([disk, NodeDisk(), NodeDisk(self._old_disks.get(node_id, ()))])
        address = self._random.choice([member.address, None])
        self._cluster.start_node(node_id, address, member.host, member.executor_count, disk)
        if self._profile == Profile.SINGLE:
            segments = self._cluster.nodes[node_id].store.get_evicted_segments()
            self._call_later(1, self._scrub_segments, segments)

    def _replace_node(self):
        node = self._choose_node()
        if node.process.is_alive and len(self._cluster.nodes) > 1:
            node.process.kill(is_silent=self._random.random() < 0.25)
            del self._cluster.nodes[node.member.node_id]
            self._call_later(self._draw_duration(), self._cluster.add_node)

    def _replace_node_during_slow_task(self):
        """The fast tasks of later launches have mostly finished by then."""
        self._call_later(self._random.uniform(0.05, 0.6), self._replace_node)

    def _drain_nodes(self):
        """Up to half of the nodes leave at once."""
        nodes = [
            node for node in self._cluster.nodes.values() if node.process.is_alive and not node.is_draining
        ]
        if len(nodes) < 3:
            self._add_node()
            return
        for node in self._random.sample(nodes, self._random.randint(1, len(nodes) // 2)):
            self._trace("node", node.member.node_id)
            self._cluster.drained_members.add(node.member)
            node.start_drain()
            self._call_later(0.1, self._wait_for_drain, node, self._scheduler.now + PREEMPTION_SECONDS)

    def _wait_for_drain(self, node, deadline):
        node_id = node.member.node_id
        if node.process.is_alive and (self._profile == Profile.SINGLE or self._scheduler.now < deadline):
            self._call_later(0.1, self._wait_for_drain, node, deadline)
        elif node.process.is_alive or node.has_exited:
            node.process.kill()
            if self._profile == Profile.SINGLE:
                del self._cluster.nodes[node_id]
            else:
                self._call_later(self._draw_duration(), self._start_node, node_id)

    def _lose_host(self):
        nodes = list(self._cluster.nodes.values())
        host = self._choose_node().member.host
        victims = [node for node in nodes if node.member.host == host]
        if len(victims) < len(nodes) or self._profile != Profile.SINGLE:
            is_power_loss = self._random.random() < 0.5
            for node in victims:
                self._restart_node(node, is_power_loss)
            self._restart_coordinator(is_power_loss=is_power_loss)

    def _lose_domain(self):
        nodes = list(self._cluster.nodes.values())
        label = self._choose_node().member.failure_domain
        victims = [node for node in nodes if node.member.failure_domain == label]
        if len(victims) <= len(nodes) // 2:
            is_power_loss = self._random.random() < 0.5
            for node in victims:
                self._restart_node(node, is_power_loss)
            self._restart_coordinator(is_power_loss=is_power_loss)

    def _preempt_hosts(self):
        """A quarter of the nodes or more get notice, and are killed once that loses no committed block."""
        nodes = list(self._cluster.nodes.values())
        victims = self._random.sample(nodes, self._random.randint(len(nodes) // 4, len(nodes) // 2))
        for node in victims:
            self._trace("node", node.member.node_id)
            self._cluster.drained_members.add(node.member)
            node.start_drain()
        self._call_later(0.02, self._end_preemption, victims)

    def _end_preemption(self, victims):
        cluster = self._cluster
        draining_ids = membership_adapter.get_draining_ids(cluster.coordinators)
        if not (
            all(node.has_exited or node.member.node_id in draining_ids for node in victims)
            and cluster.has_every_block(victims)
        ):
            self._call_later(0.02, self._end_preemption, victims)
            return
        for node in victims:
            node.process.kill(is_silent=self._random.random() < 0.25)
            del cluster.nodes[node.member.node_id]
            self._call_later(self._draw_duration(), cluster.add_node)

    def _restart_all_nodes(self):
        for node in list(self._cluster.nodes.values()):
            self._restart_node(node, downtime=self._random.uniform(1, 5))

    def _lose_power(self):
        for node in list(self._cluster.nodes.values()):
            self._restart_node(node, is_power_loss=True)
        for address in self._cluster.coordinators.addresses:
            self._restart_coordinator(address, is_power_loss=True)
        if self._random.random() < 0.5:
            self._kill_driver()

    def _corrupt_segments(self):
        segments = [
            item for item in self._choose_node().store.get_evicted_segments() if self._random.random() < 0.6
        ]
        for segment in segments:
            segment.is_corrupt = True
        if self._profile == Profile.SINGLE:
            self._call_later(1, self._scrub_segments, segments)

    def _scrub_segments(self, segments):
        """Corruption that nobody has read would otherwise count as a second fault beside the next one."""
        for segment in segments:
            segment.is_corrupt = False

    def _add_full_node(self):
        self._add_node()
        self._fill_disk(list(self._cluster.nodes.values())[-1])

    def _fill_disk(self, node=None):
        store = (node or self._choose_node()).store
        store.full_probability = self._random.choice([0.1, 0.5, 1])
        self._call_later(self._draw_duration(), setattr, store, "full_probability", 0)
