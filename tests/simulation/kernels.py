"""The user functions of simulated programs, and their channel to the simulated executor."""

import signal
from dataclasses import dataclass, field
from math import inf

import numpy as np

from reorder.protocol.messages import TaskProperties
from reorder.user_code.deferral import DEFERRED_PACKAGES

__reorder_installed__ = True  # Pickle by reference, because the simulator shares TaskCapture.state.
DEFERRED_PACKAGES.add("tests")  # The launch of any other installed function waits in deferred mode.

INVALID_VALUE = 0x5EED_0BAD_5EED


class TileError(Exception):
    """args is (step index, tile index)."""


@dataclass
class TaskState:
    """What the executor tells the running task, and what the task did besides computing its result."""

    nonce: int = 0
    """Different for each run of a task."""
    is_confined: bool = True
    returned_steps: set = field(default_factory=set)
    exit_code: int | None = None
    stall_seconds: float = 0.0
    stall_tile: tuple[int, ...] | None = None
    outputs: list = field(default_factory=list)
    effect_steps: list = field(default_factory=list)
    noise_slots: list = field(default_factory=list)
    """The slots that the nonce was added for. The task of a fused chain can have several."""
    properties: TaskProperties = TaskProperties.NONE
    """What a real executor would have detected."""
    tile_runs: list = field(default_factory=list)
    """(step index, tile index) for each call of transform_tile and check_tile."""


class TaskCapture:
    """Stands in for executor.capture.OutputCapture, which takes over the descriptors of its process."""

    state = TaskState()

    def begin(self, environment):
        """Integer kernels depend on no error state."""

    def finish(self):
        return self.state.outputs


def _exit_executor(signal_number):
    TaskCapture.state.exit_code = -signal_number
    raise SystemExit


def transform_tile(tile, step, block_id=None, failing=(), crashing=(), slow=(), prints=False):
    """Return 3 * tile + step. The keywords are collections of tile indices."""
    state = TaskCapture.state
    state.tile_runs.append((step, block_id))
    if block_id in slow and state.stall_tile is None:
        state.stall_seconds, state.stall_tile = 0.7, block_id
    if prints:
        state.outputs.append(("stdout", f"{step} {block_id}\n"))
    if block_id in failing or step in state.returned_steps:
        raise TileError(step, block_id)
    if block_id in crashing:
        _exit_executor(signal.SIGSEGV)
    return 3 * tile + step


def add_neighbors(values):
    """Return the sum of each element, the one above it and the one to its right, with periodic edges."""
    return values + np.roll(values, 1, axis=0) + np.roll(values, -1, axis=1)


def run_forever(tile):
    TaskCapture.state.stall_seconds = inf
    return tile


def stall_tile(tile, seconds, block_id=None, failing=(), slow=()):
    """A failing tile takes 0.5 s, and a slow one 10 s."""
    TaskCapture.state.stall_seconds = 0.5 if block_id in failing else 10 if block_id in slow else seconds
    return transform_tile(tile, 0, block_id, failing)


def check_tile(tile, step, block_id=None, prints=False):
    """Like transform_tile, but the data determines the failure, so that a retry has the same arguments."""
    failing = [block_id] if (tile == INVALID_VALUE).any() else []
    return transform_tile(tile, step, block_id, failing, prints=prints)


def add_noise(tile, slot, noisy_tile, is_detectable, block_id=None):
    """Add the nonce of this run to the tile at index noisy_tile."""
    state = TaskCapture.state
    if is_detectable:
        state.properties |= TaskProperties.IRREPRODUCIBLE
    if block_id != noisy_tile:
        return tile
    state.noise_slots.append(slot)
    return tile + state.nonce


def write_file(tile, step):
    if TaskCapture.state.is_confined:
        _exit_executor(signal.SIGSYS)
    TaskCapture.state.effect_steps.append(step)
    return tile + 1
