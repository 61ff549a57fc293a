"""The relays through which executors reach scratch on an object store."""

import os
import socket
from contextlib import suppress

import numpy as np
import psutil
import pytest
import zarr
from msgspec import msgpack

import reorder as ro
from reorder.executor import relay_server
from reorder.executor.relay_client import _get_store_key
from reorder.executor.relay_server import PROCESS_NAME
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.scratch_arrays import ScratchArray
from reorder.primitives.scratch_layout import ScratchLayout
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.integration.stores.s3_requests import request_hooks


@pytest.fixture
def client():
    """Replaces the client of the package: each test connects with its own settings."""


@pytest.fixture
def series(cluster, options, url, tmp_path):
    with connect_with_capacity(cluster, 0.25, scratch=url, scratch_options=options):
        yield open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def list_processes_with_client(node_pid):
    processes = []
    for process in psutil.Process(node_pid).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            processes += [process] * any("aiohttp" in item.path for item in process.memory_maps())
    return processes


@pytest.mark.long
def test_readers_and_writers_of_a_small_node_share_one_client(options, url, tmp_path):
    values = np.random.default_rng(0).random((12, 48, 72))
    zarr.create_array(tmp_path / "maps", data=values, chunks=(1, 48, 72))
    with (
        ro.LocalCluster(1, executors_per_node=4, memory_limit="768MiB") as cluster,
        connect_with_capacity(cluster, 0.5, scratch=url, scratch_options=options),
    ):
        series = ro.from_zarr(tmp_path / "maps").rechunk((-1, 16, 24))
        negated = series.map_blocks(np.negative, dtype=float)
        shifted = ro.map_overlap(
            np.roll, negated, depth=(0, 1, 1), boundary="periodic", shift=(1, -1), axis=(1, 2)
        )
        np.testing.assert_array_equal(shifted, np.roll(-values, (1, -1), (1, 2)))
        assert [item.name() for item in list_processes_with_client(cluster.node_pids[0])] == [PROCESS_NAME]


def test_function_can_neither_create_an_object_nor_open_a_channel(series):
    def probe_relay(tile):
        from reorder.primitives.network_access import network_access

        with pytest.raises(PermissionError):
            network_access.open_relayed_source.__self__.create_object(0, "key", bytearray(1), [b"x"])
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):
                connection = socket.socket(fileno=descriptor)
                socket_type = connection.type
                connection.detach()
                assert socket_type != socket.SOCK_SEQPACKET
        return tile

    np.testing.assert_array_equal(series.map_blocks(probe_relay, dtype=float), VALUES)


def test_relay_that_dies_during_a_write_changes_no_value(series, cluster):
    killed = []

    def kill_relays():
        for pid in cluster.node_pids:
            killed.extend(item for item in psutil.Process(pid).children() if is_relay(item))
        for relay in killed:
            with suppress(psutil.NoSuchProcess):  # A relay of the previous client may be exiting.
                relay.kill()

    def is_relay(process):
        with suppress(psutil.NoSuchProcess):
            return process.name() == PROCESS_NAME

    request_hooks["PUT", "/7"] = kill_relays
    np.testing.assert_array_equal(series.map_blocks(np.negative, dtype=float), -VALUES)
    assert killed


def test_setup_configures_the_relay_of_its_executor(cluster, options, url, tmp_path):
    def count_requests():
        """The relay is a fork of the executor, and so has this patch."""
        read_ranges = relay_server._ChannelServer._read_ranges

        def record_read(*arguments):
            (tmp_path / "read").touch()
            return read_ranges(*arguments)

        if os.getpid() != client_pid:
            relay_server._ChannelServer._read_ranges = record_read

    client_pid = os.getpid()
    with connect_with_capacity(cluster, 0.25, scratch=url, scratch_options=options) as client:
        client.register_setup(count_requests)
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        np.testing.assert_array_equal(series.map_blocks(np.negative, dtype=float), -VALUES)
    assert (tmp_path / "read").exists()


def test_channels_of_one_relay_share_their_store(options, url):
    def load_store(prefix):
        array = ScratchArray(open_block_store(url, options), prefix, layout, "<f8")
        data = array.store.pack_payload(array).data
        settings = relay_server.ChannelSettings([(_get_store_key(data), data)], False, b"")
        executor_end, relay_end = socket.socketpair()
        with executor_end, relay_end:
            relay_server.Channel(executor_end).send_message(msgpack.encode(settings))
            return relay_server._ChannelServer(relay_end)._load_store(0)

    layout = ScratchLayout((((1, 1),),), (((1, 1),),), 8, False)
    assert load_store("first") is load_store("second")
