"""Which blocks a rechunk, a pad and a slice move between nodes. Large launches are planned, not run."""

from math import prod

import numpy as np
import pytest

import reorder as ro
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import MAX_PEER_COUNT
from reorder.array.core.shuffle_waves import plan_waves
from reorder.driver.frontend.session import Session
from reorder.primitives.planning import ClusterShape
from reorder.protocol.grid import decode_chunks, get_cell_region, get_chunk_counts, split_region
from reorder.protocol.version import Placement
from tests.capacity_support import VALUES, connect_with_capacity


def get_fan_in(source, target):
    pairs = zip(get_chunk_counts(source.blocks), get_chunk_counts(target.blocks), strict=True)
    return prod(-(-old // new) for old, new in pairs)


def plan_versions(monkeypatch, cluster, shape, chunks, new_chunks):
    versions = []

    def record_launch(session, launch, *error):
        versions.extend(output.version for stage in launch.stages for output in stage.outputs)
        for register, value in launch.writes:
            register.value = value

    with monkeypatch.context() as patches:
        patches.setattr(Session, "cluster_shape", cluster)
        patches.setattr(Session, "get_free_bytes", lambda session: 1 << 50)
        patches.setattr(MaterializationPolicy, "would_spill", lambda policy, nbytes: False)
        patches.setattr(Session, "exit_launch", record_launch)
        maps = ro.zeros(shape, np.float32, chunks=chunks)
        ro.map_blocks(np.copy, maps, dtype=np.float32).rechunk(new_chunks)
    return versions


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(("node_count", "step_count"), [(16, 1), (600, 2)])
def test_shuffle_takes_two_steps_only_among_many_nodes(monkeypatch, node_count, step_count):
    cluster = ClusterShape(4800, 1 << 23, shards_per_executor=8, node_count=node_count)
    versions = plan_versions(monkeypatch, cluster, (240, 8161, 16320), (1, 245, 16320), (-1, 168, 168))

    assert len(versions) == 1 + step_count
    assert min(node_count, max(map(get_fan_in, versions, versions[1:]))) <= MAX_PEER_COUNT


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("node_count", [5, 16, 50])
@pytest.mark.parametrize("direction", [1, -1], ids=["to_series", "to_maps"])
def test_one_of_two_steps_stays_on_each_node(monkeypatch, node_count, direction):
    cluster = ClusterShape(8 * node_count, 1 << 23, node_count=node_count)
    chunks = [(1, -1, -1), (-1, 36, 36)][::direction]
    maps, middle, _ = plan_versions(monkeypatch, cluster, (12_000, 721, 1440), *chunks)[::direction]

    for block in range(middle.placement.block_count):
        parts = split_region(maps.blocks, middle.get_block_region(block))
        nodes = {maps.placement.get_shard(source) // 8 for source, _ in parts}
        assert nodes == {middle.placement.get_shard(block) // 8}


@pytest.mark.parametrize("capacity_ratio", [1.8, 2.2, 3])
def test_rechunk_omits_an_intermediate_layout_that_does_not_fit(monkeypatch, shared_cluster, capacity_ratio):
    monkeypatch.setattr("reorder.array.core.redistribution.MAX_FAN_IN", 4)
    with connect_with_capacity(shared_cluster, capacity_ratio):
        maps = ro.asarray(VALUES, chunks=(1, -1, -1))
        np.testing.assert_array_equal(maps.rechunk((-1, 2, 2)), VALUES)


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


@pytest.mark.long
@pytest.mark.parametrize(("capacity_fraction", "tile_count"), [(0.48, 16), (0.495, 7)])
def test_rechunk_in_a_loop_does_not_fill_a_node_with_large_blocks(capacity_fraction, tile_count):
    with (
        ro.LocalCluster(4, "256MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster) as client,
    ):
        length = int((capacity_fraction * client.session.channel.limits.capacity_bytes / 8) ** 0.5)
        chunks = (length // tile_count, -1)
        values = ro.ones((length, length), chunks=chunks).map_blocks(np.negative, dtype=float)
        for _ in range(4):
            values = values.rechunk(chunks := chunks[::-1])
            client.sync()
        assert values.sum().item() == -values.size


@pytest.mark.long
def test_rechunk_commits_no_intermediate_version_that_would_overfill_a_node():
    with (
        ro.LocalCluster(3, "32MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster, commit_interval=1000) as client,
    ):
        length = int((0.44 * client.session.channel.limits.capacity_bytes / 8) ** 0.5)
        expected = np.arange(length**2).reshape(length, length)
        values = ro.asarray(expected, chunks=(chunks := (length // 10, -1)))
        for _ in range(4):
            values = values.rechunk(chunks := chunks[::-1])
            values = values.map_blocks(np.negative, dtype=int)
        np.testing.assert_array_equal(values, expected)


@pytest.mark.parametrize(
    ("executor_count", "source_count", "counts"), [(467, 4000, (39, 78)), (9600, 350_000, (721, 720))]
)
def test_every_wave_of_a_shuffle_uses_the_same_few_peers(executor_count, source_count, counts):
    cluster = ClusterShape(8 * executor_count, 1 << 23, shards_per_executor=8, node_count=executor_count)
    source_blocks = (((3, source_count),), *[((36 * count, 1),) for count in counts])
    blocks = (((3 * source_count, 1),), *[((36, count),) for count in counts])
    middle_blocks, period = plan_waves(cluster, source_blocks, blocks)
    middle = Placement(prod(get_chunk_counts(middle_blocks)), cluster.shard_count, 0, period=period)
    source = Placement(source_count, cluster.shard_count, 0, period=period)

    def find_peers(placement, grid, region):
        return {placement.get_shard(index) for index, _ in split_region(grid, region)}

    row_length = prod(get_chunk_counts(middle_blocks)[1:])
    own_blocks = middle.get_blocks(middle.get_shard(period // 2))
    regions = [get_cell_region(middle_blocks, block) for block in own_blocks]
    assert 0.9 * executor_count < period <= executor_count
    assert list(own_blocks) == list(range(period // 2, middle.block_count, period))
    assert len(set().union(*(find_peers(source, source_blocks, item) for item in regions))) == row_length
    assert len(find_peers(middle, middle_blocks, get_cell_region(blocks, 0))) == period // row_length


@pytest.mark.parametrize("chunks", [(-1, 2, 2), (12, 2, 4)])
def test_scattered_points_reach_their_blocks_through_few_peers(monkeypatch, shared_cluster, chunks):
    rows, columns = np.random.default_rng(0).integers(VALUES.shape[1:], size=(200, 2)).T
    launches, exit_launch = [], Session.exit_launch

    def record_launch(session, launch, *error):
        launches.append(launch)
        exit_launch(session, launch, *error)

    with connect_with_capacity(shared_cluster, 100, max_block_elements=1 << 11) as client:
        cluster = client.session.cluster_shape._replace(node_count=16)
        array = ro.map_blocks(np.copy, ro.asarray(VALUES, chunks=chunks), dtype=float)
        monkeypatch.setattr(Session, "cluster_shape", cluster)
        monkeypatch.setattr(Session, "exit_launch", record_launch)
        monkeypatch.setattr("reorder.array.indexing.gather.MAX_PEER_COUNT", 4)
        selection = array[:, rows, columns]
        packed, merged, _ = [stage.outputs[0].version for stage in launches[0].stages]
        assert merged.block_counts[1] == 4 and merged.shape == packed.shape
        np.testing.assert_array_equal(selection, VALUES[:, rows, columns])
