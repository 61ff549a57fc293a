"""A profile gives the weight of each kind of batch in a random program."""

MIXED_WEIGHTS = {
    "mixed": 12,
    "loop": 3,
    "younger_first": 2,
    "commit": 2,
    "mass_failure": 0.3,
    "burst": 0.2,
    "retry": 1,
    "executor_state": 0.5,
    "user_file": 1,
    "observation": 1,
    "hidden_noise": 0.5,
    "changing_source": 0.5,
}
PROFILES = {
    "mixed": MIXED_WEIGHTS,
    "complete": MIXED_WEIGHTS | {"mixed": 8, "slow_chain": 1.5, "slow_retry": 1.5, "dataset": 1.5},
    "large": MIXED_WEIGHTS
    | {"mixed": 6, "main_job": 4, "unfit": 6, "uncommitted": 3, "slow_retry": 1}
    | {"chain": 3, "transfer": 2, "eviction": 2},
    "main_job": {"main_job": 1},
    "unfit": {"unfit": 1},
    "uncommitted": {"uncommitted": 1},
    "changed_retry": {"changed_retry": 1},
    "observation": {"observation": 2, "hidden_noise": 1, "changing_source": 1},
    "user_file": {"user_file": 1},
    "retry": {"retry": 1},
    "dataset": {"dataset": 1},
    "slow": {"slow_chain": 2, "slow_retry": 1},
    "executor_state": {"executor_state": 1},
    "commit": {"commit": 1},
    "squash": {"younger_first": 1},
    "mass_failure": {"mass_failure": 1},
    "loop": {"loop": 1},
    "chain": {"chain": 3, "chain_loop": 1},
    "cache": {"unfit": 1, "eviction": 2, "reopened_source": 1},
    "transfer": {"transfer": 1},
    "throughput": {"chain": 3, "chain_loop": 1, "transfer": 3, "unfit": 1, "eviction": 2},
    "burst": {"burst": 1, "mixed": 2},
    "scratch": {"scratch": 1},
    "cached_rechunk": {"cached_rechunk": 1},
    "checkpoint": {"checkpoint": 2, "mixed": 1},
    "remote_checkpoint": {"checkpoint": 4, "dataset": 1},
    "refill": {"refill": 2, "checkpoint": 1, "publication": 1},
    "publication": {"publication": 3, "mixed": 2, "younger_first": 0.3},
    "allocation": {"publication": 4, "checkpoint": 1, "mixed": 2, "younger_first": 0.3},
    "rack": MIXED_WEIGHTS | {"mixed": 8, "publication": 3, "checkpoint": 2, "slow_chain": 0.5},
    "nonblocking_block": {"nonblocking_block": 1},
    "slow_effect": {"slow_effect": 1},
}
FILE_BATCH_KINDS = ("user_file", "changing_source", "dataset", "changed_retry", "reopened_source")
FILE_BATCH_KINDS += ("scratch", "cached_rechunk", "checkpoint", "refill", "slow_effect")
"""Their tasks must reach the files of the driver."""
OPTIONALLY_DURABLE_BATCH_KINDS = ("publication", "checkpoint", "nonblocking_block", "cached_rechunk")
"""Half of the programs with one of these begin without a durable sync."""


def has_large_array(profile):
    """Return whether the program has the variable large, and plans with a lower capacity."""
    return not {"unfit", "scratch", "cached_rechunk"}.isdisjoint(PROFILES[profile])
