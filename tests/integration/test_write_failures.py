"""A NetCDF write that fails or is interrupted leaves all of its files old or all of them new."""

import subprocess
import sys
from contextlib import contextmanager

import pytest
import xarray as xr

from reorder.files.posix import publication, renames
from tests.integration.test_stored_values import make_vector

pytestmark = pytest.mark.usefixtures("client")


@contextmanager
def interrupt_after_first_rename():
    def apply_first_rename(directory, steps):
        patches.undo()
        renames.apply_renames(directory, steps[:1])
        raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(publication, "_apply_in_subprocess", apply_first_rename)
        patches.setattr(renames, "apply_renames", apply_first_rename)
        yield


def create_files(directory):
    paths = [directory / f"{index}.nc" for index in range(3)]
    xr.save_mfdataset([make_vector([0])] * 3, paths)
    return paths


def test_interrupted_save_mfdataset_publishes_every_file(tmp_path):
    paths = create_files(tmp_path)
    with interrupt_after_first_rename():
        xr.save_mfdataset([make_vector([1])] * 3, paths)
    assert [xr.load_dataset(path).v.item() for path in paths] == [1, 1, 1]
    assert sorted(tmp_path.iterdir()) == paths


CRASHING_WRITER_SOURCE = """
import os, sys, xarray
from reorder.files.posix import publication, renames
from reorder.xarray import configure_xarray

def crash_after_first_rename(directory, steps, apply_renames=renames.apply_renames):
    apply_renames(directory, steps[:1])
    os._exit(3)

publication._apply_in_subprocess = renames.apply_renames = crash_after_first_rename
restore_xarray = configure_xarray()
xarray.save_mfdataset([xarray.Dataset({"v": ("x", [1])})] * 3, sys.argv[1:])
"""


@pytest.mark.long
def test_next_use_of_any_file_completes_the_publication_of_a_failed_host(tmp_path):
    paths = create_files(tmp_path)
    assert subprocess.run([sys.executable, "-c", CRASHING_WRITER_SOURCE, *paths]).returncode == 3
    xr.Dataset(attrs={"history": "checked"}).to_netcdf(paths[2], mode="a")
    assert [xr.load_dataset(path).v.item() for path in paths] == [1, 1, 1]
