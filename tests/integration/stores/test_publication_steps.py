"""After a fault at any step of a publication on S3, the store is the old or the new one."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import pytest
import s3fs
from msgspec import json
from zarr.storage import MemoryStore

from reorder.files.object_store import publication, request_tasks, staging
from reorder.files.object_store.event_loop import wait_for
from tests.integration.stores.s3_requests import (
    intercept_completions,
    list_uploads,
    make_store_client,
    read_objects,
)
from tests.publication_faults import (
    OLD_VALUES,
    WRITES,
    StepCounter,
    check_each_step,
    format_values,
    read_values,
    run_in_thread,
    write_values,
)

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]


@pytest.fixture
def create_target(url, options, monkeypatch):
    monkeypatch.setattr(publication, "_RETRY_SECONDS", ())
    monkeypatch.setattr("reorder.files.object_store.store_client._CREATE_RETRY_SECONDS", (0,))
    write_values({"store": MemoryStore(objects := {})}, OLD_VALUES)

    def create_target(index, has_old_store):
        if index:  # The time of each listing in moto grows with the whole bucket.
            wait_for(make_store_client(f"{url}{index - 1}", options).store.clear())
        if has_old_store:
            contents = {f"{url}{index}/{key}": data.to_bytes() for key, data in objects.items()}
            s3fs.S3FileSystem(**options).pipe(contents)
        return {"store": f"{url}{index}", "storage_options": options}

    return create_target


@pytest.fixture
def expire_uploads(url, options, monkeypatch):
    """moto answers the completion of an aborted upload with status 500, and S3 with NoSuchUpload."""
    call_service, aborted_ids = s3fs.S3FileSystem._call_s3, set()

    async def call_unless_aborted(file_system, method, *args, **request):
        if request.get("UploadId") in aborted_ids:
            raise FileNotFoundError("NoSuchUpload")
        try:
            response = await call_service(file_system, method, *args, **request)
        except OSError:
            if request.get("UploadId") in aborted_ids:  # It has expired while this request was in progress.
                raise FileNotFoundError("NoSuchUpload") from None
            raise
        if method in ("abort_multipart_upload", "complete_multipart_upload"):
            aborted_ids.add(request["UploadId"])
        return response

    def expire_uploads():
        for item in list_uploads(url, options):
            aborted_ids.add(item["UploadId"])
            request = {"Bucket": "bucket", "Key": item["Key"], "UploadId": item["UploadId"]}
            with suppress(FileNotFoundError):  # A request in progress may have completed it.
                s3fs.S3FileSystem(**options).call_s3("abort_multipart_upload", **request)

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_unless_aborted)
    return expire_uploads


def inject_faults(monkeypatch, fault, is_step=lambda method, request: True):
    """A step is a request that changes something. No request of a killed writer reaches the service."""
    counter, call_service = StepCounter(monkeypatch), s3fs.S3FileSystem._call_s3

    async def call_or_fail(file_system, method, *args, **request):
        is_change = not method.startswith(("get", "head", "list"))
        is_fault = is_change and is_step(method, request) and counter.count_step()
        if fault != "lost_reply" and counter.has_faulted:
            raise ConnectionError
        response = await call_service(file_system, method, *args, **request)
        if is_fault:
            raise ConnectionError
        return response

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_or_fail)
    return counter


@pytest.mark.parametrize(
    ("kind", "fault"),
    [
        *((kind, "kill_and_expiry") for kind in WRITES),
        ("region", "kill"),
        ("replace", "lost_reply"),
    ],
)
def test_fault_at_each_request(create_target, expire_uploads, monkeypatch, kind, fault):
    counter = inject_faults(monkeypatch, fault)

    def run_write(counter, write):
        outcome = run_in_thread(counter, write)
        counter.set_fault_index(None)
        if fault == "kill_and_expiry":
            expire_uploads()
        return outcome

    states = check_each_step(create_target, kind, counter, run_write)
    assert len(states) > 8 and ("old" in states or fault == "lost_reply") and "new" in states


@pytest.mark.timeout(900)
@pytest.mark.parametrize("kind", ["create", "replace"])
def test_fault_at_each_request_around_tasks(
    create_target, expire_uploads, requests_in_tasks, monkeypatch, kind
):
    """A launch is one step, which a killed client no longer makes."""
    counter, send_in_tasks = inject_faults(monkeypatch, "kill"), request_tasks.send_in_tasks

    def send_or_fail(session, send_requests, arguments):
        if arguments and (counter.count_step() or counter.has_faulted):
            raise ConnectionError
        return send_in_tasks(session, send_requests, arguments)

    def run_write(counter, write):
        outcome = run_in_thread(counter, write)
        counter.set_fault_index(None)
        expire_uploads()
        return outcome

    monkeypatch.setattr(request_tasks, "send_in_tasks", send_or_fail)
    states = check_each_step(create_target, kind, counter, run_write)
    assert len(states) > 8 and {"old", "new"} == set(states)


def interrupt_append(target, monkeypatch, key_prefixes):
    """Leave a committed plan that has stopped before it has published any key with one of key_prefixes."""
    with monkeypatch.context() as patch:
        paths = tuple(f"{target['store'].removeprefix('s3://bucket/')}/{item}" for item in key_prefixes)
        counter = inject_faults(patch, "kill", lambda _, request: request.get("Key", "").startswith(paths))
        counter.set_fault_index(0)
        values, options = WRITES["append"]
        assert run_in_thread(counter, lambda: write_values(target, values, **options)) == (
            {"old", "new"},
            True,
        )


def complete_one_upload(client):
    """Return the lock and the plan of an interrupted append."""
    lock = wait_for(publication.read_locks(client))[0]
    plan = wait_for(publication.read_plan(client, lock))
    wait_for(client.complete_upload("rain/c/3", plan.uploads["rain/c/3"]))
    return lock, plan


def test_reader_is_killed_at_each_request_that_undoes_a_plan(
    create_target, expire_uploads, options, monkeypatch
):
    for index in itertools.count():
        old_objects = read_objects((target := create_target(index, True))["store"], options)
        interrupt_append(target, monkeypatch, ["rain/", "time/"])
        complete_one_upload(make_store_client(target["store"], options))
        expire_uploads()
        with monkeypatch.context() as patch:
            (counter := inject_faults(patch, "kill")).set_fault_index(index)
            counter.start_counting()
            _, has_faulted = run_in_thread(counter, partial(read_values, target))
        assert read_values(target) == format_values(OLD_VALUES)
        objects = read_objects(target["store"], options)
        assert {key: data for key, data in objects.items() if staging.STAGING_ROOT not in key} == old_objects
        if not has_faulted:
            break
    assert index > 5


def test_suspended_writer_raises_after_a_reader_has_undone_its_plan(
    create_target, expire_uploads, monkeypatch
):
    def suspend_writer(path):
        if path.endswith("rain/c/4") and next(call_indices) == 0:
            expire_uploads()
            with ThreadPoolExecutor(1) as pool:
                assert pool.submit(read_values, target).result() == format_values(OLD_VALUES)

    target, call_indices = create_target(0, True), itertools.count()
    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    intercept_completions(monkeypatch, suspend_writer)
    with pytest.raises(FileNotFoundError, match="the write was discarded"):
        write_values(target, WRITES["append"][0], append_dim="time")
    assert read_values(target) == format_values(OLD_VALUES)


def test_expired_plan_of_an_earlier_release_leaves_the_old_store(
    create_target, expire_uploads, options, monkeypatch
):
    """Its uploads replace objects, and follow the invalidation of the metadata."""
    interrupt_append(target := create_target(0, True), monkeypatch, ["rain/", "time/"])
    client = make_store_client(target["store"], options)
    lock, plan = complete_one_upload(client)
    plan.copied.remove("rain/c/2")
    plan.uploads["rain/c/2"] = wait_for(client.begin_upload("rain/c/2"))
    plan.invalidated.append("rain/zarr.json")
    wait_for(client.write_object(lock.decision_key, json.encode(plan)))
    expire_uploads()
    assert read_values(target) == format_values(OLD_VALUES)


def test_reader_changes_nothing_if_a_staged_object_is_gone(create_target, options, monkeypatch):
    interrupt_append(target := create_target(0, True), monkeypatch, ["time/zarr.json"])
    file_system = s3fs.S3FileSystem(**options, use_listings_cache=False)
    file_system.rm(file_system.glob(f"{target['store']}/{staging.STAGING_ROOT}/*/staged/zarr.json"))
    objects = read_objects(target["store"], options)
    with pytest.raises(OSError, match=r"staged form of zarr\.json has expired") as caught:
        read_values(target)
    assert read_objects(target["store"], options) == objects
    file_system.rm(str(caught.value).rpartition("remove everything below ")[2], recursive=True)
    write_values(target, OLD_VALUES, mode="w")
    assert read_values(target) == format_values(OLD_VALUES)
