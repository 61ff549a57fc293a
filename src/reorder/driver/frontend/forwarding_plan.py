"""Plans the one pass in which a consumer runs the functions of its producers for the first time.

A producer is a launch that keeps only digests. In the pass, its expression records those digests instead of
verifying them, so its own stage need not run. Versions are named by serial, since a launch may be predicted.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from functools import partial
from hashlib import blake2b
from itertools import count, takewhile
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.core.partial_stages import replace_versions
from reorder.driver.launch import Launch
from reorder.primitives.execution import get_user_manifest
from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    Literal,
    Source,
    Stored,
    Strided,
    iterate_leaves,
)
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import get_output_blocks
from reorder.primitives.recomputation import (
    DIGEST_DTYPE,
    FirstRun,
    RecordedTiles,
    discard_values,
    get_digest_version,
    record_tiles,
)
from reorder.primitives.shared_reads import get_loop_box, has_kernel
from reorder.primitives.stage import Environment, Operand, Output, Stage, encode_with_digests
from reorder.protocol.grid import get_region_shape, get_region_slices, is_empty_region
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.messages import STREAM_CHANNELS
from reorder.protocol.version import NO_VERSION_ID, Version, encode_dtype


class LaunchPlan(Struct, array_like=True):
    """A launch before it is divided into passes."""

    stages: list[Stage]
    environments: list[Environment]
    """One per stage."""
    uploads: dict[int, bytes]
    results: list[Expression]
    """The values that it writes to registers."""
    dead_indices: list[int] = []
    """From a fork: the producers so far whose values only later producers use.

    A plan without stages only updates this.
    """

    @property
    def digest_stage(self) -> Stage | None:
        return next((stage for stage in self.stages if stage.digested), None)

    def compute_key(self) -> bytes:
        """Equal keys imply equal results, provided that the serials of the inputs name the same values."""
        stages = [
            stage.map_operands(lambda node: replace_versions(node, _remove_id)) for stage in self.stages
        ]
        return blake2b(encode_with_digests((stages, self.environments, self.uploads), {})).digest()


def make_launch_plan(launch: Launch, environments: Iterable[Environment]) -> LaunchPlan:
    uploads = {int(version.serial): values.tobytes() for version, values in launch.uploads.items()}
    results = [value.expression for _, value in launch.writes]
    return LaunchPlan(list(launch.stages), list(environments), uploads, results)


def _remove_id(version: Version) -> Expression:
    return Stored(replace(version, id=NO_VERSION_ID))


def _get_digest_serial(node: Expression) -> int | None:
    return digests.serial if (digests := get_digest_version(node)) else None


def is_stateless(stage: Stage) -> bool:
    return (manifest := get_user_manifest(stage)) is None or manifest.is_stateless


class _MissingInputError(Exception):
    """The pass would read a version that only one of the pending launches produces."""


class ForwardedPass(NamedTuple):
    consumer: LaunchPlan
    """With the operands and outputs of the pass."""
    versions: dict[int, Version]
    """Those outputs, by the serial of the version that each replaces. The launch may still run by itself."""
    has_results: bool
    """consumer is the last of the launches, and not a stage that only evaluates the last producer."""
    producers: dict[int, int]
    """The index of each launch that the pass replaces, by the serial of its digests."""


def _make_evaluation(producer: LaunchPlan) -> LaunchPlan:
    """Return a launch that evaluates the first result of producer, and discards it."""
    stage, first = producer.digest_stage, producer.environments[0]
    assert stage is not None and stage.digested
    operand = Operand(producer.results[0], stage.digested[0].axes)
    environment = Environment(working_directory=first.working_directory, setups=first.setups)
    return LaunchPlan(
        [Stage(stage.loop, (operand,), (), pack_importable(discard_values))], [environment], {}, []
    )


class ForwardingPlanner:
    def __init__(
        self,
        plans: Sequence[LaunchPlan],
        first_runs: Sequence[FirstRun],
        live_versions: Iterable[Version],
        allocate_serial: Callable[[], VersionSerial],
    ) -> None:
        """plans are producers, one for each of first_runs, followed by at most one consumer."""
        self._plans = plans
        self._allocate_serial = allocate_serial
        self._first_runs = first_runs
        self._versions = {int(version.serial): version for version in live_versions}
        self._digest_stages = {
            int(stage.outputs[0].version.serial): (index, stage)
            for index, plan in enumerate(plans)
            if (stage := plan.digest_stage)
        }
        self._uploads = {key: data for plan in plans[: len(first_runs)] for key, data in plan.uploads.items()}
        # A predicted source has lost the type by which a remote one is recognized.
        self._sources = {
            leaf.source.data: leaf.source
            for node in (
                *plans[0].results,
                *[item.expression for stage in plans[0].stages for item in stage.operands],
            )
            for leaf in iterate_leaves(node)
            if type(leaf) is Source
        }

    def plan_pass(self, is_unconfined: bool) -> ForwardedPass | None:
        """Return the pass that saves the most runs, or None. is_unconfined says that the consumer is."""
        producer_count = len(self._first_runs)
        for consumer in self._plans[producer_count:]:
            covered = self._find_covered_producers(consumer.stages)
            # An effect of the consumer could not be undone if a producer then failed.
            if (
                covered
                and all(map(is_stateless, consumer.stages))
                and (plan := self._rewrite_plan(consumer, covered, is_unconfined))
            ):
                return ForwardedPass(*plan, True, covered)
        consumer = _make_evaluation(self._plans[producer_count - 1])
        covered = self._find_covered_producers(consumer.stages)
        if len(covered) > 1 and (plan := self._rewrite_plan(consumer, covered, False)):
            return ForwardedPass(*plan, False, covered)
        return None

    def plan_export(self, dead_indices: Container[int]) -> ForwardedPass | None:
        """Return the pass that stores the end of the longest chain whose other results are dropped."""
        chain_length = next(index for index in count() if index not in dead_indices) + 1
        for index in range(min(chain_length, len(self._first_runs)) - 1, 0, -1):
            if len((last := self._plans[index]).results) > 1:
                continue  # Each result would run the function by itself.
            consumer, node = _make_evaluation(last), last.results[0]
            (stage,) = consumer.stages
            axes = stage.operands[0].axes
            blocks = get_output_blocks(stage.loop, axes, node.shape)
            version = Version(self._allocate_serial(), encode_dtype(node.dtype), blocks, stage.loop.placement)
            stage.kernel, stage.outputs, consumer.results = None, (Output(version, axes),), [Stored(version)]
            covered = self._find_covered_producers(consumer.stages)
            if len(covered) == index + 1 and (plan := self._rewrite_plan(consumer, covered, False)):
                return ForwardedPass(*plan, False, covered)
        return None

    def copy_plans(self) -> list[tuple[LaunchPlan, dict[int, Version]]]:
        """Return the leading plans whose inputs exist, with new outputs as in ForwardedPass.versions."""
        copies = (self._rewrite_plan(plan, {}, False) for plan in self._plans)
        return [copy for copy in takewhile(bool, copies) if copy]

    def _find_covered_producers(self, stages: Sequence[Stage]) -> dict[int, int]:
        """Return the producers of which stages appear to evaluate every tile."""
        masks = {
            key: np.zeros(item.outputs[0].version.shape, bool)
            for key, (_, item) in self._digest_stages.items()
        }
        stack = [
            (operand.expression, operand.get_region(stage.loop, get_loop_box(stage.loop)))
            for stage in stages
            for operand in stage.operands
        ]
        while stack:
            node, region = stack.pop()
            if not is_empty_region(region) and has_kernel(node):
                if type(node) is Blockwise and (mask := masks.get(_get_digest_serial(node) or 0)) is not None:
                    mask[get_region_slices(node.call.find_tile_ranges(node.output_index, region))] = True
                stack += node.get_child_regions(region)
        return {key: self._digest_stages[key][0] for key, mask in masks.items() if mask.all()}

    def _rewrite_plan(
        self, plan: LaunchPlan, covered: Mapping[int, int], is_unconfined: bool
    ) -> tuple[LaunchPlan, dict[int, Version]] | None:
        if any(stage.base for stage in plan.stages):
            return None
        copies = {
            int(output.version.serial): replace(output.version, serial=self._allocate_serial())
            for stage in plan.stages
            for output in stage.outputs
        }
        rewrite_node = partial(self._rewrite_node, self._versions | copies, covered, is_unconfined)
        try:
            stages = [stage.map_operands(rewrite_node) for stage in plan.stages]
        except _MissingInputError:
            return None
        for stage in stages:
            stage.outputs = tuple([Output(copies[item.version.serial], item.axes) for item in stage.outputs])
        return replace(plan, stages=stages), copies

    def _rewrite_node(
        self,
        versions: Mapping[int, Version],
        covered: Mapping[int, int],
        is_unconfined: bool,
        node: Expression,
    ) -> Expression:
        if type(node) is Source:
            return replace(node, source=self._sources.get(node.source.data, node.source))
        if type(node) is Stored:
            if (data := self._uploads.get(node.version.serial)) is not None:
                values = np.frombuffer(data, node.dtype).reshape(node.shape)
                return Literal(node.shape, node.version.dtype_code, pack_importable(values))
            if node.version.serial not in versions:
                raise _MissingInputError
            return Stored(versions[node.version.serial])
        children = list(node.get_children())
        if type(node) is Blockwise and (serial := _get_digest_serial(node) or 0) in covered:
            zero = Literal((), encode_dtype(DIGEST_DTYPE), pack_importable(np.zeros((), DIGEST_DTYPE)))
            children[1] = Strided(zero, children[1].shape, (), ((),) * len(children[1].shape))
            kernel = pack_importable(partial(record_tiles, serial, self._first_runs[covered[serial]]))
            needs_confinement = is_unconfined and not is_stateless(self._digest_stages[serial][1])
            node = replace(node, call=replace(node.call, kernel=kernel, needs_confinement=needs_confinement))
        return node.replace_children(
            tuple([self._rewrite_node(versions, covered, is_unconfined, child) for child in children])
        )


class ProducerResult(NamedTuple):
    digests: NDArray[np.uint64]
    outputs: list[tuple[str, Any]]
    """(channel, text), in the order of the tiles."""


def assemble_producer_results(
    shapes: Mapping[int, tuple[int, ...]], messages: Iterable[bytes]
) -> dict[int, ProducerResult] | None:
    """Return the result of each producer, or None unless every tile has one digest and has printed once."""
    results = {serial: ProducerResult(np.zeros(shape, DIGEST_DTYPE), []) for serial, shape in shapes.items()}
    masks = {serial: np.zeros(shape, bool) for serial, shape in shapes.items()}
    records = [msgpack.decode(data, type=RecordedTiles) for data in messages]
    for record in sorted(records, key=lambda item: [start for start, _ in item.box]):
        digests, outputs = results[record.serial]
        key: Any = (*get_region_slices(record.box), ...)
        values, is_known = (
            np.frombuffer(record.digests, DIGEST_DTYPE).reshape(get_region_shape(record.box)),
            masks[record.serial][key],
        )
        if (digests[key] != values)[is_known].any():
            return None
        if is_known.all():
            continue
        if is_known.any() and any(channel in STREAM_CHANNELS for channel, _ in record.outputs):
            return None
        digests[key], is_known[...] = values, True
        outputs += record.outputs
    return results if all(mask.all() for mask in masks.values()) else None
