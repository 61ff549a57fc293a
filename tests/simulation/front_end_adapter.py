"""The simulator's only access to the internals of the front end, apart from predictions.py."""

from types import SimpleNamespace

import reorder as ro
import reorder.client
from reorder.driver.frontend import front_end, publication, registers, submission
from reorder.driver.frontend import session as session_module
from reorder.primitives import stage
from tests.simulation.processes import FrontEndLock

PUBLISHED_PREFIX = registers.PUBLISHED_PREFIX


def draw_constants(random):
    """Return (module, name, value) for each limit that small programs must reach, and for the keys."""
    return [
        (stage, "MAX_INLINE_BYTES", random.choice([100, 4096])),
        (submission, "MAX_BATCH_STAGES", random.choice([3, 128, 128])),
        (front_end, "secrets", SimpleNamespace(randbits=random.getrandbits)),
    ]


def open_session(backend):
    session = session_module.Session(backend, lambda item, _: [ro.Array.from_register(item)], FrontEndLock())
    session_module.activate_session(session)
    return session


def abandon_session(session):
    """Deactivate session without a commit, as the death of its process does."""
    session_module._open_sessions.remove(session)


def get_register_key(array):
    return array.register.key


def is_discarded(array):
    return array.register.value is None


def get_batched_loads(session):
    """Return the Load of each launch that the front end has not yet passed to the core."""
    return [item.load for item in session.queue.batch]


def remove_restored_arrays(session, arrays):
    """Return the current arrays, published or not, by register key, and whether there were others.

    arrays is a result of recover_arrays.
    """
    suffix = publication.SNAPSHOT_SUFFIX
    names = [name for name in session.get_published_names() if name.endswith(suffix)]
    for name in names:
        session.unpublish(name)
    current = [array for label, array in arrays.items() if not label.endswith(suffix)]
    published = [ro.Array.from_register(item) for item in session.registers.published.values() if item.value]
    is_restored = bool(names) or len(current) < len(arrays)
    return {get_register_key(array): array for array in (*current, *published)}, is_restored


def publish_array(session, name, array):
    session.publish(name, [(array.get_expression(), array.tiles)])


def get_published_array(session, name):
    (register,), _ = publication.copy_values(session, name)
    return ro.Array.from_register(register)


def raise_undelivered_error(session):
    """The check with which every operation begins."""
    session.waiter.delivery.raise_suppressed_error()


def has_durable_binding(session, key):
    """Return whether a commit, even one in the background, has made the latest value of key durable."""
    return session.inspect_core(
        lambda core: (
            key in core.tables.snapshot.keys and core.tables.retired.get(key) is core.tables.committed[key]
        )
    )
