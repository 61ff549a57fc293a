"""No launch uses what another launch left in an installed package, or tiles from its previous version."""

import importlib
import os
import sys
import textwrap
import time

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.user_code import client_settings, deferral
from reorder.user_code.package_scope import find_dependencies
from tests.capacity_support import VALUES, connect_with_capacity
from tests.fusion_support import force_fusion, pause_dispatch
from tests.integration.test_user_modules import get_values
from tests.log_support import read_coordinator_files

TILE_COUNT = 4
SLOW_TILE_SECONDS = 0.15


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("installation")


@pytest.fixture(scope="module")
def cluster(root):
    (root / "site-packages").mkdir()
    (root / "targeted-1.dist-info").mkdir()
    (root / "targeted-1.dist-info/RECORD").write_text("targeted/__init__.py,,")
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(root)
        patch.syspath_prepend(root / "site-packages")
        patch.setattr(sys, "dont_write_bytecode", True)
        options = {"nodes": 2, "executors_per_node": 1, "memory_limit": "128MiB"}
        with ro.LocalCluster(**options, data_directory=get_data_directory(root)) as cluster:
            yield cluster


def get_data_directory(root):
    return root.parent / f"{root.name}-data"


@pytest.fixture
def client(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        yield client


@pytest.fixture
def install_module(root, client):
    def write_and_import(name, source, directory="site-packages"):
        (root / directory / f"{name}.py").write_text(textwrap.dedent(source))
        importlib.invalidate_caches()
        return importlib.reload(sys.modules[name]) if name in sys.modules else importlib.import_module(name)

    return write_and_import


def retry_after_repair(get_factor, repair):
    """Return the factor that each tile had in the retry. Only the last tile rejects the first factor, 10."""

    def scale_tile(tile):
        time.sleep(SLOW_TILE_SECONDS)
        if tile[0] == TILE_COUNT and get_factor() == 10 and not tile[1]:
            raise ValueError("rejected")
        return tile * 0 + get_factor()

    values = np.stack([np.arange(1.0, TILE_COUNT + 1), np.zeros(TILE_COUNT)], axis=1).ravel()
    array = ro.asarray(values, chunks=2)
    with pytest.raises(ValueError, match="rejected"):
        ro.map_blocks(scale_tile, array, dtype=float)
    repair(array)
    return set(ro.map_blocks(scale_tile, array, dtype=float).compute())


def test_a_retry_adopts_tiles_of_an_unchanged_package(client, install_module):
    module = install_module("unchanged", "def get_factor(): return 10")
    assert retry_after_repair(module.get_factor, lambda array: array.__setitem__(-1, 1)) == {10}
    assert client.get_stats()["tasks_reused"] > 0


def test_a_retry_adopts_tiles_of_a_package_outside_site_packages_that_reads_its_data(client, root):
    (directory := root / "targeted").mkdir()
    (directory / "factor.txt").write_text("10")
    source = "with open(__path__[0] + '/factor.txt') as file: _text = file.read()\n"
    (directory / "__init__.py").write_text(source + "def get_factor(): return int(_text)")
    importlib.invalidate_caches()
    get_factor = importlib.import_module("targeted").get_factor
    assert retry_after_repair(get_factor, lambda array: array.__setitem__(-1, 1)) == {10}
    assert client.get_stats()["tasks_reused"] > 0


def test_a_retry_adopts_no_tile_after_an_indirect_dependency_changed(client, install_module):
    install_module("inner", "def get_factor(): return 10")
    outer = install_module("outer", "import inner\ndef get_factor(): return inner.get_factor()")
    factors = retry_after_repair(
        outer.get_factor, lambda _: install_module("inner", "get_factor = lambda: 2")
    )
    assert factors == {2} and client.get_stats()["tasks_reused"] == 0


@pytest.mark.long_except("True")
@pytest.mark.parametrize("is_lazy", [False, True])
def test_a_retry_adopts_no_tile_after_an_imported_constant_changed(client, install_module, is_lazy):
    install_module(name := f"constant_{is_lazy}", "_factor = 10")
    statement = f"from {name} import _factor"
    source = (
        f"def get_factor(): {statement}; return _factor"
        if is_lazy
        else f"{statement}\nget_factor = lambda: _factor"
    )
    outer = install_module(f"importer_{is_lazy}", source + "\ndef call(): return get_factor()")
    assert name in find_dependencies([outer.__name__], follows_platform=True)
    assert retry_after_repair(outer.call, lambda _: install_module(name, "_factor = 2")) == {2}
    assert client.get_stats()["tasks_reused"] == 0


CACHING_SOURCES = {
    "cache": "import functools\n@functools.cache\ndef get_factor(): return float(open({path!r}).read())",
    "import": "_factor = float(open({path!r}).read())\ndef get_factor(): return _factor",
}


@pytest.mark.long
@pytest.mark.parametrize("directory", ["site-packages", "."])
@pytest.mark.parametrize("kind", CACHING_SOURCES)
def test_a_retry_adopts_no_tile_after_a_cached_file_changed(
    client, install_module, tmp_path, kind, directory
):
    (path := tmp_path / "factor.txt").write_text("10")
    time.sleep(0.05)  # Otherwise the file is too new to be verified, and each task gets a new executor.
    source = "__reorder_installed__ = True\n" + CACHING_SOURCES[kind].format(path=str(path))
    module = install_module(f"{kind}_{len(directory)}", source, directory)
    assert get_values(lambda tile: tile + module.get_factor()) == {10}
    assert retry_after_repair(module.get_factor, lambda _: path.write_text("2")) == {2}
    assert client.get_stats()["tasks_reused"] == 0


@pytest.mark.long
@pytest.mark.parametrize("pattern", ["{0}/factor.nc", "{0}/fac{{}}.nc", "fac{{}}.nc", "{0}"])
def test_a_retry_adopts_no_tile_after_an_absent_file_appeared(client, tmp_path, monkeypatch, pattern):
    monkeypatch.chdir(tmp_path)
    path, text = tmp_path / "factor.nc", pattern.format(tmp_path)
    time.sleep(0.05)  # Otherwise the directory is too new to be verified, and no tile has a key.

    def read_factor():
        name = text.format("tor") if text.endswith("nc") else os.path.join(text, f"factor{os.extsep}nc")
        try:
            with netCDF4.Dataset(name) as file:
                return file.factor
        except FileNotFoundError:
            return 10

    def create_file(_):
        with netCDF4.Dataset(path, "w") as file:
            file.factor = 2

    assert retry_after_repair(read_factor, create_file) == {2}
    assert client.get_stats()["tasks_reused"] == 0


def test_a_retry_of_map_adopts_no_item_whose_absent_file_appeared(client, tmp_path):
    def read_factor(path):
        time.sleep(SLOW_TILE_SECONDS)
        try:
            with netCDF4.Dataset(path) as file:
                return file.factor
        except FileNotFoundError:
            if path.endswith("3.nc"):
                raise
            return 10

    paths = [str(tmp_path / f"{index}.nc") for index in range(4)]
    with pytest.raises(FileNotFoundError):
        ro.map(read_factor, paths)
    for path in paths:
        with netCDF4.Dataset(path, "w") as file:
            file.factor = 2
    assert ro.map(read_factor, paths) == [2] * 4


SETTINGS_SOURCE = """
    class Config:
        level = 0
    config, OPTIONS = Config(), {}
    SCALE = 0
    _scale = 0
    def set_scale(scale):
        global _scale
        _scale = scale
    def get_total():
        return _scale + config.level + len(OPTIONS) + SCALE
"""
CHANGES = {
    "setter": lambda module: module.set_scale(1),
    "dictionary": lambda module: module.OPTIONS.update(units="K"),
    "object": lambda module: setattr(module.config, "level", 1),
    "class": lambda module: setattr(module.Config, "level", 1),
}


@pytest.mark.long_except("setter", "object")
@pytest.mark.parametrize("name", CHANGES)
def test_the_change_of_a_successful_launch_reaches_no_later_one(install_module, name):
    module, change = install_module(f"settings_{name}", SETTINGS_SOURCE), CHANGES[name]
    assert get_values(lambda tile: (change(module), tile + module.get_total())[1]) == {1}
    assert get_values(lambda tile: tile + module.get_total()) == {0}


def test_an_assignment_of_the_client_applies_while_it_lasts(install_module):
    module = install_module("assigned", SETTINGS_SOURCE)
    module.SCALE = 20
    module.set_scale(1)
    assert get_values(lambda tile: tile + module.get_total()) == {21}
    module.SCALE = 0
    assert get_values(lambda tile: tile + module.get_total()) == {1}


def test_the_private_state_of_the_client_stays_there(install_module):
    source = """
        table = None
        is_ready = False
        def get_entry():
            global is_ready, table
            if not is_ready:
                table, is_ready = range(7), True
            return len(table)
    """
    module = install_module("tables", source)
    assert module.get_entry() == 7
    assert get_values(lambda tile: tile + module.get_entry()) == {7}


def test_a_seeded_generator_of_a_package_gives_distinct_draws(install_module):
    source = """
        import numpy
        generator = numpy.random.default_rng(0)
        def draw(tile):
            return tile + generator.random()
    """
    module = install_module("sampling", source)
    draws = [ro.map_blocks(module.draw, ro.zeros(12, chunks=1), dtype=float).compute() for _ in range(2)]
    assert len(np.unique(draws)) == 24


def test_a_cached_object_outlasts_launches(install_module):
    source = """
        import numpy, time
        _model = None
        def get_load_time():
            global _model
            _model = _model or numpy.array(time.time())
            return _model
    """
    module = install_module("models", source)
    load_times = get_values(lambda tile: tile + module.get_load_time())
    assert get_values(lambda tile: module.get_load_time() - tile) == load_times


def test_a_hard_link_to_an_imported_file_replaces_no_executor(install_module, root):
    """uv and conda link the files of their cache into each environment that they create."""
    (table := root / "site-packages/linked.txt").write_text("1")
    source = f"import os\nopen({str(table)!r}).close()\ndef get_pid(tile): return tile + os.getpid()"
    module = install_module("linked", source)
    links = {root / "code_link": module.__file__, root / "table_link": table}
    pids = get_values(module.get_pid)
    for link, target in links.items():
        link.hardlink_to(target)
    assert get_values(module.get_pid) == pids
    for link in links:
        link.unlink()
    assert get_values(module.get_pid) == pids


@pytest.mark.parametrize("action", ["utime", "unlink"])
def test_an_executor_is_replaced_when_a_linked_file_is_overwritten(install_module, root, action):
    module = install_module(name := f"overwritten_{action}", "def add_one(tile): return tile + 1")
    (link := root / f"{name}_link").hardlink_to(module.__file__)
    assert get_values(module.add_one) == {1}
    status = link.stat()
    module = install_module(name, "def add_one(tile): return tile + 2")
    if action == "utime":
        os.utime(link, ns=(status.st_atime_ns, status.st_mtime_ns))
    else:
        link.unlink()
    assert get_values(module.add_one) == {2}


def test_no_variable_is_stored_on_a_coordinator(client, cluster, monkeypatch):
    monkeypatch.setenv("REORDER_TEST_TOKEN", token := os.urandom(8).hex())
    lengths = ro.map_blocks(
        lambda tile: tile + len(os.environ["REORDER_TEST_TOKEN"]), ro.zeros(4), dtype=float
    )
    client.publish("lengths", lengths)
    client.sync(durable=True)
    assert lengths.max() == len(token)
    data = read_coordinator_files(cluster)
    assert b"lengths" in data and token.encode() not in data


CONFIGURATION_SOURCE = """
    import dataclasses, math, os
    SCALE = 0
    LOWER, UPPER = 0, 0
    ANGLE = 0 * math.pi
    OPTIONS = {"levels": {"surface": 0}}
    WEIGHTS = [0]
    OFFSETS = {"version": 3}
    IS_SHIFTED = "REORDER_TEST_SHIFT" in os.environ
    _table = None
    def set_table(table):
        global _table
        _table = table
    @dataclasses.dataclass
    class Settings:
        level: int = 0
    class Model:
        level = 0
    settings = Settings()
    def get_offset():
        return 0
    def get_total(options=OPTIONS):
        total = SCALE + UPPER + ANGLE + options["levels"]["surface"] + sum(WEIGHTS)
        total += 3 - sum(OFFSETS.values()) + 3 * IS_SHIFTED + (0 if _table is None else _table.max())
        return total + settings.level + Model.level + get_offset()
"""
ASSIGNMENTS = {
    "constant": lambda module, value: setattr(module, "SCALE", value),
    "unpacked": lambda module, value: setattr(module, "UPPER", value),
    "computed": lambda module, value: setattr(module, "ANGLE", value),
    "dictionary": lambda module, value: module.OPTIONS["levels"].update(surface=value),
    "list": lambda module, value: module.WEIGHTS.append(value - sum(module.WEIGHTS)),
    "object": lambda module, value: setattr(module.settings, "level", value),
    "class": lambda module, value: setattr(module.Model, "level", value),
    "cleared": lambda module, value: module.OFFSETS.clear() if value else module.OFFSETS.update(version=3),
    "flag": lambda module, value: setattr(module, "IS_SHIFTED", bool(value)),
    "array": lambda module, value: module.set_table(np.full(10_000, value) if value else None),
    "function": lambda module, value: setattr(module, "get_offset", lambda: value),
}


def install_package(root, name, source):
    """Return a package whose function calls the function get_total of its submodule config."""
    (directory := root / "site-packages" / name).mkdir()
    (directory / "config.py").write_text(textwrap.dedent(source))
    (directory / "__init__.py").write_text(
        "from . import config\ndef add_total(tile): return tile + config.get_total()"
    )
    importlib.invalidate_caches()
    return importlib.import_module(name)


@pytest.mark.long_except("constant", "dictionary", "function", "object")
@pytest.mark.parametrize("name", ASSIGNMENTS)
def test_a_setting_of_a_module_that_the_function_does_not_name_applies(client, root, name):
    package = install_package(root, f"configured_{name}", CONFIGURATION_SOURCE)
    for value in (0, 3, 0):
        ASSIGNMENTS[name](package.config, value)
        assert get_values(package.add_total) == {value}


def test_a_generator_and_a_global_seed_of_a_submodule_give_distinct_draws(client, root):
    for index, expression in enumerate(
        ["generator", "numpy.random", "default", "Model.rng", "model.own_rng"]
    ):
        source = f"""
            import numpy
            numpy.random.seed(0)
            generator = numpy.random.default_rng(0)
            class Model:
                rng = numpy.random.default_rng(1)
            model = Model()
            model.own_rng = numpy.random.default_rng(2)
            def get_total(default=numpy.random.default_rng(3)): return {expression}.random()
        """
        assert len(get_values(install_package(root, f"seeded_{index}", source).add_total)) == 12


@pytest.mark.parametrize("owner", ["STATE", "vars(state)"])
def test_no_part_of_a_lazily_built_object_is_sent(client, root, owner):
    source = f"""
        import types
        STATE, state = {{"length": 0, "table": None}}, types.SimpleNamespace(length=0, table=None)
        def get_total():
            if not {owner}["length"]:
                {owner}.update(length=7, table=range(7))
            return len({owner}["table"])
    """
    package = install_package(root, f"lazy_{len(owner)}", source)
    assert package.config.get_total() == 7
    assert get_values(package.add_total) == {7}


def test_an_inherited_variable_that_a_package_reads_is_sent(client, root, monkeypatch):
    source = "import os\ndef get_total(): return int(os.environ.get('REORDER_TEST_LEVEL', 0))"
    package = install_package(root, "inherited", source)
    monkeypatch.setenv("REORDER_TEST_LEVEL", "4")
    client_settings.record_changed_variables()
    client_settings._changed_names.remove(b"REORDER_TEST_LEVEL")
    assert get_values(package.add_total) == {4}


@pytest.mark.parametrize("directory", ["site-packages", ".hidden"])
def test_an_executor_is_replaced_when_a_file_that_an_import_read_changes(install_module, root, directory):
    (path := root / directory / "table.txt").parent.mkdir(exist_ok=True)
    path.write_text("1")
    source = f"_text = open({str(path)!r}).read()\ndef add_entry(tile): return tile + int(_text)"
    module = install_module(f"table_{len(directory)}", source)
    assert get_values(module.add_entry) == {1}
    path.write_text("2")
    assert get_values(module.add_entry) == {2}


ENGINE_SOURCE = """
import os, numpy, xarray
from xarray.core import indexing

OFFSET = int(os.environ.get("REORDER_TEST_OFFSET", 0))

def add_offset(tile):
    return tile + OFFSET

class Reader(xarray.backends.BackendArray):
    def __init__(self, path):
        self.path, self.shape, self.dtype = path, numpy.load(path).shape, numpy.dtype(float)

    def __getitem__(self, key):
        support, values = indexing.IndexingSupport.BASIC, numpy.load(self.path)
        return indexing.explicit_indexing_adapter(key, self.shape, support, values.__getitem__)

class Engine(xarray.backends.BackendEntrypoint):
    def open_dataset(self, path, drop_variables=None):
        return xarray.Dataset({"v": (("t", "y", "x"), indexing.LazilyIndexedArray(Reader(str(path))))})
"""


@pytest.fixture
def engine_module(tmp_path, monkeypatch):
    """Only the function add_offset depends on the variable, which the caller's cluster may inherit."""
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "offset_engine.py").write_text(ENGINE_SOURCE)
    np.save(tmp_path / "values.npy", VALUES)
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("REORDER_TEST_OFFSET", "3")
    yield importlib.import_module("offset_engine")
    del sys.modules["offset_engine"]


def start_cluster(monkeypatch, inherits_offset):
    with monkeypatch.context() as patch:
        if not inherits_offset:
            patch.delenv("REORDER_TEST_OFFSET")
        return ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB")


def open_with_engine(module, directory):
    return xr.open_dataset(directory / "values.npy", engine=module.Engine, chunks={"y": 4, "x": 5}).v.data


@pytest.mark.long
def test_a_function_sees_its_variable_in_a_package_that_a_reader_imported(
    engine_module, tmp_path, monkeypatch
):
    with start_cluster(monkeypatch, inherits_offset=False) as cluster, ro.connect(cluster.address):
        assert get_values(lambda tile: tile + int(os.environ["REORDER_TEST_OFFSET"])) == {3}
        assert open_with_engine(engine_module, tmp_path).max() == VALUES.max()
        assert get_values(engine_module.add_offset) == {3}


@pytest.mark.long
@pytest.mark.parametrize("inherits_offset", [True, False])
def test_a_recomputed_function_uses_the_package_of_its_reader(
    engine_module, tmp_path, monkeypatch, inherits_offset
):
    with start_cluster(monkeypatch, inherits_offset) as cluster, connect_with_capacity(cluster, 0.4):
        result = open_with_engine(engine_module, tmp_path).map_blocks(engine_module.add_offset, dtype=float)
        ro.to_zarr(result, tmp_path / "result")
        np.testing.assert_array_equal(zarr.open_array(tmp_path / "result")[...], VALUES + 3)


@pytest.mark.long
@pytest.mark.parametrize("capacity", [0.4, 10])
@pytest.mark.parametrize("has_earlier_function", [False, True])
def test_a_function_sees_its_variable_in_the_package_that_reads_its_operand(
    engine_module, tmp_path, monkeypatch, capacity, has_earlier_function
):
    with (
        start_cluster(monkeypatch, inherits_offset=False) as cluster,
        connect_with_capacity(cluster, capacity),
    ):
        array = open_with_engine(engine_module, tmp_path)
        if has_earlier_function:
            array = array.map_blocks(lambda tile: tile * len(os.sep), dtype=float)
        assert array.map_blocks(engine_module.add_offset, dtype=float).max() == VALUES.max() + 3


HANDLER_SOURCE = """
    def raise_wrapper(error):
        raise RuntimeError(str(error))
    def check_size(size):
        raise RuntimeError(f"size={size} is invalid")
    def call_function(function, handler_name):
        try:
            function()
        except ZeroDivisionError as error:
            if handler_name == "wraps":
                raise RuntimeError("the call failed")
            if handler_name == "delegates":
                raise_wrapper(error)
            check_size(0) if handler_name == "validates" else {}["missing"]
"""


@pytest.mark.parametrize("handler_name", ["wraps", "delegates", "validates", "fails"])
def test_an_error_of_a_librarys_handler_has_the_fault_only_if_it_wraps_it(install_module, handler_name):
    with pytest.raises((RuntimeError, KeyError)) as caught:
        install_module("handlers", HANDLER_SOURCE).call_function(
            lambda: get_values(lambda tile: 1 // 0), handler_name
        )
    if handler_name in ("wraps", "delegates"):
        assert ro.get_fault(caught.value).tile_index == (0,)
    else:
        with pytest.raises(ValueError, match="has no fault"):
            ro.get_fault(caught.value)


def install_release(directory, package_name, distribution_name, version):
    metadata_directory = directory / f"{distribution_name}-{version}.dist-info"
    metadata_directory.mkdir(parents=True)
    (metadata_directory / "METADATA").write_text(f"Name: {distribution_name}\nVersion: {version}\n")
    (metadata_directory / "top_level.txt").write_text(package_name)
    (directory / f"{package_name}.py").write_text("def scale(tile):\n    return 2 * tile\n")


@pytest.mark.parametrize(
    ("package_name", "distribution_name", "client_version"),
    [("minor", "minor", "1.3.0"), ("aliased", "other_name", "2.2.0"), ("patch", "patch", "1.2.9")],
)
def test_a_node_needs_the_clients_minor_version(
    client, root, tmp_path, monkeypatch, package_name, distribution_name, client_version
):
    install_release(root / "site-packages", package_name, distribution_name, "1.2.0")
    install_release(tmp_path / "site-packages", package_name, distribution_name, client_version)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    scale, array = importlib.import_module(package_name).scale, ro.ones(4, chunks=2)
    if package_name == "patch":
        np.testing.assert_array_equal(ro.map_blocks(scale, array, dtype=float), 2)
    else:
        message = f"{distribution_name}, of which the client has version {client_version[:3]} .* has 1.2"
        with pytest.raises(RuntimeError, match=message):
            ro.map_blocks(scale, array, dtype=float)


def test_a_function_of_a_package_is_not_fused(client, install_module, monkeypatch):
    """In a chain, the package's state would pass from one launch to the next."""
    source = """
        offsets = {"current": 0}
        def add_offset(tile, step):
            if step in (1, 3):
                offsets["current"] = int(step == 1)
            return tile + offsets["current"]
    """
    add_offset = install_module("stepping", source).add_offset
    monkeypatch.setattr(deferral, "DEFERRED_PACKAGES", deferral.DEFERRED_PACKAGES | {"stepping"})
    force_fusion(client, monkeypatch, "deferred")
    array = ro.map_blocks(add_offset, ro.asarray(np.zeros(4), chunks=1), 0, dtype=float)
    client.sync()
    with ro.deferred(), pause_dispatch(client):
        for step in range(5):
            array = ro.map_blocks(add_offset, array, step, dtype=float)
    np.testing.assert_array_equal(array, 1)
    assert client.get_stats()["launches_fused"] == 0


def test_a_loop_runs_the_code_of_a_package_that_it_has_reloaded(client, install_module, monkeypatch):
    """A repetition of the last iteration would have the same descriptor, and the old code."""
    force_fusion(client, monkeypatch, "repetition")
    array = ro.asarray(np.zeros(4), chunks=1)
    for step in range(16):
        if step % 8 == 0:
            time.sleep(0.2)  # Any predictions finish.
            module = install_module("reloaded_step", f"def add_offset(tile): return tile + {10**step}")
        array = ro.map_blocks(module.add_offset, array, dtype=float)
    np.testing.assert_array_equal(array, 8 + 8 * 10**8)


def test_the_wrapper_of_a_decorator_sees_the_clients_context_variable(install_module):
    source = """
        import contextvars
        SCALE = contextvars.ContextVar("scale", default=1)
        def scale_result(function): return lambda value: SCALE.get() * function(value)
    """
    module = install_module("context_decorators", source)
    module.SCALE.set(2)
    assert ro.map(module.scale_result(abs), [-3]) == [6]
