"""Faults on a LocalCluster and its driver. Each one is recorded in the history."""

import contextlib
import itertools
import random
import re
import shutil
import signal
import subprocess
import sys
import time

import psutil

import reorder as ro
from benchmarks.harness.routed_network import DRIVER, LARGE_PACKET_BYTES
from benchmarks.harness.throttling import throttle_processes
from reorder.files.checkpoints.catalog import read_catalog, read_manifest
from reorder.files.object_store.block_store import open_block_store
from tests.audit.driver_process import PROGRESS_TIMEOUT, HangError
from tests.audit.environments import AUTOMATIC_CHECKPOINT_NAME
from tests.support import wait_until

MAX_CHECKPOINT_AGE = 30.0
"""Seconds. A crash may lose the publications of this time, if the checkpoints take up to about 2 s."""
DEMOTION_TIMEOUT = 25.0


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


class Injector:
    def __init__(self, cluster, driver, history, seed, directory, memory_limit):
        self.memory_limit = memory_limit
        self.cluster = cluster
        self.driver = driver
        self.history = history
        self.random = random.Random(seed)
        self.directory = directory

    def record_fault(self, kind, target=None):
        self.history.write_event("fault", kind=kind, target=target)

    def sleep_up_to(self, seconds):
        time.sleep(self.random.uniform(0, seconds))

    def choose_node(self):
        return self.random.randrange(self.cluster.node_count)

    def choose_coordinator(self):
        return self.random.choice([self.cluster.get_leader_index(), self.random.randrange(3)])

    def get_directory(self, role, index):
        return getattr(self.cluster, f"{role}_directories")[index]

    def signal_server(self, action, role, index):
        """action is "kill", "pause" or "resume", and role is "node" or "coordinator"."""
        is_leader = role == "coordinator" and action != "resume" and index == self.find_leader()
        self.record_fault(f"{action}_{'leader' if is_leader else role}", index)
        getattr(self.cluster, f"{action}_{role}")(index)

    def find_leader(self):
        with contextlib.suppress(ro.ClusterError):
            leader = self.cluster.get_status(timeout=1).leader
            return self.cluster.get_leader_index() if leader else None

    def save_disk(self, role, index):
        """Copy a running server's directory, like a backup. Files can vanish during the copy."""
        backup_directory = self.directory / f"backup-{role}-{index}"
        shutil.rmtree(backup_directory, ignore_errors=True)
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.get_directory(role, index), backup_directory)

    def save_log(self, role, index):
        with open(self.directory / f"{role}-{index}.log", "a") as log:
            path = self.get_directory(role, index) / "process.log"
            log.write(path.read_text())
            path.write_text("")

    def restart_server(self, role, index, disk="current", wait=True):
        """Restart a killed server. disk is "current", "empty", "corrupt", or "old" after save_disk."""
        self.record_fault(f"restart_{role}_{disk}_disk", index)
        self.save_log(role, index)
        directory = self.get_directory(role, index)
        if disk == "old":
            shutil.rmtree(directory)
            shutil.move(self.directory / f"backup-{role}-{index}", directory)
            (directory / "process.log").write_text("")
        elif disk == "corrupt":
            for path in directory.rglob("*.segment"):
                with open(path, "r+b") as segment:
                    segment.seek(-8, 2)
                    segment.write(self.random.randbytes(8))
        getattr(self.cluster, f"restart_{role}")(index, wipe=disk == "empty", wait=wait)

    def crash_server(self, role, index, disk=None):
        disk = disk or self.random.choice(["current", "empty", "old"] + ["corrupt"] * (role == "node"))
        if disk == "old":
            self.save_disk(role, index)
            self.driver.wait_for_batch()
            self.sleep_up_to(1.5)
        self.signal_server("kill", role, index)
        if self.random.random() < 0.5:
            self.driver.wait_for_batch()  # The program must continue without the server.
        self.restart_server(role, index, disk)

    def pause_server(self, role, index):
        self.signal_server("pause", role, index)
        if self.random.random() < 0.5:
            self.sleep_up_to(5)
        else:
            for _ in range(3):
                self.driver.wait_for_batch()
        self.signal_server("resume", role, index)

    def crash_node(self):
        self.crash_server("node", self.choose_node())

    def pause_node(self):
        self.pause_server("node", self.choose_node())

    def drain_nodes(self):
        """Drain up to half of the nodes, by the API or by SIGTERM, and replace them with empty ones."""
        count = self.random.randint(1, self.cluster.node_count // 2)
        indices = self.random.sample(range(self.cluster.node_count), count)
        if self.random.random() < 0.5:
            self.record_fault("drain_nodes", indices)
            self.cluster.drain_node(*indices, timeout=PROGRESS_TIMEOUT)
        else:
            self.record_fault("terminate_nodes", indices)
            processes = [psutil.Process(self.cluster.node_pids[index]) for index in indices]
            for process in processes:
                process.terminate()
            wait_until(lambda: not any(map(is_running, processes)), PROGRESS_TIMEOUT)
        for index in indices:
            self.cluster.kill_node(index)
        self.driver.wait_for_batch()
        for index in indices:
            self.restart_server("node", index, "empty")

    def slow_down_node(self):
        """For three seconds, the node and its executors run a quarter of the time."""
        index = self.choose_node()
        self.record_fault("slow_down_node", index)
        for _ in range(15):
            self.cluster.pause_node(index)
            time.sleep(0.15)
            self.cluster.resume_node(index)
            time.sleep(0.05)

    def crash_coordinator(self):
        self.crash_server("coordinator", self.choose_coordinator())

    def pause_coordinator(self):
        self.pause_server("coordinator", self.choose_coordinator())

    def crash_host(self):
        host_index = self.random.randrange(3)
        label, disk = f"host-{host_index}", self.random.choice(["current", "empty"])
        self.record_fault("kill_host", label)
        self.cluster.kill_host(label)
        self.driver.wait_for_batch()
        self.restart_server("coordinator", host_index, disk)
        for index, host in enumerate(self.cluster.node_hosts):
            if host == label:
                self.restart_server("node", index, disk)

    def choose_rack(self):
        """Return the indices of its nodes, and that of its coordinator."""
        rack_index = self.random.randrange(3)
        return [2 * rack_index, 2 * rack_index + 1], rack_index

    def crash_rack(self):
        node_indices, coordinator_index = self.choose_rack()
        self.record_fault("kill_rack", coordinator_index)
        self.cluster.kill_host(*(self.cluster.node_hosts[index] for index in node_indices))
        self.driver.wait_for_batch()
        disk = self.random.choice(["current", "empty"])
        self.restart_server("coordinator", coordinator_index, disk)
        for index in node_indices:
            self.restart_server("node", index, disk)

    def pause_rack(self):
        """Like the failure of its switch, this closes no connection."""
        node_indices, coordinator_index = self.choose_rack()
        self.record_fault("pause_rack", coordinator_index)
        for index in node_indices:
            self.cluster.pause_node(index)
        self.cluster.pause_coordinator(coordinator_index)
        for _ in range(2):
            self.driver.wait_for_batch()
        for index in node_indices:
            self.cluster.resume_node(index)
        self.cluster.resume_coordinator(coordinator_index)

    def crash_nodes_together(self, count):
        indices = self.random.sample(range(self.cluster.node_count), count)
        self.record_fault("kill_nodes_together", indices)
        self.cluster.launcher.kill_servers([f"node-{index}" for index in indices])
        self.sleep_up_to(3)
        for index in indices:
            self.restart_server("node", index, "empty")

    def end_allocation(self):
        """End every process as the allocation's ending says, and continue in a new one of any size."""
        allocation = self.cluster
        time.sleep(
            max(0, allocation.end_time - time.time()) if allocation.end_time else self.random.uniform(2, 7)
        )
        self.record_fault(f"end_allocation_by_{allocation.ending}", allocation.node_count)
        if allocation.ending == "close":
            self.driver.stop()
        elif allocation.ending != "close_without_driver":
            directories = [*allocation.node_directories, *allocation.coordinator_directories]
            allocation.launcher.kill_servers([path.name for path in directories])
            self.sleep_up_to(0.5)
        self.driver.kill()
        checkpoint_time = self.find_checkpoint_time() if allocation.ending == "crash" else time.time()
        self.save_logs()
        try:
            allocation.close()
        except ro.ClusterError as error:  # It cannot confirm the final checkpoint without its servers.
            if allocation.ending.startswith("close") or "coordinators had stopped" not in str(error):
                raise
        self.history.write_event("allocation", checkpoint_time=checkpoint_time)
        allocation.start_allocation(self.random.randint(2, 4))
        self.driver.arguments.append(f"--address={allocation.address}")
        self.driver.start()

    def find_checkpoint_time(self):
        """Return a time before the start of the latest automatic checkpoint: the end of the previous one."""
        store = open_block_store(self.directory / AUTOMATIC_CHECKPOINT_NAME, None)
        # The latest may lack its marker, which follows the manifest.
        markers = {path.name for path in (self.directory / AUTOMATIC_CHECKPOINT_NAME).glob("automatic/*")}
        numbers = [number for number in read_catalog(store).checkpoint_numbers if str(number) in markers]
        times = [read_manifest(store, number).time.timestamp() for number in numbers[-2:-1]]
        return max([time.time() - MAX_CHECKPOINT_AGE, *times])

    def run_checkpoint_command(self, *arguments, **options):
        command = [sys.executable, "-m", "reorder", "checkpoint", *arguments, self.directory / "checkpoints"]
        return subprocess.run(command, capture_output=True, text=True, **options)

    def prune_checkpoints(self):
        """A prune may be killed at any time. The remaining checkpoints must be whole."""
        timeout = self.random.choice([PROGRESS_TIMEOUT, self.random.uniform(0.5, 4)])
        try:
            result = self.run_checkpoint_command("prune", "--keep=1", timeout=timeout)
        except subprocess.TimeoutExpired:
            self.record_fault("kill_prune")
        else:
            self.record_fault("prune")
            self.check_command(result)
        self.check_command(self.run_checkpoint_command("verify"))

    def check_command(self, result):
        if result.returncode:
            self.history.write_event("violation", message=f"checkpoint: {result}")

    def throttle_host(self):
        """Run a node at a twentieth of its speed, until it has lost its shards."""
        index, deadline = self.choose_node(), time.monotonic() + DEMOTION_TIMEOUT
        self.record_fault("throttle_host", index)
        with throttle_processes([self.cluster.node_pids[index]], 0.05):
            while time.monotonic() < deadline:
                if any(member.is_draining for member in self.cluster.get_status().members):
                    self.record_fault("demote_host", index)
                    self.driver.wait_for_batch()
                    break
                time.sleep(0.2)

    def replace_drained_node(self):
        """A drain and a join are no failures, so they repeat no effect of a short launch."""
        index = self.choose_node()
        self.record_fault("replace_drained_node", index)
        if self.random.random() < 0.5:
            self.cluster.drain_node(index, timeout=PROGRESS_TIMEOUT)
        else:
            (process := psutil.Process(self.cluster.node_pids[index])).terminate()
            wait_until(lambda: not is_running(process), PROGRESS_TIMEOUT)
        self.save_log("node", index)
        self.cluster.restart_node(index, wipe=True)

    def signal_executor(self):
        index, executor = wait_until(self.choose_executor, PROGRESS_TIMEOUT)
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.random.random() < 0.8:
                self.record_fault("kill_executor", index)
                executor.kill()
            else:
                self.record_fault("pause_executor", index)
                executor.suspend()
                self.sleep_up_to(3)
                executor.resume()

    def choose_executor(self):
        """Return None if the chosen node has no executor, as between a squash and its next task."""
        index = self.choose_node()
        executors = psutil.Process(self.cluster.node_pids[index]).children(recursive=True)
        return (index, self.random.choice(executors)) if executors else None

    def choose_transfer_process(self):
        """Return None if the chosen node has none. A node starts one when a connection needs it."""
        index = self.choose_node()
        log = (self.get_directory("node", index) / "process.log").read_text()
        pids = set(map(int, re.findall(r"Transfer process pid=(\d+) started", log)))
        children = [
            item for item in psutil.Process(self.cluster.node_pids[index]).children() if item.pid in pids
        ]
        return (index, self.random.choice(children)) if children else None

    def signal_transfer_processes(self):
        """A pause of more than about 4 s ends with the node killing the process."""
        for _ in range(4):
            index, process = wait_until(self.choose_transfer_process, PROGRESS_TIMEOUT)
            with contextlib.suppress(psutil.NoSuchProcess):
                if self.random.random() < 0.7:
                    self.record_fault("kill_transfer_process", index)
                    process.kill()
                else:
                    self.record_fault("pause_transfer_process", index)
                    process.suspend()
                    self.sleep_up_to(self.random.choice([1, 5]))
                    process.resume()
            self.sleep_up_to(0.2)

    def break_links(self, count):
        """Drop all packets or the large ones, in one direction or in both, on count links."""
        links = list(itertools.combinations([*range(self.cluster.node_count), DRIVER], 2))
        for link in self.random.sample(links, count):
            min_bytes = self.random.choice([0, LARGE_PACKET_BYTES])
            for ends in self.random.sample([link, link[::-1]], self.random.randint(1, 2)):
                self.record_fault("drop_packets", [*ends, min_bytes])
                self.cluster.routed.drop_packets(*ends, min_bytes)

    def restore_links(self):
        self.record_fault("restore_links")
        self.cluster.routed.restore_links()

    def kill_driver(self):
        self.driver.kill()
        self.record_fault("kill_driver")

    def crash_driver(self):
        self.kill_driver()
        self.driver.start()

    def pause_driver(self, seconds=None):
        self.record_fault("pause_driver", seconds)
        self.driver.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds or self.random.uniform(0, 3))
        self.driver.process.send_signal(signal.SIGCONT)

    def interrupt_driver(self):
        self.record_fault("interrupt_driver")
        self.driver.process.send_signal(signal.SIGINT)

    def signal_runahead(self):
        """Kill the runahead process, or an executor if there is none, as in deferred mode."""
        if not (self.driver.wait_for_child(timeout=3) and self.kill_runahead()):
            self.signal_executor()

    def kill_runahead(self):
        """Return whether a fork was killed. The child that was seen may have ended, or be another process."""
        is_killed = False
        for child in psutil.Process(self.driver.process.pid).children():
            with contextlib.suppress(psutil.NoSuchProcess):
                # A writer's renames also run in a child, whose death the write rightly reports as OSError.
                if child.cmdline() == self.driver.process.args:
                    child.kill()
                    self.record_fault("kill_runahead")
                    is_killed = True
        return is_killed

    def wait_until_healthy(self):
        """Wait until all servers are back and all shards have two copies, so that failures do not overlap."""
        self.driver.wait_for_batch()
        deadline, status = time.monotonic() + PROGRESS_TIMEOUT, None
        while time.monotonic() < deadline:
            with contextlib.suppress(ro.ClusterError):
                status = self.cluster.get_status()
                self.check_memory(status)
                if (
                    [member.epoch for member in status.members] == [status.epoch] * self.cluster.node_count
                    and all(replica.is_voting and replica.is_reachable for replica in status.replicas)
                    and status.repairing_shard_count == 0
                ):
                    return
            time.sleep(0.05)
        raise HangError(f"the cluster did not heal within {PROGRESS_TIMEOUT} s: {status}")

    def check_memory(self, status):
        for member in status.members:
            if member.metrics.get("memory_peak_bytes", 0) > self.memory_limit:
                self.history.write_event(
                    "violation", message=f"P7: above {self.memory_limit} bytes: {member}"
                )

    def save_logs(self):
        for role, count in (("node", self.cluster.node_count), ("coordinator", 3)):
            for index in range(count):
                self.save_log(role, index)
