"""Each call of reorder.map sees the variables as they were when its item was yielded."""

import contextlib
import itertools
import pickle

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr

import reorder as ro
from reorder.user_code import variable_history
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

LARGE_LENGTH = 1_100_000
PROGRAM = """
    class Settings: slope = -1
    SETTINGS, TABLE, FIELD = Settings(), {{}}, np.zeros({length})
    def get_slope(): return {expression}
    def generate_items():
        global SLOPE
        for slope in range(12):
            {statement}
            yield {item}
    def function(item): return {call}
"""
ASSIGNMENTS = {
    "SLOPE = slope": "SLOPE",
    "SLOPE = [slope // 3]": "SLOPE[0]",
    "TABLE['slope'] = slope": "TABLE['slope']",
    "FIELD[0] = slope": "FIELD[0]",
    "Settings.slope = slope": "Settings.slope",
    "SETTINGS.slope = slope": "SETTINGS.slope",
    "setattr(SETTINGS, 'slope', slope) if slope else vars(SETTINGS).clear()": "SETTINGS.slope",
}


def format_program(statement, item="lambda: get_slope()", call="item()", length=1):
    return PROGRAM.format(
        statement=statement, expression=ASSIGNMENTS[statement], item=item, call=call, length=length
    )


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(("item", "call"), [("lambda: get_slope()", "item()"), ("0", "get_slope()")])
@pytest.mark.parametrize("statement", ASSIGNMENTS)
def test_a_call_has_the_variables_of_its_iteration(client, define_program, statement, item, call, location):
    module = define_program(format_program(statement, item, call), location)
    actual = ro.map(module.function, module.generate_items())
    assert actual == [module.function(item) for item in module.generate_items()]


def test_a_change_of_a_large_array_between_items_raises(client, define_program):
    module = define_program(format_program("FIELD[0] = slope", length=2 << 20), "script")
    with pytest.raises(pickle.PicklingError, match="changes the variable 'FIELD'"):
        ro.map(module.function, module.generate_items())


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize("statement", ["SLOPE = slope", "Settings.slope = slope"])
def test_a_rerun_has_the_variables_of_its_iteration(client, define_program, statement, location):
    module = define_program(format_program(statement, call="1 / item()"), location)
    with pytest.raises(ZeroDivisionError) as caught:
        ro.map(module.function, module.generate_items())
    with pytest.raises(ZeroDivisionError):
        ro.get_fault(caught.value).rerun_task()
    assert module.get_slope() == 11


def test_a_lambda_item_keeps_a_global_that_the_task_initialized(client, define_program):
    source = """
        SCALE, IS_LOADED = 1, False
        MODELS = {index: lambda: SCALE for index in range(200)}
        def evaluate_model(model):
            global SCALE, IS_LOADED
            if not IS_LOADED:
                SCALE, IS_LOADED = 7, True
            return model()
    """
    module = define_program(source, "script")
    for models in (module.MODELS.values(), iter(module.MODELS.values())):
        assert set(ro.map(module.evaluate_model, models)) == {7}


def test_an_item_that_its_iterator_registers_keeps_its_identity(client):
    class Station:
        pass

    def generate_stations():
        for index in range(5):
            weights[station := Station()] = index
            yield station

    weights = {}
    actual = ro.map(lambda station: (weights[station], len(weights)), generate_stations())
    assert actual == [(index, index + 1) for index in range(5)]


INDIRECT_PROGRAM = """
    import functools, pandas as pd, threading
    FRAME, CONFIG, TRAIN, TEST = pd.DataFrame({"a": range(5)}), {}, np.zeros(3), np.ones(3)
    GUARDED = {"lock": threading.Lock()}
    def generate_items():
        global threshold, current, buffer
        for threshold in range(40):
            CONFIG["scale"] = GUARDED["scale"] = read_attribute.scale = threshold
            current, buffer = (TRAIN, TEST)[threshold % 2], []
            yield threshold
    def read_query(_): return len(FRAME.query("a > @threshold"))
    def read_default(_, options=CONFIG): return options["scale"]
    def read_keyword(_, *, options=CONFIG): return options["scale"]
    def read_attribute(_): return read_attribute.scale
    def read_guarded(_): return GUARDED["scale"]
    def compare_identity(_): return current is TRAIN
    def append_item(item): return buffer.append(item) or len(buffer)
    dispatch_item = functools.singledispatch(lambda _: None)
    dispatch_item.register(int, lambda _: threshold)
"""


@pytest.mark.parametrize(
    "name",
    [
        "read_query",
        "read_default",
        "read_keyword",
        "read_attribute",
        "read_guarded",
        "compare_identity",
        "append_item",
        "dispatch_item",
    ],
)
def test_a_call_has_the_indirect_variables_of_its_iteration(client, define_program, name):
    module = define_program(INDIRECT_PROGRAM, "module" if name == "read_guarded" else "script")
    function = getattr(module, name)
    assert ro.map(function, module.generate_items()) == list(map(function, module.generate_items()))


class Station:
    height = 0


def set_cell(frame, value):
    frame.iloc[0, 0] = value


LARGE_OBJECTS = {
    "array": (lambda: np.zeros(LARGE_LENGTH), lambda values, value: values.fill(value)),
    "frame": (lambda: pd.DataFrame({"a": np.zeros(LARGE_LENGTH)}), set_cell),
    "attributes": (lambda: xr.DataArray(np.zeros(LARGE_LENGTH)), lambda array, a: array.attrs.update(a=a)),
    "instances": (lambda: [Station() for _ in range(9000)], lambda items, a: vars(items[-1]).update(a=a)),
}


@pytest.mark.parametrize("name", LARGE_OBJECTS)
def test_a_change_of_a_large_object_raises_although_it_is_undone(client, monkeypatch, name):
    monkeypatch.setattr(variable_history, "MAX_HISTORY_BYTES", 8 << 20)
    create_object, assign_value = LARGE_OBJECTS[name]
    large_object = create_object()

    def generate_items():
        for value in (0, 0, 0, 1, 0):
            assign_value(large_object, value)
            yield value

    with pytest.raises(pickle.PicklingError, match="changes the variable 'large_object'"):
        ro.map(lambda _: len(large_object), generate_items())


OBJECT_READERS = {
    "array": lambda values: values[-1],
    "frame": lambda frame: frame.iloc[0, 0],
    "attributes": lambda array: array.attrs["a"],
    "instances": lambda items: items[-1].a,
}


@pytest.mark.parametrize("name", LARGE_OBJECTS)
def test_an_undone_change_of_a_large_object_is_not_missed_at_the_default_limit(client, name):
    create_object, assign_value = LARGE_OBJECTS[name]
    large_object, read_value, expected = create_object(), OBJECT_READERS[name], [0, 0, 0, 1, 0]

    def generate_items():
        for value in expected:
            assign_value(large_object, value)
            yield value

    with pytest.raises(pickle.PicklingError) if name == "instances" else contextlib.nullcontext():
        assert ro.map(lambda _: read_value(large_object), generate_items()) == expected


def test_a_few_changes_of_a_large_object_are_replayed(client):
    def generate_items():
        for value in (0, 0, 1, 1, 0):
            set_cell(frame, value)
            yield value

    frame = pd.DataFrame({"a": np.zeros(LARGE_LENGTH)})
    assert ro.map(lambda _: frame.a.sum(), generate_items()) == [0, 0, 1, 1, 0]


def test_an_object_whose_pickle_counts_its_calls_is_constant(client):
    values = np.zeros(LARGE_LENGTH), pytest.importorskip("matplotlib.colors").Normalize(0, 2)
    assert ro.map(lambda index: float(values[1](index)), (index % 2 for index in range(20))) == [0, 0.5] * 10


@pytest.mark.parametrize("filename", ["input.nc", "input.zarr"])
@pytest.mark.parametrize("read_variable", [np.asarray, xr.DataArray.load])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_loading_a_variable_is_no_change_but_writing_to_it_is(client, tmp_path, filename, read_variable):
    def generate_names():
        for name in dataset:
            values = np.asarray(read_variable(dataset[name]))
            values[0] += name == "f"
            yield name

    source = xr.Dataset(dict.fromkeys("abcdefg", ("x", np.zeros(LARGE_LENGTH))))
    (source.to_netcdf if filename.endswith(".nc") else source.to_zarr)(tmp_path / filename)
    with xr.open_dataset(tmp_path / filename) as dataset:
        actual = ro.map(lambda _: float(dataset.f[0]), generate_names())
    with xr.open_dataset(tmp_path / filename) as dataset:
        assert actual == [float(dataset.f[0]) for _ in generate_names()]


class CountedPickle:
    """It has another pickle each time."""

    def __init__(self):
        self.counter = iter(range(1000))

    def __getstate__(self):
        return {"count": next(self.counter)}


def test_an_item_without_a_stable_pickle_keeps_its_identity_or_raises(client):
    def is_captured(item):
        return item is objects[0]

    objects = np.array([CountedPickle()])
    assert ro.map(is_captured, objects.flat) == [True]
    with pytest.raises(pickle.PicklingError, match=r"list\(items\)"):
        ro.map(is_captured, (item for item in objects))


def read_frame(frame, index):
    return frame.loc["2000-01-02"], frame.resample("D").a.sum(), frame.to_numpy(), next(frame.itertuples())


@pytest.mark.parametrize("kind", ["dataset", "file", "frame", "masked", "sparse"])
def test_an_iterator_may_read_large_objects(client, tmp_path, kind):
    values, times = np.arange(LARGE_LENGTH), pd.date_range("2000", periods=LARGE_LENGTH, freq="min")
    dataset = xr.Dataset({"a": ("time", values + 1.0)}, {"time": times})
    dataset.to_netcdf(path := tmp_path / "input.nc")
    create_object, read_object = {
        "dataset": (dataset.copy, lambda item, _: (item.a.sel(time="2000-02"), item.time.dt.day, repr(item))),
        "file": (lambda: xr.open_dataset(path), lambda item, _: item.a.max()),
        "frame": (
            lambda: pd.DataFrame({"a": values + 1.0, "b": values % 2}, times.copy(deep=True)),
            read_frame,
        ),
        "masked": (lambda: np.ma.masked_less(values, 5), lambda item, _: item.filled()),
        "sparse": (lambda: scipy.sparse.csr_array(values[None]), lambda item, _: (item.max(), item.sum())),
    }[kind]
    objects = [create_object() for _ in range(3)]
    indices = (index for index, item in enumerate(objects) if read_object(item, index) is not None)
    assert ro.map(lambda index: index + len(objects), indices) == [3, 4, 5]


@pytest.mark.parametrize(
    ("create_items", "expected_count"),
    [
        (lambda: itertools.product(range(5), range(4)), 0),
        (lambda: enumerate(zip(np.arange(20), [0] * 20, strict=True)), 0),
        (lambda: enumerate(index for index in range(20)), 1),
    ],
)
def test_a_constant_table_is_not_copied_for_each_item(client, monkeypatch, create_items, expected_count):
    table, copies, copy_value = {0: 0.5}, [], variable_history._ValuePickler
    monkeypatch.setattr(
        variable_history, "_ValuePickler", lambda item: copies.append(item) or copy_value(item)
    )
    assert ro.map(lambda _: table[0], create_items()) == [0.5] * 20
    assert sum(item is table for item in copies) == expected_count


class Pipeline:
    state = None

    def generate_items(self, update_state):
        for index in range(12):
            self.state, self.scale = update_state(self.state, index), index
            yield index


STATE_UPDATES = {
    "history": lambda _, index: np.full(1_000_000, index) if index else None,
    "in place": lambda state, index: np.zeros(LARGE_LENGTH) if state is None else np.add(state, 1, out=state),
    "unpicklable": lambda _, index: (item for item in ()) if index % 11 else None,
}


@pytest.mark.parametrize("name", STATE_UPDATES)
def test_an_attribute_that_cannot_be_replayed_raises_only_if_it_is_used(client, name):
    def map_items(function):
        return ro.map(function, pipeline.generate_items(STATE_UPDATES[name]))

    def read_attributes(_):
        return pipeline.scale, pipeline.state is None

    def catch_error(_):
        with contextlib.suppress(Exception):
            return pipeline.state[0]

    pipeline = Pipeline()
    expected = list(map(read_attributes, pipeline.generate_items(STATE_UPDATES[name])))
    assert map_items(read_attributes) == expected
    with pytest.raises(pickle.PicklingError, match="changes the variable 'state'"):
        map_items(lambda _: pipeline.state is None or pipeline.state[0])
    with pytest.raises(pickle.PicklingError, match="changes the variable 'state'"):
        map_items(catch_error)
