"""dask.delayed graphs run on the nodes, unless they depend on the client's process."""

import os
import sys
import threading
from collections import UserDict
from types import SimpleNamespace

import dask
import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr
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


def test_unpicklable_result_is_computed_in_the_client(client, tmp_path):
    count = delayed(append_line)(tmp_path / "calls")
    values = [delayed(lambda stop: (index for index in range(stop)))(count) for _ in range(2)]
    with pytest.warns(RuntimeWarning, match="cannot be pickled.*runs in the client"):
        assert dask.compute(*map(delayed(sum), values), values[0].gi_running)[:2] == (45, 45)
    assert (tmp_path / "calls").read_text() == "called\n"


def test_large_result_is_computed_once(client, tmp_path):
    value = delayed(lambda path: np.full(65 << 20, append_line(path), np.uint8))(tmp_path / "calls")
    result, maximum, pid = dask.compute(value, value.max(), delayed(get_pid)(value))
    assert (result.size, result[-1], maximum) == (65 << 20, 10, 10)
    assert pid != os.getpid()
    assert (tmp_path / "calls").read_text() == "called\n"


RECORDS = []
TOTAL = 0


def add_record(index):
    RECORDS.append(index)


def add_to_total(index):
    global TOTAL
    TOTAL += index


def set_item(target, key):
    target[key] = 7


class Counter:
    count = 0

    def increment(self):
        self.count += 1


def compute_in_client(*calls):
    with pytest.warns(RuntimeWarning, match="changes .* runs in the client"):
        return dask.compute(*calls)


def test_changes_of_globals_reach_the_client(client, monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "RECORDS", [])
    monkeypatch.setattr(sys.modules[__name__], "TOTAL", 0)
    compute_in_client(*map(delayed(add_record), range(4)))
    compute_in_client(delayed(add_to_total)(5))
    assert (sorted(RECORDS), TOTAL) == ([0, 1, 2, 3], 5)


@pytest.mark.parametrize(
    "create_target",
    [
        lambda: np.zeros(3),
        lambda: np.zeros(20_000),
        lambda: np.ma.zeros(3),
        lambda: pd.Series(np.zeros(3)),
        lambda: xr.DataArray(np.zeros(3)),
    ],
)
def test_changes_of_arguments_reach_the_client(client, create_target):
    target = create_target()
    compute_in_client(*(delayed(set_item)(target, index) for index in range(3)))
    assert np.asarray(target)[:3].tolist() == [7] * 3


def test_changes_of_captured_objects_reach_the_client(client):
    counter, items, options, dataset = Counter(), [], SimpleNamespace(), xr.Dataset()
    compute_in_client(delayed(counter.increment)())
    compute_in_client(delayed(items.append)(1))
    compute_in_client(delayed(lambda: setattr(options, "level", 2))())
    compute_in_client(delayed(set_item)(dataset, "height"))
    assert (counter.count, items, options.level, dataset.height) == (1, [1], 2, 7)


def test_change_of_a_shared_result_reaches_its_other_consumers(client):
    target = delayed(np.zeros)(2)
    calls = [delayed(set_item)(target, index) for index in range(2)]
    assert compute_in_client(delayed(lambda values, _: values.sum())(target, calls)) == (14,)


@pytest.mark.parametrize("call", [lambda: add_record(1), lambda: (item for item in "a")])
def test_effects_are_not_repeated_in_the_client(client, tmp_path, call):
    with pytest.raises(RuntimeError, match='scheduler="threads"'):
        delayed(lambda _: call())(delayed(append_line)(tmp_path / "calls")).compute()
    assert (tmp_path / "calls").read_text() == "called\n"


@pytest.mark.filterwarnings("ignore:.*runs in the client")
@pytest.mark.parametrize("step", [1, -1])
def test_effect_of_another_call_of_the_level_happens_once(client, tmp_path, step):
    items = []
    calls = [delayed(items.append)(1), delayed(append_line)(tmp_path / "calls")][::step]
    try:
        dask.compute(calls)
    except RuntimeError as error:  # The outcome depends on which call the launch sees first.
        assert 'scheduler="threads"' in str(error)
        assert [path.read_text() for path in tmp_path.glob("calls")] in ([], ["called\n"])
    else:
        assert (items, (tmp_path / "calls").read_text()) == ([1], "called\n")


@pytest.mark.parametrize("create_alias", [np.asarray, np.ravel, lambda array: {"values": array[:]}])
@pytest.mark.parametrize("level_count", [1, 2])
def test_change_through_the_result_of_an_earlier_level_reaches_the_client(client, create_alias, level_count):
    def change_values(alias, index):
        set_item(alias["values"] if isinstance(alias, dict) else alias, index)

    target = np.zeros(2)
    alias = delayed(create_alias)(target)
    if level_count == 2:
        alias = delayed(lambda first, second: first)(alias, delayed(int)("0"))
    compute_in_client(delayed(change_values)(alias, delayed(int)("1")))
    assert target[1] == 7


@pytest.mark.filterwarnings("error:.*runs in the client")
def test_change_beside_an_alias_stays_on_the_nodes(client):
    def add_pid(record, key):
        record[key] = os.getpid()
        return record[key]

    record = delayed(lambda array: {"values": array})(np.zeros(2))
    assert delayed(add_pid)(record, delayed(int)("1")).compute() != os.getpid()


@pytest.mark.filterwarnings("ignore:.*runs in the client")
@pytest.mark.parametrize("consumer_count", [1, 2])
def test_change_through_the_result_of_a_level_with_effects_raises(client, tmp_path, consumer_count):
    def write_and_return(array):
        append_line(tmp_path / "calls")
        return {"values": array}

    def change_record(record, key):
        record[key] = 1

    record, index = delayed(write_and_return)(np.zeros(2)), delayed(int)("1")
    with pytest.raises(RuntimeError, match='scheduler="threads"'):
        change_values = delayed(lambda record, index: set_item(record["values"], index))
        dask.compute([change_values(record, index) for _ in range(consumer_count)])
    assert (tmp_path / "calls").read_text() == "called\n"
    dask.compute([delayed(change_record)(record, index) for _ in range(consumer_count)])


def open_lazy_variable(path, **options):
    xr.Dataset({"rain": ("x", np.zeros(3))}, {"x": [1, 2, 3]}).to_zarr(path, consolidated=False)
    return delayed(xr.open_dataarray)(path, engine="zarr", consolidated=False, **options).compute()


@pytest.mark.parametrize(
    "change",
    [
        lambda data: set_item(data, 0),
        lambda data: set_item(data.values, 0),
        lambda data: set_item(data.load(), 0),
        lambda data: setattr(data, "values", np.array([7.0, 0, 0])),
    ],
)
@pytest.mark.parametrize("is_cached", [False, True])
def test_change_of_a_lazy_variable_reaches_the_client(client, tmp_path, change, is_cached):
    data = open_lazy_variable(tmp_path)
    if is_cached:
        np.asarray(data)
    compute_in_client(delayed(change)(data))
    assert data.values.tolist() == [7, 0, 0]


@pytest.mark.filterwarnings("error:.*runs in the client")
@pytest.mark.parametrize("cache", [False, True])
def test_loading_a_lazy_variable_stays_on_the_nodes(client, tmp_path, cache):
    def read_values(data):
        return os.getpid(), data.values.sum() + data.load().sum().item()

    pid, total = delayed(read_values)(open_lazy_variable(tmp_path, cache=cache)).compute()
    assert (pid != os.getpid(), total) == (True, 0)


@pytest.mark.parametrize("is_cached", [False, True])
def test_call_may_load_a_variable_and_remove_its_file(client, tmp_path, is_cached):
    def consume_file(data):
        total = data.load().sum().item()
        data.close()
        path.unlink()
        return total

    xr.DataArray(np.ones(3), dims="x").to_netcdf(path := tmp_path / "rain.nc", engine="scipy")
    with delayed(xr.open_dataarray)(path, engine="scipy").compute() as data:
        if is_cached:
            np.asarray(data)
        assert delayed(consume_file)(data).compute() == 3


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the check reads the new values")
def test_call_may_load_a_variable_and_overwrite_its_store(client, tmp_path):
    def overwrite_store(data):
        (data.load() + 1).to_zarr(tmp_path, mode="w", consolidated=False)

    delayed(overwrite_store)(open_lazy_variable(tmp_path)).compute()


@pytest.mark.xfail(strict=True, reason="a level with effects does not compare objects of other libraries")
def test_change_of_a_library_object_beside_an_effect_is_not_lost(client, tmp_path):
    target = UserDict()
    with pytest.raises(RuntimeError, match='scheduler="threads"'):
        delayed(set_item)(target, delayed(append_line)(tmp_path / "calls")).compute()


def test_output_is_not_repeated_in_the_client(client, capsys):
    items = []
    compute_in_client(delayed(print)("first"), delayed(lambda: items.append(print("second")))())
    output = capsys.readouterr().out
    assert (output.count("first"), output.count("second")) == (1, 1)


@pytest.mark.filterwarnings("error:.*runs in the client")
def test_reads_and_private_changes_stay_on_the_nodes(client):
    def add_in_place(first, second, *arguments):
        first += second
        return os.getpid(), [float(np.sum(np.asarray(item))) for item in (first, *arguments)]

    arguments = pd.DataFrame({"a": [1], "b": [2.0]}), xr.DataArray([1, 2], coords={"x": [3, 4]}), [1, 2]
    pid, sums = delayed(add_in_place)(delayed(np.ones)(1), delayed(np.full)(1, 2), *arguments).compute()
    assert pid != os.getpid()
    assert sums == [3] * 4


def test_function_that_imports_reorder_runs_in_the_client(client):
    def sum_on_cluster():
        import reorder

        return int(reorder.arange(4).sum())

    assert delayed(sum_on_cluster)().compute() == 6
