"""An S3 server on the loopback interface, and a cluster that can reach it."""

import logging
import threading
import uuid

import pytest

import reorder as ro
from reorder.files.object_store import fsspec_clients, request_tasks, s3_transfers
from tests.integration.stores.s3_requests import SECRET, request_hooks

s3fs = pytest.importorskip("s3fs")
moto_application = pytest.importorskip("moto.moto_server.werkzeug_app")
serving = pytest.importorskip("werkzeug.serving")


@pytest.fixture(scope="package")
def options():
    application = moto_application.create_backend_app("s3")

    def handle_request(environment, start_response):
        target = f"{environment['PATH_INFO']}?{environment['QUERY_STRING'].partition('=')[0]}".rstrip("?")
        for method, suffix in list(request_hooks):
            if environment["REQUEST_METHOD"] == method and target.endswith(suffix):
                request_hooks.pop((method, suffix))()
        return application(environment, start_response)

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = serving.make_server("127.0.0.1", 0, handle_request, threaded=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = {
            "key": "dummy",
            "secret": SECRET,
            "endpoint_url": f"http://127.0.0.1:{server.server_port}",
        }
        s3fs.S3FileSystem(**options).makedirs("bucket", exist_ok=True)
        yield options
        server.shutdown()


@pytest.fixture(scope="package")
def cluster(options):
    """Its nodes inherit the environment in which the lookup of instance metadata is disabled."""
    with ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def client(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        yield client


@pytest.fixture(params=[False, True], ids=["event_loop", "threads"])
def completion_path(request, monkeypatch):
    """Also run the test with uploads confirmed and completed in threads, like those of a large write."""
    if request.param:
        monkeypatch.setattr(fsspec_clients, "MIN_THREADED_UPLOADS", 1)
        monkeypatch.setattr(s3_transfers, "PAUSE_SECONDS", 0)


@pytest.fixture
def requests_in_tasks(monkeypatch):
    """Publish each write like a large one."""
    monkeypatch.setattr(request_tasks, "MIN_KEY_COUNT", 1)
    monkeypatch.setattr(request_tasks, "MIN_BATCH_LENGTH", 1)


@pytest.fixture
def url():
    return f"s3://bucket/{uuid.uuid4().hex}/store.zarr"
