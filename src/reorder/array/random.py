"""Random arrays. A tile's values depend only on the seed, the number of earlier draws and the tile's index.

They are therefore the same on any cluster and in any replay, but differ from NumPy's and with chunks.
"""

import itertools
import operator
from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.creation import asarray, normalize_shape
from reorder.array.core.lazy_results import count_output_bytes, defer_kernel
from reorder.array.core.lowering import convert_input, create_array, find_session, load_input
from reorder.array.core.redistribution import get_policy
from reorder.array.core.scratch_results import export_unfit_result
from reorder.array.core.views import broadcast_expression, make_broadcast_view
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import BoxContext, Expression
from reorder.primitives.payload import pack_importable
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.strips import CALL_STRIP_ELEMENTS, iterate_strips
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import get_chunk_counts, get_relative_slices, ravel_index, split_region

_VECTOR_METHODS = ("choice", "dirichlet", "multinomial", "multivariate_hypergeometric", "multivariate_normal")
"""Their parameters describe one distribution, and do not broadcast against size."""

_WHOLE_TILE_METHODS = (*_VECTOR_METHODS, "integers")
"""A tile that is drawn in several calls could have other values, since a call discards its unused bits."""


class _TileSampler:
    """The kernel of one draw. The index of a tile selects its range of the Philox counter."""

    def __init__(self, key: NDArray[Any], method: str, scalars: dict[str, Any], names: list[str]) -> None:
        self._key, self._method, self._scalars, self._names = key, method, scalars, names
        self._generator: np.random.Generator | None = None

    def __call__(self, context: TaskContext, *parameters: NDArray[Any]) -> None:
        index = ravel_index(context.tile_index, get_chunk_counts(context.stage.loop.tiles))
        self._draw_tile(index, len(context.tile_ranges), parameters, context.outputs[0])

    def draw_box(self, context: BoxContext) -> None:
        """The kernel of a draw that stays an expression, and whose parameters are scalars."""
        tiles, region = context.call.tiles, context.region
        for index, tile in split_region(tiles, region):
            self._draw_tile(
                index, len(tiles), (), slice_array(context.outputs[0], get_relative_slices(tile, region))
            )

    def _draw_tile(
        self, index: int, ndim: int, parameters: Sequence[NDArray[Any]], output: NDArray[Any]
    ) -> None:
        if self._generator is None:
            self._generator = np.random.Generator(np.random.Philox(0))
            self._state: Any = self._generator.bit_generator.state
            self._state["state"]["key"] = self._key
        self._state["state"]["counter"][2] = index
        self._generator.bit_generator.state = self._state
        draw, shape = partial(getattr(self._generator, self._method), **self._scalars), output.shape[:ndim]
        if prod(shape) <= 2 * CALL_STRIP_ELEMENTS or self._method in _WHOLE_TILE_METHODS:
            output[...] = draw(size=shape, **dict(zip(self._names, parameters, strict=True)))
            return
        for strip in iterate_strips(shape, CALL_STRIP_ELEMENTS):
            arrays = {name: values[strip] for name, values in zip(self._names, parameters, strict=True)}
            output[strip] = draw(size=output[strip].shape, **arrays)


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
        """Restart from seed: an integer, a sequence of integers, a SeedSequence, or None for entropy.

        A generator of NumPy or of this module supplies a seed from its next values.
        """
        if isinstance(seed, np.random.BitGenerator | np.random.Generator | np.random.RandomState):
            seed = np.random.default_rng(seed).integers(1 << 32, size=4)
        elif isinstance(seed, Generator):
            seed = seed.get_seed_sequence()
        self._sequence = seed if isinstance(seed, np.random.SeedSequence) else np.random.SeedSequence(seed)
        self._draw_indices = itertools.count()

    def get_seed_sequence(self) -> np.random.SeedSequence:
        """Return the seed of the next draw, and count that draw."""
        spawn_key = (*self._sequence.spawn_key, next(self._draw_indices))
        return np.random.SeedSequence(self._sequence.entropy, spawn_key=spawn_key)

    def _draw(self, method: str, chunks: Any, arguments: dict[str, Any]) -> Array:
        size = arguments.pop("size", None)
        if "out" in arguments:
            raise TypeError(f"{method} does not support out=; assign its result instead")
        arrays = {
            name: convert_input(value)
            for name, value in arguments.items()
            if method not in _VECTOR_METHODS
            and (isinstance(value, Array) or (name != "dtype" and np.ndim(value)))
        }
        scalars = {
            name: value.compute() if isinstance(value, Array) else value
            for name, value in arguments.items()
            if name not in arrays
        }
        shapes = [value.shape for value in arrays.values()]
        shape = np.broadcast_shapes(*shapes) if size is None else normalize_shape(size)
        for parameter_shape in shapes:
            make_broadcast_view(parameter_shape, shape)
        # NumPy checks the scalar parameters and gives the dtype. Tasks check the array parameters.
        probes = {name: np.empty(0, value.dtype) for name, value in arrays.items()}
        probe_generator = np.random.Generator(np.random.Philox(0))
        probe = getattr(probe_generator, method)(size=0 if arrays else 1, **scalars, **probes)
        dtype, vector_shape = probe.dtype, probe.shape[1:]
        if len(vector_shape) > (method in _VECTOR_METHODS):
            raise ValueError(f"{method} needs the parameters of a single distribution")
        previous = next((a.tiles for a in arrays.values() if isinstance(a, Array) and a.shape == shape), None)
        tiles = normalize_chunks(chunks, shape, dtype, previous)
        key = self.get_seed_sequence().generate_state(2, np.uint64)
        sampler = _TileSampler(key, method, scalars, list(arrays))
        axes = make_identity_axes(len(shape))
        with find_session(arrays.values()).begin_launch(method, fallible=bool(arrays)) as launch:
            operands = [
                Operand(broadcast_expression(load_input(launch, value).expression, shape), axes)
                for value in arrays.values()
            ]
            outputs = [OutputSpec((*shape, *vector_shape), dtype, (*axes, *[None] * len(vector_shape)))]
            results: Sequence[Expression] | None = None
            if not get_policy(launch).can_store(count_output_bytes(outputs)):
                kernel = pack_importable(sampler.draw_box)
                results = defer_kernel(launch, kernel, tiles, operands, outputs, takes_context=True)
            if results is None:
                loop, kernel = launch.plan_loop(tiles, operands), pack_importable(sampler)
                results = launch.add_stage(loop, kernel, operands, outputs, per_tile=True, takes_context=True)
                export_unfit_result(launch)
            return create_array(launch, results[0], (*tiles, *make_single_tile(vector_shape)))

    def choice(
        self,
        a: Any,
        size: Any = None,
        replace: bool = True,
        p: Any = None,
        axis: int = 0,
        *,
        chunks: Any = None,
    ) -> Array:
        """Like numpy.random.Generator.choice. Without replacement, the driver draws the indices."""
        population = convert_input(a)
        count = population.shape[axis] if population.ndim else operator.index(population)
        p = None if p is None else np.asarray(p)
        if replace:
            indices = self._draw("choice", chunks, {"a": count, "size": size, "p": p})
        else:
            generator = np.random.default_rng(self.get_seed_sequence())
            indices = asarray(generator.choice(count, size, False, p), chunks=chunks)
        return np.take(asarray(population), indices, axis) if population.ndim else indices  # type: ignore[return-value]

    def permutation(self, x: Any, axis: int = 0) -> Array:
        """Like numpy.random.Generator.permutation. The driver draws the order."""
        population = convert_input(x)
        count = population.shape[axis] if population.ndim else operator.index(population)
        return self.choice(x, count, False, axis=axis)

    beta = _define_distribution("beta", "a", "b", "size")
    binomial = _define_distribution("binomial", "n", "p", "size")
    chisquare = _define_distribution("chisquare", "df", "size")
    dirichlet = _define_distribution("dirichlet", "alpha", "size")
    exponential = _define_distribution("exponential", "scale", "size")
    f = _define_distribution("f", "dfnum", "dfden", "size")
    gamma = _define_distribution("gamma", "shape", "scale", "size")
    geometric = _define_distribution("geometric", "p", "size")
    gumbel = _define_distribution("gumbel", "loc", "scale", "size")
    hypergeometric = _define_distribution("hypergeometric", "ngood", "nbad", "nsample", "size")
    integers = _define_distribution("integers", "low", "high", "size", "dtype", "endpoint")
    laplace = _define_distribution("laplace", "loc", "scale", "size")
    logistic = _define_distribution("logistic", "loc", "scale", "size")
    lognormal = _define_distribution("lognormal", "mean", "sigma", "size")
    logseries = _define_distribution("logseries", "p", "size")
    multinomial = _define_distribution("multinomial", "n", "pvals", "size")
    multivariate_hypergeometric = _define_distribution(
        "multivariate_hypergeometric", "colors", "nsample", "size"
    )
    multivariate_normal = _define_distribution("multivariate_normal", "mean", "cov", "size")
    negative_binomial = _define_distribution("negative_binomial", "n", "p", "size")
    noncentral_chisquare = _define_distribution("noncentral_chisquare", "df", "nonc", "size")
    noncentral_f = _define_distribution("noncentral_f", "dfnum", "dfden", "nonc", "size")
    normal = _define_distribution("normal", "loc", "scale", "size")
    pareto = _define_distribution("pareto", "a", "size")
    poisson = _define_distribution("poisson", "lam", "size")
    power = _define_distribution("power", "a", "size")
    random = _define_distribution("random", "size", "dtype")
    rayleigh = _define_distribution("rayleigh", "scale", "size")
    standard_cauchy = _define_distribution("standard_cauchy", "size")
    standard_exponential = _define_distribution("standard_exponential", "size", "dtype")
    standard_gamma = _define_distribution("standard_gamma", "shape", "size", "dtype")
    standard_normal = _define_distribution("standard_normal", "size", "dtype")
    standard_t = _define_distribution("standard_t", "df", "size")
    triangular = _define_distribution("triangular", "left", "mode", "right", "size")
    uniform = _define_distribution("uniform", "low", "high", "size")
    vonmises = _define_distribution("vonmises", "mu", "kappa", "size")
    wald = _define_distribution("wald", "mean", "scale", "size")
    weibull = _define_distribution("weibull", "a", "size")
    zipf = _define_distribution("zipf", "a", "size")


def default_rng(seed: Any = None) -> Generator:
    """Return a new Generator, or seed itself if it is one."""
    return seed if isinstance(seed, Generator) else Generator(seed)


class RandomState(Generator):
    """A Generator that also has the method names of numpy.random.RandomState."""

    randint = Generator.integers
    random_sample = Generator.random

    def rand(self, *shape: int, chunks: Any = None) -> Array:
        """Return values that are uniform in [0, 1)."""
        return self.random(shape, chunks=chunks)

    def randn(self, *shape: int, chunks: Any = None) -> Array:
        """Return standard normal values."""
        return self.standard_normal(shape, chunks=chunks)


_global_generator = RandomState()


def __getattr__(name: str) -> Any:
    """Each method of the global generator is a function of this module."""
    if name.startswith("_"):
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(_global_generator, name)


def __dir__() -> list[str]:
    return [*globals(), *(name for name in dir(RandomState) if not name.startswith("_"))]
