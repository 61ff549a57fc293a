"""Gives each random generator that a function captures an independent stream for each launch and tile.

Pickling a generator draws a seed from it, so a seeded program gets the same values in every run, and two
launches get different ones. An executor combines that seed with the index of each tile.
"""

import pickle
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from operator import attrgetter
from typing import Any

import numpy as np

GENERATOR_TYPES = (np.random.RandomState, np.random.BitGenerator, random.Random)
"""The state of an np.random.Generator is that of its BitGenerator."""
Generators = list[tuple[Any, int]]
"""Each with the seed that its pickle holds."""

_PYTHON_GENERATOR, _NUMPY_GENERATOR = map(attrgetter("random.__self__"), (random, np.random))
_loaded_generators: ContextVar[Generators] = ContextVar("loaded_generators")


def is_global_generator(generator: object) -> bool:
    return generator is _PYTHON_GENERATOR or generator is _NUMPY_GENERATOR


def reduce_generator(generator: Any) -> Any:
    """Return the pickle reduction of an instance of GENERATOR_TYPES, and advance the generator."""
    if isinstance(generator, random.SystemRandom):
        return type(generator), ()
    if is_global_generator(generator):
        return load_global_generator, (isinstance(generator, random.Random),)
    constructor, arguments, state = generator.__reduce__()
    return constructor, arguments, (state, _draw_seed(generator)), None, None, set_generator_state


def draw_sequence_seed(sequence: np.random.SeedSequence) -> int:
    """Return the argument of set_sequence_seed for one launch, and advance sequence."""
    return int.from_bytes(sequence.spawn(1)[0].generate_state(4).tobytes())


def set_sequence_seed(sequence: np.random.SeedSequence, seed: int) -> None:
    """Let sequence spawn other children for each seed and tile. The last item of its key is the tile."""
    _set_spawn_key(sequence, (*sequence.spawn_key, seed, 0))
    _loaded_generators.get([]).append((sequence, seed))


def _set_spawn_key(sequence: np.random.SeedSequence, key: tuple[int, ...]) -> None:
    """The pool stays, so that a generator of sequence itself has the same stream as in the client."""
    pool = sequence.pool
    np.random.SeedSequence.__init__(sequence, sequence.entropy, spawn_key=key, pool_size=sequence.pool_size)
    sequence.pool[:] = pool


def _draw_seed(generator: Any) -> int:
    if isinstance(generator, np.random.RandomState):
        return 0  # Its BitGenerator is an argument of its constructor, and has a seed of its own.
    if isinstance(generator, random.Random):
        return generator.getrandbits(128)
    return int.from_bytes(generator.random_raw(4).tobytes())


def load_global_generator(is_standard_library: bool) -> Any:
    """Return the generator behind the functions of random or np.random, which each executor seeds itself."""
    return _PYTHON_GENERATOR if is_standard_library else _NUMPY_GENERATOR


def set_generator_state(generator: Any, state_and_seed: tuple[Any, int]) -> None:
    state, seed = state_and_seed
    if state is not None:
        generator.__setstate__(state)
    _loaded_generators.get([]).append((generator, seed))


@contextmanager
def collect_generators() -> Iterator[Generators]:
    """Yield a list that receives the generators that are unpickled meanwhile."""
    generators: Generators = []
    token = _loaded_generators.set(generators)
    try:
        yield generators
    finally:
        _loaded_generators.reset(token)


def load_function(data: bytes, get_tile_index: Callable[[], int]) -> Any:
    with collect_generators() as generators:
        function = pickle.loads(data)
    return bind_generators(function, generators, get_tile_index)


def bind_generators(function: Any, generators: Generators, get_tile_index: Callable[[], int]) -> Any:
    """Return a function of which each call first seeds generators for the current tile."""
    if not generators:
        return function
    seeded_function = partial(_seed_and_call, function, generators, get_tile_index)
    vars(seeded_function).update(getattr(function, "__dict__", {}))
    return seeded_function


def _seed_and_call(
    function: Any, generators: Generators, get_tile_index: Callable[[], int], *arguments: Any
) -> Any:
    tile_index = get_tile_index()
    for generator, seed in generators:
        if isinstance(generator, np.random.RandomState):
            generator.set_state({**generator.get_state(legacy=False), "has_gauss": 0})
        elif isinstance(generator, random.Random):
            generator.seed(seed << 64 | tile_index)
        elif isinstance(generator, np.random.SeedSequence):
            _set_spawn_key(generator, (*generator.spawn_key[:-1], tile_index))
        else:
            # Unlike an assignment to state, this also gives Generator.spawn other children.
            generator.__init__(np.random.SeedSequence(seed, spawn_key=(tile_index,)))
    return function(*arguments)
