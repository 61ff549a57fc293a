"""The necessary work of the main job on two hosts, without a runtime: a bound for two_hosts.

One process per core works on shared memory that is already faulted in. Each half of the processes is a host,
which holds half of the rows. What crosses between the halves is encrypted and sent through TCP. Nothing is
scheduled, and a tile passes through consecutive steps without being stored.
"""

import multiprocessing
import os
import socket
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count, product
from math import prod
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numcodecs
import numpy as np
import zarr
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from threadpoolctl import threadpool_limits
from xxhash import xxh3_64_intdigest

from benchmarks.harness import cluster
from benchmarks.harness.report import output_option, print_line, summarize_samples, write_report
from benchmarks.harness.stored_results import SERIES_NAME, start_verifier
from benchmarks.main_job import ARCHIVE_NAME, create_run_directory
from benchmarks.peers.main_job import (
    create_stores,
    solve_slopes,
)
from reorder.demo.archive import get_archive_chunks, write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.job import ANOMALY_STORE
from reorder.demo.kernels import filter_tile, smooth_tile
from reorder.executor.heap import ExecutorHeap
from reorder.storage.mapping import HUGE_PAGE_BYTES, MADV_COLLAPSE, Mapping, round_up

STRIP_COLUMN_COUNT, STRIP_STEP_COUNT = 512, 4
"""Strips of a tile and pieces of a map stay in the processor's cache."""
PIECE_ROW_COUNT = 32
RECORD_BYTES, TAG_BYTES = 1 << 18, 16
BARRIER_TIMEOUT_SECONDS = 300
PASS_COUNTS = {
    "read and shuffle": 2,
    "climatology and regression": 2,
    "stencil": 11,
    "filter": 16,
    "global mean": 1,
    "digest and store": 3,
    "encode and write": 4,
    "backup": 2,
}
"""Reads and writes of the whole array, counted from the code for tiles that exceed the processor's cache."""


def allocate_shared(shape: tuple[int, ...], dtype: Any = np.float32) -> Any:
    nbytes = round_up(prod(shape) * np.dtype(dtype).itemsize, HUGE_PAGE_BYTES)
    with open(os.memfd_create("roofline"), "wb") as file:
        file.truncate(nbytes)
        mapping = Mapping(file.fileno(), nbytes, writable=True)
    bytes(mapping.view[::HUGE_PAGE_BYTES])
    mapping.advise(MADV_COLLAPSE, 0, nbytes)
    return np.ndarray(shape, dtype, mapping.view)


class Link:
    """One direction of a TCP connection, encrypted with the cipher of TLS in records of RECORD_BYTES."""

    def __init__(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server:
            self._sender, self._receiver = socket.create_connection(server.getsockname()), server.accept()[0]
        self._sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._cipher = AESGCM(AESGCM.generate_key(128))
        self._nonces = (number.to_bytes(12) for number in count())
        self._buffer = memoryview(bytearray(RECORD_BYTES + TAG_BYTES))

    def _split_records(self, values: Any) -> Iterator[tuple[memoryview, memoryview]]:
        view = memoryview(values).cast("B")
        for start in range(0, len(view), RECORD_BYTES):
            plaintext = view[start : start + RECORD_BYTES]
            yield plaintext, self._buffer[: len(plaintext) + TAG_BYTES]

    def send_array(self, values: Any) -> None:
        for plaintext, record in self._split_records(values):
            self._cipher.encrypt_into(next(self._nonces), plaintext, None, record)
            self._sender.sendall(record)

    def receive_array(self, values: Any) -> None:
        for plaintext, record in self._split_records(values):
            self._receiver.recv_into(record, len(record), socket.MSG_WAITALL)
            self._cipher.decrypt_into(next(self._nonces), record, None, plaintext)


def zero_invalid(values: Any, is_valid: Any) -> Any:
    """Like np.where(is_valid, values, 0) for float32, and several times faster."""
    return (values.view(np.int32) * is_valid).view(np.float32)


class Job:
    """The state that all processes share, and the steps that each of them runs."""

    def __init__(self, inputs: JobInputs, directory: str, process_count: int) -> None:
        context = multiprocessing.get_context("fork")
        step_count, row_count, column_count = inputs.shape
        self.inputs, self.directory, self.process_count = inputs, directory, process_count
        self.tile_indices = list(
            product(
                *(range(-(-n // size)) for n, size in zip(inputs.shape[1:], inputs.tile_shape, strict=True))
            )
        )
        self.padded = allocate_shared((step_count, row_count + 2, column_count + 2))
        self.results, self.backups = (
            allocate_shared((inputs.tile_count, step_count, *inputs.tile_shape)) for _ in range(2)
        )
        self.trend = allocate_shared(inputs.shape[1:])
        self.stations = allocate_shared((step_count, len(inputs.stations.rows)))
        self.sums = allocate_shared((inputs.tile_count, step_count, 2), np.float64)
        self.equations = allocate_shared((row_count, column_count, 2, 3))
        self.next_tile = context.Value("q")
        self.barrier = context.Barrier(process_count, timeout=BARRIER_TIMEOUT_SECONDS)
        self.run_barrier = context.Barrier(process_count + 1, timeout=BARRIER_TIMEOUT_SECONDS)
        self.reports = context.SimpleQueue()
        self.cpu_seconds: Counter[str] = Counter()

    @contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        start = time.thread_time()
        yield
        self.cpu_seconds[name] += time.thread_time() - start

    def claim_tiles(self) -> Iterator[tuple[int, slice, slice]]:
        while True:
            with self.next_tile.get_lock():
                number = self.next_tile.value
                self.next_tile.value += 1
            if number >= len(self.tile_indices):
                return
            spans = zip(self.tile_indices[number], self.inputs.tile_shape, self.inputs.shape[1:], strict=True)
            rows, columns = (slice(index * size, min((index + 1) * size, n)) for index, size, n in spans)
            yield number, rows, columns

    def iterate_pieces(self, process_index: int) -> Iterator[tuple[tuple[int, int], Any, bool]]:
        """Yield ((time step, row), destination, is_local) for each piece that a process reads."""
        step_count, row_count, _ = self.inputs.shape
        for step in range(process_index, step_count, self.process_count):
            for row in range(0, row_count, PIECE_ROW_COUNT):
                target = self.padded[step, 1:-1, 1:-1][row : row + PIECE_ROW_COUNT]
                yield (step, row), target, (2 * row < row_count) == (process_index % 2 == 0)

    def read_archive(self, process_index: int, link: Link) -> None:
        chunk_steps, row_count, column_count = get_archive_chunks(self.inputs.shape)
        buffer = np.empty((PIECE_ROW_COUNT, column_count), np.float32)
        for (step, row), target, is_local in self.iterate_pieces(process_index):
            piece = buffer[: len(target)]
            with open(f"{self.directory}/{ARCHIVE_NAME}/c/{step // chunk_steps}/0/0", "rb", 0) as file:
                os.preadv(file.fileno(), [piece], (step % chunk_steps * row_count + row) * buffer.strides[0])
            if is_local:
                target[...] = piece
            else:
                link.send_array(piece)

    def receive_pieces(self, partner_index: int, link: Link) -> float:
        start, buffer = time.thread_time(), np.empty((PIECE_ROW_COUNT, self.inputs.shape[2]), np.float32)
        for _, target, is_local in self.iterate_pieces(partner_index):
            if not is_local:
                link.receive_array(buffer[: len(target)])
                target[...] = buffer[: len(target)]
        return time.thread_time() - start

    def receive_backups(self, link: Link) -> float:
        start, number = time.thread_time(), np.zeros(1, np.int64)
        link.receive_array(number)
        while number[0] >= 0:
            link.receive_array(self.backups[number[0]])
            link.receive_array(number)
        return time.thread_time() - start

    def regress_rows(self, process_index: int) -> None:
        """Subtract the climatology in place, and form the normal equations."""
        design, months = self.inputs.design_matrix, self.inputs.months
        is_in_month = (months == np.arange(self.inputs.month_count)[:, None]).astype(np.float32)
        products = (design[:, :, None] * design[:, None, :]).reshape(-1, 4)
        _, row_count, column_count = self.inputs.shape
        rows = range(process_index, row_count, self.process_count)
        for row, column in product(rows, range(0, column_count, STRIP_COLUMN_COUNT)):
            columns = slice(column, column + STRIP_COLUMN_COUNT)
            strip, equations = self.padded[:, row + 1, 1:-1][:, columns], self.equations[row, columns]
            weights = (is_valid := np.isfinite(values := strip.copy())).astype(np.float32)
            with np.errstate(invalid="ignore"):
                values -= ((is_in_month @ zero_invalid(values, is_valid)) / (is_in_month @ weights))[months]
            xxh3_64_intdigest(values)
            strip[...] = values
            equations[..., :2] = (products.T @ weights).T.reshape(-1, 2, 2)
            equations[..., 2] = (design.T @ zero_invalid(values, is_valid)).T
            equations[equations[:, 0, 0] == 0] = [[1, 0, np.nan], [0, 1, np.nan]]

    def solve_tile(self, rows: slice, columns: slice) -> None:
        try:
            self.trend[rows, columns] = solve_slopes(self.equations[rows, columns], (0, 0))
        except np.linalg.LinAlgError:
            self.trend[rows, columns] = solve_slopes(self.equations[rows, columns], (0, 0), [(0, 0)])

    def finish_tile(self, number: int, rows: slice, columns: slice, link: Link) -> None:
        inputs, (i, j), result = self.inputs, self.tile_indices[number], self.results[number]
        with self.measure_step("climatology and regression"):
            self.solve_tile(rows, columns)
        with self.measure_step("stencil"):
            tile = smooth_tile(self.padded[:, rows.start : rows.stop + 2, columns.start : columns.stop + 2])
            y, x = np.minimum(inputs.stations.rows, inputs.shape[1] - 1), inputs.stations.columns
            is_inside = (y // inputs.tile_shape[0] == i) & (x // inputs.tile_shape[1] == j)
            self.stations[:, is_inside] = tile[:, y[is_inside] - rows.start, x[is_inside] - columns.start]
        with self.measure_step("filter"):
            for iteration in range(inputs.filter_count):
                tile = filter_tile(tile, iteration, (0, i, j))
        with self.measure_step("global mean"):
            weights, ones = inputs.area_weights[rows], np.ones(tile.shape[2], np.float32)
            for step in range(0, len(tile), STRIP_STEP_COUNT):
                steps = slice(step, step + STRIP_STEP_COUNT)
                is_valid = np.isfinite(tile[steps])
                self.sums[number, steps, 0] = zero_invalid(tile[steps], is_valid) @ ones @ weights
                self.sums[number, steps, 1] = is_valid.astype(np.float32) @ ones @ weights
        with self.measure_step("digest and store"):
            result[:, : tile.shape[1], : tile.shape[2]] = tile
            xxh3_64_intdigest(result)
        with self.measure_step("encode and write"):
            path = Path(self.directory, "run", ANOMALY_STORE, f"c/0/{i}/{j}")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(numcodecs.Blosc("lz4", 5, numcodecs.Blosc.SHUFFLE).encode(result))
        with self.measure_step("backup"):
            link.send_array(np.array([number]))
            link.send_array(result)

    def serve_runs(self, index: int, run_count: int, sender: Link, receiver: Link) -> None:
        ExecutorHeap(0)
        threadpool_limits(1)
        numcodecs.blosc.use_threads = False
        with ThreadPoolExecutor(1) as pool:
            for _ in range(run_count):
                self.run_barrier.wait()
                self.cpu_seconds.clear()
                received = pool.submit(self.receive_pieces, index ^ 1, receiver)
                with self.measure_step("read and shuffle"):
                    self.read_archive(index, sender)
                self.cpu_seconds["read and shuffle"] += received.result()
                self.barrier.wait()
                with self.measure_step("climatology and regression"):
                    self.regress_rows(index)
                self.barrier.wait()
                maps = self.padded[index :: self.process_count]
                maps[:, 0], maps[:, -1] = maps[:, 1], maps[:, -2]
                maps[:, :, 0], maps[:, :, -1] = maps[:, :, 1], maps[:, :, -2]
                self.barrier.wait()
                received = pool.submit(self.receive_backups, receiver)
                for tile in self.claim_tiles():
                    self.finish_tile(*tile, sender)
                sender.send_array(np.array([-1]))
                self.cpu_seconds["backup"] += received.result()
                self.reports.put(self.cpu_seconds)
                self.run_barrier.wait()

    def time_run(self) -> dict[str, Any]:
        output_directory = create_run_directory(self.directory)
        self.next_tile.value = 0
        start = time.perf_counter()
        trend_store, _ = create_stores(self.inputs, output_directory, zarr.codecs.BloscCodec(cname="lz4"))
        self.run_barrier.wait()
        self.run_barrier.wait()
        trend_store[...] = self.trend
        seconds, sums = time.perf_counter() - start, self.sums.sum(axis=0)
        np.savez(output_directory / SERIES_NAME, self.stations, sums[:, 0] / sums[:, 1])
        cpu_seconds = sum((self.reports.get() for _ in range(self.process_count)), Counter())
        return {"seconds": seconds, "cpu_seconds": cpu_seconds}


def start_processes(job: Job, run_count: int) -> None:
    links = [Link() for _ in range(job.process_count)]
    for index in range(job.process_count):
        arguments = index, run_count, links[index], links[index ^ 1]
        multiprocessing.get_context("fork").Process(
            target=job.serve_runs, args=arguments, daemon=True
        ).start()


@click.command(help=__doc__)
@click.option("--cores", "core_count", type=click.IntRange(min=2), default=32, show_default=True)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--shape", type=int, nargs=3, default=(240, 1441, 2880), show_default=True)
@click.option("--tile-shape", type=click.IntRange(min=1), nargs=2, default=(181, 180), show_default=True)
@cluster.directory_option
@output_option
def main(
    core_count: int, round_count: int, shape: Any, tile_shape: Any, directory: str, output: Path | None
) -> None:
    if core_count % 2:
        raise click.UsageError(f"--cores={core_count} must be even")
    archive = GeneratedArchive(shape, 0)
    inputs, gigabytes = archive.make_inputs(tile_shape), 4e-9 * prod(shape)
    with TemporaryDirectory(prefix="roofline-", dir=directory) as directory:
        start_processes(job := Job(inputs, directory, core_count), round_count + 1)
        with start_verifier(archive, inputs, Path(directory)) as verify_directory:
            write_archive(archive, Path(directory, ARCHIVE_NAME))
            runs = [job.time_run() for _ in range(round_count + 1)][1:]
            errors = verify_directory(Path(directory, "run"))
    seconds = summarize_samples([run["seconds"] for run in runs])
    write_report("roofline", {"seconds": seconds, "errors": errors, "runs": runs}, output)
    for step, pass_count in PASS_COUNTS.items():
        cpu_seconds = np.median([run["cpu_seconds"][step] for run in runs])
        print_line(f"{step}: {cpu_seconds / gigabytes:.2f} CPU-s per GB, {pass_count} passes")
    print_line(f"roofline: {seconds['p50']:.2f} s ({seconds['min']:.2f} to {seconds['max']:.2f})")


if __name__ == "__main__":
    main()
