"""Slow launches, and failures that the program repairs and retries."""

from dataclasses import dataclass

from tests.audit.functions import FILE_ROUTES, PACKAGE_DIRECTORY_NAME
from tests.audit.statements.builder import StatementBuilder

SLOW_GRID = 10
SLOW_TILE_SECONDS = 0.06


@dataclass
class PendingRetry:
    label: int  # An argument of the function, and the line that created the input.
    indices: list  # Together they cover the invalid elements.
    failing_tiles: list
    grid_size: int
    delay: float
    dependency: str | None  # A route to a file, "module" or "package". It changes before the retry.


class RetryStatements(StatementBuilder):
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
