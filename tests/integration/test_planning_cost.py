"""The cost of planning and of a task follows the number of blocks, not that of runs, indices or repairs."""

import gc
import tracemalloc

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.array.reductions import grouped
from reorder.driver.core.dispatch import Dispatcher
from reorder.primitives import input_keys
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import Graph, collect_source_reads, get_versions, iterate_nodes
from reorder.primitives.stage import encode_with_digests, group_reads
from reorder.protocol.grid import make_full_region
from tests.capacity_support import VALUES, connect_with_capacity
from tests.known_issues.test_repeated_work import count_calls
from tests.scratch_support import connect_with_scratch
from tests.support import connect_to_empty_cluster

MAP_SHAPE = (16, 16)


@pytest.fixture
def stages(monkeypatch):
    """Those that the driver has dispatched."""
    recorded, dispatch_entry = [], Dispatcher.dispatch_entry

    def record_stages(self, entry, *args, **options):
        recorded.extend(record.stage for record in entry.records)
        return dispatch_entry(self, entry, *args, **options)

    monkeypatch.setattr(Dispatcher, "dispatch_entry", record_stages)
    return recorded


@pytest.fixture
def small_client(shared_cluster):
    with connect_with_capacity(shared_cluster, 16, runahead=False) as client:
        yield client


def open_maps(path, shape):
    zarr.create_array(path, shape=shape, chunks=(1, *shape[1:]), dtype=float, fill_value=1)
    coordinates = {"time": xr.date_range("2000", periods=shape[0])}
    return xr.DataArray(ro.from_zarr(path), coordinates, ("time", "y", "x"))


def has_graph(array):
    return any(type(node) is Graph for node in iterate_nodes(array.get_expression()))


REPAIRS = {
    "stored map": lambda maps, index, climatology: climatology,
    "scalar": lambda maps, index, climatology: index,
    "neighbors": lambda maps, index, climatology: maps[index - 1] + maps[index + 2],
}


@pytest.mark.parametrize("repair", REPAIRS)
def test_task_does_not_visit_the_patches_of_other_maps(small_client, tmp_path, stages, repair):
    def count_task_calls(patch_count):
        maps = open_maps(tmp_path / str(patch_count), (40_000, *MAP_SHAPE)).data
        for index in range(patch_count):
            index = 30_000 + 3 * index - 2 * (index % 5 == 1)
            maps[index] = REPAIRS[repair](maps, index, climatology)
        expression, region = maps.get_expression(), make_full_region((8, *MAP_SHAPE))
        collect_source_reads(expression, region)  # This builds the index.
        return count_calls(lambda: collect_source_reads(expression, region))

    climatology = ro.asarray(np.zeros(MAP_SHAPE)).persist()
    assert count_task_calls(600) <= 2 * count_task_calls(60)


def test_reads_of_a_dispatched_stage_do_not_visit_other_patches(shared_cluster, tmp_path, stages):
    """A node calls get_block_reads for each task."""

    def count_task_calls(patch_count):
        maps = open_maps(tmp_path / str(patch_count), (400, *MAP_SHAPE)).data
        for index in range(patch_count):
            maps[-1 - 2 * index] = climatology
        maps.map_blocks(lambda tile: tile.max(axis=(1, 2)), drop_axis=(1, 2), dtype=float)
        stages[-1].get_block_reads(0)  # This fills the caches.
        return count_calls(lambda: stages[-1].get_block_reads(0))

    with connect_with_capacity(shared_cluster, 4, runahead=False):
        climatology = ro.asarray(np.zeros(MAP_SHAPE)).persist()
        assert count_task_calls(160) <= 4 * count_task_calls(10)


@pytest.mark.parametrize("repair", REPAIRS)
def test_many_repaired_chunks_are_not_read(small_client, tmp_path, repair):
    maps, expected = open_maps(tmp_path, (40_000, *MAP_SHAPE)).data, np.ones((800, *MAP_SHAPE))
    values = np.random.default_rng(0).random(MAP_SHAPE)
    climatology = ro.asarray(values).persist()
    indices = [5 + 7 * index - 6 * (index % 3 == 1) for index in range(110)]
    for index in indices:
        (tmp_path / f"c/{index}/0").mkdir(parents=True)
        (tmp_path / f"c/{index}/0/0").write_bytes(b"corrupt")
    maps = ro.from_zarr(tmp_path)
    for index in indices:
        maps[index] = REPAIRS[repair](maps, index, climatology)
        expected[index] = REPAIRS[repair](expected, index, values)
    assert has_graph(maps)
    np.testing.assert_array_equal(maps[:800].compute(), expected)
    np.testing.assert_allclose(maps[:800].mean(axis=0).compute(), expected.mean(axis=0))
    np.testing.assert_array_equal(maps[:800].max(axis=(1, 2)).compute(), expected.max(axis=(1, 2)))
    np.testing.assert_array_equal(maps[:800].map_blocks(np.negative, dtype=float).compute(), -expected)


@pytest.mark.parametrize("seed", range(2))
def test_random_assignments_to_an_archive_equal_numpy(small_client, tmp_path, seed):
    generator = np.random.default_rng(seed)
    stored = zarr.create_array(tmp_path, shape=(40_000, *MAP_SHAPE), chunks=(3, 8, 16), dtype=float)
    stored[:300] = expected = generator.random((300, *MAP_SHAPE))
    actual = ro.from_zarr(tmp_path)
    copies = [(actual.copy(), expected.copy())]

    def choose_key(length):
        step, row = int(generator.choice([1, 1, 2, 7])), int(generator.integers(13))
        start = int(generator.integers(300 - length * step))
        return slice(start, start + length * step, step), slice(row, row + 4)

    for _ in range(120):
        length, kind = int(generator.choice([1, 1, 2, 4])), generator.integers(6)
        target, first, second = (choose_key(length) for _ in range(3))
        for array, copy in zip((actual, expected), copies[generator.integers(len(copies))], strict=True):
            if kind < 2:
                array[target] = float(first[0].start)
            elif kind == 2:
                array[target] += 1
            else:
                array[target] = array[first] - (copy if kind == 3 else array)[second]
        if generator.random() < 0.03:
            copies.append((actual.copy(), expected.copy()))
    assert has_graph(actual)
    for array, values in [(actual, expected), *copies]:
        np.testing.assert_array_equal(array[:300].compute(), values)
        np.testing.assert_array_equal(array[40:43].compute(), values[40:43])


def test_selections_of_an_anomaly_read_few_ranges(small_client, tmp_path, stages):
    """Each nested selection of the stored climatology had one range per index."""
    maps = open_maps(tmp_path, (10, 64, 64)).data
    climatology = ro.asarray(np.random.default_rng(0).random((4, 64, 64))).persist()
    days, points = np.arange(10) % 4, np.arange(64)[np.arange(64) % 5 < 2]
    selection = np.take(np.take(maps - climatology[days], points, 1), points, 2)
    np.testing.assert_array_equal(
        selection.compute(), 1 - climatology.compute()[np.ix_(days, points, points)]
    )
    assert len(stages[-1].get_block_reads(0)) <= 2


def test_selection_without_leap_days_reads_one_range_per_gap(small_client, tmp_path):
    expression = open_maps(tmp_path, (1500, 2, 2)).convert_calendar("noleap").data.get_expression()
    assert len(collect_source_reads(expression, make_full_region(expression.shape))) == 2


def test_keys_of_a_block_identify_each_chunk_once(tmp_path, stages, monkeypatch):
    time = xr.date_range("2000", periods=120)
    dataset = xr.Dataset({"tas": (("time", "y", "x"), np.ones((120, 18, 36), "f4"))}, {"time": time})
    for index, part in enumerate((dataset.isel(time=slice(80)), dataset.isel(time=slice(80, None)))):
        part.to_netcdf(tmp_path / f"{index}.nc", encoding={"tas": {"chunksizes": (1, 18, 36)}})
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster, runahead=False):
        archive = xr.open_mfdataset(sorted(tmp_path.glob("*.nc"))).tas.isel(time=np.arange(120) % 3 > 0)
        options = {"input_core_dims": [["time"]], "dask": "parallelized", "output_dtypes": ["f4"]}
        xr.apply_ufunc(lambda tile: np.ptp(tile, axis=-1), archive, **options)
    regions = []
    monkeypatch.setattr(input_keys, "_identify_source", lambda source, region: regions.append(region) or b"1")
    input_keys.compute_input_keys(stage := next(item for item in stages if item.per_tile), 0, PartReader({}))
    assert stage.loop.tile_count > 10 and 0 < len(regions) <= len(archive)


def test_dropped_selections_by_a_mask_leave_no_memory(shared_cluster):
    """The values have no seed, because a cache keeps only one of equal grids."""

    def compute_means(thresholds):
        for threshold in thresholds:
            maps[maps > threshold].mean().compute()
            client.sync()  # A selection lives until the next commit, which a timer would otherwise start.
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    with connect_to_empty_cluster(shared_cluster, runahead=False) as client:
        maps = ro.asarray(np.random.default_rng().random((10_000, 32), "f4"), chunks=(1, 32))
        tracemalloc.start()
        try:
            initial_bytes = compute_means([0.4, 0.45])
            assert compute_means(np.linspace(0.5, 0.7, 5)) - initial_bytes < 200 * len(maps)
        finally:
            tracemalloc.stop()


@pytest.mark.parametrize("first_index", [0, ord("#")])
def test_launch_in_slabs_has_the_indices_of_its_selection_once(shared_cluster, tmp_path, stages, first_index):
    """The indices that start with the byte "#" must not be taken for a digest."""
    values = np.random.default_rng(0).random((730, 16, 32))
    zarr.create_array(tmp_path / "maps", data=values, chunks=(1, 16, 32))
    indices = np.r_[first_index, 0:150, 180:730]
    with connect_with_scratch(shared_cluster, tmp_path, 8, runahead=False, max_block_elements=1 << 14):
        selection = ro.from_zarr(tmp_path / "maps")[indices]
        result = selection.map_blocks(np.negative, dtype=float)
        nbytes = sum(len(encode_with_digests(item.operands, {})) for item in stages)
        assert len(stages) > 4 and nbytes <= 2 * indices.nbytes + 300 * len(stages)
        np.testing.assert_array_equal(result[:, 0].compute(), -values[indices, 0])
        np.testing.assert_array_equal(selection[:, 0].compute(), values[indices, 0])


def test_distinct_stored_repairs_share_few_versions(shared_cluster, tmp_path):
    """With one version each, an assignment took time in proportion, and the 4,100th was refused."""
    with connect_with_capacity(shared_cluster, 64, runahead=False):
        maps, expected = open_maps(tmp_path, (400_000, *MAP_SHAPE)).data, np.ones((900, *MAP_SHAPE))
        values = np.random.default_rng(0).random(MAP_SHAPE)
        climatology = ro.asarray(values).persist()
        for index in range(300):
            key = 3 * index if index % 4 else slice(3 * index, 3 * index + 1)
            maps[key], expected[key] = (climatology + index).T, (values + index).T
        assert len(set(get_versions(maps.get_expression()))) < 200
        np.testing.assert_array_equal(maps[:900].compute(), expected)


@pytest.mark.parametrize(("chunks", "axis"), [((1, 4), 0), ((3, 2), 0), ((8, 4), 0), ((2, 1), 1)])
def test_block_of_a_scan_reads_few_totals(shared_cluster, stages, chunks, axis):
    values = np.random.default_rng(0).integers(100, size=(1200, 4))
    values = values.T.copy() if axis else values
    with connect_to_empty_cluster(
        shared_cluster, runahead=False, min_block_elements=1, max_block_elements=32
    ):
        array = ro.asarray(values, chunks=chunks).persist()
        stages.clear()
        np.testing.assert_array_equal(array.cumsum(axis).compute(), values.cumsum(axis))
    assert stages[0].loop.placement.block_count > 100
    for stage in stages:
        assert len(group_reads(stage.get_block_reads(stage.loop.placement.block_count - 1))) <= 33


def test_overflow_of_a_scan_over_many_blocks_is_raised(shared_cluster):
    values = np.zeros((1200, 4))
    values[[100, 1003], 1] = 1e308
    with connect_to_empty_cluster(
        shared_cluster, runahead=False, min_block_elements=1, max_block_elements=32
    ):
        array = ro.asarray(values, chunks=(1, 4)).persist()
        with np.errstate(over="raise"), pytest.raises(FloatingPointError):
            array.cumsum(0)


def test_repeated_selections_by_indices_do_not_nest(small_client, tmp_path):
    stored = zarr.create_array(tmp_path, shape=(40_000, *MAP_SHAPE), chunks=(1, *MAP_SHAPE), dtype=float)
    stored[:300] = np.arange(300)[:, None, None]
    maps, expected = xr.DataArray(ro.from_zarr(tmp_path)), np.arange(300)
    for index in range(100):
        maps, expected = maps.drop_isel(dim_0=index), np.delete(expected, index)
    assert not has_graph(maps.data) and len(list(iterate_nodes(maps.data.get_expression()))) <= 4
    np.testing.assert_array_equal(maps[:200, 0, 0].values, expected)


@pytest.mark.parametrize("run_length", [1, 24])
@pytest.mark.parametrize("method", ["mean", "std", "max", "count"])
def test_group_reduction_of_many_stored_blocks_reads_few_per_task(shared_cluster, stages, method, run_length):
    """With runs, the blocks first reduce their own parts."""
    values = np.random.default_rng(0).random((2400, 4))
    values[values < 0.1] = np.nan
    labels = np.where(np.arange(2400) % 97, np.arange(2400) // run_length % 5, np.nan)
    expected = xr.DataArray(values, {"label": ("time", labels)}, ("time", "x"))
    with connect_to_empty_cluster(
        shared_cluster, runahead=False, min_block_elements=1, max_block_elements=32
    ):
        actual = expected.copy(data=ro.asarray(values, chunks=(1, 4)).persist())
        stages.clear()
        actual, expected = (getattr(item.groupby("label"), method)().values for item in (actual, expected))
    np.testing.assert_allclose(actual, expected)
    assert max(len(group_reads(stage.get_block_reads(0))) for stage in stages) <= 100


def test_group_reduction_of_a_file_merges_its_states_in_levels(shared_cluster, tmp_path, stages, monkeypatch):
    monkeypatch.setattr(grouped, "MAX_FLAT_BLOCKS", 1)
    monkeypatch.setattr(grouped, "TREE_FAN_IN", 2)
    values, labels = np.random.default_rng(0).random((2400, 4)), np.arange(2400) // 3 % 5
    zarr.create_array(tmp_path, data=values, chunks=(30, 4))
    expected = xr.DataArray(values, {"label": ("time", labels)}, ("time", "x"))
    with connect_to_empty_cluster(shared_cluster, runahead=False, min_block_elements=1):
        actual = expected.copy(data=ro.from_zarr(tmp_path)).groupby("label").std().values
    np.testing.assert_allclose(actual, expected.groupby("label").std())
    assert len(stages) > 2 and stages[0].loop.placement.block_count > 2


def test_states_of_a_grouped_tree_fit_beside_a_large_narrow_array(shared_cluster):
    values = np.random.default_rng(0).integers(99, size=(1108, 32, 32), dtype="i2")
    capacity_multiple = values.nbytes / 0.7 / VALUES.nbytes
    with connect_with_capacity(shared_cluster, capacity_multiple, max_block_elements=32 * 32):
        array = ro.asarray(values, chunks=(1, -1, -1)).persist()
        maps = xr.DataArray(array, {"label": ("time", np.arange(len(values)) % 4)}, ("time", "y", "x"))
        np.testing.assert_allclose(maps.groupby("label").std().values[1], values[1::4].std(axis=0))
