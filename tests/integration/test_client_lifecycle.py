"""Cancelling, closing and exiting, what a later client recovers, and input that no message can carry."""

import contextlib
import functools
import gc
import os
import shutil
import subprocess
import sys
import threading
import time
import warnings
import weakref

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.driver.frontend import admission
from tests.support import get_next_lineno, wait_until


def sleep_forever(tile):
    time.sleep(1000)


def reject_tile(tile):
    raise ValueError("invalid tile")


def run_script(source, *arguments):
    header = "import sys, time\nimport reorder as ro\n"
    command = [sys.executable, "-c", header + source, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def test_cancel_ends_the_launch_that_another_thread_waits_for(client):
    array, errors = ro.arange(2.0, chunks=1), []

    def launch():
        try:
            ro.map_blocks(sleep_forever, array, dtype=float)
        except ro.LaunchCancelledError as error:
            errors.append(error)

    client.sync()
    dispatch_count = client.get_stats()["launches_dispatched"]
    thread = threading.Thread(target=launch)
    thread.start()
    wait_until(lambda: client.get_stats()["launches_dispatched"] > dispatch_count)
    fault = client.cancel()
    thread.join()
    assert fault is ro.get_fault(errors[0])
    assert (array + 1).tolist() == [1, 2]


def test_interrupt_leaves_the_with_block_without_waiting(shared_cluster):
    with pytest.raises(KeyboardInterrupt), ro.connect(shared_cluster.address, mode="deferred"):
        ro.map_blocks(sleep_forever, ro.zeros(2, chunks=1), dtype=float)
        raise KeyboardInterrupt
    with ro.connect(shared_cluster.address) as client:
        assert not client.recover_arrays()


def test_pending_error_sets_the_exit_status_and_open_files_are_flushed(shared_cluster, tmp_path):
    source = """
log = open(sys.argv[2], "w")
log.write("buffered")
ro.connect(sys.argv[1], mode="deferred")
result = ro.map_blocks(lambda tile: 1 // 0, ro.zeros(2), dtype=float)
"""
    process = run_script(source, shared_cluster.address, tmp_path / "log")
    assert process.returncode == 1
    assert "ZeroDivisionError" in process.stderr
    assert (tmp_path / "log").read_text() == "buffered"


@pytest.mark.long
def test_uncaught_interrupt_ends_a_script_with_an_endless_launch(shared_cluster):
    source = """
ro.connect(sys.argv[1], mode="deferred")
result = ro.map_blocks(lambda tile: time.sleep(1000), ro.zeros(2), dtype=float)
raise KeyboardInterrupt
"""
    assert "KeyboardInterrupt" in run_script(source, shared_cluster.address).stderr


def test_history_does_not_keep_the_inputs_of_earlier_faults(client):
    references = []
    for _ in range(3):
        try:
            ro.map_blocks(reject_tile, ro.arange(4.0), dtype=float)
        except ValueError as error:
            references.append(weakref.ref(ro.get_fault(error).inputs[0]))
    assert [reference() is None for reference in references] == [True, True, False]
    assert [fault.message for fault in client.get_faults()] == ["invalid tile"] * 3


def test_text_that_is_not_utf8_leaves_the_client_usable(client):
    text = os.fsdecode(b"caf\xe9")
    namespace = {"ro": ro}
    exec(compile("array = ro.ones(4) + 1", text + ".py", "exec"), namespace)
    named = ro.map_blocks(abs, namespace["array"], dtype=float, name=text)
    with pytest.raises(ValueError, match="UTF-8"):
        client.publish(text, named)
    client.sync()
    assert named.sum().item() == 8


def test_oversized_payload_is_refused(client, monkeypatch):
    monkeypatch.setattr(admission, "MAX_LAUNCH_PAYLOAD_BYTES", 1 << 16)
    array, table = ro.zeros(4, chunks=2), np.zeros(1 << 14)
    with pytest.raises(ValueError, match="limit of 65,536 per launch"):
        ro.map_blocks(lambda tile: tile + table[0], array, dtype=float)
    assert (array + 1).sum().item() == 4


def test_payloads_count_against_the_window(shared_cluster, monkeypatch):
    monkeypatch.setattr(admission, "MAX_WINDOW_PAYLOAD_BYTES", 20_000)

    def add_table(tile, table):
        time.sleep(0.01)
        return tile + table[0]

    with ro.connect(shared_cluster.address, mode="deferred") as client:
        array = ro.zeros(1)
        client.sync()
        for step in range(10):
            array = ro.map_blocks(add_table, array, table=np.full(1000, step), dtype=float)
        assert array.item() == 45
        assert client.get_stats()["window_peak_launches"] <= 2


def test_error_handler_runs_in_the_client_before_the_launch_takes_effect(any_mode_client):
    array, calls = ro.zeros(4, chunks=2) + 1, []
    with (
        np.errstate(divide="call", call=lambda *arguments: calls.append(arguments)),
        warnings.catch_warnings(),
    ):
        warnings.simplefilter("error")
        assert np.isinf((array / 0).compute()).all()
    assert calls == [("divide by zero", 1)]
    with np.errstate(divide="call", call=lambda *arguments: 1 // 0), pytest.raises(ZeroDivisionError):
        array /= 0
    assert array.tolist() == [1] * 4


@pytest.mark.parametrize(("module", "is_raised"), [(__name__, True), ("another_module", False)])
def test_warning_filter_applies_to_the_calling_module(client, module, is_raised):
    zeros = ro.zeros(4, chunks=2)
    with warnings.catch_warnings(record=True) as shown:
        warnings.simplefilter("always")
        warnings.filterwarnings("error", category=RuntimeWarning, module=module)
        try:
            np.asarray(1 / zeros)
        except RuntimeWarning:
            assert is_raised
        assert len(shown) == (not is_raised)


def test_list_arrays_names_the_holders_of_storage(client):
    lineno = get_next_lineno()
    corner = (ro.zeros(1000, chunks=500) + 1)[:2]
    results = {"small": ro.zeros(10) + 1}
    client.publish("kept", ro.zeros(100) + 1)
    gc.collect()
    try:
        base, published, small = client.list_arrays()
    finally:
        client.unpublish("kept")
    assert base[:4] == (8000, __file__, lineno, ("corner",))
    assert (published.bytes_stored, published.retained_by) == (800, "published as 'kept'")
    assert (small.bytes_stored, small.variable_names) == (80, ("results['small']",))
    with pytest.raises(ro.ClusterMemoryError, match=rf"8,000 bytes from .*:{lineno} \(corner\)"):
        ro.random.default_rng(0).random((1 << 22, 1 << 22), chunks=1 << 14).persist()
    assert corner.tolist() + results["small"].tolist() == [1] * 12


def test_connecting_again_returns_the_open_client(client, monkeypatch):
    array = ro.arange(3)
    directory, filename = os.path.split(client.address)
    monkeypatch.setenv("HOME", directory)
    with ro.connect(f"~/{filename}", mode="deferred", min_block_elements=1) as second:
        assert second is client
    assert (client.mode, array.tolist()) == ("deferred", [0, 1, 2])
    with pytest.raises(ValueError, match="min_block_elements=1, which cannot change to 2"):
        ro.connect(client.address, min_block_elements=2)


def test_second_plain_connect_starts_no_cluster(monkeypatch):
    monkeypatch.setattr(
        "reorder.client.LocalCluster", functools.partial(ro.LocalCluster, nodes=1, executors_per_node=1)
    )
    with ro.connect() as client:
        assert ro.connect() is client
    assert client.session.is_closed


def test_new_client_is_told_about_recoverable_arrays(shared_cluster, caplog):
    with ro.connect(shared_cluster.address) as client:
        saved = ro.arange(3)
        client.sync(durable=True)
    assert not caplog.text
    with ro.connect(shared_cluster.address) as client:
        (saved,) = client.recover_arrays().values()
        del saved
    assert "left 1 array on this cluster. client.recover_arrays()" in caplog.text


def test_xarray_objects_are_published_with_their_metadata(shared_cluster, tmp_path):
    expected = xr.Dataset(
        {"t": (("time", "x"), np.arange(8.0).reshape(4, 2), {"units": "K"}), "mask": ("x", [True, False])},
        {
            "time": xr.date_range("2000", periods=4, calendar="noleap", use_cftime=True),
            "area": ("x", [1.0, 2.0]),
        },
        {"title": "sample"},
    )
    expected.to_netcdf(tmp_path / "sample.nc")
    with ro.connect(shared_cluster.address) as client, xr.open_dataset(tmp_path / "sample.nc") as opened:
        data = opened.assign(t=expected.t.chunk(time=2))
        client.publish("dataset", data)
        client.publish("tree", xr.DataTree.from_dict({"child": data}))
        client.publish("replaced", expected.chunk())
        client.publish("replaced", data.t)
        data.t[0] = -1
    (tmp_path / "sample.nc").unlink()
    with ro.connect(shared_cluster.address) as client:
        assert client.get_published_names() == ["dataset", "replaced", "tree"]
        dataset, field, tree = map(client.get_published, client.get_published_names())
        for name in client.get_published_names():
            client.unpublish(name)
        assert not client.session.registers.published
        assert isinstance(dataset.t.data, ro.Array)
        xr.testing.assert_identical(dataset.compute(), expected)
        xr.testing.assert_identical(field.compute(), expected.t)
        xr.testing.assert_identical(tree["child"].to_dataset().compute(), expected)
        with pytest.raises(TypeError, match="not list"):
            client.publish("list", [])


def test_published_and_durable_expressions_no_longer_depend_on_their_file(client, tmp_path):
    path = tmp_path / "values.zarr"
    ro.to_zarr(ro.arange(4.0, chunks=2), path)
    saved = ro.from_zarr(path) + 1
    client.publish("doubled", saved * 2)
    client.sync(durable=True)
    shutil.rmtree(path)
    doubled = client.get_published("doubled")
    client.unpublish("doubled")
    assert (saved.tolist(), doubled.tolist()) == ([1, 2, 3, 4], [2, 4, 6, 8])


def test_fault_arrays_returns_a_view_whose_name_was_rebound(client):
    with pytest.raises(ValueError, match="invalid tile") as caught, ro.deferred():
        values = (ro.arange(4.0, chunks=2) + 0)[::-1]
        values = ro.map_blocks(reject_tile, values, dtype=float)
    assert [array.tolist() for array in ro.get_fault(caught.value).arrays.values()] == [[3, 2, 1, 0]]


def test_each_retry_offers_the_array_that_it_rebound(client):
    values, unrelated = ro.arange(4.0, chunks=2) + 0, ro.arange(2.0) + 0
    for _ in range(3):
        with pytest.raises(ValueError, match="invalid tile"), ro.deferred():
            values = unrelated = ro.map_blocks(reject_tile, values, dtype=float)
        arrays = list(ro.get_fault().arrays.values())
        values, offered_count = arrays[0], len(arrays)
        del arrays, unrelated
        assert values.tolist() == [0, 1, 2, 3]
    assert offered_count == 1


@pytest.mark.long_except("True")
@pytest.mark.parametrize("is_durable", [False, True])
def test_closing_after_the_cluster_raises_only_if_a_saved_array_misses_a_write(is_durable):
    with ro.LocalCluster(nodes=1, executors_per_node=1) as cluster:
        client = ro.connect(cluster.address, commit_interval=3600)
        values = ro.arange(4) + 0
        client.sync(durable=is_durable)
        values += 1
        assert values.tolist() == [1, 2, 3, 4]
    with pytest.raises(ro.ClusterError, match="shut down") if is_durable else contextlib.nullcontext():
        client.close()
    assert client.session.is_closed
