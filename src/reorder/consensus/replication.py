"""The leader's side of the log: sends entries to the other replicas and finds what a quorum has stored."""

from collections.abc import Callable, Collection

from reorder.consensus.log import Configuration, Log, LogEntry, LogSnapshot
from reorder.consensus.messages import AppendReply, AppendRequest, HistoryMismatch
from reorder.protocol.coordination import ReplicaStatus
from reorder.protocol.network import Network

APPEND_INTERVAL = 0.1
QUORUM_TIMEOUT = 3.0
"""A leader steps down after this long without answers from a quorum."""


def has_quorum(configuration: Configuration, supporters: Collection[str], voters: Collection[str]) -> bool:
    """Return whether supporters include, of each set, a majority of voters or every replica."""
    return bool(configuration) and all(
        2 * sum(address in supporters and address in voters for address in replicas) > len(replicas)
        or all(address in supporters for address in replicas)
        for replicas in configuration
    )


class _Follower:
    def __init__(self, next_index: int, now: float) -> None:
        self.next_index = next_index
        self.match_index = 0
        self.round_number = 0
        self.incarnation = 0
        self.is_voting = False
        self.admission_index = 0
        """An entry that was created after this incarnation started, if it does not vote yet."""
        self.is_reachable = True
        self.mismatch: str | None = None
        """Why it has refused this leader's history."""
        self.reply_time = now
        self.append_deadline = now


class LogReplicator:
    """Exists for one term of leadership."""

    def __init__(
        self,
        address: str,
        incarnation: int,
        log: Log,
        network: Network,
        make_snapshot: Callable[[], LogSnapshot],
        now: float,
    ) -> None:
        self._address = address
        self._incarnation = incarnation
        self._log = log
        self._network = network
        self._make_snapshot = make_snapshot
        self._followers: dict[str, _Follower] = {}
        self.first_index = log.last_index + 1
        """Of this term's entries. Older ones commit only together with it."""
        self._update_followers(now)

    def get_statuses(self) -> list[ReplicaStatus]:
        return [
            ReplicaStatus(address, follower.is_reachable, follower.is_voting, follower.match_index)
            if (follower := self._followers.get(address))
            else ReplicaStatus(address, True, True, self._log.durable_index)
            for address in self._log.get_addresses()
        ]

    def get_mismatches(self) -> dict[str, str]:
        """Return the reason by the address of each follower that has another history."""
        return {address: item.mismatch for address, item in self._followers.items() if item.mismatch}

    def append_entry(self, now: float, command: bytes = b"", configuration: Configuration = ()) -> None:
        entry = LogEntry(self._log.term, command, configuration, self._incarnation)
        self._log.write_entries(self._log.last_index + 1, [entry])
        if entry.configuration:
            self._update_followers(now)
        for address, follower in self._followers.items():
            if follower.is_reachable:
                self._send_append_request(address, follower, now)

    def send_heartbeats(self, now: float) -> None:
        for address, follower in self._followers.items():
            if now - follower.reply_time >= QUORUM_TIMEOUT:
                follower.is_reachable = False
            if now >= follower.append_deadline:
                self._send_append_request(address, follower, now)

    def has_responsive_quorum(self, now: float) -> bool:
        followers = self._followers
        responders = [peer for peer in followers if now - followers[peer].reply_time < QUORUM_TIMEOUT]
        # A follower that has not answered yet counts as voting until QUORUM_TIMEOUT.
        voters = [peer for peer in responders if followers[peer].is_voting or not followers[peer].incarnation]
        return self._has_quorum([self._address, *responders], [self._address, *voters])

    def handle_link_failure(self, peer: str) -> None:
        if follower := self._followers.get(peer):
            follower.is_reachable = False

    def handle_mismatch(self, peer: str, message: HistoryMismatch, now: float) -> None:
        if peer in self._followers and message.request_term == self._log.term:
            follower = self._followers[peer] = _Follower(self._log.last_index + 1, now)
            follower.mismatch, follower.is_reachable = message.reason, False
            follower.append_deadline = now + APPEND_INTERVAL

    def handle_reply(self, peer: str, reply: AppendReply, now: float) -> None:
        log, follower = self._log, self._followers.get(peer)
        if follower is None or reply.term != log.term:
            return
        if reply.incarnation != follower.incarnation:
            follower.incarnation = reply.incarnation
            follower.match_index = follower.admission_index = 0
        follower.is_voting = reply.is_voting
        follower.is_reachable, follower.mismatch = True, None
        follower.reply_time = now
        if reply.is_accepted:
            follower.match_index = max(follower.match_index, reply.index)
        elif reply.round_number == follower.round_number:
            follower.round_number += 1
            follower.next_index = min(reply.index, log.last_index) + 1
        if not reply.is_voting and not follower.admission_index:
            follower.admission_index = log.last_index + 1
            self.append_entry(now)
        elif follower.next_index <= log.last_index:
            self._send_append_request(peer, follower, now)

    def find_commit_index(self, is_leader_voting: bool) -> int:
        """Return the highest index of this term that a quorum has on disk, or 0."""
        indices = {address: follower.match_index for address, follower in self._followers.items()}
        indices[self._address] = self._log.durable_index
        voters = [address for address, follower in self._followers.items() if follower.is_voting]
        if is_leader_voting:
            voters.append(self._address)
        for index in sorted(indices.values(), reverse=True):
            holders = [address for address in indices if indices[address] >= index]
            if index >= self.first_index and self._has_quorum(holders, voters):
                return index
        return 0

    def _has_quorum(self, supporters: list[str], voters: list[str]) -> bool:
        """A replica of another history has promised nothing in this one, so a majority need not await it."""
        configuration, mismatches = self._log.configuration, self.get_mismatches()
        supporters = [address for address in supporters if address not in mismatches]
        has_majority = has_quorum(configuration, supporters, supporters)
        voters = [address for address in voters if address not in mismatches]
        return has_majority and has_quorum(configuration, [*supporters, *mismatches], voters)

    def _update_followers(self, now: float) -> None:
        self._followers = {
            address: self._followers.get(address) or _Follower(self._log.last_index + 1, now)
            for address in self._log.get_addresses()
            if address != self._address
        }

    def _send_append_request(self, address: str, follower: _Follower, now: float) -> None:
        """Send what follower lacks, or only a heartbeat while it does not answer."""
        log = self._log
        snapshot, entries = None, []
        previous_index = follower.next_index - 1
        if previous_index < log.snapshot.index:
            snapshot = self._make_snapshot() if follower.is_reachable else None
            previous_index = log.commit_index
        if follower.is_reachable:
            entries = log.get_entries(previous_index + 1)
            follower.next_index = log.last_index + 1
        # Entries do not postpone the heartbeat, because they are answered only after a sync.
        if not entries:
            follower.append_deadline = now + APPEND_INTERVAL
        is_admitted = 0 < follower.admission_index <= min(log.commit_index, follower.match_index)
        request = AppendRequest(
            log.term,
            follower.round_number,
            previous_index,
            log.get_term(previous_index) or 0,
            entries,
            snapshot,
            log.commit_index,
            follower.incarnation if is_admitted else 0,
            log.get_author(previous_index),
            log.history_id,
        )
        self._network.send(address, request)
