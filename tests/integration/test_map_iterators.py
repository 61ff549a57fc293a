"""reorder.map raises if its iterator changes a variable that the calls use, and accepts other iterators."""

import functools
import io
import itertools
import logging
import pickle
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr

import reorder as ro
from reorder.primitives.items import pack_items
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


def expect_refusal(name=""):
    return pytest.raises(pickle.PicklingError, match=f"changes the variable '{name}.*list\\(items\\)")


def format_program(statement, item="lambda: get_slope()", call="item()", length=1):
    return PROGRAM.format(
        statement=statement, expression=ASSIGNMENTS[statement], item=item, call=call, length=length
    )


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(("item", "call"), [("lambda: get_slope()", "item()"), ("0", "get_slope()")])
@pytest.mark.parametrize("statement", ASSIGNMENTS)
def test_a_changed_variable_raises(client, define_program, statement, item, call, location):
    module = define_program(format_program(statement, item, call), location)
    with expect_refusal():
        ro.map(module.function, module.generate_items())
    items = list(module.generate_items())
    assert ro.map(module.function, items) == list(map(module.function, items))


def test_a_change_of_a_large_array_between_items_raises(client, define_program):
    module = define_program(format_program("FIELD[0] = slope", length=2 << 20), "script")
    with pytest.raises(pickle.PicklingError, match="changes the variable 'FIELD'"):
        ro.map(module.function, module.generate_items())


def test_a_variable_that_returns_to_its_first_value_raises(client, define_program):
    module = define_program("def function(_): return SEASON", "script")
    with expect_refusal("SEASON"):
        ro.map(module.function, (0 for module.SEASON in ("wet", "dry", "wet")))


def test_a_parameter_that_is_varied_and_restored_raises(client):
    def vary_parameters():
        yield "baseline"
        for name in parameters:
            parameters[name] *= 2
            yield name
            parameters[name] /= 2

    parameters = {"albedo": 0.3, "emissivity": 0.6}
    with expect_refusal("parameters"):
        ro.map(lambda _: sum(parameters.values()), vary_parameters())


@pytest.mark.parametrize(
    "iterator",
    [
        "(FIELD.fill(value) for value in VALUES)",
        "(VIEW.fill(value) for value in VALUES)",
        "map(VIEW.fill, VALUES)",
        "map(lambda value: Writer().write_value(value), VALUES)",
        "(globals()['FI' + 'ELD'].fill(value) for value in VALUES)",
    ],
)
def test_a_late_change_in_place_that_is_undone_raises(client, define_program, iterator):
    source = f"""
        FIELD, VALUES = np.zeros(4), [0] * 100 + [1, 0]
        VIEW = FIELD[:2]
        class Writer:
            def write_value(self, value): VIEW[0] = value
        def create_iterator(): return {iterator}
        def function(_): return FIELD[0]
    """
    program = define_program(source, "script")
    with expect_refusal("FIELD"):
        ro.map(program.function, program.create_iterator())


def test_a_variable_that_the_iterator_cannot_reach_is_not_compared_at_each_item(client, monkeypatch):
    get_state, states = pd.DataFrame.__getstate__, []
    frame = pd.DataFrame({"name": ["a", "b"]})
    monkeypatch.setattr(pd.DataFrame, "__getstate__", lambda self: states.append(0) or get_state(self))
    pack_items(lambda _: len(frame), (str(index) for index in range(100)))
    assert 0 < len(states) < 10


def test_an_attribute_that_is_assigned_late_and_restored_raises(client):
    class Model:
        scale = 0

    with expect_refusal("scale"):
        ro.map(lambda _: Model.scale, (0 for Model.scale in [0] * 100 + [1, 0]))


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


INDIRECT_PROGRAM = """
    import functools, pandas as pd, threading
    FRAME, CONFIG, TRAIN, TEST = pd.DataFrame({"a": range(5)}), {}, np.zeros(3), np.ones(3)
    GUARDED = {"lock": threading.Lock()}
    def generate_items():
        global threshold, current
        for threshold in range(40):
            CONFIG["scale"] = GUARDED["scale"] = read_attribute.scale = threshold
            current = (TRAIN, TEST)[threshold % 2]
            yield threshold
    def read_query(_): return len(FRAME.query("a > @threshold"))
    def read_default(_, options=CONFIG): return options["scale"]
    def read_keyword(_, *, options=CONFIG): return options["scale"]
    def read_attribute(_): return read_attribute.scale
    def read_guarded(_): return GUARDED["scale"]
    def compare_identity(_): return current is TRAIN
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
        "dispatch_item",
    ],
)
def test_a_changed_indirect_variable_raises(client, define_program, name):
    module = define_program(INDIRECT_PROGRAM, "module" if name == "read_guarded" else "script")
    with expect_refusal():
        ro.map(getattr(module, name), module.generate_items())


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


OBJECT_READERS = {
    "array": lambda values: values[-1],
    "frame": lambda frame: frame.iloc[0, 0],
    "attributes": lambda array: array.attrs["a"],
    "instances": lambda items: items[-1].a,
}


@pytest.mark.parametrize("name", LARGE_OBJECTS)
@pytest.mark.parametrize("values", [(0, 0, 1), (0, 0, 0, 1, 0)], ids=["lasting", "undone"])
def test_a_change_of_a_large_object_raises(client, name, values):
    create_object, assign_value = LARGE_OBJECTS[name]
    large_object, read_value = create_object(), OBJECT_READERS[name]
    with expect_refusal():
        ro.map(lambda _: read_value(large_object), (assign_value(large_object, value) for value in values))


def test_an_object_whose_pickle_counts_its_calls_is_constant(client):
    values = np.zeros(LARGE_LENGTH), pytest.importorskip("matplotlib.colors").Normalize(0, 2)
    assert ro.map(lambda index: float(values[1](index)), (index % 2 for index in range(20))) == [0, 0.5] * 10


@pytest.mark.parametrize("filename", ["input.nc", "input.zarr"])
@pytest.mark.parametrize("read_variable", [np.asarray, xr.DataArray.load])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_loading_a_variable_is_no_change(client, tmp_path, filename, read_variable):
    def generate_names():
        for name in dataset:
            read_variable(dataset[name])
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


PIPELINE_PROGRAM = """
    import functools
    COUNT, LOG = 0, []
    @functools.cache
    def get_offset(index): return index
    class Pipeline:
        def __init__(self): self.count, self.scale = 0, 2
        @functools.cached_property
        def weight(self): return 1
        def __iter__(self):
            global COUNT
            for index in range(4):
                COUNT += 1
                self.count += index and self.weight
                LOG.append(get_offset(index))
                yield index
        def process_item(self, item): return self.weight * self.scale * item + get_offset(0)
        def report_progress(self): return COUNT, self.count, LOG
"""


@pytest.mark.parametrize("location", ["script", "module"])
def test_an_iterator_may_count_and_fill_caches(client, define_program, location):
    pipeline = define_program(PIPELINE_PROGRAM, location).Pipeline()
    assert ro.map(pipeline.process_item, pipeline) == [0, 2, 4, 6]
    assert pipeline.report_progress() == (4, 3, [0, 1, 2, 3])


def test_an_iterator_may_log_and_draw_from_a_captured_generator(client):
    def generate_numbers():
        for index in range(4):
            logger.warning("item %d is %f", index, generator.random())
            yield index

    logger, generator = logging.getLogger("own.iterator"), np.random.default_rng(0)
    results = ro.map(lambda index: (logger.name, index + int(generator.random())), generate_numbers())
    assert results == [("own.iterator", index) for index in range(4)]


def test_common_iterators_are_accepted(client, tmp_path):
    frame = pd.DataFrame({"key": [1, 1, 2], "value": [1, 2, 4]})
    assert ro.map(lambda pair: pair[1].value.sum() + len(frame), frame.groupby("key")) == [6, 7]
    assert ro.map(lambda pair: pair[1].value + len(frame), frame.iterrows()) == [4, 5, 7]
    array = xr.DataArray([1, 2, 4], {"key": ("x", [1, 1, 2])}, "x")
    assert ro.map(lambda pair: int(pair[1].sum()) + array.size, array.groupby("key")) == [6, 7]
    assert ro.map(len, (list(group) for _, group in itertools.groupby("aab"))) == [2, 1]
    (tmp_path / "a.txt").touch()
    assert ro.map(lambda path: path.relative_to(tmp_path).name, tmp_path.glob("*.txt")) == ["a.txt"]


def test_a_progress_bar_is_accepted(client):
    progress_bar = pytest.importorskip("tqdm").tqdm(range(-3, 0), file=io.StringIO())
    assert ro.map(abs, progress_bar) == [3, 2, 1]


class Parameters:
    albedo, run_count = 0.3, 0

    def render(self):
        return "{0.albedo}".format(self)  # noqa: UP030, UP032


@pytest.mark.parametrize("holder", ["variable", "method", "partial", "container"])
def test_a_change_of_an_attribute_that_only_a_library_reads_raises(client, holder):
    def vary_albedo():
        for parameters.albedo in (0.1, 0.5):
            yield 0
        parameters.albedo = 0.3

    template, parameters = "{0.albedo}", Parameters()
    models = [parameters]
    functions = {
        "variable": lambda _: template.format(parameters),
        "method": lambda _: parameters.render(),
        "partial": functools.partial(template.format, parameters),
        "container": lambda index: template.format(models[index]),
    }
    with pytest.raises(pickle.PicklingError, match="albedo"):
        ro.map(functions[holder], vary_albedo())


def test_an_iterator_may_change_an_attribute_beside_those_that_the_calls_read(client):
    def count_runs():
        for parameters.run_count in range(3):
            yield 0

    parameters = Parameters()
    assert ro.map(lambda _: parameters.albedo, count_runs()) == [0.3] * 3


@pytest.mark.parametrize("holder", ["item", "variable", "constant"])
def test_an_iterator_that_rewrites_a_file_of_the_calls_raises(client, tmp_path, monkeypatch, holder):
    def write_namelists():
        for text in "121":
            path.write_text(text)
            yield path if holder == "item" else None

    monkeypatch.chdir(tmp_path)
    path = tmp_path / "input.nml"
    functions = {
        "item": lambda item: item.read_text(),
        "variable": lambda _: path.read_text(),
        "constant": lambda _: Path("input.nml").read_text(),
    }
    with pytest.raises(pickle.PicklingError, match=r"changes the file .*input\.nml"):
        ro.map(functions[holder], write_namelists())


def test_an_iterator_may_write_a_file_for_each_item(client, tmp_path):
    def write_namelists():
        for text in "123":
            (path := tmp_path / f"{text}.nml").write_text(text)
            yield path

    assert ro.map(Path.read_text, write_namelists()) == ["1", "2", "3"]


def test_an_object_may_count_its_items_beside_closures_and_other_classes(client):
    class Job:
        item_count, factor, parameters = 0, 2, Parameters()

        def __enter__(self):
            return self

        def generate_items(self):
            for self.item_count in range(3):
                yield 3

        def process(self, stop):
            return sum(self.factor * value for value in range(stop)), self.parameters.render()

    job = Job()
    assert ro.map(job.process, job.generate_items()) == [(6, "0.3")] * 3


def test_an_iterator_may_change_the_mode_of_a_file(client, tmp_path):
    def protect_downloads():
        (path := tmp_path / "download").write_bytes(bytes(2 << 20))
        yield path
        path.chmod(0o444)

    assert ro.map(lambda path: len(path.read_bytes()), protect_downloads()) == [2 << 20]
