"""The simulator's only access to the internals of a node, apart from its I/O shell."""

from reorder.node.scheduling import scheduler
from reorder.node.transfer import fetch, replication, supply
from reorder.protocol import fragments

REPAIR_RETRY_SECONDS = replication.REPAIR_RETRY_SECONDS


def draw_constants(random):
    """Return (module, name, value) for each limit that arrays of a few hundred bytes must reach."""
    inline_bytes, control_bytes, fragment_bytes = random.choice([(8, 8, 40), (32, 64, 64), (32, 999, 999)])
    return [
        (supply, "MAX_INLINE_BYTES", inline_bytes),
        (fetch, "MAX_INLINE_BYTES", inline_bytes),
        (supply, "MAX_CONTROL_BYTES", control_bytes),
        (fragments, "FRAGMENT_BYTES", fragment_bytes),
        (scheduler, "ADMITTED_TASKS_PER_EXECUTOR", random.choice([1, 3, 64, 64])),
        (replication, "MAX_REPAIR_TRANSFERS", random.choice([1, 64])),
    ]


def get_epoch(node):
    """Return the epoch of the node's view, or None before its first."""
    return node.machine.view and node.machine.view.epoch


def has_suspects(node):
    return bool(node.machine.link._suspects)


def request_epoch(node):
    if (epoch := get_epoch(node)) is not None:
        node.process.run_callback(node.machine.link.report_suspect, epoch, None)


def get_retained_state(node):
    """Return what must be empty or zero once no array exists, by name."""
    epoch = node.machine._epoch
    return {
        "blocks": node.store.get_keys(),
        "pins": node.store.pin_count,
        "running tasks": list(node.executions),
        "leases": list(epoch.supply._leases),
        "waiters": list(epoch.supply._waiters),
        "pulls": list(epoch.supply._pending_pulls),
        "transfers": list(epoch.fetcher._transfers),
        "launches": list(epoch.scheduler._launches),
        "blocks to repair": epoch.repair.absent_count,
    }
