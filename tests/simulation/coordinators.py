"""Simulated coordinator processes and their disks."""

from collections import deque

from reorder.coordinator.coordinator import Coordinator, CoordinatorMessage
from tests.simulation.network import SimulatedProcess


class SimulatedDisk:
    """A coordinator.log.Disk that outlives its processes, and models the stamp of FileDisk."""

    def __init__(self, scheduler, mean_sync_time=0.001):
        self.mean_sync_time = mean_sync_time
        self.content = b""
        """The durable bytes."""
        self.has_valid_stamp = False
        self.process = None
        self.error = None
        self._scheduler = scheduler
        self._pending_writes = deque()

    def read(self):
        return self.content, self.has_valid_stamp

    def write(self, data, replace, is_voting, on_durable):
        self._pending_writes.append((data, replace, is_voting, on_durable))
        if len(self._pending_writes) == 1:
            self._start_sync()

    def crash(self, is_power_loss):
        """Keep a random prefix of the unsynced writes, and perhaps part of the next append."""
        random = self._scheduler.random
        for _ in range(random.randint(0, len(self._pending_writes))):
            self._complete_write()
        if is_power_loss:
            self.has_valid_stamp = False
            if self._pending_writes and not self._pending_writes[0][1]:
                data = self._pending_writes[0][0]
                self.content += data[: random.randint(0, len(data))] + bytes(random.choice([0, 0, 16]))
        self._pending_writes.clear()

    def restore(self, content):
        """Replace the file by an old copy, or by nothing, while no process runs."""
        self.content, self.has_valid_stamp = content, False

    def _start_sync(self):
        delay = self._scheduler.random.expovariate(1 / self.mean_sync_time)
        self.process.call_later(delay, self._finish_sync, len(self._pending_writes))

    def _finish_sync(self, write_count):
        if self.error is not None:
            self.process.call_later(0.5, self._finish_sync, write_count)
            return
        callbacks = [self._complete_write() for _ in range(write_count)]
        if self._pending_writes:
            self._start_sync()
        for callback in callbacks:
            callback()

    def _complete_write(self):
        data, replace, self.has_valid_stamp, on_durable = self._pending_writes.popleft()
        self.content = data if replace else self.content + data
        return on_durable


class SimulatedCoordinators:
    """The replicas of one cluster, which it bootstraps. processes and disks are indexed by address."""

    def __init__(self, network, settings, count=3, tick_interval=0.05, coordinator_type=Coordinator):
        self.addresses = [f"coordinator:{index + 1}" for index in range(count)]
        self.processes = {}
        self.disks = {}
        self._network = network
        self._settings = settings
        self._tick_interval = tick_interval
        self._coordinator_type = coordinator_type
        for address in self.addresses:
            self.start_replica(address, bootstrap=True)

    def start_replica(self, address, bootstrap=False, settings=None):
        scheduler = self._network.scheduler
        disk = self.disks.setdefault(address, SimulatedDisk(scheduler))
        process = self.processes[address] = disk.process = SimulatedProcess(
            self._network, address, CoordinatorMessage
        )
        bootstrap_addresses = tuple(self.addresses) if bootstrap else ()
        coordinator = self._coordinator_type(
            address, settings or self._settings, process, disk, scheduler.random, float, bootstrap_addresses
        )
        process.start(coordinator, self._tick_interval)

    def kill_replica(self, address, is_power_loss=False):
        self.processes[address].kill(is_silent=is_power_loss)
        self.disks[address].crash(is_power_loss)

    def get_leader(self):
        """Return the running Coordinator that leads the highest term, or None."""
        leaders = [
            process.machine
            for process in self.processes.values()
            if process.is_alive and process.machine.leader
        ]
        return max(leaders, key=lambda coordinator: coordinator.replica.log.term, default=None)

    def is_voting(self, address):
        """Return whether the replica runs, votes and has recorded that on its disk."""
        process = self.processes[address]
        return process.is_alive and process.machine.replica.is_voting and self.disks[address].has_valid_stamp
