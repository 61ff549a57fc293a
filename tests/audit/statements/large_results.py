"""Results that do not fit in the cluster, and their cache."""

import numpy as np

from tests.audit.functions import LAYER_COUNT
from tests.audit.statements.files import FileStatements

EVICTING_LAYER_COUNT = 12
"""A stored array of this many layers, with its backup, leaves no room for a cached result."""


class LargeResultStatements(FileStatements):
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

    def choose_consumer(self):
        """Return the source and the model of an expression that reads large."""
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
        return source, model or source

    def add_unfit_consumer(self):
        source, model = self.choose_consumer()
        suffix = self.random.choice(["", ".persist()"])
        self.add_binding("unfit_consumer", f"({source}){suffix}", model)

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

    def add_consumer_read(self, variable):
        source, model = (text.replace("large", variable) for text in self.choose_consumer())
        self.add_read(source, "cached_read", model)

    def add_eviction(self):
        """Consumers of large before and after a launch that needs the storage of its cache."""
        self.add_consumer_read("large")
        self.add_unfit_consumer()
        x = self.choose_variable()
        layers = f"stack_layers({x}.rechunk({self.size // 2}), ro)[:{EVICTING_LAYER_COUNT}].persist()"
        model = f"stack_layers({x}, np)[:{EVICTING_LAYER_COUNT}]"
        self.add_read(f"{layers}.max(axis=0)", "evicting_read", f"{model}.max(axis=0)")
        for _ in range(2):
            self.add_safe_write()
            self.add_consumer_read("large")

    def add_reopened_source(self):
        """The same expression over a store before and after its replacement. The first may be cached."""
        path, has_function = f"{self.shared_directory}/source-{self.lineno}.zarr", self.random.random() < 0.5
        for _ in range(2):
            seed = self.random.getrandbits(30)
            self.add_statement("file_write", f"write_source({path!r}, {seed}, {self.size})", "pass")
            source = f"stack_layers(ro.from_zarr({path!r}), ro)"
            model = f"stack_layers(make_values({seed}, {self.size}), np)"
            if has_function:
                source = f"ro.map_blocks(mix_tile, {source}, 1, dtype='int64')"
                model = f"mix_values({model}, 1)"
            self.add_statement("opened_source", f"opened = {source}", f"opened = {model}")
            for _ in range(2):
                self.add_consumer_read("opened")
            self.add_statement("drop", "del opened")
            self.add_sync()  # No replay needs the store afterwards.
