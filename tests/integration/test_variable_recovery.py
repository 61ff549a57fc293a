"""recover_variables after the restart or the kill of a real Jupyter kernel."""

import time
from contextlib import contextmanager

import numpy as np
import pytest
import xarray as xr
from jupyter_client.manager import start_new_kernel

import reorder as ro

pytestmark = pytest.mark.long

DATASET_SOURCE = """
import numpy as np, xarray as xr, reorder as ro
expected = xr.Dataset(
    {"tas": (("time", "x"), np.arange(1200.0).reshape(4, 300), {"units": "K"})},
    {"time": xr.date_range("2000", periods=4, calendar="noleap"), "x": np.arange(300)},
    {"title": "run"},
)
"""


@pytest.fixture
def address():
    with ro.LocalCluster(nodes=2) as cluster:
        yield cluster.address


@contextmanager
def start_kernel(address, is_killed=True, mode="precise"):
    manager, connection = start_new_kernel()

    def run_cell(source, waits=True, status="ok"):
        if not waits:
            connection.execute(source)
            return
        reply = connection.execute_interactive(source, timeout=60, stop_on_error=False)["content"]
        assert reply["status"] == status, reply.get("evalue")

    try:
        run_cell(f"{DATASET_SOURCE}\nclient = ro.connect({address!r}, mode={mode!r})")
        yield run_cell
    finally:
        connection.stop_channels()
        manager.shutdown_kernel(now=is_killed, restart=not is_killed)


@pytest.mark.parametrize("is_killed", [False, True])
def test_objects_views_and_aliases_survive_three_restarts(address, tmp_path, is_killed):
    exec(DATASET_SOURCE, namespace := {})
    expected, path = namespace["expected"], tmp_path / "input.nc"
    expected.to_netcdf(path)
    with start_kernel(address, is_killed) as run_cell:
        run_cell(
            f"opened = xr.open_dataset({str(path)!r}, chunks={{'time': 2}})\n"
            "first = opened.tas.isel(time=0)\n"
            "ds = opened.persist().copy(deep=True).assign_coords(lat=('x', np.zeros(300)))\n"
            "anomaly = ds.tas - ds.tas.mean('time')\n"
            "tree = xr.DataTree.from_dict({'child': ds})\n"
            "x = ro.arange(6.0); alias = x; view = x[::-2]\n"
            "unnamed = [ro.arange(10) + 100]; head = unnamed[0][:2]\n"
            "client.sync()"
        )
        run_cell("ds.lat.values[:] = 5; ds.attrs['title'] = 'edited'")
    with start_kernel(address, is_killed):
        pass
    with start_kernel(address, is_killed) as run_cell:
        run_cell("globals().update(client.recover_variables()); x += 1; client.sync()")
    with ro.connect(address) as client:
        variables = client.recover_variables()
        assert set(variables) == {"opened", "first", "ds", "anomaly", "tree", "x", "alias", "view", "head"}
        edited = expected.assign_coords(lat=("x", np.full(300, 5.0))).assign_attrs(title="edited")
        xr.testing.assert_identical(variables["ds"].compute(), edited)
        xr.testing.assert_equal(variables["tree"]["child"].to_dataset().compute(), edited)
        np.testing.assert_array_equal(variables["anomaly"], expected.tas - expected.tas.mean("time"))
        variables["first"][:] = -1
        xr.testing.assert_identical(variables["opened"].compute(), expected)
        assert variables["alias"] is variables["x"]
        variables["x"] *= 2
        assert variables["view"].tolist() == [12, 8, 4]
        assert list(range(100, 110)) in [array.tolist() for array in client.recover_arrays().values()]
        assert client.recover_variables() == {}


def test_kill_in_a_cell_omits_the_changed_names(address, tmp_path, caplog):
    marker = tmp_path / "committed"
    with start_kernel(address) as run_cell:
        run_cell("kept, updated, rebound = (ro.asarray(np.arange(3)) + offset for offset in (0, 10, 20))")
        run_cell(
            "updated += 1; rebound = rebound + 1; client.sync()\n"
            f"open({str(marker)!r}, 'w').close(); import time; time.sleep(600)",
            waits=False,
        )
        deadline = time.monotonic() + 60
        while not marker.exists() and time.monotonic() < deadline:
            time.sleep(0.02)
    with ro.connect(address) as client:
        assert {name: item.tolist() for name, item in client.recover_variables().items()} == {
            "kept": [0, 1, 2]
        }
        assert "rebound, updated" in caplog.text
        assert sorted(item.tolist() for item in client.recover_arrays().values()) == [
            [11, 12, 13],
            [21, 22, 23],
        ]


def test_rollback_and_durable_snapshot(address):
    with start_kernel(address, mode="deferred") as run_cell:
        run_cell("x = ro.arange(3) + 1; client.sync(durable=True)")
        run_cell(
            "y = ro.map_blocks(lambda tile: tile[9], x, dtype=int); x += 100; client.sync()", status="error"
        )
    with ro.connect(address) as client:
        variables = client.recover_variables()
        assert {name: item.tolist() for name, item in variables.items()} == {"x": [1, 2, 3]}
        variables["x"] += 1
    with ro.connect(address) as client:
        assert client.recover_variables() == {}
        assert [item.tolist() for item in client.recover_arrays().values()] == [[2, 3, 4]]


def test_recording_keeps_no_array_runs_no_user_code_and_writes_no_credentials(address):
    with start_kernel(address) as run_cell:
        run_cell(
            "import gc, glob, weakref; gc.disable(); calls = []\n"
            "class Attribute:\n"
            "    def __reduce__(self): calls.append(1); return int, ()\n"
            "custom = xr.DataArray(ro.arange(3), attrs={'item': Attribute()})\n"
            "ds = xr.Dataset({'a': ('x', ro.arange(3) + 1)}); reference = weakref.ref(ds.a.data)\n"
            "ds.encoding['source'] = ds.a.encoding['source'] = 'https://user:secret@host/input.nc'\n"
            "client.sync(); launch_count = client.session.queue.launch_count"
        )
        run_cell(
            f"paths = glob.glob({address!r} + '.variables/*')\n"
            "content = b''.join(open(path, 'rb').read() for path in paths)\n"
            "assert b'input.nc' in content and b'secret' not in content\n"
            "assert client.session.queue.launch_count == launch_count and not calls\n"
            "del ds; assert reference() is None; client.sync()"
        )
    with ro.connect(address) as client:
        assert client.recover_variables() == {}
        assert [item.tolist() for item in client.recover_arrays().values()] == [[0, 1, 2]]


def test_write_to_an_unnamed_lazy_copy_leaves_the_opened_variable_unchanged(address, tmp_path):
    path = tmp_path / "input.nc"
    xr.Dataset({"tas": ("x", np.arange(4.0))}).to_netcdf(path)
    with start_kernel(address) as run_cell:
        run_cell(
            f"ds = xr.open_dataset({str(path)!r}, chunks={{'x': 2}}).assign(step=('y', ro.arange(2)))\n"
            "tas = ds.tas.transpose('x'); assert tas.data.register is ds.tas.data.register"
        )
        run_cell("with client: ds.step.data += 1; client.sync(); raise KeyboardInterrupt", status="error")
    with ro.connect(address) as client:
        (tas,) = client.recover_variables().values()
        base, *_ = (array for array in client.recover_arrays().values() if array.size == 4)
        base[...] = -1
        assert tas.values.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("template", ["{}; client.close()", "with client: {}"])
def test_cell_that_closes_the_client_records_its_names(address, tmp_path, template):
    path = tmp_path / "input.nc"
    xr.Dataset({"tas": ("x", np.arange(4.0))}).to_netcdf(path)
    with start_kernel(address) as run_cell:
        run_cell(f"state = ro.arange(3) + 1; tas = xr.open_dataset({str(path)!r}, chunks={{'x': 2}}).tas")
        run_cell(template.format("previous = state; state = state * 2; client.sync(durable=True)"))
    path.unlink()
    with ro.connect(address) as client:
        actual = {name: np.asarray(item).tolist() for name, item in client.recover_variables().items()}
    assert actual == {"previous": [1, 2, 3], "state": [2, 4, 6], "tas": [0, 1, 2, 3]}


def test_cell_during_which_the_cluster_stops_records_its_names(tmp_path):
    with ro.LocalCluster(2, "256MiB", executors_per_node=1, data_directory=tmp_path) as cluster:
        with start_kernel(cluster.address) as run_cell:
            run_cell("state = ro.arange(4) * 10; client.sync(durable=True)")
            run_cell(
                "previous = state; state = state + 1; client.sync(durable=True)\n"
                "client.session.channel.stop(ro.ClusterError('the cluster has been shut down'))\n"
                "while client.session.is_usable: pass"
            )
        with ro.connect(cluster.address) as client:
            actual = {name: array.tolist() for name, array in client.recover_variables().items()}
    assert actual == {"previous": [0, 10, 20, 30], "state": [1, 11, 21, 31]}


def test_stale_snapshot_outlasts_the_rebinding_of_lost_variables(tmp_path, caplog):
    options = {"executors_per_node": 1, "disk_limit": "14MiB", "data_directory": tmp_path}
    with ro.LocalCluster(2, "256MiB", **options) as cluster:
        with start_kernel(cluster.address) as run_cell:
            run_cell("state, kept = (ro.asarray(np.arange(n)) for n in (3000, 2)); client.sync(durable=True)")
            run_cell("large = ro.asarray(np.arange(3 << 20)); state += 1; client.sync()", status="error")
        cluster.restart()
        with ro.connect(cluster.address, data_loss_timeout=1) as client:
            variables = client.recover_variables()
            kept = variables["kept"]
            del variables
            kept += 10
            with pytest.raises(ro.DataLostError, match="recover_arrays"):
                client.close()
        cluster.restart()
        with ro.connect(cluster.address, data_loss_timeout=1) as client:
            actual = [array.tolist() for label, array in client.recover_arrays().items() if "(snap" in label]
    assert sorted(actual) == [[0, 1], list(range(3000))]
    assert "earlier values of the durable snapshot" in caplog.text


def test_failed_write_leaves_no_partial_file(address):
    with start_kernel(address) as run_cell:
        run_cell("import glob, os, resource; x = ro.arange(3); client.sync()")
        run_cell(
            "resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 24, -1))\n"
            "ds = xr.Dataset({'a': ('x', x), 'local': ('y', np.zeros(1 << 22))})"
        )
        run_cell(f"assert sum(map(os.path.getsize, glob.glob({address!r} + '.variables/*'))) < 1 << 20")
        run_cell("del ds; client.sync()")
    with ro.connect(address) as client:
        assert client.recover_variables()["x"].tolist() == [0, 1, 2]
