"""How long a link between hosts may be silent before it fails.

A dead process refuses connections, and a dead host is evicted for its missing heartbeats. These timeouts
therefore matter only for a partition between two live processes, where they set the length of the stall.
"""

from msgspec import Struct


class LinkTimeouts(Struct, frozen=True):
    silence_seconds: int
    """For a first dial, and for a connection that acknowledges nothing."""
    resume_seconds: float
    """For the dial that replaces a broken connection."""
    accept_seconds: float
    """For the handshake of an accepted connection."""
    has_keepalive: bool
    """Whether an idle connection can time out too. Lost messages are noticed without it, by their sender."""


DEFAULT_TIMEOUTS = LinkTimeouts(
    silence_seconds=8, resume_seconds=1.5, accept_seconds=15.0, has_keepalive=True
)

MANY_LINKS_COUNT = 32
MANY_LINKS_TIMEOUTS = LinkTimeouts(
    silence_seconds=40, resume_seconds=20.0, accept_seconds=90.0, has_keepalive=False
)
"""For an endpoint that expects or has had MANY_LINKS_COUNT links.

In an exchange among hundreds of hosts, some healthy link is often silent for longer than the default, and
each failed link costs the whole cluster an epoch. Most links are idle afterwards: probing them would load the
network, and would evict nodes for broken links that nothing uses. See journal/decisions/first-shuffle.md.
"""
