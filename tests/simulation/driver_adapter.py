"""The simulator's only access to the internals of the driver core."""

from math import inf

from reorder.driver.core import (
    chains,
    commit,
    cut_policy,
    dispatch,
    fusion_policy,
    reduced_versions,
    replay,
    replay_plan,
)
from reorder.driver.entry import Load
from tests.simulation.block_stores import Violation

FREQUENT_FUSION_CONSTANTS = (
    (fusion_policy, "FAST_SECONDS_PER_BLOCK", 10),
    (fusion_policy, "BACKOFF_LAUNCHES", 1),
    (fusion_policy, "BACKOFF_FACTOR", 1),
)
ABANDONED_REPLAY_CONSTANTS = ((replay, "MIN_REPLAY_SECONDS", 0), (replay, "PLANNED_BLOCKS_PER_SECOND", 0))
"""Every replay starts as a restricted one, and becomes a full one if a retired block is missing."""


def _is_simulated_kernel(manifest):
    return manifest.is_stateless or (manifest.packages <= {"tests"} and not manifest.is_irreproducible)


def draw_constants(random):
    """Return (module, name, value) for each limit that small programs must reach."""
    large_cut_bytes = random.choice([1, 1 << 24])
    return [
        (dispatch, "MAX_PAYLOAD_BYTES", random.choice([500, 1 << 26])),
        (cut_policy, "MAX_UNCOMMITTED_ENTRIES", random.choice([3, 16384, 16384])),
        (cut_policy, "MAX_UNCOMMITTED_LOG_BYTES", random.choice([1000, 1 << 28, 1 << 28])),
        (cut_policy, "NETWORK_BYTES_PER_SECOND", random.choice([100, 100e6])),
        (cut_policy, "MIN_LARGE_CUT_BYTES", large_cut_bytes),
        (commit, "MIN_LARGE_CUT_BYTES", large_cut_bytes),
        (replay, "MIN_REPLAY_SECONDS", random.choice([0, 0, 0, 0.05, inf])),
        (replay, "PLANNED_BLOCKS_PER_SECOND", random.choice([5000, 1e12, 1e12])),
        (reduced_versions, "MIN_REDUCTION_FACTOR", random.choice([1, 3, 16])),
        (reduced_versions, "MIN_TASK_SECONDS", 0),
        (replay, "LISTING_TIMEOUT_SECONDS", random.choice([0, 0.002, 0.5, 0.5])),
        # The kernels of the simulator are pickled by reference, so none is provably stateless.
        (chains, "is_fusible_function", _is_simulated_kernel),
    ]


def get_replay_constants(replay_kind):
    """Return the constants that select the "restricted" or the "full" replay."""
    if replay_kind == "full":
        return [(replay, "MIN_REPLAY_SECONDS", inf)]
    return [
        (replay, "MIN_REPLAY_SECONDS", 0),
        (replay, "PLANNED_BLOCKS_PER_SECOND", inf),
        (replay_plan, "MAX_REPEATED_FRACTION", 2),
        (reduced_versions, "MIN_REDUCTION_FACTOR", 2),
        (reduced_versions, "MIN_TASK_SECONDS", 0),
    ]


def get_view(core):
    return core.view


def get_statistics(core):
    return core.statistics


def has_suspects(core):
    return bool(core.link._suspects)


def observe_cuts(core, on_cut):
    """Call on_cut(cut) before each cut is proposed to the coordinators."""

    def request_observed_commit(epoch, cut):
        on_cut(cut)
        request_commit(epoch, cut)

    request_commit = core.link.request_commit
    core.link.request_commit = request_observed_commit


def check_running_versions(core):
    """A node waits forever for a block of a version that is freed while a launch uses it."""
    for entry in core.window.running:
        inputs = [version for record in entry.records for version in record.inputs]
        if not all(version.id for version in (*inputs, *entry.get_output_versions())):
            raise Violation(f"a version of the running launch at position={entry.position} has been freed")


def is_consuming_cache(core):
    return any(entry.cache_plan and entry.cache_plan.consumed for entry in core.window.running)


def observe_advances(core, on_advance):
    """Call on_advance(core) after each step of the pipeline."""

    def advance_observed_core(now):
        advance(now)
        on_advance(core)

    advance = core.advance
    core.advance = advance_observed_core


def get_admitted_loads(core):
    """Return the Load of each entry of the window, or None if a replay may have refilled it."""
    if core.statistics["recoveries"] or core.failure is not None:
        return None
    window = core.window
    # An unconfirmed entry was interrupted, and its cancellation is on its way.
    return [entry.load for entry in (*window.complete, *window.running, *window.queued) if entry.is_confirmed]


def get_core_loads(core):
    """Like get_admitted_loads, with unconfirmed entries."""
    if core.statistics["recoveries"] or core.failure is not None:
        return None
    return [entry.load for entry in core.window.get_entries()]


def get_commit_deadline_seconds(settings):
    """Return the longest that a retired launch may wait for its cut to begin on a healthy cluster."""
    return cut_policy.MAX_INTERVAL_FACTOR * settings.commit_interval


def get_dispatched_loads(core):
    """Return the Load of each entry that the nodes hold."""
    return [entry.load for entry in (*core.window.complete, *core.window.running) if entry.records]


def get_retained_state(core):
    """Return what must be empty or zero once no array exists, by name."""
    return {
        "versions": [*core.versions._by_serial],
        "load": core.window._dispatched_load != Load() and core.window._dispatched_load,
        "entries": core.window.get_entries(),
        "bytes": core.tables.stored_bytes,
        "uploads": len(core.window.dispatcher._offered_arrays),
        "squashed uploads": len(core.window.dispatcher._squashed_arrays),
    }
