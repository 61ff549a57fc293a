"""A NetCDF write that fails or is interrupted leaves all of its files old or all of them new."""

import subprocess
import sys
from contextlib import contextmanager

import pytest
import xarray as xr
from xarray import save_mfdataset

from reorder.files.posix import publication, renames
from tests.integration.test_stored_values import make_vector


def run_writer(source, *arguments):
    return subprocess.check_output([sys.executable, "-c", source, *arguments], text=True).strip()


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


def test_interrupted_save_mfdataset_publishes_every_file(client, tmp_path):
    paths = create_files(tmp_path)
    with interrupt_after_first_rename():
        xr.save_mfdataset([make_vector([1])] * 3, paths)
    assert [xr.load_dataset(path).v.item() for path in paths] == [1, 1, 1]
    assert sorted(tmp_path.iterdir()) == paths


def test_save_mfdataset_that_was_imported_before_connecting_is_one_update(client, tmp_path):
    paths = create_files(tmp_path)
    with pytest.raises(ValueError, match="cannot be stored"):
        save_mfdataset([make_vector([value]) for value in (1, 1, 1e30)], paths, mode="a")
    assert [xr.load_dataset(path).v.item() for path in paths] == [0, 0, 0]


def test_failed_write_frees_the_space_of_a_file_that_stays_open(client, tmp_path, monkeypatch):
    close_store, leaked_files = xr.backends.NetCDF4DataStore.close, []

    def leak_file(store):
        leaked_files.append(open(store.ds.filepath(), "rb"))  # noqa: SIM115
        close_store(store)
        raise RuntimeError("NetCDF: HDF error")

    monkeypatch.setattr(xr.backends.NetCDF4DataStore, "close", leak_file)
    with pytest.raises(RuntimeError, match="HDF error"):
        make_vector([1]).to_netcdf(tmp_path / "a.nc")
    with leaked_files[0] as file:
        assert not file.read()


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
def test_next_use_of_any_file_completes_the_publication_of_a_failed_host(client, tmp_path):
    paths = create_files(tmp_path)
    assert subprocess.run([sys.executable, "-c", CRASHING_WRITER_SOURCE, *paths]).returncode == 3
    assert [xr.load_dataset(path).v.item() for path in reversed(paths)] == [1, 1, 1]


LIMITED_WRITER_SOURCE = """
import errno, resource, sys, numpy, reorder, xarray

address, path, engine = sys.argv[1:]
with reorder.connect(address):
    dataset = xarray.Dataset({"rain": ("time", reorder.ones(200_000)), "height": ("x", numpy.ones(3000))})
    dataset.to_netcdf(path, engine=engine)
    old_bytes = open(path, "rb").read()
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(old_bytes) - 4096, resource.RLIM_INFINITY))
    try:
        (dataset + 1 if engine == "netcdf4" else dataset.compute() + 1).to_netcdf(path, engine=engine)
    except OSError as error:
        print(errno.errorcode[error.errno], open(path, "rb").read() == old_bytes)
"""


@pytest.mark.long
@pytest.mark.parametrize(("engine", "module_name"), [("netcdf4", "h5py"), ("h5netcdf", "h5netcdf")])
def test_write_error_below_hdf5_is_raised(shared_cluster, tmp_path, engine, module_name):
    pytest.importorskip(module_name)
    assert (
        run_writer(LIMITED_WRITER_SOURCE, shared_cluster.address, tmp_path / "a.nc", engine) == "EFBIG True"
    )


INTERRUPTED_IMPORT_SOURCE = """
import os, signal, sys, time, reorder, xarray

class Interrupter:
    def find_spec(self, name, *args):
        if name == "h5py.h5o":
            sys.meta_path[0] = sys.meta_path[1]
            os.kill(os.getpid(), signal.SIGINT)
            time.sleep(0.1)

signal.signal(signal.SIGINT, signal.default_int_handler)
with reorder.connect(sys.argv[1]):
    dataset = xarray.Dataset({"rain": ("time", reorder.ones(200_000))})
    sys.meta_path.insert(0, Interrupter())
    try:
        dataset.to_netcdf(sys.argv[2])
    except KeyboardInterrupt:
        dataset.to_netcdf(sys.argv[2])
        print("repeated")
"""


@pytest.mark.long
def test_write_can_be_repeated_after_an_interrupted_import(shared_cluster, tmp_path):
    pytest.importorskip("h5py")
    assert run_writer(INTERRUPTED_IMPORT_SOURCE, shared_cluster.address, tmp_path / "a.nc") == "repeated"
