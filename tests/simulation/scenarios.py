"""Restrictions of the random choices of a seed, each of which makes one rare kind of bug frequent."""

from typing import NamedTuple

from tests.simulation.cluster_faults import Profile
from tests.simulation.driver_adapter import (
    ABANDONED_REPLAY_CONSTANTS,
    FREQUENT_FUSION_CONSTANTS,
    get_replay_constants,
)
from tests.simulation.membership_adapter import (
    EAGER_DEMOTION_CONSTANTS,
    EAGER_LINK_CONSTANTS,
    FEW_PARTNER_CONSTANTS,
)
from tests.simulation.node_adapter import BULK_READ_CONSTANTS, EAGER_BACKUP_CONSTANTS


class Scenario(NamedTuple):
    """An empty tuple leaves the choice to the seed."""

    profile: Profile
    step_kinds: tuple = ()
    fault_names: tuple = ()
    settings: tuple = ()
    """(name, value) pairs of Settings."""
    has_faults: bool = True
    mean_task_time: float | None = None
    constants: tuple = ()
    """(module, name, value) triples."""
    max_read_seconds: float = 0.0
    node_count: int | None = None
    domain_count: int = 0


MIXED_SCENARIOS = tuple(
    map(Scenario, (Profile.SINGLE, Profile.TRANSIENT, Profile.SINGLE, Profile.CRASHES, Profile.DESTRUCTIVE))
)
"""Without a named scenario, seeds take these in turn."""

_RARE_COMMITS = (("commit_interval", 1000),)
_UNRETIRED_READERS = Scenario(
    Profile.SINGLE,
    ("read_noise", "read"),
    ("replace_node_during_slow_task",),
    (
        *_RARE_COMMITS,
        ("mode", "deferred"),
        ("max_window_launches", 4096),
        ("max_window_tasks", 1 << 20),
        ("max_window_bytes", None),
        ("min_block_elements", 1),
    ),
    mean_task_time=0.005,
)
_CORRELATED_FAILURES = Scenario(
    Profile.SINGLE,
    ("map", "stencil", "upload", "noise", "reduction", "assignment", "read", "sync", "save", "settle"),
    ("lose_domain", "lose_domain", "preempt_hosts", "preempt_hosts", "replace_node"),
    (("min_block_elements", 1),),
    max_read_seconds=0.05,
    node_count=8,
    domain_count=3,
)
_STRAGGLERS = Scenario(
    Profile.SINGLE,
    (
        *["map", "small_tiles", "chain", "stencil", "rechunk", "reduction", "assignment", "source", "loop"],
        *["noise", "hidden_noise", "retry", "failure", "find_failures", "cancel", "crash", "effect", "read"],
    ),
    ("hang_tasks_of_host", "slow_host", "slow_all_hosts"),
    (("min_block_elements", 1),),
    mean_task_time=0.02,
    constants=EAGER_BACKUP_CONSTANTS,
)
_UNHEALTHY_HOSTS = _STRAGGLERS._replace(
    step_kinds=(*_STRAGGLERS.step_kinds, "upload", "save", "sync"),
    fault_names=("hang_tasks_of_host", "slow_host", "kill_executors_of_host", "kill_children_of_host"),
    constants=(*EAGER_BACKUP_CONSTANTS, *EAGER_DEMOTION_CONSTANTS),
    node_count=6,
    domain_count=3,
)
_SLOW_LINKS = _UNHEALTHY_HOSTS._replace(
    fault_names=("slow_link",), constants=(*BULK_READ_CONSTANTS, *EAGER_LINK_CONSTANTS)
)

SCENARIOS = {
    "slow_links": _SLOW_LINKS,
    "slow_links_with_crashes": _SLOW_LINKS._replace(
        profile=Profile.CRASHES,
        fault_names=(
            "slow_link",
            "slow_link",
            "pause_node",
            "restart_node",
            "restart_coordinator",
            "drain_nodes",
        ),
    ),
    "unhealthy_hosts": _UNHEALTHY_HOSTS,
    "unhealthy_hosts_with_crashes": _UNHEALTHY_HOSTS._replace(
        profile=Profile.CRASHES,
        fault_names=(*_UNHEALTHY_HOSTS.fault_names, "restart_node", "restart_coordinator", "drain_nodes"),
    ),
    "stragglers": _STRAGGLERS,
    "stragglers_across_epochs": _STRAGGLERS._replace(
        profile=Profile.CRASHES,
        fault_names=(*_STRAGGLERS.fault_names, "stagger_epoch", "restart_node", "lose_one_message"),
    ),
    "correlated_failures": _CORRELATED_FAILURES,
    "few_partners": _CORRELATED_FAILURES._replace(constants=FEW_PARTNER_CONSTANTS),
    "observed_values": Scenario(
        Profile.SINGLE,
        ("map", "chain", "accumulation", "noise", "failure", "read", "read", "cancel", "settle"),
        ("restart_node", "restart_node", "kill_driver"),
        _RARE_COMMITS,
    ),
    "forced_cut": Scenario(
        Profile.SINGLE, ("slow_map",), settings=(("commit_interval", 0.005),), has_faults=False
    ),
    "hidden_noise": Scenario(
        Profile.SINGLE, ("hidden_noise", "chain", "read", "read", "settle"), ("restart_node",), _RARE_COMMITS
    ),
    "lost_blocks": Scenario(
        Profile.CRASHES,
        (
            *["stencil", "stencil", "map", "chain", "fill", "assignment", "accumulation"],
            *["reduction", "rechunk", "source", "small_tiles", "view", "hidden_noise", "read", "settle"],
        ),
        ("restart_node", "restart_node", "add_node", "drain_nodes", "stagger_epoch"),
        _RARE_COMMITS,
    ),
    "resumed_launches": Scenario(
        Profile.SINGLE,
        ("slow_map", "hidden_noise", "hidden_noise", "stencil", "reduction", "reduction", "chain", "read"),
        ("replace_node", "restart_node"),
        (*_RARE_COMMITS, ("mode", "deferred"), ("max_window_launches", 4096), ("min_block_elements", 1)),
        mean_task_time=0.005,
    ),
    "unretired_readers": _UNRETIRED_READERS._replace(constants=tuple(get_replay_constants("restricted"))),
    "abandoned_replay": _UNRETIRED_READERS._replace(constants=ABANDONED_REPLAY_CONSTANTS),
    "passes": Scenario(
        Profile.SINGLE,
        (*["columns", "passes", "passes"] * 3, "chain", "stencil", "cancel", "read"),
        ("restart_node", "replace_node", "add_node", "drain_nodes", "stagger_epoch"),
        (("min_block_elements", 1),),
        mean_task_time=0.05,
    ),
    "interrupted_copies": Scenario(
        Profile.CRASHES,
        ("map", "chain", "hidden_noise", "fill", "sync", "sync", "save", "read"),
        ("restart_node", "add_node", "stagger_epoch"),
        max_read_seconds=0.5,
    ),
    "evicted_nodes": Scenario(
        Profile.TRANSIENT,
        ("hidden_noise", "hidden_noise", "chain", "stencil", "map", "failure", "sleep"),
        ("pause_node", "pause_node", "stagger_epoch"),
        _RARE_COMMITS,
    ),
    "changing_sources": Scenario(
        Profile.SINGLE,
        (*["source", "read"] * 2, "chain", "fill", "map", "change_source", "overwrite_source", "settle"),
        ("restart_node", "restart_node", "kill_driver"),
        _RARE_COMMITS,
    ),
    "fused_loops": Scenario(
        Profile.SINGLE,
        (
            *["loop"] * 6,
            "copy",
            "view",
            "chain",
            "fill",
            "upload",
            "read",
            "read",
            "sleep",
            "cancel",
            "settle",
        ),
        ("restart_node", "restart_node", "kill_driver", "kill_executor", "add_node", "stagger_epoch"),
        (("max_window_launches", 4096), ("max_window_tasks", 1 << 20)),
        constants=FREQUENT_FUSION_CONSTANTS,
    ),
    "retries": Scenario(
        Profile.SINGLE,
        ("retry", "retry", "upload", "map", "fill", "failure", "find_failures"),
        ("restart_node", "add_node", "kill_executor"),
    ),
    "slow_tasks": Scenario(
        Profile.SINGLE,
        ("map", "map", "noise", "hidden_noise", "retry", "failure", "upload", "read", "settle"),
        ("restart_node", "restart_node", "add_node", "stagger_epoch", "drain_nodes", "lose_one_message"),
        mean_task_time=0.05,
    ),
    "stolen_tasks": Scenario(
        Profile.TRANSIENT,
        (
            *["small_tiles", "map"] * 3,
            "noise",
            "retry",
            "failure",
            "find_failures",
            "cancel",
            "crash",
            "effect",
            "read",
        ),
        mean_task_time=0.05,
    ),
    "killed_executors": Scenario(
        Profile.SINGLE,
        (
            *["map", "small_tiles", "chain", "stencil", "rechunk", "reduction", "assignment", "source"],
            *["loop", "noise", "retry", "failure", "find_failures", "cancel", "crash", "effect", "read"],
        ),
        ("kill_executors_of_host",),
        mean_task_time=0.01,
    ),
    "returning_nodes": Scenario(
        Profile.CRASHES, ("retry", "retry", "map", "save"), ("restart_node",), mean_task_time=0.05
    ),
    "drains": Scenario(
        Profile.SINGLE,
        (
            "slow_map",
            "map",
            "noise",
            "hidden_noise",
            "reduction",
            "retry",
            "read",
            "save",
            "settle",
            "settle",
        ),
        ("drain_nodes", "drain_nodes", "add_node"),
    ),
    "lost_message": Scenario(Profile.TRANSIENT, ("failure", "failure", "map", "read"), ("lose_one_message",)),
    "staggered_epoch": Scenario(
        Profile.TRANSIENT, ("chain", "accumulation", "reduction", "failure", "read"), ("stagger_epoch",)
    ),
    "lasting_partition": Scenario(
        Profile.TRANSIENT,
        ("chain", "map", "failure", "read", "sync"),
        ("partition_until_end", "kill_executor"),
    ),
    "corrupt_segment": Scenario(
        Profile.SINGLE, ("save", "fill", "upload", "sync", "settle"), ("corrupt_segments",)
    ),
    "moving_shards": Scenario(
        Profile.SINGLE, ("save", "map", "reduction", "assignment", "settle"), ("restart_node", "add_node")
    ),
    "released_shards": Scenario(
        Profile.SINGLE, ("slow_map", "slow_map", "reduction", "assignment", "copy", "sync"), ("restart_node",)
    ),
    "stale_snapshots": Scenario(
        Profile.DESTRUCTIVE,
        ("save", "save", "assignment", "drop", "sync", "upload", "read", "publish", "unpublish", "copy"),
        (*["fill_disk"] * 8, *["restart_all_nodes"] * 3, "kill_driver"),
    ),
    "durable_updates": Scenario(
        Profile.CRASHES,
        ("save", "map", "map", "assignment", "drop", "sync", "upload", "read"),
        ("restart_all_nodes", "restart_node", "lose_power"),
    ),
    "replayed_effects": Scenario(
        Profile.CRASHES,
        ("effect", "effect", "cancel", "failure", "read"),
        ("restart_node", "add_node"),
        mean_task_time=0.05,
    ),
    "full_disk": Scenario(
        Profile.DESTRUCTIVE,
        ("upload", "map", "drop", "save", "sleep"),
        ("fill_disk", "add_full_node"),
    ),
    "no_members": Scenario(
        Profile.CRASHES, ("upload", "drop", "drop", "sleep", "sleep", "sleep", "sync"), ("restart_all_nodes",)
    ),
}
