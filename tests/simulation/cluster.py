"""A whole simulated cluster, and the invariants that can be read from its state."""

from itertools import count

from reorder.protocol.grid import is_empty_region
from tests.placement_checker import find_exposed_shards
from tests.simulation import driver_adapter, membership_adapter, node_adapter
from tests.simulation.block_stores import NodeDisk, StorageRegistry, Violation
from tests.simulation.coordinators import SimulatedCoordinators
from tests.simulation.network import SimulatedNetwork
from tests.simulation.processes import SimulatedBackend, SimulatedNode
from tests.simulation.scheduler import Scheduler
from tests.simulation.snapshot_checker import SnapshotChecker

PROGRESS_TIMEOUT = 150.0
"""Simulated seconds that one step of the program may take. Every fault ends much sooner."""


def iterate_block_keys(versions):
    """Yield (key, shard) for each block that has elements."""
    for version in versions:
        for block in range(version.placement.block_count):
            if not is_empty_region(version.get_block_region(block)):
                yield (version.id, block), version.placement.get_shard(block)


class DrainableNode(SimulatedNode):
    """Exits when its drain has ended, as the server does."""

    is_draining = has_exited = False

    def start_drain(self):
        self.is_draining = True
        self.process.run_callback(self.run_callback, self.machine.link.request_drain)

    def _advance(self):
        if self.is_draining and (self.machine.stop_notice or self.machine.link.is_drain_abandoned):
            self.has_exited = True
            self.process.kill()
        else:
            super()._advance()


class SimulatedCluster:
    def __init__(
        self,
        seed,
        node_count=None,
        mean_task_time=None,
        memory_bytes=None,
        domain_count=0,
        executor_counts=(1, 1, 2),
    ):
        """With domain_count, each node has its own host, and the hosts have that many labels."""
        self.scheduler = Scheduler(seed)
        random = self._random = self.scheduler.random
        self.network = SimulatedNetwork(self.scheduler, random.choice([0.0001, 0.0003, 0.003]))
        self.storage = StorageRegistry(self.scheduler)
        self.batch_delay = random.choice([0, 0.0001, 0.002])
        self.mean_task_time = mean_task_time or random.choice([0.00005, 0.0005, 0.0005, 0.003, 0.02])
        self.mean_disk_time = random.choice([0.0002, 0.002, 0.02])
        self.write_behind_probability = random.choice([0, 0.3, 1])
        self.max_read_seconds = 0.0
        """A bulk read takes up to this much longer than its messages."""
        self.on_task = None
        """Called with the kernels.TaskState of each task that has run."""
        self.returned_steps = set()
        """The steps whose launches fail if they are run again."""
        self.loss_countdown = 0
        """The data message that takes this from 1 to 0 is lost, together with its connection."""
        self.transfer_killers = set()
        """The processes of the nodes on which every transfer process is killed."""
        self.backend = None
        self.nodes = {}
        self.drained_members = set()
        """Those whose drain has started."""
        self._memory_bytes = memory_bytes or random.choice([1 << 10, 1 << 20, 1 << 20])
        self._numbers = count(1)
        self._domain_count = domain_count
        self._executor_counts = executor_counts
        self._deadline = PROGRESS_TIMEOUT
        node_count = node_count or random.choice([2, 3, 3, 4, 4, 5, 7])
        self._host_count = random.choice([1, 2, 3, node_count])
        settings = membership_adapter.make_cluster_settings(node_count)
        coordinator_type = membership_adapter.make_observed_coordinator_type(self._check_placement)
        self.coordinators = SimulatedCoordinators(self.network, settings, 3, 0.1, coordinator_type)
        for _ in range(node_count):
            self.add_node()

    def add_node(self):
        number = next(self._numbers)
        host = f"host-{number if self._domain_count else number % self._host_count}"
        executor_count = self._random.choice(self._executor_counts)
        self.start_node(f"node-{number}", f"node:{number}", host, executor_count, NodeDisk())

    def start_node(self, node_id, address, host, executor_count, disk):
        """Without an address, the node listens on a new port."""
        member = membership_adapter.make_member(
            node_id,
            next(self._numbers) if node_id in self.nodes else 0,
            address or f"node:{next(self._numbers)}",
            host,
            executor_count,
            self._memory_bytes,
            f"rack-{int(host.rpartition('-')[2]) % self._domain_count}" if self._domain_count else "",
        )
        self.nodes[node_id] = DrainableNode(self, member, disk)

    def start_driver(self, settings):
        self.backend = SimulatedBackend(self, f"driver-{next(self._numbers)}", settings)
        driver_adapter.observe_cuts(self.backend.core, self._check_copies)
        driver_adapter.observe_advances(self.backend.core, driver_adapter.check_running_versions)
        self.snapshot_checker = SnapshotChecker(self.backend.core)
        driver_adapter.observe_cuts(self.backend.core, self.snapshot_checker.check_cut)
        return self.backend

    def record_progress(self):
        self._deadline = self.scheduler.now + PROGRESS_TIMEOUT

    def run_until(self, predicate):
        try:
            self.scheduler.run_until(predicate, self._deadline - self.scheduler.now)
        except TimeoutError:
            raise Violation(f"no progress for PROGRESS_TIMEOUT={PROGRESS_TIMEOUT} seconds") from None

    def _check_copies(self, cut):
        """P4: a cut is proposed only after its blocks have reached two nodes, on two hosts if possible."""
        members = driver_adapter.get_view(self.backend.core).members
        host_count = min(2, len({member.host for member in members if member not in self.drained_members}))
        for key, _ in iterate_block_keys(cut.added_versions):
            owners = self.storage.owners.get(key, ())
            if len(owners) < 2 or len({host for _, host in owners}) < host_count:
                raise Violation(f"cut {cut.number} was proposed while key={key} had owners={sorted(owners)}")

    def _check_placement(self, members, draining_ids, holder_lists):
        leaving_ids = {node_id for node_id in draining_ids if members[node_id] in self.drained_members}
        if shards := find_exposed_shards(members, holder_lists, draining_ids, leaving_ids):
            raise Violation(f"shards={shards} have all their holders on one host or in one domain")

    def is_stable(self):
        """Return whether every process is in the current epoch, and no past fault is about to end it."""
        members = {node_id: node.member for node_id, node in self.nodes.items()}
        epoch = membership_adapter.get_stable_epoch(self.coordinators, members)
        view = driver_adapter.get_view(self.backend.core)
        processes = [process for process in self.network.processes.values() if process.is_alive]
        return (
            view is not None
            and view.epoch == epoch
            and not driver_adapter.has_suspects(self.backend.core)
            and all(connection.is_open for process in processes for connection in process.links.values())
            and all(
                node.process.is_alive
                and node_adapter.get_epoch(node) == epoch
                and not node_adapter.has_suspects(node)
                for node in self.nodes.values()
            )
        )

    def is_repaired(self):
        """Return whether the cluster is stable and each holder has its committed blocks."""
        if not self.is_stable():
            return False
        catalog = membership_adapter.get_catalog(self.coordinators)
        for node_id, node in self.nodes.items():
            keys = {key for key in node.store.get_keys() if key[0] in catalog.versions}
            if omitted_keys := keys.difference(node.machine.get_committed_keys()):
                raise Violation(f"an orderly stop of node {node_id} would omit keys={omitted_keys}")
        return all(
            key in self.nodes[node_id].store
            for key, shard in iterate_block_keys(catalog.versions.values())
            for node_id in membership_adapter.get_holders(self.coordinators, shard)
        )

    def is_saved(self):
        """Return whether each holder has synced its blocks of the durable versions."""
        catalog = membership_adapter.get_catalog(self.coordinators)
        versions = [catalog.versions[version_id] for version_id in catalog.durable_versions]
        return all(
            key in self.nodes[node_id].disk.synced_keys
            for key, shard in iterate_block_keys(versions)
            for node_id in membership_adapter.get_holders(self.coordinators, shard)
        )

    def has_every_block(self, excluded_nodes=()):
        """Return whether some other node has an intact copy of each committed block."""
        versions = membership_adapter.get_catalog(self.coordinators).versions.values()
        return all(
            any(node.store.has_intact_copy(key) for node in self.nodes.values() if node not in excluded_nodes)
            for key, _ in iterate_block_keys(versions)
        )

    def free_dead_nodes(self):
        """Nodes run on the program's stack, so an exception that one has stored refers to its arrays."""
        for store in self.storage.stores.values():
            if not store.process.is_alive:
                store.process.machine.machine = None
                store.set_loss_handler(None)

    def find_leaks(self):
        """Describe what remains on the nodes and in the catalog. Call it when no array exists."""
        catalog = membership_adapter.get_catalog(self.coordinators)
        states = {node_id: node_adapter.get_retained_state(node) for node_id, node in self.nodes.items()}
        states["driver"] = driver_adapter.get_retained_state(self.backend.core)
        states["catalog"] = {"versions": [*catalog.versions], "bindings": [*catalog.bindings]}
        return {
            f"{owner} {name}": value
            for owner, state in states.items()
            for name, value in state.items()
            if value
        }
