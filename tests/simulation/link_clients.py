"""A simulated cluster whose nodes and drivers consist only of their link to the coordinators."""

from reorder.coordinator.config import ClusterSettings
from reorder.protocol.cluster import Member, Rejected, View, get_software_versions
from reorder.protocol.coordination import AdminReply
from reorder.protocol.link import CoordinatorLink, DriverIdentity, LinkMessage
from tests.simulation.coordinators import SimulatedCoordinators
from tests.simulation.network import SimulatedNetwork, SimulatedProcess
from tests.simulation.scheduler import Scheduler


class LinkClient:
    """Records the notices of one link."""

    def __init__(self, network, coordinators, identity):
        self.identity = identity
        self.name = identity.address if isinstance(identity, Member) else identity.name
        self.process = SimulatedProcess(network, self.name, LinkMessage)
        self.link = CoordinatorLink(coordinators, identity, self.process)
        self.view = None
        self.rejection = None
        self.notices = []
        self.process.start(self, tick_interval=0.2)

    def handle_tick(self, now):
        self.link.handle_tick(now)

    def handle_link_failure(self, peer, now):
        self.link.handle_link_failure(peer, now)

    def handle_message(self, peer, message, now):
        if (notice := self.link.handle_message(peer, message, now)) is not None:
            self.handle_notice(notice)

    def handle_notice(self, notice):
        self.notices.append(notice)
        if isinstance(notice, View):
            self.view = notice
        elif isinstance(notice, Rejected):
            self.rejection = notice.reason


class AdminClient:
    def __init__(self, network):
        self.process = SimulatedProcess(network, "admin", AdminReply)
        self.process.machine = self
        self.replies = []

    def handle_message(self, peer, message, now):
        self.replies.append(message)

    def handle_link_failure(self, peer, now):
        self.replies.append(None)


class LinkCluster:
    def __init__(self, seed=0, node_count=4, coordinator_options=None, **settings):
        self.scheduler = Scheduler(seed)
        self.network = SimulatedNetwork(self.scheduler)
        settings = ClusterSettings(**{"expected_node_count": node_count, **settings})
        self.coordinators = SimulatedCoordinators(self.network, settings, **(coordinator_options or {}))
        self.admin = AdminClient(self.network)
        self.nodes = {}
        self.drivers = []
        for index in range(node_count):
            self.start_node(index)

    def make_client(self, identity):
        return LinkClient(self.network, list(self.coordinators.addresses), identity)

    def start_node(self, index, **overrides):
        fields = {
            "node_id": f"node-{index}",
            "incarnation": self.scheduler.random.getrandbits(63),
            "address": f"node:{index + 1}",
            "host": f"host-{index}",
            "memory_domain": f"host-{index}",
            "executor_count": 2,
            "memory_bytes": 0,
            "disk_bytes": 0,
            "software": get_software_versions(),
        }
        self.nodes[index] = self.make_client(Member(**fields | overrides))
        return self.nodes[index]

    def start_driver(self, software=None):
        identity = DriverIdentity(f"driver-{len(self.drivers)}", software or get_software_versions())
        self.drivers.append(self.make_client(identity))
        return self.drivers[-1]

    def get_record(self):
        return self.coordinators.get_leader().record

    def is_settled(self):
        """Return whether the members are the running nodes, and all of them have the current view."""
        leader = self.coordinators.get_leader()
        nodes = [node for node in self.nodes.values() if node.process.is_alive and node.rejection is None]
        return (
            leader is not None
            and all(node.view is not None and node.view.epoch == leader.record.epoch for node in nodes)
            and set(leader.record.members.values()) == {node.identity for node in nodes}
        )
