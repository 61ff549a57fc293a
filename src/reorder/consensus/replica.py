"""One replica of a Raft log with pre-vote, snapshots and joint consensus, extended to disks that lose state.

A replica cannot tell from its log whether the log is an old copy, so every start is non-voting. A quorum, for
an election or a commit, is a majority of voting replicas, or else every replica. A replica becomes voting

1. once it stores a committed entry that was created after its start. Every other replica has acknowledged
   that entry, or a voting majority has, so no earlier promise of this replica can still matter; or
2. if that has not happened after RECOVERY_TIMEOUT, and the disk proves that the log is current.

Every committed entry is on two of three disks, so this is safe while at most one replica has lost state and
not yet caught up. With two empty disks there is no quorum. Two old disks cannot be told from current ones.

A restore abandons the history that followed the backup, but an absent replica keeps it. min_campaign_term
gives the history that resumed last the highest terms, so that replica loses every election, and discards its
log. The same holds when the original logs resume after a restored copy has run.
"""

import logging
from collections.abc import Callable
from functools import partial
from math import inf
from random import Random
from typing import Protocol

from reorder.consensus.log import Disk, Log, LogEntry, LogSnapshot, Migration
from reorder.consensus.messages import (
    AppendReply,
    AppendRequest,
    ConsensusMessage,
    VoteReply,
    VoteRequest,
)
from reorder.consensus.replication import LogReplicator, has_quorum
from reorder.protocol.coordination import ReplicaStatus
from reorder.protocol.network import Network

logger = logging.getLogger(__name__)

ELECTION_TIMEOUT = 0.8
"""A follower campaigns after 1 to 1.5 times this much silence, or at once if its link to the leader fails."""
BACKOFF_WINDOW = 20.0
"""Each further term within this time lengthens the election timeout, to suit a slow disk or host."""
PRE_VOTE_INTERVAL = 0.1
RECOVERY_TIMEOUT = 0.5


class Application(Protocol):
    """The deterministic state that the log replicates."""

    def apply_command(self, command: bytes) -> None: ...

    def encode_state(self) -> bytes: ...

    def restore_state(self, state: bytes) -> None: ...

    def start_leadership(self) -> None:
        """This replica leads, and has applied every command that was committed before."""

    def stop_leadership(self) -> None: ...


class Replica:
    def __init__(
        self,
        address: str,
        application: Application,
        network: Network,
        disk: Disk,
        random: Random,
        migrate: Migration | None = None,
    ) -> None:
        self.address = address
        self._application = application
        self._network = network
        self._random = random
        self._incarnation = random.randrange(1, 1 << 63)
        self.log = Log(disk, self._handle_durable_progress, migrate)
        self._disk = disk
        self.is_voting = False
        self.election_timeout = ELECTION_TIMEOUT
        self.min_campaign_term = 0
        """A term above any that another copy of the log can have reached before this start."""
        self.leader: str | None = None
        self._now = 0.0
        self._leader_contact_time = -inf
        self._election_deadline = random.uniform(0, PRE_VOTE_INTERVAL)
        self._term_times: list[float] = []
        self._campaign: VoteRequest | None = None
        self._votes: dict[str, VoteReply] = {}
        # As a follower: the prefix known to match the current leader's log, and that leader's last round.
        self._verified_index = 0
        self._round_number = 0
        self._replicator: LogReplicator | None = None
        application.restore_state(self.log.snapshot.state)

    @property
    def is_leader(self) -> bool:
        return self.leader == self.address

    def get_term_token(self) -> int:
        """Return a random number that differs for each term, also between copies of one log."""
        return self._incarnation + self.log.term

    def bootstrap(self, addresses: tuple[str, ...]) -> None:
        """Create the log of a new cluster, unless there is one. The first election needs every replica."""
        if self.log.is_empty:
            self.log.install_snapshot(LogSnapshot(1, 0, (addresses,)))

    def get_statuses(self) -> list[ReplicaStatus]:
        return self._get_replicator().get_statuses()

    def get_stable_addresses(self) -> tuple[str, ...] | None:
        """Return the replicas, or None while a replacement is in progress."""
        if len(self.log.configuration) != 1 or self.log.configuration_index > self.log.commit_index:
            return None
        return self.log.configuration[0]

    def propose_command(self, command: bytes) -> None:
        self._append_entry(LogEntry(self.log.term, command))

    def propose_addresses(self, addresses: tuple[str, ...]) -> None:
        if self.get_stable_addresses() is None:
            raise RuntimeError(f"configuration={self.log.configuration} is still changing")
        self._append_entry(LogEntry(self.log.term, b"", (*self.log.configuration, addresses)))

    def handle_tick(self, now: float) -> None:
        """now counts from 0 at the start of the replica."""
        self._now = now
        if not self.is_voting and self.log.is_current and now >= RECOVERY_TIMEOUT:
            self._start_voting()
        if self._disk.error is not None:
            self._step_down()
            self._postpone_election()
        elif self._replicator is not None:
            self._replicator.send_heartbeats(now)
            if not self._replicator.has_responsive_quorum(now):
                self._step_down()
        elif now >= self._election_deadline:
            self.leader = None
            self._start_campaign(is_pre_vote=True)

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._now = now
        if self._replicator is not None:
            self._replicator.handle_link_failure(peer)
        elif peer == self.leader:
            self.leader = None
            self._term_times = []
            self._election_deadline = now + self._random.uniform(0, PRE_VOTE_INTERVAL / 2)

    def handle_message(self, peer: str, message: ConsensusMessage, now: float) -> None:
        self._now = now
        if self._disk.error is not None:
            return  # A replica that cannot store anything must not count toward a responsive quorum.
        if message.term > self.log.term and not (isinstance(message, VoteRequest) and message.is_pre_vote):
            self._step_down()
            self._set_term(message.term, 0)
        match message:
            case VoteRequest():
                self._handle_vote_request(peer, message)
            case VoteReply():
                self._handle_vote_reply(peer, message)
            case AppendRequest():
                self._handle_append_request(peer, message)
            case AppendReply() if self._replicator is not None:
                self._replicator.handle_reply(peer, message, now)
                self._advance_commit_index()

    # Elections

    def _set_term(self, term: int, voted_for: int) -> None:
        self._verified_index = 0
        self._term_times.append(self._now)
        self.log.set_vote(term, voted_for)

    def _postpone_election(self) -> None:
        self._term_times = [time for time in self._term_times if self._now - time < BACKOFF_WINDOW]
        timeout = self.election_timeout * 1.5 ** min(max(0, len(self._term_times) - 1), 6)
        self._election_deadline = self._now + timeout * self._random.uniform(1, 1.5)

    def _step_down(self) -> None:
        was_leader = self.is_leader
        self.leader = None
        self._campaign = None
        self._replicator = None
        if was_leader:
            logger.info("No longer the leader of term %d", self.log.term)
            self._postpone_election()
            self._application.stop_leadership()

    def _start_voting(self) -> None:
        self.is_voting = True
        self.log.mark_current()

    def _start_campaign(self, is_pre_vote: bool) -> None:
        term = max(self.log.term + 1, self.min_campaign_term)
        request = VoteRequest(term, is_pre_vote, self._incarnation, self.log.get_last_position())
        self._campaign, self._votes = request, {}
        if is_pre_vote:
            self._election_deadline = self._now + PRE_VOTE_INTERVAL * self._random.uniform(1, 2)
        else:
            self._postpone_election()
            self._set_term(request.term, self._incarnation)
        # A replica that is being removed may have the only log that can win, until the removal has committed.
        if self.address in self.log.get_addresses() or self.log.configuration_index > self.log.commit_index:
            for address in self.log.get_addresses():
                if address != self.address:
                    self._network.send(address, request)
            self._send_vote(request, True, partial(self._handle_vote_reply, self.address))

    def _handle_vote_request(self, peer: str, request: VoteRequest) -> None:
        last_position = self.log.get_last_position()
        is_granted = request.last_position >= last_position
        if request.is_pre_vote:
            has_live_leader = self.is_leader or (
                self.leader is not None and self._now - self._leader_contact_time < self.election_timeout / 2
            )
            is_granted = is_granted and request.term > self.log.term and not has_live_leader
            # Of two simultaneous pre-candidates only one continues, which avoids a split vote.
            is_outranked = (request.last_position, peer) > (last_position, self.address)
            if is_granted and is_outranked and self._campaign is not None and self._campaign.is_pre_vote:
                self._campaign = None
        else:
            is_granted = (
                is_granted
                and request.term == self.log.term
                and self.log.voted_for in (0, request.incarnation)
            )
            if is_granted:
                self._campaign = None
                self._postpone_election()
                self.log.set_vote(request.term, request.incarnation)
        self._send_vote(request, is_granted, partial(self._network.send, peer))

    def _send_vote(self, request: VoteRequest, is_granted: bool, send: Callable[[VoteReply], None]) -> None:
        reply = VoteReply(self.log.term, request, is_granted, self.is_voting, self.log.is_empty)
        if request.is_pre_vote:
            send(reply)
        else:
            self.log.call_when_durable(partial(send, reply))

    def _handle_vote_reply(self, peer: str, reply: VoteReply) -> None:
        if reply.request != self._campaign or not reply.is_granted:
            return
        self._votes[peer] = reply
        voters = [address for address, vote in self._votes.items() if vote.is_voting]
        empty_replicas = {address for address, vote in self._votes.items() if vote.is_empty}
        configuration = self.log.configuration
        if (
            self.address not in self._votes
            or not has_quorum(configuration, self._votes, voters)
            or any(
                2 * len(empty_replicas.intersection(replicas)) > len(replicas) for replicas in configuration
            )
        ):
            return
        if reply.request.is_pre_vote:
            self._start_campaign(is_pre_vote=False)
        else:
            logger.info("Elected as the leader of term %d", self.log.term)
            self.leader = self.address
            self._campaign = None
            self._replicator = LogReplicator(
                self.address, self.log, self._network, self._make_snapshot, self._now
            )
            self._append_entry(LogEntry(self.log.term))

    # Follower

    def _handle_append_request(self, peer: str, request: AppendRequest) -> None:
        log = self.log
        if request.term < log.term:
            self._send_append_reply(peer, False, 0)
            return
        self.leader, self._leader_contact_time = peer, self._now
        self._campaign = None
        self._round_number = request.round_number
        self._postpone_election()
        if self._has_abandoned_history(request):
            logger.warning("Discarding a log that missed the restore of the leader of term %d", log.term)
            self.is_voting, self._verified_index = False, 0
            log.discard_history()
            self._application.restore_state(log.snapshot.state)
        if request.snapshot is not None and request.snapshot.index > self.log.commit_index:
            log.install_snapshot(request.snapshot)
            self._application.restore_state(request.snapshot.state)
        previous_index = request.previous_index
        if previous_index > self.log.commit_index and log.get_term(previous_index) != request.previous_term:
            self._send_append_reply(
                peer, False, log.last_index if previous_index > log.last_index else self.log.commit_index
            )
            return
        for offset, entry in enumerate(request.entries):
            index = previous_index + 1 + offset
            if index > self.log.commit_index and log.get_term(index) != entry.term:
                log.write_entries(index, request.entries[offset:])
                break
        self._verified_index = max(self._verified_index, previous_index + len(request.entries))
        if request.admitted_incarnation == self._incarnation and not self.is_voting:
            self._start_voting()
        self._apply_entries(min(request.commit_index, self._verified_index))
        # New entries are acknowledged once durable. A heartbeat is answered at once, however slow the disk.
        if not request.entries or self._verified_index <= log.durable_index:
            self._acknowledge_entries(peer)

    def _has_abandoned_history(self, request: AppendRequest) -> bool:
        """Return whether the leader's terms up to commit_index contradict the term committed here."""
        commit_term = self.log.get_term(self.log.commit_index) or 0
        terms = [request.previous_term, *(entry.term for entry in request.entries)]
        committed_count = max(0, self.log.commit_index + 1 - request.previous_index)
        if 0 < committed_count <= len(terms):
            return terms[committed_count - 1] != commit_term
        return any(term > commit_term for term in terms[:committed_count])

    def _acknowledge_entries(self, leader: str) -> None:
        self._send_append_reply(leader, True, min(self._verified_index, self.log.durable_index))

    def _send_append_reply(self, peer: str, is_accepted: bool, index: int) -> None:
        self._network.send(
            peer,
            AppendReply(
                self.log.term, self._round_number, self._incarnation, self.is_voting, is_accepted, index
            ),
        )

    def _handle_durable_progress(self) -> None:
        if self.is_leader:
            self._advance_commit_index()
        elif self.leader is not None:
            self._acknowledge_entries(self.leader)

    def _apply_entries(self, commit_index: int) -> None:
        while self.log.commit_index < commit_index:
            self.log.commit_index += 1
            if command := self.log.get_entry(self.log.commit_index).command:
                self._application.apply_command(command)
            if self._replicator is not None and self.log.commit_index == self._replicator.first_index:
                self._start_voting()
                self._application.start_leadership()
        if self.log.needs_compaction and self.log.commit_index > self.log.snapshot.index:
            self.log.install_snapshot(self._make_snapshot())

    def _make_snapshot(self) -> LogSnapshot:
        return self.log.make_snapshot(self.log.commit_index, self._application.encode_state())

    # Leader

    def _get_replicator(self) -> LogReplicator:
        if self._replicator is None:
            raise RuntimeError(f"replica {self.address} is not the leader of term {self.log.term}")
        return self._replicator

    def _append_entry(self, entry: LogEntry) -> None:
        self._get_replicator().append_entry(entry, self._now)

    def _advance_commit_index(self) -> None:
        commit_index = self._get_replicator().find_commit_index(self.is_voting)
        if commit_index <= self.log.commit_index:
            return
        self._apply_entries(commit_index)
        configuration = self.log.configuration
        if self.log.configuration_index > self.log.commit_index:
            return
        if len(configuration) > 1:
            self._append_entry(LogEntry(self.log.term, b"", configuration[1:]))
        elif self.address not in configuration[0]:
            self._step_down()
