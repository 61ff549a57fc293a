"""An ExecutorPool of one slot in a process of its own, because the pool forks and handles SIGCHLD."""

import asyncio
import multiprocessing
import socket
import sys
import time

import numpy as np
import uvloop

from reorder.executor.dispatch_level import get_dispatch_level
from reorder.executor.messages import InputPart, TaskRequest
from reorder.node.pool import ExecutorPool
from reorder.primitives.expressions import Stored
from reorder.primitives.network_access import network_access
from reorder.primitives.payload import pack_object
from reorder.primitives.stage import (
    Environment,
    Loop,
    Operand,
    Output,
    Stage,
    encode_inline,
    make_identity_axes,
)
from reorder.protocol.version import Placement, Version
from reorder.storage.mapper import LocationMapper
from reorder.storage.store import BlockStore

TILE_COUNT = 4
LEASE_SECONDS = 300
INSTALLED_MODULE_SOURCE = """
import functools, itertools

retained = {}
counter = itertools.count()  # Its state is in compiled code, so only a new executor resets it.

@functools.cache
def load_number(path):
    return int(path.read_text())
"""


class ExecutorProcess:
    """Runs a function over one block of TILE_COUNT tiles of one element. Tasks can import installed_cache."""

    def __init__(self, directory):
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(target=_run_server, args=(child_connection, directory))
        self.values = None

    def __enter__(self):
        self._process.start()
        return self

    def __exit__(self, *exception):
        self._connection.send(None)
        self._process.join()

    def run_task(self, function, start=0, pack=pack_object, **options):
        """Return the TaskResult, (exit code, crash output), or with is_interrupted the RunningTile.

        The input counts up from start.
        """
        self._connection.send((encode_inline(_make_stage(function, pack)), start, options))
        result, self.values = self._connection.recv()
        return result


def open_socket(tile):
    """Stands in for a built-in kernel that reads a remote store."""
    network_access.require_network()
    socket.socket().close()
    return tile + 1


def _make_stage(function, pack):
    placement, block, axes = Placement(1, 1, 0), (((TILE_COUNT, 1),),), make_identity_axes(1)
    loop = Loop((((1, TILE_COUNT),),), block, placement)
    operand = Operand(Stored(Version(1, "<f8", block, placement, 1)), axes)
    output = Output(Version(2, "<f8", block, placement, 2), axes)
    return Stage(loop, (operand,), (output,), pack(function), per_tile=True)


def _run_server(connection, directory):
    (directory / "site-packages").mkdir()
    (directory / "site-packages/installed_cache.py").write_text(INSTALLED_MODULE_SOURCE)
    sys.path.append(str(directory / "site-packages"))
    uvloop.run(_serve_tasks(connection, directory))


async def _serve_tasks(connection, directory):
    store = BlockStore(directory / "blocks", 1 << 24, 0, asyncio.get_running_loop().call_soon_threadsafe)
    results = asyncio.Queue()
    pool = ExecutorPool(
        store.get_arena_descriptors(),
        1 << 24,
        lambda slot, result: results.put_nowait(result),
        lambda slot, exit_code, tile: results.put_nowait((exit_code, pool.get_crash_output(slot))),
    )
    locations = [store.allocate(8 * TILE_COUNT).location for _ in range(2)]
    mapper = LocationMapper(store.get_arena_descriptors())
    values, output = (np.frombuffer(mapper.map_output(location)) for location in locations)
    part = InputPart((1, 0), "<f8", ((0, TILE_COUNT),), locations[0])
    while message := connection.recv():
        stage, start, options = message
        pool.set_dispatch_level(options.pop("dispatch_level", get_dispatch_level()))
        is_interrupted = options.pop("is_interrupted", False)
        is_stopped = options.pop("is_stopped", False)
        if "squashed_sequence" in options:
            pool.report_squash(options.pop("squashed_sequence"))
        values[...] = start + np.arange(TILE_COUNT)
        options = {"side_effects": False, "is_predicted": False, "payloads": {}, **options}
        pool.set_lease(0, time.monotonic() + LEASE_SECONDS)
        pool.start_task(0, TaskRequest(0, stage, Environment(), 0, [part], locations[1:], **options))
        if is_stopped:
            pool.stop_task(0)
        if is_interrupted:
            while (running_tile := pool.describe_longest_tile()) is None or running_tile.tile == 0:
                await asyncio.sleep(0.01)
            pool.kill_task(0)
        result = await results.get()
        connection.send((running_tile if is_interrupted else result, output))
    pool.close()
    store.close()
