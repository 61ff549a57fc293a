"""Every kind of source, below every wrapper, keeps its values through a write, and detects other changes."""

import json
import shutil
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.dirfs import DirFileSystem
from zarr.storage import FsspecStore, LocalStore, LoggingStore

import reorder as ro
from reorder.primitives.expressions import Source, iterate_leaves
from tests.integration.test_opened_versions import create_repository

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore")]

PACKING = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}


def create_dataset(version, length=5):
    values = np.arange(length * 3.0).reshape(length, 3) + 100 * version
    variables = {"plain": values, "packed": values, "text": values.astype(int).astype("S3")}
    return xr.Dataset({name: (("time", "x"), item) for name, item in variables.items()})


WRAPPERS = {
    "none": lambda dataset: dataset.plain,
    "decoding": lambda dataset: dataset.packed,
    "characters": lambda dataset: dataset.text,
    "slices": lambda dataset: dataset.plain[::-2, 1],
    "indices": lambda dataset: dataset.packed[[4, 0, 3]],
    "points": lambda dataset: dataset.packed[
        xr.Variable("point", [0, 4, 1]), xr.Variable("point", [2, 1, 0])
    ],
    "transposition": lambda dataset: dataset.packed.T,
}


class Fixture(NamedTuple):
    open_dataset: Callable
    write_dataset: Callable
    """Takes a dataset and the options of to_zarr or to_netcdf."""
    change_files: Callable
    """Changes the values without this package."""
    is_zarr: bool = True
    is_pinned: bool = False


def write_zarr(dataset, store, **options):
    if "append_dim" not in options:
        encoding = {"plain": {}, "packed": PACKING, "text": {"dtype": "S1"}}
        options["encoding"] = {
            name: {"chunks": (2, 3, 3)[: 2 + (name == "text")], **item} for name, item in encoding.items()
        }
    dataset.to_zarr(store, consolidated=False, **options)


def make_zarr_fixture(source, target, is_pinned=False):
    def change_files():
        for _, array in zarr.open_group(target, mode="r+").arrays():
            array[:] = array[:][::-1]

    write_zarr(create_dataset(1), target)
    return Fixture(
        lambda: xr.open_zarr(source(), chunks=None, consolidated=False),
        lambda dataset, **options: write_zarr(dataset, target, **options),
        change_files,
        is_pinned=is_pinned,
    )


def make_directory_fixture(kind, directory):
    path = directory / "a.zarr"
    file_system = AsyncFileSystemWrapper(DirFileSystem(str(directory)), asynchronous=True)
    wrapper = LoggingStore(LocalStore(path), log_level="ERROR")
    sources = {
        "directory": lambda: path,
        "wrapped_directory": lambda: LoggingStore(LocalStore(path, read_only=True), log_level="ERROR"),
        "wrapped_target": lambda: path,
        "directory_file_system": lambda: FsspecStore(file_system, read_only=True, path="a.zarr"),
    }
    return make_zarr_fixture(sources[kind], wrapper if kind == "wrapped_target" else path)


def make_bucket_fixture(kind, directory, url, options):
    store = FsspecStore.from_url(url, storage_options=options)
    cache_options = {
        "s3": {**options, "asynchronous": True},
        "simplecache": {"cache_storage": str(directory)},
    }
    sources = {
        "bucket": lambda: store.with_read_only(True),
        "cached_bucket": lambda: FsspecStore.from_url(f"simplecache::{url}", cache_options, read_only=True),
        "wrapped_bucket": lambda: LoggingStore(store.with_read_only(True), log_level="ERROR"),
    }
    return make_zarr_fixture(sources[kind], store, is_pinned=kind == "wrapped_bucket")


def make_icechunk_fixture(directory):
    repository = create_repository(directory)
    write_zarr(create_dataset(1), (session := repository.writable_session("main")).store)
    session.commit("Add a dataset")
    store = repository.writable_session("main").store

    def change_files():
        write_zarr(create_dataset(2), (other := repository.writable_session("main")).store, mode="w")
        other.commit("Replace the dataset")

    return Fixture(
        lambda: xr.open_zarr(store, chunks=None, consolidated=False),
        lambda dataset, **options: write_zarr(dataset, store, **options),
        change_files,
    )


def list_hdf5_variables(path):
    with pytest.importorskip("h5py").File(path) as file:
        for name in ("plain", "packed", "text"):
            attributes = {"scale_factor": 0.5, "_FillValue": np.int16(-1)} if name == "packed" else {}
            yield name, file[name], attributes, ["time", "x", "string3"][: file[name].ndim]


def open_hdf5_references(path, is_virtual):
    h5py = pytest.importorskip("h5py")
    with h5py.File(master_path := path.with_name("master.nc"), "w") as file:
        for name, variable, attributes, _ in list_hdf5_variables(path):
            (layout := h5py.VirtualLayout(variable.shape, variable.dtype))[...] = h5py.VirtualSource(variable)
            if is_virtual:
                file.create_virtual_dataset(name, layout).attrs.update(attributes)
            else:
                file[name] = h5py.ExternalLink(str(path), name)
        for name in () if is_virtual else ("time", "x", "string3"):
            file[name] = h5py.ExternalLink(str(path), name)
    dataset = xr.open_dataset(master_path, engine="netcdf4", decode_cf=False)
    for variable in dataset.variables.values():
        variable.dims = ["time", "x", "string3"][: variable.ndim]
    return xr.decode_cf(xr.Dataset(dict(dataset.variables)))


def open_chunk_references(path, is_icechunk):
    store, references = {}, {}
    if is_icechunk:
        store = (session := (repository := create_repository(path.parent)).writable_session("main")).store
    for name, variable, attributes, dimensions in list_hdf5_variables(path):
        attributes = {key: np.asarray(value).item() for key, value in attributes.items()}
        options = {"shape": variable.shape, "chunks": variable.shape, "dtype": variable.dtype}
        array = zarr.create_array(store, name=name, compressors=None, dimension_names=dimensions, **options)
        array.attrs.update(attributes)
        key = "/".join([name, "c", *"0" * variable.ndim])
        references[key] = [f"file://{path}", variable.id.get_offset(), variable.nbytes]
    if is_icechunk:
        for key, (location, offset, length) in references.items():
            store.set_virtual_ref(key, location, offset=offset, length=length)
        session.commit("Add references")
        return xr.open_zarr(repository.readonly_session("main").store, chunks=None, consolidated=False)
    references |= {key: value.to_bytes().decode() for key, value in store.items()}
    (references_path := path.with_name("references.json")).write_text(json.dumps(references))
    options = {"fo": str(references_path), "asynchronous": True}
    return xr.open_zarr("reference://", storage_options=options, chunks=None, consolidated=False)


def make_netcdf_fixture(kind, directory):
    def write_dataset(dataset, target=None, **options):
        encoding = {"packed": PACKING, "text": {"dtype": "S1"}} if "packed" in dataset else {}
        file_format = "NETCDF3_64BIT" if kind in ("netcdf3", "scipy") else "NETCDF4"
        dataset.to_netcdf(target or path, format=file_format, engine="netcdf4", encoding=encoding, **options)

    def open_dataset():
        if kind in ("virtual_dataset", "external_link"):
            return open_hdf5_references(path, kind == "virtual_dataset")
        if kind in ("references", "virtual_chunks"):
            return open_chunk_references(path, kind == "virtual_chunks")
        engine = {"netcdf3": "netcdf4", "file_object": "h5netcdf"}.get(kind, kind)
        pytest.importorskip(engine.replace("cdf4", "CDF4"))
        return xr.open_dataset(fsspec.open(path).open() if kind == "file_object" else path, engine=engine)

    write_dataset(create_dataset(1), path := directory / "a.nc")
    write_dataset(create_dataset(2), new_path := directory / "new.nc")
    return Fixture(open_dataset, write_dataset, lambda: shutil.copy(new_path, path), is_zarr=False)


DIRECTORY_KINDS = ["directory", "wrapped_directory", "wrapped_target", "directory_file_system"]
BUCKET_KINDS = ["bucket", "cached_bucket", "wrapped_bucket"]
NETCDF_KINDS = ["netcdf4", "netcdf3", "scipy", "h5netcdf", "file_object"]
REFERENCE_KINDS = ["virtual_dataset", "external_link", "references", "virtual_chunks"]


@pytest.fixture(params=[*DIRECTORY_KINDS, *BUCKET_KINDS, "icechunk", *NETCDF_KINDS, *REFERENCE_KINDS])
def source(request, tmp_path, url, options):
    if request.param in DIRECTORY_KINDS:
        return make_directory_fixture(request.param, tmp_path)
    if request.param in BUCKET_KINDS:
        return make_bucket_fixture(request.param, tmp_path, url, options)
    if request.param == "icechunk":
        return make_icechunk_fixture(tmp_path)
    return make_netcdf_fixture(request.param, tmp_path)


@pytest.mark.parametrize("change", ["overwrite", "append", "outside"])
def test_source_below_each_wrapper_keeps_its_values(source, change):
    opened = source.open_dataset()
    arrays = {name: select(opened).chunk() for name, select in WRAPPERS.items()}
    if change == "overwrite":
        source.write_dataset(create_dataset(2), mode="w")
    elif change == "append" and source.is_zarr:
        source.write_dataset(create_dataset(2, length=2), append_dim="time")
    elif change == "append":
        source.write_dataset(xr.Dataset({"other": ("y", np.ones(2))}), mode="a")
    else:
        for array in arrays.values() if source.is_pinned else ():
            array.compute()
        source.change_files()
    for name, array in arrays.items():
        with suppress(*[ro.SourceChangedError] * (change == "outside")):
            np.testing.assert_array_equal(array, WRAPPERS[name](create_dataset(1)), name)
        if change == "append" and source.is_zarr:
            assert Source in map(type, iterate_leaves(array.data.get_expression())), f"{name} was loaded"


def test_references_keep_their_values_when_a_write_replaces_their_objects(url, options):
    stored = zarr.create_array(url, data=np.ones(4), compressors=None, storage_options=options)
    references = {"zarr.json": json.dumps(stored.metadata.to_dict()), "c/0": [f"{url}/c/0"]}
    remote_options = {**options, "asynchronous": True}
    reference_options = {"fo": references, "remote_protocol": "s3", "remote_options": remote_options}
    array = ro.from_zarr("reference://", storage_options=reference_options)
    ro.to_zarr(ro.zeros(4), url, overwrite=True, storage_options=options)
    assert array.sum().item() == 4
