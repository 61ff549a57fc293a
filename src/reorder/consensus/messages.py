"""Messages between the replicas of the log."""

from reorder.consensus.log import LogEntry, LogSnapshot
from reorder.protocol.coordination import ControlMessage


class VoteRequest(ControlMessage):
    term: int
    """For a pre-vote, the term that the sender would start."""
    is_pre_vote: bool
    incarnation: int
    last_position: tuple[int, int]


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


class AppendReply(ControlMessage):
    term: int
    round_number: int
    incarnation: int
    is_voting: bool
    is_accepted: bool
    index: int
    """If accepted, the durable prefix that matches the leader's log. Otherwise the index to resend after."""


ConsensusMessage = VoteRequest | VoteReply | AppendRequest | AppendReply
