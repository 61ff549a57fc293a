"""A task has the entries of the user's caches and the handles of their modules, or it raises."""

import concurrent.futures

import pytest

import reorder as ro
from reorder.user_code import cache_entries
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_cached_method_has_its_entries_until_a_task_clears_them(client, define_program, location):
    source = """
        SCALE = 1
        @dataclasses.dataclass(frozen=True)
        class Model:
            gain: int
            @functools.cache
            def get_gains(self): return [self.gain * SCALE]
        def function(clears):
            if clears: Model.get_gains.cache_clear()
            return Model(3).get_gains()
    """
    program = define_program(source, location)
    program.function(False)
    program.SCALE = 2
    assert [ro.map(program.function, [clears]) for clears in (False, True)] == [[[3]], [[6]]]


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize("result", ["open(PATHS[INDEX], 'rb')", "np.full(1000, INDEX)"])
def test_an_entry_that_cannot_travel_is_computed_again_and_verified(
    client, define_program, tmp_path, monkeypatch, location, result
):
    monkeypatch.setattr(cache_entries, "MAX_SENT_BYTES", 1000)
    for name in "ab":
        (tmp_path / name).touch()
    source = f"""
        PATHS, INDEX = ["{tmp_path}/a", "{tmp_path}/b"], 0
        @functools.cache
        def load(): return {result}
        def function(_): return type(load()).__name__
    """
    program = define_program(source, location)
    expected = [program.function(0)]
    assert ro.map(program.function, [0]) == expected
    program.INDEX = 1
    with pytest.raises(RuntimeError, match=r"load returned another value.*cache_clear"):
        ro.map(program.function, [0])
    getattr(program.load(), "close", int)()
    program.load.cache_clear()
    assert ro.map(program.function, [0]) == expected


def test_a_handle_without_comparable_contents_raises_only_if_the_program_assigns_it(client, write_module):
    source = """
        import concurrent.futures
        {0} = concurrent.futures.ThreadPoolExecutor(1)
        def count_workers(_): return {0}._max_workers
    """
    assert ro.map(write_module("own_kept_pool", source.format("KEPT_POOL")).count_workers, [0]) == [1]
    module = write_module("own_replaced_pool", source.format("POOL"))
    module.POOL = concurrent.futures.ThreadPoolExecutor(2)
    with pytest.raises(RuntimeError, match=r"own_replaced_pool\.POOL differs"):
        ro.map(module.count_workers, [0])


def test_a_changed_database_in_memory_raises(client, write_module):
    source = """
        import sqlite3
        DATABASE = sqlite3.connect(":memory:")
        DATABASE.executescript("create table scales as select 1 as scale")
        def read_scale(_): return DATABASE.execute("select scale from scales").fetchone()[0]
    """
    module = write_module("own_database", source)
    assert ro.map(module.read_scale, [0]) == [1]
    module.DATABASE.executescript("update scales set scale = 2")
    with pytest.raises(RuntimeError, match=r"own_database\.DATABASE differs"):
        ro.map(module.read_scale, [0])
    module.DATABASE.close()


def test_a_cached_method_of_a_global_with_a_handle_has_its_entries(client, write_module):
    source = """
        import functools
        SCALE = 1
        class Catalog:
            def __init__(self): self.rows = (row for row in ())
            @functools.cache
            def get_scale(self): return SCALE
        CATALOG = Catalog()
        def get_scales(_): return CATALOG.get_scale(), Catalog().get_scale()
    """
    module = write_module("own_catalog", source)
    module.SCALE = module.CATALOG.get_scale() + 1
    assert ro.map(module.get_scales, [0]) == [module.get_scales(0)] == [(1, 2)]
