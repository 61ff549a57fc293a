"""A task whose temporaries need memory of an arena that is full of blocks without segments."""

import errno
import os
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from reorder.node.scheduling import scratch
from reorder.primitives.expressions import Blockwise, Elementwise, KernelCall, KernelOutput, Source, Stored
from reorder.primitives.payload import Payload
from reorder.primitives.planning import plan_tile_loop
from reorder.primitives.stage import AxisMap, Operand, Stage, make_identity_axes
from reorder.protocol.grid import get_grid_shape
from reorder.protocol.messages import Squash
from reorder.storage import persistence, segment_writer
from tests.unit.scripted_node import ScriptedNode, make_dispatch, make_version
from tests.unit.storage_harness import MIB, StoreHarness, make_bytes

ARENA_BYTES = 24 * MIB
BLOCK_BYTES = 4 * MIB
EXCESS_BYTES = 12 * MIB
"""What the task needs beyond the third of ARENA_BYTES that is set aside for temporaries."""
KEYS = [(100, index) for index in range(5)]


@pytest.fixture
def harness(tmp_path, monkeypatch, request):
    monkeypatch.setattr(scratch, "get_cache_capacity", lambda heap_bytes: 0)
    monkeypatch.setattr(scratch, "_get_scratch_bytes", lambda task: ARENA_BYTES // 3 + EXCESS_BYTES)
    with StoreHarness(tmp_path, ARENA_BYTES, getattr(request, "param", 64 * MIB)) as harness:
        for key in KEYS:
            harness.put(key, BLOCK_BYTES)
        yield harness


@pytest.fixture
def node(harness):
    return ScriptedNode(harness.store, memory_bytes=ARENA_BYTES)


@pytest.fixture
def write_gate(harness, monkeypatch):
    """No segment is written until the event is set."""

    def write_after_event(*arguments):
        event.wait()
        return write_segment(*arguments)

    event, write_segment = threading.Event(), segment_writer.write_segment
    monkeypatch.setattr(segment_writer, "write_segment", write_after_event)
    yield event
    event.set()


def start_launch(node, sequence=1):
    source = node.add_version(2 * sequence, np.arange(8), (8,))
    node.handle_event(make_dispatch(sequence, source, 2 * sequence + 1)[0])


def wait_for_task_start(harness, node):
    harness.wait_until(lambda: node.advance() or node.requests)


def get_resident_bytes(harness):
    """The first 2 MiB of the file are the arena's header."""
    return os.fstat(harness.store.get_arena_descriptors()[0]).st_blocks * 512 - 2 * MIB


def test_task_starts_after_blocks_have_been_written_and_evicted(harness, node, write_gate):
    start_launch(node)
    assert not node.requests
    write_gate.set()
    wait_for_task_start(harness, node)
    assert get_resident_bytes(harness) <= ARENA_BYTES - EXCESS_BYTES
    assert len(harness.list_files()) < len(KEYS)
    node.finish_all_tasks()
    assert node.tree.launches.value == 1
    assert all(harness.read(key) == make_bytes(key, BLOCK_BYTES) for key in KEYS)


def test_blocks_that_arrive_during_a_task_do_not_take_its_memory(harness, node):
    start_launch(node)
    wait_for_task_start(harness, node)
    keys = [(101, index) for index in range(3)]
    for key in keys:
        harness.put(key, BLOCK_BYTES)
    assert get_resident_bytes(harness) <= ARENA_BYTES - EXCESS_BYTES
    assert all(harness.read(key) == make_bytes(key, BLOCK_BYTES) for key in keys)
    node.finish_all_tasks()
    harness.put((102, 0), BLOCK_BYTES)
    assert harness.get_location((102, 0)).path == harness.get_location(KEYS[-1]).path


@pytest.mark.parametrize("harness", [0], indirect=True)
def test_full_disk_neither_delays_a_task_nor_fails_an_allocation(harness, node):
    start_launch(node)
    assert node.requests
    harness.put((101, 0), 3 * MIB)
    assert harness.read((101, 0)) == make_bytes((101, 0), 3 * MIB)


def test_task_does_not_wait_for_pinned_blocks(harness, node, write_gate):
    for key in KEYS:
        harness.store.acquire(key)
    harness.advance_time(0.25)
    start_launch(node)
    assert node.requests


def test_task_starts_after_one_failed_batch(harness, node, monkeypatch):
    def fail_write(path, *arguments):
        paths.append(path)
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    paths = []
    monkeypatch.setattr(segment_writer, "write_segment", fail_write)
    start_launch(node)
    wait_for_task_start(harness, node)
    assert 0 < len(paths) < len(KEYS)


def test_stalled_write_costs_one_timeout_for_all_tasks(harness, node, write_gate):
    start_launch(node)
    assert not node.requests
    harness.advance_time(persistence.WRITE_TIMEOUT_SECONDS)
    node.advance()
    node.finish_task()
    start_launch(node, 2)
    assert node.requests


@pytest.mark.parametrize("is_new_epoch", [False, True])
def test_cancelled_task_leaves_no_buffer_and_no_wait(harness, node, write_gate, is_new_epoch):
    start_launch(node)
    assert not node.requests
    if is_new_epoch:
        node.begin_epoch()
    else:
        node.handle_event(Squash(1, None, 2, (0, 0, 0)))
    for key in [*KEYS, (2, 0)]:
        harness.store.discard(key)
    assert harness.get_metric("memory_used_bytes") == 0
    write_gate.set()
    start_launch(node, 2)
    wait_for_task_start(harness, node)
    assert [request.sequence for request in node.requests.values()] == [2]


@pytest.mark.parametrize(("is_recomputed", "expected_bytes"), [(True, 5 * 8000), (False, 3 * 80)])
def test_estimate_covers_the_whole_tile_of_a_recomputed_function(is_recomputed, expected_bytes):
    """The function has tiles of 1,000 elements, and the task reads 10 elements of its result."""
    shape, axes = (2000,), make_identity_axes(1)
    outputs = (KernelOutput(shape, "<i8", axes),)
    call = KernelCall(Payload(b""), (((1000, 2),),), (((1, 2),),), MIB, (axes,), outputs)
    call.is_verified = is_recomputed
    expression = Blockwise(shape, "<i8", (Stored(make_version(1, shape, (1000,))),), call)
    loop = plan_tile_loop((((10, 200),),), 200)
    stage = Stage(loop, (Operand(expression, axes),), (), Payload(b""), lazy_operands=True)
    assert scratch._estimate_scratch_bytes(stage, 0, False) == expected_bytes


def test_estimate_covers_a_source_that_is_wider_than_its_expression():
    mask = Elementwise((2000,), "|b1", (Source((2000,), "<f8", Payload(b"")),), ())
    loop = plan_tile_loop((((10, 200),),), 200)
    stage = Stage(loop, (Operand(mask, make_identity_axes(1)),), (), Payload(b""), lazy_operands=True)
    assert scratch._estimate_scratch_bytes(stage, 0, False) == 3 * 80


@pytest.mark.parametrize(("depth", "expected_bytes"), [(0, 2 * 8000), (1, 3 * 8008)])
def test_estimate_covers_the_copy_of_a_tile_with_a_halo(depth, expected_bytes):
    loop = plan_tile_loop((((1000, 2),),), 1)
    operand = Operand(Stored(make_version(1, (2000,), (1000,))), (AxisMap(0, loop.tiles[0], depth, depth),))
    stage = Stage(loop, (operand,), (), Payload(b""), per_tile=True)
    assert scratch._estimate_scratch_bytes(stage, 0, False) == expected_bytes


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize(
    ("tiles", "operand_axis", "expected_elements"),
    [
        pytest.param(((1, 1), (8, 4)), AxisMap(0), 8, id="short_first_tile"),
        pytest.param(((8, 4), (16, 1)), AxisMap(0), 16, id="long_last_tile"),
        pytest.param(((1, 5),), AxisMap(0, ((0, 4), (9, 1))), 9, id="chunks_of_operand"),
        pytest.param(((8, 5),), AxisMap(0, None, 3, 2), 13, id="halo"),
    ],
)
def test_estimate_of_a_stage_covers_its_largest_tile(tiles, operand_axis, expected_elements, is_lazy):
    (length,) = get_grid_shape((operand_axis.chunks or tiles,))
    operand = Operand(Source((length,), "<f8", Payload(b"")), (operand_axis,))
    stage = Stage(plan_tile_loop((tiles,), 5), (operand,), (), Payload(b""), lazy_operands=is_lazy)
    launch = SimpleNamespace(scratch_bytes={}, command=SimpleNamespace(side_effects=False))
    task = SimpleNamespace(launch=launch, key=(1, 0, 0), stage=stage, block=0)
    assert scratch._get_scratch_bytes(task) == scratch.FILE_COPIES * 8 * expected_elements


def test_estimate_covers_the_halo_of_an_unstored_window():
    """The task reads 10 elements of a window of 91, whose cells have 10 elements."""
    shape, axes = (2000,), make_identity_axes(1)
    outputs, operand_axes = (KernelOutput(shape, "<f8", axes),), ((AxisMap(0, None, 90, 0),),)
    call = KernelCall(Payload(b""), (((1, 2000),),), (((10, 200),),), MIB, operand_axes, outputs)
    expression = Blockwise(shape, "<f8", (Source(shape, "<f8", Payload(b"")),), call)
    stage = Stage(plan_tile_loop(call.cells, 200), (Operand(expression, axes),), (), lazy_operands=True)
    assert scratch._estimate_scratch_bytes(stage, 0, False) == 3 * 80 + 3 * 8 * (100 + 10)


def make_budget_task(side_effects=False, writes_scratch=False):
    stage = Stage(plan_tile_loop((((1, 1),),), 1), (), (), writes_scratch=writes_scratch)
    launch = SimpleNamespace(command=SimpleNamespace(side_effects=side_effects))
    return SimpleNamespace(stage=stage, launch=launch, scratch_bytes=1)


def test_arena_yields_memory_to_an_unconfined_executor(harness):
    budget = scratch.ScratchBudget(ARENA_BYTES, harness.store)
    assert budget.reserve_memory(make_budget_task(), [])
    assert get_resident_bytes(harness) >= (len(KEYS) - 1) * BLOCK_BYTES
    harness.wait_until(lambda: budget.reserve_memory(make_budget_task(side_effects=True), []))
    assert get_resident_bytes(harness) <= BLOCK_BYTES


@pytest.mark.parametrize(("arena_bytes", "is_started"), [(40 * MIB, False), (64 * MIB, True)])
def test_further_writer_leaves_half_of_the_arena(tmp_path, arena_bytes, is_started):
    with StoreHarness(tmp_path, arena_bytes, 0) as harness:
        budget, writer = scratch.ScratchBudget(arena_bytes, harness.store), make_budget_task(False, True)
        assert budget.reserve_memory(writer, [])
        assert budget.can_start(make_budget_task(False, True), [writer]) == is_started
