"""Array operations, task output and task failures."""

import re

from tests.audit.functions import ERROR_TYPES
from tests.audit.statements.builder import StatementBuilder


class ArrayStatements(StatementBuilder):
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

    def add_slow_effects(self):
        """Launches whose time shows that a host is slow, and then one with an effect for each tile."""
        self.add_upload("b0", (self.size // 4,) * 2)
        for _ in range(self.random.randint(1, 6)):
            source = "ro.map_blocks(spin_tile, b0, 300_000, dtype='int64')"
            self.add_binding("map_blocks", source, "b0 + 1", "b0")
        iteration_count, is_declared = self.random.choice([600_000, 10_000_000]), self.random.random() < 0.5
        arguments = f"{self.lineno}, {self.effect_path!r}, {iteration_count}, side_effects={is_declared}"
        source = f"ro.map_blocks(append_line, b0, {arguments}, dtype='int64')"
        self.add_binding("effect", source, "b0 + 1", "b0", is_irreproducible=True)
        self.add_read("b0")

    def add_tile_failure(self, delay=0.0, is_mass_failure=False):
        grid_size = 100 if is_mass_failure else 4
        tiles = [divmod(index, 4) for index in self.random.sample(range(16), self.random.randint(1, 5))]
        tiles, least_tile = (None, (0, 0)) if is_mass_failure else (tiles, min(tiles))
        error_type, x = self.random.choice(list(ERROR_TYPES)), self.choose_variable()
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
            self.add_statement("scatter_failure", f"{x}[{indices}] = 1", target=x, error=index_error)
        elif kind == "power":
            source = f"{x} **= ro.asarray(make_exponents({size}, {seed % size}))"
            self.add_statement(
                "power_failure", source, target=x, error={"type": "ValueError", "message": "negative"}
            )
        else:
            tile = divmod(seed % 16, 4)
            source = f"ro.map_blocks(crash_tile, {x}.rechunk({size // 4}), {tile}, dtype='int64')"
            error = {"type": "ExecutorCrashError", "tile_index": list(tile)}
            self.add_binding("executor_crash", source, error=error)

    def add_observed_launches(self):
        """Leave time for a fault between an observation and the commit that follows it."""
        for _ in range(3):
            self.add_map_blocks("b0", "b0", delay=0.05)
            self.add_safe_write()
            self.add_read("b0")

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
