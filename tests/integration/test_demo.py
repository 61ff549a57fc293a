"""The demo command, on generated and real data."""

import numpy as np
import pytest
import xarray as xr
import zarr
from click.testing import CliRunner

from reorder.cli.demo import demo

SMALL_SHAPE = ["--shape", "36", "25", "31", "--tile-shape", "6", "7"]


@pytest.fixture
def run_demo(shared_cluster, tmp_path):
    def invoke_command(*arguments):
        options = ["--address", shared_cluster.address, "--output-directory", tmp_path / "output"]
        return CliRunner().invoke(demo, list(map(str, [*options, *arguments])), catch_exceptions=False)

    return invoke_command


def check_success(result):
    assert result.exit_code == 0, result.output
    assert "coefficients = ro.linalg.solve(gram, moments)" in result.output
    assert "station_series = anomaly[:, rows, columns]" in result.output
    assert "Verified against NumPy" in result.output


def make_dataset(step_count=36):
    values = np.random.default_rng(0).normal(280, 3, (5, step_count, 7))
    coordinates = {
        "time": xr.date_range("2000-01-01", periods=step_count, freq="MS"),
        "lat": np.linspace(60, -60, 7),
        "lon": np.arange(5.0),
    }
    return xr.Dataset({"t": (("lon", "time", "lat"), values)}, coordinates)


@pytest.mark.long
def test_demo_starts_a_cluster_and_writes_its_results(tmp_path):
    result = CliRunner().invoke(demo, [*SMALL_SHAPE, "--nodes", "2", "--output-directory", str(tmp_path)])
    check_success(result)
    assert sorted(path.name for path in tmp_path.glob("[!.]*")) == ["anomaly.zarr", "trend.png", "trend.zarr"]
    assert (tmp_path / "trend.png").read_bytes().startswith(b"\x89PNG")
    assert zarr.open_array(tmp_path / "anomaly.zarr").shape == (36, 25, 31)


def test_second_run_replaces_the_results_and_names_the_singular_tile(run_demo):
    check_success(run_demo(*SMALL_SHAPE))
    result = run_demo(*SMALL_SHAPE, "--sync-steps")
    check_success(result)
    assert result.output.count("Caught LinAlgError") == 1
    assert "cell (10, 24)" in result.output
    assert "in tile (1, 3) = [6:12, 21:28" in result.output
    assert "250 logical tasks" in result.output


@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
def test_zarr_input_with_gaps_and_another_axis_order(run_demo, tmp_path):
    dataset = make_dataset()
    dataset.t[0, 1:, 0] = dataset.t[1, 5:9, 2] = dataset.t[2, :, 5] = np.nan
    dataset.to_zarr(tmp_path / "input.zarr")
    result = run_demo("--input", tmp_path / "input.zarr")
    check_success(result)
    assert result.output.count("Caught LinAlgError") == 2
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "input.zarr", engine="zarr"), dataset)


@pytest.mark.long
@pytest.mark.parametrize(
    ("pattern", "variable"),
    [("ostia_monthly.nc", "surface_temperature"), ("A1B_*.nc", "air_temperature"), ("prsn_*.nc", "prsn")],
)
def test_sample_files(run_demo, sample_data, pattern, variable):
    (path,) = sample_data.glob(pattern)
    check_success(run_demo("--input", path, "--variable", variable))


def test_sample_file_of_one_year_is_rejected(run_demo, sample_data):
    (path,) = sample_data.glob("sic_*.nc")
    result = run_demo("--input", path, "--variable", "siconc")
    assert result.exit_code == 1
    assert "need more than one year" in result.output


@pytest.mark.parametrize(
    ("dataset", "arguments", "message"),
    [
        (make_dataset(), ["--variable", "u"], "there is no variable 'u'"),
        (make_dataset(), ["--variable", "lat"], "variable 'lat' has dimensions=('lat',)"),
        (make_dataset().assign(u=lambda dataset: dataset.t), [], "--variable is required"),
        (make_dataset(12), [], "no calendar month occurs twice"),
        (make_dataset().rename(lat="y"), [], "no latitude coordinate"),
        (make_dataset() * np.nan, [], "no finite value"),
        (make_dataset().assign_coords(lat=np.arange(7) * 1e5), [], "latitudes outside"),
        (make_dataset().isel(time=slice(None, None, -1)), [], "must increase"),
        (
            make_dataset().rename(lat="y").assign_coords(lat=(("y", "lon"), np.zeros((7, 5)))),
            [],
            "rectilinear",
        ),
        (make_dataset(), ["--shape", "24", "2", "2"], "cannot be combined with --input"),
        (make_dataset(), ["--nodes", "2"], "cannot be combined with --address"),
    ],
)
def test_unusable_input_is_explained(run_demo, tmp_path, dataset, arguments, message):
    dataset.to_netcdf(tmp_path / "input.nc")
    result = run_demo("--input", tmp_path / "input.nc", *arguments)
    assert result.exit_code != 0
    assert message in result.output
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("name", ["text.nc", "."])
def test_unreadable_input_is_explained(run_demo, tmp_path, name):
    (tmp_path / "text.nc").write_text("not NetCDF")
    result = run_demo("--input", tmp_path / name)
    assert result.exit_code == 1
    assert "cannot be read as a NetCDF file or a Zarr group" in result.output
