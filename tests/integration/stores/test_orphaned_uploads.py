"""A write aborts the multipart uploads whose ids no task has recorded."""

import itertools
from contextlib import suppress

import numpy as np
import psutil
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store import staging
from tests.concurrent_writes import run_before_publication
from tests.integration.stores.s3_requests import UPLOAD_REQUEST, list_uploads, request_hooks

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]


def test_uploads_of_a_killed_node_are_aborted(url, options):
    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        request_hooks[UPLOAD_REQUEST] = lambda: (cluster.kill_node(0), cluster.add_node())
        ro.to_zarr(ro.ones((3, 200_000), chunks=(1, -1)), url, storage_options=options)
    assert not list_uploads(url, options)


def test_upload_of_another_tool_is_kept(url, options):
    bucket, key, _ = (file_system := s3fs.S3FileSystem(**options)).split_path(f"{url}/c/0")
    file_system.call_s3("create_multipart_upload", Bucket=bucket, Key=key)
    ro.to_zarr(ro.ones(4), url, storage_options=options)
    assert len(list_uploads(url, options)) == 1


@pytest.mark.parametrize("is_nested", [False, True])
def test_uploads_of_a_concurrent_write_are_kept(url, options, monkeypatch, is_nested):
    def write_values(value, store=url, group="daily", mode="r+"):
        dataset = xr.Dataset({"t": ("x", np.full(4, value, float))}).chunk()
        dataset.to_zarr(store, group=group, mode=mode, consolidated=False, storage_options=options)

    write_values(np.nan, mode="w")  # Only an absent chunk is uploaded.
    monkeypatch.setattr(staging, "_get_epoch", itertools.count().__next__)  # As if nodes kept failing.
    target = (f"{url}/daily", None) if is_nested else ()
    run_before_publication(monkeypatch, lambda: write_values(2, *target))
    write_values(3)
    assert zarr.open_array(url, path="daily/t", mode="r", storage_options=options)[:].tolist() == [3] * 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only an applied write aborts unrecorded uploads"
)
def test_uploads_of_a_killed_node_are_aborted_if_the_write_fails(url, options, monkeypatch):
    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        request_hooks[UPLOAD_REQUEST] = lambda: (cluster.kill_node(0), cluster.add_node())
        run_before_publication(monkeypatch, lambda: 1 / 0)
        with pytest.raises(ZeroDivisionError):
            ro.to_zarr(ro.ones((3, 200_000), chunks=(1, -1)), url, storage_options=options)
    assert not list_uploads(url, options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the death of an executor changes no epoch")
def test_uploads_of_a_killed_executor_are_aborted(url, options):
    def kill_executors():
        for process in psutil.Process(cluster.node_pids[0]).children():
            with suppress(psutil.NoSuchProcess):
                process.kill()

    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        ro.ones(2).sum().item()  # The write must begin after the first epoch.
        request_hooks[UPLOAD_REQUEST] = kill_executors
        ro.to_zarr(ro.ones((3, 200_000), chunks=(1, -1)), url, storage_options=options)
    assert not list_uploads(url, options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the upload may belong to the other write")
def test_uploads_of_a_killed_node_are_aborted_if_writes_overlap(url, options, monkeypatch):
    def write_variables(names, mode="r+"):
        dataset = xr.Dataset({name: (("y", "x"), ro.ones((3, 200_000), chunks=(1, -1))) for name in names})
        dataset.to_zarr(url, mode=mode, compute=mode == "r+", consolidated=False, storage_options=options)

    def write_during_node_loss():
        request_hooks["POST", "a/c/2/0?uploads"] = lambda: (cluster.kill_node(0), cluster.add_node())
        write_variables("a")

    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        write_variables("ab", mode="w")
        run_before_publication(monkeypatch, write_during_node_loss)
        write_variables("b")
    assert not list_uploads(url, options)
