"""GDAL holds a borrowed reference to each file that rasterio opens through opener=."""

import subprocess
import sys

import pytest

from tests.integration.test_http_versions import SERVER_PROGRAM, start_server, write_constant_file

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]

PROGRAM = """
import fsspec
import rioxarray

import reorder as ro


def open_raster():
    return rioxarray.open_rasterio({url!r}, opener=fsspec.filesystem("http"), chunks=4)


with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
    rasters = [open_raster() for _ in range(4)]
    print(sum(raster.max().item() for raster in rasters))
"""


def test_program_exits_with_unclosed_rasters(tmp_path):
    write_constant_file(tmp_path / "a.tif", 1)
    with start_server(SERVER_PROGRAM, tmp_path) as url:
        program = PROGRAM.format(url=f"{url}/a.tif")
        assert (
            subprocess.check_output([sys.executable, "-c", program], text=True, cwd=tmp_path).strip() == "4"
        )


FAILING_PROGRAM = """
import io

import rasterio
import rioxarray

import reorder as ro


class FailingFile(io.FileIO):
    def read(self, size=-1):
        raise ConnectionError


with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
    try:
        rioxarray.open_rasterio("a.tif", opener=lambda path, mode="rb": FailingFile(path))
    except OSError as error:
        print(type(error).__name__)
"""


def test_failed_read_of_an_opener_raises(tmp_path):
    write_constant_file(tmp_path / "a.tif", 1)
    output = subprocess.check_output([sys.executable, "-c", FAILING_PROGRAM], text=True, cwd=tmp_path)
    assert output.strip() == "ConnectionError"
