"""Policy for links that fail although both of their ends send heartbeats."""

from collections import defaultdict
from collections.abc import Callable, Collection
from math import inf

HISTORY_SECONDS = 240.0
"""A link that fails again within this time, although it passed a check, costs one end the membership.

It must exceed the time that the transport takes to report a link, which is a minute in a large cluster.
"""

MIN_QUARANTINE = 2.0
MAX_QUARANTINE = 300.0
EVICTION_HISTORY_SECONDS = 900.0
"""The quarantine doubles with each eviction, unless the last one ended this long ago."""

EPOCH_BACKOFF_SECONDS = 10.0
MIN_EPOCH_INTERVAL = 0.05
MAX_EPOCH_INTERVAL = 2.0

PeerPair = tuple[str, str]
"""(sender, receiver) of a link, as peer names."""
EvictionCheck = Callable[[Collection[str]], bool]
"""Returns whether the nodes with these ids can all be evicted without making committed data unreachable."""


class SuspicionPolicy:
    def __init__(self, can_evict: EvictionCheck) -> None:
        self._can_evict = can_evict
        self._failure_times: dict[PeerPair, float] = {}
        self._epoch_times: list[float] = []
        self._quarantines: dict[str, tuple[float, float]] = {}
        """(end time, duration) by node id."""
        self.counterparts: dict[str, list[str]] = {}
        """By the id of an evicted node, the other ends of its failed links."""

    def get_earliest_epoch_time(self) -> float:
        """Return when a report may next start an epoch. The interval doubles while reports keep coming."""
        if not self._epoch_times:
            return -inf
        interval = MIN_EPOCH_INTERVAL * (1 << len(self._epoch_times) - 1)
        return self._epoch_times[-1] + min(interval, MAX_EPOCH_INTERVAL)

    def is_quarantined(self, node_id: str, now: float) -> bool:
        return node_id in self._quarantines and now < self._quarantines[node_id][0]

    def has_failed_recently(self, link: PeerPair, now: float) -> bool:
        return now - self._failure_times.get(link, -inf) < HISTORY_SECONDS

    def forget_peers(self, peers: Collection[str]) -> None:
        """The processes have exited or were silent, which explains the failures of their links."""
        self._failure_times = {
            link: time
            for link, time in self._failure_times.items()
            if link[0] not in peers and link[1] not in peers
        }

    def record_epoch(self, failed_links: list[PeerPair], now: float) -> None:
        """Record an epoch that only reports or failed checks have caused."""
        self._epoch_times = [time for time in self._epoch_times if now - time < EPOCH_BACKOFF_SECONDS] + [now]
        history = {link: time for link, time in self._failure_times.items() if now - time < HISTORY_SECONDS}
        self._failure_times = history | dict.fromkeys(failed_links, now)

    def choose_evictions(
        self, faulty_links: list[PeerPair], node_ids: dict[str, str], crashing_addresses: set[str], now: float
    ) -> list[str]:
        """Return the ids of the nodes to evict and quarantine: of each link, the end with more failed links.

        node_ids maps the address of each live member to its id. Any other end of a link is the driver.
        If only one end is in crashing_addresses, the other is not evicted.
        """
        counterparts: defaultdict[str, dict[str, None]] = defaultdict(dict)
        for sender, receiver in (*faulty_links, *self._failure_times):
            counterparts[sender][receiver] = counterparts[receiver][sender] = None
        # At most half of the nodes are in quarantine, whatever a faulty reporter claims.
        quarantined_count = sum(self.is_quarantined(node_id, now) for node_id in self._quarantines)
        half_count = (len(node_ids) + quarantined_count) // 2
        evicted: dict[str, str] = {}
        for sender, receiver in sorted(
            faulty_links, key=lambda link: -max(len(counterparts[peer]) for peer in link)
        ):
            if sender in evicted or receiver in evicted or quarantined_count + len(evicted) >= half_count:
                continue
            crashing_ends = [peer for peer in (receiver, sender) if peer in crashing_addresses]
            ends = [
                peer
                for peer in crashing_ends or (receiver, sender)
                if peer in node_ids and self._can_evict({*evicted.values(), node_ids[peer]})
            ]
            is_driver_faulty = any(
                peer not in node_ids and len(counterparts[peer]) > half_count for peer in (receiver, sender)
            )
            if ends and not is_driver_faulty:
                address = max(ends, key=lambda peer: len(counterparts[peer]))
                evicted[address] = node_ids[address]
        for address, node_id in evicted.items():
            end_time, duration = self._quarantines.get(node_id, (-inf, 0.0))
            is_repeated = now - end_time < EVICTION_HISTORY_SECONDS
            duration = min(2 * duration, MAX_QUARANTINE) if is_repeated else MIN_QUARANTINE
            self._quarantines[node_id] = (now + duration, duration)
            self.counterparts[node_id] = list(counterparts[address])
        return list(evicted.values())
