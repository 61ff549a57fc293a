"""Messages between the replicas of the log."""

from reorder.consensus.log import LogEntry, LogSnapshot
from reorder.protocol.coordination import ControlMessage


class VoteRequest(ControlMessage):
    term: int
    """For a pre-vote, the term that the sender would start."""
    is_pre_vote: bool
    incarnation: int
    last_position: tuple[int, int]
    history_id: str
    has_commit_in_history: bool = True


class VoteReply(ControlMessage):
    term: int
    request: VoteRequest
    is_granted: bool
    is_voting: bool
    is_empty: bool


class AppendRequest(ControlMessage):
    term: int
    round_number: int
    """Changes whenever the leader goes back in the log, so that it can ignore repeated rejections."""
    previous_index: int
    previous_term: int
    entries: list[LogEntry]
    snapshot: LogSnapshot | None
    commit_index: int
    admitted_incarnation: int
    """The receiver has caught up and may vote, if this is its incarnation."""
    previous_author: int
    history_id: str


class AppendReply(ControlMessage):
    term: int
    round_number: int
    incarnation: int
    is_voting: bool
    is_accepted: bool
    index: int
    """If accepted, the durable prefix that matches the leader's log. Otherwise the index to resend after."""


class HistoryMismatch(ControlMessage):
    """Answers an AppendRequest of another history. The sender has not changed its log."""

    request_term: int
    reason: str


class Dismissal(ControlMessage):
    """From a leader that has committed in its term: the receiver is not one of its replicas."""

    term: int
    configuration_index: int
    mismatch: str | None
    """HistoryMismatch.reason, or None if the committed configuration lacks the receiver."""


ConsensusMessage = VoteRequest | VoteReply | AppendRequest | AppendReply | HistoryMismatch | Dismissal
