import importlib
import pickle
import sys
from functools import partial

import cloudpickle
import numpy as np
import pytest

from reorder.primitives.payload import pack_object
from reorder.user_code.code_facts import analyze_code
from reorder.user_code.user_modules import is_user_module

SCALE = 1


def scale_value(value, offset=0, *, sign=1):
    return np.copysign(SCALE * value + offset, sign)


def call_unpickled(function, *arguments):
    return pickle.loads(pack_object(function).data)(*arguments)


def test_an_unchanged_function_is_pickled_once():
    assert pack_object(partial(scale_value, offset=2)) is pack_object(partial(scale_value, offset=2))


def test_each_change_that_a_function_can_see_gives_a_new_payload(monkeypatch):
    factor, table = 1, [0]

    def compute_value(value):
        return factor * scale_value(value)

    changes = [
        lambda: monkeypatch.setattr(sys.modules[__name__], "SCALE", 3),
        lambda: monkeypatch.setattr(scale_value, "__defaults__", (5,)),
        lambda: monkeypatch.setitem(scale_value.__kwdefaults__, "sign", 0.0),
        lambda: monkeypatch.setitem(scale_value.__kwdefaults__, "sign", -0.0),
        lambda: monkeypatch.setattr(scale_value, "__code__", (lambda value, offset, *, sign: 9).__code__),
    ]
    for apply_change in [lambda: None, *changes]:
        apply_change()
        assert call_unpickled(compute_value, 2) == compute_value(2)
    for factor in (1, 1.0, True, 2):
        assert repr(call_unpickled(lambda: factor)) == repr(factor)  # noqa: B023
    for table[0] in (1, 2):
        assert call_unpickled(lambda: table[0]) == table[0]


def test_equal_code_gives_equal_bytes_whatever_else_refers_to_its_constants():
    first, second = (eval("lambda tile: tile[:, :2] * 2.5 + len('two words')") for _ in range(2))
    constants = list(first.__code__.co_consts)
    data = {analyze_code.__wrapped__(item.__code__, "").data for item in (first, second)}
    assert 2.5 in constants and len(data) == 1


def test_recursive_functions_share_their_cells_and_globals():
    def count_down(count):
        return count and 1 + count_down(count - 1)

    assert call_unpickled(count_down, 3) == 3


@pytest.mark.parametrize(
    ("metadata_path", "text", "is_installed"),
    [
        ("tool-1.0.dist-info/RECORD", "tool/tool.py,sha256=,0", True),
        ("tool-1.0-py3.11.egg-info/top_level.txt", "tool", True),
        ("tool.egg-info/top_level.txt", "tool", False),
        ("other-1.0.dist-info/RECORD", "other.py,sha256=,0", False),
    ],
)
def test_a_package_is_installed_if_metadata_beside_it_lists_it(
    tmp_path, monkeypatch, metadata_path, text, is_installed
):
    for name, contents in {metadata_path: text, "tool/__init__.py": "", "tool/tool.py": ""}.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(contents)
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("tool.tool")
    try:
        assert is_user_module("tool") == is_user_module("tool.tool") == (not is_installed)
    finally:
        del sys.modules["tool"], sys.modules["tool.tool"]


@pytest.mark.parametrize("needs_source", [False, True])
def test_a_module_may_be_registered_with_cloudpickle(needs_source):
    cloudpickle.register_pickle_by_value(module := sys.modules[__name__])
    try:
        function = (lambda value: globals() and scale_value(value)) if needs_source else scale_value
        assert call_unpickled(function, 2) == 2
    finally:
        cloudpickle.unregister_pickle_by_value(module)


def test_only_code_of_the_user_that_reaches_another_library_can_change_one():
    def can_change_libraries(function):
        return pack_object(function).get_manifest().can_change_libraries

    assert not can_change_libraries(partial(scale_value, offset=np.arange(3)))
    assert not can_change_libraries(pytest.approx)
    assert can_change_libraries(lambda tile: pytest.approx(tile))


def test_an_error_names_the_variable_that_cannot_be_pickled():
    settings, scale = {"rows": (row for row in "ab")}, 2

    def read_rows(tile):
        return settings["rows"]

    with pytest.raises(TypeError, match="read_rows captures the whole variable 'settings' of type dict"):
        pack_object(lambda tile: scale * read_rows(tile))


def test_the_ufunc_inside_a_function_of_numba_is_pickled():
    numba = pytest.importorskip("numba")

    @numba.guvectorize(["(float64[:], float64[:])"], "(n)->()")
    def find_last(values, result):
        result[0] = values[-1]

    assert pack_object(find_last.ufunc).load()(np.arange(6.0).reshape(2, 3)).tolist() == [2, 5]


@pytest.mark.parametrize(
    ("module", "name"),
    [("code_loading", "create_function"), ("module_state", "ItemState"), ("user_modules", "ModuleSource")],
)
def test_the_module_names_in_pickles_of_release_0_2_resolve(module, name):
    data = pickle.GLOBAL + f"reorder.primitives.{module}\n{name}\n".encode() + pickle.STOP
    assert pickle.loads(data) is getattr(importlib.import_module(f"reorder.user_code.{module}"), name)


def test_bytecode_of_another_python_version_is_not_loaded(monkeypatch):
    data = pack_object(scale_value).data
    monkeypatch.setattr("reorder.user_code.code_loading.PYTHON_VERSION", (3, 99), raising=False)
    with pytest.raises(RuntimeError, match=r"which Python 3\.99 cannot run"):
        pickle.loads(data)
