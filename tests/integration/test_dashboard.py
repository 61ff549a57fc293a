"""The dashboard over HTTP, and its report."""

import gc
import json
import re
import socket
import subprocess
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError, URLError
from urllib.parse import urlsplit

import numpy as np
import pytest
import xarray as xr
import zarr
from msgspec.structs import replace

import reorder as ro
from reorder.dashboard import history, summary, variables
from reorder.notebook.progress_counts import measure_progress
from tests.dashboard_support import (
    HOSTILE_TEXT,
    build_large_summary,
    fetch_summary,
    open_url,
    wait_for_summary,
)
from tests.support import connect_to_empty_cluster, get_next_lineno

READING, IMPORTING, COMPUTING, TRANSFER = range(4)
LIBRARY_SOURCE = """
def double(x):
    return 2 * x

def apply(map_blocks, *arguments):
    return map_blocks(*arguments, dtype=float)
"""


def sleep_tile(tile, seconds):
    time.sleep(seconds)
    return tile


def reject_tile(tile, message):
    if tile.flat[0] == 20:
        raise ValueError(message)
    return tile


def read_report(client, tmp_path):
    client.write_report(tmp_path / "report.html")
    text = (tmp_path / "report.html").read_text()
    return json.loads(re.search(r'id="summary">(.*?)</script>', text)[1])


def find_line(document, lineno):
    (row,) = [row for row in document["lines"]["rows"] if row["path"] == f"{__file__}:{lineno}"]
    return row


@pytest.fixture
def library(tmp_path, monkeypatch):
    module = type(sys)("installed_library")
    module.__file__ = str(tmp_path / "site-packages" / "installed_library.py")
    exec(compile(LIBRARY_SOURCE, module.__file__, "exec"), vars(module))
    monkeypatch.setitem(sys.modules, module.__name__, module)
    return module


@pytest.fixture
def main_namespace(monkeypatch):
    module = type(sys)("__main__")
    monkeypatch.setitem(sys.modules, "__main__", module)
    monkeypatch.setattr(variables, "get_ipython_shell", lambda: None)
    return vars(module)


def test_every_path_needs_the_token(client):
    link = urlsplit(client.dashboard_link)
    assert link.hostname == "127.0.0.1"
    for path in ("/", "/summary.json", "/other/summary.json", link.path[:-2] + "/", "/%C3%A9/"):
        with pytest.raises(HTTPError, match="403"):
            open_url(f"http://{link.netloc}{path}")
    with pytest.raises(HTTPError, match="404"):
        open_url(client.dashboard_link + "page.js")
    assert open_url(client.dashboard_link.rstrip("/")).url == client.dashboard_link
    assert fetch_summary(f"http://{link.netloc}/user/ada/proxy/absolute/1{link.path}")["nodes"]["count"] == 3
    assert f'href="{client.dashboard_link}"' in client._repr_html_()


@pytest.mark.parametrize(
    ("environment", "expected"),
    [
        ({"JUPYTERHUB_SERVICE_PREFIX": "/user/ada/"}, "/user/ada/proxy/{port}"),
        (
            {
                "JUPYTERHUB_SERVICE_PREFIX": "/user/ada/",
                "JUPYTERHUB_PUBLIC_URL": "https://hub.test/user/ada/",
            },
            "https://hub.test/user/ada/proxy/{port}",
        ),
        ({"REORDER_DASHBOARD_LINK": "/rnode/{host}/{port}/"}, "/rnode/127.0.0.1/{port}"),
    ],
)
def test_link_behind_a_proxy(client, monkeypatch, environment, expected):
    link = urlsplit(client.dashboard_link)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    assert client.dashboard_link == expected.format(port=link.port) + link.path


def test_chosen_address_is_busy_and_then_free(shared_cluster):
    with pytest.raises(ValueError, match="host:port"):
        ro.connect(shared_cluster.address, dashboard_address="8787")
    with socket.create_server(("127.0.0.1", 0)) as other_server:
        address = f"127.0.0.1:{other_server.getsockname()[1]}"
        with connect_to_empty_cluster(shared_cluster, dashboard_address=address) as client:
            assert "cannot listen on dashboard_address" in client._repr_html_()
            other_server.close()
            link = client.dashboard_link
            assert link.startswith(f"http://{address}/")
    with pytest.raises(URLError):
        open_url(link)
    with pytest.raises(ro.ClusterError, match="closed"):
        _ = client.dashboard_link


def test_client_without_a_dashboard_loads_no_server(shared_cluster):
    source = (
        f"import sys, reorder as ro\nro.connect({shared_cluster.address!r}).close()\n"
        "print([name for name in sys.modules if name.startswith('reorder.dashboard.')])"
    )
    assert (
        subprocess.check_output([sys.executable, "-c", source], text=True)
        == "['reorder.dashboard.history']\n"
    )


def test_progress_counts_items_while_the_program_waits(client):
    def wait_and_cancel():
        try:
            return wait_for_summary(
                link, lambda item: any(row["finished"] == 5 for row in item["window"]["rows"])
            )
        finally:
            client.cancel()

    link = client.dashboard_link
    with ThreadPoolExecutor(1) as executor, pytest.raises(ro.LaunchCancelledError):
        future = executor.submit(wait_and_cancel)
        lineno = get_next_lineno()
        ro.map(time.sleep, [0] * 5 + [100])
    (row,) = future.result()["window"]["rows"]
    assert (row["total"], row["unit"], row["label"]) == (6, "items", f"test_dashboard.py:{lineno}")
    assert row["source"] == "ro.map(time.sleep, [0] * 5 + [100])"
    assert 0 < row["remaining_seconds"] <= row["seconds"] / 4


def test_progress_of_a_queued_loop_counts_its_finished_launches(client):
    link, values = client.dashboard_link, ro.asarray(np.arange(8.0), chunks=2)
    with ro.deferred(wait=False) as job:
        for seconds in (0.1, 0, 0, 100):
            values = ro.map_blocks(sleep_tile, values, seconds=seconds, dtype=float)
    try:
        document = wait_for_summary(
            link, lambda item: [row["launch_count"] for row in item["window"]["rows"]] == [1]
        )
    finally:
        job.cancel()
    (row,) = document["window"]["rows"]
    assert (row["finished"], row["total"]) == (12, 16)
    assert row["seconds"] >= 0.1 and row["remaining_seconds"] > 0


def test_traceback_of_a_long_message_keeps_its_frames(client, tmp_path):
    with pytest.raises(ValueError):
        ro.map_blocks(reject_tile, ro.full(2, 20.0), message="x" * 5000, dtype=float)
    (row,) = read_report(client, tmp_path)["faults"]["rows"]
    assert "in reject_tile" in row["traceback"]


def test_progress_of_fused_arithmetic_counts_the_tasks_that_run(client):
    values, entries = ro.asarray(np.arange(8.0), chunks=2), []
    client.sync()
    client.session.inspect_core(lambda core: setattr(core, "on_event", entries.append))
    values = (values * 2 + 1) * 3
    client.sync()
    counts = [(measure_progress(entry).total, entry.summary.tile_count) for entry in entries]
    assert sum(total for total, _ in counts) == sum(count for _, count in counts) > 0


def test_each_fault_has_its_own_line_and_time(client, tmp_path):
    with pytest.raises(ValueError):
        first_lineno = get_next_lineno()
        ro.map(int, ["first"])
    with pytest.raises(ValueError):
        second_lineno = get_next_lineno()
        ro.map(int, ["second"])
    assert len({fault.launch_index for fault in client.get_faults()}) == 1
    second, first = read_report(client, tmp_path)["faults"]["rows"]
    assert (first["path"], second["path"]) == (f"{__file__}:{first_lineno}", f"{__file__}:{second_lineno}")
    assert first["time"] < second["time"]


def test_error_in_a_launch_of_a_library_names_the_line_of_the_program(any_mode_client, library, tmp_path):
    for _ in range(2):
        with pytest.raises(ValueError, match="bad tile") as caught:
            lineno = get_next_lineno()
            values = library.apply(ro.map_blocks, reject_tile, ro.arange(40.0, chunks=10), "bad tile")
            values.compute()
        assert f"Called from {__file__}:{lineno}: values = library.apply(" in caught.value.__notes__[-1]
    rows = read_report(any_mode_client, tmp_path)["faults"]["rows"]
    assert [row["path"] for row in rows] == [f"{__file__}:{lineno}"] * 2


def test_launch_of_a_library_has_the_line_of_the_program(client, library, tmp_path):
    values = ro.ones(8)
    client.sync()
    wrapper = eval("lambda x: double(x)", {"double": library.double})  # As a decorator generates it.
    lineno = get_next_lineno()
    values = wrapper(values)
    client.sync()
    assert find_line(read_report(client, tmp_path), lineno)["operations"] == ["multiply"]


def test_phases_are_measured_at_their_lines(client, tmp_path):
    def import_module(directory):
        sys.path.append(directory)
        __import__("slow_module")
        sys.path.remove(directory)

    (directory := tmp_path / "site-packages").mkdir()
    (directory / "slow_module.py").write_text("import time\ntime.sleep(0.2)")
    source = ro.ones(2, chunks=1)
    lineno = get_next_lineno()
    values = ro.map_blocks(sleep_tile, source, seconds=0.05, dtype=float)
    values = ro.map_blocks(sleep_tile, values, seconds=0.1, dtype=float)
    ro.map(import_module, [str(directory)])
    report = read_report(client, tmp_path)
    first, second, third = (find_line(report, lineno + index) for index in range(3))
    assert first["times"][COMPUTING] >= 0.1
    assert second["times"][READING] == 0 and second["times"][COMPUTING] >= 0.2
    assert third["times"][IMPORTING] >= 0.2
    assert sum(row["wall_seconds"] for row in report["lines"]["rows"]) <= report["elapsed_seconds"]


def test_lines_of_one_batch_have_their_own_times(client, tmp_path):
    zarr.create_array(tmp_path / "a.zarr", data=np.ones((2000, 2000)), chunks=(250, 2000))
    lineno = get_next_lineno()
    values = ro.from_zarr(tmp_path / "a.zarr").rechunk((2000, 250))
    sines = np.sin(values)
    cosines = np.cos(values)
    client.sync()
    report = read_report(client, tmp_path)
    first, second, third = (find_line(report, lineno + index)["times"] for index in range(3))
    assert first[READING] > 0 and first[TRANSFER] > 0
    assert second[COMPUTING] > 0 and third[COMPUTING] > 0
    assert sines.shape == cosines.shape


def test_memory_by_variable_and_by_node(client, main_namespace):
    array = ro.ones((100, 100)) * 2
    main_namespace.update(
        array=array, view=array[::2], dataset=xr.Dataset({"a": ("x", ro.arange(500.0) * 2)})
    )
    main_namespace["nested"] = {"key": [xr.DataArray(ro.arange(100.0) * 2)]}
    lineno = get_next_lineno()
    local_array = ro.arange(10.0) * 2
    client.sync()
    document = wait_for_summary(
        client.dashboard_link, lambda item: item["nodes"]["totals"]["used_bytes"] > 160_000
    )
    rows = document["variables"]["rows"]
    expected = [("array, view", 80_000), ("dataset", 4000), ("nested", 800), ("", local_array.nbytes)]
    assert [(row["name"], row["bytes"]) for row in rows] == expected
    assert rows[-1]["label"] == f"test_dashboard.py:{lineno}"
    assert [node["executors"] for node in document["nodes"]["rows"]] == [2, 2, 2]


def test_name_search_runs_no_user_code(client, main_namespace):
    calls = []

    def record_call(*arguments):
        calls.append(arguments)
        return 0

    hooks = dict.fromkeys(("__hash__", "__eq__", "__getattribute__", "__iter__", "__len__"), record_call)
    metaclass = type("Metaclass", (type,), hooks)
    array, cycle = ro.ones(3), []
    cycle += [array, cycle]
    objects = [metaclass("Watched", (base,), hooks)() for base in (object, list, dict)]
    main_namespace.update(first=objects[0], objects=objects, cycle=cycle, numbers=list(range(100_000)))
    main_namespace[1] = array
    calls.clear()
    assert variables.find_variable_names() == {array.register.key: ["cycle"]}
    assert calls == []


def test_name_search_never_delays_a_drop(client, main_namespace):
    def search_names():
        while not is_done:
            found_keys.update(variables.find_variable_names())

    is_done, found_keys, interval = False, set(), sys.getswitchinterval()
    (thread := threading.Thread(target=search_names)).start()
    sys.setswitchinterval(1e-6)
    try:
        while len(found_keys) < 200:
            main_namespace["arrays"] = [{"key": ro.ones(2)}]
            reference = weakref.ref(main_namespace["arrays"][0]["key"].register)
            time.sleep(0.0005)
            del main_namespace["arrays"]
            assert reference() is None
    finally:
        is_done = True
        sys.setswitchinterval(interval)
        thread.join()


@pytest.mark.parametrize("is_enabled", [True, False])
def test_name_search_restores_the_garbage_collector(client, main_namespace, is_enabled):
    main_namespace.update(incomplete=ro.Array.__new__(ro.Array), values=ro.ones(2))
    (gc.enable if is_enabled else gc.disable)()
    try:
        assert variables.find_variable_names()[main_namespace["values"].register.key] == ["values"]
        assert gc.isenabled() is is_enabled
    finally:
        gc.enable()


def test_report_has_the_fault_and_outlasts_the_client(client, tmp_path):
    values = xr.DataArray(ro.arange(40.0, chunks=10), dims="lat")
    with pytest.raises(ValueError, match="script"):
        lineno = get_next_lineno()
        xr.apply_ufunc(
            reject_tile, values, kwargs={"message": HOSTILE_TEXT}, dask="parallelized", output_dtypes=[float]
        )
    client.close()
    report = read_report(client, tmp_path)
    (fault,) = report["faults"]["rows"]
    assert (report["state"], fault["type"], fault["message"]) == ("closed", "ValueError", HOSTILE_TEXT)
    assert (fault["region"], fault["label"]) == ("tile (2,) = [lat=20:30]", f"test_dashboard.py:{lineno}")
    assert 0 < fault["time"] < report["elapsed_seconds"]
    assert not re.search(r"<img|https?://|dashboard_link", (tmp_path / "report.html").read_text())


@pytest.mark.long
def test_transfer_loss_and_drain_on_several_hosts():
    with (
        ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="1GiB", hosts=4) as cluster,
        ro.connect(cluster.address) as client,
    ):
        values = ro.random.default_rng(0).random((3000, 3000), chunks=(750, 3000))
        lineno = get_next_lineno()
        values = ro.map_blocks(sleep_tile, values.rechunk((3000, 750)), seconds=0, dtype=float)
        client.sync()
        cluster.kill_node(0)
        document = wait_for_summary(client.dashboard_link, lambda item: item["nodes"]["count"] == 3)
        assert find_line(document, lineno)["times"][TRANSFER] > 0
        cluster.drain_node(1)
        events = wait_for_summary(client.dashboard_link, lambda item: item["nodes"]["count"] == 2)["events"]
        assert [sum(event[key] for event in events) for key in ("lost_count", "drained_count")] == [1, 1]
        assert "evicted node-0" in events[-1]["reason"]


def test_summary_is_bounded(client, shared_cluster):
    namespace = {"ro": ro, "client": client, "arrays": []}
    source = "arrays.append(ro.ones(2) + 1); client.sync()\n" * (summary.MAX_LINE_ROWS + 5)
    exec(compile(source, "x" * 10_000, "exec"), namespace)
    document = build_large_summary(client, shared_cluster, 3000)
    for name in ("lines", "variables", "nodes", "jobs"):
        assert len(document[name]["rows"]) < document[name]["count"]
    assert document["nodes"]["totals"]["executors"] == 3000 * 32
    assert document["jobs"]["state_counts"] == {"serving": 60, "queued": 1}
    assert 4100 < document["jobs"]["remaining_seconds"] <= 4200
    assert len(json.dumps(document)) < 500_000


def test_spans_of_a_line_are_bounded_and_keep_its_wall_time():
    record = history.LineRecord()
    for index in range(200):
        record.add_span(10.0 * index, 1.0)
    assert (len(record.spans), record.wall_seconds) == (history.MAX_SPANS, 200)
    assert (record.spans[0][0], record.spans[-1][1]) == (0, 1991)


def test_jobs_without_a_table_come_from_the_members(shared_cluster):
    member = replace(shared_cluster.get_status().members[0].member, job_id="7", job_end_time=time.time() + 60)
    jobs = summary._summarize_jobs([member, member, replace(member, job_id="")], None)
    assert [(row["id"], row["node_count"]) for row in jobs["rows"]] == [("7", 2)]
    assert 0 < jobs["remaining_seconds"] <= 60
