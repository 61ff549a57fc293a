"""Interleaves Zarr updates with a writer process that is killed at a seeded step of its publication."""

import itertools
import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.sessions import WriteBarrier
from tests.concurrent_writes import make_dataset, run_before_publication

NAMES = ("rain", "snow")


def write_update(update, options):
    """A start of None is an append."""
    start, value, is_chunked, target = update
    dataset = make_dataset(2, **dict.fromkeys(NAMES, value))
    position = {"append_dim": "time"} if start is None else {"region": {"time": slice(start, start + 2)}}
    (dataset.chunk() if is_chunked else dataset).to_zarr(**target, **position, **options)


def apply_updates(updates):
    values = [0] * 4
    for start, value, *_ in updates:
        index = len(values) if start is None else start
        values[index : index + 2] = [value] * 2
    return [values] * len(NAMES)


def check_killed_writer(monkeypatch, store, seed, storage_options=None):
    """The store must equal a serial order of the writes that returned, with all or none of the killed one."""
    rng = np.random.default_rng(seed)
    options = {"consolidated": False, "storage_options": storage_options}
    targets = [{"store": store, "group": "daily"}, {"store": f"{store}/daily"}]
    initial = make_dataset(4, rain=0, snow=0).chunk(time=int(rng.integers(1, 4)))
    initial.to_zarr(**targets[0], **options, zarr_format=int(rng.integers(2, 4)))
    concurrent, killed, last = (
        ([None, None, 0, 1][rng.integers(4)], value, bool(rng.integers(2)), targets[rng.integers(2)])
        for value in (1, 2, 3)
    )

    def run_killed_writer():
        with ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster:
            command = [sys.executable, "-m", __name__, json.dumps([cluster.address, killed, options, seed])]
            assert subprocess.run(command, cwd=Path(__file__).parents[1]).returncode == -signal.SIGKILL

    returned = []
    run_before_publication(monkeypatch, run_killed_writer)
    with suppress(FileExistsError):
        write_update(concurrent, options)
        returned.append(concurrent)
    write_update(last, options)
    orders = [returned, *itertools.permutations([*returned, killed])]

    def read_values():
        group = zarr.open_group(store, path="daily", mode="r", storage_options=storage_options)
        return [group[name][:].tolist() for name in NAMES]

    assert (actual := read_values()) in [apply_updates([*order, last]) for order in orders]
    for target in targets:
        xr.open_zarr(**target, **options)  # This would complete a plan that the last write had overlooked.
    assert read_values() == actual


def write_until_killed(address, update, options, step_count):
    """A step is a change of a directory, the start of a process, or a request that changes an object."""
    steps, commit_launches, call_object = (
        itertools.count(),
        WriteBarrier.commit_launches,
        S3Client._call_object,
    )

    def count_step():
        if next(steps) == step_count:
            os.kill(os.getpid(), signal.SIGKILL)

    def count_event(event, _):
        if event in ("os.remove", "os.rename", "os.rmdir", "subprocess.Popen"):
            count_step()

    async def call_and_count(client, method, *args, **options):
        response = await call_object(client, method, *args, **options)
        if not method.startswith(("get", "head", "list")):
            count_step()
        return response

    def commit_and_count(barrier):
        commit_launches(barrier)
        sys.addaudithook(count_event)
        S3Client._call_object = call_and_count

    WriteBarrier.commit_launches = commit_and_count
    with ro.connect(address):
        write_update(update, options)
        os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    write_until_killed(*json.loads(sys.argv[1]))
