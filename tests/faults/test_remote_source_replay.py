"""The replay of a slow launch computes its input keys in a confined executor, which has no network."""

import functools
import http.server
import threading
import time

import numpy as np
import pytest
import zarr

import reorder as ro


@pytest.mark.long
def test_join_during_a_slow_read_of_a_remote_store(tmp_path):
    zarr.create_array(tmp_path, data=np.arange(4000.0), chunks=(1000,))
    has_joined = threading.Event()

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if "/c/" in self.path:
                time.sleep(0.4)
            if self.path.endswith("/c/3") and not has_joined.is_set():
                has_joined.set()
                time.sleep(1.5)
                cluster.add_node()
                time.sleep(0.5)
            super().do_GET()

    with (
        ro.LocalCluster(nodes=2, executors_per_node=2) as cluster,
        ro.connect(cluster.address, min_block_elements=1) as client,
        http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(Handler, directory=tmp_path)
        ) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        values = ro.from_zarr(f"http://127.0.0.1:{server.server_port}")
        assert (values + 1).persist().sum().item() == 8_002_000
        assert client.get_stats()["recoveries"]
        server.shutdown()
