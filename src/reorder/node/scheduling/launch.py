"""A node's record of one launch."""

from typing import NamedTuple, cast

from reorder.node.context import EpochContext
from reorder.node.transfer.resolver import BlockResolver
from reorder.primitives.input_keys import compute_signature
from reorder.primitives.payload import IndexPayload
from reorder.primitives.stage import Descriptor, Operand, encode_inline, encode_with_digests, make_decoder
from reorder.protocol.messages import Dispatch, TaskKey

_decode_descriptor = make_decoder(Descriptor)


class StageCost(NamedTuple):
    tile_seconds: float
    setup_seconds: float
    """What each task may need before its first tile."""


class NodeLaunch:
    """This node's share of one Dispatch. A running task can outlive the epoch of context and resolver."""

    __slots__ = (
        "_exports",
        "_signatures",
        "_stage_bytes",
        "checked_count",
        "command",
        "context",
        "costs",
        "descriptor",
        "has_writers",
        "limit",
        "open_count",
        "payloads",
        "releases_blocks",
        "resolver",
        "scratch_bytes",
        "sequence",
    )

    def __init__(
        self, command: Dispatch, payloads: dict[bytes, bytes], context: EpochContext, resolver: BlockResolver
    ) -> None:
        self.command = command
        self.sequence = command.sequence
        decode = make_decoder(Descriptor, payloads, IndexPayload) if command.digests else _decode_descriptor
        self.descriptor: Descriptor = decode(command.descriptor)
        self.releases_blocks = any(stage.released is not None for stage in self.descriptor.stages)
        self.has_writers = any(stage.is_writer(command.side_effects) for stage in self.descriptor.stages)
        self.payloads: dict[bytes, bytes | None] = {digest: payloads[digest] for digest in command.digests}
        self.context = context
        self.resolver = resolver
        self.open_count = 1
        """Admitted tasks that have not ended, plus one until all tasks have been enumerated."""
        self.limit: TaskKey | None = None
        """Tasks that start after this key are cancelled."""
        self.costs: dict[int, StageCost] = {}
        """By stage index: the latest measurement of a slow stage that is per-tile or reduces scratch."""
        self.checked_count = 0
        """Blocks that have found results of a failed launch. The first ones check a tile."""
        self.scratch_bytes: dict[int, int] = {}
        self._stage_bytes: dict[int, bytes] = {}
        self._signatures: dict[int, bytes] = {}
        self._exports: dict[int, bytes] = {}

    def get_signature(self, stage_index: int) -> bytes:
        if stage_index not in self._signatures:
            stage, environment = (
                self.descriptor.stages[stage_index],
                self.descriptor.environments[stage_index],
            )
            self._signatures[stage_index] = compute_signature(stage, environment)
        return self._signatures[stage_index]

    def get_exports(self, stage_index: int) -> bytes:
        """Return Stage.exports, encoded with its payloads so that it outlasts this launch, or b""."""
        if not (exports := self.descriptor.stages[stage_index].exports):
            return b""
        if stage_index not in self._exports:
            decode = make_decoder(tuple[Operand, ...], cast(dict[bytes, bytes], self.payloads))
            self._exports[stage_index] = encode_inline(decode(encode_inline(exports)))
        return self._exports[stage_index]

    def require_equal_objects(self) -> None:
        """A task has printed, so an object from another run of it might contradict its text."""
        for index, stage in enumerate(self.descriptor.stages):
            if stage.keeps_object:
                stage.keeps_object = False
                self._stage_bytes.pop(index, None)

    def get_stage_bytes(self, stage_index: int) -> bytes:
        if stage_index not in self._stage_bytes:
            self._stage_bytes[stage_index] = encode_with_digests(self.descriptor.stages[stage_index], {})
        return self._stage_bytes[stage_index]
