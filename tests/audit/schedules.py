"""Fault schedules. Each function is one round, which starts and ends with every process running."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from tests.audit.checker import Tolerance
from tests.audit.environments import (
    open_allocations,
    open_breakable_cluster,
    open_local_cluster,
    open_object_store_cluster,
)


@dataclass
class Schedule:
    run_round: Callable
    profile: str = "mixed"
    tolerance: Tolerance = Tolerance.NONE
    nodes: int = 4
    memory_limit: int = 512 * 2**20
    requires_hosts: bool = False
    options: dict = field(default_factory=dict)
    size: int = 800
    open_cluster: Callable = open_local_cluster
    cluster_options: dict = field(default_factory=dict)
    has_automatic_checkpoints: bool = False
    has_reader: bool = False
    allocation_endings: tuple = ()

    @property
    def requires_namespace(self):
        return self.open_cluster not in (open_local_cluster, open_allocations)


def inject_single_failure(injector):
    faults = [injector.crash_node] * 4 + [injector.crash_coordinator, injector.crash_driver] * 2
    faults += [injector.pause_node, injector.pause_coordinator, injector.pause_driver]
    faults += [injector.signal_executor, injector.signal_runahead]
    injector.sleep_up_to(1)
    injector.random.choice(faults)()


def make_random_round(*method_names):
    def run_round(injector):
        injector.sleep_up_to(0.7)
        getattr(injector, injector.random.choice(method_names))()

    return run_round


def make_sweep_round(batch_kind, max_delay, victims=("node", "node", "leader", "driver", "executor")):
    """Kill a process within max_delay of the start of a batch, of any kind if batch_kind is None."""

    def run_round(injector):
        victim, leader_index = injector.random.choice(victims), injector.cluster.get_leader_index()
        injector.driver.wait_for_batch(*filter(None, [batch_kind]))
        injector.sleep_up_to(max_delay)
        if victim == "node":
            injector.crash_server(
                "node", injector.choose_node(), injector.random.choice(["current", "empty"])
            )
        elif victim == "rack":
            injector.crash_rack()
        elif victim == "leader":
            injector.crash_server("coordinator", leader_index, "current")
        elif victim == "driver":
            injector.crash_driver()
        elif victim == "statement":
            injector.interrupt_driver()
        else:
            injector.signal_executor()

    return run_round


def crash_during_runahead(injector):
    injector.driver.wait_for_batch("loop")
    if injector.driver.wait_for_child():
        injector.record_fault("crash_during_runahead")
    injector.sleep_up_to(0.05)
    injector.crash_server("node", injector.choose_node(), injector.random.choice(["current", "empty"]))


def interrupt_repair(injector):
    """During the recovery from a node crash, kill a process that holds no last copy."""
    index, victim = injector.choose_node(), injector.random.choice(["node", "leader", "driver"])
    leader_index = injector.cluster.get_leader_index()
    injector.signal_server("kill", "node", index)
    if victim == "node":
        injector.restart_server("node", index, "empty")
    injector.sleep_up_to(injector.random.choice([0.02, 0.3]))
    if victim == "node":
        injector.signal_server("kill", "node", index)
    elif victim == "leader":
        injector.crash_server("coordinator", leader_index, "current")
    else:
        injector.crash_driver()
    injector.restart_server("node", index, injector.random.choice(["current", "empty"]))


def interrupt_replay(injector):
    """While its blocks are being restored, a node returns and dies again. The program may be interrupted."""
    index = injector.choose_node()
    injector.sleep_up_to(1)
    injector.signal_server("kill", "node", index)
    injector.sleep_up_to(0.05)
    if injector.random.random() < 0.3:
        injector.interrupt_driver()
    injector.restart_server("node", index, injector.random.choice(["current", "empty"]), wait=False)
    injector.sleep_up_to(0.3)
    injector.signal_server("kill", "node", index)
    injector.restart_server("node", index, "empty")


def wipe_nodes_in_turn(injector):
    for index in range(injector.cluster.node_count):
        injector.crash_server("node", index, "empty")
        injector.wait_until_healthy()


def wipe_coordinators_in_turn(injector):
    for index in range(3):
        injector.crash_server("coordinator", index, injector.random.choice(["empty", "old"]))
        injector.wait_until_healthy()


def replace_node(injector):
    if injector.cluster.node_count < 6:
        injector.record_fault("add_node")
        injector.cluster.add_node()
        injector.wait_until_healthy()
    injector.crash_node()


def pause_both_holders(injector):
    """Of three nodes, any two hold both copies of some shard."""
    first, second = injector.random.sample(range(3), 2)
    injector.signal_server("pause", "node", first)
    injector.signal_server("pause", "node", second)
    time.sleep(injector.random.choice([5, 12]))
    injector.signal_server("resume", "node", first)
    injector.driver.wait_for_batch()
    injector.signal_server("resume", "node", second)


def kill_both_holders(injector, disk="current"):
    first, second = injector.random.sample(range(3), 2)
    injector.signal_server("kill", "node", first)
    injector.signal_server("kill", "node", second)
    injector.sleep_up_to(7)
    injector.restart_server("node", first, disk)
    injector.driver.wait_for_batch()
    injector.restart_server("node", second, "empty")


def lose_one_of_two_nodes(injector):
    """Nothing commits meanwhile, so the uncommitted launches are rolled back."""
    index = injector.choose_node()
    injector.sleep_up_to(0.3)
    injector.signal_server("kill", "node", index)
    injector.driver.wait_for_event(lambda event: event.get("error", {}).get("is_cluster_error"))
    injector.restart_server("node", index, injector.random.choice(["current", "empty"]))


def lose_coordinator_majority(injector):
    indices, action = injector.random.sample(range(3), 2), injector.random.choice(["kill", "pause"])
    for index in indices:
        injector.signal_server(action, "coordinator", index)
    injector.sleep_up_to(12)
    for index in indices:
        if action == "kill":
            injector.restart_server("coordinator", index, wait=False)
        else:
            injector.signal_server("resume", "coordinator", index)


def restart_after_durable_sync(injector):
    injector.driver.stop()
    injector.driver.start("--ending", "durable", "--duration", "1.5")
    injector.driver.wait_for_exit()
    injector.record_fault("restart_cluster")
    injector.cluster.restart()
    injector.driver.start()


def restart_after_repair(injector):
    """Repair must restore the second copy on disk, and not only in memory."""
    wipe_nodes_in_turn(injector)
    injector.record_fault("restart_cluster")
    injector.cluster.restart()


def restart_under_load(injector):
    injector.sleep_up_to(2)
    injector.record_fault("restart_cluster")
    injector.cluster.restart()


def pause_at_random(injector):
    """Overlapping pauses of any servers, which keep their memory."""
    servers = [("node", index) for index in range(injector.cluster.node_count)]
    servers = injector.random.sample(servers + [("coordinator", index) for index in range(3)], 3)
    for server in servers:
        injector.signal_server("pause", *server)
        injector.sleep_up_to(3)
    injector.random.shuffle(servers)
    for server in servers:
        injector.sleep_up_to(3)
        injector.signal_server("resume", *server)


def kill_at_random(injector):
    """Crashes in quick succession, without waiting for repair."""
    for _ in range(4):
        index = injector.choose_node()
        injector.signal_server("kill", "node", index)
        injector.sleep_up_to(0.3)
        injector.restart_server("node", index, injector.random.choice(["current", "empty"]), wait=False)
        injector.sleep_up_to(0.5)


def break_links(injector):
    """Every node keeps a working path to every other process."""
    injector.break_links(injector.random.randint(1, 2))
    for _ in range(2):
        injector.driver.wait_for_batch()
    injector.restore_links()


def break_links_and_pause_node(injector):
    """Any links, so that the network may be partitioned, and a pause of a node that may be a relay."""
    injector.break_links(injector.random.randint(3, 7))
    injector.sleep_up_to(4)
    index = injector.choose_node()
    injector.signal_server("pause", "node", index)
    injector.sleep_up_to(5)
    injector.signal_server("resume", "node", index)
    injector.sleep_up_to(4)
    injector.restore_links()


def crash_nodes_during_job(injector):
    injector.driver.wait_for_batch("main_job")
    injector.sleep_up_to(2)
    injector.random.choice([injector.crash_node] * 4 + [injector.signal_executor, injector.pause_node])()


def lose_holders_after_checkpoint(injector):
    injector.driver.wait_for_batch("refill")
    injector.sleep_up_to(1.5)
    injector.crash_nodes_together(injector.random.randint(2, 3))


def lose_most_nodes(injector):
    injector.sleep_up_to(3)
    injector.crash_nodes_together(injector.random.randint(2, injector.cluster.node_count))


def make_allocation_schedule(*endings):
    return Schedule(
        lambda injector: injector.end_allocation(),
        "allocation",
        Tolerance.ERRORS,
        nodes=5,
        size=400,
        options=SMALL_BLOCKS,
        open_cluster=open_allocations,
        has_automatic_checkpoints=True,
        allocation_endings=endings,
    )


RACKS = {"hosts": 6, "failure_domains": {f"host-{index}": f"rack-{index // 2}" for index in range(6)}}
WORKER_FAULTS = ("crash_node", "crash_node", "pause_node", "signal_executor", "crash_driver")
SMALL_BLOCKS = {"min_block_elements": 4096}
RARE_COMMITS = {"commit_interval": 30}
SHORT_LOSS_TIMEOUT = {"data_loss_timeout": 1}
SMALL_WINDOW = {"max_window_launches": 8, "max_window_bytes": 32 * 2**20}
SCHEDULES = {
    "no_faults": Schedule(lambda injector: injector.sleep_up_to(1)),
    "single_failures": Schedule(inject_single_failure),
    "nodes": Schedule(make_random_round("crash_node", "crash_node", "pause_node")),
    "executors": Schedule(make_random_round("signal_executor")),
    "coordinators": Schedule(make_random_round("crash_coordinator", "pause_coordinator")),
    "drivers": Schedule(make_random_round("crash_driver", "crash_driver", "pause_driver")),
    "hosts": Schedule(make_random_round("crash_host"), nodes=5, requires_hosts=True),
    "mass_failure": Schedule(make_sweep_round("mass_failure", 0.6, ["node"]), "mass_failure"),
    "commit_sweep": Schedule(make_sweep_round("commit", 0.15), "commit"),
    "squash_sweep": Schedule(make_sweep_round("younger_first", 0.3), "squash"),
    "observation_sweep": Schedule(
        make_sweep_round(None, 0.3, ["node", "node", "node", "driver"]), "observation", options=RARE_COMMITS
    ),
    "user_files": Schedule(make_sweep_round("user_file", 0.15, ["node"]), "user_file", options=RARE_COMMITS),
    "executor_state": Schedule(make_random_round("signal_executor", "crash_node"), "executor_state"),
    "dataset_writers": Schedule(
        make_sweep_round("dataset", 0.25, ["driver", "driver", "node", "executor"]), "dataset"
    ),
    "complete": Schedule(inject_single_failure, "complete"),
    "main_job": Schedule(crash_nodes_during_job, "main_job", options=RARE_COMMITS | SMALL_BLOCKS, size=400),
    "unfit_results": Schedule(inject_single_failure, "unfit", options=SMALL_BLOCKS, size=400),
    "unfit_replays": Schedule(
        make_sweep_round("unfit", 1, ["node"]), "unfit", options=RARE_COMMITS | SMALL_BLOCKS, size=400
    ),
    "unfit_interrupts": Schedule(
        make_random_round("interrupt_driver"), "unfit", options=SMALL_BLOCKS, size=400
    ),
    "cached_results": Schedule(
        make_random_round(*WORKER_FAULTS, "interrupt_driver"), "cache", options=SMALL_BLOCKS, size=400
    ),
    "fused_chains": Schedule(
        make_random_round(*WORKER_FAULTS), "chain", options=RARE_COMMITS | SMALL_BLOCKS, size=200
    ),
    "fused_interrupts": Schedule(
        make_random_round("interrupt_driver"), "chain", options=SMALL_BLOCKS, size=200
    ),
    "large_transfers": Schedule(
        make_random_round(*WORKER_FAULTS, "interrupt_driver", *["signal_transfer_processes"] * 3),
        "transfer",
        requires_hosts=True,
    ),
    "relayed_transfers": Schedule(
        break_links, "throughput", options=SMALL_BLOCKS, size=400, open_cluster=open_breakable_cluster
    ),
    "restricted_replays": Schedule(
        make_sweep_round(None, 1, ["node"]), "uncommitted", nodes=5, options=RARE_COMMITS | SMALL_BLOCKS
    ),
    "interrupted_replays": Schedule(
        interrupt_replay, "uncommitted", nodes=5, options=RARE_COMMITS | SMALL_BLOCKS
    ),
    "changed_dependencies": Schedule(
        make_sweep_round("changed_retry", 1.5, ["node", "executor"]), "changed_retry", size=400
    ),
    "object_stores": Schedule(
        make_sweep_round("dataset", 1.5, ["driver", "driver", "statement", "node", "executor"]),
        "dataset",
        size=100,
        nodes=3,
        open_cluster=open_object_store_cluster,
    ),
    "transfer_processes": Schedule(
        make_random_round("signal_transfer_processes"), "commit", requires_hosts=True
    ),
    "broken_links": Schedule(break_links, open_cluster=open_breakable_cluster),
    "partitions": Schedule(
        break_links_and_pause_node, tolerance=Tolerance.ERRORS, open_cluster=open_breakable_cluster
    ),
    "retries": Schedule(make_sweep_round("retry", 0.3), "retry"),
    "slow_launches": Schedule(
        make_random_round("crash_node", "crash_node", "slow_down_node", "signal_executor"), "slow"
    ),
    "slow_drains": Schedule(make_random_round("drain_nodes"), "slow", nodes=5),
    "slow_interrupts": Schedule(
        make_random_round("interrupt_driver", "interrupt_driver", "crash_node"), "slow"
    ),
    "slow_overlapping_pauses": Schedule(pause_at_random, "slow", Tolerance.ERRORS),
    "slow_small_memory": Schedule(inject_single_failure, "slow", memory_limit=8 * 2**20),
    "dataset_interrupts": Schedule(make_random_round("interrupt_driver"), "dataset"),
    "slow_joins": Schedule(replace_node, "slow", nodes=3),
    "drains": Schedule(make_random_round("drain_nodes"), nodes=6),
    "rare_commits": Schedule(inject_single_failure, options=RARE_COMMITS),
    "repair_sweep": Schedule(interrupt_repair),
    "predictions": Schedule(crash_during_runahead, "loop"),
    "small_window": Schedule(inject_single_failure, "burst", options=SMALL_WINDOW),
    "small_task_window": Schedule(inject_single_failure, "burst", options={"max_window_tasks": 256}),
    "small_memory": Schedule(inject_single_failure, memory_limit=8 * 2**20),
    "deep_tree": Schedule(inject_single_failure, nodes=7, options={"fan_out": 2, "min_block_elements": 4096}),
    "commit_every_launch": Schedule(inject_single_failure, options={"commit_interval": 0}),
    "interrupts": Schedule(make_random_round("interrupt_driver")),
    "rolling_node_wipe": Schedule(wipe_nodes_in_turn),
    "rolling_coordinator_wipe": Schedule(wipe_coordinators_in_turn),
    "added_nodes": Schedule(replace_node, nodes=3),
    "durable_restart": Schedule(restart_after_durable_sync),
    "detached_driver": Schedule(lambda injector: injector.pause_driver(12), tolerance=Tolerance.ERRORS),
    "too_few_nodes": Schedule(
        lose_one_of_two_nodes,
        tolerance=Tolerance.ERRORS,
        nodes=2,
        options=RARE_COMMITS | {"recovery_timeout": 2},
    ),
    "both_holders_paused": Schedule(pause_both_holders, tolerance=Tolerance.ERRORS, nodes=3),
    "coordinator_majority": Schedule(lose_coordinator_majority, tolerance=Tolerance.ERRORS),
    "overlapping_pauses": Schedule(pause_at_random, tolerance=Tolerance.ERRORS),
    "both_holders_killed": Schedule(kill_both_holders, tolerance=Tolerance.VOLATILE_LOSS, nodes=3),
    "restart_under_load": Schedule(restart_under_load, tolerance=Tolerance.VOLATILE_LOSS),
    "restart_after_repair": Schedule(restart_after_repair, tolerance=Tolerance.VOLATILE_LOSS, nodes=3),
    "both_holders_wiped": Schedule(
        lambda injector: kill_both_holders(injector, "empty"), tolerance=Tolerance.LOSS, nodes=3
    ),
    "overlapping_crashes": Schedule(kill_at_random, tolerance=Tolerance.LOSS),
}
LARGE_SCALE_SCHEDULES = {
    "racks": Schedule(
        make_random_round("crash_rack", "crash_rack", "pause_rack"),
        "rack",
        nodes=6,
        size=400,
        options=SMALL_BLOCKS,
        cluster_options=RACKS,
        has_reader=True,
    ),
    "rack_mass_failure": Schedule(
        make_sweep_round("mass_failure", 0.6, ["rack"]), "mass_failure", nodes=6, cluster_options=RACKS
    ),
    "allocations": make_allocation_schedule("close_without_driver", "crash", "close", "crash"),
    "wall_times": make_allocation_schedule("wall_time"),
    "automatic_checkpoints": Schedule(
        inject_single_failure,
        "allocation",
        size=400,
        options=SMALL_BLOCKS,
        has_automatic_checkpoints=True,
        has_reader=True,
    ),
    "checkpoints": Schedule(
        make_random_round(*WORKER_FAULTS, "crash_driver", "interrupt_driver", *["prune_checkpoints"] * 5),
        "checkpoint",
        size=400,
        options=SMALL_BLOCKS,
    ),
    "object_store_checkpoints": Schedule(
        make_sweep_round("checkpoint", 1.5, ["driver", "driver", "statement", "node", "executor"]),
        "remote_checkpoint",
        size=100,
        nodes=3,
        open_cluster=open_object_store_cluster,
    ),
    "refills": Schedule(
        lose_holders_after_checkpoint,
        "refill",
        Tolerance.LOSS,
        nodes=5,
        size=400,
        options=RARE_COMMITS | SMALL_BLOCKS | SHORT_LOSS_TIMEOUT,
        has_automatic_checkpoints=True,
        has_reader=True,
    ),
    "scratch": Schedule(
        make_random_round(*WORKER_FAULTS, "interrupt_driver", "crash_coordinator"),
        "scratch",
        size=200,
        options=SMALL_BLOCKS,
        has_reader=True,
    ),
    "scratch_losses": Schedule(
        lose_most_nodes,
        "scratch",
        Tolerance.LOSS,
        size=200,
        options=SMALL_BLOCKS | SHORT_LOSS_TIMEOUT,
        has_reader=True,
    ),
    "cached_rechunks": Schedule(
        make_random_round(*WORKER_FAULTS, "crash_node", "interrupt_driver"),
        "cached_rechunk",
        size=200,
        options=SMALL_BLOCKS,
    ),
    "slow_hosts": Schedule(
        make_random_round("throttle_host"),
        "slow_effect",
        size=400,
        options=SMALL_BLOCKS,
        cluster_options={"hosts": 4},
    ),
    "effects_during_drains": Schedule(
        make_random_round("replace_drained_node"), "slow_effect", size=400, options=SMALL_BLOCKS
    ),
    "nonblocking_blocks": Schedule(
        make_random_round(*WORKER_FAULTS, "crash_node", "crash_coordinator", "interrupt_driver"),
        "nonblocking_block",
        size=400,
        options=RARE_COMMITS | SMALL_BLOCKS,
    ),
    "readers": Schedule(inject_single_failure, "publication", has_reader=True),
    "readers_during_drains": Schedule(
        make_random_round("drain_nodes"), "publication", nodes=5, has_reader=True
    ),
}
"""The failures and features of a large batch cluster. The test suite runs only some of them."""
SCHEDULES |= LARGE_SCALE_SCHEDULES
