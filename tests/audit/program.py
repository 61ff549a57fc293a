"""Seeded random programs. A statement is a line of Python, with its NumPy equivalent.

Variables: a0 and a1 are only written in place, also through their views v0 and v1. b0 and b1 are also
rebound. noise comes from a non-deterministic function. constant is never written after a durable sync.
large does not fit in the cluster, and exists only in profiles with such results.
Registers are the values outside the variables: published arrays, checkpoints and Zarr stores.
"""

from tests.audit.functions import FILE_ROUTES
from tests.audit.main_job import OUTPUT_COUNT
from tests.audit.profiles import OPTIONALLY_DURABLE_BATCH_KINDS
from tests.audit.statements.archives import ArchiveStatements
from tests.audit.statements.blocks import BlockStatements
from tests.audit.statements.builder import MUTABLE_VARIABLES
from tests.audit.statements.chains import ChainStatements
from tests.audit.statements.checkpoints import CheckpointStatements
from tests.audit.statements.retries import SLOW_GRID, SLOW_TILE_SECONDS, RetryStatements
from tests.audit.statements.transfers import TransferStatements


class ProgramGenerator(
    ArchiveStatements,
    BlockStatements,
    ChainStatements,
    CheckpointStatements,
    RetryStatements,
    TransferStatements,
):
    def add_main_job(self):
        """The read raises any earlier error, which the job's handlers would otherwise catch."""
        self.add_read("constant[0]")
        directory = self.random.choice([None, self.shared_directory])
        arguments = self.random.randrange(2), self.size, not self.is_deferred, directory
        self.add_read(f"check_main_job{arguments}", "main_job", f"[True] * {OUTPUT_COUNT}")

    def add_observed_noise(self):
        """The model learns the values at once if the next fault can end all arrays."""
        self.add_noise()
        if "publication" in self.profile or "scratch" in self.profile:
            self.add_read("noise", "noise_read")

    def choose_durability(self):
        """No durable snapshot can hold an array in scratch."""
        if self.profile.keys().isdisjoint(OPTIONALLY_DURABLE_BATCH_KINDS):
            return "scratch" not in self.profile
        return self.random.random() < 0.5

    def make_initial_batch(self):
        self.pending_retry = None
        self.add_upload("constant")
        for variable in MUTABLE_VARIABLES:
            self.add_upload(variable)
        self.add_statement("view", "v0, v1 = a0[3::2, ::-1], a1.T")
        self.add_observed_noise()
        for register in self.registers:
            self.add_register_write(register)
        self.add_sync(is_durable=self.choose_durability())
        if "unfit" in self.profile:
            self.add_unfit_binding(can_read_file=False)
            self.add_sync()
        elif self.has_large_array:
            self.add_archive_binding()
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
            if self.has_large_array:
                self.add_read("large")
            for register in self.registers:
                self.add_register_read(register)
        return self.finish_batch("inspection")

    def make_sync_batch(self, is_durable=False):
        self.add_sync(is_durable)
        return self.finish_batch("sync")

    def make_batch(self):
        kind = self.random.choices(list(self.profile), list(self.profile.values()))[0]
        may_defer = self.mode == "precise" and kind not in ("loop", "nonblocking_block")
        has_deferred_block = may_defer and self.random.random() < 0.15
        self.is_deferred |= has_deferred_block
        if self.pending_retry is not None:
            self.add_retry()
        if self.random.random() < (0.1 if kind == "uncommitted" else 0.4):
            # The model learns the noise from a read, so every noise array is read before it is dropped.
            self.add_read("noise", "noise_read")
            self.add_observed_noise()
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
        elif kind in ("scratch", "cached_rechunk"):
            self.add_archive_launches()
        elif kind == "checkpoint":
            self.add_checkpoint_launches()
        elif kind == "refill":
            self.add_refillable_reads()
        elif kind == "publication":
            for _ in range(3):
                self.add_launches(2)
                self.add_register_write(self.random.choice(self.registers[:2]))
        elif kind == "nonblocking_block":
            self.add_nonblocking_block()
        elif kind == "slow_effect":
            self.add_slow_effects()
        elif kind == "eviction":
            self.add_eviction()
        elif kind == "reopened_source":
            self.add_reopened_source()
        elif kind == "chain":
            self.add_chain()
        elif kind == "chain_loop":
            self.add_chain_loop()
        elif kind == "transfer":
            self.add_transfers()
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
