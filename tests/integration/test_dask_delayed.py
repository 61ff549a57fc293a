"""dask.delayed graphs run on the nodes with scheduler="reorder", and otherwise as without a client."""

import os
import random
from threading import Lock

import dask
import dask.array
import numpy as np
import pytest
import xarray as xr
from dask import delayed

import reorder as ro


@pytest.fixture
def scheduler_client(client):
    with dask.config.set(scheduler="reorder"):
        yield client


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


def test_default_scheduler_is_that_of_dask(client):
    values, records = np.zeros(2), []
    np.random.seed(42)
    expected = np.random.normal()
    np.random.seed(42)
    assert dask.compute(delayed(get_pid)(), delayed(lambda: np.random.normal())()) == (os.getpid(), expected)
    dask.compute(delayed(values.fill)(7), delayed(records.append)(1))
    assert (values.tolist(), records) == ([7, 7], [1])


def test_named_scheduler_runs_calls_on_the_nodes(client):
    call, options = delayed(get_pid)(), {"scheduler": "reorder", "num_workers": 1}
    pids = [call.compute(**options), dask.compute([call], **options)[0][0], call.persist(**options).compute()]
    assert os.getpid() not in pids


def test_named_scheduler_needs_a_client(shared_cluster):
    ro.connect(shared_cluster.address).close()
    with pytest.raises(ro.ClusterError, match="no client is connected"):
        delayed(get_pid)().compute(scheduler="reorder")


def test_values_equal_those_of_the_threaded_scheduler(scheduler_client):
    weights = np.arange(20_000.0)
    quotient, remainder = delayed(divmod, nout=2)(17, 5)
    scaled = delayed(np.multiply)(weights, quotient)
    products = [delayed(np.dot)(weights, b=scaled + index) for index in range(4)]
    nested = delayed({"sum": delayed(sum)(products), "items": [remainder, (delayed(3), "text")]})
    outputs = nested, quotient, delayed("a b").split()[1], delayed(None), scaled.shape
    assert dask.compute(*outputs) == dask.compute(*outputs, scheduler="threads")


def test_shared_dependency_runs_once(scheduler_client, tmp_path):
    shared = delayed(append_line)(tmp_path / "calls")
    assert dask.compute(shared + 1, shared + 2, shared) == (11, 12, 10)
    assert (tmp_path / "calls").read_text() == "called\n"


def test_chain_is_one_item_of_one_map(scheduler_client, monkeypatch):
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


def test_fault_names_the_call_and_the_line(scheduler_client):
    calls = [delayed(check_name)(delayed(str.lower)(name), suffix=".nc").upper() for name in "ABC"]
    with pytest.raises(KeyError) as raised:
        dask.compute(calls)
    fault = ro.get_fault(raised.value)
    assert fault.operation.startswith("delayed call check_name('b', suffix='.nc')")
    assert (fault.filename, fault.lineno) == (__file__, raised.tb.tb_lineno)


def test_other_collections_run_in_the_client(scheduler_client):
    target = np.zeros(4)
    dask.compute(dask.array.store(dask.array.ones(4, chunks=2), target, lock=False, compute=False))
    assert target.tolist() == [1] * 4
    assert dask.compute(delayed(get_pid)(), dask.array.ones(2).sum()) == (os.getpid(), 2)


def test_compute_inside_a_task_runs_in_its_executor(scheduler_client):
    outer_pid, inner_pid = delayed(lambda: (os.getpid(), delayed(get_pid)().compute()))().compute()
    assert outer_pid == inner_pid != os.getpid()


def test_large_result_is_computed_once(scheduler_client, tmp_path):
    value = delayed(lambda path: np.full(65 << 20, append_line(path), np.uint8))(tmp_path / "calls")
    result, maximum, pid = dask.compute(value, value.max(), delayed(get_pid)(value))
    assert (result.size, result[-1], maximum) == (65 << 20, 10, 10)
    assert pid != os.getpid()
    assert (tmp_path / "calls").read_text() == "called\n"


@pytest.mark.parametrize("seed", range(5))
def test_random_graph_equals_that_of_the_threaded_scheduler(scheduler_client, seed):
    generator, nodes = random.Random(seed), [delayed(np.arange)(4.0)]
    for _ in range(generator.randint(1, 12)):
        function = generator.choice([np.add, np.subtract, np.maximum])
        nodes.append(delayed(function)(generator.choice(nodes), generator.choice([*nodes, 1.5])))
    outputs = nodes[-1], generator.choice(nodes)
    np.testing.assert_array_equal(dask.compute(*outputs), dask.compute(*outputs, scheduler="threads"))


def test_consumers_in_different_levels_get_one_value_of_a_call(scheduler_client):
    def list_test_ids(train_ids, split, history):
        history.append("scored")
        return set(split[20:])

    split = delayed(lambda records: random.sample(records, 40))(list(range(40)))
    train_ids = delayed(lambda split: set(split[:20]))(split)
    first, second = dask.compute(train_ids, delayed(list_test_ids)(train_ids, split, []))
    assert first | second == set(range(40))


def test_call_may_load_a_variable_and_overwrite_its_store(scheduler_client, tmp_path):
    def overwrite_store(data):
        (data.load() + 1).to_zarr(tmp_path, mode="w", consolidated=False)

    options = {"engine": "zarr", "consolidated": False}
    xr.Dataset({"rain": ("x", np.zeros(3))}).to_zarr(tmp_path, consolidated=False)
    delayed(overwrite_store)(delayed(xr.open_dataarray)(tmp_path, **options).compute()).compute()
    assert xr.load_dataarray(tmp_path, **options).values.tolist() == [1, 1, 1]


def test_named_scheduler_works_on_copies(scheduler_client):
    values = np.zeros(2)
    assert delayed(lambda values, lock: values.fill(7) or lock.locked())(values, Lock()).compute() is False
    assert values.tolist() == [0, 0]


def test_named_scheduler_refuses_what_map_refuses(scheduler_client):
    with pytest.raises(TypeError, match=r"reorder\.Array cannot be pickled"):
        delayed(len)(ro.arange(3)).compute()
    with pytest.raises(ro.ClusterError, match="no client is connected"):
        delayed(lambda: ro.arange(3))().compute()
    with pytest.raises(TypeError, match="generator"):
        delayed(lambda: (item for item in "a"))().compute()
