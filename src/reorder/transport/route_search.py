"""A race between connections to one peer: direct ones, and after a delay, ones through relays."""

import asyncio
import errno
import socket
from collections.abc import Callable, Coroutine, Iterator
from itertools import islice
from math import inf
from typing import Any, NamedTuple

STEPS_PER_STALL = 6
RELAYS_PER_STEP = 2
MAX_RELAY_ATTEMPTS = 8


class Route(NamedTuple):
    socket: socket.socket
    relay: str | None
    """The address of the first hop, or None if the connection is direct."""


OpenAttempt = Callable[[str | None, bool], Coroutine[Any, Any, socket.socket]]
"""Takes the relay or None, and whether to give up if the first hop does not answer in time."""


def is_silence(error: BaseException) -> bool:
    """Return whether a dial that ended with error may succeed if it is repeated."""
    return isinstance(error, TimeoutError) or getattr(error, "errno", 0) == errno.EHOSTUNREACH


class RouteSearch:
    """A direct connection wins even if it completes one step after a relayed one.

    Both need the peer's process to answer, so a peer that is merely busy is never reached through a relay.
    """

    def __init__(self, open_attempt: OpenAttempt, stall_seconds: float) -> None:
        self._open_attempt = open_attempt
        self._stall_seconds = stall_seconds
        self._step_seconds = stall_seconds / STEPS_PER_STALL
        self._loop = asyncio.get_running_loop()
        self._attempts: dict[asyncio.Task[socket.socket], str | None] = {}
        self._route: Route | None = None
        self._route_time = inf
        self._direct_error: BaseException | None = None
        self._is_refusal_confirmed = False

    async def find_route(
        self, known_relay: str | None, relays: Iterator[str | None], relay_delay: float, trusts_refusal: bool
    ) -> Route:
        """Raise OSError if no route can appear. The caller limits the time.

        relays yields None while it has no address to offer, and ends if it never will. It is
        first consulted after relay_delay.
        """
        step_time = redial_time = self._loop.time() + relay_delay
        self._start_attempt(known_relay, has_timeout=False)
        try:
            while True:
                wake_time = step_time if self._route is None else self._route_time + self._step_seconds
                await self._collect_results(wake_time)
                now = self._loop.time()
                if (route := self._route) is not None:
                    if route.relay in (None, known_relay) or now >= self._route_time + self._step_seconds:
                        self._route = None
                        return route
                    continue
                error = self._direct_error
                if isinstance(error, ConnectionRefusedError) and (
                    trusts_refusal or (self._is_refusal_confirmed and not self._attempts)
                ):
                    raise error
                if now >= step_time or (not self._attempts and relay_delay):
                    redial_time = now if relay_delay else redial_time
                    step_time, relay_delay = now + self._step_seconds, 0.0
                    has_relays = self._start_relay_attempts(relays)
                    if not (has_relays or self._attempts or error is None or is_silence(error)):
                        raise error
                    if now >= redial_time or (error is None and None not in self._attempts.values()):
                        # A new connection is not subject to the exponential backoff of the earlier ones.
                        redial_time = now + self._stall_seconds
                        self._start_attempt(None, has_timeout=True)
        finally:
            self._cancel_attempts()

    def _start_relay_attempts(self, relays: Iterator[str | None]) -> bool:
        """Return whether relays has offered anything."""
        offers = list(islice(relays, max(0, min(RELAYS_PER_STEP, MAX_RELAY_ATTEMPTS - len(self._attempts)))))
        for relay in offers:
            if relay is not None and relay not in self._attempts.values():
                self._start_attempt(relay, has_timeout=True)
        return bool(offers)

    def _start_attempt(self, relay: str | None, has_timeout: bool) -> None:
        self._attempts[self._loop.create_task(self._open_attempt(relay, has_timeout))] = relay

    async def _collect_results(self, deadline: float) -> None:
        timeout = max(0.001, deadline - self._loop.time())
        if not self._attempts:
            await asyncio.sleep(timeout)
            return
        done, _ = await asyncio.wait(self._attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            relay = self._attempts.pop(task)
            try:
                self._offer_route(Route(task.result(), relay))
            except OSError as error:
                if relay is None:
                    self._direct_error = error
                else:
                    self._is_refusal_confirmed |= isinstance(error, ConnectionRefusedError)

    def _offer_route(self, route: Route) -> None:
        if self._route is None:
            self._route, self._route_time = route, self._loop.time()
            return
        if route.relay is None:
            route, self._route = self._route, route
        route.socket.close()

    def _cancel_attempts(self) -> None:
        if self._route is not None:
            self._route.socket.close()
        for task in self._attempts:
            task.cancel()
            task.add_done_callback(_discard_result)


def _discard_result(task: asyncio.Task[socket.socket]) -> None:
    if not task.cancelled() and task.exception() is None:
        task.result().close()
