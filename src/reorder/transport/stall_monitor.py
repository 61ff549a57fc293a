"""Polls the links that are being dialled or have unacknowledged bytes, and reports those that stall."""

import asyncio
from collections.abc import Callable, Iterable

from reorder.transport.address import is_listener
from reorder.transport.link import PeerLink
from reorder.transport.routing import Router
from reorder.transport.stalls import POLL_SECONDS


class StallMonitor:
    """on_stall is repeated at each poll for as long as a link needs another connection."""

    def __init__(self, router: Router, on_stall: Callable[[PeerLink], None]) -> None:
        self._router = router
        self._on_stall = on_stall
        self._links: set[PeerLink] = set()
        self._is_poll_scheduled = False

    def watch_links(self, links: Iterable[PeerLink]) -> None:
        if self._router.has_relays:
            self._links.update(links)
            self._schedule_poll()

    def is_stalled(self, link: PeerLink) -> bool:
        now, router = asyncio.get_running_loop().time(), self._router
        if (sender := link.get_greeted_sender()) is None:
            return link.reroute_task is not None or now - link.dial_time >= router.stall_seconds
        # Only the dialer knows the relay of a relayed connection.
        knows_route = sender.is_dialer or not sender.is_relayed
        is_route_outdated = knows_route and sender.relay != router.get_next_hop(link.peer)
        return (
            sender.is_stalled(now, router.stall_seconds, expects_heartbeats=is_listener(link.peer))
            or is_route_outdated
        )

    def _schedule_poll(self) -> None:
        if self._links and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            asyncio.get_running_loop().call_later(POLL_SECONDS, self._poll_links)

    def _poll_links(self) -> None:
        self._is_poll_scheduled = False
        for link in list(self._links):
            if not link.is_open:
                self._links.remove(link)
                continue
            is_relayed = link.write_heartbeats()
            if self.is_stalled(link):
                self._on_stall(link)
            elif (sender := link.get_greeted_sender()) is not None:
                link.cancel_reroute()
                # Peers cannot dial a process that does not listen, so its keepalives must find every stall.
                if sender.is_idle and not is_relayed and self._router.address is not None:
                    self._links.remove(link)
        self._schedule_poll()
