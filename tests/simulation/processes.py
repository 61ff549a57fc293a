"""Simulated I/O shells around the production state machines of a node and of the driver."""

import signal
from math import inf

from msgspec.structs import replace

from reorder.driver.core.machine import DriverCore
from reorder.executor.messages import TaskStatus
from reorder.executor.worker import TaskRunner
from reorder.node.machine import NodeMachine
from reorder.node.scheduling.actions import ExecutorExited, SchedulingMessage, TaskFinished
from reorder.node.server import BUSY_TICK_INTERVAL, IDLE_TICK_INTERVAL
from reorder.primitives.execution import KEYS_REQUESTED, STOP_REQUESTED
from reorder.primitives.planning import derive_stage
from reorder.primitives.stage import Stage, make_decoder
from reorder.protocol.bulk import Upload
from reorder.protocol.cluster import get_software_versions
from reorder.protocol.grid import get_chunk_counts, ravel_index
from reorder.protocol.link import DriverIdentity, LinkMessage
from reorder.protocol.messages import DataMessage, Message
from reorder.protocol.stealing import BackupCancel
from tests.simulation.block_stores import POISON, SimulatedMapper, SimulatedStore, Violation
from tests.simulation.bulk import SimulatedBulk
from tests.simulation.kernels import TaskCapture, TaskState
from tests.simulation.network import SimulatedProcess
from tests.simulation.node_adapter import has_open_backup

DRIVER_TICK_INTERVAL = 0.1

_decode_stage = make_decoder(Stage)


def decode_task_stage(request):
    stage = _decode_stage(request.stage)
    return stage if request.tile_ranges is None else derive_stage(stage, request.tile_ranges)[0]


class DriverKilled(BaseException):
    """Unwinds the program of a driver whose process has ended."""


MESSAGE_TYPE = DataMessage | Upload | SchedulingMessage | LinkMessage


class _Shell:
    """Passes events to a state machine, and calls its advance after each batch of them."""

    def __init__(self, cluster, name):
        self.process = SimulatedProcess(cluster.network, name, MESSAGE_TYPE)
        self.machine = None
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._random = cluster.scheduler.random
        self._is_advance_scheduled = False

    def handle_message(self, peer, message, now):
        if isinstance(message, Message):
            self._cluster.loss_countdown -= 1
            if not self._cluster.loss_countdown:
                self._cluster.network.break_link(peer, self.process.name)
                self.process.fail_link(peer, self.process.links[peer])
                return
        view = self.machine.view
        self.machine.handle_message(peer, message, now)
        if view is not None and self.machine.view is not view:
            for address in sorted(view.get_departed_peers(self.machine.view)):
                if (connection := self.process.links.pop(address, None)) and connection.is_open:
                    self._cluster.network._break_connection(connection)
        self.schedule_advance()

    def handle_link_failure(self, peer, now):
        self.machine.handle_link_failure(peer, now)

    def handle_tick(self, now):
        self.machine.handle_tick(now)
        self.schedule_advance()

    def schedule_advance(self):
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.process.call_later(self._random.random() * self._cluster.batch_delay, self._advance)

    def run_callback(self, callback, *arguments):
        callback(*arguments)
        self.schedule_advance()


class _Execution:
    def __init__(self, request):
        self.request = request
        self.tile = -1
        self.is_hung = self.is_killed = self.is_stop_requested = self.are_keys_requested = False


class StoppableProgress(list):
    """The words that an executor shares with its node. A stop takes effect after tiles_until_stop tiles."""

    tiles_until_stop = inf

    def __getitem__(self, index):
        if index != STOP_REQUESTED:
            return super().__getitem__(index)
        self.tiles_until_stop -= 1
        return self.tiles_until_stop < 0


class _RecordingRunner(TaskRunner):
    def _run_stage(self, request, stage):
        self.stage = stage
        return super()._run_stage(request, stage)


class SimulatedNode(_Shell):
    """Also the node.machine.Executors of its machine. A task reads and writes its blocks when it ends."""

    def __init__(self, cluster, member, disk):
        super().__init__(cluster, member.address)
        self.member = member
        self.disk = disk
        self.store = SimulatedStore(
            cluster.storage,
            self.process,
            disk,
            (member.node_id, member.host),
            self._post_callback,
            cluster.write_behind_probability,
        )
        self.bulk = SimulatedBulk(cluster, self, self.store)
        self.machine = NodeMachine(
            member, cluster.coordinators.addresses, self.process, self.bulk, self.store, self
        )
        self.executions = {}
        self.kill_probability = self.hang_probability = 0
        self.hang_end_time = 0.0
        self.is_hang_killable = True
        self.slowdown = 1
        self._progress = StoppableProgress([0] * 4)
        mapper = SimulatedMapper(cluster.storage, self.store)
        self._runner = _RecordingRunner(mapper, TaskCapture(), self._progress)
        self._mean_task_time = cluster.mean_task_time * self._random.choice([1, 1, 1, 8])
        self._busy_tick_interval = self._random.choice([BUSY_TICK_INTERVAL, self._mean_task_time / 2])
        self._is_busy_tick_scheduled = False
        self.process.start(self, IDLE_TICK_INTERVAL)

    def handle_message(self, peer, message, now):
        super().handle_message(peer, message, now)
        is_delivered = self._cluster.loss_countdown != 0
        if is_delivered and isinstance(message, BackupCancel) and has_open_backup(self, peer, message):
            raise Violation(f"node {self.member.node_id} keeps its backup task open after {message}")

    def handle_tick(self, now):
        link, health = self.machine.link, self.machine.health
        if link.is_probe_requested:
            link.is_probe_requested = False
            health.record_probe(0.025 * self.slowdown)
        link.set_metrics(self.machine.measure_health(now))
        super().handle_tick(now)

    def _post_callback(self, callback, *arguments):
        delay = self._random.expovariate(1 / self._cluster.mean_disk_time)
        self.process.call_later(delay, self.run_callback, callback, *arguments)

    def _advance(self):
        self._is_advance_scheduled = False
        if self.machine.stop_notice is not None:
            raise Violation(f"node {self.member.node_id} was stopped: {self.machine.stop_notice}")
        if self.machine.advance(self._scheduler.now, self.should_pause_admission):
            self.process.call_later(0, self.run_callback, bool)
        if (self.executions or self.machine.is_busy) and not self._is_busy_tick_scheduled:
            self._is_busy_tick_scheduled = True
            is_starting = any(execution.tile < 0 for execution in self.executions.values())
            interval = (
                min(self._busy_tick_interval, BUSY_TICK_INTERVAL) if is_starting else BUSY_TICK_INTERVAL
            )
            self.process.call_later(interval, self.run_callback, self._handle_busy_tick)

    def should_pause_admission(self):
        """Simulated planning takes no time. test_paused_admission.py replaces this."""
        return False

    def _handle_busy_tick(self):
        self._is_busy_tick_scheduled = False
        self.machine.handle_busy_tick(self._scheduler.now)

    def start_task(self, slot, request):
        if slot in self.executions:
            raise Violation(f"slot={slot} of node {self.member.node_id} was given a second task")
        execution = self.executions[slot] = _Execution(request)
        duration = self._mean_task_time * self._random.lognormvariate(0, 1.5)
        duration = min(duration, 0.4) * self.slowdown
        if self.hang_probability and self._random.random() < self.hang_probability:
            execution.is_hung, duration = True, max(duration, self.hang_end_time - self._scheduler.now)
        # An executor keeps running while its node is paused.
        self._scheduler.call_later(duration, self._run_task, slot, execution)

    def stop_task(self, slot):
        self.executions[slot].is_stop_requested = True

    def request_keys(self, slot):
        self.executions[slot].are_keys_requested = True

    def kill_task(self, slot):
        execution = self.executions[slot]
        execution.is_killed = True
        delay = self._random.expovariate(1000)
        if execution.is_hung and not self.is_hang_killable:
            delay = max(delay, self.hang_end_time - self._scheduler.now)
        self.process.call_later(delay, self._report_exit, slot, execution, -signal.SIGKILL)

    def report_squash(self, sequence):
        """A simulated task leaves no state."""

    def set_dispatch_level(self, level):
        """Integer kernels give the same bits on every processor."""

    def describe_longest_tile(self):
        """A simulated task has no stack."""

    def get_current_tile(self, slot):
        execution = self.executions[slot]
        if execution.tile < 0:
            execution.tile = decode_task_stage(execution.request).loop.get_first_tile(execution.request.block)
        return execution.tile

    def get_cpu_seconds(self, slot):
        return 0.0 if self.executions[slot].is_hung else self._scheduler.now / self.slowdown

    def _run_task(self, slot, execution):
        if execution.is_killed or not self.process.is_alive:
            return
        if self.kill_probability and self._random.random() < self.kill_probability:
            self.kill_task(slot)
            return
        request = execution.request
        nonce = self._random.getrandbits(56)
        state = TaskCapture.state = TaskState(nonce, not request.side_effects, self._cluster.returned_steps)
        self._progress[KEYS_REQUESTED] = execution.are_keys_requested
        self._progress.tiles_until_stop = (
            self._random.choice([0, 1, 1, 2, 5]) if execution.is_stop_requested else inf
        )
        result = self._runner.run_task(request)
        result.summary = replace(result.summary, properties=result.summary.properties | state.properties)
        if result.status in (TaskStatus.SUCCESS, TaskStatus.STOPPED, TaskStatus.EXCEPTION):
            for part in request.inputs:
                self._cluster.storage.check_input(part)
        self._cluster.on_task(state)
        if state.stall_tile is not None:
            execution.tile = ravel_index(state.stall_tile, get_chunk_counts(self._runner.stage.loop.tiles))
        if state.exit_code is not None:
            execution.tile = self._progress[0]
            self.process.run_callback(self._report_exit, slot, execution, state.exit_code)
        elif state.stall_seconds < inf:
            self.process.call_later(state.stall_seconds, self._report_result, slot, execution, result)

    def _report_result(self, slot, execution, result):
        if not execution.is_killed:
            del self.executions[slot]
            self.run_callback(
                self.machine.handle_executor_event, TaskFinished(slot, result, self._scheduler.now)
            )

    def _report_exit(self, slot, execution, exit_code):
        if self.executions.get(slot) is execution:
            del self.executions[slot]
            for location in execution.request.outputs:
                self.store.slots[location.offset][:] = POISON * location.nbytes
            self.run_callback(
                self.machine.handle_executor_event, ExecutorExited(slot, exit_code, execution.tile)
            )


class FrontEndLock:
    """The lock of a Session whose two threads are one. Only the I/O thread acquires it without blocking."""

    def __init__(self):
        self._depth = 0

    def acquire(self, blocking=True, timeout=-1):
        if not blocking and self._depth:
            return False
        self._depth += 1
        return True

    def release(self, *exception_info):
        self._depth -= 1

    __enter__ = acquire
    __exit__ = release


class SimulatedBackend(_Shell):
    """A driver.backend.Backend. The program is the caller, so simulated time passes only inside its calls."""

    def __init__(self, cluster, name, settings):
        super().__init__(cluster, name)
        identity = DriverIdentity(name, get_software_versions())
        self.core = self.machine = DriverCore(
            identity, cluster.coordinators.addresses, self.process, SimulatedBulk(cluster, self), settings
        )
        self.is_interrupt_pending = False
        self._is_running_events = False
        self._waiters = []
        self._last_call_time = 0.0
        self.process.start(self, DRIVER_TICK_INTERVAL)

    def get_time(self):
        return self._scheduler.now

    def post_call(self, function, *arguments):
        self._post_in_order(self.run_callback, function, *arguments)
        if not self._is_running_events and self._random.random() < 0.3:
            self._let_time_pass(self._random.expovariate(1000))

    def _post_in_order(self, function, *arguments):
        self._last_call_time = max(self._last_call_time + 1e-9, self._scheduler.now + 1e-5)
        self.process.call_later(self._last_call_time - self._scheduler.now, function, *arguments)

    def post_timer(self, delay, function):
        self.process.call_later(delay, function)

    def wait_until(self, predicate, timeout):
        outcomes = []
        waiter = (predicate, outcomes)
        self._post_in_order(self.run_callback, self._waiters.append, waiter)
        self.process.call_later(timeout, outcomes.append, False)
        self._run_events(lambda: outcomes or self.is_interrupt_pending or not self.process.is_alive)
        outcomes.append(False)
        if self._random.random() < 0.2:
            self._let_time_pass(self._random.expovariate(1000))
        if not self.process.is_alive:
            raise DriverKilled
        if self.is_interrupt_pending:
            self.is_interrupt_pending = False
            raise KeyboardInterrupt
        return outcomes[0]

    def sleep(self, seconds):
        self._let_time_pass(seconds)
        if not self.process.is_alive:
            raise DriverKilled

    def close(self):
        self.process.run_callback(self.core.link.detach)
        self.process.kill()

    def _let_time_pass(self, seconds):
        outcomes = []
        self.process.call_later(seconds, outcomes.append, True)
        self._run_events(lambda: outcomes or not self.process.is_alive)

    def _run_events(self, predicate):
        self._is_running_events = True
        self._cluster.run_until(predicate)
        self._is_running_events = False

    def _advance(self):
        self._is_advance_scheduled = False
        if self.core.fatal_error is not None:
            raise Violation(f"the driver was stopped: {self.core.fatal_error}")
        self.core.advance(self._scheduler.now)
        for predicate, outcomes in self._waiters:
            if not outcomes and predicate():
                outcomes.append(True)
        self._waiters[:] = [waiter for waiter in self._waiters if not waiter[1]]
