"""A random schedule of faults against the coordinators, with checks on everything that their clients see.

Run a range of seeds with `python -m tests.simulation.coordinator_faults FIRST_SEED COUNT`.
"""

import logging
import sys
from itertools import count
from unittest.mock import patch

from reorder.consensus import log
from reorder.protocol.cluster import Binding, Cut, CutCommitted, Member, ShardsReleased, View
from reorder.protocol.coordination import ReplaceRequest
from tests.simulation.link_clients import LinkClient, LinkCluster

FAULT_COUNT = 25


class HistoryError(AssertionError):
    """What the clients saw has no linearization."""


class History:
    """Checks observations of the record against one another.

    Each cut binds a value that lists every cut up to itself, so the committed cuts must form one chain.
    """

    def __init__(self):
        self.chain = b""
        self._epochs = {}
        self._commit_counts = {}
        """The highest cut number acknowledged in each epoch."""
        self._start_counts = {}
        """The lowest cut number in any view of each epoch."""
        self._repair_reports = set()

    def record_chain(self, chain):
        if not (chain.startswith(self.chain) or self.chain.startswith(chain)):
            raise HistoryError(f"committed cuts diverge: {chain} and {self.chain}")
        self.chain = max(chain, self.chain, key=len)

    def record_view(self, view):
        description = (view.members, [shard.holders for shard in view.shards], view.driver, view.reason)
        if self._epochs.setdefault(view.epoch, description) != description:
            raise HistoryError(f"epoch {view.epoch} has two descriptions")
        number = view.catalog.cut_number
        self._start_counts[view.epoch] = min(number, self._start_counts.get(view.epoch, number))
        self._check_epoch_order()

    def record_commit(self, epoch, number):
        self._commit_counts[epoch] = number
        self._check_epoch_order()

    def record_repair(self, view, member, shards):
        self._repair_reports.update((view.epoch, member, shard) for shard in shards)

    def record_release(self, view, shards):
        for shard in shards:
            holders = [view.members[index] for index in view.shards[shard].holders]
            if len(holders) < view.replica_count or any(
                (view.epoch, holder, shard) not in self._repair_reports for holder in holders
            ):
                raise HistoryError(f"shard {shard} was released before its repair in epoch {view.epoch}")

    def _check_epoch_order(self):
        committed_count = 0
        for epoch in sorted(self._epochs):
            if self._start_counts[epoch] < committed_count:
                raise HistoryError(f"a view of epoch {epoch} lacks cut {committed_count} of an earlier epoch")
            committed_count = max(self._start_counts[epoch], self._commit_counts.get(epoch, 0))


class CheckedNode(LinkClient):
    def __init__(self, cluster, identity):
        super().__init__(cluster.network, list(cluster.coordinators.addresses), identity)
        self._history = cluster.history
        self._random = cluster.scheduler.random

    def handle_notice(self, notice):
        if isinstance(notice, View):
            if self.view is not None and notice.epoch <= self.view.epoch:
                raise HistoryError(f"epoch {notice.epoch} arrived after epoch {self.view.epoch}")
            self._history.record_view(notice)
            self.process.call_later(self._random.expovariate(2), self._report_repair, notice)
        elif isinstance(notice, ShardsReleased):
            self._history.record_release(self.view, notice.shards)
        super().handle_notice(notice)

    def _report_repair(self, view):
        if self.identity in view.members:
            index = view.members.index(self.identity)
            shards = [number for number, shard in enumerate(view.shards) if index in shard.holders]
            self._history.record_repair(view, self.identity, shards)
            self.link.report_repaired(view.epoch, shards)


class CheckedDriver(LinkClient):
    """Commits one cut after another."""

    def __init__(self, cluster, identity):
        super().__init__(cluster.network, list(cluster.coordinators.addresses), identity)
        self._history = cluster.history
        self._random = cluster.scheduler.random
        self._chain = b""
        self._proposed_chain = None
        self.commit_count = 0

    def handle_notice(self, notice):
        super().handle_notice(notice)
        if isinstance(notice, View):
            self._history.record_view(notice)
            self._chain = notice.catalog.bindings.get("x", Binding("x", b"")).value
            if notice.driver != self.name or len(self._chain) != notice.catalog.cut_number:
                raise HistoryError(f"{self.name} got an inconsistent view of epoch {notice.epoch}")
        elif isinstance(notice, CutCommitted):
            self._history.record_commit(notice.epoch, notice.number)
            self._chain = self._proposed_chain
            self.commit_count += 1
        else:
            return
        self._history.record_chain(self._chain)
        self.process.call_later(self._random.expovariate(8), self._request_commit, self.view)

    def _request_commit(self, view):
        if view is self.view:
            self._proposed_chain = self._chain + self._random.randbytes(1)
            cut = Cut(len(self._proposed_chain), bindings={"x": Binding("x", self._proposed_chain)})
            self.link.request_commit(view.epoch, cut)


class FaultSimulation(LinkCluster):
    def __init__(self, seed):
        self.history = History()
        super().__init__(seed, node_count=3, restart_timeout=3.0)
        self._random = self.scheduler.random
        self._ports = count(10)
        self._disk_copies = []
        self._stateless_address = None
        """The one replica that has lost state and not yet caught up."""
        self._replacement = None
        self.start_driver()

    def make_client(self, identity):
        return CheckedNode(self, identity) if isinstance(identity, Member) else CheckedDriver(self, identity)

    def run(self):
        self.scheduler.run_until(lambda: all(map(self.coordinators.is_voting, self.coordinators.addresses)))
        faults = [
            *[self._restart_replica, self._lose_disk_state, self._partition_network] * 3,
            *[self._heal_faults, self._pause_process] * 2,
            self._restart_all_replicas,
            self._cut_power_during_syncs,
            self._lose_acknowledged_write,
            self._replace_replica,
            self._degrade_hardware,
            self._restart_node,
            self._restart_driver,
            self._report_suspect,
            self._commit_across_an_epoch,
        ]
        # Each seed omits some kinds of fault, so that the others combine more often.
        faults = self._random.sample(faults, self._random.randint(4, len(faults)))
        for _ in range(FAULT_COUNT):
            address = self._choose_replica()
            self._disk_copies.append((address, self.coordinators.disks[address].content))
            self._random.choice(faults)()
            self.scheduler.run_for(self._random.expovariate(self._random.choice([0.5, 2, 50])))
            self._check_replicas()
            self._continue_replacement()
        self._check_progress()
        self._check_replicas()

    def _check_replicas(self):
        """The replicas have one history, and only a replaced one may be dismissed."""
        for address in self.coordinators.addresses:
            replica = self.coordinators.processes[address].machine.replica
            if replica.mismatch is not None:
                raise HistoryError(replica.mismatch)
            if replica.dismissal and not (self._replacement and self._replacement.old_address == address):
                raise HistoryError(f"{address} was dismissed")

    def _check_progress(self):
        self._heal_faults()
        self.scheduler.run_for(8)  # Every scheduled restart and resumption happens.
        for _ in range(60):
            self._continue_replacement()
            if self._replacement is None:
                break
            self.scheduler.run_for(1)
        self.scheduler.run_until(lambda: all(map(self.coordinators.is_voting, self.coordinators.addresses)))
        self._restart_driver()
        self.scheduler.run_until(lambda: self.is_settled() and self.drivers[-1].commit_count > 2)
        self.scheduler.run_until(lambda: not any(shard.former_holders for shard in self.get_record().shards))
        if any(node.rejection for node in self.nodes.values()) or self._replacement is not None:
            raise AssertionError(f"a node was rejected, or replacement={self._replacement} is incomplete")

    def _choose_replica(self):
        leader = self.coordinators.get_leader()
        if leader is not None and leader.replica.address in self.coordinators.addresses and self._flip_coin():
            return leader.replica.address
        return self._random.choice(self.coordinators.addresses)

    def _flip_coin(self):
        return self._random.random() < 0.5

    def _draw_downtime(self):
        return self._random.choice([0.01, 0.3, 2, 6]) * self._random.random()

    def _restart_replica(self, address=None, is_power_loss=False):
        address = address or self._choose_replica()
        if self.coordinators.processes[address].is_alive:
            self.coordinators.kill_replica(address, is_power_loss or self._flip_coin())
            self.scheduler.call_later(self._draw_downtime(), self._start_replica, address)

    def _start_replica(self, address):
        if address in self.coordinators.addresses:
            self.coordinators.start_replica(address)

    def _restart_all_replicas(self):
        for address in self.coordinators.addresses:
            self._restart_replica(address)

    def _cut_power_during_syncs(self):
        for disk in self.coordinators.disks.values():
            disk.mean_sync_time = 0.3
        self.scheduler.run_for(self._random.random())
        for address in self.coordinators.addresses:
            self._restart_replica(address, is_power_loss=True)

    def _may_lose_state(self, address):
        if self._stateless_address is not None and self.coordinators.is_voting(self._stateless_address):
            self._stateless_address = None
        return self._stateless_address in (None, address) and self._replacement is None

    def _lose_disk_state(self, address=None):
        address = address or self._choose_replica()
        if self._may_lose_state(address):
            self._stateless_address = address
            self._restart_replica(address)
            copies = [content for owner, content in self._disk_copies if owner == address]
            self.coordinators.disks[address].restore(self._random.choice([b"", *copies[-2:]]))

    def _lose_acknowledged_write(self):
        """Two replicas commit without the third. Then one loses its disk, and the other is cut off."""
        first, second, third = self._random.sample(self.coordinators.addresses[-3:], 3)
        self.network.partition([third], [first, second])
        self.scheduler.run_for(self._random.uniform(0.2, 4))
        self._lose_disk_state(first)
        self.network.heal()
        self.network.partition([second], [first, third])

    def _replace_replica(self):
        old_address = self._choose_replica()
        if self._may_lose_state(old_address):
            new_address = f"coordinator:{len(self.coordinators.processes) + 1}"
            self._replacement = ReplaceRequest(old_address, new_address)
            self._stateless_address = new_address
            self.coordinators.addresses.append(new_address)
            self.coordinators.start_replica(new_address)

    def _continue_replacement(self):
        """Repeat the request, and retire the old replica once the new one votes."""
        leader = self.coordinators.get_leader()
        if self._replacement is None or leader is None:
            return
        old_address, new_address = self._replacement.old_address, self._replacement.new_address
        if new_address in (leader.replica.get_stable_addresses() or ()) and self.coordinators.is_voting(
            new_address
        ):
            self._replacement = None
            self.coordinators.addresses.remove(old_address)
            self.coordinators.kill_replica(old_address)
            # A link that never heard of the new addresses cannot find them, like a stale connection file.
            if len(self.coordinators.processes) > 4:
                for index in self.nodes:
                    self.nodes[index].process.kill()
                    self.start_node(index)
        else:
            self.admin.process.send(leader.replica.address, self._replacement)

    def _get_names(self):
        return [
            *self.coordinators.addresses,
            *(node.name for node in self.nodes.values()),
            self.drivers[-1].name,
        ]

    def _partition_network(self):
        names = self._get_names()
        side = dict.fromkeys(
            [self._choose_replica(), *self._random.sample(names, self._random.randint(0, 3))]
        )
        others = [name for name in names if name not in side and self._random.random() < 0.8]
        if self._flip_coin():
            self.network.heal()
        sources, destinations = (side, others) if self._flip_coin() else (others, side)
        self.network.partition(sources, destinations, is_one_way=self._random.random() < 0.3)

    def _pause_process(self):
        name = self._choose_replica() if self._flip_coin() else self._random.choice(self._get_names())
        process = self.network.processes[name]
        process.pause()
        self.scheduler.call_later(self._draw_downtime(), process.resume)

    def _degrade_hardware(self):
        self.network.mean_delay = self._random.choice([0.0003, 0.01, 0.1])
        self.network.loss_probability = self._random.choice([0, 0.003, 0.05])
        self.coordinators.disks[self._choose_replica()].mean_sync_time = self._random.choice([0.03, 0.5])

    def _heal_faults(self):
        self.network.heal()
        self.network.mean_delay, self.network.loss_probability = 0.0003, 0
        for disk in self.coordinators.disks.values():
            disk.mean_sync_time = 0.001

    def _restart_node(self):
        index = self._random.choice(list(self.nodes))
        process = self.nodes[index].process
        if process.is_alive:
            process.kill(is_silent=self._flip_coin())
            address = f"node:{next(self._ports)}" if self._flip_coin() else process.name
            self.scheduler.call_later(self._draw_downtime(), self._start_dead_node, index, address)

    def _start_dead_node(self, index, address):
        if not self.nodes[index].process.is_alive:
            self.start_node(index, address=address)

    def _commit_across_an_epoch(self):
        """A slow commit makes it likely that a cut follows the next epoch in the log."""
        self.network.mean_delay = 0.05
        self._report_suspect()

    def _restart_driver(self):
        self.drivers[-1].process.kill(is_silent=self._flip_coin())
        self.start_driver()

    def _report_suspect(self):
        reporter = self._random.choice([*self.nodes.values(), self.drivers[-1]])
        if reporter.view is not None:
            suspect = self._random.choice([None, *(node.name for node in self.nodes.values())])
            reporter.process.run_callback(reporter.link.report_suspect, reporter.view.epoch, suspect)


def run_seed(seed):
    with patch.object(log, "MIN_COMPACTION_BYTES", [500, 5000, 1 << 20][seed % 3]):
        simulation = FaultSimulation(seed)
        simulation.run()
    return simulation


def main():
    logging.disable(logging.WARNING)
    first_seed, seed_count = map(int, sys.argv[1:])
    failure_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        try:
            run_seed(seed)
        except Exception as error:
            failure_count += 1
            print(f"seed={seed}: {error!r}", flush=True)
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
