"""The interface through which the array layer describes one launch."""

from collections.abc import Callable, Hashable, Sequence
from functools import partial
from math import prod
from typing import Any, NamedTuple, Protocol, Self
from weakref import ref

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.call_site import get_source_name
from reorder.errors import DiscardedArrayError
from reorder.primitives.expressions import Expression, Stored, get_versions, iterate_nodes
from reorder.primitives.expressions.traversal import repack_objects
from reorder.primitives.payload import Payload
from reorder.primitives.planning import (
    ClusterShape,
    can_merge_blocks,
    get_output_blocks,
    plan_loop,
    plan_merged_loop,
    plan_ordered_loop,
)
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.stage import Axes, Loop, Operand, Output, Stage, make_identity_axes
from reorder.protocol.grid import Grid, Region, get_grid_shape
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version, encode_dtype

PUBLISHED_PREFIX = "published/"
PART_SEPARATOR = "\0"
"""Precedes the index of an array of a published object in its key."""
MAX_MEASURED_KERNEL_BYTES = 1 << 15
"""The latest launch of each measured function stays in memory, with its pickle."""


class Origin(Struct, frozen=True, gc=False):
    """The user's call that made a launch. The log holds one per launch, hence gc=False."""

    launch_index: int
    operation: str
    filename: str
    lineno: int
    program_line: tuple[str, int] | None = None
    """If filename belongs to an installed library, the line of the program that called the library."""

    @property
    def line(self) -> tuple[str, int]:
        return self.filename, self.lineno

    @property
    def call_site(self) -> tuple[str, str, int]:
        return self.operation, self.filename, self.lineno

    @property
    def label(self) -> str:
        return f"{get_source_name(self.filename)}:{self.lineno}"


class Value(Struct, eq=False, gc=False):
    """What a register holds at one point in program order."""

    expression: Expression
    tiles: Grid
    origin: Origin
    """The launch that created the register."""
    views: bytes = b""
    """If the program holds only views of the register, their encoding. See frontend.views."""
    is_written: bool = False
    """The program has assigned to the register. Unlike a flag of an array, this is rolled back."""
    versions: tuple[Version, ...] = ()
    """Derived from expression, once per occurrence."""
    is_recomputed: bool = False
    """Derived from expression: reading it may run a function again and verify its digests."""

    def __post_init__(self) -> None:
        self.versions = tuple(get_versions(self.expression))
        # The function and its digests are two versions.
        self.is_recomputed = len(self.versions) > 1 and any(
            map(is_recomputed, iterate_nodes(self.expression))
        )

    def replace_expression(self, expression: Expression, is_write: bool = False) -> "Value":
        return Value(expression, self.tiles, self.origin, self.views, is_write or self.is_written)


class Selection(NamedTuple):
    """Says that a register whose expression is result has the values of a selection from another one."""

    result: Expression
    source: ref["Register"]
    source_expression: Expression
    expression: Expression
    """It is valid while source has source_expression."""


class Register:
    """The storage of an array, which all its views share. Dropping the last reference frees its versions."""

    __slots__ = (
        "__weakref__",
        "discard_reason",
        "fallback",
        "has_copies",
        "has_untracked_array",
        "key",
        "release_index",
        "selection",
        "session",
        "value",
        "view_references",
        "write_indices",
    )

    def __init__(self, session: "LaunchSink", key: str, value: Value | None) -> None:
        self.session = session
        self.key = key
        self.value = value
        self.discard_reason = "the launch that would have created it did not complete"
        self.fallback: Register | None = None
        """The unwritten register that this one copies. It has the value if the copy is rolled back."""
        self.selection: Selection | None = None
        """Lets a read bypass the launch that copies a selection, if that waits behind a deferred block."""
        self.has_copies = False
        """It is the fallback of another register, so no lazy copy may write it."""
        self.has_untracked_array = False
        """The array that created it may be alive, and is not in view_references."""
        self.view_references: dict[int, Any] | None = None
        self.release_index = 0
        """The number of launches before the latest death of an array in view_references."""
        self.write_indices: dict[int, int] = {}
        """By thread id, an upper bound of the launch_index of that thread's latest write."""

    def track_view(self, parent: Any, view: Any) -> None:
        """Record that the array view was derived from the array parent. Both refer to this register."""
        self.session.track_view(self, parent, view)

    def get_value(self) -> Value:
        """Return the current value. Its expression is valid while the register is alive and unassigned."""
        if self.value is None:
            if self.fallback is not None:
                return self.fallback.get_value()
            raise DiscardedArrayError(f"the array does not exist: {self.discard_reason}")
        return self.value


class OutputSpec(NamedTuple):
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    axes: Axes
    """Must list the loop's axes in order. Only an axis with a single tile may be left out."""


class MeasuredCost(Protocol):
    is_merged: bool

    def offer_sample(self, entry: Any) -> None: ...


class LaunchSink(Protocol):
    """The part of a session that a Launch uses."""

    @property
    def mode(self) -> str: ...

    @property
    def cluster_shape(self) -> ClusterShape: ...

    def allocate_serial(self) -> VersionSerial: ...

    def track_view(self, register: Register, parent: Any, view: Any) -> None: ...

    def get_function_cost(self, key: Hashable) -> MeasuredCost: ...

    def enter_launch(self, operation: str, exit_reference: ref[Any]) -> tuple[Origin, str]:
        """Lock the session while the referent of exit_reference exists. Also return the user's module."""

    def exit_launch(
        self, launch: "Launch", error_type: type[BaseException] | None, *details: Any
    ) -> None: ...


def create_register(session: LaunchSink) -> Register:
    """Return a register with a new key. It has a value once a launch has written it."""
    register = Register(session, f"array/{session.allocate_serial()}", None)
    register.has_untracked_array = True
    return register


class LaunchProperties(NamedTuple):
    """What is known about a launch before it runs. Executors can detect more while it runs."""

    is_fallible: bool = False
    """A task can raise. Each of the other properties implies this one."""
    has_side_effects: bool = False
    """Run unconfined, after all older launches have committed."""
    stages_files: bool = False
    """Run unconfined, and write only files that stay invisible until the caller has committed."""
    reads_sources: bool = False
    """A task reads a file-backed array."""
    is_synchronous: bool = False
    """Raise at the call even in deferred mode."""


class Launch:
    """Collects the stages and register writes of one array operation, and submits them on leaving `with`.

    Inside the block, do not start another launch or read a value. In precise mode a fallible launch raises
    its task's exception on leaving the block, and then none of its register writes has happened.
    """

    __slots__ = (
        "_exit_reference",
        "cache_plan",
        "cached_rechunk",
        "can_reuse",
        "checks_node_storage",
        "cost",
        "is_selection",
        "module_name",
        "operation",
        "origin",
        "properties",
        "refusal_reason",
        "regrouped_stage",
        "reported_operands",
        "reports_arguments",
        "session",
        "stages",
        "uploads",
        "writes",
    )
    origin: Origin
    module_name: str
    """Of the user's line, which warning filters can refer to."""

    def __init__(self, session: LaunchSink, operation: str, properties: LaunchProperties) -> None:
        self.session = session
        self.operation = operation
        self.properties = properties
        """As declared. The session adds what follows from the stages and from the caller's error state."""
        self.stages: list[Stage] = []
        self.reported_operands: dict[int, tuple[Operand, ...]] = {}
        """By index of a stage that reads partial results: the inputs that its fault should name."""
        self.reports_arguments = True
        """Whether a fault names a region of an argument of the user's call, and not of an operand."""
        self.regrouped_stage: Stage | None = None
        """A built-in stage whose kernel accepts any box of tiles, so that passes may choose other blocks."""
        self.checks_node_storage = False
        """Its results can also be kept in another way, as after NodeOverflowError."""
        self.can_reuse = True
        """Whether nodes may adopt the results of a failed launch."""
        self.refusal_reason = ""
        """Why the results have to be stored, for the error if they do not fit."""
        self.is_selection = False
        """Its register has a Selection, so a read does not wait for it."""
        self.cost: MeasuredCost | None = None
        """What the duration of this launch is a sample of."""
        self.cache_plan: Any = None
        """The entry.CachePlan that the session has found for it, if any."""
        self.cached_rechunk: Expression | None = None
        """A rechunk that only the plan with the cache computes."""
        self.writes: list[tuple[Register, Value]] = []
        self.uploads: dict[Version, NDArray[Any]] = {}

    @property
    def fallible(self) -> bool:
        return self.properties.is_fallible

    def __enter__(self) -> Self:
        self.origin, self.module_name = self.session.enter_launch(self.operation, self._exit_reference)
        return self

    @property
    def __exit__(self) -> Callable[..., None]:
        """A new object that only the `with` statement refers to, and whose finalization unlocks the session.

        A method could not unlock reliably: KeyboardInterrupt can arrive before its first instruction.
        """
        exit_function = partial(self.session.exit_launch, self)
        self._exit_reference = ref(exit_function)
        return exit_function

    def plan_loop(self, tiles: Grid, operands: Sequence[Operand], per_tile: bool = False) -> Loop:
        """Group tiles into blocks. Operands need not be tiled like the loop: a task reads any region."""
        return plan_loop(tiles, operands, per_tile, self.session.cluster_shape, self.origin.launch_index)

    def adapt_loop(
        self, loop: Loop, kernel: Payload, operands: Sequence[Operand], outputs: Sequence[OutputSpec]
    ) -> Loop:
        """Return the loop of a user's function: one block if the function is cheap and its arrays small."""
        if self.properties.has_side_effects:
            # Such a task is never preempted, so none of its tiles may follow a tile of the next task.
            return plan_ordered_loop(loop)
        cluster = self.session.cluster_shape
        if (
            not can_merge_blocks(loop, [operand.expression for operand in operands], cluster)
            or not 0 < sum([prod(output.shape) for output in outputs]) < cluster.small_element_count
            or len(kernel.data) > MAX_MEASURED_KERNEL_BYTES
        ):
            return loop
        cost = self.cost = self.session.get_function_cost((kernel.get_digest(), loop.tiles))
        return plan_merged_loop(loop.tiles, operands, cluster) if cost.is_merged else loop

    def add_stage(
        self,
        loop: Loop,
        kernel: Payload | None,
        operands: Sequence[Operand],
        outputs: Sequence[OutputSpec],
        *,
        per_tile: bool = False,
        takes_context: bool = False,
        exact_dtypes: bool = False,
        lazy_operands: bool = False,
        written_region: Region | None = None,
        base: Expression | None = None,
    ) -> list[Stored]:
        """Append a Stage and return its outputs, which later stages of this launch may read.

        Pass base and written_region if the one output equals base outside written_region.
        """
        manifest = kernel.get_manifest() if kernel and per_tile else None
        if manifest and (manifest.can_read_files or manifest.has_untracked_file_access):
            self.properties = self.properties._replace(is_synchronous=True)
        if manifest and any(item.expression.dtype.hasobject for item in operands):
            operands = [replace(item, expression=repack_objects(item.expression)) for item in operands]
        stage_outputs = []
        for shape, dtype, axes in outputs:
            if dtype.hasobject:
                raise TypeError(f"dtype={dtype} holds Python objects and cannot be stored on the nodes")
            if dtype.kind in "SU" and not dtype.itemsize:
                raise TypeError(f"dtype={dtype} has no length; give one, such as '{dtype.kind}8'")
            blocks = get_output_blocks(loop, axes, shape)
            version = Version(self.session.allocate_serial(), encode_dtype(dtype), blocks, loop.placement)
            stage_outputs.append(Output(version, axes))
        stage = Stage(
            loop, tuple(operands), tuple(stage_outputs), kernel, per_tile, takes_context, exact_dtypes
        )
        stage.lazy_operands = lazy_operands
        if written_region is not None and type(base) is Stored:
            old, new = base.version, stage_outputs[0].version
            if (old.blocks, old.placement, old.dtype_code) == (new.blocks, new.placement, new.dtype_code):
                stage.base, stage.written_region = old, written_region
        self.stages.append(stage)
        return [Stored(output.version) for output in stage_outputs]

    def evaluate(
        self,
        expression: Expression,
        tiles: Grid,
        *,
        written_region: Region | None = None,
        base: Expression | None = None,
    ) -> Stored:
        """Store the value of expression. A safe result that is dropped at once is fused into its reader."""
        axes = make_identity_axes(len(tiles))
        operands = (Operand(expression, axes),)
        outputs = (OutputSpec(expression.shape, expression.dtype, axes),)
        cluster, seed = self.session.cluster_shape, self.origin.launch_index
        loop = plan_loop(tiles, operands, False, cluster, seed, is_elementwise=True)
        return self.add_stage(loop, None, operands, outputs, written_region=written_region, base=base)[0]

    def upload(self, values: NDArray[Any], tiles: Grid) -> Stored:
        """Store a copy of a NumPy array of the driver."""
        output = OutputSpec(get_grid_shape(tiles), values.dtype, make_identity_axes(len(tiles)))
        (stored,) = self.add_stage(self.plan_loop(tiles, ()), None, (), (output,))
        self.uploads[stored.version] = np.array(values, order="C")
        return stored

    def create_register(self, expression: Expression, tiles: Grid) -> Register:
        """Return a new register that holds expression, which stays unevaluated, once the launch returns."""
        register = create_register(self.session)
        self.writes.append((register, Value(expression, tiles, self.origin)))
        return register

    def assign(self, register: Register, expression: Expression, is_write: bool = False) -> None:
        """Replace the value of register with an expression of the same shape and dtype.

        Without is_write, expression is another form of the same elements.
        """
        self.writes.append((register, register.get_value().replace_expression(expression, is_write)))
