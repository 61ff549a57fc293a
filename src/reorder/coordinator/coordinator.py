"""The state machine of one coordinator process: a replica of the record, and the leader while it leads."""

from collections.abc import Callable
from math import inf
from random import Random

from msgspec import msgpack

from reorder.consensus.log import Disk, Migration
from reorder.consensus.messages import ConsensusMessage
from reorder.consensus.replica import ELECTION_TIMEOUT, Replica
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.leader import Leader
from reorder.coordinator.record import Record, RecordCommand
from reorder.protocol.cluster import Shutdown
from reorder.protocol.coordination import (
    AdminRequest,
    CatalogRequest,
    ClientRequest,
    DrainRequest,
    FindLeader,
    NotLeader,
    ReplaceRequest,
    RequestDone,
    ShutdownRequest,
    StatusRequest,
)
from reorder.protocol.network import Network

TICK_INTERVAL = 0.02
"""How often the shell should call handle_tick. It bounds the delay of an eviction, but not of a commit."""

MAX_CLOCK_STEP = 0.2
"""A longer gap between events is a pause of this process, and counts as only this long for every timeout."""

MEMBERS_PER_ELECTION_TIMEOUT = 500
"""The leader's work for an epoch grows with the members, and delays its heartbeats."""

SHUTDOWN_DELAY = 0.25
SEARCH_HISTORY_SECONDS = 2.0
"""A new leader contacts the clients that asked it for the leader within this time."""

CoordinatorMessage = ConsensusMessage | ClientRequest | AdminRequest | Shutdown
"""What the endpoint of a coordinator decodes."""

_command_decoder = msgpack.Decoder(RecordCommand)


def _decode_state(state: bytes) -> Record:
    return msgpack.decode(state, type=Record) if state else Record()


class Coordinator:
    def __init__(
        self,
        address: str,
        settings: ClusterSettings,
        network: Network,
        disk: Disk,
        random: Random,
        get_cpu_time: Callable[[], float],
        bootstrap_addresses: tuple[str, ...] = (),
        migrate: Migration | None = None,
    ) -> None:
        self._settings = settings
        self._network = network
        self._disk = disk
        self._get_cpu_time = get_cpu_time
        self._last_event_time = inf
        self._running_time = 0.0
        self._stop_time = inf
        self._shutdown_notice = Shutdown()
        self._searching_clients: dict[str, float] = {}
        self._peers_key: tuple[int, tuple[str, ...]] | None = None
        self.record = Record()
        self.leader: Leader | None = None
        self.replica = Replica(address, self, network, disk, random, migrate)
        if bootstrap_addresses:
            self.replica.bootstrap(bootstrap_addresses)

    @property
    def is_stopped(self) -> bool:
        return self._running_time >= self._stop_time or self.replica.dismissal is not None

    @property
    def is_shutdown_requested(self) -> bool:
        return self._stop_time != inf

    def handle_tick(self, now: float) -> None:
        now = self._advance_clock(now)
        if self._stop_time == inf:
            member_count = max(len(self.record.members), self._settings.expected_node_count)
            self.replica.election_timeout = ELECTION_TIMEOUT * (
                1 + member_count / MEMBERS_PER_ELECTION_TIMEOUT
            )
            self._update_peers()
            self.replica.handle_tick(now)
            if self.leader is not None:
                self.leader.handle_tick(now)

    def handle_link_failure(self, peer: str, now: float) -> None:
        now = self._advance_clock(now)
        self._searching_clients.pop(peer, None)
        if self._stop_time == inf:
            self.replica.handle_link_failure(peer, now)
            if self.leader is not None:
                self.leader.handle_link_failure(peer, now)

    def handle_receive_progress(self, peer: str, now: float) -> None:
        if self.leader is not None:
            self.leader.handle_receive_progress(peer, self._advance_clock(now))

    def handle_message(self, peer: str, message: CoordinatorMessage, now: float) -> None:
        now = self._advance_clock(now)
        if isinstance(message, ShutdownRequest | Shutdown):
            self._start_shutdown()
            if isinstance(message, ShutdownRequest):
                self._network.send(peer, RequestDone())
        elif self._stop_time != inf:
            if isinstance(message, ClientRequest):
                self._network.send(peer, self._shutdown_notice)
        elif isinstance(message, ConsensusMessage):
            self.replica.handle_message(peer, message, now)
        elif self.leader is None:
            if isinstance(message, FindLeader):
                self._searching_clients[peer] = now
            error = self._disk.error
            if error is None and self.replica.mismatch is not None:
                error = f"refuses a replica, because {self.replica.mismatch}"
            self._network.send(peer, NotLeader(self.replica.log.get_addresses(), error))
        elif isinstance(message, StatusRequest):
            self._network.send(peer, self.leader.get_status(now, self._get_cpu_time()))
        elif isinstance(message, CatalogRequest):
            self._network.send(peer, self.leader.select_catalog(message))
        elif isinstance(message, DrainRequest):
            self._network.send(peer, self.leader.request_drain(message, now))
        elif isinstance(message, ReplaceRequest):
            self._network.send(peer, self._replace_replica(self.leader, message))
        else:
            self.leader.handle_request(peer, message, now)

    # consensus.Application

    def apply_command(self, command: bytes) -> None:
        decoded_command = _command_decoder.decode(command)
        is_applied = self.record.apply_command(decoded_command)
        if self.leader is not None:
            self.leader.handle_command(decoded_command, is_applied)

    def encode_state(self) -> bytes:
        return msgpack.encode(self.record)

    def restore_state(self, state: bytes) -> None:
        self.record = _decode_state(state)

    def is_continued_by(self, state: bytes) -> bool:
        return _decode_state(state).contains_position(self.record.get_position())

    def start_leadership(self) -> None:
        settings = self.record.resolve_settings(self._settings)
        self.leader = Leader(self.record, settings, self.replica, self._network, self._running_time)
        for peer, search_time in self._searching_clients.items():
            if self._running_time - search_time < SEARCH_HISTORY_SECONDS:
                self.leader.handle_request(peer, FindLeader(), self._running_time)

    def stop_leadership(self) -> None:
        self.leader = None

    def _update_peers(self) -> None:
        key = (self.record.epoch, self.replica.log.get_addresses())
        if key != self._peers_key:
            self._peers_key = key
            self._network.set_peers([member.address for member in self.record.members.values()], key[1])

    def _advance_clock(self, now: float) -> float:
        if self.leader is not None and now - self._last_event_time > self.replica.election_timeout:
            self.leader.suspend_leases()
        self._running_time += min(max(0.0, now - self._last_event_time), MAX_CLOCK_STEP)
        self._last_event_time = now
        return self._running_time

    def _replace_replica(self, leader: Leader, request: ReplaceRequest) -> RequestDone | NotLeader:
        """Return NotLeader, which makes the sender ask again, until the replacement has committed."""
        old_address, new_address = request.old_address, request.new_address
        if (addresses := self.replica.get_stable_addresses()) is not None:
            if new_address in addresses and (old_address == new_address or old_address not in addresses):
                return RequestDone()
            if old_address not in addresses or new_address in addresses:
                return RequestDone(
                    f"coordinators={list(addresses)} must include old_address={old_address} "
                    f"and not new_address={new_address}"
                )
            # The new replica votes only after a commit, which therefore needs all that remain.
            for status in self.replica.get_statuses():
                if status.address != old_address and not status.is_reachable:
                    return RequestDone(
                        f"replacing old_address={old_address} would end the quorum, because the coordinator "
                        f"at {status.address} is unreachable; restart or replace that one first"
                    )
            self.replica.propose_addresses(
                tuple(new_address if address == old_address else address for address in addresses)
            )
            leader.announce_coordinators()
        return NotLeader(self.replica.log.get_addresses())

    def _start_shutdown(self) -> None:
        if self._stop_time != inf:
            return
        self._stop_time = self._running_time + SHUTDOWN_DELAY
        self._shutdown_notice = Shutdown(has_no_receivers=self.record.needs_temporary_copies())
        peers = [address for address in self.replica.log.get_addresses() if address != self.replica.address]
        peers += [
            address for address in self.replica.log.get_leaving_addresses() if address != self.replica.address
        ]
        # Followers tell their clients too, because the leader may be paused.
        peers += [member.address for member in self.record.members.values()]
        peers += self._searching_clients if self.leader is None else self.leader.get_clients()
        for peer in dict.fromkeys(peers):
            self._network.send(peer, self._shutdown_notice)
