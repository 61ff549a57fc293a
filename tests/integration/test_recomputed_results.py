"""A fallible launch whose result does not fit runs at its line, and its consumers compute it again."""

import os
import runpy
import sys
import warnings
from itertools import product

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.timing import StepTimer
from reorder.demo.verification import Outputs, compute_expected_outputs, verify_outputs
from reorder.demo.xarray_job import run_xarray_job
from reorder.driver.frontend import submission
from reorder.primitives.expressions import iterate_nodes, measure_expression
from tests.array_support import assert_same, get_stored_bytes
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.support import get_next_lineno


@pytest.fixture
def client(shared_cluster):
    with connect_with_capacity(shared_cluster, 0.4) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def center_series(tile):
    if np.isnan(tile).any():
        raise KeyError("missing value")
    return tile - tile.mean(axis=0)


def report_tile(tile, block_id):
    print(*block_id)
    warnings.warn("tile reported", UserWarning, stacklevel=1)
    return tile + 1


def add_neighbors(tile):
    return tile + np.roll(tile, 1, axis=1) + np.roll(tile, -1, axis=2)


def split_sign(values):
    return np.sign(values).astype("i1"), np.abs(values)


def apply_step(name, array):
    """Apply one step to an Array of whole series, or to a NumPy array."""
    is_local = isinstance(array, np.ndarray)
    match name:
        case "center":
            return center_series(array) if is_local else array.map_blocks(center_series)
        case "overlap" if is_local:
            return add_neighbors(array)
        case "overlap":
            return array.map_overlap(add_neighbors, (0, 1, 1), "periodic", dtype=float)
        case "gufunc":
            sign, size = split_sign(array) if is_local else ro.apply_gufunc(split_sign, "()->(),()", array)
            return sign * np.sqrt(size)
        case "residual":
            return array - 0.5 * apply_step("center", array)
        case "patch":
            array = array.copy()
            array[3:9, 5, ::2] = 2
            array *= 0.5
            return array
        case "inverse":
            matrices = array[..., None, None] ** 2 + 1
            return np.linalg.inv(matrices)[..., 0, 0]


STEP_NAMES = ["center", "overlap", "gufunc", "residual", "patch", "inverse"]


@pytest.mark.long_except("20-precise-0", "0.9-precise-1", "0.4-deferred-1")
@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(
    ("capacity", "mode"), [(20, "precise"), (1.6, "precise"), *product([0.9, 0.4], ["precise", "deferred"])]
)
def test_program_has_the_same_effects_at_any_capacity(shared_cluster, tmp_path, capsys, capacity, mode, seed):
    generator = np.random.default_rng(seed)
    names, chunks = generator.choice(STEP_NAMES, 3), [(2, 20, 24), (24, 4, 12), (6, 7, 9)][seed % 3]
    with connect_with_capacity(shared_cluster, capacity, mode=mode) as client:
        array, expected = open_archive(tmp_path, chunks).rechunk(SERIES_CHUNKS), VALUES
        for name in names:
            array, expected = apply_step(name, array), apply_step(name, expected)
        cell = tuple(generator.integers(VALUES.shape).tolist())
        array[cell] = np.nan
        with pytest.raises(KeyError) as caught:
            lineno = get_next_lineno()
            array.map_blocks(center_series, dtype=float)
            assert mode == "deferred"
            client.sync()
        fault = ro.get_fault(caught.value)
        assert (fault.lineno, fault.tile_index) == (lineno, (0, cell[1] // 4, cell[2] // 5))
        array[cell] = expected[cell] = 1
        with warnings.catch_warnings(record=True, action="always") as caught_warnings:
            array = array.map_blocks(center_series, dtype=float).map_blocks(report_tile, dtype=float)
            expected = center_series(expected) + 1
            assert_same(array.mean(axis=(1, 2)), expected.mean(axis=(1, 2)), 1e-9, 1e-9)
            assert_same(
                array[:, [19, 0, 7, 0], [3, 23, 7, 23]],
                expected[:, [19, 0, 7, 0], [3, 23, 7, 23]],
                1e-9,
                1e-9,
            )
            ro.to_zarr(array, tmp_path / "result")
        np.testing.assert_allclose(zarr.open_array(tmp_path / "result")[...], expected, 1e-9, 1e-9)
        assert [str(item.message) for item in caught_warnings] == ["tile reported"]
        assert sorted(capsys.readouterr().out.splitlines()) == [f"0 {i} {j}" for i, j in np.ndindex(5, 5)]
        assert bool(count_recomputed_tiles(client) + client.get_stats()["cache_hits"]) == (capacity < 20)


@pytest.mark.long
@pytest.mark.parametrize("run_steps", [run_job, run_xarray_job])
def test_main_job_runs_on_an_archive_that_does_not_fit(shared_cluster, tmp_path, run_steps):
    archive = GeneratedArchive((480, 24, 30))
    inputs = archive.make_inputs((5, 4))
    zarr.create_array(tmp_path / "archive", data=archive[:, :, :], chunks=(20, 24, 30))
    with connect_with_capacity(shared_cluster, 6) as client:
        result = run_steps(ro.from_zarr(tmp_path / "archive"), inputs, tmp_path, StepTimer())
        assert [fault.error_type for fault in client.get_faults()] == ["LinAlgError", "IndexError"]
        assert count_recomputed_tiles(client) > 0
        outputs = Outputs(*map(np.asarray, result))
    verify_outputs(outputs, compute_expected_outputs(archive, inputs), inputs)


def test_each_consumer_runs_the_function_once_per_tile(client, series):
    result = series.map_blocks(center_series)
    assert get_stored_bytes(client) < VALUES.nbytes // 10
    assert count_recomputed_tiles(client) == 0
    assert_same(result[:, 0, 0], center_series(VALUES)[:, 0, 0], 1e-12)
    assert count_recomputed_tiles(client) == 1
    assert_same(result.max(axis=0), center_series(VALUES).max(axis=0), 1e-12)
    assert count_recomputed_tiles(client) == 1 + SERIES_TILE_COUNT


def test_fault_names_its_dimensions_and_finds_the_failures_of_every_pass(series):
    field = xr.DataArray(series, dims=("time", "lat", "lon"))
    field[0, 5, 6] = field[0, 19, 23] = np.nan
    options = {"input_core_dims": [["time"]], "output_core_dims": [["time"]], "dask": "parallelized"}
    with pytest.raises(KeyError) as caught:
        xr.apply_ufunc(center_series, field, output_dtypes=[float], **options)
    fault = ro.get_fault(caught.value)
    assert fault.indexers == {"time": slice(0, 24), "lat": slice(4, 8), "lon": slice(5, 10)}
    failures = fault.find_failures()
    assert [item.tile_index for item in failures] == [(1, 1), (4, 4)]
    assert np.isnan(failures[1].inputs[0]).sum() == 1
    with pytest.raises(KeyError):
        failures[1].rerun_task()


@pytest.mark.long
def test_function_of_xarray_objects_is_computed_again(client, series):
    field = xr.DataArray(series, dims=("time", "lat", "lon"))
    result = field.map_blocks(lambda tile: tile - tile.mean("time"), template=field)
    np.testing.assert_allclose(result.std("time"), VALUES.std(axis=0))
    np.testing.assert_allclose(result.max("time"), VALUES.max(axis=0) - VALUES.mean(axis=0))
    assert count_recomputed_tiles(client) >= SERIES_TILE_COUNT


@pytest.mark.long
def test_first_task_of_an_executor_runs_several_functions_after_an_error(tmp_path, monkeypatch):
    """The node reports the error to all of its executors, and only one of them has run a task."""

    def add_one(tile):
        sys.getrecursionlimit()  # The function is not provably self-contained.
        return tile + 1

    monkeypatch.setattr(submission, "MAX_HOLD_SECONDS", 60.0)
    with (
        ro.LocalCluster(nodes=1, executors_per_node=4, memory_limit="512MiB") as cluster,
        connect_with_capacity(cluster, 0.4, mode="deferred") as client,
    ):
        with pytest.raises(KeyError):
            ro.map(lambda item: {}[item], [0])
        series = open_archive(tmp_path, (24, 4, 5))
        result = series.map_blocks(add_one, dtype=float).map_blocks(add_one, dtype=float)
        assert_same(result.max(axis=0), VALUES.max(axis=0) + 1 + 1)
        assert (client.get_stats()["launches_forwarded"], count_recomputed_tiles(client)) == (2, 0)


def test_function_is_computed_again_under_the_error_state_of_its_line(series):
    with np.errstate(invalid="ignore"):
        result = series.map_blocks(lambda tile: np.sqrt(tile), dtype=float)
    with warnings.catch_warnings(action="error"):
        assert int(np.isnan(result).sum()) == (VALUES < 0).sum()


def test_values_are_stored_or_refused_where_they_must_outlast_the_source(client, series):
    result = series.map_blocks(center_series)
    for store_values in (
        result.persist,
        lambda: client.publish("result", result),
        lambda: client.sync(durable=True),
    ):
        with pytest.raises(ro.ClusterMemoryError):
            store_values()
    part = result[:, :4].persist()
    count = count_recomputed_tiles(client)
    assert_same(part, center_series(VALUES)[:, :4], 1e-12)
    assert count_recomputed_tiles(client) == count


def test_function_is_not_stored_on_a_coordinator(shared_cluster, client, series):
    secret = os.urandom(16).hex()
    result = series.map_blocks(lambda tile: tile + len(secret), dtype=float)
    client.sync()
    # A description is compressed, so the payloads that it is encoded from are searched as well.
    stored = [data for node in iterate_nodes(result.get_expression()) for data in node.get_payloads()]
    stored += [
        path.read_bytes()
        for item in shared_cluster.coordinator_directories
        for path in item.glob("*")
        if path.is_file()
    ]
    assert not any(secret.encode() in data for data in stored)
    assert_same(result, VALUES + len(secret))


def add_noise(tile):
    return tile + np.random.default_rng().random()


@pytest.mark.parametrize(
    ("function", "options", "cause"),
    [
        (center_series, {"side_effects": True}, "has side_effects=True"),
        (ro.declare_irreproducible(center_series), {}, "is irreproducible"),
        (add_noise, {}, "is irreproducible"),
    ],
)
def test_large_result_that_cannot_be_made_again_is_refused(series, function, options, cause):
    with pytest.raises(ro.ClusterMemoryError, match=f"{cause}.*Make it deterministic"):
        series.map_blocks(function, dtype=float, **options)


@pytest.mark.long_except("True")
@pytest.mark.parametrize("has_passes", [False, True])
def test_large_result_of_a_function_with_effects_is_refused_before_any_effect(series, tmp_path, has_passes):
    def write_file(tile):
        (tmp_path / "effect").touch()
        return tile

    with pytest.raises(ro.UnrepeatableResultError, match="has external effects"):
        (series if has_passes else ro.from_zarr(tmp_path / "archive")).map_blocks(write_file, dtype=float)
    assert not (tmp_path / "effect").exists()


def test_irreproducible_result_that_just_fits_is_stored(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 1.05) as client:
        result = open_archive(tmp_path).map_blocks(add_noise, dtype=float)
        assert get_stored_bytes(client) == VALUES.nbytes
        assert_same(result, result.compute())


def test_selection_of_points_runs_the_function_once_for_each_of_their_tiles(client, series):
    key = np.s_[:, [19, 0, 1, 19, 0, 9], [3, 23, 22, 3, 23, 9]]
    assert_same(series.map_blocks(center_series)[key], center_series(VALUES)[key], 1e-12)
    assert count_recomputed_tiles(client) == 3


@pytest.mark.parametrize("subscripts", ["tyx,xk->tyk", "tyx,st->syx", "tyx,x->txy"])
def test_product_with_a_small_matrix_is_computed_again(client, tmp_path, subscripts):
    matrix = VALUES[:, 0, :] if "k" in subscripts or "s" in subscripts else VALUES[0, 0]
    result = np.einsum(subscripts, open_archive(tmp_path), matrix)
    assert_same(result.max(axis=1), np.einsum(subscripts, VALUES, matrix).max(axis=1), 1e-9, 1e-9)


@pytest.mark.parametrize(("capacity", "is_stored"), [(0.4, False), (1.5, True)])
def test_arithmetic_that_can_fail_is_checked_at_its_line(shared_cluster, tmp_path, capacity, is_stored):
    with connect_with_capacity(shared_cluster, capacity):
        array = (
            ro.asarray(VALUES, chunks=SERIES_CHUNKS)
            if is_stored
            else open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        )
        array[3, 9, 21] = 0
        with np.errstate(all="raise"):
            with pytest.raises(FloatingPointError) as caught:
                1 / array
            assert ro.get_fault(caught.value).tile_index == (0, 2, 4)
            array[3, 9, 21] = VALUES[3, 9, 21]
            result = 1 / array
            result *= 2
        assert_same(result, 2 / VALUES, 1e-12)


@pytest.mark.long
@pytest.mark.parametrize("boundary", ["periodic", "nearest"])
def test_description_of_a_loop_of_stencils_grows_linearly(client, series, boundary):
    expected, term_counts = VALUES, []
    for _ in range(5):
        series = series.map_overlap(lambda tile: np.roll(tile, 1, axis=1), (0, 1, 1), boundary, dtype=float)
        expected = np.concatenate(
            [expected[:, -1:] if boundary == "periodic" else expected[:, :1], expected[:, :-1]], axis=1
        )
        term_counts.append(measure_expression(series.get_expression()).term_count)
    assert len(set(np.diff(term_counts))) == 1
    assert_same(series.max(axis=0), expected.max(axis=0))


def test_making_a_directory_is_an_effect_only_if_it_is_missing(series, tmp_path):
    def make_directory(tile, path):
        path.mkdir(exist_ok=True)
        return tile

    assert_same(series.map_blocks(make_directory, tmp_path, dtype=float).max(axis=0), VALUES.max(axis=0))
    with pytest.raises(ro.UnrepeatableResultError):
        series.map_blocks(make_directory, tmp_path / "missing", dtype=float)
    assert not (tmp_path / "missing").exists()


@pytest.mark.long
def test_thread_pool_of_numba_is_not_an_effect(series):
    pytest.importorskip("numbagg")
    result = xr.DataArray(series, dims=("time", "y", "x")).rolling_exp(time=5).mean()
    expected = xr.DataArray(VALUES[:, 0, 0], dims="time").rolling_exp(time=5).mean()
    np.testing.assert_allclose(result[:, 0, 0], expected, rtol=1e-5)


@pytest.mark.long
def test_cache_of_numba_is_not_an_effect(series, tmp_path):
    pytest.importorskip("numba")
    path = tmp_path / "compiled.py"
    path.write_text("import numba\n\n@numba.njit(cache=True)\ndef double(tile):\n    return 2 * tile\n")
    result = series.map_blocks(lambda tile: runpy.run_path(str(path))["double"](tile), dtype=float)
    assert_same(result[:, 0, 0], 2 * VALUES[:, 0, 0])
    assert not (tmp_path / "__pycache__").exists()


@pytest.mark.parametrize(
    "function",
    [lambda x: np.diff(x, axis=0), lambda x: x - x[:1], lambda x: np.gradient(x, axis=0)],
    ids=["diff", "offset", "gradient"],
)
def test_slices_of_one_tile_share_a_run_of_the_function(shared_cluster, tmp_path, function):
    with connect_with_capacity(shared_cluster, 0.1) as client:
        result = open_archive(tmp_path, (24, 4, 5)).map_blocks(center_series, dtype=float)
        client.sync()
        expected = function(center_series(VALUES)).max(axis=(0, 1))
        assert_same(function(result).max(axis=(0, 1)), expected, 1e-9)
        assert count_recomputed_tiles(client) == SERIES_TILE_COUNT
