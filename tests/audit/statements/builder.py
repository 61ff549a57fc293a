"""Statements, batches, and the statements that every family uses."""

import random
from dataclasses import dataclass, field

from tests.audit.functions import NOISE_GRID
from tests.audit.profiles import FILE_BATCH_KINDS, PROFILES, has_large_array

FILENAME = "<audit>"
MUTABLE_VARIABLES = ("a0", "a1", "b0", "b1")
REBOUND_VARIABLES = ("b0", "b1")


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
    is_partial_sync: bool = False  # It waits only for the launches up to the end of the last block.
    shown_lineno: int | None = None  # Of a read that bypasses a block: the last write that it shows, or 0.
    is_in_scratch: bool = False  # The value of its target survives the loss of every node.
    register: str | None = None  # The register that is read.
    error: dict | None = None  # Expected "type", and optionally "message" and "tile_index".
    output: list[str] = field(default_factory=list)


@dataclass
class Batch:
    """Statements that are recorded before the first runs, so that no file write interrupts runahead."""

    kind: str
    statements: list[Statement]
    is_deferred: bool


class StatementBuilder:
    def __init__(self, seed, first_lineno, size, mode, profile, registers, shared_directory, effect_path):
        """shared_directory and effect_path are None unless tasks can reach the driver's files."""
        self.random = random.Random(f"{seed}/{first_lineno}")
        self.lineno = first_lineno
        self.size = size
        self.mode = mode
        self.profile = {
            kind: weight
            for kind, weight in PROFILES[profile].items()
            if shared_directory or kind not in FILE_BATCH_KINDS
        }
        self.has_large_array = has_large_array(profile)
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

    def add_map_blocks(self, x, target=None, delay=0.0):
        constant = self.random.getrandbits(40)
        source = f"ro.map_blocks(mix_tile, {x}, {constant}, {delay}, dtype='int64')"
        self.add_binding("map_blocks", source, f"mix_values({x}, {constant})", target)
