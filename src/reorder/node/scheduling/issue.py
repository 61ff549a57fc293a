"""Decides which ready task takes which executor slot, and which running task is killed."""

from collections import deque
from collections.abc import Collection
from heapq import heapify, heappop, heappush

from reorder.node.scheduling.actions import Action, KillTask, Tick
from reorder.node.scheduling.assembly import get_copied_version
from reorder.node.scheduling.scratch import ScratchBudget
from reorder.node.scheduling.states import (
    DETACHED,
    READY,
    RUNNING,
    WAITING,
)
from reorder.node.scheduling.task import (
    Attempt,
    BlockTask,
    Task,
)
from reorder.primitives.expressions import Source, iterate_leaves
from reorder.primitives.stage import Stage
from reorder.protocol.identifiers import SequenceNumber

USER_KILL_DELAY = 0.04
"""Seconds that a squashed task may stay in one tile. A new executor has to fault in all its memory again."""
BUILTIN_KILL_DELAY = 0.4
"""The same for a built-in kernel, which cannot stop between tiles but whose work is bounded."""
EXIT_TIMEOUT_SECONDS = 5.0
"""A killed executor runs no further code, so nothing waits longer than this for its last system call."""
PREEMPTION_DELAY = 0.5
"""Seconds that a ready task waits for a core that a later tile holds."""
STALL_SECONDS = 2.0
STALL_FACTOR = 4
"""A tile is stalled after STALL_SECONDS and this many times what its task took to reach it or was
expected to take, which bounds the work that a preemption discards."""
MAX_AFFINITY_TASKS = 256
"""More ready tasks than this read more than any cache holds."""
AFFINITY_DELAY = 0.1
"""Seconds that a task waits for the executor that has decoded its chunks.

See journal/decisions/decoded-cache.md.
"""
AFFINITY_HISTORY_LENGTH = 4
STORE_WAIT_SECONDS = 1.0
"""A built-in task that has talked to an object store for this long lends its core to one more task.

See journal/decisions/waiting-for-the-store.md.
"""

_LAST_PRIORITY = (SequenceNumber(1 << 62), 0, 0)


def get_spare_slots(slot_count: int) -> range:
    return range(2 * slot_count, 3 * slot_count)


class IssueQueue:
    """A task that writes an object to scratch takes one of slot_count further slots.

    It waits for the store during much of its time, and its executor is not confined. In an ordinary slot it
    would leave a core idle, and make the confined executor release its heap.

    A third set of slots runs further reads and writes beside those that wait for an object store.
    """

    def __init__(self, slot_count: int, budget: ScratchBudget) -> None:
        self._budget = budget
        self._slot_count = slot_count
        self._idle_slots = dict.fromkeys(range(slot_count))
        self.ready: list[Task] = []
        """A heap, which may contain cancelled tasks."""
        self._ready_copies: deque[Task] = deque()
        """The tasks of ready that are later steps of a shuffle, and some that have left it."""
        self._ready_probes: deque[Task] = deque()
        """Like _ready_copies, for those that precede all others."""
        self._idle_writer_slots = list(reversed(range(slot_count, 2 * slot_count)))
        self._idle_spare_slots = list(reversed(get_spare_slots(slot_count)))
        self._waiting_count = 0
        """As of the last tick, the running tasks that have reached STORE_WAIT_SECONDS."""
        self._ready_writers: list[Task] = []
        """Like ready. No other task starts while one of them waits, which bounds the unwritten blocks."""
        self.running: dict[int, Task] = {}
        self._histories: list[deque[tuple[int, Stage]]] = [
            deque(maxlen=AFFINITY_HISTORY_LENGTH) for _ in range(slot_count)
        ]
        """For each slot, the block and the stage of its last tasks that may have filled its decoded cache."""
        self._delayed_task: tuple[Task, float] | None = None
        """The oldest task and its deadline, while it waits for its usual executor."""
        self._is_storage_full = False
        """An output did not fit, and no task has stopped since."""

    @property
    def idle_count(self) -> int:
        return len(self._idle_slots)

    def remove_task(self, task: Task) -> None:
        task.set_state(WAITING)
        self.ready.remove(task)
        heapify(self.ready)

    def add_task(self, task: Task) -> None:
        task.set_state(READY)
        heappush(self._ready_writers if task.stage.writes_scratch else self.ready, task)
        if task.key[1] and get_copied_version(task.stage) is not None:
            self._ready_copies.append(task)

    def add_replay_probe(self, probe: Task) -> None:
        """Its block has finished in an earlier epoch. No long task may delay the report of that."""
        self.add_task(probe)
        self._ready_probes.append(probe)

    def get_oldest_task(self) -> Task | None:
        while self.ready and self.ready[0].state is not READY:
            heappop(self.ready)
        return self.ready[0] if self.ready else None

    def pop_issuable_task(self, now: float) -> Task | None:
        """Remove and return the oldest ready task, if there is a slot and memory for it."""
        while self._ready_copies and self._ready_copies[0].state is not READY:
            self._ready_copies.popleft()
        if self._ready_writers and self._has_ready_writer():
            return self._pop_writer()
        if not self._idle_slots:
            return self._pop_spare_task() if self._waiting_count else None
        if not self.ready or (task := self.get_oldest_task()) is None:
            return None
        if self._budget.is_waiting() or (self.running and not self._can_start(task)):
            return None
        while self._ready_probes:
            if (probe := self._ready_probes.popleft()).state is READY and self._can_start(probe):
                self.remove_task(probe)
                return probe
        # Other nodes wait for the copy, and can receive it while this node produces the remaining blocks.
        if (
            self._ready_copies
            and _copies_output(copy := self._ready_copies[0], task)
            and self._can_start(copy)
        ):
            self.remove_task(copy)
            return copy
        if task.stage.lazy_operands and (sibling := self._find_affine_task(task)) is not None:
            self.remove_task(sibling)
            return sibling
        if task.stage.lazy_operands and self._should_delay_task(task, now):
            return None
        self._delayed_task = None
        heappop(self.ready).set_state(WAITING)
        return task

    def _pop_spare_task(self) -> Task | None:
        """Return the oldest task if it talks to an object store too. Its process counts as a client."""
        busy_count = self._slot_count - len(self._idle_spare_slots)
        if busy_count >= self._waiting_count or (task := self.get_oldest_task()) is None:
            return None
        if not self._makes_requests(task) or self.get_stale_effect_tasks():
            return None
        if self._budget.is_waiting() or self._is_storage_full:
            return None
        if not (self._find_slots(task) and self._budget.can_start(task, self.running.values())):
            return None
        self.remove_task(task)
        return task

    def _makes_requests(self, task: Task) -> bool:
        """Only a writer or a plain read qualifies, because any other task may spend its time computing."""
        stage = task.stage
        is_transfer = stage.kernel is None or stage.is_writer(task.launch.command.side_effects)
        return type(task) is BlockTask and is_transfer and self._budget.clients.makes_requests(task)

    def _has_ready_writer(self) -> bool:
        while self._ready_writers and self._ready_writers[0].state is not READY:
            heappop(self._ready_writers)
        return bool(self._ready_writers)

    def _pop_writer(self) -> Task | None:
        """A writer frees its block, so one may always run."""
        task, is_first = self._ready_writers[0], len(self._idle_writer_slots) == self._slot_count
        if not self._find_slots(task) or self._budget.is_waiting() or self._is_storage_full:
            return None
        if not (is_first or self._budget.can_start(task, self.running.values())):
            return None
        heappop(self._ready_writers).set_state(WAITING)
        return task

    def _find_affine_task(self, oldest: Task) -> Task | None:
        """Return a task of the same stage whose usual executor, which may cache its file chunks, is idle."""
        if oldest.block % self._slot_count in self._idle_slots or len(self.ready) > MAX_AFFINITY_TASKS:
            return None
        candidates = [
            task
            for task in self.ready
            if task.priority[:2] == oldest.priority[:2]
            and task.block % self._slot_count in self._idle_slots
            and task.state is READY
        ]
        return min(candidates) if candidates and self._can_start(min(candidates)) else None

    def _should_delay_task(self, task: Task, now: float) -> bool:
        """Return whether task should wait for its usual executor, which has read one of its files."""
        slot = task.block % self._slot_count
        if slot in self._idle_slots or task.stage.loop.placement.block_count < self._slot_count:
            return False
        if self._delayed_task is None or self._delayed_task[0] is not task:
            stages = [stage for block, stage in self._histories[slot] if block == task.block]
            sources = _get_source_keys(task.stage) if stages else set()
            if not sources or all(sources.isdisjoint(_get_source_keys(stage)) for stage in stages):
                return False
            self._delayed_task = task, now + AFFINITY_DELAY
        return now < self._delayed_task[1]

    def _find_slots(self, task: Task) -> Collection[int]:
        """Return the idle slots in which task may run. The last was vacated most recently."""
        slots = self._idle_slots or self._idle_spare_slots
        return self._budget.clients.filter_slots(
            task, self._idle_writer_slots if task.stage.writes_scratch else slots
        )

    def _can_start(self, task: Task) -> bool:
        has_slot = bool(self._idle_slots and self._find_slots(task)) and not self._is_storage_full
        return has_slot and self._budget.can_start(task, self.running.values())

    def wait_for_storage(self, task: Task) -> bool:
        """Make task, whose outputs did not fit, ready again if a running task may let blocks be freed."""
        self._is_storage_full = any(item.launch.releases_blocks for item in self.running.values())
        if self._is_storage_full:
            task.release_buffers()
            self.add_task(task)
        return self._is_storage_full

    def assign_slot(self, task: Task, now: float) -> int | None:
        """Return None if task has to wait for memory. It is then ready again, without its buffers."""
        if not self._budget.reserve_memory(task, self.running.values()):
            task.release_buffers()
            self.add_task(task)
            return None
        # The executor that last ran this block probably has its inputs in cache and in its page table.
        if (slot := task.block % self._slot_count) not in (slots := self._find_slots(task)):
            *_, slot = slots
        if task.stage.writes_scratch:
            self._idle_writer_slots.remove(slot)
        elif slot >= self._slot_count:
            self._idle_spare_slots.remove(slot)
        else:
            del self._idle_slots[slot]
        self._budget.clients.record_slot(task, slot)
        task.set_state(RUNNING)
        task.attempt = Attempt(slot, now)
        self.running[slot] = task
        if task.stage.lazy_operands:
            self._histories[slot].append((task.block, task.stage))
        return slot

    def vacate_slot(self, slot: int) -> Task:
        """Return the task that has stopped. A cancelled one keeps its state until it is released."""
        task = self.running.pop(slot)
        if slot < self._slot_count:
            self._idle_slots[slot] = None
        elif slot < 2 * self._slot_count:
            self._idle_writer_slots.append(slot)
        else:
            self._idle_spare_slots.append(slot)
        self._is_storage_full = False
        if not self.running:
            self._budget.end_reservation()
        if task.state is RUNNING:
            task.set_state(WAITING)
        return task

    def handle_tick(self, tick: Tick) -> list[Action]:
        """Kill executors that run squashed work, or that keep an earlier tile from a core.

        A stalled task takes the priority of its current tile, and keeps it if preempted. Priorities only
        grow, so the least tile that can still fail always gets a core, however many tiles never end.
        """
        victims = []
        self._waiting_count = sum(
            tick.now - task.attempt.start_time >= STORE_WAIT_SECONDS and self._makes_requests(task)
            for task in self.running.values()
            if task.state is RUNNING
        )
        for slot, task in self.running.items():
            task.attempt.record_tile(tick.current_tiles[slot], tick.now)
            task.attempt.is_exit_overdue = tick.now >= task.attempt.exit_deadline
            if task.state is DETACHED:
                launch, stage_index = task.attempt.replay or (None, 0)
                task.priority = (launch.sequence, stage_index, task.key[2]) if launch else _LAST_PRIORITY
            if task.stage.per_tile and _is_stalled(task, tick.now):
                task.priority = max(task.priority, (*task.priority[:2], task.attempt.tile))
            if task.is_cancelled and not task.attempt.is_killed and _is_overdue(task, tick.now):
                victims.append(slot)
        oldest = self.get_oldest_task()
        is_slot_due = victims or any(task.attempt.is_killed for task in self.running.values())
        candidates = [item for item in self.running.items() if item[0] < self._slot_count]
        if oldest is not None and candidates and not is_slot_due and not self._can_start(oldest):
            slot, youngest = max(candidates, key=lambda item: item[1].priority)
            is_same_stage = oldest.priority[:2] == youngest.priority[:2]
            if (
                oldest < youngest
                and (not is_same_stage or (youngest.stage.per_tile and _is_stalled(youngest, tick.now)))
                and not youngest.launch.command.side_effects
                and not _copies_output(youngest, oldest)
                and _has_waited(oldest, tick.now, PREEMPTION_DELAY)
            ):
                victims.append(slot)
        for slot in victims:
            self.running[slot].attempt.is_killed = True
            self.running[slot].attempt.exit_deadline = tick.now + EXIT_TIMEOUT_SECONDS
        return [*map(KillTask, victims), *self._budget.clients.end_idle_executors(self.running, tick.now)]

    def get_stale_effect_tasks(self) -> list[Task]:
        return [
            task
            for task in self.running.values()
            if task.is_cancelled and task.launch.command.side_effects and not task.attempt.is_exit_overdue
        ]

    def has_only_stalled_tasks(self, now: float) -> bool:
        return bool(self.running) and all(_is_stalled(task, now) for task in self.running.values())


def _copies_output(task: Task, producer: Task) -> bool:
    """Return whether task copies an output of the stage of producer. A copy is short and cannot fail."""
    if task.launch is not producer.launch or (source := get_copied_version(task.stage)) is None:
        return False
    return any(output.version.id == source.id for output in producer.stage.outputs)


def _get_source_keys(stage: Stage) -> set[bytes]:
    leaves = (leaf for operand in stage.operands for leaf in iterate_leaves(operand.expression))
    return {leaf.source.data for leaf in leaves if type(leaf) is Source}


def _is_stalled(task: Task, now: float) -> bool:
    attempt = task.attempt
    normal_seconds = max(attempt.tile_time - attempt.start_time, task.expected_seconds)
    return now - attempt.tile_time >= max(STALL_SECONDS, STALL_FACTOR * normal_seconds)


def _is_overdue(task: Task, now: float) -> bool:
    """Return whether a cancelled task has had its time to stop."""
    if task.state is DETACHED:
        return task.attempt.replay is None and _has_waited(task, now, task.attempt.replay_timeout)
    return _has_waited(task, now, USER_KILL_DELAY if task.stage.per_tile else BUILTIN_KILL_DELAY)


def _has_waited(task: Task, now: float, delay: float) -> bool:
    if task.deadline is None:
        task.deadline = now + delay
    return now >= task.deadline
