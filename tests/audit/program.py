"""Seeded random programs. A statement is one line of Python, with its NumPy equivalent.

Variables: a0 and a1 are only written in place, also through their views v0 and v1. b0 and b1 are also
rebound. noise comes from a non-deterministic function. constant is never written after a durable sync.
large does not fit in the cluster, and exists only in profiles with such results.
Registers are the values outside the variables: published arrays and Zarr stores.
"""

import random
import re
from dataclasses import dataclass, field

import numpy as np

from tests.audit.functions import FILE_ROUTES, LAYER_COUNT, NOISE_GRID, PACKAGE_DIRECTORY_NAME
from tests.audit.main_job import OUTPUT_COUNT

FILENAME = "<audit>"
MUTABLE_VARIABLES = ("a0", "a1", "b0", "b1")
REBOUND_VARIABLES = ("b0", "b1")
ERROR_TYPES = ("ValueError", "ZeroDivisionError", "KeyError", "OSError", "FloatingPointError")
DATASET_SUFFIX = "-dataset.zarr/v"
SLOW_GRID = 10
SLOW_TILE_SECONDS = 0.06
MIXED_WEIGHTS = {
    "mixed": 12,
    "loop": 3,
    "younger_first": 2,
    "commit": 2,
    "mass_failure": 0.3,
    "burst": 0.2,
    "retry": 1,
    "executor_state": 0.5,
    "user_file": 1,
    "observation": 1,
    "hidden_noise": 0.5,
    "changing_source": 0.5,
}
PROFILES = {
    "mixed": MIXED_WEIGHTS,
    "complete": MIXED_WEIGHTS | {"mixed": 8, "slow_chain": 1.5, "slow_retry": 1.5, "dataset": 1.5},
    "large": MIXED_WEIGHTS | {"mixed": 6, "main_job": 4, "unfit": 6, "uncommitted": 3, "slow_retry": 1},
    "main_job": {"main_job": 1},
    "unfit": {"unfit": 1},
    "uncommitted": {"uncommitted": 1},
    "changed_retry": {"changed_retry": 1},
    "observation": {"observation": 2, "hidden_noise": 1, "changing_source": 1},
    "user_file": {"user_file": 1},
    "retry": {"retry": 1},
    "dataset": {"dataset": 1},
    "slow": {"slow_chain": 2, "slow_retry": 1},
    "executor_state": {"executor_state": 1},
    "commit": {"commit": 1},
    "squash": {"younger_first": 1},
    "mass_failure": {"mass_failure": 1},
    "loop": {"loop": 1},
    "burst": {"burst": 1, "mixed": 2},
}


@dataclass
class Statement:
    lineno: int
    kind: str
    source: str
    model: str = "pass"
    target: str | None = None  # The variable or register that changes.
    is_binding: bool = False  # target is bound to a new array, whose label is lineno.
    is_sync_point: bool = False
    is_commit_point: bool = False
    is_irreproducible: bool = False  # It must commit before it is observed, and the runtime can tell.
    is_unrepeatable: bool = False  # A rerun may differ or fail, and the runtime cannot tell in advance.
    reads_changing_file: bool = False  # If it is deferred, it may raise SourceChangedError.
    has_two_writes: bool = False  # Its first launch has the whole effect, and a second one repeats it.
    register: str | None = None  # The register that is read.
    error: dict | None = None  # Expected "type", and optionally "message" and "tile_index".
    output: list[str] = field(default_factory=list)


@dataclass
class Batch:
    """Statements that are recorded before the first runs, so that no file write interrupts runahead."""

    kind: str
    statements: list[Statement]
    is_deferred: bool


@dataclass
class PendingRetry:
    label: int  # An argument of the function, and the line that created the input.
    indices: list  # Together they cover the invalid elements.
    failing_tiles: list
    grid_size: int
    delay: float
    dependency: str | None  # A route to a file, "module" or "package". It changes before the retry.


class ProgramGenerator:
    def __init__(self, seed, first_lineno, size, mode, profile, registers, shared_directory, effect_path):
        """shared_directory and effect_path are None unless tasks can reach the driver's files."""
        self.random = random.Random(f"{seed}/{first_lineno}")
        self.lineno = first_lineno
        self.size = size
        self.mode = mode
        self.profile = {
            kind: weight
            for kind, weight in PROFILES[profile].items()
            if shared_directory or kind not in ("user_file", "changing_source", "dataset", "changed_retry")
        }
        self.registers = registers
        self.shared_directory = shared_directory
        self.effect_path = effect_path
        self.pending_retry = None
        self.is_deferred = mode == "deferred"
        self.statements = []

    def add_statement(self, kind, source, model=None, **fields):
        model = source if model is None else model
        self.statements.append(Statement(self.lineno, kind, source, model, **fields))
        self.lineno += 1

    def add_binding(self, kind, source, model=None, target=None, **fields):
        target = target or self.random.choice(REBOUND_VARIABLES)
        source, model = f"{target} = {source}", f"{target} = {model or source}"
        self.add_statement(kind, source, model, target=target, is_binding=True, **fields)

    def finish_batch(self, kind):
        batch = Batch(kind, self.statements, self.is_deferred)
        self.statements, self.is_deferred = [], self.mode == "deferred"
        return batch

    def choose_variable(self):
        return self.random.choice(MUTABLE_VARIABLES)

    def choose_chunks(self):
        size = self.size
        return self.random.choice(
            [(size // 4, size // 4), (size // 7, size), (size, size // 6), (size // 3, size // 5 + 1)]
        )

    def choose_regions(self):
        """Return two regions of equal shape."""
        lengths = [self.random.randint(1, self.size) for _ in range(2)]
        regions = []
        for _ in range(2):
            starts = [self.random.randint(0, self.size - length) for length in lengths]
            regions.append(", ".join(f"{s}:{s + n}" for s, n in zip(starts, lengths, strict=True)))
        return regions

    def add_upload(self, target=None, chunks=None):
        values = f"make_values({self.random.getrandbits(30)}, {self.size})"
        self.add_binding(
            "upload", f"ro.asarray({values}, chunks={chunks or self.choose_chunks()})", values, target
        )

    def add_noise(self, is_detectable=True, delay=0.0):
        tile_size = self.size // NOISE_GRID
        zeros = f"ro.zeros({(self.size,) * 2}, dtype='int64', chunks={tile_size})"
        arguments = f"make_noise_tile, {zeros}, {delay}" if is_detectable else f"make_clock_tile, {zeros}"
        source = f"ro.map_blocks({arguments}, dtype='int64')"
        fields = {"is_irreproducible": is_detectable, "is_unrepeatable": not is_detectable}
        self.add_binding("noise", source, f"get_observed_noise({self.lineno})", "noise", **fields)

    def add_read(self, expression, kind="read", model_expression=None):
        source, model = (
            f"result = describe_array({text})" for text in (expression, model_expression or expression)
        )
        self.add_statement(kind, source, model, is_sync_point=True)

    def add_sync(self, is_durable=False):
        kind = "durable_sync" if is_durable else "sync"
        self.add_statement(
            kind, f"client.sync(durable={is_durable})", "pass", is_sync_point=True, is_commit_point=True
        )

    def add_register_write(self, register):
        variable = self.choose_variable()
        kind, name = register.split(":", 1)
        if name.endswith(DATASET_SUFFIX):
            self.add_dataset_write(register, "replace")
            return
        source = {
            "publish": f"client.publish({name!r}, {variable})",
            "to_zarr": f"ro.to_zarr({variable}, {name!r}, overwrite=True)",
        }[kind]
        model = f"result = stores[{name!r}] = {variable}.copy()"
        self.add_statement(
            kind, source, model, target=register, is_sync_point=True, is_commit_point=kind == "publish"
        )

    def add_dataset_write(self, register, operation):
        """operation is "replace", "append", or "region" for a box of tiles."""
        x, name, tile_size = self.choose_variable(), register.removeprefix("to_zarr:"), self.size // 4
        options, box, model = "mode='w'", "...", f"stores[{name!r}] = {x}.copy()"
        if operation == "append":
            options, box = "append_dim='y'", f":{self.random.randint(1, 2 * tile_size)}"
            model = f"stores[{name!r}] = np.concatenate([stores[{name!r}], {x}[{box}]])"
        elif operation == "region":
            bounds = range(0, self.size + 1, tile_size)
            rows, columns = (slice(*sorted(self.random.sample(bounds, 2))) for _ in range(2))
            options, box = f"region={{'y': {rows}, 'x': {columns}}}", f"{rows}, {columns}"
            model = f"stores[{name!r}][{box}] = {x}[{box}]"
        source = f"write_dataset({x}.rechunk({tile_size})[{box}], {name.removesuffix('/v')!r}, {options})"
        model += f"; result = stores[{name!r}]"
        self.add_statement("to_zarr", source, model, target=register, is_sync_point=True)

    def add_register_read(self, register):
        kind, name = register.split(":", 1)
        array = f"client.get_published({name!r})" if kind == "publish" else f"ro.from_zarr({name!r})"
        source = f"result = describe_array({array})"
        self.add_statement("register_read", source, "pass", register=register, is_sync_point=True)

    def add_safe_write(self):
        target, x = self.choose_variable(), self.choose_variable()
        region, other_region = self.choose_regions()
        constant, row = self.random.getrandbits(40) | 1, self.random.randrange(self.size)
        kind, target, source = self.random.choice(
            [
                ("in_place", target, f"{target} += {x} * {constant + 1}"),
                ("in_place", target, f"{target} *= {constant}"),
                ("in_place", target, f"{target} += noise"),
                ("in_place", target, f"{target} += constant.T"),
                ("partial_write", target, f"{target}[{region}] = {x}[{other_region}]"),
                ("partial_write", target, f"{target}[{region}] += {constant}"),
                ("partial_write", target, f"{target}[{row}] = np.arange({self.size}) * {constant}"),
                ("view_write", "a0", f"v0 += {constant}"),
                ("view_write", "a1", f"v1[{region}] -= {x}[{other_region}] * 2"),
                ("reduction", target, f"{target} += {x}.sum(axis=0)"),
                ("reduction", target, f"{target} -= {x}.max(axis=1, keepdims=True)"),
            ]
        )
        self.add_statement(kind, source, target=target, has_two_writes=bool(re.search("] [-+]=", source)))

    def add_safe_binding(self):
        x, y = self.choose_variable(), self.choose_variable()
        offset, axis = self.random.randrange(1, self.size), self.random.randrange(2)
        self.add_binding(
            *self.random.choice(
                [
                    ("elementwise", f"{x} * 6 + {y}"),
                    ("transpose", f"{x}.T * 2 - {y}"),
                    ("rechunk", f"{x}.rechunk({self.choose_chunks()}) + 1", f"{x} + 1"),
                    ("roll", f"np.roll({x}, {offset}, axis={axis}) + 1"),
                    ("scan", f"np.cumsum({x}, axis={axis})"),
                    ("copy", f"{x}.copy()"),
                ]
            )
        )

    def add_file_expression(self):
        """Later statements patch the result, and overwrite the store that it reads."""
        path, x = self.registers[-1].removeprefix("to_zarr:"), self.choose_variable()
        template = self.random.choice(["{} * 3 + 1", "{}.T - 5", "{}[::-1] * 2 + " + x])
        if path.endswith(DATASET_SUFFIX):  # Appends have added rows.
            template = template.format(f"{{}}[-{self.size}:]")
        self.add_binding(
            "file_expression",
            template.format(f"ro.from_zarr({path!r})"),
            template.format(f"stores[{path!r}]"),
        )

    def add_user_file_read(self):
        x, directory = self.choose_variable(), f"{self.shared_directory}/parameter-{self.lineno}"
        route, value, is_changed = (
            self.random.choice(FILE_ROUTES),
            self.random.randint(1, 3),
            self.random.random() < 0.6,
        )
        self.add_statement("file_write", f"write_parameter({directory!r}, {value})", "pass")
        source = f"ro.map_blocks(add_parameter, {x}, {directory!r}, {route!r}, 0.005, dtype='int64')"
        self.add_binding(
            "user_file_read", source, f"{x} + {value}", is_irreproducible=True, reads_changing_file=is_changed
        )
        target = self.statements[-1].target
        if is_changed:
            self.add_statement("file_write", f"write_parameter({directory!r}, {value + 1})", "pass")
        self.add_map_blocks(target, target, delay=0.05)
        self.add_read(target)

    def add_changing_source(self):
        path, seed = f"{self.shared_directory}/source-{self.lineno}.zarr", self.random.getrandbits(30)
        self.add_statement("file_write", f"write_source({path!r}, {seed}, {self.size})", "pass")
        source = f"ro.map_blocks(mix_tile, ro.from_zarr({path!r}) * 3, 1, dtype='int64')"
        model = f"mix_values(make_values({seed}, {self.size}) * 3, 1)"
        self.add_binding("source_read", source, model, "b0", is_unrepeatable=True, reads_changing_file=True)
        if self.random.random() < 0.7:
            self.add_read("b0")
        self.add_statement("file_write", f"write_source({path!r}, {seed + 1}, 2)", "pass")
        self.add_observed_launches()

    def add_observed_launches(self):
        """Leave time for a fault between an observation and the commit that follows it."""
        for _ in range(3):
            self.add_map_blocks("b0", "b0", delay=0.05)
            self.add_safe_write()
            self.add_read("b0")

    def add_dependency(self, dependency, label, value):
        """Set the offset that the function adds. Return the arguments of check_offset_tile that get it."""
        if dependency in FILE_ROUTES:
            directory = f"{self.shared_directory}/parameter-{label}"
            self.add_statement("file_write", f"write_parameter({directory!r}, {value})", "pass")
            return f"read_parameter, {directory!r}, {dependency!r}"
        directory = (
            f"{self.shared_directory}/{PACKAGE_DIRECTORY_NAME if dependency == 'package' else 'modules'}"
        )
        self.add_statement(
            "file_write", f"install_package({directory!r}, 'audit_{label}', {value}, {label})", "pass"
        )
        return f"find_offset_function('audit_{label}')"

    def make_checked_source(self, label, delay, dependency, offset):
        if dependency is None:
            return f"ro.map_blocks(check_tile, b0, {label}, {delay}, dtype='int64')"
        arguments = self.add_dependency(dependency, label, offset)
        return f"ro.map_blocks(check_offset_tile, b0, {label}, {delay}, {arguments}, dtype='int64')"

    def add_checked_map(self, target, label, grid_size, delay, dependency=None):
        source = self.make_checked_source(label, delay, dependency, 2)
        model = f"mix_values(b0, {label}) + {2 if dependency else 0}"
        output = [f"output {label} task {divmod(index, grid_size)}" for index in range(grid_size**2)]
        self.add_binding("task_output", source, model, target, output=output)

    def add_slow_chain(self):
        """Launches that are slow enough to be split, stolen by other nodes, and adopted by a replay."""
        self.add_upload("b0", (self.size // SLOW_GRID,) * 2)
        for _ in range(2):
            self.add_checked_map("b0", self.lineno, SLOW_GRID, SLOW_TILE_SECONDS)
        self.add_read("noise", "noise_read")
        self.add_noise(delay=0.2)
        self.add_statement("in_place", "b0 += noise", target="b0")
        self.add_read("b0")

    def add_repairable_failure(self, grid_size, delay, dependency=None):
        """The next batch repairs b0 and repeats the launch, because a deferred error ends this one."""
        tile_size, label = self.size // grid_size, self.lineno
        points = [self.random.choices(range(self.size), k=2) for _ in range(self.random.randint(1, 3))]
        tiles = sorted({(row // tile_size, column // tile_size) for row, column in points})
        self.add_upload("b0", (tile_size, tile_size))
        for row, column in points:
            self.add_statement("partial_write", f"b0[{row}, {column}] = INVALID_VALUE", target="b0")
        source = self.make_checked_source(label, delay, dependency, 1)
        error = {"type": "ValueError", "message": f"line {label} tile {tiles[0]}", "tile_index": [*tiles[0]]}
        self.add_binding("tile_failure", source, target="b1", error=error)
        self.add_read("b0")
        indices = [self.random.choice([f"{row}, {column}", row, f":, {column}"]) for row, column in points]
        self.pending_retry = PendingRetry(label, indices, tiles, grid_size, delay, dependency)

    def record_rollback(self, lineno):
        """An older deferred error has discarded the array that the pending retry would repair."""
        if self.pending_retry is not None and lineno < self.pending_retry.label:
            self.pending_retry = None

    def add_retry(self):
        retry, self.pending_retry = self.pending_retry, None
        if self.random.random() < 0.5:
            tiles = "[failure.tile_index for failure in ro.get_fault().find_failures()]"
            self.add_read(tiles, "find_failures", str(retry.failing_tiles))
        for index in retry.indices:
            self.add_statement("partial_write", f"b0[{index}] = {retry.label}", target="b0")
        self.add_checked_map("b1", retry.label, retry.grid_size, retry.delay, retry.dependency)
        self.add_read("b1")

    def add_main_job(self):
        """The read raises any earlier error, which the job's handlers would otherwise catch."""
        self.add_read("constant[0]")
        directory = self.random.choice([None, self.shared_directory])
        arguments = self.random.randrange(2), self.size, not self.is_deferred, directory
        self.add_read(f"check_main_job{arguments}", "main_job", f"[True] * {OUTPUT_COUNT}")

    def add_unfit_binding(self, can_read_file=True):
        """Bind large to the result of a user function, which each of its consumers runs again."""
        operand = model = self.choose_variable()
        if can_read_file and self.shared_directory and self.random.random() < 0.4:
            path = self.registers[-1].removeprefix("to_zarr:")
            operand, model = f"ro.from_zarr({path!r})", f"stores[{path!r}]"
        source = f"stack_layers({operand}.rechunk({self.size // 2}), ro)"
        model = f"stack_layers({model}, np)"
        if self.random.random() < 0.3:
            source, model = (
                f"ro.map_blocks(print_tile, {source}, {self.lineno}, dtype='int64')",
                f"({model} + 1)",
            )
            output = [f"output {self.lineno} task {tile}" for tile in np.ndindex(LAYER_COUNT // 4, 2, 2)]
            self.add_binding("task_output", source, model, "large", output=output)
            source = model = "large"
        for _ in range(self.random.randint(1, 2)):
            constant = self.random.getrandbits(40)
            source = f"ro.map_blocks(mix_tile, {source}, {constant}, dtype='int64')"
            model = f"mix_values({model}, {constant})"
        self.add_binding("unfit_result", source, model, "large")

    def add_unfit_consumer(self):
        index, constant = self.random.randrange(LAYER_COUNT), self.random.getrandbits(40)
        mapped = f"ro.map_blocks(mix_tile, large, {constant}, dtype='int64').max(axis=0)"
        series = f"large.rechunk((-1, {self.size // 4}, {self.size // 5}))"
        source, model = self.random.choice(
            [
                ("large.sum(axis=0)", None),
                (f"large[{index}] * 3", None),
                (f"np.cumsum(large, axis=0)[{index}] + 1", None),
                ("(large[1:] * large[:-1]).sum(axis=0)", None),
                (mapped, f"mix_values(large, {constant}).max(axis=0)"),
                (
                    f"ro.map_blocks(np.sort, {series}, axis=0, dtype='int64')[{index}] + 1",
                    f"np.sort(large, axis=0)[{index}] + 1",
                ),
            ]
        )
        suffix = self.random.choice(["", ".persist()"])
        self.add_binding("unfit_consumer", f"({source}){suffix}", model or source)

    def add_unfit_failure(self):
        tile = (self.random.randrange(LAYER_COUNT // 4), 0, 0)
        source = f"ro.map_blocks(fail_layer, large, {self.lineno}, {tile[0]}, dtype='int64')"
        error = {"type": "ValueError", "message": f"line {self.lineno} tile {tile}", "tile_index": [*tile]}
        self.add_binding("tile_failure", source, target="large", error=error)

    def add_unfit_launches(self):
        """The operands of large are written and its file is replaced, which must not change its value."""
        self.add_unfit_binding()
        if self.random.random() < 0.5:  # The tiles are forwarded to a consumer that follows at once.
            self.add_unfit_consumer()
        adders = [self.add_safe_write, self.add_unfit_consumer, self.add_unfit_failure, self.add_observation]
        for add in self.random.choices(adders, [4, 4, 0.7, 2], k=4):
            add()
        self.add_read(self.random.choice(["large.sum(axis=(0, 1))", "large[:, 5]", "b0", "b1"]))

    def add_uncommitted_launches(self):
        """A chain that is slow enough for a restricted replay, in which nothing forces a commit."""
        for _ in range(4):
            self.add_map_blocks(self.choose_variable(), delay=0.05)
            for add in self.random.choices(
                [self.add_safe_write, self.add_safe_binding, self.add_fallible], k=3
            ):
                add()
        self.add_read(self.choose_variable())
        if self.random.random() < 0.3:
            self.add_sync()

    def add_discarded_state(self):
        """The inspection that follows the error reads the state of the executors."""
        tile = divmod(self.random.randrange(16), 4)
        template = (
            f"ro.map_blocks(set_executor_state, a1.rechunk({self.size // 4}), {{}}, {{}}, dtype='int64')"
        )
        self.add_map_blocks("b0", "b0", delay=0.05)
        if self.random.random() < 0.5:
            self.add_binding(
                "state_read", "ro.map_blocks(add_executor_state, b0, dtype='int64')", "b0 + 0", "b0"
            )
        error = {"type": "KeyError", "message": f"line {self.lineno} tile {tile}", "tile_index": list(tile)}
        self.add_statement("tile_failure", template.format(self.lineno, tile), error=error)
        if self.is_deferred:
            self.add_statement("discarded_launch", template.format(self.lineno, None), "raise AssertionError")
        self.add_read("b0")

    def add_map_blocks(self, x, target=None, delay=0.0):
        constant = self.random.getrandbits(40)
        source = f"ro.map_blocks(mix_tile, {x}, {constant}, {delay}, dtype='int64')"
        self.add_binding("map_blocks", source, f"mix_values({x}, {constant})", target)

    def add_fallible(self):
        x, seed, size = self.choose_variable(), self.random.getrandbits(30), self.size
        kind = self.random.choice(["map_blocks", "halo", "take", "scatter"])
        if kind == "map_blocks":
            self.add_map_blocks(x)
        elif kind == "halo":
            source = f"ro.map_overlap(add_neighbors, {x}, depth=1, boundary='periodic', dtype='int64')"
            self.add_binding(kind, source, f"add_neighbors({x})")
        elif kind == "take":
            indices = f"make_indices({seed}, {size}, {size})"
            source = f"ro.take({x}, ro.asarray({indices}, chunks={size // 4}), axis=0)"
            self.add_binding(kind, source, f"{x}[{indices}]")
        else:
            indices = f"make_indices({seed}, {size}, 40)"
            source = f"{x}[ro.asarray({indices}, chunks=10)] = {seed}"
            self.add_statement(kind, source, f"{x}[{indices}] = {seed}", target=x)

    def add_output(self):
        x, lineno = self.choose_variable(), self.lineno
        kinds = (
            ["task", "warning"] + ["driver"] * (not self.is_deferred) + ["effect"] * bool(self.effect_path)
        )
        kind = self.random.choice(kinds)
        if kind == "effect":
            source = f"ro.map_blocks(append_line, {x}, {lineno}, {self.effect_path!r}, dtype='int64')"
            self.add_binding(kind, source, f"{x} + 1", is_irreproducible=True)
            return
        if kind == "driver":
            line = f"output {lineno} driver"
            self.add_statement("driver_output", f"print({line!r})", "pass", output=[line])
            return
        function = "print_tile" if kind == "task" else "warn_tile"
        source = f"ro.map_blocks({function}, {x}.rechunk({self.size // 2}), {lineno}, dtype='int64')"
        output = [f"output {lineno} {kind} {(row, column)}" for row in range(2) for column in range(2)]
        self.add_binding("task_output", source, f"{x} + 1", output=output)

    def add_tile_failure(self, delay=0.0, is_mass_failure=False):
        grid_size = 100 if is_mass_failure else 4
        tiles = [divmod(index, 4) for index in self.random.sample(range(16), self.random.randint(1, 5))]
        tiles, least_tile = (None, (0, 0)) if is_mass_failure else (tiles, min(tiles))
        error_type, x = self.random.choice(ERROR_TYPES), self.choose_variable()
        source = (
            f"ro.map_blocks(fail_tile, {x}.rechunk({self.size // grid_size}), {self.lineno}, "
            f"{error_type!r}, {tiles}, {delay}, dtype='int64')"
        )
        message = f"line {self.lineno} tile {least_tile}"
        error = {"type": error_type, "message": message, "tile_index": list(least_tile)}
        self.add_binding("mass_failure" if is_mass_failure else "tile_failure", source, error=error)

    def add_failure(self):
        x, seed, size = self.choose_variable(), self.random.getrandbits(30), self.size
        kind = self.random.choices(["tile", "take", "scatter", "power", "crash"], [4, 2, 2, 2, 0.5])[0]
        indices = f"ro.asarray(make_indices({seed}, {size}, 40, {seed % 40}), chunks=10)"
        index_error = {"type": "IndexError", "message": f"index {size + 7} is out of bounds"}
        if kind == "tile":
            self.add_tile_failure()
        elif kind == "take":
            self.add_statement("take_failure", f"ro.take({x}, {indices}, axis=0)", error=index_error)
        elif kind == "scatter":
            self.add_statement("scatter_failure", f"{x}[{indices}] = 1", error=index_error)
        elif kind == "power":
            source = f"{x} **= ro.asarray(make_exponents({size}, {seed % size}))"
            self.add_statement("power_failure", source, error={"type": "ValueError", "message": "negative"})
        else:
            tile = divmod(seed % 16, 4)
            source = f"ro.map_blocks(crash_tile, {x}.rechunk({size // 4}), {tile}, dtype='int64')"
            error = {"type": "ExecutorCrashError", "tile_index": list(tile)}
            self.add_binding("executor_crash", source, error=error)

    def add_observation(self):
        x, register = self.choose_variable(), self.random.choice(self.registers)
        kind = self.random.choices(["read", "sync", "durable", "write", "register"], [8, 2, 0.5, 1, 1])[0]
        if kind == "read":
            region = self.choose_regions()[0]
            self.add_read(self.random.choice([x, f"{x}[{region}]", f"{x}.sum(axis=1)", "v0", "constant"]))
        elif kind == "write":
            self.add_register_write(register)
        elif kind == "register":
            self.add_register_read(register)
        else:
            # A durable sync would have to store the values of large.
            self.add_sync(is_durable=kind == "durable" and "unfit" not in self.profile)

    def add_launches(self, count):
        adders = [self.add_safe_write, self.add_safe_binding, self.add_fallible, self.add_upload]
        adders += [self.add_file_expression]
        for add in self.random.choices(adders, [8, 4, 4, 1, bool(self.shared_directory)], k=count):
            add()

    def make_initial_batch(self):
        self.pending_retry = None
        self.add_upload("constant")
        for variable in MUTABLE_VARIABLES:
            self.add_upload(variable)
        self.add_statement("view", "v0, v1 = a0[3::2, ::-1], a1.T")
        self.add_noise()
        for register in self.registers:
            self.add_register_write(register)
        self.add_sync(is_durable=True)
        if "unfit" in self.profile:
            self.add_unfit_binding(can_read_file=False)
            self.add_sync()
        return self.finish_batch("initial")

    def make_inspection_batch(self, is_complete=False):
        """Read the state after an error or at the end."""
        self.add_read("noise", "noise_read")
        self.add_read("ro.map_blocks(add_executor_state, a0, dtype='int64')", model_expression="a0")
        for variable in self.random.sample(MUTABLE_VARIABLES, 4 if is_complete else 2):
            self.add_read(variable)
        if is_complete:
            self.add_read("constant")
            if "unfit" in self.profile:
                self.add_read("large")
            for register in self.registers:
                self.add_register_read(register)
        return self.finish_batch("inspection")

    def make_sync_batch(self, is_durable=False):
        self.add_sync(is_durable)
        return self.finish_batch("sync")

    def make_batch(self):
        kind = self.random.choices(list(self.profile), list(self.profile.values()))[0]
        has_deferred_block = self.mode == "precise" and kind != "loop" and self.random.random() < 0.15
        self.is_deferred |= has_deferred_block
        if self.pending_retry is not None:
            self.add_retry()
        if self.random.random() < (0.1 if kind == "uncommitted" else 0.4):
            # The model learns the noise from a read, so every noise array is read before it is dropped.
            self.add_read("noise", "noise_read")
            self.add_noise()
            variable = self.choose_variable()
            self.add_statement("in_place", f"{variable} += noise", target=variable)
        if kind == "mixed":
            adders = [lambda: self.add_launches(2), self.add_observation, self.add_output, self.add_failure]
            for add in self.random.choices(adders, [10, 4, 1.5, 1], k=self.random.randint(3, 12)):
                add()
        elif kind == "loop":
            for _ in range(self.random.randint(15, 40)):
                self.add_map_blocks("b0", "b0", delay=0.01)
                self.random.choices(
                    [lambda: None, self.add_safe_write, self.add_failure, self.add_output], [30, 10, 1, 1]
                )[0]()
        elif kind == "burst":
            for _ in range(150):
                self.add_safe_write()
        elif kind == "retry":
            self.add_repairable_failure(2, 0.02)
        elif kind == "slow_retry":
            self.add_repairable_failure(SLOW_GRID, SLOW_TILE_SECONDS)
        elif kind == "changed_retry":
            self.add_repairable_failure(
                4, 0.12, self.random.choice([*FILE_ROUTES, *["module", "package"] * 3])
            )
        elif kind == "main_job":
            self.add_main_job()
        elif kind == "unfit":
            self.add_unfit_launches()
        elif kind == "uncommitted":
            self.add_uncommitted_launches()
        elif kind == "slow_chain":
            self.add_slow_chain()
        elif kind == "executor_state":
            self.add_discarded_state()
        elif kind == "dataset":
            self.add_file_expression()
            self.add_launches(2)
            for _ in range(self.random.randint(1, 3)):
                operation = self.random.choices(["region", "append", "replace"], [6, 3, 2])[0]
                self.add_dataset_write(self.registers[-1], operation)
            self.add_observation()
        elif kind == "user_file":
            self.add_user_file_read()
        elif kind == "changing_source":
            self.add_changing_source()
        elif kind == "observation":
            self.add_observed_launches()
        elif kind == "hidden_noise":
            self.add_read("noise", "noise_read")
            self.add_noise(is_detectable=False)
            self.add_read("noise", "noise_read")
            self.add_statement("in_place", "b0 += noise", target="b0")
            self.add_observed_launches()
        elif kind == "commit":
            self.add_launches(5)
            self.random.choice([self.add_observation, self.add_sync])()
        else:
            self.add_launches(2)
            is_mass_failure = kind == "mass_failure"
            self.add_tile_failure(0.4 if is_mass_failure else 0.1, is_mass_failure)
            self.add_safe_write()
            self.add_tile_failure(0.0, is_mass_failure)
            self.add_output()
            self.add_failure()
            self.add_observation()
        if has_deferred_block:
            self.add_statement("leave_deferred_block", "pass", is_sync_point=True)
        return self.finish_batch(kind)
