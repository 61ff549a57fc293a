"""Options of a client session."""

import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

from reorder.transport.address import parse_address

Mode = Literal["precise", "deferred"]


@dataclass(frozen=True)
class Settings:
    mode: Mode = "precise"
    commit_interval: float = 0.5
    """Seconds after which retired launches commit even if nothing waits for them. 0 commits each launch."""
    max_window_launches: int = 4096
    max_window_tasks: int = 1 << 20
    max_window_bytes: int | None = None
    """Output bytes of unretired launches, over all nodes. None means a quarter of the nodes' arenas."""
    max_gather_bytes: int = 2 << 30
    recovery_timeout: float = 30.0
    """Seconds to wait for a coordinator majority or for enough nodes before raising ClusterError."""
    data_loss_timeout: float = 5.0
    """Seconds to wait for a holder of a missing block to return before raising DataLostError."""
    runahead: bool = True
    progress_bar: bool = True
    """Show progress during a long wait, in a notebook or on a terminal."""
    short_tracebacks: bool = True
    """Display an uncaught error without the frames of the runtime."""
    dashboard_address: str | None = None
    """The host:port on which the dashboard listens. None means a free port on the loopback interface."""
    fan_out: int = 32
    """Children per process in the retire tree."""
    min_block_elements: int = 1 << 17
    """A built-in operation is not split into smaller blocks, because issuing one would cost more."""
    max_block_elements: int = 1 << 23
    scratch: str | os.PathLike[str] | Literal[False] | None = None
    """A shared directory or a URL, for data that does not fit. None means the cluster's, and False none."""
    scratch_options: Mapping[str, Any] | None = field(default=None, repr=False)
    """The storage_options of a URL. They may hold credentials."""

    def __post_init__(self) -> None:
        if self.mode not in ("precise", "deferred"):
            raise ValueError(f"mode={self.mode!r} must be 'precise' or 'deferred'")
        if self.dashboard_address is not None:
            parse_address(str(self.dashboard_address))
        if not (self.scratch is None or self.scratch is False or isinstance(self.scratch, str | os.PathLike)):
            raise TypeError(
                f"scratch must be a path, a URL, None or False, not {type(self.scratch).__name__}"
            )
        minimums = {"commit_interval": 0, "recovery_timeout": 0, "data_loss_timeout": 0, "fan_out": 2}
        for name, value in vars(self).items():
            minimum = minimums.get(name, 1)
            if (
                name not in ("mode", "runahead", "progress_bar", "short_tracebacks", "dashboard_address")
                and not name.startswith("scratch")
                and value is not None
                and not value >= minimum
            ):
                raise ValueError(f"{name}={value!r} must be at least {minimum}")
