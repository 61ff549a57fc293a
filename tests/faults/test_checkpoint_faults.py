"""A kill, a full store or another client at any step leaves the previous or the new checkpoint whole."""

import errno
import itertools
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import pytest

import reorder as ro
from reorder.files.checkpoints.arrays import CheckpointSource
from reorder.files.checkpoints.catalog import list_holds, read_catalog
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.checkpoints.restoring import open_checkpoint
from reorder.primitives.block_store import DirectoryBlockStore
from tests.support import wait_until

BASE = np.random.default_rng(0).random((4, 8192))
STORE_METHODS = (
    "put_object",
    "create_object",
    "read_objects",
    "list_names",
    "list_objects",
    "delete_objects",
)


def make_values(step):
    """Half of the pages are those of every other step."""
    return BASE + np.array([0, 0, step, step])[:, None]


def write_step(client, directory, step):
    return client.checkpoint(directory, {"step": step, "values": make_values(step)})


def check_store(directory):
    """Return the step of each checkpoint, all of which must be whole."""
    store, steps = DirectoryBlockStore(str(directory)), []
    for number in read_catalog(store).checkpoint_numbers:
        assert list(verify_checkpoint(store, number, set())) == []
        restored = ro.restore(directory, number)
        np.testing.assert_array_equal(restored["values"], make_values(restored["step"]))
        steps.append(restored["step"])
    store.delete_objects(list_holds(store))
    return steps


@contextmanager
def call_before_each(owner, names, hook):
    """Calls that hook itself makes are not intercepted."""
    local = threading.local()

    def intercept(function):
        def call_function(*arguments, **options):
            if not getattr(local, "is_in_hook", False):
                local.is_in_hook = True
                try:
                    hook(*arguments)
                finally:
                    local.is_in_hook = False
            return function(*arguments, **options)

        return call_function

    with pytest.MonkeyPatch.context() as patch:
        for name in names:
            patch.setattr(owner, name, intercept(getattr(owner, name)))
        yield


@pytest.fixture
def directory(client, tmp_path):
    for step in (1, 2):
        write_step(client, tmp_path / "store", step)
    return tmp_path / "store"


def test_kill_before_each_change(client, directory, tmp_path):
    """A copy of the directory is what a kill of every process at that time would leave."""
    copies = []

    def copy_store(path, *_):
        if str(path).startswith(str(directory)):
            copies.append(shutil.copytree(directory, tmp_path / f"copy-{len(copies)}"))

    with call_before_each(os, ["link", "mkdir", "rename", "rmdir", "unlink"], copy_store):
        write_step(client, directory, 3)
        prune_checkpoints(DirectoryBlockStore(str(directory)), 1)
    states = list(map(check_store, copies))
    assert [state for state, _ in itertools.groupby(states)] == [[1, 2], [1, 2, 3], [3]]
    for copy in copies:
        write_step(client, copy, 4)
        prune_checkpoints(DirectoryBlockStore(str(copy)), 1)
        assert check_store(copy) == [4]
        # The reserve, two manifests, the table, the new pages and the first checkpoint's.
        assert len(DirectoryBlockStore(str(copy)).list_objects()) == 6


@pytest.mark.parametrize("values", [{"step": 1}, {"values": BASE}], ids=["no objects", "objects"])
def test_directories_of_a_killed_task_are_synced_before_the_manifest(client, tmp_path, monkeypatch, values):
    """The task has created the directories, and has died before their fsync."""
    write_id, synced_inodes, unsynced_paths = bytes(16), set(), []
    monkeypatch.setattr("reorder.files.checkpoints.writing.make_write_id", lambda _: write_id)
    (store_directory := tmp_path / "store").mkdir()
    if "values" in values:
        (store_directory / "objects" / write_id.hex()).mkdir(parents=True)

    def record_unsynced_paths(*_):
        paths = [tmp_path, *tmp_path.rglob("*")]
        unsynced_paths.append([path for path in paths if path.stat().st_ino not in synced_inodes])

    with (
        call_before_each(os, ["fsync"], lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino)),
        call_before_each(os, ["link"], record_unsynced_paths),
    ):
        client.checkpoint(store_directory, values)
    assert unsynced_paths == [[]]


def test_full_store_at_each_write(client, directory, tmp_path):
    outcomes = set()
    for failing_index in itertools.count():
        copy, indices = shutil.copytree(directory, tmp_path / f"copy-{failing_index}"), itertools.count()

        def raise_if_full(*_, indices=indices, failing_index=failing_index):
            if next(indices) >= failing_index:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        try:
            with call_before_each(os, ["fsync"], raise_if_full):
                write_step(client, copy, 3)
                prune_checkpoints(DirectoryBlockStore(str(copy)), 1)
            break
        except OSError as error:
            assert error.errno == errno.ENOSPC
        outcomes.add(tuple(check_store(copy)))
    assert outcomes == {(1, 2), (1, 2, 3), (3,)}


def test_full_store_can_be_restored_and_pruned(client, directory):
    store, names = DirectoryBlockStore(str(directory)), os.listdir(directory / "objects")

    def raise_if_full(*_):
        if (directory / "reserve").exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with call_before_each(os, ["fsync"], raise_if_full):
        with pytest.raises(OSError, match=f"No space.*{directory}"):
            write_step(client, directory, 3)
        assert os.listdir(directory / "objects") == names
        with pytest.warns(RuntimeWarning, match="is full"):
            assert ro.restore(directory)["step"] == 2
        assert prune_checkpoints(store, 1).dropped_numbers == [1]
    assert check_store(directory) == [2]


@pytest.mark.parametrize("operation", ["write", "prune", "restore", "restore_first"])
@pytest.mark.parametrize("others", ["write", "prune", "write write prune", "prune prune", "restore_first"])
def test_other_client_before_each_request(client, directory, tmp_path, operation, others):
    """The first client is suspended, and resumes when the other has finished."""
    for suspended_index in itertools.count():
        copy, indices = shutil.copytree(directory, tmp_path / f"copy-{suspended_index}"), itertools.count()
        store, written_steps, manifests = DirectoryBlockStore(str(copy)), [2], []

        def run_operation(name, step, store=store, written_steps=written_steps, manifests=manifests):
            if name == "write":
                write_step(client, store.url, step)
                written_steps.append(step)
            elif name == "prune":
                prune_checkpoints(store, 1)
            elif name == "restore":
                manifests.append(open_checkpoint(client.session, store, None, None))
            else:
                with suppress(FileNotFoundError):
                    manifests.append(open_checkpoint(client.session, store, 1, None))

        def run_others(*_, indices=indices, suspended_index=suspended_index, run_operation=run_operation):
            if threading.current_thread() is threading.main_thread() and next(indices) == suspended_index:
                for step, name in enumerate(others.split(), 4):
                    run_operation(name, step)

        with call_before_each(DirectoryBlockStore, STORE_METHODS, run_others):
            run_operation(operation, 3)
        if next(indices) <= suspended_index:
            break
        for manifest in manifests:
            values = CheckpointSource(store, manifest.arrays["values"])[0:4, 0:8192]
            np.testing.assert_array_equal(values, make_values(manifest.values["step"]))
        steps = check_store(copy)
        if "prune" not in f"{operation} {others}":
            assert sorted(steps) == [1, *sorted(written_steps)]
        elif operation == "write" and "write" in others:
            assert steps[-1] in written_steps[-2:]
        else:
            assert steps[-1] == written_steps[-1]
    assert suspended_index > 5


def test_objects_that_the_client_cannot_see(client, directory):
    """The nodes of another host have written to its local disk."""

    def remove_new_objects(_, prefix=""):
        if prefix.startswith("objects/"):
            shutil.rmtree(directory / prefix, ignore_errors=True)

    with (
        call_before_each(DirectoryBlockStore, ["list_names"], remove_new_objects),
        pytest.raises(OSError, match="all nodes share"),
    ):
        client.checkpoint(directory, {"values": ro.asarray(BASE + 5)})
    assert check_store(directory) == [1, 2]


@pytest.mark.long
def test_node_dies_during_a_checkpoint(tmp_path):
    values = np.random.default_rng(0).random((24, 1 << 20))
    with (
        ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="512MiB") as cluster,
        ro.connect(cluster.address, max_block_elements=1 << 20) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        array = ro.asarray(values, chunks=(1, -1))
        client.sync()

        def kill_node():
            wait_until(lambda: list(tmp_path.glob("objects/*/*")))
            cluster.kill_node(1)

        kill = pool.submit(kill_node)
        client.checkpoint(tmp_path, {"values": array})
        kill.result()
        np.testing.assert_array_equal(ro.restore(tmp_path)["values"].compute(), values)
        assert client.get_stats()["recoveries"]
