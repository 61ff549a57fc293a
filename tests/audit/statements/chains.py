"""Consecutive launches of a fast function, which the driver fuses."""

from tests.audit.statements.builder import StatementBuilder


class ChainStatements(StatementBuilder):
    def add_chain_input(self):
        """Give b0 a grid of 2 x 2 tiles. After an undone chain, only a new tiling is fused at once."""
        chunks = tuple(self.random.randrange(self.size // 2, self.size) for _ in range(2))
        self.add_binding("rechunk", f"b0.rechunk({chunks}) + 1", "b0 + 1", "b0")

    def choose_tile_error(self):
        tile = divmod(self.random.randrange(4), 2)
        message = f"line {self.lineno} tile {tile}"
        return tile, {"type": "ValueError", "message": message, "tile_index": list(tile)}

    def add_step(self, operand="b0", target="b0", action=None):
        tile, error = self.choose_tile_error()
        source = f"ro.map_blocks(step_tile, {operand}, {self.lineno}, {action!r}, {tile}, dtype='int64')"
        model = f"mix_values({operand}, {self.lineno})"
        if action == "fail":
            self.add_binding("tile_failure", source, model, target, error=error)
        elif action == "print":
            output = [f"output {self.lineno} task {tile}"]
            self.add_binding("task_output", source, model, target, output=output)
        else:
            self.add_binding("chain_step", source, model, target)

    def add_kept_step(self):
        """b1 keeps the result of a launch in the middle of a chain."""
        self.add_step(target="b1")
        self.add_step(operand="b1")

    def add_chain(self):
        self.add_chain_input()
        adders = [
            self.add_step,
            self.add_kept_step,
            lambda: self.add_step(action="fail"),
            lambda: self.add_step(action="print"),
            lambda: self.add_statement("partial_write", f"b0[1] = {self.lineno}", target="b0"),
            lambda: self.add_read("b0"),
        ]
        for add in self.random.choices(adders, [100, 1, 1, 1, 1, 1], k=self.random.randint(10, 50)):
            add()
        self.add_read("b0")
        self.add_read("b1")

    def add_chain_loop(self):
        """A loop on one line, which is predicted without a fork. One of its iterations may fail."""
        self.add_chain_input()
        count, (tile, error) = self.random.randint(5, 50), self.choose_tile_error()
        failing_index = self.random.choice([None, None, self.random.randrange(count)])
        action = "None" if failing_index is None else f"'fail' if index == {failing_index} else None"
        arguments = f"step_tile, iterate if index else b0, {self.lineno}, {action}, {tile}"
        self.add_statement(
            "chain_loop",
            f"for index in range({count}): iterate = ro.map_blocks({arguments}, dtype='int64')\n"
            "b0 = iterate; del iterate",
            f"for index in range({count}): b0 = mix_values(b0, {self.lineno})",
            target="b0",
            is_binding=True,
            error=None if failing_index is None else error,
        )
        self.add_read("b0")
