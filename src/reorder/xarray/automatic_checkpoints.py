"""Resumes the published names of a cluster with checkpoint=url, and writes them when they have changed."""

import copy
import json
import logging
import os
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import closing, suppress
from hashlib import blake2b
from math import inf
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace
from xxhash import xxh3_128

from reorder.array.core.array import Array
from reorder.deploy.batch.deadline import MAX_OVERTIME, estimate_lead, find_deadline
from reorder.deploy.batch.state import read_job_table
from reorder.deploy.checkpointing import final_writers
from reorder.deploy.slurm import have_coordinators_exited
from reorder.driver.call_site import registered_setups
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.frontend.error_delivery import ErrorDelivery
from reorder.driver.frontend.faults import FaultHistory, label_registers
from reorder.driver.frontend.publication import view_values
from reorder.driver.frontend.session import Session
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Value
from reorder.errors import ClusterError, CorruptSourceError, DiscardedArrayError
from reorder.files.checkpoints import cluster_records
from reorder.files.checkpoints.catalog import Manifest, describe_checkpoint, read_manifest
from reorder.files.checkpoints.client_writing import ClientWrite, FileReferenceError
from reorder.files.checkpoints.cluster_records import ClusterRecord
from reorder.files.checkpoints.restoring import add_refill_sources
from reorder.files.checkpoints.writing import RestoredCheck, write_arrays
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import get_nbytes
from reorder.transport.credentials import ConnectionInfo
from reorder.xarray.checkpoint_values import ValueEncoder
from reorder.xarray.checkpoints import publish_checkpoint, record_latest_checkpoint
from reorder.xarray.publishing import get_published, join_registers

POLL_SECONDS = 0.5
MAX_TIME_FRACTION = 0.1
"""Of the time between two periodic checkpoints, that the first may have taken."""
RETRY_SECONDS = 5.0
"""After a failure. MAX_TIME_FRACTION applies too, except near the deadline."""
DURABLE_DIRECTORY = "durable"

_logger = logging.getLogger("reorder.checkpoint")


class _SupersededError(ClusterError):
    """Another cluster has written a checkpoint after the last publication of this one."""


class Checkpointer:
    """A thread writes between the program's calls. So does publish, because a long launch may follow."""

    def __init__(self, session: Session, address: str, connection: ConnectionInfo) -> None:
        assert connection.checkpoint is not None
        self._session, self._address, self._settings = session, address, connection.checkpoint
        self.store = open_block_store(self._settings.url, self._settings.options or None)
        self._certificate, self._pid = connection.credentials.certificate, os.getpid()
        self._cluster_id = "cluster-" + blake2b(self._certificate.encode(), digest_size=8).hexdigest()
        self._digest_cache: tuple[list[tuple[str, Value]], dict[str, str]] = [], {}
        self._due_time = self._retry_time = -inf
        self._publication_time = -inf
        """The Unix time of this client's last publish or unpublish."""
        self._deadline_error: ClusterError | None = None
        self._is_writing = self._has_deleted_ended_clusters = False
        self._restored_state = (0, 0)
        """The epoch of the last lost shard, and the loss_count, that restore_lost_names has handled."""
        self._reported_messages: set[str] = set()
        self._is_closed = threading.Event()
        self._client_thread: threading.Thread | None = None
        self._is_client_write_cancelled = threading.Event()
        self._client_publication_lock = threading.Lock()
        """Held while the client's write creates its manifest, and updates the record."""
        self._unreadable_digests: dict[str, str] | None = None
        """Of the values that the client cannot write."""
        self._record = self._resume_names(connection)
        final_writers[self._certificate] = self.close
        self._thread = threading.Thread(target=self._run_thread, name="reorder-checkpoint", daemon=True)
        self._thread.start()

    def _resume_names(self, connection: ConnectionInfo) -> ClusterRecord:
        """An error ends connect, because a checkpoint of this cluster would supersede the unread one."""
        session, store = self._session, self.store
        if (record := cluster_records.read_cluster_record(store, self._cluster_id)) is not None:
            if record.number:
                with suppress(CorruptSourceError):  # It may have been pruned.
                    checkpoint = describe_checkpoint(read_manifest(store, record.number))
                    record_latest_checkpoint(session, store, checkpoint)
            return record
        members = session.channel.view.members if session.channel.view else ()
        is_temporary = not any(member.has_data_directory for member in members)
        record = ClusterRecord(socket.gethostname(), connection.coordinators, is_temporary)
        if (number := cluster_records.find_resumable_number(store)) is not None:
            own_names = set(session.get_published_names())
            checkpoint = publish_checkpoint(
                session, store, self._cluster_id, number, lambda name: name not in own_names
            )
            record_latest_checkpoint(session, store, checkpoint)
            record.number = number
            record.digests = {
                name: digest for name, digest in self._compute_digests().items() if name not in own_names
            }
        cluster_records.write_cluster_record(store, self._cluster_id, record)
        return record

    def restore_lost_names(self) -> None:
        """After the loss of every copy of a shard, resume the names that the checkpoint holds unchanged.

        Their values are equal, so it does no harm if a name has lost no block.
        """
        session, view = self._session, self._session.channel.view
        if not view or len(view.members) < view.replica_count:
            return
        # After a restart from data directories, no host is absent, and only a read reveals a loss.
        has_lost_shard = any(len(shard.absent_hosts) >= view.replica_count for shard in view.shards)
        state = (view.epoch if has_lost_shard else self._restored_state[0], session.waiter.loss_count)
        if state == self._restored_state:
            return
        with session.get_lock():
            self._cancel_client_write()
            record, digests = self._record, self._compute_digests()
            stored_names = {_get_name(key) for key, value in self._list_values() if value.versions}
            names = {name for name in stored_names if digests[name] == record.digests.get(name)}
            if not names:
                self._restored_state = state
                return
            publish_checkpoint(session, self.store, self._cluster_id, record.number, names.__contains__)
            digests, self._restored_state = self._compute_digests(), state
            self._record = replace(record, digests=record.digests | {name: digests[name] for name in names})
            cluster_records.write_cluster_record(self.store, self._cluster_id, self._record)

    def _list_values(self) -> list[tuple[str, Value]]:
        items = sorted(self._session.registers.published.copy().items())
        return [(key, value) for key, register in items if (value := register.value) is not None]

    def _compute_digests(self, values: list[tuple[str, Value]] | None = None) -> dict[str, str]:
        """Each client draws the serials of its versions at random, so equal descriptions are equal values."""
        values, (cached_values, digests) = (
            self._list_values() if values is None else values,
            self._digest_cache,
        )
        if values != cached_values:
            hashes: dict[str, xxh3_128] = defaultdict(xxh3_128)
            for key, value in values:
                data = msgpack.encode((value.expression, value.tiles), enc_hook=lambda payload: payload.data)
                hashes[_get_name(key)].update(data)
            digests = {name: item.hexdigest() for name, item in hashes.items()}
            self._digest_cache = values, digests
        return digests

    def _has_changes(self) -> bool:
        return self._compute_digests() != self._record.digests

    def _is_deadline_near(self, lead_count: int = 1) -> bool:
        if (view := self._session.channel.view) is None:
            return False
        record, nbytes = self._record, sum(get_nbytes(value.expression) for _, value in self._list_values())
        lead = estimate_lead(nbytes, len(view.members), record.max_write_bytes, record.max_write_seconds)
        deadline = find_deadline(view.members, view.replica_count, read_job_table(self._address))
        return -MAX_OVERTIME <= deadline - time.time() <= lead_count * lead

    def _is_due(self) -> bool:
        """The last checkpoint starts one lead early if it can, so that it seldom has to cancel a launch."""
        now, view = time.monotonic(), self._session.channel.view
        if now < self._retry_time or not view or len(view.members) < view.replica_count:
            return False
        return self._has_changes() and (now >= self._due_time or self._is_deadline_near(lead_count=2))

    def _run_thread(self) -> None:
        while not self._is_closed.wait(POLL_SECONDS) and self._session.is_usable:
            try:
                while not self._is_closed.is_set() and self._is_due() and not self._attempt_write():
                    pass
            except Exception as error:
                self._report_failure(error)

    def _attempt_write(self) -> bool:
        """Return False if another thread has kept the lock."""
        if not self._session.lock.acquire(timeout=POLL_SECONDS):
            if not self._is_writing:
                self._cancel_near_deadline()
                self._start_client_write()
            return False
        try:
            self._write_due_changes()
        finally:
            self._session.lock.release()
        return True

    def _cancel_near_deadline(self) -> None:
        if self._has_changes() and self._is_deadline_near():
            message = (
                f"cancelled because the wall time is near, and checkpoint={self.store.url!r} lacks published "
                "values, which are now being written"
            )
            self._session.channel.cancel_launches(ClusterError(message))

    def _commit_program(self) -> bool:
        """Return whether the program's launches have committed. Their errors are left to its own threads."""
        session, channel, is_last = self._session, self._session.channel, self._is_deadline_near()
        # A sync point would store a result that may not fit, or keep the lock from the reads beside a block.
        if (session.forwarder.awaits_consumer or session.queue.has_pending_block) and not is_last:
            return False
        delivery, session.waiter.delivery = session.waiter.delivery, ErrorDelivery()
        request = SyncRequest(SyncLevel.COMMITTED)
        try:
            session.enter_sync_point("checkpoint")
            channel.add_request(request)
            while not session.backend.wait_until(
                lambda: request.is_done or channel.failure is not None or not session.is_usable, POLL_SECONDS
            ):
                if self._is_closed.is_set():
                    return False
                self._cancel_near_deadline()
                self._start_client_write()
            if channel.failure is not None:
                if not self._is_deadline_near():
                    return False
                session.commit()
        except Exception as error:
            if not session.faults.has_error(error):
                raise
            if not isinstance(error, ClusterError):  # ThreadRollbacks delivers those.
                delivery.unraised_error = error.with_traceback(None)
        finally:
            channel.cancel_request(request)
            session.waiter.delivery = delivery
        return True

    def write_if_due(self) -> None:
        """Call this after a change of the published names. It raises if the wall time has ended the write."""
        self._publication_time = time.time()
        if self._retry_time == inf:
            self._retry_time = -inf
        self._write_due_changes()
        error, self._deadline_error = self._deadline_error, None
        if error is not None:
            raise error

    def _write_due_changes(self) -> None:
        with self._session.lock:
            if self._is_closed.is_set() or not self._is_due():
                return
            if self._commit_program():
                self.write_changes()
            else:
                self._start_client_write()

    def _start_client_write(self) -> None:
        """The tasks of a checkpoint would have to wait. A write by tasks cancels this one if it can begin."""
        with self._client_publication_lock:
            is_running = self._client_thread is not None and self._client_thread.is_alive()
            if not (is_running or self._is_writing or self._is_closed.is_set()):
                self._is_client_write_cancelled = threading.Event()
                self._client_thread = threading.Thread(
                    target=self._run_client_write,
                    args=[self._is_client_write_cancelled],
                    name="reorder-checkpoint-write",
                    daemon=True,
                )
                self._client_thread.start()

    def _cancel_client_write(self) -> None:
        """Once this has returned, that write publishes nothing."""
        with self._client_publication_lock:
            self._is_client_write_cancelled.set()

    def _run_client_write(self, is_cancelled: threading.Event) -> None:
        try:
            table = self._session.channel.fetch_committed_values().result(RETRY_SECONDS)
            items = sorted(item for item in table.items() if item[0].startswith(PUBLISHED_PREFIX))
            if (digests := self._compute_digests(items)) not in (
                self._record.digests,
                self._unreadable_digests,
            ):
                self._check_other_clusters()
                has_setups = bool(registered_setups.get(self._session))
                write = ClientWrite(self._session.channel, self.store, is_cancelled, has_setups)
                with closing(write):
                    self._write_from_client(write, table, digests, is_cancelled)
        except FileReferenceError:
            self._unreadable_digests = digests
        except DiscardedArrayError:
            pass  # A name has been published again.
        except Exception as error:
            if not is_cancelled.is_set():
                self._report_failure(error)

    def _write_from_client(
        self,
        write: ClientWrite,
        table: dict[str, Value],
        digests: dict[str, str],
        is_cancelled: threading.Event,
    ) -> None:
        session, store, record = self._session, self.store, self._record
        old_documents = write.parent.values if write.parent and write.parent.number == record.number else {}
        encoder, documents, unchanged_keys = ValueEncoder(write.read_array), {}, set[str]()
        for name in (name for name in digests if PUBLISHED_PREFIX + name in table):
            value, key_count = join_registers(*view_values(session, table, name)), len(encoder.arrays)
            if self._is_encodable(name, value, ValueEncoder(write.read_array)):
                documents[name] = encoder.encode_value(value, name)
                # Equal documents have the same key at each position.
                is_same_document = json.dumps(documents[name]) == json.dumps(old_documents.get(name))
                if is_same_document and digests[name] == record.digests.get(name):
                    unchanged_keys.update(list(encoder.arrays)[key_count:])
        with write.clean_up():
            entries = write.write_objects(encoder.arrays, unchanged_keys)
            with self._client_publication_lock:
                # A displaced client must not supersede the checkpoint of the next driver.
                is_current = session.is_usable and not is_cancelled.is_set()
                if is_current and (manifest := write.create_manifest(documents, entries, is_exclusive=True)):
                    self._record_manifest(store, manifest)
                    add_refill_sources(session.channel, store, manifest, encoder.arrays)
                    self._record = replace(record, number=manifest.number, digests=digests)
                    cluster_records.write_cluster_record(store, self._cluster_id, self._record)

    def follow_explicit_checkpoint(self, url: Any, options: Mapping[str, Any] | None) -> None:
        """The next cluster resumes an automatic checkpoint, which must not be older than one at its url."""
        if open_block_store(url, options).url == self.store.url:
            self._due_time = self._retry_time = -inf
            self._write_due_changes()

    def write_changes(self) -> bool:
        """Return False after a failure, which is logged. The program's launches must have committed."""
        is_last, self._deadline_error = self._is_deadline_near(lead_count=2), None
        try:
            self._write_names()
        except Exception as error:
            if is_last and isinstance(error, ClusterError) and type(error) is not _SupersededError:
                self._deadline_error = copy.copy(error)  # Its traceback would keep arrays alive.
            self._report_failure(error)
            return False
        return True

    def _write_names(self) -> None:
        session = self._session
        with session.lock, session.waiter.isolate_errors(FaultHistory(session)):
            if not self._has_changes():
                return
            start_time, self._is_writing, interval = time.monotonic(), True, 0.0
            try:
                self._cancel_client_write()
                self.restore_lost_names()
                digests = self._compute_digests()
                self._check_other_clusters()
                values = {name: get_published(session, name) for name in session.get_published_names()}
                values = {
                    name: item
                    for name, item in values.items()
                    if self._is_encodable(name, item, ValueEncoder())
                }
                manifest = self._write_values(self.store, values)
                nbytes = describe_checkpoint(manifest).nbytes
                self._record = record = replace(
                    self._record,
                    number=manifest.number,
                    digests=digests,
                    max_write_seconds=max(self._record.max_write_seconds, time.monotonic() - start_time),
                    max_write_bytes=max(self._record.max_write_bytes, nbytes),
                )
                cluster_records.write_cluster_record(self.store, self._cluster_id, record)
                interval = self._settings.interval
                if "" not in manifest.unverified_arrays.values():  # A prune would read them in this process.
                    self._prune_store()
            finally:
                self._is_writing, now = False, time.monotonic()
                self._due_time = now + max(interval, (now - start_time) / MAX_TIME_FRACTION)

    def _check_other_clusters(self) -> None:
        """A cluster that was left running must not supersede the later values of its successor."""
        number = cluster_records.find_foreign_number(self.store, self._cluster_id, self._record.number)
        if number and read_manifest(self.store, number).time.timestamp() > self._publication_time:
            raise _SupersededError(
                f"The published names were not written to checkpoint={self.store.url!r}, because another "
                f"cluster has since written checkpoint number {number} there. Call client.checkpoint with "
                "another URL to keep them, or publish a name to supersede that checkpoint."
            )

    def _is_encodable(self, name: str, value: Any, encoder: ValueEncoder) -> bool:
        """One value that the format cannot hold must not cost the others their checkpoint."""
        try:
            encoder.encode_value(value, name)
        except TypeError as error:
            self._warn_once(f"The checkpoints at {self.store.url} omit the published name {name!r}: {error}")
            return False
        return True

    def _write_values(self, store: BlockStore, values: dict[str, Any]) -> Manifest:
        """A damaged resumed array does not prevent the checkpoint. Near the deadline, none is read."""
        encoder = ValueEncoder()
        documents = {name: encoder.encode_value(value, name) for name, value in values.items()}
        is_last = store is self.store and self._is_deadline_near(lead_count=2)
        check: RestoredCheck = "skip" if is_last else "record"
        manifest = write_arrays(
            self._session, store, documents, encoder.arrays, True, check, is_exclusive=True
        )
        self._record_manifest(store, manifest)
        return manifest

    def _record_manifest(self, store: BlockStore, manifest: Manifest) -> None:
        cluster_records.mark_automatic(store, manifest.number, self._cluster_id)
        if store is self.store:
            record_latest_checkpoint(self._session, store, describe_checkpoint(manifest))
            self._session.checkpoint_error = ""

    def _prune_store(self) -> None:
        try:
            if not self._has_deleted_ended_clusters:
                self._has_deleted_ended_clusters = True
                cluster_records.delete_ended_clusters(self.store, _has_cluster_ended)
            cluster_records.prune_automatic(self.store)
        except Exception as error:
            self._warn_once(f"Old checkpoints at {self.store.url} could not be pruned: {error!r}")

    def write_live_arrays(self) -> None:
        """Stand in for a durable sync, and raise if that fails. The caller holds the lock."""
        session, settings = self._session, self._settings
        session.sync()
        self._write_names()
        excluded_keys = {*session.faults.get_unheld_keys(), *session.registers.published}
        registers = [item for item in session.get_registers() if item.key not in excluded_keys]
        arrays: dict[str, Array] = label_registers(registers, session, {})
        store = open_block_store(f"{settings.url.rstrip('/')}/{DURABLE_DIRECTORY}", settings.options or None)
        if arrays:
            self._write_values(store, arrays)
            cluster_records.prune_automatic(store)

    def _report_failure(self, error: Exception) -> None:
        if type(error) is _SupersededError:
            self._retry_time, self._session.checkpoint_error = inf, str(error)
            _logger.warning("%s", error)
            return
        self._retry_time = time.monotonic() + RETRY_SECONDS
        self._session.checkpoint_error = message = (
            f"The checkpoint at {self.store.url} has failed, and will be tried again. "
            f"{type(error).__name__}: {error}"
        )
        if self._session.is_usable:
            _logger.warning("%s", message)

    def _warn_once(self, message: str) -> None:
        if message not in self._reported_messages:
            self._reported_messages.add(message)
            _logger.warning("%s", message)

    def stop_thread(self) -> None:
        self._is_closed.set()
        self._cancel_client_write()
        if final_writers.get(self._certificate) == self.close:
            del final_writers[self._certificate]

    def write_committed_changes(self) -> bool:
        """Write without tasks, for a cluster with too few nodes to commit. Return False if changes remain."""
        self.stop_thread()
        view = self._session.channel.view
        if self._has_changes() and view and view.members:
            self._run_client_write(threading.Event())
        return not self._has_changes()

    def close(self) -> bool | None:
        """Write the last changes. Return whether that succeeded, or None if this client is not the driver.

        An error of the program stays pending.
        """
        if self._is_closed.is_set() or os.getpid() != self._pid:
            return None
        self.stop_thread()
        session, view = self._session, self._session.channel.view
        if not session.is_usable:
            return None
        if not self._has_changes():
            return True
        has_quorum = session.channel.seconds_without_quorum <= 2.0
        if not has_quorum or not view or len(view.members) < view.replica_count:
            if not (is_written := has_quorum and self.write_committed_changes()):
                _logger.warning("The cluster cannot commit, so %s lacks its last changes.", self.store.url)
            return is_written
        with session.lock:
            try:
                session.commit()
            except Exception as error:
                session.waiter.delivery.untrack_error(error)
                session.waiter.delivery.unraised_error = error
            return self.write_changes()


def _get_name(key: str) -> str:
    return key.removeprefix(PUBLISHED_PREFIX).partition(PART_SEPARATOR)[0]


def _has_cluster_ended(record: ClusterRecord) -> bool:
    is_loopback = record.coordinators[0].startswith(("127.", "localhost", "[::1]"))
    if not record.is_temporary or (is_loopback and record.host != socket.gethostname()):
        return False
    return have_coordinators_exited(record.coordinators)
