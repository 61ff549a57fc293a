"""The executor's loop: map a task's blocks, run it, and report the result."""

import ctypes
import os
import socket
import sys
from typing import Any

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from reorder.confinement.effects import confine_executor, is_confinement_available
from reorder.executor.capture import OutputCapture
from reorder.executor.digests import compute_digest
from reorder.executor.file_reads import FileReadDetector
from reorder.executor.messages import FORGET_PEERS_FRAME, FRAME_HEADER, TaskRequest, TaskResult, TaskStatus
from reorder.linux import request_kill_on_parent_exit
from reorder.primitives.exceptions import encode_exception
from reorder.primitives.execution import PartReader, run_block
from reorder.primitives.stage import Stage, make_decoder
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.messages import Location, TaskProperties, TaskSummary
from reorder.protocol.version import BlockKey, decode_dtype
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.mapper import LocationMapper

_FALLBACK_DIRECTORY = "/proc"
"""Replaces a working directory that this host lacks. A relative path can name no file of the user in it."""
_M_TRIM_THRESHOLD, _M_MMAP_MAX = -1, -4


class TaskRunner:
    """Runs TaskRequests against the blocks that a mapper can reach."""

    def __init__(
        self,
        mapper: LocationMapper,
        capture: OutputCapture,
        progress: memoryview,
        file_reads: FileReadDetector | None = None,
    ) -> None:
        self._mapper = mapper
        self._file_reads = file_reads
        self._capture = capture
        self._progress = progress
        self._payloads: dict[bytes, bytes] = {}
        self._decode_stage = make_decoder(Stage, self._payloads)

    def run_task(self, request: TaskRequest) -> TaskResult:
        if request.payloads:
            payloads = {digest: data or self._payloads[digest] for digest, data in request.payloads.items()}
            self._payloads.clear()
            self._payloads.update(payloads)
        try:
            result = self._run_stage(request, self._decode_stage(request.stage))
            # A lease ends with its epoch, so the result stands only if every owner is still in that epoch.
            self._mapper.check_epoch(request.epoch)
        except CorruptSegmentError as error:
            result = TaskResult(TaskStatus.CORRUPT_INPUT, 0, error.path.encode(), [])
        except ArenaUnavailableError:
            result = TaskResult(TaskStatus.UNAVAILABLE_INPUT, 0, b"", [])
        self._mapper.finish_task()
        return result

    def _run_stage(self, request: TaskRequest, stage: Stage) -> TaskResult:
        parts: dict[BlockKey, tuple[Region, NDArray[Any]]] = {}
        for part in request.inputs:
            memory = self._mapper.map_input(part.source) if isinstance(part.source, Location) else part.source
            values = np.ndarray(get_region_shape(part.region), decode_dtype(part.dtype_code), memory)
            parts[part.key] = (part.region, values)
        reader: Any = PartReader(parts)
        if request.side_effects:
            reader = self._make_checked_reader(reader, request.epoch)
        outputs = [
            np.ndarray(
                get_region_shape(output.version.get_block_region(request.block)),
                output.version.dtype,
                self._mapper.map_output(location),
            )
            for output, location in zip(stage.outputs, request.outputs, strict=True)
        ]
        try:
            os.chdir(request.environment.working_directory)
        except OSError:
            os.chdir(_FALLBACK_DIRECTORY)
        before_tiles = self._file_reads.start_watching if self._file_reads else None
        self._capture.begin(request.environment)
        try:
            run_block(stage, request.block, reader, outputs, self._progress, before_tiles)
        except BaseException as error:
            is_premature = (self._has_read_files() or isinstance(error, OSError)) and request.is_predicted
            self._capture.finish()
            if is_premature:
                return TaskResult(TaskStatus.PREMATURE_READ, 0, b"", [])
            return TaskResult(TaskStatus.EXCEPTION, self._progress[0], encode_exception(error), [])
        has_read_files = self._has_read_files()
        if has_read_files and request.is_predicted:
            self._capture.finish()
            return TaskResult(TaskStatus.PREMATURE_READ, 0, b"", [])
        properties = TaskProperties.READS_FILES if has_read_files else TaskProperties.NONE
        summary = TaskSummary(compute_digest(outputs, request.block), properties)
        return TaskResult(TaskStatus.SUCCESS, 0, b"", self._capture.finish(), summary)

    def _has_read_files(self) -> bool:
        return self._file_reads is not None and self._file_reads.stop_watching()

    def _make_checked_reader(self, reader: PartReader, epoch: int) -> Any:
        """An external effect cannot be discarded afterwards, so its inputs are copied and checked first."""

        def read_checked(version: Any, region: Region) -> NDArray[Any]:
            values = reader(version, region)
            values = values if values.flags.owndata and values.flags.writeable else values.copy()
            self._mapper.check_epoch(epoch)
            return values

        return read_checked


def run_executor(
    connection: socket.socket,
    arena_descriptors: list[int],
    progress: memoryview,
    confined: bool,
    heap_bytes: int,
) -> None:
    """Serve tasks until the node closes connection. Call this in a fresh fork of the node."""
    request_kill_on_parent_exit()
    libc = ctypes.CDLL(None)
    # Page faults dominate a large temporary, so up to heap_bytes of freed memory is kept for the next one.
    libc.mallopt(_M_MMAP_MAX, 0)
    libc.mallopt(_M_TRIM_THRESHOLD, min(heap_bytes, 2**31 - 1))
    sys.dont_write_bytecode = True
    threadpool_limits(1)
    np.random.seed()  # Forks would otherwise all draw the same numbers.
    mapper = LocationMapper(arena_descriptors)
    runner = TaskRunner(mapper, OutputCapture(), progress, FileReadDetector())
    decode_request, encode_result = msgpack.Decoder(TaskRequest).decode, msgpack.Encoder().encode
    if confined and is_confinement_available():
        confine_executor()
    stream = connection.makefile("rb", buffering=1 << 16)
    while header := stream.read(FRAME_HEADER.size):
        if header == FORGET_PEERS_FRAME:
            mapper.forget_peers()
            continue
        result = encode_result(runner.run_task(decode_request(stream.read(*FRAME_HEADER.unpack(header)))))
        connection.sendall(FRAME_HEADER.pack(len(result)) + result)
