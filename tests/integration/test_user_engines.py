"""The user's engines, stores and codecs travel like functions, with the globals of their chunking."""

import importlib
import mimetypes
import shutil
import sys
from contextlib import nullcontext

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files.captured_reader import pickle_definitions

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def client(tmp_path, monkeypatch):
    """The nodes could import the modules in tmp_path, without the client's assignments."""
    monkeypatch.syspath_prepend(tmp_path)
    with ro.LocalCluster(1, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:
        yield client


ENGINE_SOURCE = """
import numpy as np
import xarray as xr
from xarray.core import indexing

SCALE = 1


class StationArray(xr.backends.BackendArray):
    shape, dtype = (8,), np.dtype(float)

    def __init__(self, path):
        self.manager = xr.backends.CachingFileManager(open_station, path, mode="r")

    def __getitem__(self, key):
        assert not self.manager.acquire().closed
        return np.full(8, self.get_scale())[key.tuple]

    @staticmethod
    def get_scale():
        return float(SCALE)


def open_station(path, mode):
    return open(path, mode)


class StationEngine(xr.backends.BackendEntrypoint):
    def open_dataset(self, path, *, drop_variables=None):
        return xr.Dataset({"rain": xr.Variable("x", indexing.LazilyIndexedArray(StationArray(path)))})
"""


@pytest.fixture(params=["script", "module"])
def namespace(request, tmp_path):
    if request.param == "script":
        exec(ENGINE_SOURCE, namespace := {"__name__": "__main__"})
        yield namespace
        return
    (tmp_path / "station_engine.py").write_text(ENGINE_SOURCE)
    yield vars(importlib.import_module("station_engine"))
    del sys.modules["station_engine"]


def open_array(namespace, scale):
    namespace["SCALE"] = scale
    return xr.open_dataset(__file__, engine=namespace["StationEngine"], chunks={"x": 2}).rain.data


def test_each_reader_has_its_own_globals(namespace):
    first, second = open_array(namespace, 2), open_array(namespace, 3)
    assert [array.max().item() for array in (second, first, second)] == [3, 2, 3]
    assert (second - first).sum().item() == 8


def test_function_and_reader_keep_their_versions_of_a_class(namespace):
    array, array_type = open_array(namespace, 2), namespace["StationArray"]
    namespace["SCALE"] = 10
    assert (
        array.map_blocks(lambda tile: tile + array_type.get_scale(), dtype=float).compute().tolist()
        == [12] * 8
    )
    assert array.max().item() == 2


def test_inputs_of_a_fault_have_the_globals_of_the_reader(namespace):
    array = open_array(namespace, 2)
    namespace["SCALE"] = 10
    with pytest.raises(IndexError):
        array.map_blocks(lambda tile: tile[9], dtype=float).compute()
    np.testing.assert_array_equal(ro.get_fault().inputs[0], [2, 2])


def test_an_effect_of_the_top_level_needs_a_setup_and_unused_handles_stay_behind(client, tmp_path):
    source = ENGINE_SOURCE.replace("float(SCALE)", 'float(len(mimetypes.types_map[".station"]) * SCALE)')
    source += '\nimport mimetypes\nmimetypes.add_type("a/b", ".station")\nOPEN_FILES = []\n'
    source += "import ctypes\nLIBRARY = ctypes.CDLL(None)\n"
    (tmp_path / "registering_engine.py").write_text(source)
    module = importlib.import_module("registering_engine")
    with open(tmp_path / "station", "wb") as file:
        module.OPEN_FILES.append(file)
        with pytest.raises(KeyError, match=r"\.station"):
            open_array(vars(module), 1).max().item()
        client.register_setup(lambda: mimetypes.add_type("a/b", ".station"))
        assert open_array(vars(module), 1).max().item() == 3
    del sys.modules["registering_engine"]


STORE_SOURCE = """
import zarr

MEMBER = "1"


class MemberStore(zarr.storage.WrapperStore):
    supports_listing = False

    async def get(self, key, prototype, byte_range=None):
        return await super().get(f"{MEMBER}/{key}", prototype, byte_range)
"""


@pytest.mark.parametrize("length", [4, 4000])
def test_each_store_has_its_own_globals(tmp_path, length):
    (tmp_path / "member_store.py").write_text(STORE_SOURCE)
    module, arrays = importlib.import_module("member_store"), []
    for member in (1, 2):
        zarr.create_array(tmp_path / f"data/{member}", shape=(length,), chunks=(2,), dtype=int)[:4] = member
    for module.MEMBER in "12":
        arrays.append(
            ro.from_zarr(module.MemberStore(zarr.storage.LocalStore(tmp_path / "data", read_only=True)))
        )
    del sys.modules["member_store"]
    assert [arrays[index][:4].max().item() for index in (1, 0, 1)] == [2, 1, 2]


CACHE_SOURCES = {
    "globals": """
CURRENT_PATH = CURRENT_FILE = None

def get_descriptor(path):
    global CURRENT_PATH, CURRENT_FILE
    if path != CURRENT_PATH:
        CURRENT_PATH, CURRENT_FILE = path, open(path, "rb")
    return CURRENT_FILE.fileno()
""",
    "table": """
DESCRIPTORS = {}

def get_descriptor(path):
    if path not in DESCRIPTORS:
        DESCRIPTORS[path] = os.open(path, os.O_RDONLY)
    return DESCRIPTORS[path]
""",
    "attribute": """
class FileCache:
    descriptors = []

def get_descriptor(path):
    if not FileCache.descriptors:
        FileCache.descriptors.append(os.open(path, os.O_RDONLY))
    return FileCache.descriptors[0]
""",
    "two_tables": """
FILES = {}
SIZES = {}

def get_descriptor(path):
    if path not in SIZES:
        FILES[path], SIZES[path] = open(path, "rb"), os.path.getsize(path)
    return FILES[path].fileno()
""",
    "ordered_dictionary": """
import collections
FILES = collections.OrderedDict()

def get_descriptor(path):
    return FILES.setdefault("station", open(path, "rb")).fileno()
""",
    "thread_local": """
import threading
STATE = threading.local()

def get_descriptor(path):
    return vars(STATE).setdefault("file", open(path, "rb")).fileno()
""",
    "instance": """
class FilePool:
    def __init__(self):
        self.files = {}

POOL = FilePool()

def get_descriptor(path):
    return POOL.files.setdefault(path, open(path, "rb")).fileno()
""",
}


@pytest.mark.parametrize("cache_name", CACHE_SOURCES)
def test_each_process_fills_the_cache_of_a_reader(tmp_path, cache_name):
    (path := tmp_path / "station").write_text("5")
    source = ENGINE_SOURCE.replace("(SCALE)", f"(os.pread(get_descriptor('{path}'), 1, 0)) * SCALE")
    (tmp_path / "caching_engine.py").write_text(f"import os{source}{CACHE_SOURCES[cache_name]}")
    module = importlib.import_module("caching_engine")
    assert module.StationArray.get_scale() == 5
    array = open_array(vars(module), 1)
    del sys.modules["caching_engine"]
    assert array.max().item() == 5


@pytest.mark.parametrize("function_name", ["load_cached", "load_from_table"])
def test_reader_carries_settings_for_files_but_not_their_cached_contents(tmp_path, function_name):
    np.full(20_000, 5.0).tofile(path := str(tmp_path / "station"))
    source = ENGINE_SOURCE.replace("float(SCALE)", f"{function_name}('{path}')[0] * TABLE['{path}', 'gain']")
    source += "import functools\nTABLE = {}\n@functools.cache\n"
    source += "def load_cached(path): return np.fromfile(path)\n"
    source += "def load_from_table(path): return TABLE.setdefault(path, np.fromfile(path))\n"
    (tmp_path / "loading_engine.py").write_text(source)
    (module := importlib.import_module("loading_engine")).TABLE[path, "gain"] = 2
    assert module.StationArray.get_scale() == 10
    array, definitions = open_array(vars(module), 1), pickle_definitions([module.StationArray], [])
    del sys.modules["loading_engine"]
    assert array.max().item() == 10
    assert len(definitions.data) < 20_000


@pytest.mark.parametrize("function_name", ["load_cached", "load_from_table"])
@pytest.mark.parametrize(
    ("value", "element"),
    [
        ("np.fromfile(path)", "[0]"),
        ("{'rain': np.fromfile(path)}", "['rain'][0]"),
        ("pandas.DataFrame({'rain': np.fromfile(path), 'name': 'a'})", ".iloc[0, 0]"),
        ("xr.DataArray(np.fromfile(path))", ".values[0]"),
        pytest.param(
            "{'rain': np.fromfile(path), 'gain': 5}",
            "['gain']",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="only arrays are verified"
            ),
        ),
    ],
)
def test_reader_raises_if_the_cached_contents_of_a_file_have_changed(tmp_path, function_name, value, element):
    np.full(20_000, 5.0).tofile(path := str(tmp_path / "station"))
    expression = f"{function_name}('{path}'){element}"
    source = ENGINE_SOURCE.replace("SCALE)", f"{expression})") + "import functools, pandas\nTABLE = {}\n"
    source += f"@functools.cache\ndef load_cached(path): return {value}\n"
    source += f"def load_from_table(path): return TABLE.setdefault(path, {value})\n"
    (tmp_path / "changed_engine.py").write_text(source)
    module = importlib.import_module("changed_engine")
    assert module.StationArray.get_scale() == 5
    unchanged = open_array(vars(module), 1)
    exec(f"{expression} = 7", vars(module))
    changed = open_array(vars(module), 1)
    del sys.modules["changed_engine"]
    assert unchanged.max().item() == 5
    with pytest.raises(RuntimeError, match=r"changed_engine\.\w+ has another value for .*station"):
        changed.max().item()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each variable describes the whole cache")
def test_reader_does_not_hash_the_cached_contents_of_other_files(tmp_path):
    source = ENGINE_SOURCE.replace("float(SCALE)", "load_cached(SCALE)[0]")
    source += "import functools\n@functools.cache\ndef load_cached(path): return np.fromfile(path)\n"
    (tmp_path / "many_files_engine.py").write_text(source)
    module = importlib.import_module("many_files_engine")
    for index in range(3):
        module.SCALE = str(tmp_path / f"station{index}")
        np.ones(20_000).tofile(module.SCALE)
        module.StationArray.get_scale()
    pickle_definitions([module.StationArray], omitted := [])
    del sys.modules["many_files_engine"]
    assert len(set(omitted)) <= 1


def test_reader_imports_and_pickles_with_the_modules_of_the_client(tmp_path):
    (tmp_path / "engine_settings.py").write_text("GAIN = 1")
    expression = "importlib.import_module('engine_settings').GAIN * len([pickle.dumps(StationArray)])"
    source = ENGINE_SOURCE.replace("float(SCALE)", expression)
    (tmp_path / "importing_engine.py").write_text(f"import importlib, pickle{source}")
    importlib.import_module("engine_settings").GAIN = 2
    array = open_array(vars(importlib.import_module("importing_engine")), 1)
    del sys.modules["importing_engine"], sys.modules["engine_settings"]
    assert array.max().item() == 2


def test_reader_gets_an_assigned_global_that_it_also_initializes(tmp_path):
    source = ENGINE_SOURCE.replace("return float(SCALE)", "global SCALE; return float(SCALE := SCALE or 1)")
    (tmp_path / "default_engine.py").write_text(source)
    array = open_array(vars(importlib.import_module("default_engine")), 2)
    del sys.modules["default_engine"]
    assert array.max().item() == 2


FILE_SYSTEM_SOURCE = """
import fsspec
from fsspec.implementations.local import LocalFileSystem


class ArchiveFileSystem(fsspec.AbstractFileSystem):
    protocol, root_marker = "archive", "/"

    def cat_file(self, path, start=None, end=None):
        return LocalFileSystem().cat_file(path, start, end)

    def ls(self, path, detail=True, **options):
        return LocalFileSystem().ls(path, detail)


fsspec.register_implementation("archive", ArchiveFileSystem)
"""


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_module_that_registers_a_protocol_is_loaded_for_each_variable(tmp_path):
    (tmp_path / "archive_file_system.py").write_text(FILE_SYSTEM_SOURCE)
    importlib.import_module("archive_file_system")
    xr.Dataset({name: ("x", np.ones(4)) for name in "uv"}).to_zarr(tmp_path / "a.zarr")
    dataset = xr.open_zarr(f"archive://{tmp_path}/a.zarr")
    assert (dataset.u + dataset.v).sum().item() == 8
    del sys.modules["archive_file_system"]


def test_source_of_a_module_runs_once_for_all_its_readers(tmp_path):
    source = ENGINE_SOURCE.replace("float(SCALE)", "float(LIBRARY.abs(-len(sys.engine_runs)))")
    source += "import ctypes, sys\nLIBRARY = ctypes.CDLL(None)\n"
    source += "vars(sys).setdefault('engine_runs', []).append(0)\n"
    (tmp_path / "process_engine.py").write_text(source)
    arrays = [open_array(vars(importlib.import_module("process_engine")), 1) for _ in range(8)]
    del sys.modules["process_engine"]
    assert [array.max().item() for array in arrays] == [1] * 8


def test_reader_has_the_code_of_the_last_reload_and_needs_no_file(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    (package := tmp_path / "edited_engine").mkdir()
    (package / "units.py").write_text("FACTOR = 1")
    source = ENGINE_SOURCE.replace("return float(SCALE)", "from . import units; return OFFSET + units.FACTOR")
    (package / "__init__.py").write_text(source.replace("OFFSET", "10.0"))
    first = open_array(vars(module := importlib.import_module("edited_engine")), 1)
    (package / "__init__.py").write_text(source.replace("OFFSET", "200.0"))
    importlib.reload(module).units.FACTOR = 2
    second = open_array(vars(module), 1)
    shutil.rmtree(package)
    del sys.modules["edited_engine"], sys.modules["edited_engine.units"]
    assert [array.max().item() for array in (first, second, first)] == [11, 202, 11]


CODEC_SOURCE = """
import numcodecs
import numpy as np

SCALE = 1


class ScalingCodec(numcodecs.abc.Codec):
    codec_id = "test_scaling"

    def encode(self, buffer):
        return np.frombuffer(buffer) / SCALE

    def decode(self, buffer, out=None):
        return np.frombuffer(buffer) * SCALE


numcodecs.register_codec(ScalingCodec)
"""


@pytest.fixture
def import_codec(tmp_path):
    def import_source(source):
        (tmp_path / "scaling_codec.py").write_text(source)
        return importlib.import_module("scaling_codec")

    yield import_source
    del sys.modules["scaling_codec"]


def open_ones(path, codec):
    zarr.create_array(path, data=np.array([1, 1, 1, np.nan]), zarr_format=2, filters=[codec])
    return ro.from_zarr(path)[:3]


@pytest.mark.parametrize(
    ("expression", "assignment"),
    [
        ("SCALE", "SCALE = 2"),
        ("OPTIONS['scale']", "OPTIONS['scale'] = 2"),
        ("Defaults.scale", "Defaults.scale = 2"),
        ("TABLE[0]", "TABLE[0] = 2"),
    ],
)
def test_codec_gets_an_assigned_constant_or_raises(tmp_path, import_codec, expression, assignment):
    source = CODEC_SOURCE.replace(" SCALE", f" {expression}")
    module = import_codec(source + "OPTIONS = {'scale': 1}\nTABLE = np.ones(1)\nclass Defaults: scale = 1\n")
    assert open_ones(tmp_path / "a", module.ScalingCodec()).sum().item() == 3
    exec(assignment, vars(module))
    assert open_ones(tmp_path / "b", module.ScalingCodec()).sum().item() == 3


def test_codec_gets_an_assigned_constant(tmp_path, import_codec):
    (module := import_codec(CODEC_SOURCE)).SCALE = 2
    zarr.create_array(tmp_path / "a", data=np.ones(4), zarr_format=2, filters=[module.ScalingCodec()])
    assert ro.from_zarr(tmp_path / "a").sum().item() == 4


def test_codec_may_have_a_handle_that_it_does_not_use(tmp_path, import_codec):
    source = CODEC_SOURCE.replace("out=None):", "out=None):\n        assert IS_READY")
    module = import_codec(source + "IS_READY = False\nRESOURCE = None\n")
    module.IS_READY, module.RESOURCE = True, (item for item in ())
    assert open_ones(tmp_path / "a", module.ScalingCodec()).sum().item() == 3


def test_codec_that_uses_an_assigned_handle_raises_until_a_setup_assigns_it(client, tmp_path, import_codec):
    source = CODEC_SOURCE.replace("out=None):", "out=None):\n        RESOURCE.close()")
    module = import_codec(source + "RESOURCE = None\n")
    module.RESOURCE = (item for item in ())
    with pytest.raises(RuntimeError, match=r"scaling_codec\.RESOURCE differs"):
        open_ones(tmp_path / "a", module.ScalingCodec()).sum().item()
    module.RESOURCE = None
    client.register_setup(lambda: setattr(module, "RESOURCE", (item for item in ())))
    assert open_ones(tmp_path / "b", module.ScalingCodec()).sum().item() == 3


def test_codec_encodes_with_an_assigned_constant(tmp_path, import_codec):
    (module := import_codec(CODEC_SOURCE)).SCALE = 2
    dataset = xr.Dataset({"rain": ("x", ro.ones(4, chunks=2))})
    dataset.to_zarr(tmp_path / "a", zarr_format=2, encoding={"rain": {"filters": [module.ScalingCodec()]}})
    assert zarr.open_array(tmp_path / "a/rain")[:].tolist() == [1] * 4


def test_each_codec_of_the_script_has_the_globals_of_its_opening(tmp_path):
    exec(CODEC_SOURCE, namespace := {"__name__": "__main__"})
    arrays = []
    for namespace["SCALE"] in (1, 2):
        arrays.append(open_ones(tmp_path / str(len(arrays)), namespace["ScalingCodec"]()))
        assert arrays[-1][:1].sum().item() == 1
    assert [array[1:].sum().item() for array in arrays] == [2, 2]


@pytest.mark.parametrize(
    ("statement", "function"),
    [
        ("import importlib", "importlib.import_module"),
        ("from importlib import import_module", "import_module"),
        ("", "__import__('importlib').import_module"),
        ("", "__import__"),
    ],
)
@pytest.mark.parametrize("is_sent", [True, False])
def test_codec_imports_the_module_of_the_client_by_a_computed_name(
    tmp_path, import_codec, statement, function, is_sent
):
    (tmp_path / "codec_settings.py").write_text("GAIN = 1")
    importlib.import_module("codec_settings").GAIN = 2
    source = CODEC_SOURCE.replace("SCALE = 1", statement)
    name = "'codec_settings'" if is_sent else "'CODEC_SETTINGS'.lower()"
    module = import_codec(source.replace("SCALE", f"{function}({name}).GAIN"))
    array = open_ones(tmp_path / "a", module.ScalingCodec())
    del sys.modules["codec_settings"]
    with (
        nullcontext()
        if is_sent
        else pytest.raises(ro.CorruptSourceError, match="Write `import codec_settings`")
    ):
        assert array.sum().item() == 3
