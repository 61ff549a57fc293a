"""How a rechunk of 128 GB is planned on clusters of different sizes. Launches are planned, not run."""

from math import prod

import numpy as np
import pytest

import reorder as ro
from reorder.array.core.redistribution import MAX_PEER_COUNT
from reorder.driver.frontend.session import Session
from reorder.primitives.planning import ClusterShape
from reorder.protocol.grid import decode_chunks, get_chunk_counts


def get_fan_in(source, target):
    pairs = zip(get_chunk_counts(source.blocks), get_chunk_counts(target.blocks), strict=True)
    return prod(-(-old // new) for old, new in pairs)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(("node_count", "step_count"), [(16, 1), (600, 2)])
def test_shuffle_takes_two_steps_only_among_many_nodes(monkeypatch, node_count, step_count):
    cluster = ClusterShape(4800, 1 << 23, shards_per_executor=8, node_count=node_count)
    versions = []

    def record_launch(session, launch, *error):
        versions.extend(output.version for stage in launch.stages for output in stage.outputs)
        for register, value in launch.writes:
            register.value = value

    with monkeypatch.context() as patches:
        patches.setattr(Session, "cluster_shape", cluster)
        patches.setattr(Session, "get_free_bytes", lambda session: 1 << 50)
        patches.setattr(Session, "exit_launch", record_launch)
        maps = ro.zeros((240, 8161, 16320), np.float32, chunks=(1, 245, 16320))
        ro.map_blocks(np.copy, maps, dtype=np.float32).rechunk((-1, 168, 168))

    assert len(versions) == 1 + step_count
    assert min(node_count, max(map(get_fan_in, versions, versions[1:]))) <= MAX_PEER_COUNT


def get_version(array):
    return array.get_expression().version


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("mode", ["edge", "constant", "wrap"])
def test_padding_and_trimming_keep_blocks_on_their_shards(mode):
    values = np.random.default_rng(0).random((4, 361, 720))
    array = ro.map_blocks(np.copy, ro.asarray(values, chunks=(-1, 36, 36)), dtype=float)
    widths = ((0, 0), (1, 1), (2, 1))
    padded = ro.map_blocks(np.negative, np.pad(array, widths, mode), dtype=float)
    trimmed = ro.map_blocks(np.negative, padded[:, 1:-1, 2:-1], dtype=float)

    original = get_version(array)
    assert original.placement.block_count > 1
    assert get_chunk_counts(get_version(padded).blocks) == get_chunk_counts(original.blocks)
    assert (get_version(trimmed).blocks, get_version(trimmed).placement) == (
        original.blocks,
        original.placement,
    )
    np.testing.assert_array_equal(padded, -np.pad(values, widths, mode))
    np.testing.assert_array_equal(trimmed, values)


@pytest.mark.usefixtures("client")
def test_appending_in_a_loop_keeps_blocks_balanced():
    array = ro.asarray(np.ones((100, 8192)), chunks=(5, -1))
    for _ in range(30):
        array = np.concatenate([array, np.ones((5, 8192))])

    lengths = decode_chunks(get_version(array).blocks[0])
    assert len(lengths) > 1
    assert max(lengths) <= 1.3 * np.mean(lengths)
