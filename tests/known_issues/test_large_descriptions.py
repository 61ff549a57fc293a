"""Costs of a launch that grow with its archive, or that a node underestimates. The sizes are small."""

import gc
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr
import zarr
from msgspec import msgpack

import reorder as ro
from reorder.driver.core.dispatch import Dispatcher
from reorder.node.scheduling import scratch
from reorder.primitives import input_keys
from reorder.primitives.execution import PartReader
from reorder.primitives.payload import Payload
from tests.capacity_support import connect_with_capacity
from tests.known_issues.test_repeated_work import count_calls
from tests.scratch_support import connect_with_scratch
from tests.support import connect_to_empty_cluster, parametrize_trigger


@pytest.fixture
def stages(monkeypatch):
    """Those that the driver has dispatched."""
    recorded, dispatch_entry = [], Dispatcher.dispatch_entry

    def record_stages(self, entry, *args, **options):
        recorded.extend(record.stage for record in entry.records)
        return dispatch_entry(self, entry, *args, **options)

    monkeypatch.setattr(Dispatcher, "dispatch_entry", record_stages)
    return recorded


def count_encoded_bytes(value):
    return len(msgpack.encode(value, enc_hook=Payload.get_digest))


def open_maps(path, shape):
    zarr.create_array(path, shape=shape, chunks=(1, *shape[1:]), dtype=float, fill_value=1)
    coordinates = {"time": xr.date_range("2000", periods=shape[0])}
    return xr.DataArray(ro.from_zarr(path), coordinates, ("time", "y", "x"))


@parametrize_trigger("each tile's key identifies every chunk below a selection by indices")
def test_keys_of_a_block_identify_each_chunk_once(tmp_path, stages, monkeypatch, has_trigger):
    time = xr.date_range("2000", periods=120)
    dataset = xr.Dataset({"tas": (("time", "y", "x"), np.ones((120, 18, 36), "f4"))}, {"time": time})
    for index, part in enumerate((dataset.isel(time=slice(80)), dataset.isel(time=slice(80, None)))):
        part.to_netcdf(tmp_path / f"{index}.nc", encoding={"tas": {"chunksizes": (1, 18, 36)}})
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster, runahead=False):
        archive = xr.open_mfdataset(sorted(tmp_path.glob("*.nc"))).tas
        archive = archive.convert_calendar("noleap") if has_trigger else archive
        options = {"input_core_dims": [["time"]], "dask": "parallelized", "output_dtypes": ["f4"]}
        xr.apply_ufunc(lambda tile: np.ptp(tile, axis=-1), archive, **options)
    regions = []
    monkeypatch.setattr(input_keys, "_identify_source", lambda source, region: regions.append(region) or b"1")
    input_keys.compute_input_keys(stage := next(item for item in stages if item.per_tile), 0, PartReader({}))
    assert len(regions) <= 2 * (len(archive) + stage.loop.tile_count)


@parametrize_trigger("the stage of each slab has its own copy of the indices")
def test_launch_in_slabs_has_the_indices_of_its_selection_once(shared_cluster, tmp_path, stages, has_trigger):
    with connect_with_scratch(shared_cluster, tmp_path, 8, runahead=False, max_block_elements=1 << 14):
        maps = open_maps(tmp_path / "maps", (730, 16, 32))
        selection = maps.sel(time=maps.time.dt.month != 6) if has_trigger else maps[60:]
        selection.data.map_blocks(np.negative, dtype=float)
    nbytes = sum(count_encoded_bytes(item.operands) for item in stages)
    assert nbytes <= 2 * np.arange(len(maps)).nbytes + 300 * len(stages)


@parametrize_trigger("a stage has two runs for each block of a partial reduction")
def test_stage_of_a_reduction_does_not_grow_with_its_blocks(shared_cluster, stages, has_trigger):
    """Each task decodes its stage."""

    def count_stage_bytes(block_count):
        maps = ro.asarray(np.ones((8 * block_count, 4)), chunks=(1 if has_trigger else 8, 4)).persist()
        stages.clear()
        maps.max(axis=0).compute()
        return count_encoded_bytes(stages[0])

    with connect_with_capacity(shared_cluster, 100, runahead=False, max_block_elements=32):
        assert count_stage_bytes(400) <= 2 * count_stage_bytes(40)


@parametrize_trigger("each region visits every patch")
def test_task_does_not_visit_the_patches_of_other_maps(shared_cluster, tmp_path, stages, has_trigger):
    """A node does that for each task in its event loop, and sends no heartbeat meanwhile."""

    def count_task_calls(patch_count):
        maps = open_maps(tmp_path / str(patch_count), (400, 16, 16)).data
        for index in range(patch_count if has_trigger else 2):
            maps[-1 - 2 * index] = climatology
        maps.map_blocks(lambda tile: tile.max(axis=(1, 2)), drop_axis=(1, 2), dtype=float)
        stages[-1].get_block_reads(0)  # This fills the caches.
        return count_calls(lambda: stages[-1].get_block_reads(0))

    with connect_with_capacity(shared_cluster, 4, runahead=False):
        climatology = ro.asarray(np.zeros((16, 16))).persist()
        assert count_task_calls(160) <= 4 * count_task_calls(10)


@parametrize_trigger("caches that are keyed by a grid are bounded by count, not by bytes")
def test_dropped_selections_by_a_mask_leave_no_memory(shared_cluster, has_trigger):
    """The values have no seed, because a cache keeps only one of equal grids."""

    def compute_means(thresholds):
        for threshold in thresholds:
            (maps[maps > threshold] if has_trigger else np.where(maps > threshold, maps, 0)).mean().compute()
        client.sync()
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    with connect_to_empty_cluster(shared_cluster, runahead=False) as client:
        maps = ro.asarray(np.random.default_rng().random((10_000, 32), "f4"), chunks=(1, 32))
        compute_means([0.4, 0.45])
        tracemalloc.start()
        try:
            assert compute_means(np.linspace(0.5, 0.7, 5)) < 200 * len(maps)
        finally:
            tracemalloc.stop()


@parametrize_trigger("the estimate of block 0 serves every task of its stage")
def test_node_reserves_memory_for_a_tile_after_a_short_first_one(
    shared_cluster, tmp_path, stages, has_trigger
):
    zarr.create_array(tmp_path, shape=(40, 8, 8), chunks=(8, 8, 8), dtype=float)
    with connect_with_capacity(shared_cluster, 100, runahead=False):
        ro.from_zarr(tmp_path)[7 if has_trigger else 8 :].map_blocks(np.negative, dtype=float)
    launch = SimpleNamespace(scratch_bytes={}, command=SimpleNamespace(side_effects=False))
    task = SimpleNamespace(launch=launch, key=(1, 0, 1), stage=stages[-1], block=1)
    assert scratch._get_scratch_bytes(task) >= scratch.FILE_COPIES * np.zeros((8, 8, 8)).nbytes
