"""Turns launches into reorder-buffer entries."""

from functools import partial
from typing import Any

from msgspec import Struct
from numpy.typing import NDArray

from reorder.driver.call_site import EnvironmentCapture
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.driver.frontend.fusion import fuse_stages
from reorder.driver.launch import Launch, Origin, Value
from reorder.primitives.expressions import Source, Stored
from reorder.protocol.version import Version

MAX_CHAIN_LAUNCHES = 8


class LogRecord(Struct, gc=False):
    """One launch or drop. It names registers by key, so that it does not keep them alive."""

    origin: Origin | None
    stages: list[StageRecord]
    writes: dict[str, Value | None]
    uploads: dict[Version, NDArray[Any]]
    load: Load

    def count_bytes_per_copy(self, replica_count: int) -> int:
        """Return the storage that the launch needs, in which a temporary counts less: it has no backup."""
        kept = {version for value in self.writes.values() if value for version in value.versions}
        stages = [record.stage for record in self.stages]
        temporaries = [stage for stage in stages if kept.isdisjoint(item.version for item in stage.outputs)]
        temporary_bytes = sum(stage.get_allocated_bytes() for stage in temporaries)
        return self.load.nbytes - temporary_bytes + temporary_bytes // replica_count


def make_drop_record(key: str) -> LogRecord:
    return LogRecord(None, [], {key: None}, {}, Load())


def make_log_record(launch: Launch, capture: EnvironmentCapture) -> tuple[LogRecord, bool]:
    """Return the record of launch, and whether it can fail."""
    writes: dict[str, Value | None] = {register.key: value for register, value in launch.writes}
    if not launch.stages:
        return LogRecord(launch.origin, [], writes, {}, Load(1, 0, 0)), False
    is_fallible = launch.fallible
    stage_inputs = []
    task_count = nbytes = 0
    for stage in launch.stages:
        inputs = [] if stage.base is None else [stage.base]
        nodes = [operand.expression for operand in stage.operands]
        for node in nodes:
            if type(node) is Stored:
                inputs.append(node.version)
            else:
                is_fallible |= type(node) is Source
                nodes += node.get_children()
        stage_inputs.append(inputs)
        task_count += stage.loop.tile_count
        nbytes += stage.get_allocated_bytes()
    # A safe launch opens no file, and asking for the directory would release the GIL in every launch.
    environment, warning_state, raises = capture.capture_environment(needs_directory=is_fallible)
    records = [
        StageRecord(
            stage, launch.origin, environment, warning_state, inputs, launch.reported_operands.get(index, ())
        )
        for index, (stage, inputs) in enumerate(zip(launch.stages, stage_inputs, strict=True))
    ]
    record = LogRecord(launch.origin, records, writes, launch.uploads, Load(1, task_count, nbytes))
    return record, is_fallible or raises


def continues_chain(batch: list[LogRecord], record: LogRecord) -> bool:
    """Return whether batch is a few launches of the line of record, which reads the last of them.

    Such a chain is likely to fuse, so it may exceed the byte bound of the window like a single launch.
    """
    launches = [item for item in (*batch, record) if item.stages]
    if (
        not 2 <= len(launches) <= MAX_CHAIN_LAUNCHES
        or len({item.stages[0].origin[2:] for item in launches}) > 1
    ):
        return False
    outputs = [output.version for output in launches[-2].stages[-1].stage.outputs]
    return any(version in stage.inputs for stage in record.stages for version in outputs)


def build_entry(log_records: list[LogRecord]) -> Entry:
    entry = Entry([], {}, Load())
    launch_count = task_count = 0
    for item in log_records:
        entry.origin = entry.origin or item.origin
        entry.records += item.stages
        entry.writes.update(item.writes)
        entry.uploads.update(item.uploads)
        launch_count += item.load.launches
        task_count += item.load.tasks
    if launch_count > 1:
        entry.split = partial(_split_batch, log_records)
    if launch_count > 1 and len(entry.records) > 1:
        live_versions = {version for value in entry.writes.values() if value for version in value.versions}
        entry.records = fuse_stages(entry.records, live_versions)
    entry.load = Load(
        launch_count, task_count, sum(record.stage.get_allocated_bytes() for record in entry.records)
    )
    return entry


def _split_batch(log_records: list[LogRecord], launch_index: int) -> tuple[Entry, Entry]:
    index = next(
        i for i, item in enumerate(log_records) if item.origin and item.origin.launch_index == launch_index
    )
    return build_entry(log_records[:index]), build_entry(log_records[index:])
