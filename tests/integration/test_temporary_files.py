"""An open temporary file has the contents that were written to its name."""

import os
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

pytestmark = pytest.mark.usefixtures("client")


def create_dataset(value):
    return xr.Dataset({"t": ("x", np.full(4, value))})


@pytest.mark.parametrize("is_temporary", [False, True])
def test_open_file_reads_each_write_to_its_name(tmp_path, is_temporary):
    with tempfile.NamedTemporaryFile(dir=tmp_path) if is_temporary else open(tmp_path / "a", "w+b") as file:
        create_dataset(1).to_netcdf(file.name)
        assert file.read() == Path(file.name).read_bytes() != b""
        offset = file.tell()
        create_dataset(2).chunk().to_netcdf(file.name, mode="a", group="second")
        assert file.read() == Path(file.name).read_bytes()[offset:] != b""
        assert not os.get_inheritable(file.fileno())


def test_filled_temporary_file_is_replaced_and_its_open_dataset_keeps_its_values(tmp_path):
    create_dataset(1).to_netcdf(tmp_path / "a.nc")
    with tempfile.NamedTemporaryFile(dir=tmp_path, buffering=0) as file:
        file.write((tmp_path / "a.nc").read_bytes())
        with xr.open_dataset(file.name) as opened:
            create_dataset(2).to_netcdf(file.name)
            xr.testing.assert_equal(opened, create_dataset(1))
        file.seek(0)
        assert file.read() == Path(file.name).read_bytes()
