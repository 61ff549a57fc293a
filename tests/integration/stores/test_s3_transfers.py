"""Bodies bypass aiobotocore, and a request that does not succeed is repeated through it."""

import hashlib
import io
import os
import re
import threading
import types

import numpy as np
import pytest
import s3fs
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from moto.moto_server.werkzeug_app import create_backend_app
from werkzeug.serving import make_server
from werkzeug.wrappers import Request, Response

from reorder.confinement.fork import fork_confined
from reorder.files.object_store import fsspec_clients, range_groups, s3_transfers
from reorder.files.object_store.block_store import open_block_store
from reorder.files.object_store.event_loop import run_in_threads, wait_for
from tests.integration.stores.s3_requests import SECRET, make_store_client

DATA = np.random.default_rng(0).bytes(1 << 20)


@pytest.fixture(autouse=True)
def client():
    """These tests need no cluster."""


def has_valid_signature(request):
    """moto does not check signatures."""
    pattern = r".*/\d{8}/(.*)/s3/aws4_request, SignedHeaders=(.*), Signature=(.*)"
    region, names, signature = re.fullmatch(pattern, request.headers["Authorization"]).groups()
    headers = {name: request.headers[name] for name in names.split(";")}
    signed = AWSRequest(request.method, f"http://{request.host}{request.environ['RAW_URI']}", headers)
    signed.context["timestamp"] = headers["x-amz-date"]
    signer = S3SigV4Auth(Credentials("dummy", SECRET), "s3", region)
    return (
        signature == signer.signature(signer.string_to_sign(signed, signer.canonical_request(signed)), signed)
        and all(name.lower() in headers for name, _ in request.headers if name.lower().startswith("x-amz-"))
        and headers["x-amz-content-sha256"] in ("UNSIGNED-PAYLOAD", hashlib.sha256(request.data).hexdigest())
    )


@pytest.fixture
def service(options, monkeypatch):
    """Another endpoint of the same bucket. Each of its faults changes the response to one request."""
    application, service = create_backend_app("s3"), types.SimpleNamespace(faults=[], requests=[])

    @Request.application
    def handle_request(request):
        service.requests.append(request)
        request.environ["wsgi.input"] = io.BytesIO(request.get_data())
        if not has_valid_signature(request):
            return Response("<Error><Code>SignatureDoesNotMatch</Code></Error>", 403)
        response = Response.from_app(application, request.environ, buffered=True)
        return service.faults.pop(0)(response) if service.faults else response

    server = make_server("127.0.0.1", 0, handle_request, threaded=True)
    threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    service.options = options | {"endpoint_url": f"http://127.0.0.1:{server.server_port}"}
    monkeypatch.setattr(s3_transfers, "PAUSE_SECONDS", 0)
    yield service
    server.shutdown()
    server.server_close()


def refuse_request(response):
    return Response("<Error><Code>SlowDown</Code></Error>", 503)


def report_late_error(response):
    return Response("  <Error><Code>InternalError</Code></Error>", 200)


def truncate_body(response):
    response.response = [response.get_data()[:1000]]
    return response


def corrupt_body(response):
    response.response = [bytes(len(DATA))]
    return response


def ignore_range(response):
    return Response(DATA)


def read_range(store, key, offset, length):
    store.read_ranges([(key, offset, buffer := memoryview(bytearray(length)))])
    return buffer


@pytest.mark.parametrize("key", ["plain", "a b/ü+%2F=&~"])
def test_bodies_bypass_aiobotocore_with_the_options_of_s3fs(service, url, options, monkeypatch, key):
    monkeypatch.setattr("aiobotocore.httpsession.AIOHTTPSession.send", None)
    extra = {"requester_pays": True, "token": "token", "s3_additional_kwargs": {"Metadata": {"a": "b"}}}
    store = open_block_store(url, service.options | extra)
    assert store.create_object(key, [DATA[:10], b"", np.frombuffer(DATA[10:], np.uint16).data])
    assert read_range(store, key, 5, 300_000) == DATA[5:300_005]
    store_client = make_store_client(url, service.options | extra)
    data, version = store_client.download_object(key, None)
    assert store_client.download_object("absent", None) == (None, None)
    assert [request.method for request in service.requests] == ["PUT", "GET", "GET", "GET"]
    for request in service.requests:
        assert request.headers["x-amz-request-payer"] == "requester"
        assert request.headers["x-amz-security-token"] == "token"
    assert "x-amz-checksum-crc32" in service.requests[0].headers["Authorization"]
    monkeypatch.undo()
    file_system = s3fs.S3FileSystem(**options, skip_instance_cache=True)
    assert data == file_system.cat_file(f"{url}/{key}") == DATA
    assert version == file_system.info(f"{url}/{key}")["ETag"].strip('"')
    assert file_system.metadata(f"{url}/{key}") == {"a": "b"}


def test_request_for_signed_payloads_is_honored(service, url):
    config = {"config_kwargs": {"s3": {"payload_signing_enabled": True}}}
    open_block_store(url, service.options | config).put_object("key", [DATA])
    assert len(service.requests[0].headers["x-amz-content-sha256"]) == 64


@pytest.mark.parametrize("fault", [refuse_request, truncate_body, ignore_range])
def test_failed_read_of_a_range_is_repeated(service, url, fault):
    (store := open_block_store(url, service.options)).put_object("key", [DATA])
    service.faults.append(fault)
    assert read_range(store, "key", 7, 500_000) == DATA[7:500_007]
    assert len(service.requests) == 3


@pytest.mark.parametrize("fault", [refuse_request, truncate_body, corrupt_body])
def test_failed_read_of_an_object_is_repeated(service, url, fault):
    (store_client := make_store_client(url, service.options)).upload_object("key", [DATA])
    checksum = service.requests[0].headers["x-amz-checksum-crc32"]

    def add_checksum(response):
        response.headers["x-amz-checksum-crc32"] = checksum
        return fault(response)

    service.faults.append(add_checksum)
    assert store_client.download_object("key", None)[0] == DATA
    assert len(service.requests) == 3


def test_creation_whose_response_is_lost_recognizes_its_object(service, url):
    store = open_block_store(url, service.options)
    service.faults.append(refuse_request)
    assert store.create_object("key", [DATA])
    assert not store.create_object("key", [DATA[::-1]])
    assert store.read_object("key") == DATA


def test_idle_connections_are_limited(service, url, monkeypatch):
    monkeypatch.setattr(s3_transfers, "_MAX_IDLE_CONNECTIONS", 1)
    store_client, barrier = make_store_client(url, service.options), threading.Barrier(4)
    transfers = store_client._get_transfers()

    def wait_for_other_requests(response):
        barrier.wait()
        return response

    service.faults += [wait_for_other_requests] * 4
    run_in_threads(lambda key: store_client.download_object(key, None), "abcd")
    assert list(map(len, transfers._idle_connections.values())) == [1]


def test_forked_process_has_no_connection_of_its_parent(service, url):
    open_block_store(url, service.options).put_object("key", [DATA])
    assert s3_transfers._transfers
    if not (pid := os.fork()):
        os._exit(len(s3_transfers._transfers))
    assert os.waitpid(pid, 0)[1] == 0


def test_idle_connection_does_not_end_a_confined_fork(service, url):
    origin = "http", service.options["endpoint_url"].removeprefix("http://")
    transfers = make_store_client(url, service.options)._get_transfers()
    (connection := transfers._take_connection(*origin)).connect()  # This server keeps no connection alive.
    transfers._idle_connections[origin].append(connection)
    del transfers, connection
    if not (fork := fork_confined(1 << 28, 30)).pid:
        os._exit(7)
    assert fork.reap() == 7


@pytest.mark.parametrize("is_direct", [False, True])
def test_random_ranges(service, url, monkeypatch, is_direct):
    monkeypatch.setattr(range_groups, "MAX_GAP_BYTES", 30_000)
    monkeypatch.setattr(range_groups, "MAX_REQUEST_BYTES", 100_000)
    monkeypatch.setattr(s3_transfers, "_PIECE_BYTES", 10_000)
    config = {} if is_direct else {"config_kwargs": {"connector_args": {}}}
    store, objects = open_block_store(url, service.options | config), {"a": DATA, "b": DATA[::-1]}
    for key, data in objects.items():
        store.put_object(key, [data])
    generator = np.random.default_rng(1)
    lengths = generator.choice([0, 1, 999, 10_000, 120_000], 100, p=[0.1, 0.3, 0.3, 0.25, 0.05]).tolist()
    ranges = [
        ("ab"[index % 2], int(generator.integers(len(DATA) - length)), memoryview(bytearray(length)))
        for index, length in enumerate(lengths)
    ]
    store.read_ranges(ranges)
    for key, offset, buffer in ranges:
        assert buffer == objects[key][offset : offset + len(buffer)]
    assert len(service.requests) < 70


@pytest.mark.parametrize("fault", [None, refuse_request, report_late_error])
def test_many_uploads_are_confirmed_and_completed_in_threads(service, url, monkeypatch, fault):
    monkeypatch.setattr(fsspec_clients, "MIN_THREADED_UPLOADS", 2)
    store_client, uploads, repeated_keys = make_store_client(url, service.options), {}, []
    fsspec_clients._services_without_upload_listing.add(store_client.store.fs)
    for key in ("a", "b", "c &d", "aborted"):
        upload = wait_for(store_client.begin_upload(key))
        uploads[key] = upload._replace(part_tags=(store_client.upload_part(key, upload, 1, [DATA]),))

    async def complete_upload(key):
        repeated_keys.append(key)
        await store_client.complete_upload(key, uploads[key])

    assert wait_for(store_client.confirm_uploads(uploads))
    wait_for(store_client.abort_upload("aborted", uploads["aborted"]))
    assert not wait_for(store_client.confirm_uploads(uploads))
    del uploads["aborted"]
    service.faults += [fault] if fault else []
    wait_for(store_client.complete_uploads(uploads, complete_upload))
    assert len(repeated_keys) == (fault is not None)
    assert [store_client.download_object(key, None)[0] for key in uploads] == [DATA] * 3
