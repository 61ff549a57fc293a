"""One replica of a Raft log with pre-vote, snapshots and joint consensus, extended to disks that lose state.

A replica cannot tell from its log whether the log is an old copy, so every start is non-voting. A quorum, for
an election or a commit, is a majority of voting replicas, or else every replica. A replica becomes voting

1. once it stores a committed entry that was created after its start. Every other replica has acknowledged
   that entry, or a voting majority has, so no earlier promise of this replica can still matter; or
2. if that has not happened after RECOVERY_TIMEOUT, and the disk proves that the log is current.

Every committed entry is on two of three disks, so this is safe while at most one replica has lost state and
not yet caught up. With two empty disks there is no quorum. Two old disks cannot be told from current ones.

A log belongs to another history if it has another history id, or if it contradicts a committed entry, as
after a manual copy that has run. Such a log is never overwritten. Its replica counts as an empty disk, and is
dismissed once the others have a leader.
"""

import logging
from collections.abc import Callable
from functools import partial
from math import inf
from random import Random
from typing import Protocol

from reorder.consensus.log import Disk, Log, LogSnapshot, Migration
from reorder.consensus.messages import (
    AppendReply,
    AppendRequest,
    ConsensusMessage,
    Dismissal,
    HistoryMismatch,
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
REPLACEMENT_TIMEOUT = 60.0
"""A replica that starts at a removed address waits this long for a replacement to add it again."""


class Application(Protocol):
    """The deterministic state that the log replicates."""

    def apply_command(self, command: bytes) -> None: ...

    def encode_state(self) -> bytes: ...

    def restore_state(self, state: bytes) -> None: ...

    def is_continued_by(self, state: bytes) -> bool:
        """Return whether further commands can lead from the present state to state."""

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
        self.mismatch: str | None = None
        """Why this replica has last refused a peer of another history."""
        self.dismissal: Dismissal | None = None
        """Once it is set, the process should exit."""
        self._refused_leader: tuple[str, int] | None = None
        """The address and the term."""
        self._is_refused = False
        """A majority has refused the history of this replica."""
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
        for index in range(self.log.snapshot.index + 1, self.log.commit_index + 1):
            if command := self.log.get_entry(index).command:
                application.apply_command(command)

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
        self._get_replicator().append_entry(self._now, command)

    def propose_addresses(self, addresses: tuple[str, ...]) -> None:
        if self.get_stable_addresses() is None:
            raise RuntimeError(f"configuration={self.log.configuration} is still changing")
        self._get_replicator().append_entry(self._now, configuration=(*self.log.configuration, addresses))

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
        elif now >= self._election_deadline and not self._is_refused:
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
        if isinstance(message, Dismissal):
            self._handle_dismissal(message)
        elif isinstance(message, HistoryMismatch):
            self._handle_mismatch(peer, message)
        elif isinstance(message, VoteRequest | AppendRequest) and (
            reason := self._find_mismatch(peer, message)
        ):
            self._refuse_request(peer, message, reason)
        else:
            self._handle_accepted_message(peer, message)

    def _handle_accepted_message(
        self, peer: str, message: VoteRequest | VoteReply | AppendRequest | AppendReply
    ) -> None:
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
                self._replicator.handle_reply(peer, message, self._now)
                self._advance_commit_index()

    # Other histories, and removal

    def _find_mismatch(self, peer: str, request: VoteRequest | AppendRequest) -> str | None:
        """Return why the log of peer is of another history, if request proves that."""
        log = self.log
        # A bootstrap creates index 1, which is part of every history.
        if log.last_index <= 1 or (isinstance(request, VoteRequest) and request.last_position[1] <= 1):
            return None
        if request.history_id != log.history_id:
            return (
                f"{self.address} has history_id={log.history_id}, but {peer} has "
                f"history_id={request.history_id}"
            )
        # A commit changes a majority of the logs. So if a majority refuses here, the id has been reused.
        if (
            isinstance(request, VoteRequest)
            and request.has_commit_in_history
            and log.is_unchanged_since_restore
        ):
            return (
                f"{self.address} has just been restored, but {peer} has already run with "
                f"history_id={log.history_id}; restore every host, with a new history id"
            )
        if self._is_refused or (
            isinstance(request, AppendRequest)
            and request.term >= log.term
            and (self._refused_leader == (peer, request.term) or self._has_diverged(request))
        ):
            return (
                f"the logs of {self.address} and {peer} have diverged, as after a manual copy of a directory "
                "instead of `reorder restore`"
            )
        return None

    def _has_diverged(self, request: AppendRequest) -> bool:
        """In one history, a term has one leader, and that leader has every entry committed before."""
        log, snapshot = self.log, request.snapshot
        if (
            snapshot
            and snapshot.index > log.commit_index
            and not self._application.is_continued_by(snapshot.state)
        ):
            return True
        origins = [(request.previous_term, request.previous_author)]
        origins += [(entry.term, entry.author) for entry in request.entries]
        for index, (term, author) in zip(
            range(request.previous_index, log.last_index + 1), origins, strict=False
        ):
            own_index = max(index, log.snapshot.index)
            own_term = log.get_term(own_index) or 0
            if term == own_term:
                if author != log.get_author(own_index):
                    return True
            elif index <= log.commit_index and (index == own_index or term > own_term):
                return True
        return False

    def _refuse_request(self, peer: str, request: VoteRequest | AppendRequest, reason: str) -> None:
        if reason != self.mismatch and isinstance(request, AppendRequest):
            logger.warning("Refusing the leader: %s", reason)
        self.mismatch = reason
        if isinstance(request, AppendRequest):
            self._refused_leader = (peer, request.term)
            self._network.send(peer, HistoryMismatch(request.term, reason))
        else:
            self._network.send(peer, VoteReply(0, request, is_granted=True, is_voting=False, is_empty=True))

    def _handle_mismatch(self, peer: str, message: HistoryMismatch) -> None:
        if (replicator := self._replicator) is None:
            return
        replicator.handle_mismatch(peer, message, self._now)
        mismatches = replicator.get_mismatches()
        if has_quorum(self.log.configuration, mismatches, mismatches):
            self._is_refused = True
            self._step_down()
        elif self.log.commit_index < replicator.first_index:
            self._advance_commit_index()
        elif peer in mismatches:
            self._send_dismissal(peer, message.reason)

    def _send_dismissal(self, address: str, mismatch: str | None = None) -> None:
        self._network.send(address, Dismissal(self.log.term, self.log.configuration_index, mismatch))

    def _handle_dismissal(self, message: Dismissal) -> None:
        if message.mismatch is not None:
            is_valid = self.mismatch is not None and self.leader is None
        else:
            # A new replica can have had a leader whose replacement did not commit. It does not vote then.
            was_member = self.is_voting and self._leader_contact_time > -inf
            is_valid = (
                message.term >= self.log.term
                and message.configuration_index >= self.log.configuration_index
                and (was_member or self._now >= REPLACEMENT_TIMEOUT)
            )
        if is_valid:
            self.dismissal = message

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
        log = self.log
        request = VoteRequest(
            log.term + 1,
            is_pre_vote,
            self._incarnation,
            log.get_last_position(),
            log.history_id,
            log.has_commit_in_history,
        )
        self._campaign, self._votes = request, {}
        if is_pre_vote:
            self._election_deadline = self._now + PRE_VOTE_INTERVAL * self._random.uniform(1, 2)
        else:
            self._postpone_election()
            self._set_term(request.term, self._incarnation)
        # A replica that is being removed may have the only log that can win, until the removal has committed.
        if self.address in log.get_addresses() or log.configuration_index > log.commit_index:
            for address in log.get_addresses():
                if address != self.address:
                    self._network.send(address, request)
            self._send_vote(request, True, partial(self._handle_vote_reply, self.address))

    def _handle_vote_request(self, peer: str, request: VoteRequest) -> None:
        # A removed replica that has missed its dismissal campaigns.
        if self.is_leader and (addresses := self.get_stable_addresses()) and peer not in addresses:
            self._send_dismissal(peer)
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
            self.leader, self._leader_contact_time = self.address, self._now
            self._campaign = None
            self._replicator = LogReplicator(
                self.address, self._incarnation, self.log, self._network, self._make_snapshot, self._now
            )
            self._replicator.append_entry(self._now)

    # Follower

    def _handle_append_request(self, peer: str, request: AppendRequest) -> None:
        log = self.log
        if request.term < log.term:
            self._send_append_reply(peer, False, 0)
            return
        self.leader, self._leader_contact_time = peer, self._now
        self.mismatch = None
        self._campaign = None
        self._round_number = request.round_number
        self._postpone_election()
        if log.history_id != request.history_id:
            log.set_history_id(request.history_id)
        if request.snapshot is not None and request.snapshot.index > self.log.commit_index:
            log.install_snapshot(request.snapshot)
            self._application.restore_state(request.snapshot.state)
        previous_index = request.previous_index
        if previous_index > self.log.commit_index and log.get_term(previous_index) != request.previous_term:
            self._send_append_reply(
                peer, False, log.last_index if previous_index > log.last_index else self.log.commit_index
            )
            return
        self._verified_index = max(self._verified_index, previous_index + len(request.entries))
        commit_index = min(request.commit_index, self._verified_index)
        for offset, entry in enumerate(request.entries):
            index = previous_index + 1 + offset
            if index > self.log.commit_index and log.get_term(index) != entry.term:
                log.write_entries(index, request.entries[offset:], commit_index)
                break
        if request.admitted_incarnation == self._incarnation and not self.is_voting:
            self._start_voting()
        self._apply_entries(commit_index)
        # New entries are acknowledged once durable. A heartbeat is answered at once, however slow the disk.
        if not request.entries or self._verified_index <= log.durable_index:
            self._acknowledge_entries(peer)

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

    def _advance_commit_index(self) -> None:
        commit_index = self._get_replicator().find_commit_index(self.is_voting)
        if commit_index <= self.log.commit_index:
            return
        leaving_addresses = self.log.get_leaving_addresses()
        self._apply_entries(commit_index)
        configuration = self.log.configuration
        if self.log.configuration_index > self.log.commit_index:
            return
        if len(configuration) > 1:
            self._get_replicator().append_entry(self._now, configuration=configuration[1:])
            return
        for address in leaving_addresses:
            if address != self.address:
                self._send_dismissal(address)
        if self.address not in configuration[0]:
            self.dismissal = Dismissal(self.log.term, self.log.configuration_index, None)
            self._step_down()
