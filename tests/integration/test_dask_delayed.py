"""dask.delayed graphs run on the nodes, unless they depend on the client's process."""

import os
import sys
import threading

import dask
import dask.array
import numpy as np
import pytest
from dask import delayed

import reorder as ro


def get_pid(*arguments):
    return os.getpid()


def append_line(path):
    with open(path, "a") as file:
        file.write("called\n")
    return 10


def check_name(name, suffix):
    if name == "b":
        raise KeyError(name)
    return name + suffix


def test_compute_and_persist_run_on_the_nodes(client):
    call = delayed(get_pid)()
    pids = [call.compute(), dask.compute({"pid": call})[0]["pid"], call.persist().compute(scheduler="sync")]
    assert os.getpid() not in pids


def test_values_equal_those_of_the_threaded_scheduler(client):
    weights = np.arange(20_000.0)
    quotient, remainder = delayed(divmod, nout=2)(17, 5)
    scaled = delayed(np.multiply)(weights, quotient)
    products = [delayed(np.dot)(weights, b=scaled + index) for index in range(4)]
    nested = delayed({"sum": delayed(sum)(products), "items": [remainder, (delayed(3), "text")]})
    outputs = nested, quotient, delayed("a b").split()[1], delayed(None), scaled.shape
    assert dask.compute(*outputs) == dask.compute(*outputs, scheduler="threads")


def test_shared_dependency_runs_once(client, tmp_path):
    shared = delayed(append_line)(tmp_path / "calls")
    assert dask.compute(shared + 1, shared + 2, shared) == (11, 12, 10)
    assert (tmp_path / "calls").read_text() == "called\n"


def test_chain_is_one_item_of_one_map(client, monkeypatch):
    from reorder.driver.frontend import item_mapping

    item_counts, original = [], item_mapping.map_items
    monkeypatch.setattr(
        item_mapping, "map_items", lambda *args: item_counts.append(len(args[3])) or original(*args)
    )
    value = delayed(0)
    for _ in range(50):
        value = value + 1
    assert value.compute() == 50
    assert item_counts == [1]


def test_fault_names_the_call_and_the_line(client):
    calls = [delayed(check_name)(delayed(str.lower)(name), suffix=".nc").upper() for name in "ABC"]
    with pytest.raises(KeyError) as raised:
        dask.compute(calls)
    fault = ro.get_fault(raised.value)
    assert fault.operation.startswith("delayed call check_name('b', suffix='.nc')")
    assert (fault.filename, fault.lineno) == (__file__, raised.tb.tb_lineno)


def test_explicit_scheduler_takes_precedence(client):
    call = delayed(get_pid)()
    assert call.compute(scheduler="threads") == call.compute(num_workers=1) == os.getpid()
    with dask.config.set(scheduler="threads"):
        assert call.compute() == os.getpid()


def test_close_restores_the_default_scheduler(shared_cluster):
    original = dask.base.get_scheduler
    with ro.connect(shared_cluster.address):
        assert delayed(get_pid)().compute() != os.getpid()
    assert dask.base.get_scheduler is original
    assert delayed(get_pid)().compute() == os.getpid()


def test_graph_with_client_objects_runs_in_the_client(client):
    with open(__file__) as file:
        locks = threading.Lock(), dask.utils.SerializableLock()
        for argument in (ro.arange(3), file, *locks, dask.array.ones(4, chunks=2), dask.array.ones(1)):
            assert delayed(get_pid)(argument).compute() == os.getpid(), argument
    assert delayed(lambda: int(ro.arange(4).sum()))().compute() == 6


MODULE_LOCK = threading.Lock()


def get_pid_with_lock():
    with MODULE_LOCK:
        return os.getpid()


def test_function_with_a_module_lock_runs_in_the_client(client):
    assert delayed(get_pid_with_lock)().compute() == os.getpid()


def test_other_collections_run_in_the_client(client):
    target = np.zeros(4)
    dask.compute(dask.array.store(dask.array.ones(4, chunks=2), target, lock=False, compute=False))
    assert target.tolist() == [1] * 4
    assert dask.compute(delayed(get_pid)(), dask.array.ones(2).sum()) == (os.getpid(), 2)


def test_compute_of_an_installed_library_runs_in_the_client(client):
    namespace = {"__name__": np.__name__}
    exec("def compute_call(call): return call.compute()", namespace)
    assert namespace["compute_call"](delayed(get_pid)()) == os.getpid()


def test_compute_inside_a_task_runs_in_its_executor(client):
    outer_pid, inner_pid = delayed(lambda: (os.getpid(), delayed(get_pid)().compute()))().compute()
    assert outer_pid == inner_pid != os.getpid()


@pytest.mark.parametrize("create_value", [lambda: np.ones(65 << 20, np.uint8), lambda: (x for x in "a")])
def test_untransferable_result_is_computed_in_the_client(client, create_value):
    value = delayed(create_value)()
    with pytest.warns(RuntimeWarning, match="runs again in the client"):
        size, pid = dask.compute(delayed(sys.getsizeof)(value), delayed(get_pid)(value))
    assert size > 0
    assert pid == os.getpid()
