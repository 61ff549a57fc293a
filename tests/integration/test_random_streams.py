"""A generator that a function captures gives each tile and each launch a stream of its own."""

import random
import time
from functools import partial

import numpy as np
import pytest
import scipy.stats

import reorder as ro
from tests.integration.test_user_modules import write_module as write_module

TILE_COUNT = 12


def draw_values(function, *arguments):
    return ro.map_blocks(function, ro.zeros(TILE_COUNT, chunks=1), *arguments, dtype=float).compute()


def count_distinct_draws(function, *arguments):
    return len(np.unique([draw_values(function, *arguments) for _ in range(2)]))


def make_normal_sampler(seed):
    generator = np.random.RandomState(seed)
    generator.normal()  # It now holds a second value for the next call.
    return generator.normal


SAMPLERS = {
    "Generator": lambda seed: np.random.default_rng(seed).uniform,
    "Philox": lambda seed: np.random.Generator(np.random.Philox(seed)).uniform,
    "spawn": lambda seed: partial(lambda parent: parent.spawn(1)[0].uniform(), np.random.default_rng(seed)),
    "SeedSequence": lambda seed: partial(
        lambda parent: parent.spawn(1)[0].generate_state(1)[0], np.random.SeedSequence(seed)
    ),
    "RandomState": make_normal_sampler,
    "Random": lambda seed: random.Random(seed).random,
    "SciPy": lambda seed: partial(scipy.stats.norm.rvs, random_state=np.random.default_rng(seed)),
}


@pytest.mark.long
@pytest.mark.parametrize("name", SAMPLERS)
def test_a_seeded_generator_gives_distinct_draws_that_its_seed_determines(client, name):
    def draw_twice(seed):
        draw = SAMPLERS[name](seed)
        return np.array([draw_values(lambda tile: tile + draw()) for _ in range(2)])

    values = draw_twice(1)
    assert len(np.unique([values, draw_twice(2)])) == 4 * TILE_COUNT
    np.testing.assert_array_equal(draw_twice(1), values)


@pytest.mark.long
@pytest.mark.parametrize("draw", [np.random.uniform, random.random, scipy.stats.norm().rvs])
def test_a_method_of_a_global_generator_gives_distinct_draws(client, draw):
    assert count_distinct_draws(lambda tile: tile + draw()) == 2 * TILE_COUNT


def test_a_generator_argument_gives_distinct_draws(client):
    generator = np.random.default_rng(0)
    assert count_distinct_draws(lambda tile, source: tile + source.uniform(), generator) == 2 * TILE_COUNT


def test_a_module_that_travels_as_source_gives_distinct_draws(client, write_module):
    source = """
        import numpy as np
        generator = np.random.default_rng(0)
        def draw(tile):
            return tile + eval("generator.uniform()")
    """
    assert count_distinct_draws(write_module("own_bootstrap", source).draw) == 2 * TILE_COUNT


def test_a_generator_that_is_an_item_keeps_its_stream(client):
    actual = ro.map(lambda generator: generator.uniform(), [np.random.default_rng(seed) for seed in range(3)])
    assert list(actual) == [np.random.default_rng(seed).uniform() for seed in range(3)]


def test_rerun_task_repeats_the_draws_of_the_tile(client):
    generator = np.random.default_rng()

    def reject_draw(tile):
        if tile[0] == 5:
            raise ValueError(generator.uniform())
        return tile + generator.uniform()

    with pytest.raises(ValueError) as first:
        ro.map_blocks(reject_draw, ro.arange(8.0, chunks=1), dtype=float)
    with pytest.raises(ValueError) as second:
        ro.get_fault(first.value).rerun_task()
    assert second.value.args == first.value.args


def test_a_seed_at_the_top_level_of_a_source_module_repeats_no_draws(client, write_module):
    source = """
        import numpy, random
        numpy.random.seed(0)
        random.seed(0)
        def draw(tile, name):
            return tile + eval(name).random()
    """
    module = write_module("own_seeded", source)
    for name in ("numpy.random", "random"):
        assert count_distinct_draws(module.draw, name) == 2 * TILE_COUNT


KEPT_GENERATOR_SOURCES = {
    "global": """
        generator = None
        def get_generator():
            global generator
            generator = generator or numpy.random.default_rng(SEED)
            return generator
    """,
    "cache": """
        @functools.cache
        def get_generator():
            return numpy.random.default_rng(SEED)
    """,
    "counter": """
        seeds = []
        def get_generator():
            seeds.append(len(seeds))
            return numpy.random.default_rng(None if SEED is None else seeds)
    """,
}


@pytest.mark.parametrize("name", KEPT_GENERATOR_SOURCES)
@pytest.mark.parametrize("seed", [0, None])
def test_a_generator_that_a_task_seeds_and_keeps_is_rejected(client, write_module, name, seed):
    source = f"""
        import functools, numpy, time
        SEED = {seed}
        {KEPT_GENERATOR_SOURCES[name]}
        def draw_{name}_{seed}(tile):
            time.sleep({0 if name == "counter" else 0.025})  # Too slow for the check of reproducibility.
            return tile + get_generator().random()
    """
    draw = getattr(write_module("own_kept", source), f"draw_{name}_{seed}")
    if seed is None:
        assert len(np.unique(draw_values(draw))) == TILE_COUNT
    else:
        with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
            draw_values(draw)


def test_a_function_may_store_a_generator_that_it_seeds_in_each_call(client):
    state = {}

    def draw(tile):
        state["generator"] = np.random.default_rng(0)
        return tile + state["generator"].random()

    assert set(draw_values(draw)) == {np.random.default_rng(0).random()}


def test_a_kept_generator_of_map_is_rejected(client, write_module):
    source = f"""
        import functools, numpy
        SEED = 0
        {KEPT_GENERATOR_SOURCES["cache"]}
        def draw(item):
            return get_generator().random()
    """
    with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
        ro.map(write_module("own_items", source).draw, range(TILE_COUNT))


@pytest.mark.long
def test_a_quasi_random_sequence_is_rejected_unless_each_tile_selects_its_part(client):
    engine = scipy.stats.qmc.Halton(1, scramble=False)
    with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
        draw_values(lambda tile: engine.random(1)[0])
    indices = ro.arange(TILE_COUNT, chunks=1)
    points = ro.map_blocks(
        lambda tile: engine.reset().fast_forward(int(tile[0])).random(1)[0], indices, dtype=float
    )
    np.testing.assert_array_equal(points, engine.random(TILE_COUNT)[:, 0])


@pytest.mark.parametrize("optimization", [None, "random-cd"])
@pytest.mark.parametrize("name", ["Sobol", "Halton", "LatinHypercube"])
def test_a_quasi_random_engine_of_one_item_continues(client, name, optimization):
    def draw_points(engine):
        return engine.random(8).tolist()

    def create_engines():
        return [getattr(scipy.stats.qmc, name)(2, seed=seed, optimization=optimization) for seed in (1, 2)]

    engines, references = create_engines(), create_engines()
    for _ in range(2):
        assert ro.map(draw_points, engines) == list(map(draw_points, references))
    assert draw_points(engines[0]) == draw_points(references[0])


def test_a_quasi_random_engine_that_items_share_is_rejected(client):
    with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
        ro.map(lambda engine: engine.random(2), [scipy.stats.qmc.Sobol(1, seed=1)] * 2)


def test_items_that_share_a_generator_draw_distinct_numbers(client):
    generator = np.random.default_rng(0)

    class Member:
        def draw_noise(self):
            return generator.random(50)

    draws = ro.map(lambda member: member.draw_noise(), [Member(), Member()])
    draws += ro.map(lambda item: item[1].random(50), [(0, generator), (1, generator)])
    assert len(np.unique(draws)) == 200


@pytest.mark.parametrize("name", SAMPLERS)
def test_the_generator_of_an_item_continues_its_stream_in_the_next_call(client, name):
    items, copies = ([SAMPLERS[name](seed) for seed in range(2)] for _ in range(2))
    for _ in range(2):
        assert ro.map(lambda draw: draw() + 0 * len(items), items) == [draw() for draw in copies]


def test_a_seed_sequence_keeps_its_stream_and_spawns_distinct_children(client):
    sequence = np.random.SeedSequence(1)

    def spawn_seed(parent):
        return parent.spawn(1)[0].generate_state(1, np.uint64)[0]

    def draw_values(_, arguments=(sequence, spawn_seed)):
        return np.random.default_rng(arguments[0]).random(), arguments[1](arguments[0])

    draws, seeds = zip(*ro.map(draw_values, range(4)), *ro.map(draw_values, range(4)), strict=True)
    assert (set(draws), len(set(seeds))) == ({np.random.default_rng(1).random()}, 8)


def draw_from_iterator(state):
    generator = np.random.default_rng(0)
    return next(state.setdefault("draws", (generator.random() for _ in range(99))))


def draw_after_seeding(state):
    if "seed" not in state:
        np.random.seed(state.setdefault("seed", 0))
    return np.random.random()


def draw_from_kept_generator(state):
    return state.setdefault("generator", np.random.default_rng(0)).random()


@pytest.mark.parametrize(
    ("draw", "length"),
    [(draw_from_iterator, 0), (draw_after_seeding, 0), (draw_from_kept_generator, 200_000)],
)
def test_a_kept_stream_of_a_slow_or_large_function_is_rejected(client, draw, length):
    state = {"climatology": np.zeros(length)}
    with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
        draw_values(lambda tile: time.sleep(0.025) or tile + draw(state))
