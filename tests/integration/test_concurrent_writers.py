"""Concurrent writes to one store equal a serial order of those that returned."""

import itertools
import os
from contextlib import nullcontext
from functools import partial

import numpy as np
import pytest
import xarray as xr
import zarr

from reorder.errors import SourceChangedError
from reorder.files import zarr_transaction
from reorder.files.posix import publication
from reorder.files.zarr_opening import make_source
from tests.concurrent_writes import (
    append_concurrently,
    check_replacement_keeps_other_write,
    make_dataset,
    run_before_publication,
)
from tests.killed_writers import check_killed_writer

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]


def read_values(path, name):
    return zarr.open_array(path, path=name, mode="r")[:].tolist()


@pytest.mark.parametrize("group", ["", "mean"])
@pytest.mark.parametrize("step", [1, -1])
def test_writers_of_the_root_and_of_a_group_exclude_each_other(tmp_path, monkeypatch, step, group):
    targets = [
        {"store": tmp_path / "a", "group": f"daily/{group}"},
        {"store": tmp_path / "a/daily", "group": group},
    ]
    make_dataset(2, rain=0).to_zarr(**targets[0], consolidated=False)
    error = append_concurrently(monkeypatch, publication, *targets[::step])
    assert isinstance(error, FileExistsError)
    assert read_values(tmp_path / "a/daily" / group, "rain") == [0, 0, 1, 1]


def test_consolidated_metadata_keeps_the_group_of_another_writer(tmp_path, monkeypatch):
    write = partial(make_dataset(2, rain=1).to_zarr, path := tmp_path / "a", zarr_format=2)
    write(group="first")
    run_before_publication(monkeypatch, partial(write, group="second"))
    with pytest.raises(FileExistsError, match="another writer"):
        write(group="third")
    assert set(zarr.open_consolidated(path)) == {"first", "second"}


@pytest.mark.long_except("3")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_new_variable_conflicts_only_with_another_length(tmp_path, monkeypatch, zarr_format):
    options = {"store": tmp_path / "a", "mode": "a", "consolidated": False, "zarr_format": zarr_format}
    make_dataset(2, rain=1).to_zarr(**options)
    run_before_publication(monkeypatch, partial(make_dataset(2, snow=1).to_zarr, **options))
    with pytest.raises(FileExistsError, match="snow"):
        make_dataset(2, rain=2).to_zarr(**options, append_dim="time")
    run_before_publication(monkeypatch, partial(make_dataset(2, hail=1).to_zarr, **options))
    make_dataset(2, wind=1).to_zarr(**options)
    actual = xr.load_dataset(tmp_path / "a", engine="zarr", consolidated=False)
    xr.testing.assert_equal(actual, make_dataset(2, rain=1, snow=1, hail=1, wind=1))


def test_chunk_that_was_not_staged_because_it_was_equal_is_validated(tmp_path, monkeypatch):
    make_dataset(2, rain=0, snow=0).to_zarr(path := tmp_path / "a")
    run_before_publication(monkeypatch, partial(make_dataset(2, rain=3, snow=3).to_zarr, path, mode="r+"))
    with pytest.raises(FileExistsError, match="another writer"):
        make_dataset(2, rain=0, snow=2).to_zarr(path, mode="r+")
    assert read_values(path, "rain") == read_values(path, "snow") == [3, 3]


def test_chunk_that_is_published_with_its_directory_counts_as_changed(tmp_path, monkeypatch):
    make_dataset(4, rain=0).chunk(time=2).to_zarr(path := tmp_path / "a", compute=False)
    sources = []
    run_before_publication(monkeypatch, lambda: sources.append(make_source(zarr.open_array(path / "rain"))))
    for start in (0, 2):
        make_dataset(2, rain=1).to_zarr(path, region={"time": slice(start, start + 2)})
    with pytest.raises(SourceChangedError):
        sources[0][(slice(0, 2),)]


def test_change_of_a_partly_covered_chunk_before_the_tasks_is_a_conflict(tmp_path, monkeypatch):
    make_dataset(4, rain=1).to_zarr(path := tmp_path / "a")
    write = partial(zarr.open_array(path / "rain").__setitem__, 3, 7)
    run_before_publication(monkeypatch, write, zarr_transaction.ZarrTransaction, "_run_tasks")
    with pytest.raises(FileExistsError, match="another writer"):
        make_dataset(2, rain=2).chunk().to_zarr(path, region={"time": slice(0, 2)})
    assert read_values(path, "rain") == [1, 1, 1, 7]


@pytest.mark.parametrize(("zarr_format", "is_append"), [(2, True), (3, True), (3, False)])
def test_replacement_keeps_the_write_of_another_program(tmp_path, monkeypatch, zarr_format, is_append):
    check_replacement_keeps_other_write(monkeypatch, {"store": tmp_path / "a"}, zarr_format, is_append)


def test_replacement_through_the_client_keeps_the_append_of_another_thread(monkeypatch):
    check_replacement_keeps_other_write(monkeypatch, {"store": zarr.storage.MemoryStore()}, 3, is_append=True)


@pytest.mark.parametrize("step_name", ["_run_tasks", "_publish_results"])
@pytest.mark.parametrize(("other_start", "expected"), [(2, [1, -1, 2, -1]), (1, [-1, 2, -1, -1])])
def test_parts_of_absent_chunks_conflict_only_within_a_chunk(
    tmp_path, monkeypatch, step_name, other_start, expected
):
    def write_element(index, value):
        make_dataset(1, rain=value).chunk().to_zarr(path, region={"time": slice(index, index + 1)})

    make_dataset(4, rain=0).chunk(time=2).to_zarr(path := tmp_path / "a", compute=False)
    write_other = partial(write_element, other_start, 2)
    run_before_publication(monkeypatch, write_other, zarr_transaction.ZarrTransaction, step_name)
    with pytest.raises(FileExistsError, match="another writer") if other_start == 1 else nullcontext():
        write_element(0, 1)
    assert np.nan_to_num(read_values(path, "rain"), nan=-1).tolist() == expected


def test_update_is_discarded_if_a_listing_omits_a_staged_chunk(tmp_path, monkeypatch):
    """NFS can cache the listing of a directory into which other hosts write."""
    make_dataset(4, rain=0).chunk(time=2).to_zarr(path := tmp_path / "a")
    listdir = os.listdir
    monkeypatch.setattr(
        os, "listdir", lambda item: ["0"] if str(item).endswith("staged/rain/c") else listdir(item)
    )
    with pytest.raises(FileNotFoundError, match="rain/c/1 was removed during the write or is not listed"):
        make_dataset(4, rain=1).chunk(time=2).to_zarr(path, mode="r+")
    assert read_values(path, "rain") == [0] * 4


@pytest.mark.long
@pytest.mark.parametrize("seed", range(32))
def test_nested_writes_equal_a_serial_order_of_those_that_returned(tmp_path, monkeypatch, seed):
    rng, names = np.random.default_rng(seed), ("rain", "snow")
    options = {"consolidated": False, "zarr_format": 2 + seed % 2}
    targets = [{"store": tmp_path / "a", "group": "daily"}, {"store": tmp_path / "a/daily"}]
    make_dataset(6, rain=0, snow=0).chunk(time=int(rng.integers(1, 4))).to_zarr(**targets[0], **options)
    returned = []

    def write_update(depth):
        # Equal values leave chunks out of the staging area. A start of 6 is an append.
        start, values = int(rng.choice([0, 0, 1, 6])), {name: rng.choice([0, depth + 1]) for name in names}
        update = make_dataset(2, **values).chunk() if rng.integers(2) else make_dataset(2, **values)
        position = {"append_dim": "time"} if start == 6 else {"region": {"time": slice(start, start + 2)}}
        if depth < 2:
            run_before_publication(monkeypatch, partial(write_update, depth + 1))
        try:
            update.to_zarr(**targets[rng.integers(2)], **options, **position, safe_chunks=False)
        except FileExistsError:
            assert depth < 2
        else:
            returned.append((start, values))

    def apply_updates(updates):
        stored = {name: [0] * 6 for name in names}
        for (start, values), name in itertools.product(updates, names):
            index = len(stored[name]) if start == 6 else start
            stored[name][index : index + 2] = [values[name]] * 2
        return stored

    write_update(0)
    actual = {name: read_values(tmp_path, f"a/daily/{name}") for name in names}
    assert actual in list(map(apply_updates, itertools.permutations(returned)))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_writes_beside_a_killed_writer_equal_a_serial_order(tmp_path, monkeypatch, seed):
    check_killed_writer(monkeypatch, str(tmp_path / "a"), seed)
