"""Chooses the launches that run as one chain, from the measured times of their functions.

Only a function that takes about as long as moving its tiles gains from fusion. A slower one keeps its own
launches, and with them splitting, stealing and reuse. See journal/decisions/launch-fusion.md.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from reorder.driver.core.chains import (
    HeldVersions,
    find_forwarded_operand,
    get_fusible_manifest,
    get_result_serial,
)
from reorder.driver.entry import Entry, Load
from reorder.primitives.stage import Loop

MAX_CHAIN_LAUNCHES = 32
MAX_CHAIN_SECONDS = 0.3
MIN_CHAIN_LIMIT = 4
"""A chain may take MAX_CHAIN_SECONDS, or have this many launches that each take less. A failure wastes it."""
FAST_SECONDS_PER_BLOCK = 0.005
FAST_SECONDS_PER_TILE = 1e-5
FAST_SECONDS_PER_BYTE = 4e-9
"""A function is fast if its tasks take less than the sum of these three terms."""
MIN_HOLD_SECONDS = 0.02
"""A launch waits for its producer to finish for at least this long, so that its consumers can join it."""
BACKOFF_LAUNCHES = 32
BACKOFF_FACTOR = 8
MISPREDICTION_COST = 2
"""Discarding one fused launch takes about as much time as fusing this many saves."""
MAX_CREDIT = 3 * MAX_CHAIN_LAUNCHES
MAX_FUNCTIONS = 256


@dataclass
class _FunctionHistory:
    launch_seconds: float | None = None
    """Of the latest launch, or None before the first. It is infinite if that launch was not fast."""
    backoff_count: int = 0
    """Launches that must complete before the next chain."""
    waste_count: int = 0
    credit: int = MAX_CREDIT
    """Launches that fusion has gained, less the cost of its mispredictions."""


class ChainPlan(NamedTuple):
    entries: list[Entry]
    """The members, and the entries without stages among and after them."""
    operand_index: int
    expected_seconds: float


def _compute_fast_seconds(entry: Entry) -> float:
    """Return the bound for all tasks of entry together."""
    return (
        FAST_SECONDS_PER_BLOCK * entry.records[0].stage.loop.placement.block_count
        + FAST_SECONDS_PER_TILE * entry.load.tasks
        + FAST_SECONDS_PER_BYTE * entry.load.nbytes
    )


class FusionPolicy:
    def __init__(self, is_enabled: bool) -> None:
        self._is_enabled = is_enabled
        self._histories: dict[tuple[int, Loop], _FunctionHistory] = {}

    def _get_key(self, entry: Entry) -> tuple[int, Loop] | None:
        manifest = get_fusible_manifest(entry) if self._is_enabled else None
        return (manifest.code_digest, entry.records[0].stage.loop) if manifest else None

    def _get_history(self, entry: Entry) -> _FunctionHistory | None:
        """Return None if entry cannot be fused."""
        if (key := self._get_key(entry)) is None:
            return None
        if (history := self._histories.get(key)) is None:
            if len(self._histories) >= MAX_FUNCTIONS:
                self._histories.clear()
            history = self._histories[key] = _FunctionHistory()
        return history

    def record_completion(self, entry: Entry, executor_count: int) -> None:
        if (history := self._get_history(entry)) is None:
            return
        summary, history.backoff_count = entry.summary, max(0, history.backoff_count - 1)
        is_plain = not (entry.outputs or summary.properties or summary.reused_tile_count)
        if not is_plain or summary.executor_seconds > _compute_fast_seconds(entry):
            history.launch_seconds = float("inf")
        else:
            history.launch_seconds = max(summary.slowest_block[0], summary.total_seconds / executor_count)

    def record_retirement(self, members: Sequence[Entry]) -> None:
        if (history := self._get_history(members[0])) is not None:
            history.credit = min(MAX_CREDIT, history.credit + len(members))

    def record_misprediction(self, members: Sequence[Entry], length: int) -> None:
        """A chain of length launches has been undone because the program ended it after members."""
        if (history := self._get_history(members[0])) is not None:
            history.credit -= MISPREDICTION_COST * length + len(members)
            if history.credit < 0:
                self.record_waste(members)

    def record_waste(self, members: Iterable[Entry]) -> None:
        """A chain has been undone for a reason that may recur."""
        for history in {id(item): item for item in map(self._get_history, members) if item}.values():
            history.backoff_count = BACKOFF_LAUNCHES * BACKOFF_FACTOR**history.waste_count
            history.waste_count, history.credit = history.waste_count + 1, 0

    def forget_times(self) -> None:
        """After a failure, a retry must find the finished tiles of its launch."""
        for history in self._histories.values():
            history.launch_seconds = None

    def get_chain_limit(self, entry: Entry) -> int:
        """Return how many launches like entry a chain may have. This is 0 before one has been measured.

        It changes nothing, so the user's thread may call it too.
        """
        if (key := self._get_key(entry)) is None:
            return 1
        history = self._histories.get(key) or _FunctionHistory()
        if history.backoff_count:
            return 1
        if (seconds := history.launch_seconds) is None:
            return 0
        if seconds > MAX_CHAIN_SECONDS:
            return 1
        return int(min(MAX_CHAIN_LAUNCHES, max(MIN_CHAIN_LIMIT, MAX_CHAIN_SECONDS / max(seconds, 1e-6))))

    def is_held(self, entry: Entry, producer: Entry, waiting_count: int, seconds: float) -> bool:
        """Whether entry should wait for the unfinished producer.

        waiting_count launches could form a chain now, and no launch has finished for seconds.
        """
        max_length = self.get_chain_limit(entry)
        if 0 < max_length <= waiting_count or find_forwarded_operand(producer, entry) is None:
            return False
        if max_length:
            return seconds < MAX_CHAIN_SECONDS
        block_count = entry.records[0].stage.loop.placement.block_count
        hold_seconds = MIN_HOLD_SECONDS + _compute_fast_seconds(entry) / block_count
        return seconds < min(hold_seconds, MAX_CHAIN_SECONDS)

    def plan_chain(self, entries: Iterable[Entry], limit: Load, prediction_limit: Load) -> ChainPlan | None:
        """Return the longest chain at the start of entries, which are the queued ones and then predictions.

        A chain of real launches ends where the program has dropped every intermediate. For a chain that ends
        in predictions, that is assumed.
        """
        selected, held, serials = list[Entry](), HeldVersions(), set[int]()
        last, operand_index, load, max_length, count = None, None, Load(), MAX_CHAIN_LAUNCHES, 0
        for entry in entries:
            if entry.records:
                load, max_length = load.add(entry.load), min(max_length, self.get_chain_limit(entry))
                if max(1, len(serials)) >= max_length or not load.is_within(
                    limit if entry.origin else prediction_limit
                ):
                    break
                if last is not None:
                    index = find_forwarded_operand(last, entry)
                    if index is None or operand_index not in (None, index):
                        break
                    operand_index = index
                last = entry
                serials.add(get_result_serial(entry))
            selected.append(entry)
            held.record_writes(entry, serials)
            if last and len(serials) > 1 and (not last.origin or held.holds_only(get_result_serial(last))):
                count = len(selected)
        if operand_index is None or not count:
            if len(serials) >= MIN_CHAIN_LIMIT:  # The program keeps its results, so holding them is useless.
                self.record_waste(selected)
            return None
        histories = map(self._get_history, selected[:count])
        seconds = sum([history.launch_seconds or 0.0 for history in histories if history])
        return ChainPlan(selected[:count], operand_index, seconds)
