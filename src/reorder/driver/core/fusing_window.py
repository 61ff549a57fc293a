"""The reorder buffer with the chains of chains.py: how each is dispatched, completed, retired or undone."""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import chain

from reorder.driver.core.chains import Chain
from reorder.driver.core.fusion_policy import ChainPlan, FusionPolicy
from reorder.driver.core.versions import VersionTable
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, EntryState, Load
from reorder.primitives.stage import encode_with_digests
from reorder.protocol.identifiers import SequenceNumber
from reorder.protocol.messages import LaunchSummary, TaskFault


class FusingWindow(Window):
    """Only chains run ahead of a chain. Undoing one squashes all younger work, which is therefore short."""

    def __init__(
        self,
        versions: VersionTable,
        statistics: Counter[str],
        on_squash: Callable[[Entry], None],
        fusion: FusionPolicy,
    ) -> None:
        super().__init__(versions, statistics, on_squash)
        self.fusion = fusion
        self._chains: dict[SequenceNumber, Chain] = {}
        """Until they retire. Each member has the sequence number of its chain."""
        self._open_chain: Chain | None = None
        """It has real members, and waits for the others or for the drop of an intermediate."""
        self._watermark = 0
        self._progress_time = 0.0
        """When the oldest unfinished dispatch became the oldest."""

    # Dispatch

    def _find_unfinished_producer(self) -> Entry | None:
        """Return the youngest launch or prediction on the nodes, unless it has finished."""
        entries = chain(reversed(self.running_predictions), reversed(self.running))
        entry = next((item for item in entries if item.records), None)
        return entry if entry and self.dispatcher.tree.launches.is_open(entry.sequence) else None

    def _runs_only_chains(self) -> bool:
        launches = self.dispatcher.tree.launches
        return sum(map(launches.is_open, self._chains)) == launches.open_count

    def _is_held(self, entry: Entry, now: float) -> bool:
        if (producer := self._find_unfinished_producer()) is None:
            self._progress_time = now
            return False
        # Each queued launch is usually followed by a drop.
        waiting_count = (len(self.queued) + 1) // 2 + len(self.queued_predictions)
        return self.fusion.is_held(
            entry, producer, waiting_count if self._runs_only_chains() else 1, now - self._progress_time
        )

    def _dispatch_chain(self, limit: Load, prediction_limit: Load, now: float) -> bool:
        if len(self.queued) + len(self.queued_predictions) < 2 or not self._runs_only_chains():
            return False
        limits = limit.subtract(self._dispatched_load), prediction_limit.subtract(self._dispatched_load)
        plan = self.fusion.plan_chain(chain(self.queued, self.queued_predictions), *limits)
        if plan is None or not (members := self._take_members(plan)):
            return False
        new_chain = Chain(members, plan.operand_index, plan.expected_seconds)
        self.dispatcher.dispatch_entry(new_chain.fused_entry)
        sequence = new_chain.fused_entry.sequence
        self._by_sequence[sequence], self._chains[sequence] = new_chain.fused_entry, new_chain
        for entry in members:
            entry.state, entry.sequence, entry.dispatch_time = EntryState.DISPATCHED, sequence, now
            self._reserve_load(entry)
        for entry in plan.entries:
            if (entry.origin or not entry.records) and new_chain.last_entry is None:
                self._record_chain_entry(new_chain, entry)
        return True

    def _take_members(self, plan: ChainPlan) -> list[Entry]:
        """Move the entries of plan out of their queues, up to a prediction whose inputs do not exist."""
        members = []
        for entry in plan.entries:
            is_real = bool(self.queued)
            if not is_real and not self._resolve_predicted_inputs(entry):
                break
            self._versions.assign_ids(entry.get_output_versions())
            if is_real:
                self.running.append(self.queued.popleft())
                self._statistics["launches_dispatched"] += entry.load.launches
            else:
                entry.descriptor = encode_with_digests(entry.make_descriptor(), {})
                self.running_predictions.append(self.queued_predictions.popleft())
            members += [entry] if entry.records else []
        return members

    # Adoption

    def add_entry(self, entry: Entry) -> None:
        if entry.records and self._open_chain is not None and self._open_chain.is_adopted:
            self.undo_open_chain()
        super().add_entry(entry)
        if (open_chain := self._chains.get(entry.sequence)) is not None:
            self._by_sequence[entry.sequence] = open_chain.fused_entry
        if (open_chain := open_chain or self._open_chain) is not None:
            self._record_chain_entry(open_chain, entry)

    def _record_chain_entry(self, open_chain: Chain, entry: Entry) -> None:
        open_chain.record_entry(entry)
        self._open_chain = open_chain if open_chain.last_entry is None else None

    # Completion and retirement

    def collect_reports(self, now: float) -> None:
        super().collect_reports(now)
        if (watermark := self.dispatcher.tree.launches.value) != self._watermark:
            self._watermark, self._progress_time = watermark, now

    def _complete_oldest_entry(self, now: float) -> None:
        entry = self.running[0]
        if (entry_chain := self._chains.get(entry.sequence)) is not None:
            if not entry_chain.has_valid_result:
                self._undo_chain(entry_chain, True)
                return
            entry_chain.complete_member(entry)
        if entry.records:
            view = self.dispatcher.view
            self.fusion.record_completion(entry, len(view.shards) // view.shards_per_executor)
        super()._complete_oldest_entry(now)

    @property
    def is_chain_pending(self) -> bool:
        """Whether the oldest complete entry is in a chain that cannot retire yet."""
        oldest_chain = self._chains.get(self.complete[0].sequence)
        return oldest_chain is not None and not oldest_chain.can_retire

    def pop_complete_entries(self) -> list[Entry]:
        entries = super().pop_complete_entries()
        if (oldest_chain := self._chains.pop(entries[0].sequence, None)) is not None:
            while entries[-1] is not oldest_chain.last_entry:
                entries += super().pop_complete_entries()
            for version in oldest_chain.get_intermediate_versions():
                self._versions.free_version(version)
            self.fusion.record_retirement(oldest_chain.members)
            self._statistics["launches_fused"] += oldest_chain.length
        return entries

    # Undoing

    def discard_predictions(self) -> None:
        if self._open_chain is not None and not self._open_chain.is_adopted:
            self.undo_open_chain()
        super().discard_predictions()

    def cancel_entry(self, entry: Entry) -> None:
        self.undo_chain_of(entry)
        super().cancel_entry(entry)

    def discard_entries(self, retired_entries: Iterable[Entry] = ()) -> None:
        self.fusion.forget_times()
        super().discard_entries(retired_entries)

    def _halt_after(self, fault: TaskFault) -> None:
        if (failed_chain := self._chains.get(fault.key[0])) is None:
            super()._halt_after(fault)
        else:
            self._undo_chain(failed_chain, True)

    def _reset_entry(self, entry: Entry) -> None:
        if self._chains.pop(entry.sequence, None) is self._open_chain:
            self._open_chain = None
        super()._reset_entry(entry)

    def undo_open_chain(self) -> None:
        """The program needs the current state, which has a version that the open chain does not store."""
        if (open_chain := self._open_chain) is not None:
            self._undo_chain(open_chain, open_chain.keeps_intermediates)

    def undo_chain_of(self, entry: Entry) -> None:
        if (entry_chain := self._chains.get(entry.sequence)) is not None:
            self._undo_chain(entry_chain, False)

    def expire_chain(self, now: float) -> None:
        oldest = self.get_oldest_entry()
        if oldest and (oldest_chain := self._chains.get(oldest.sequence)) and oldest_chain.has_timed_out(now):
            is_wasted = oldest.state != EntryState.COMPLETE or oldest_chain.keeps_intermediates
            self._undo_chain(oldest_chain, is_wasted)

    def _undo_chain(self, undone: Chain, is_wasted: bool) -> None:
        """Squash a chain and everything younger, and queue the real entries again.

        If is_wasted, its functions are not fused for a while, and the predictions are queued again too.
        """
        sequence = undone.fused_entry.sequence
        if is_wasted:
            predictions = (entry for entry in self.running_predictions if entry.sequence == sequence)
            self.fusion.record_waste([*undone.members, *predictions])
        else:
            self.fusion.record_misprediction(undone.members, undone.length)
        self._statistics["chains_undone"] += 1
        self._squash_from(undone.fused_entry)
        while self.running_predictions and self.running_predictions[-1].sequence >= sequence:
            self.queued_predictions.appendleft(self.running_predictions.pop())
            self._drop_entries(deque([self.queued_predictions[0]]))
        if not is_wasted:
            self.queued_predictions.clear()
        for entry in undone.members:
            entry.summary = LaunchSummary()
        while undone.members and undone.members[0].sequence:
            self.queued.appendleft((self.running or self.complete).pop())
            self._reset_entry(self.queued[0])
