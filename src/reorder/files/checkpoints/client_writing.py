"""Writes committed arrays without tasks, which a launch may delay, and which need a driver and a commit."""

import threading
from collections.abc import Callable
from concurrent.futures import CancelledError
from functools import partial
from typing import Any

from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.driver.channel import WAIT_SLICE_SECONDS, Channel
from reorder.errors import NodeLostError
from reorder.files.checkpoints.arrays import ArrayEntry, BoxReport, CheckpointSink
from reorder.files.checkpoints.restoring import is_checkpoint_source
from reorder.files.checkpoints.source_process import ProcessPayload, SourceProcesses
from reorder.files.checkpoints.threads import RequestPool
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.primitives.block_store import BlockStore
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    Reader,
    Reads,
    Source,
    collect_reads,
    evaluate_region,
    is_derived,
)
from reorder.primitives.expressions.traversal import replace_sources
from reorder.protocol.grid import Region, get_cell_region, make_full_region
from reorder.user_code.setups import Setups

MAX_CONCURRENT_BOXES = 4


class FileReferenceError(Exception):
    """A value is computed from a file, which only an executor does."""

    def __init__(self) -> None:
        super().__init__("only tasks can read this value, and they could not run")


def fetch_committed_blocks(channel: Channel, is_cancelled: threading.Event, reads: Reads) -> Reader:
    """Any thread of the driver may call this, without the session's lock."""
    request, timeout = channel.start_committed_read(reads), channel.settings.recovery_timeout
    try:
        while not request.has_finished.wait(WAIT_SLICE_SECONDS):
            channel.check_running()
            if is_cancelled.is_set():
                raise CancelledError
            if not (channel.view and channel.view.members):
                raise NodeLostError("no node remains")
            if channel.seconds_without_quorum > timeout:
                raise NodeLostError(f"no coordinator majority answered for recovery_timeout={timeout} s")
    except BaseException:
        channel.post(partial(request.finish, CancelledError()))
        raise
    if request.error is not None:
        raise request.error
    return request.reader


class ClientWrite(CheckpointWrite):
    """It needs neither a session nor an executor."""

    def __init__(
        self,
        fetch_blocks: Callable[[Reads], Reader],
        store: BlockStore,
        is_cancelled: threading.Event,
        setups: Setups = (),
    ) -> None:
        super().__init__(store, is_incremental=True, restored_check="skip")
        self._fetch_blocks, self._is_cancelled = fetch_blocks, is_cancelled
        self._processes = SourceProcesses(is_cancelled, setups)

    def close(self) -> None:
        self._processes.close()

    def _redirect_file_reads(self, array: Array) -> Expression:
        def redirect_source(source: Source) -> Source:
            if source.scratch_name or is_checkpoint_source(source):
                return source
            return replace(source, source=ProcessPayload(source.source.data, self._processes))

        if is_derived(expression := array.get_expression()):
            raise FileReferenceError
        return replace_sources(expression, redirect_source)

    def read_array(self, array: Array) -> NDArray[Any]:
        return self._read_region(self._redirect_file_reads(array), make_full_region(array.shape))

    def _read_region(self, expression: Expression, region: Region) -> NDArray[Any]:
        reads: Reads = []
        collect_reads(expression, region, reads)
        if self._is_cancelled.is_set():
            raise CancelledError
        return evaluate_region(expression, region, self._fetch_blocks(reads) if reads else PartReader({}))

    def _write_distributed_arrays(
        self, items: list[tuple[CheckpointSink, Array]], shared_entries: dict[str, ArrayEntry]
    ) -> list[BoxReport]:
        def write_box(sink: CheckpointSink, expression: Expression, index: int) -> list[BoxReport]:
            box = get_cell_region(sink.layout.boxes, index)
            return sink.write_region(box, self._read_region(expression, box))

        expressions = [self._redirect_file_reads(array) for _, array in items]
        reports = []
        with RequestPool(MAX_CONCURRENT_BOXES) as pool:
            for (sink, _), expression in zip(items, expressions, strict=True):
                indices = range(sink.layout.box_count)
                for box_reports in pool.map(partial(write_box, sink, expression), indices):
                    reports += box_reports
        return reports
