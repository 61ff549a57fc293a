"""Random array programs. Each operation is given twice: for the cluster, and for the model."""

from collections import Counter
from collections.abc import Callable
from itertools import product
from random import Random
from typing import NamedTuple

import numpy as np

import reorder as ro
from tests.simulation import files_adapter, kernels
from tests.simulation.front_end_adapter import get_register_key
from tests.simulation.model import NOISE_SLOT_COUNT, make_constant
from tests.simulation.source_files import SOURCE_PATHS, get_current_source

VARIABLE_COUNT = 4

_BINARY_KINDS = ("chain", "reduction", "accumulation", "assignment")
_VIEWS = (
    lambda array: array.swapaxes(0, 1),
    lambda array: array[::-1],
    lambda array: array[:, ::-1],
)


class Variable(NamedTuple):
    """All arrays of a program are square and of one size."""

    array: ro.Array
    views: tuple = ()

    @property
    def key(self):
        return get_register_key(self.array)

    def select(self, values):
        """Return this variable's view of the model value of its register."""
        for view in self.views:
            values = view(values)
        return values


class ExpectedError(NamedTuple):
    error_type: type
    tile_index: tuple
    tile_slices: tuple
    failing_tiles: list


class Operation(NamedTuple):
    """run and model take the two operands. If is_in_place, they modify the first and return nothing."""

    run: Callable
    model: Callable
    is_in_place: bool = False
    is_fallible: bool = False
    error: ExpectedError | None = None
    lines: tuple = ()
    is_irreproducible: bool = False
    undetectable_slot: int | None = None
    opened_sources: frozenset = frozenset()


class Step(NamedTuple):
    index: int
    kind: str
    seed: int
    noise_slot: int = 0
    is_iteration: bool = False
    """The result replaces the first variable, which is also the operand, as in the body of a loop."""
    target: int | None = None
    """If set, the variable that takes the result. Both operands are then the first variable."""


class OperationFactory:
    """Each make_ method returns one kind of Operation on the Variable first and another one."""

    def __init__(self, step, random, size, first, first_values, is_doomed):
        """first_values is the model value of first, or None in a prediction.

        is_doomed says that an earlier launch fails, so that this one is certain to be squashed.
        """
        self._step = step
        self._random = random
        self._size = size
        self._variable = first
        self._first = first and first.array
        self._first_values = first_values
        self._is_doomed = is_doomed

    def _draw_chunks(self):
        return tuple(self._random.choice([2, 3, 4, self._size]) for _ in range(2))

    def _draw_slices(self):
        starts = [self._random.randrange(self._size) for _ in range(2)]
        return tuple(
            slice(start, self._random.randint(start + 1, self._size), self._random.choice([1, 1, 2]))
            for start in starts
        )

    def _draw_tiles(self):
        tiles = list(product(*map(range, self._first.numblocks)))
        return sorted(
            self._random.sample(tiles, self._random.choice([1, self._random.randint(1, len(tiles))]))
        )

    def _get_tile_slices(self, tile):
        chunks = self._first.chunks
        return tuple(
            slice(sum(sizes[:i]), sum(sizes[: i + 1])) for sizes, i in zip(chunks, tile, strict=True)
        )

    def _expect_error(self, error_type, tiles):
        return ExpectedError(error_type, tiles[0], self._get_tile_slices(tiles[0]), tiles)

    def _expect_write_error(self, error_type, tiles):
        """A write through a view loops over the tiles of its base, but the slices index the view."""
        base_indices = self._variable.select(np.arange(self._size**2).reshape(self._size, -1))
        corners = {
            tile: divmod(int(base_indices[self._get_tile_slices(tile)].min()), self._size)
            for tile in product(*map(range, self._first.numblocks))
        }
        tile = min(tiles, key=corners.get)
        starts = [sorted(set(axis_starts)) for axis_starts in zip(*corners.values(), strict=True)]
        base_tile = tuple(map(list.index, starts, corners[tile]))
        return self._expect_error(error_type, [tile])._replace(tile_index=base_tile)

    def make_source(self):
        source, chunks = (
            get_current_source(self._random.choice(SOURCE_PATHS), self._size),
            self._draw_chunks(),
        )
        return Operation(
            lambda x, y: files_adapter.open_source(source, chunks),
            lambda x, y: make_constant(source.make_values()),
            opened_sources=frozenset([source]),
        )

    def make_columns(self):
        operation = self.make_source()
        (source,) = operation.opened_sources
        return operation._replace(run=lambda x, y: files_adapter.open_columns(source))

    def make_passes(self):
        def run_in_passes(x, y):
            with files_adapter.limit_buffers(x.nbytes * 2 // divisor):
                return operation.run(x, y)

        divisor = self._random.choice([3, 4, 6])
        operation = self._random.choice([self._transform_tiles] * 3 + [self.make_failure])()
        return operation._replace(run=run_in_passes)

    def make_upload(self, chunks=None):
        values = np.arange(self._size**2).reshape(self._size, -1) * (self._step.index + 1) + self._step.seed
        chunks = chunks or self._draw_chunks()
        return Operation(lambda x, y: ro.asarray(values, chunks=chunks), lambda x, y: make_constant(values))

    def make_small_tiles(self):
        """Only blocks of many tiles are split into pieces, and stolen."""
        return self.make_upload(chunks=1)

    def make_chain(self):
        factor = 2 * self._random.randrange(50) + 1
        return Operation(lambda x, y: x * factor + y, lambda x, y: x * factor + y)

    def make_reduction(self):
        def add_sums(x, y):
            return x + y.sum(axis=axis, keepdims=True)

        axis = self._random.randrange(2)
        return Operation(add_sums, add_sums)

    def make_copy(self):
        return Operation(lambda x, y: x.copy(), lambda x, y: x)

    def make_rechunk(self):
        chunks = self._draw_chunks()
        return Operation(lambda x, y: x.rechunk(chunks), lambda x, y: x)

    def make_accumulation(self):
        def accumulate(x, y):
            x += y

        return Operation(accumulate, accumulate, is_in_place=True)

    def make_assignment(self):
        def assign(x, y):
            x[slices] = y[::-1][slices]

        slices = self._draw_slices()
        return Operation(assign, assign, is_in_place=True)

    def _fill_slices(self, slices, value):
        return Operation(
            lambda x, y: x.__setitem__(slices, value),
            lambda x, y: x.__setitem__(slices, make_constant(value)),
            is_in_place=True,
        )

    def make_fill(self):
        return self._fill_slices(self._draw_slices(), self._step.seed)

    def _draw_element(self):
        return tuple(slice(index, index + 1) for index in self._random.choices(range(self._size), k=2))

    def make_damage(self):
        return self._fill_slices(self._draw_element(), kernels.INVALID_VALUE)

    def make_repair(self):
        """Overwrite the element of the damage step that has the same seed, or its whole row."""
        slices = self._draw_element()
        return self._fill_slices(slices[: self._random.choice([1, 2, 2])], self._step.seed)

    def make_check(self):
        """All check steps with one seed have the same function and arguments."""
        label, prints, error = 1000 + self._step.seed, self._random.random() < 0.5, None
        tiles = list(product(*map(range, self._first.numblocks)))
        if self._first_values is not None:
            is_invalid = (self._first_values == make_constant(kernels.INVALID_VALUE)).all(axis=-1)
            failing = [tile for tile in tiles if is_invalid[self._get_tile_slices(tile)].any()]
            error = self._expect_error(kernels.TileError, failing) if failing else None
        return self._map_tiles(
            kernels.check_tile,
            lambda x, y: 3 * x + make_constant(label),
            error,
            tuple(sorted(f"{label} {tile}" for tile in tiles if prints)),
            step=label,
            prints=prints,
        )

    def make_power(self):
        """A built-in write that changes nothing if it succeeds, and fails on a negative exponent."""
        exponents, chunks, error = np.ones((self._size, self._size), np.int64), self._first.chunks, None
        if self._random.random() < 0.4:
            tiles = self._draw_tiles()
            for tile in tiles:
                exponents[sum(chunks[0][: tile[0]]), sum(chunks[1][: tile[1]])] = -1
            error = self._expect_write_error(ValueError, tiles)
        return Operation(
            lambda x, y: x.__ipow__(ro.asarray(exponents, chunks=chunks)),
            lambda x, y: None,
            True,
            True,
            error,
        )

    def _map_tiles(self, function, model, error=None, lines=(), **keywords):
        return Operation(
            lambda x, y: ro.map_blocks(function, x, dtype=np.int64, **keywords),
            model,
            False,
            True,
            error,
            lines,
        )

    def _transform_tiles(self, error=None, **keywords):
        step, prints = self._step.index, self._random.random() < (0.03 if self._step.is_iteration else 0.25)
        tiles = product(*map(range, self._first.numblocks)) if prints else ()
        return self._map_tiles(
            kernels.transform_tile,
            lambda x, y: 3 * x + make_constant(step),
            error,
            tuple(sorted(f"{step} {tile}" for tile in tiles)),
            step=step,
            prints=prints,
            **keywords,
        )

    def make_map(self):
        if self._is_doomed and self._random.random() < 0.3:
            return self._map_tiles(kernels.run_forever, lambda x, y: x)
        return self._transform_tiles()

    def make_stencil(self):
        return Operation(
            lambda x, y: ro.map_overlap(
                kernels.add_neighbors, x, depth=1, boundary="periodic", dtype=np.int64
            ),
            lambda x, y: kernels.add_neighbors(x),
            is_fallible=True,
        )

    def make_slow_map(self):
        return self._transform_tiles(slow=self._draw_tiles())

    def make_slow_tile(self):
        """The other executors stay free for later launches."""
        return self._transform_tiles(slow=self._draw_tiles()[:1])

    def make_failure(self):
        tiles = self._draw_tiles()
        slow_tiles = self._draw_tiles()[:2] if self._random.random() < 0.2 else ()
        return self._transform_tiles(
            self._expect_error(kernels.TileError, tiles), failing=tiles, slow=slow_tiles
        )

    def make_crash(self):
        tiles = self._draw_tiles()
        return self._transform_tiles(self._expect_error(ro.ExecutorCrashError, tiles), crashing=tiles)

    def _add_noise(self, is_detectable):
        slot, tile = self._step.noise_slot, self._draw_tiles()[-1]
        unit = make_constant(np.zeros((self._size, self._size), np.int64))
        unit[(*self._get_tile_slices(tile), 1 + slot)] = 1
        return self._map_tiles(
            kernels.add_noise, lambda x, y: x + unit, slot=slot, noisy_tile=tile, is_detectable=is_detectable
        )

    def make_noise(self):
        return self._add_noise(True)._replace(is_irreproducible=True)

    def make_hidden_noise(self):
        return self._add_noise(False)._replace(undetectable_slot=self._step.noise_slot)

    def make_effect(self):
        return self._map_tiles(
            kernels.write_file,
            lambda x, y: x + make_constant(1),
            step=self._step.index,
            side_effects=self._random.random() < 0.5,
        )._replace(is_irreproducible=True)


OPERATION_WEIGHTS = {
    "upload": 2,
    "small_tiles": 1,
    "source": 2,
    "chain": 4,
    "reduction": 1,
    "copy": 1,
    "rechunk": 1,
    "accumulation": 3,
    "assignment": 3,
    "fill": 3,
    "power": 1,
    "map": 6,
    "stencil": 1,
    "slow_map": 0.5,
    "failure": 3,
    "crash": 0.3,
    "noise": 1.5,
    "hidden_noise": 1,
    "slow_tile": 0,
    "damage": 0,
    "repair": 0,
    "columns": 0,
    "passes": 0,
    "check": 0,
    "effect": 1,
    "view": 1,
    "drop": 1.5,
}
COMMAND_WEIGHTS = {
    "read": 3,
    "sync": 1,
    "save": 1,
    "publish": 0.7,
    "unpublish": 0.3,
    "restore": 0.5,
    "sleep": 1,
    "settle": 0.7,
    "cancel": 0.5,
    "find_failures": 1,
    "change_source": 0.3,
    "overwrite_source": 0.4,
}
"""Steps that wait or involve the session, at which a prediction ends."""
RETRY_KINDS = ("damage", "check", "read", "repair", "check")
"""The steps for which the kind "retry" stands. They have one seed and one operand."""
LOOP_WEIGHTS = {"map": 30, "failure": 1, "slow_map": 0.5, "crash": 0.2}
"""The kind "loop" stands for several such steps, which can be fused."""
NOISE_READER_KINDS = ("stencil", "reduction", "reduction", "rechunk")
"""The kind "read_noise" stands for an upload with hidden noise, a slow step, and several such readers.

The readers therefore finish blocks, but do not retire. The noise retires if it precedes the slow step."""


def generate_steps(random, kinds):
    """Unless kinds are given, each program omits some, so that the others combine more often."""
    weights = {
        kind: weight * random.choice([0, 1, 1, 3])
        for kind, weight in (OPERATION_WEIGHTS | COMMAND_WEIGHTS | {"retry": 0.7}).items()
    }
    weights["chain"] += 0.1
    weights = Counter(kinds) or weights
    steps, noise_count, step_count = [], 0, random.randint(8, 36)
    while len(steps) < step_count:
        (kind,), seed = random.choices(list(weights), list(weights.values())), random.getrandbits(32)
        if kind == "loop":
            for kind in random.choices(
                list(LOOP_WEIGHTS), list(LOOP_WEIGHTS.values()), k=random.randint(2, 9)
            ):
                steps.append(Step(len(steps), kind, random.getrandbits(32), is_iteration=True))
            continue
        if kind == "read_noise" and noise_count < NOISE_SLOT_COUNT:
            reader_kinds = random.choices(NOISE_READER_KINDS, k=random.randint(1, 3))
            for kind in ("upload", *random.sample(["hidden_noise", "slow_tile"], 2), *reader_kinds):
                target = 0 if kind in ("upload", "hidden_noise") else random.randrange(1, VARIABLE_COUNT)
                steps.append(Step(len(steps), kind, random.getrandbits(32), noise_count, target=target))
            noise_count += 1
            continue
        if kind.endswith("noise") and noise_count == NOISE_SLOT_COUNT:
            kind = "map"
        for step_kind in RETRY_KINDS if kind == "retry" else [kind]:
            steps.append(Step(len(steps), step_kind, seed, noise_count))
        noise_count += kind.endswith("noise")
    return steps


class Statement:
    """One step of OPERATION_WEIGHTS, bound to variables. A step that lacks operands is an upload."""

    def __init__(self, step, variables, size, is_doomed, values=None):
        """values has the model value of each register, except in a prediction."""
        random = Random(-step.seed)
        kind = step.kind if variables or step.kind in ("source", "columns") else "upload"
        names = sorted(variables) or [None]
        first_name, second_name = random.choices(names, k=2)
        self.target = first_name if kind == "drop" else random.randrange(VARIABLE_COUNT)
        if kind == "columns":
            self.target = 0
        if kind in (*RETRY_KINDS, "passes"):
            first_name, self.target = names[0], VARIABLE_COUNT - 1
        elif step.is_iteration and variables:
            first_name = self.target = names[0]
        elif step.target is not None:
            first_name, second_name, self.target = names[0], names[0], step.target
        self._variables = variables
        self.first, self.second = first, _ = variables.get(first_name), variables.get(second_name)
        self._view = random.choice(_VIEWS) if kind == "view" else None
        self.operation = None
        if kind not in ("drop", "view"):
            first_values = first and values and first.select(values[first.key])
            factory = OperationFactory(step, Random(step.seed), size, first, first_values, is_doomed)
            self.operation = getattr(factory, f"make_{kind}")()
        has_operand = kind not in ("upload", "small_tiles", "source", "columns", "drop", "view")
        operand_count = 2 if kind in _BINARY_KINDS else int(has_operand)
        self.operand_keys = [variable.key for variable in (self.first, self.second)[:operand_count]]

    def execute(self):
        first, second = self.first, self.second
        if self._view is not None:
            self._variables[self.target] = Variable(self._view(first.array), (*first.views, self._view))
        elif self.operation is None:
            del self._variables[self.target]
        else:
            result = self.operation.run(first and first.array, second and second.array)
            if not self.operation.is_in_place:
                self._variables[self.target] = Variable(result)

    def get_written_key(self):
        return (self.first if self.operation.is_in_place else self._variables[self.target]).key

    def apply_to_model(self, values):
        """Return the register values after the statement has been executed."""
        if self.operation is None:
            return values
        first, second = (item and item.select(values[item.key]) for item in (self.first, self.second))
        if not self.operation.is_in_place:
            return values | {self.get_written_key(): self.operation.model(first, second)}
        written = values[self.first.key].copy()
        self.operation.model(self.first.select(written), second)
        return values | {self.first.key: written}
