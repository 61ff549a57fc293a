"""Chooses the stages of unretired launches whose finished blocks the next dispatch takes over.

A finished block is one valid execution of its task, provided that the task's inputs keep their bytes. Retired
inputs do, because the restricted replay verifies them. An unretired input does only if built-in code alone
computes it from inputs that do, and from sources that detect every change.
"""

from collections.abc import Iterable

from msgspec import msgpack
from msgspec.structs import replace

from reorder.driver.entry import Entry
from reorder.primitives.expressions import Source, iterate_nodes
from reorder.primitives.payload import Payload
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.stage import Stage
from reorder.protocol.version import Version


def has_user_code(stage: Stage) -> bool:
    if stage.per_tile or any(
        is_recomputed(node) for item in stage.operands for node in iterate_nodes(item.expression)
    ):
        return True
    payloads: list[Payload] = []
    msgpack.encode(stage, enc_hook=payloads.append)
    manifests = [manifest for payload in payloads if (manifest := payload.get_manifest())]
    return any(manifest.has_user_code or manifest.is_irreproducible for manifest in manifests)


def has_unverified_source(stage: Stage) -> bool:
    """A task reports such a read too, but its report may have been lost with its node."""
    nodes = (node for operand in stage.operands for node in iterate_nodes(operand.expression))
    return any(type(node) is Source and not node.is_verified for node in nodes)


def keep_finished_blocks(entries: Iterable[Entry]) -> None:
    """Set kept_outputs of the unretired entries, which are in program order, before they lose their ids."""
    unstable: set[Version] = set()
    for entry in entries:
        previous, entry.kept_outputs = entry.kept_outputs, {}
        is_released = any(record.stage.released for record in entry.records)
        if entry.runs_to_end or is_released or not (entry.sequence or previous):
            unstable.update(entry.get_output_versions())
            continue
        for index, record in enumerate(entry.records):
            versions = [output.version for output in record.stage.outputs]
            is_stable = unstable.isdisjoint(record.inputs)
            if is_stable and versions and (entry.sequence or index in previous):
                entry.kept_outputs[index] = previous.get(index) or [replace(version) for version in versions]
            if (
                not is_stable
                or entry.properties
                or entry.summary.properties
                or has_unverified_source(record.stage)
                or has_user_code(record.stage)
            ):
                unstable.update(versions)
