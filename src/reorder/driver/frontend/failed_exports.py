"""The partial results in scratch of failed launches of functions, from which a retry loads adopted tiles."""

import time
from collections.abc import Hashable, Sequence
from typing import NamedTuple

from reorder.driver.launch import Launch
from reorder.primitives.scratch_arrays import find_scratch_names
from reorder.primitives.stage import Stage

MIN_KEPT_SECONDS = 2.0
"""The objects of a launch that has failed sooner are deleted at once, because little would be repeated."""
RETENTION_SECONDS = 3600.0
MAX_KEPT_LAUNCHES = 3
"""Nodes keep the input keys of failed launches within the same two limits."""


class _FailedExport(NamedTuple):
    retry_key: Hashable
    names: set[str]
    expiry_time: float


def get_retry_key(launch: Launch) -> Hashable:
    """Return what launch, whose last stage is exported, shares with a retry. None if that adopts nothing."""
    stage = launch.stages[-1]
    if stage.kernel is None or not stage.per_tile or launch.properties.has_side_effects:
        return None
    return stage.kernel.get_digest(), stage.loop.tiles


class FailedExports:
    """Only get_names may be called without the session's lock."""

    def __init__(self) -> None:
        self._exports: list[_FailedExport] = []

    def get_names(self) -> set[str]:
        now = time.monotonic()
        return {name for export in self._exports if now < export.expiry_time for name in export.names}

    def add_launch(self, retry_key: Hashable, stages: Sequence[Stage], seconds: float) -> None:
        """Keep the results of stages, which have run for seconds before they failed."""
        if seconds >= MIN_KEPT_SECONDS:
            names = find_scratch_names(item.expression for stage in stages for item in stage.exports)
            export = _FailedExport(retry_key, names, time.monotonic() + RETENTION_SECONDS)
            self._exports = [*self._exports, export][-MAX_KEPT_LAUNCHES:]

    def discard_launches(self, kept_key: Hashable = None) -> bool:
        """Give up the arrays that no launch with kept_key can use. Return whether there were any."""
        count = len(self._exports)
        self._exports = [export for export in self._exports if export.retry_key == kept_key]
        return len(self._exports) < count
