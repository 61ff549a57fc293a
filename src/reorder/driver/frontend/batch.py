"""Turns launches into reorder-buffer entries."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from msgspec import Struct
from numpy.typing import NDArray

from reorder.driver.call_site import CallerState
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.driver.frontend.fusion import fuse_stages
from reorder.driver.launch import Launch, LaunchProperties, Origin, Value
from reorder.primitives.expressions import Expression, Literal, Source, Stored
from reorder.primitives.payload import MAX_INLINE_BYTES
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.stage import Stage, count_peak_bytes
from reorder.protocol.version import Version
from reorder.user_code.process_state import get_working_directory

MAX_CHAIN_LAUNCHES = 8


class LogRecord(Struct, gc=False):
    """One launch, drop or change of views. It names registers by key, so that it does not keep them alive.

    Records live until they commit. They consist of tuples, which the garbage collector stops tracking.
    """

    origin: Origin | None
    stages: tuple[StageRecord, ...]
    writes: tuple[tuple[str, Value | None], ...]
    uploads: dict[Version, NDArray[Any]] | None = None
    load: Load = Load()
    properties: LaunchProperties = LaunchProperties()
    large_payloads: Sequence[bytes] = ()
    """The pickled functions, constants and indices above MAX_INLINE_BYTES, once per occurrence."""
    entry: Entry | None = None
    """Of a fallible launch that is held in a batch. It is submitted by itself."""


def count_bytes_per_copy(stages: Sequence[Stage], values: Iterable[Value | None], replica_count: int) -> int:
    """Return the storage of stages. An output that none of values keeps counts less: it has no backup."""
    kept = {version for value in values if value for version in value.versions}
    results = [stage for stage in stages if not kept.isdisjoint(item.version for item in stage.outputs)]
    result_bytes = sum(stage.get_allocated_bytes() for stage in results)
    return result_bytes + (count_peak_bytes(stages) - result_bytes) // replica_count


def compute_load(
    launch_count: int, task_count: int, stages: Sequence[Stage], uploads: dict[Version, NDArray[Any]]
) -> Load:
    versions = [output.version for stage in stages for output in stage.outputs]
    block_bytes = sum([version.nbytes // version.placement.block_count for version in versions])
    nbytes, upload_bytes = count_peak_bytes(stages), sum([values.nbytes for values in uploads.values()])
    return Load(launch_count, task_count, nbytes, min(nbytes, block_bytes), upload_bytes)


def make_write_record(key: str, value: Value | None) -> LogRecord:
    """Return the record of a change that is not a launch. None drops the register."""
    return LogRecord(None, (), ((key, value),))


def make_log_record(launch: Launch, caller: CallerState | None) -> LogRecord:
    """Return the record of launch. caller is None if launch has no stages."""
    origin, writes, payloads = launch.origin, [], []
    for register, value in launch.writes:
        writes.append((register.key, value))
        if type(value.expression) is Literal:  # An array of objects, of any size, which a commit transmits.
            payloads.append(value.expression.value.data)
    records = []
    task_count = 0
    properties = launch.properties
    if caller is not None:
        reads_sources = False
        for index, stage in enumerate(launch.stages):
            inputs = [] if stage.base is None else [stage.base]
            reads_sources |= _scan_expressions([item.expression for item in stage.operands], inputs, payloads)
            if stage.kernel is not None:
                payloads.append(stage.kernel.data)
            task_count += stage.loop.tile_count
            operands = launch.reported_operands.get(index, ())
            records.append(
                StageRecord(stage, origin, caller.environment, caller.warning_state, tuple(inputs), operands)
            )
        if reads_sources or caller.raises_on_floating_point:
            is_synchronous = properties.is_synchronous or caller.has_error_handler
            properties = properties._replace(
                is_fallible=True, reads_sources=reads_sources, is_synchronous=is_synchronous
            )
        # A safe launch opens no file, and asking for the directory would release the GIL in every launch.
        if properties.is_fallible:
            directory = get_working_directory()
            for record in records:
                record.environment = caller.make_environment(record.stage, directory)
    record_load, uploads = compute_load(1, task_count, launch.stages, launch.uploads), launch.uploads or None
    log_record = LogRecord(origin, tuple(records), tuple(writes), uploads, record_load, properties)
    if payloads and max(map(len, payloads)) > MAX_INLINE_BYTES:
        log_record.large_payloads = [data for data in payloads if len(data) > MAX_INLINE_BYTES]
    return log_record


def _scan_expressions(nodes: list[Expression], versions: list[Version], payloads: list[bytes]) -> bool:
    """Append what nodes and their descendants refer to. Return whether reading any of it can fail."""
    has_source = False
    for node in nodes:
        if type(node) is Stored:
            versions.append(node.version)
            continue
        payloads += node.get_payloads()
        has_source |= type(node) is Source or is_recomputed(node)
        nodes += node.get_children()
    return has_source


def continues_chain(batch: list[LogRecord], record: LogRecord) -> bool:
    """Return whether batch is a few launches of the line of record, which reads the last of them.

    Such a chain is likely to fuse, so it may exceed the byte bound of the window like a single launch.
    """
    launches = [item for item in (*batch, record) if item.stages]
    if (
        not 2 <= len(launches) <= MAX_CHAIN_LAUNCHES
        or len({item.stages[0].origin.line for item in launches}) > 1
    ):
        return False
    outputs = [output.version for output in launches[-2].stages[-1].stage.outputs]
    return any(version in stage.inputs for stage in record.stages for version in outputs)


def build_entry(log_records: list[LogRecord]) -> Entry:
    entry = Entry([], {}, Load(), next((item.origin for item in log_records if item.origin), None))
    launch_count = task_count = 0
    records, update_writes, payloads = entry.records, entry.writes.update, list[bytes]()
    for item in log_records:
        records += item.stages
        update_writes(item.writes)
        if item.uploads:
            entry.uploads.update(item.uploads)
        launch_count += item.load.launches
        task_count += item.load.tasks
        payloads += item.large_payloads
    if payloads:
        entry.payload_bytes = sum({id(data): len(data) for data in payloads}.values())
    if launch_count > 1:
        entry.split = partial(_split_batch, log_records)
    if launch_count > 1 and len(entry.records) > 1:
        live_versions = {version for value in entry.writes.values() if value for version in value.versions}
        entry.records = fuse_stages(entry.records, live_versions)
    entry.load = compute_load(
        launch_count, task_count, [record.stage for record in entry.records], entry.uploads
    )
    return entry


def _split_batch(log_records: list[LogRecord], launch_index: int) -> tuple[Entry, Entry]:
    launch_indices = [record.origin and record.origin.launch_index for record in log_records]
    index = launch_indices.index(launch_index)
    return build_entry(log_records[:index]), build_entry(log_records[index:])
