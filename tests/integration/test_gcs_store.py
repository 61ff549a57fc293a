"""Reads and writes against a model of the JSON API of Google Cloud Storage, on the loopback interface."""

import itertools
import json
import threading

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.errors import SourceChangedError
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import wait_for

werkzeug = pytest.importorskip("werkzeug")
serving = pytest.importorskip("werkzeug.serving")

URL, VALUES = "gs://bucket/a.zarr", np.arange(1.0, 49).reshape(8, 6)


class StorageService:
    def __init__(self):
        self.objects, self._generations = {}, itertools.count(1)

    def _describe_object(self, key):
        data, generation = self.objects[key]
        return {"name": key, "bucket": "bucket", "size": str(len(data)), "generation": generation}

    def _list_objects(self, prefix, delimiter):
        names = [key.removeprefix(prefix) for key in list(self.objects) if key.startswith(prefix)]
        directories = {name.partition("/")[0] for name in names if delimiter and "/" in name}
        items = [self._describe_object(prefix + name) for name in names if not (delimiter and "/" in name)]
        return {
            "kind": "storage#objects",
            "items": items,
            "prefixes": [f"{prefix}{name}/" for name in directories],
        }

    def handle_request(self, request):
        key, _, destination = request.path.partition("/o/")[2].partition("/rewriteTo/b/bucket/o/")
        if is_upload := request.path.startswith("/upload"):
            _, header, data = request.get_data().split(b"\n\n", 2)
            key, data = json.loads(header.partition(b"\n")[0])["name"], data.rpartition(b"\n--")[0]
        elif not key:
            listing = self._list_objects(request.args.get("prefix", ""), request.args.get("delimiter"))
            return werkzeug.Response(json.dumps(listing))
        elif key not in self.objects:
            return werkzeug.Response("{}", 404)
        generation = self.objects.get(key, (b"", "0"))[1]
        if request.args.get("ifGenerationMatch", generation) != generation:
            return werkzeug.Response("{}", 412)
        if request.method == "DELETE":
            del self.objects[key]
            return werkzeug.Response(status=204)
        if is_upload or destination:
            self.objects[destination or key] = (
                data if is_upload else self.objects[key][0],
                str(next(self._generations)),
            )
        body = json.dumps({**self._describe_object(key), "done": True})
        response = werkzeug.Response(self.objects[key][0] if "alt" in request.args else body)
        response.headers["x-goog-generation"] = generation
        return response.make_conditional(request, True, response.content_length)


def test_store_is_replaced_read_and_checked(monkeypatch):
    # Otherwise gcsfs would also contact a gRPC endpoint. The nodes inherit the variable.
    monkeypatch.setenv("GCSFS_EXPERIMENTAL_ZB_HNS_SUPPORT", "false")
    pytest.importorskip("gcsfs")
    application = werkzeug.Request.application((service := StorageService()).handle_request)
    server = serving.make_server("127.0.0.1", 0, application, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    options = {"token": "anon", "endpoint_url": f"http://127.0.0.1:{server.server_port}"}
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster),
    ):
        zarr.create_array(URL, data=VALUES, chunks=(2, 6), storage_options=options)
        ro.to_zarr(
            -ro.from_zarr(URL, storage_options=options)[:2], URL, overwrite=True, storage_options=options
        )
        assert sorted(service.objects) == ["a.zarr/c/0/0", "a.zarr/zarr.json"]
        array = ro.from_zarr(URL, storage_options=options)
        np.testing.assert_array_equal(array.compute(), -VALUES[:2])
        store = zarr.storage.FsspecStore.from_url(URL, storage_options=options)
        old_version = service.objects["a.zarr/c/0/0"][1]
        zarr.open_array(store)[:] = 5
        wait_for(make_client(store).delete_versions({"c/0/0": old_version}))
        with pytest.raises(SourceChangedError, match="modified"):
            array.compute()
    server.shutdown()
