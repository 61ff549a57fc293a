"""The node's I/O shell: connects the state machine to sockets, timers, the store and the executors."""

import asyncio
import gc
import os
import secrets
import signal
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any

from reorder.durability import make_directory_check
from reorder.errors import ClusterError
from reorder.executor.dispatch_level import get_dispatch_level
from reorder.executor.messages import TaskResult
from reorder.linux import request_time_slice
from reorder.node.activity import DIRECTORY_VARIABLE, record_activity
from reorder.node.config import HEAP_DIVISOR, NodeConfig, compute_relay_count
from reorder.node.core_load import CoreLoadSampler
from reorder.node.disk_identity import DiskIdentity
from reorder.node.machine import NodeMachine
from reorder.node.planning_timer import PlanningTimer
from reorder.node.pool import ExecutorPool
from reorder.node.scheduling.actions import ExecutorExited, SchedulingMessage, TaskFinished
from reorder.node.scheduling.issue import get_spare_slots
from reorder.node.speed_probe import measure_probe_seconds
from reorder.node.stopping import (
    INCOMPLETE_MARKER_NAME,
    SAVED_MARKER_NAME,
    SAVING_MARKER_NAME,
    NodeStopError,
    StopFailure,
    save_blocks,
)
from reorder.node.traffic import count_interface_bytes
from reorder.node.transfer_pool import TransferPool
from reorder.protocol.bulk import Upload
from reorder.protocol.cluster import Member, Rejected, Shutdown, get_software_versions
from reorder.protocol.coordination import (
    READER_PREFIX,
    READER_TIMEOUT,
    EncodedView,
    LeaderContact,
    StopResult,
    StopSubscription,
)
from reorder.protocol.link import DRAIN_TIMEOUT, LinkMessage
from reorder.protocol.messages import DataMessage
from reorder.storage.store import BlockStore
from reorder.transport.endpoint import Endpoint
from reorder.transport.process_log import LogRequest, read_log_tail
from reorder.transport.runtime import run_server

DRAIN_SIGNALS = (signal.SIGTERM, signal.SIGHUP)
"""systemd sends both to the processes of a login session."""
IDLE_TICK_INTERVAL = 0.25
MAX_TICK_INTERVAL = 0.3
"""If planning delays a tick beyond this, a signal handler sends the heartbeat."""
BUSY_TICK_INTERVAL = 0.02
ADMISSION_SECONDS = 0.05
"""After admitting tasks for this long, the node handles its messages and ticks."""
TRANSFER_CRASH_SECONDS = 1.0
"""The delay that the health metrics assume for a transfer process that is killed."""
TIME_SLICE_SECONDS = 1e-4
"""The least that Linux allows. Idle executors wait while the loop waits for a core that a task holds."""


class NodeServer:
    _machine: NodeMachine
    _planning_timer: PlanningTimer

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._stopped = asyncio.Event()
        self._stop_subscribers: set[str] = set()
        self._reader_deadlines: dict[str, float] = {}
        self._is_advance_scheduled = False
        self._is_busy_tick_scheduled = False
        self._core_load = CoreLoadSampler()
        self._probe: asyncio.Future[float] | None = None
        self._seconds_without_leader = self._last_contact_time = 0.0
        self._check_directory = make_directory_check(config.data_directory)
        block_directory = (config.data_directory / "blocks").resolve()
        self._disk_identity = DiskIdentity(block_directory, config.node_id, self._check_directory)
        self._initial_position = self._disk_identity.load_position()
        self._store = BlockStore(
            block_directory,
            config.arena_bytes,
            config.disk_limit,
            self._post_callback,
            self._disk_identity.orphan_paths,
            self._check_directory,
        )
        heap_bytes = config.arena_bytes // (HEAP_DIVISOR * config.executor_count)
        self._pool = ExecutorPool(
            self._store.get_arena_descriptors(),
            heap_bytes,
            self._handle_result,
            self._handle_exit,
            compute_relay_count(config.arena_bytes),
            get_spare_slots(config.executor_count),
        )
        self._endpoint = Endpoint(
            config.connection.credentials,
            DataMessage | Upload | SchedulingMessage | LinkMessage | LogRequest | StopSubscription,
            self._handle_message,
            self._handle_link_failure,
            on_bytes_sent=lambda peer, byte_count: self._machine.traffic.add_bytes(peer, byte_count),
        )
        self._transfer_pool = TransferPool(
            self._endpoint,
            self._store.get_arena_descriptors(),
            config.max_transfer_processes,
            lambda peer, byte_count: self._machine.traffic.add_bytes(peer, byte_count),
            self._schedule_advance,
            lambda: self._machine.handle_transfer_crash(TRANSFER_CRASH_SECONDS),
        )

    async def serve(self) -> None:
        config = self._config
        for name in (SAVED_MARKER_NAME, SAVING_MARKER_NAME, INCOMPLETE_MARKER_NAME):
            (config.data_directory / name).unlink(missing_ok=True)
        for slot in range(config.executor_count):
            self._pool.start_executor(slot)
        address = await self._endpoint.listen(config.bind_host, config.port, config.advertised_host)
        member = Member(
            config.node_id,
            secrets.randbits(62),
            address,
            config.host,
            config.memory_domain,
            config.executor_count,
            config.arena_bytes,
            config.disk_limit,
            get_software_versions(),
            dispatch_level=get_dispatch_level(),
            has_data_directory=not config.is_directory_temporary,
            has_unverified_blocks=self._initial_position is None and bool(self._store.get_keys()),
            job_id=config.job_id,
            job_end_time=config.job_end_time,
            failure_domain=config.failure_domain,
        )
        self._machine = NodeMachine(
            member,
            config.connection.coordinators,
            self._endpoint,
            self._transfer_pool.client,
            self._store,
            self._pool,
        )
        link = self._machine.link
        link.position, link.count_interface_bytes = self._initial_position, count_interface_bytes
        link.history_id, link.disk_tokens = self._disk_identity.history_id, self._disk_identity.tokens
        for signal_number in DRAIN_SIGNALS:
            self._loop.add_signal_handler(signal_number, self._request_drain)
        if directory := os.environ.get(DIRECTORY_VARIABLE):
            sources = self._machine.get_activity, self._pool.get_pids, self._transfer_pool.get_pids
            path = Path(directory, f"{config.node_id}.csv")
            self._recorder = asyncio.create_task(record_activity(path, *sources))
        gc.freeze()
        gc.set_threshold(20_000, 20, 20)
        self._planning_timer = PlanningTimer(MAX_TICK_INTERVAL, self._send_extra_heartbeat)
        self._handle_tick()
        try:
            await self._stopped.wait()
        finally:
            self._planning_timer.stop()
        # The loop restores the default action when it closes, which would replace the exit code.
        signal.pthread_sigmask(signal.SIG_BLOCK, DRAIN_SIGNALS)
        if not self._stop_subscribers:
            self._endpoint.close()
        self._pool.close()
        self._transfer_pool.close()
        try:
            await self._save_blocks()
        except ClusterError as error:
            self._send_stop_result(str(error))
            raise
        else:
            self._send_stop_result(None)
        finally:
            self._store.close()

    def _send_stop_result(self, error: str | None) -> None:
        for peer in self._stop_subscribers:
            self._endpoint.send(peer, StopResult(error))
        self._endpoint.close()

    def _request_drain(self) -> None:
        self._machine.link.request_drain()
        self._schedule_advance()

    async def _save_blocks(self) -> None:
        """Write the committed blocks, unless the cluster or its other nodes no longer need them."""
        config, notice = self._config, self._machine.stop_notice
        keys = self._machine.get_committed_keys()
        cause = self._find_handover_failure() if keys else None
        if cause is not None or not config.is_directory_temporary:
            if self._machine.view is not None:  # Otherwise the disk is as this process found it.
                is_drained = isinstance(notice, Shutdown) and notice.is_drained
                if not is_drained:  # Otherwise no block depends on the save, and the node may be killed.
                    self._mark_save_as_started()
                self._disk_identity.rewrite_file(self._store)
                with suppress(NodeStopError) if is_drained else nullcontext():
                    await save_blocks(self._store, keys)
            with suppress(OSError):
                self._check_directory()
                (config.data_directory / SAVED_MARKER_NAME).touch(0o600)
                (config.data_directory / SAVING_MARKER_NAME).unlink()
        if cause is not None:
            raise NodeStopError(
                StopFailure.HANDOVER,
                f"{cause}. This node may have the only copies of committed blocks, so they were saved; start "
                f"it again with data_directory={config.data_directory.parent}",
            )
        if isinstance(notice, Rejected):
            raise ClusterError(notice.reason)
        if self._has_death_timeout_expired():
            raise ClusterError(
                f"no leader among coordinators={config.connection.coordinators} answered for "
                f"death_timeout={config.death_timeout} seconds"
            )

    def _mark_save_as_started(self) -> None:
        with suppress(OSError):
            self._check_directory()
            (self._config.data_directory / SAVING_MARKER_NAME).touch(0o600)
            if self._machine.get_metrics()["blocks_to_repair"]:
                (self._config.data_directory / INCOMPLETE_MARKER_NAME).touch(0o600)

    def _find_handover_failure(self) -> str | None:
        """Return why no other node has taken the blocks, unless the whole cluster is stopping."""
        link, notice = self._machine.link, self._machine.stop_notice
        if notice is None and link.has_drain_timed_out:
            return f"the handover did not finish within {DRAIN_TIMEOUT:.0f} s"
        if not self._config.is_directory_temporary or self._config.job_id:
            return None
        if notice is None:
            return "the coordinators have no leader" if link.is_connected else "no coordinator is reachable"
        if isinstance(notice, Rejected):
            return notice.reason
        return "no other node is known to keep the blocks" if notice.has_no_receivers else None

    def _handle_message(self, peer: str, message: Any) -> None:
        if type(message) is LogRequest:
            self._endpoint.send(peer, read_log_tail(self._config.data_directory, message.line_count))
            return
        if type(message) is StopSubscription:
            self._stop_subscribers.add(peer)
            self._endpoint.send(peer, message)
            return
        if self._stopped.is_set():
            return
        if peer.startswith(READER_PREFIX):
            self._reader_deadlines[peer] = time.monotonic() + READER_TIMEOUT
        view, link = self._machine.view, self._machine.link
        self._machine.handle_message(peer, message, time.monotonic())
        if type(message) in (LeaderContact, EncodedView) and self._machine.view is not None:
            if link.position is not None and link.history_id is not None:
                self._disk_identity.record_position(link.position, link.history_id, self._store)
            self._pool.set_lease(self._machine.view.epoch, self._machine.link.lease_deadline)
        if view is not None and self._machine.view is not None and self._machine.view is not view:
            for address in view.get_departed_peers(self._machine.view, self._endpoint.name):
                self._endpoint.disconnect(address)
                self._transfer_pool.client.disconnect(address)
            if not set(view.members).issubset(self._machine.view.members):
                self._pool.forget_peers()
        if link.is_probe_requested and self._probe is None:
            self._probe = self._loop.run_in_executor(None, measure_probe_seconds)
            self._probe.add_done_callback(self._finish_probe)
        self._schedule_advance()

    def _finish_probe(self, probe: asyncio.Future[float]) -> None:
        self._probe, self._machine.link.is_probe_requested = None, False
        self._machine.health.record_probe(probe.result())

    def _handle_link_failure(self, peer: str) -> None:
        self._stop_subscribers.discard(peer)
        if self._stopped.is_set():
            return
        if peer.startswith(READER_PREFIX):
            self._reader_deadlines.pop(peer, None)
            self._machine.forget_reader(peer)
            self._schedule_advance()
        else:
            self._machine.handle_link_failure(peer, time.monotonic())

    def _handle_result(self, slot: int, result: TaskResult) -> None:
        self._machine.handle_executor_event(TaskFinished(slot, result, time.monotonic()))
        self._schedule_advance()

    def _handle_exit(self, slot: int, exit_code: int, tile: int) -> None:
        self._machine.handle_executor_event(
            ExecutorExited(slot, exit_code, tile, self._pool.get_crash_output(slot))
        )
        self._schedule_advance()

    def _post_callback(self, callback: Callable[[], None]) -> None:
        self._loop.call_soon_threadsafe(self._run_callback, callback)

    def _run_callback(self, callback: Callable[[], None]) -> None:
        callback()
        self._schedule_advance()

    def _handle_tick(self) -> None:
        if self._stopped.is_set():
            return
        now = time.monotonic()
        for peer in [peer for peer, deadline in self._reader_deadlines.items() if now > deadline]:
            self._endpoint.disconnect(peer)
            self._handle_link_failure(peer)
        self._core_load.update_metrics(self._machine.health, self._pool.get_pids(), now)
        metrics = self._store.get_metrics() | self._machine.get_metrics() | self._machine.measure_health(now)
        self._machine.link.set_metrics(metrics)
        self._machine.handle_tick(now)
        self._store.handle_tick(now)
        self._pool.kill_stopped_executors()
        self._transfer_pool.handle_tick()
        # Ticks are counted, so that a suspension of this process does not count as silence.
        self._seconds_without_leader += IDLE_TICK_INTERVAL
        if self._machine.link.last_contact_time != self._last_contact_time:
            self._seconds_without_leader, self._last_contact_time = 0.0, self._machine.link.last_contact_time
        if self._has_death_timeout_expired():
            self._stopped.set()
        self._schedule_advance()
        self._loop.call_later(IDLE_TICK_INTERVAL, self._handle_tick)
        self._planning_timer.restart()

    def _send_extra_heartbeat(self) -> None:
        self._machine.link.send_extra_heartbeat()
        self._endpoint.flush_messages()

    def _has_death_timeout_expired(self) -> bool:
        timeout = self._config.death_timeout
        return timeout is not None and self._seconds_without_leader > timeout

    def _handle_busy_tick(self) -> None:
        self._is_busy_tick_scheduled = False
        self._machine.handle_busy_tick(time.monotonic())
        self._schedule_advance()

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self._loop.call_soon(self._advance)

    def _advance(self) -> None:
        self._is_advance_scheduled = False
        if self._machine.stop_notice is not None or self._machine.link.is_drain_abandoned:
            self._stopped.set()
        if self._stopped.is_set():
            return
        self._machine.link.report_disk_error(self._store.get_disk_error())
        now = time.monotonic()
        if self._machine.advance(now, lambda: time.monotonic() - now > ADMISSION_SECONDS):
            self._schedule_advance()
        if self._machine.is_busy and not self._is_busy_tick_scheduled:
            self._is_busy_tick_scheduled = True
            self._loop.call_later(BUSY_TICK_INTERVAL, self._handle_busy_tick)


def run_node(config: NodeConfig) -> None:
    """Run a node until it has drained or the cluster shuts down. Raise ClusterError if it is rejected."""

    async def serve_node() -> None:
        await NodeServer(config).serve()

    request_time_slice(TIME_SLICE_SECONDS)
    run_server(serve_node())
