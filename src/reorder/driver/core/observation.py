"""What the program may see of launches that have retired but not committed.

A replay must reproduce every launch up to the youngest one that the program has observed, which covers
control dependence without any analysis. A launch that a replay may not reproduce commits first instead,
and so does one that has printed, because a rollback cannot withdraw text, unless too few nodes remain
for a commit.
"""

from collections import deque

from reorder.driver.entry import UNKNOWN_DIGEST, Entry, StageRecord
from reorder.protocol.identifiers import LaunchPosition
from reorder.protocol.messages import STREAM_CHANNELS, TaskOutput


class ObservationTracker:
    def __init__(self, trusts_replay: bool) -> None:
        """Without trusts_replay, every launch counts as irreproducible."""
        self._trusts_replay = trusts_replay
        self.observed_position = LaunchPosition(0)
        self.printed_position = LaunchPosition(0)
        """Of the youngest entry whose text has been released before its commit."""
        self.withholds_text = True
        self._with_text: deque[Entry] = deque()
        """Retired and not committed, with text that has not been released."""
        self.released_outputs: deque[tuple[StageRecord, TaskOutput]] = deque()
        """In program order, each once. The front end takes them."""
        self._irreproducible: deque[Entry] = deque()
        """Retired and not committed."""
        self._with_outputs: deque[Entry] = deque()
        """Retired, and behind an entry that must commit first."""

    @property
    def has_withheld_outputs(self) -> bool:
        return bool(self._with_outputs)

    def is_observed(self, entry: Entry) -> bool:
        return entry.position <= self.observed_position

    def is_verified(self, entry: Entry) -> bool:
        """Whether the complete entry agrees with all that the program has seen."""
        return not self.is_observed(entry) or entry.retired_digest in (entry.summary.digest, UNKNOWN_DIGEST)

    def can_observe(self, position: LaunchPosition) -> bool:
        """Whether the program may see the state at position, provided that it has retired."""
        if self.withholds_text and self._with_text and self._with_text[0].position <= position:
            return False
        return not self._irreproducible or self._irreproducible[0].position > position

    def record_observation(self, position: LaunchPosition) -> None:
        if not self.can_observe(position):
            raise RuntimeError(f"position={position} follows an irreproducible launch that has not committed")
        self.observed_position = max(self.observed_position, position)

    def retire_entry(self, entry: Entry) -> None:
        entry.retired_digest = entry.summary.digest
        if entry.records and not (self._trusts_replay and entry.is_reproducible):
            self._irreproducible.append(entry)
        if entry.outputs and not self.is_observed(entry):
            if any(output.channel in STREAM_CHANNELS for output in entry.outputs):
                self._with_text.append(entry)
            self._with_outputs.append(entry)
            self._release_outputs()

    def handle_commit(self, position: LaunchPosition) -> None:
        for entries in (self._irreproducible, self._with_text):
            while entries and entries[0].position <= position:
                entries.popleft()
        self._release_outputs()

    def begin_epoch(self, can_replicate: bool) -> None:
        self.withholds_text = can_replicate
        self._release_outputs()

    def _release_outputs(self) -> None:
        while self._with_outputs and self.can_observe(self._with_outputs[0].position):
            entry = self._with_outputs.popleft()
            self.record_observation(entry.position)
            if self._with_text and self._with_text[0] is entry:
                self.printed_position = max(self.printed_position, self._with_text.popleft().position)
            outputs, entry.outputs = sorted(entry.outputs, key=lambda output: output.key), []
            self.released_outputs += [(entry.records[output.key[1]], output) for output in outputs]

    def discard_uncommitted(self) -> None:
        """The retired entries will be replayed or rolled back."""
        self._irreproducible.clear()
        self._with_text.clear()
        self._with_outputs.clear()
