"""Lets the next cluster wait for the final checkpoint of one whose owner has exited, as a kernel does.

The writer keeps changing an object. The next cluster waits while it changes, by its own monotonic clock.
A store that refuses the final checkpoint may also refuse the report of that, so each earlier checkpoint
marks its cluster as open, and only a successful end removes the marker.
"""

import logging
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from reorder.errors import ClusterError
from reorder.files.checkpoints.threads import POLL_SECONDS, BackgroundWrite
from reorder.primitives.block_store import TEMPORARY_SUFFIX, BlockStore

CLOSING_PREFIX = "closing"
OPEN_PREFIX = "open"
RENEWAL_SECONDS = 2.0
EXPIRY_SECONDS = 20.0
_FAILURE_PREFIX = b"failed: "

_logger = logging.getLogger("reorder.checkpoint")


@contextmanager
def announce_final_write(store: BlockStore) -> Iterator[None]:
    """The message of a ClusterError stays in the store, because no process may be left to receive it."""
    key, messages = f"{CLOSING_PREFIX}/{secrets.token_hex(8)}", list[str]()

    def renew_object(has_ended: threading.Event) -> None:
        while not has_ended.is_set():
            with suppress(OSError):
                store.put_object(key, [secrets.token_hex(8).encode()], sync=False)
            has_ended.wait(RENEWAL_SECONDS)
        with suppress(OSError):
            if messages:
                store.put_object(key, [_FAILURE_PREFIX, messages[0].encode(errors="replace")])
            else:
                store.delete_objects([key])

    renewal = BackgroundWrite(renew_object)
    try:
        yield
    except ClusterError as error:
        messages.append(str(error))
        raise
    finally:
        renewal.is_cancelled.set()
        renewal.has_finished.wait(EXPIRY_SECONDS)


def wait_for_final_writes(store: BlockStore) -> None:
    for name in store.list_names(CLOSING_PREFIX):
        key, contents, idle_seconds = f"{CLOSING_PREFIX}/{name}", None, 0.0
        while name.isalnum() and (data := store.read_object(key)) is not None:
            if data.startswith(_FAILURE_PREFIX):
                message = data.removeprefix(_FAILURE_PREFIX).decode()
                _logger.warning("The final checkpoint of an earlier cluster has failed: %s", message)
            elif idle_seconds < EXPIRY_SECONDS:
                if contents is None:
                    _logger.warning(
                        "Waiting for the final checkpoint of an earlier cluster at %s.", store.url
                    )
                contents, idle_seconds = data, idle_seconds + POLL_SECONDS if data == contents else 0.0
                time.sleep(POLL_SECONDS)
                continue
            store.delete_objects([key])
            break


def mark_cluster_open(store: BlockStore, cluster_id: str) -> None:
    with suppress(OSError):  # The next checkpoint tries again.
        store.put_object(f"{OPEN_PREFIX}/{cluster_id}", [b""])


def mark_cluster_saved(store: BlockStore, cluster_id: str) -> None:
    with suppress(OSError):  # The next cluster then warns without need.
        store.delete_objects([f"{OPEN_PREFIX}/{cluster_id}"])


def report_open_clusters(store: BlockStore, own_cluster_id: str) -> None:
    for cluster_id in store.list_names(OPEN_PREFIX):
        if cluster_id != own_cluster_id and not cluster_id.endswith(TEMPORARY_SUFFIX):
            _logger.warning(
                "An earlier cluster has not written its final checkpoint at %s, because it has crashed, the "
                "store has failed, or it is still running. Its last published values may be missing.",
                store.url,
            )
            mark_cluster_saved(store, cluster_id)
