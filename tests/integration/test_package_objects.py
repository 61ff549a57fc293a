"""Ordinary objects of installed packages that the default pickle rejects or alters."""

import importlib.util
import sys
from importlib.machinery import ModuleSpec
from types import SimpleNamespace

import pytest

import reorder as ro
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root

pytestmark = pytest.mark.long


def test_a_package_may_fill_a_weak_dictionary_in_a_closure(install_module):
    source = """
        import weakref
        def create_getter():
            cache = weakref.WeakKeyDictionary()
            return lambda key: cache.setdefault(key, key.__name__)
        get_name = create_getter()
    """
    module = install_module("weak_closure", source)
    expected = module.get_name(int)
    assert ro.map(lambda _: module.get_name(int), [0]) == [expected]


@pytest.mark.parametrize("class_name", ["Rule", "Pair", "Ratio"])
def test_a_cached_object_may_have_its_own_constructor_parameters(install_module, class_name):
    source = """
        class Rule(tuple):
            def __new__(cls, *members): return super().__new__(cls, members)
        class Pair(tuple):
            def __new__(cls, first, second): return super().__new__(cls, (first, second))
        class Ratio:
            __slots__ = ("parts",)
            def __new__(cls, first, second=1):
                value = object.__new__(cls)
                value.parts = first, second
                return value
            def __len__(self): return len(self.parts)
        CACHE = {}
        def count_members(name):
            if name not in CACHE:
                CACHE[name] = globals()[name](1, 2)
            return len(CACHE[name])
    """
    module = install_module(f"cached_{class_name.lower()}", source)
    expected = module.count_members(class_name)
    assert ro.map(module.count_members, [class_name]) == [expected]


def test_a_function_may_name_a_module_of_another_class(install_module):
    source = """
        import sys, types
        class LazyModule(types.ModuleType):
            scale = property(lambda self: 2)
        sys.modules[__name__].__class__ = LazyModule
    """
    module = install_module("module_subclass", source)
    assert ro.map(lambda value: value * module.scale, [3]) == [6]


@pytest.mark.parametrize("name", ["pint", "sklearn", "xarray"])
def test_a_launch_ignores_a_module_that_another_thread_is_importing(client, monkeypatch, name):
    module = importlib.util.module_from_spec(ModuleSpec(name, None))
    module.__spec__._initializing = True
    monkeypatch.setitem(sys.modules, name, module)
    options = SimpleNamespace(scales=[2])
    assert ro.map(lambda value: value * options.scales[0], [3]) == [6]


def test_an_object_that_changes_its_class_on_first_use_is_restored_with_it(install_module):
    source = """
        import threading
        SCALE = 1
        class Registry:
            def get_length(self): return self.length * SCALE
        class LazyRegistry:
            def get_length(self):
                self.__class__, self.length, self.lock = Registry, 2, threading.Lock()
                return self.get_length()
        REGISTRY = LazyRegistry()
        def get_length(_): return REGISTRY.get_length()
    """
    module = install_module("lazy_registry", source)
    for scale in (1, 2, 3):
        module.SCALE = scale
        assert ro.map(module.get_length, range(6)) == [2 * scale] * 6
    assert module.get_length(0) == 6
    assert ro.map(module.get_length, range(6)) == [6] * 6


def test_an_assigned_method_stays_bound_to_the_object_of_its_package(install_module):
    source = """
        class Context:
            def get_other(self): return None
            def get_self(self): return self
        CONTEXT = Context()
        get_context = CONTEXT.get_other
        def has_context(_): return get_context() is CONTEXT
    """
    module = install_module("bound_methods", source)
    module.get_context = module.CONTEXT.get_self
    assert ro.map(module.has_context, [0]) == [True]
