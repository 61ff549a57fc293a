"""Describes a committed block that no member has, in terms of the user's array and the cluster's hosts."""

from collections.abc import Iterable

from reorder.driver.call_site import get_source_name
from reorder.driver.launch import Value
from reorder.errors import DataLostError
from reorder.primitives.expressions import Stored
from reorder.protocol.cluster import Shard, View
from reorder.protocol.grid import Region, is_empty_region
from reorder.protocol.messages import LOST_KEY_PATTERN
from reorder.protocol.version import Version

MAX_LISTED_COUNT = 8


def explain_loss(error: BaseException, view: View | None, values: Iterable[Value]) -> bool:
    """Replace the key of a block in the message of a DataLostError, and return whether values have it."""
    if not (type(error) is DataLostError and view and (match := LOST_KEY_PATTERN.search(str(error)))):
        return False
    if owners := [(value, item) for value in values for item in value.versions if item.id == int(match[2])]:
        error.args = (str(error).replace(match[0], _describe_loss(owners, int(match[1]), view)),)
    return bool(owners)


def _describe_loss(owners: list[tuple[Value, Version]], block: int, view: View) -> str:
    value, version = min(
        owners, key=lambda item: (type(item[0].expression) is not Stored, item[0].origin.launch_index)
    )
    filename, lineno = value.origin.program_line or value.origin.line
    subject = f"the array from {get_source_name(filename)}:{lineno}"
    if type(value.expression) is not Stored:
        subject = f"an operand of {subject}, with shape={version.shape},"
    shards = [view.get_block_shard(version, block)]
    text = f"{subject} has lost {_list_slices(version, [block])}"
    # The driver hears only of the block that it needed. Others may have been copied between two failures.
    numbers = [number for number, shard in enumerate(view.shards) if _has_no_former_member(shard, view)]
    blocks_by_shard = {number: version.placement.get_blocks(number) for number in numbers}
    shards += [view.shards[number] for number, blocks in blocks_by_shard.items() if blocks]
    other_blocks = sorted({item for blocks in blocks_by_shard.values() for item in blocks} - {block})
    if slices := _list_slices(version, other_blocks):
        text += f", and probably also {slices}"
    if len(shards[0].absent_hosts) < view.replica_count:
        hosts = {view.members[index].host for index in shards[0].holders + shards[0].former_holders}
        text += (
            f". Its present and former holders on {_list_items(sorted(hosts))} lack it, as after a restart"
        )
    if absent_hosts := sorted({host for shard in shards for host in shard.absent_hosts}):
        return f"{text}. Bring back the nodes of {_list_items(absent_hosts)}, or recompute it"
    return f"{text}. Recompute it"


def _has_no_former_member(shard: Shard, view: View) -> bool:
    return len(shard.absent_hosts) >= view.replica_count and not shard.former_holders


def _list_slices(version: Version, blocks: list[int]) -> str:
    regions: list[Region] = []
    for region in map(version.get_block_region, blocks):
        if is_empty_region(region):
            continue
        if regions and regions[-1][1:] == region[1:] and regions[-1][0][1] == region[0][0]:
            region = ((regions.pop()[0][0], region[0][1]), *region[1:])
        regions.append(region)
    return _list_items(
        [f"[{', '.join(f'{start}:{stop}' for start, stop in region) or '()'}]" for region in regions]
    )


def _list_items(items: list[str]) -> str:
    omitted_count = len(items) - MAX_LISTED_COUNT
    return ", ".join(items[:MAX_LISTED_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")
