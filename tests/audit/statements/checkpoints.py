"""Explicit checkpoints, and the launches that depend on a refill from them."""

from tests.audit.functions import CHECKPOINT_VARIABLES
from tests.audit.statements.builder import REBOUND_VARIABLES
from tests.audit.statements.files import FileStatements


class CheckpointStatements(FileStatements):
    def get_checkpoint_register(self):
        return next(register for register in self.registers if register.startswith("checkpoint:"))

    def add_checkpoint_launches(self):
        """Small writes between two checkpoints leave most pages unchanged, so the second shares them."""
        register = self.get_checkpoint_register()
        url, index = register.removeprefix("checkpoint:"), self.random.randrange(len(CHECKPOINT_VARIABLES))
        if self.random.random() < 0.5:
            source = f"ro.restore({url!r})[{CHECKPOINT_VARIABLES[index]!r}]"
            suffix = "" if self.has_file_expressions and self.random.random() < 0.5 else ".persist()"
            self.add_binding("restore", source + suffix, f"stores[{url!r}][{index}].copy()")
        self.add_launches(self.random.randint(0, 2))
        variable, row, column = self.choose_variable(), *self.random.choices(range(self.size), k=2)
        self.add_statement("partial_write", f"{variable}[{row}, {column}] = {self.lineno}", target=variable)
        if self.random.random() < 0.15:
            self.add_failure()
        self.add_register_write(register)
        if self.random.random() < 0.3:
            self.add_register_read(register)

    def add_refillable_reads(self):
        """The reads of the variables that are unchanged since the checkpoint survive any loss of nodes."""
        self.add_safe_write()
        self.add_register_write(self.get_checkpoint_register())
        if changed_variable := self.random.choice([None, *REBOUND_VARIABLES]):
            source = f"{changed_variable}[{self.random.randrange(self.size)}] = {self.lineno}"
            self.add_statement("partial_write", source, target=changed_variable)
            self.add_sync()
        for _ in range(8):
            x = self.random.choice(
                [name for name in (*CHECKPOINT_VARIABLES, "v0", "v1") if name != changed_variable]
            )
            source = f"ro.map_blocks(mix_tile, {x}, {self.lineno}, 0.15, dtype='int64')"
            self.add_read(source, "refillable_read", f"mix_values({x}, {self.lineno})")
        if changed_variable:
            self.add_read(changed_variable)  # Its written blocks may be lost.
