"""Calls on an array while another thread writes it."""

import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.array.indexing import storing
from reorder.array.mapping import user_launch
from reorder.driver.core.tables import RenameTables
from reorder.driver.frontend import publication
from reorder.driver.runahead.predictor import Predictor
from reorder.files import streaming
from tests.runahead_support import force_runahead
from tests.support import wait_until

VALUES = np.random.default_rng(0).permutation(48).reshape(8, 6).astype(float)
INCREMENT = 1000


def make_dataset(array):
    return xr.Dataset({"a": (("t", "x"), array), "b": (("t", "x"), array)})


def publish_value(client, value):
    client.publish("snapshot", value)
    result = client.get_published("snapshot").compute()
    client.unpublish("snapshot")
    return result


def write_zarr(array, store):
    ro.to_zarr(array, store)
    return zarr.open_array(store)[...]


def write_dataset(array, path, engine, **options):
    getattr(make_dataset(array), "to_zarr" if engine == "zarr" else "to_netcdf")(path, **options)
    return xr.load_dataset(path, engine=engine)["a"].values


def store_array(array):
    array.store(target := np.empty(array.shape))
    return target


SNAPSHOT_FUNCTIONS = {
    "compute": lambda client, x, path: x.compute(),
    "compute_dataset": lambda client, x, path: make_dataset(x).compute()["b"].values,
    "persist": lambda client, x, path: x.persist(),
    "publish": lambda client, x, path: publish_value(client, x),
    "publish_dataset": lambda client, x, path: publish_value(client, make_dataset(x))["a"].values,
    "store": lambda client, x, path: store_array(x),
    "to_zarr": lambda client, x, path: write_zarr(x, path),
    "to_memory_store": lambda client, x, path: write_zarr(x, zarr.storage.MemoryStore()),
    "to_netcdf": lambda client, x, path: write_dataset(x, path, "netcdf4"),
    "to_encoded_zarr": lambda client, x, path: write_dataset(
        x, path, "zarr", encoding={"a": {"dtype": "int32", "_FillValue": -1}}
    ),
}
ARRAY_FUNCTIONS = {
    "argsort": lambda x: np.argsort(x, axis=0),
    "average": lambda x: np.average(x, weights=x),
    "convolve": lambda x: np.convolve(x[0], x[1]),
    "cov": np.cov,
    "cumsum": lambda x: x.cumsum(axis=0),
    "diff": lambda x: np.diff(x, axis=0),
    "einsum": lambda x: np.einsum("ij,kj,kl->il", x, x, x),
    "gather": lambda x: x[[5, 0, 3], [1, 1, 4]],
    "gradient": lambda x: np.gradient(x, axis=0),
    "histogram": lambda x: np.histogram(x, 5)[0],
    "isin": lambda x: np.isin(x, x[:2]),
    "matmul": lambda x: x @ x.T,
    "median": np.median,
    "pad": lambda x: np.pad(x, 1, mode="mean"),
    "ptp": np.ptp,
    "rolling": lambda x: make_dataset(x)["a"].rolling(t=3).mean().data,
    "sort": lambda x: np.sort(x, axis=None),
    "std": lambda x: x.std(axis=0),
    "unique": np.unique,
}


@pytest.fixture
def call_during_writes(client, monkeypatch):
    """Another thread increments the array after each get_expression for which the caller lacks the lock."""
    array, main_thread = ro.asarray(VALUES, chunks=(2, 3)), threading.current_thread()
    get_expression, versions = ro.Array.get_expression, [VALUES]
    monkeypatch.setattr(streaming, "MAX_SLAB_BYTES", 96)
    monkeypatch.setattr(storing, "SLAB_BYTES", 96)

    def increment_array():
        np.add(array, INCREMENT, out=array)
        client.sync()
        versions.append(versions[-1] + INCREMENT)

    def run_writer():
        if threading.current_thread() is main_thread and not client.session.lock._is_owned():
            pool.submit(increment_array).result()

    def get_expression_then_write(self):
        expression = get_expression(self)
        run_writer()
        return expression

    def write_then_begin_launch(*args, begin_launch=client.session.begin_launch, **options):
        run_writer()
        return begin_launch(*args, **options)

    def call_function(function):
        with monkeypatch.context() as patch:
            patch.setattr(ro.Array, "get_expression", get_expression_then_write)
            patch.setattr(client.session, "begin_launch", write_then_begin_launch)
            result = function(array)
        return np.asarray(result), versions

    with ThreadPoolExecutor(1) as pool:
        yield call_function


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("name", SNAPSHOT_FUNCTIONS)
def test_snapshot_has_one_version_of_the_array(client, call_during_writes, tmp_path, name):
    result, versions = call_during_writes(lambda x: SNAPSHOT_FUNCTIONS[name](client, x, tmp_path / "output"))
    assert any(np.array_equal(result, version) for version in versions)


@pytest.mark.parametrize("name", ARRAY_FUNCTIONS)
def test_function_reads_one_version_of_the_array(call_during_writes, name):
    result, versions = call_during_writes(function := ARRAY_FUNCTIONS[name])
    assert any(np.allclose(result, function(version), equal_nan=True) for version in versions)


def test_binding_of_a_freed_version_is_not_committed(client):
    array = ro.arange(8.0, chunks=4)
    client.sync()
    stale_value = (array.get_expression(), array.tiles)
    array += 1
    array.compute()
    with pytest.raises(ro.ClusterError, match="has been freed"):
        client.session.publish("stale", [stale_value])
    assert client.get_published_names() == []
    assert array.tolist() == list(range(1, 9))


@pytest.mark.long
def test_catalog_with_a_binding_of_a_freed_version_opens(monkeypatch):
    with ro.LocalCluster(nodes=2, executors_per_node=1) as cluster:
        with ro.connect(cluster.address) as client, monkeypatch.context() as patch:
            patch.setattr(RenameTables, "can_bind_versions", lambda *_: True, raising=False)
            client.publish("intact", ro.arange(3))
            array = ro.arange(8.0, chunks=4)
            client.sync(durable=True)
            stale_value = (array.get_expression(), array.tiles)
            stale_version, is_live = stale_value[0].version, RenameTables.is_live
            monkeypatch.setattr(
                RenameTables,
                "is_live",
                lambda tables, item: item is not stale_version and is_live(tables, item),
            )
            with monkeypatch.context() as cut_patch:
                cut_patch.setattr(client.session.core, "_get_cut_urgency", lambda: 0)
                array += 1
                wait_until(lambda: not client.session.queue.get_unretired_load().launches)
                publication.write_values(client.session, "stale", [stale_value], is_object=False)
                wait_until(lambda: not client.session.queue.get_unretired_load().launches)
        with ro.connect(cluster.address) as client:
            assert client.get_published_names() == ["intact"]
            assert client.get_published("intact").tolist() == [0, 1, 2]


def test_dask_operand_is_computed_outside_the_lock(client):
    weights = da.ones(4).map_blocks(
        lambda tile: tile + client.session.lock._is_owned(), dtype=float, name="weights"
    )
    with dask.config.set(scheduler="synchronous"):
        assert ro.ones(4).dot(weights) == np.dot(ro.ones(4), xr.DataArray(weights)) == 4


def test_error_of_another_thread_does_not_prevent_dtype_correction(client, monkeypatch):
    array, predict_dtype = ro.arange(8.0, chunks=4), user_launch._predict_dtype

    def fail_then_predict_dtype(dtypes):
        with ThreadPoolExecutor(1) as pool:
            assert pool.submit(ro.map_blocks, lambda tile: 1 // 0, array, dtype=float).exception()
        return predict_dtype(dtypes)

    monkeypatch.setattr(user_launch, "_predict_dtype", fail_then_predict_dtype)
    assert array.map_blocks(lambda tile: tile > 6.5).tolist() == [False] * 7 + [True]


@pytest.mark.long
def test_threads_of_forks_are_not_started_by_the_main_thread(client, monkeypatch):
    """A KeyboardInterrupt inside the Condition.wait of Thread.start can become a RuntimeError."""
    starting_ids = []

    def record_and_start(thread, start=threading.Thread.start):
        if thread.name == "reorder-runahead":
            starting_ids.append(threading.get_ident())
        start(thread)

    def fork_and_count_starts():
        ro.zeros(4, chunks=1).map_blocks(lambda tile: tile + 1, dtype=float).compute()
        return len(starting_ids)

    monkeypatch.setattr(threading.Thread, "start", record_and_start)
    force_runahead(client)
    wait_until(fork_and_count_starts)
    assert threading.get_ident() not in starting_ids


def test_threads_of_forks_are_not_finalized_on_the_main_thread(client, monkeypatch):
    """Their weak-reference callbacks would discard a KeyboardInterrupt."""
    finalizing_ids, serve_fork, has_started = [], Predictor._serve_fork, threading.Semaphore(0)

    def watch_thread_and_serve_fork(predictor):
        weakref.finalize(threading.current_thread(), lambda: finalizing_ids.append(threading.get_ident()))
        has_started.acquire()
        serve_fork(predictor)

    def start_and_release_thread(predictor, start_thread=Predictor.start_thread):
        start_thread(predictor)
        has_started.release()

    def fork_and_count_finalizers():
        ro.zeros(4, chunks=1).map_blocks(lambda tile: tile + 1, dtype=float).compute()
        return len(finalizing_ids)

    monkeypatch.setattr(Predictor, "_serve_fork", watch_thread_and_serve_fork)
    monkeypatch.setattr(Predictor, "start_thread", start_and_release_thread)
    force_runahead(client)
    wait_until(fork_and_count_finalizers)
    assert threading.get_ident() not in finalizing_ids
