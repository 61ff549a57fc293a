"""Random arrays. A tile's values depend only on the seed, the number of earlier draws and the tile's index.

They are therefore the same on any cluster and in any replay, but differ from NumPy's and with chunks.
"""

import itertools
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.creation import normalize_shape
from reorder.array.core.lowering import convert_input, create_array, find_session, load_input
from reorder.array.core.views import broadcast_expression, make_broadcast_view
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.protocol.grid import get_chunk_counts, ravel_index


class _TileSampler:
    """The kernel of one draw. The index of a tile selects its range of the Philox counter."""

    def __init__(self, key: NDArray[Any], method: str, scalars: dict[str, Any], names: list[str]) -> None:
        self._key, self._method, self._scalars, self._names = key, method, scalars, names
        self._generator: np.random.Generator | None = None

    def __call__(self, context: TaskContext, *parameters: NDArray[Any]) -> Any:
        if self._generator is None:
            self._generator = np.random.Generator(np.random.Philox(0))
            self._state: Any = self._generator.bit_generator.state
            self._state["state"]["key"] = self._key
        self._state["state"]["counter"][2] = ravel_index(
            context.tile_index, get_chunk_counts(context.stage.loop.tiles)
        )
        self._generator.bit_generator.state = self._state
        arrays = dict(zip(self._names, parameters, strict=True))
        return getattr(self._generator, self._method)(
            size=context.outputs[0].shape, **self._scalars, **arrays
        )


def _define_distribution(method: str, *parameters: str) -> Callable[..., Array]:
    """parameters are the positional parameters of the NumPy method, in order."""

    def draw(self: "Generator", *args: Any, chunks: Any = None, **kwargs: Any) -> Array:
        if len(args) > len(parameters) or kwargs.keys() & set(parameters[: len(args)]):
            raise TypeError(f"{method} takes the positional arguments {parameters}, each at most once")
        return self._draw(method, chunks, dict(zip(parameters, args, strict=False), **kwargs))

    draw.__name__ = method
    draw.__doc__ = f"Like numpy.random.Generator.{method}({', '.join(parameters)}), with chunks=."
    return draw


class Generator:
    """The counterpart of numpy.random.Generator. Parameters may be scalars, NumPy arrays or Arrays."""

    def __init__(self, seed: Any = None) -> None:
        self.seed(seed)

    def seed(self, seed: Any = None) -> None:
        """Restart from seed: an integer, a sequence of integers, a SeedSequence, or None for entropy."""
        self._sequence = seed if isinstance(seed, np.random.SeedSequence) else np.random.SeedSequence(seed)
        self._draw_indices = itertools.count()

    def _draw(self, method: str, chunks: Any, arguments: dict[str, Any]) -> Array:
        size = arguments.pop("size", None)
        if "out" in arguments:
            raise TypeError(f"{method} does not support out=; assign its result instead")
        arrays = {
            name: convert_input(value)
            for name, value in arguments.items()
            if isinstance(value, Array) or (name != "dtype" and np.ndim(value))
        }
        scalars = {name: value for name, value in arguments.items() if name not in arrays}
        shapes = [value.shape for value in arrays.values()]
        shape = np.broadcast_shapes(*shapes) if size is None else normalize_shape(size)
        for parameter_shape in shapes:
            make_broadcast_view(parameter_shape, shape)
        # NumPy checks the scalar parameters and gives the dtype. Tasks check the array parameters.
        probes = {name: np.empty(0, value.dtype) for name, value in arrays.items()}
        probe_generator = np.random.Generator(np.random.Philox(0))
        dtype = getattr(probe_generator, method)(size=0 if arrays else 1, **scalars, **probes).dtype
        previous = next((a.tiles for a in arrays.values() if isinstance(a, Array) and a.shape == shape), None)
        tiles = normalize_chunks(chunks, shape, dtype, previous)
        spawn_key = (*self._sequence.spawn_key, next(self._draw_indices))
        key = np.random.SeedSequence(self._sequence.entropy, spawn_key=spawn_key).generate_state(2, np.uint64)
        kernel = pack_importable(_TileSampler(key, method, scalars, list(arrays)))
        axes = make_identity_axes(len(shape))
        with find_session(arrays.values()).begin_launch(method, fallible=bool(arrays)) as launch:
            operands = [
                Operand(broadcast_expression(load_input(launch, value).expression, shape), axes)
                for value in arrays.values()
            ]
            loop, output = launch.plan_loop(tiles, operands), OutputSpec(shape, dtype, axes)
            (stored,) = launch.add_stage(loop, kernel, operands, [output], per_tile=True, takes_context=True)
            return create_array(launch, stored, tiles)

    beta = _define_distribution("beta", "a", "b", "size")
    binomial = _define_distribution("binomial", "n", "p", "size")
    chisquare = _define_distribution("chisquare", "df", "size")
    exponential = _define_distribution("exponential", "scale", "size")
    gamma = _define_distribution("gamma", "shape", "scale", "size")
    geometric = _define_distribution("geometric", "p", "size")
    gumbel = _define_distribution("gumbel", "loc", "scale", "size")
    integers = _define_distribution("integers", "low", "high", "size", "dtype", "endpoint")
    laplace = _define_distribution("laplace", "loc", "scale", "size")
    logistic = _define_distribution("logistic", "loc", "scale", "size")
    lognormal = _define_distribution("lognormal", "mean", "sigma", "size")
    normal = _define_distribution("normal", "loc", "scale", "size")
    pareto = _define_distribution("pareto", "a", "size")
    poisson = _define_distribution("poisson", "lam", "size")
    random = _define_distribution("random", "size", "dtype")
    rayleigh = _define_distribution("rayleigh", "scale", "size")
    standard_exponential = _define_distribution("standard_exponential", "size", "dtype")
    standard_gamma = _define_distribution("standard_gamma", "shape", "size", "dtype")
    standard_normal = _define_distribution("standard_normal", "size", "dtype")
    standard_t = _define_distribution("standard_t", "df", "size")
    triangular = _define_distribution("triangular", "left", "mode", "right", "size")
    uniform = _define_distribution("uniform", "low", "high", "size")
    weibull = _define_distribution("weibull", "a", "size")
    zipf = _define_distribution("zipf", "a", "size")


def default_rng(seed: Any = None) -> Generator:
    """Return a new Generator, or seed itself if it is one."""
    return seed if isinstance(seed, Generator) else Generator(seed)


_global_generator = Generator()

seed = _global_generator.seed
binomial = _global_generator.binomial
exponential = _global_generator.exponential
gamma = _global_generator.gamma
integers = randint = _global_generator.integers
lognormal = _global_generator.lognormal
normal = _global_generator.normal
poisson = _global_generator.poisson
random = _global_generator.random
standard_normal = _global_generator.standard_normal
uniform = _global_generator.uniform
zipf = _global_generator.zipf


def rand(*shape: int, chunks: Any = None) -> Array:
    """Return values that are uniform in [0, 1)."""
    return random(shape, chunks=chunks)


def randn(*shape: int, chunks: Any = None) -> Array:
    """Return standard normal values."""
    return standard_normal(shape, chunks=chunks)
