"""Blocks that do not wait, and the reads that bypass them."""

from tests.audit.statements.arrays import ArrayStatements
from tests.audit.statements.builder import MUTABLE_VARIABLES

VIEW_BASES = {"v0": "a0", "v1": "a1"}


class BlockStatements(ArrayStatements):
    def add_bypassing_read(self, expression, variable, kind="read"):
        """A read of a variable that is written after a failing launch must raise its error."""
        linenos = [item.lineno for item in self.statements if item.target == variable]
        failure_lineno = next((item.lineno for item in self.statements if item.error), self.lineno)
        self.add_read(expression, kind)
        if (lineno := max(linenos, default=0)) < failure_lineno:
            self.statements[-1].is_sync_point, self.statements[-1].shown_lineno = False, lineno

    def add_block_launches(self, count):
        adders = [self.add_safe_write, self.add_safe_binding, self.add_fallible, self.add_failure]
        adders += [lambda: self.add_map_blocks(self.choose_variable(), delay=0.25)]
        for add in self.random.choices(adders, [4, 1, 1, 0.5, 3], k=count):
            add()

    def add_nonblocking_block(self):
        self.is_deferred = True
        self.add_read("noise", "noise_read")
        self.add_statement("enter_nonblocking_block", "pass")
        if has_noise := self.random.random() < 0.4:
            self.add_noise(is_detectable=self.random.random() < 0.5)
        self.add_block_launches(self.random.randint(2, 6))
        self.add_statement("leave_nonblocking_block", "pass")
        if has_noise:
            self.add_bypassing_read("noise", "noise", "noise_read")
        for _ in range(self.random.randint(2, 5)):
            variable = self.random.choice([*MUTABLE_VARIABLES, *VIEW_BASES, "constant"])
            indices = f"make_indices({self.lineno}, {self.size // 4}, 7)"
            suffix = self.random.choice(["", "[5]", "[1::3, ::-2]", f"[{indices}]", f"[:, {indices}]"])
            self.add_bypassing_read(variable + suffix, VIEW_BASES.get(variable, variable))
            if self.random.random() < 0.25:
                self.add_safe_write()
        if self.random.random() < 0.2:
            self.add_statement("cancel_block", "job.cancel() and job.result()", "pass")
        self.add_statement("block_result", "job.result()", "pass", is_sync_point=True, is_partial_sync=True)
        self.add_read(self.choose_variable())
