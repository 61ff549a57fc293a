"""The simulator's only access to the internals of a node, apart from its I/O shell."""

from reorder.node.scheduling import backups, costs, finished, scheduler
from reorder.node.scheduling.task import StolenTask
from reorder.node.transfer import fetch, repair, replication, serving
from reorder.protocol import bulk, tree
from reorder.storage.interface import CACHE_VERSION_ID

REPAIR_RETRY_SECONDS = repair.REPAIR_RETRY_SECONDS
BULK_READ_CONSTANTS = (
    (serving, "MAX_INLINE_BYTES", 8),
    (fetch, "MAX_INLINE_BYTES", 8),
    (bulk, "MAX_REMOTE_INLINE_BYTES", 8),
)
"""Blocks of a few elements then travel as bulk reads."""
EAGER_BACKUP_CONSTANTS = (
    (backups, "MIN_BACKUP_SECONDS", 0.01),
    (backups, "STRAGGLER_FACTOR", 0.1),
    (backups, "UNCOMPARED_SECONDS", 0.01),
    (backups, "MAX_DELAY_FACTOR", 1),
)


def draw_constants(random):
    """Return (module, name, value) for each limit that arrays of a few hundred bytes must reach."""
    inline_bytes, control_bytes = random.choice([(8, 8), (32, 64), (32, 999)])
    time_scale = random.choice([1, 1e-3, 1e-5, 1e-5])
    durations = (
        "MIN_KEYED_SECONDS",
        "MIN_SPLIT_SECONDS",
        "SAMPLE_SECONDS",
        "FIRST_TILE_SECONDS",
        "SUBTASK_SECONDS",
    )
    return [
        *[
            (costs, name, getattr(costs, name) * time_scale)
            for name in (*durations, "SECONDS_PER_KEY", "SECONDS_PER_BYTE")
        ],
        (tree, "MIN_BATCHING_MEMBERS", 1 if control_bytes == 64 else tree.MIN_BATCHING_MEMBERS),
        (serving, "MAX_INLINE_BYTES", inline_bytes),
        (fetch, "MAX_INLINE_BYTES", inline_bytes),
        (bulk, "MAX_REMOTE_INLINE_BYTES", control_bytes),
        (finished, "MIN_RECORDED_SECONDS", random.choice([0, 0, finished.MIN_RECORDED_SECONDS])),
        (scheduler, "ADMITTED_TASKS_PER_EXECUTOR", random.choice([1, 3, 64, 64])),
        (repair, "MAX_REPAIR_TRANSFERS", random.choice([1, 64])),
        (replication, "MAX_BACKGROUND_BYTES", random.choice([1, 1 << 23])),
    ]


def get_epoch(node):
    """Return the epoch of the node's view, or None before its first."""
    return node.machine.view and node.machine.view.epoch


def has_suspects(node):
    return bool(node.machine.link._suspects)


def request_epoch(node):
    if (epoch := get_epoch(node)) is not None:
        node.process.run_callback(node.machine.link.report_suspect, epoch, None)


def has_open_backup(node, peer, cancel):
    """Return whether the task that the BackupCancel of peer names is open on node."""
    return any(
        isinstance(task, StolenTask)
        and (task.peer, task.launch.context.epoch, task.request_id) == (peer, cancel.epoch, cancel.request_id)
        for task in node.machine._scheduler._table.tasks
    )


def get_retained_state(node):
    """Return what must be empty or zero once no array exists, by name."""
    transfers, node_scheduler = node.machine._epoch.transfers, node.machine._scheduler
    return {
        "blocks": [key for key in node.store.get_keys() if key[0] != CACHE_VERSION_ID],
        "pins": node.store.pin_count,
        "reserved bytes": node.store.reserved_bytes,
        "running tasks": list(node.executions),
        "pulls and leases": list(transfers._server._open_pulls),
        "reads": list(node.bulk.open_reads),
        "leased buffers": list(node_scheduler._exchange._leased_buffers),
        "waiters": list(transfers._waiters._consumers),
        "transfers": list(transfers._fetcher._requests),
        "copies": list(transfers._copier._copies),
        "replications": list(transfers._replicator._commands),
        "launches": list(node_scheduler._table.backlog.launches),
        "tasks": [*node_scheduler._table.tasks, *node_scheduler._table.splits],
        "stragglers": list(node_scheduler._backups.stragglers),
        "results": list(node_scheduler._cache._live),
        "blocks to repair": transfers.repair.pending_count,
    }
