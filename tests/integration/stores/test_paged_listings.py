"""Services differ in the markers of a truncated page. No listing loops, or passes a part off as the whole."""

import random
from bisect import bisect_right

import numpy as np
import pytest
import s3fs
import zarr

from reorder.files.object_store import fsspec_clients, key_ranges
from reorder.files.object_store.event_loop import wait_for
from reorder.files.zarr_opening import make_source
from tests.integration.stores.s3_requests import make_store_client


@pytest.fixture(autouse=True)
def client():
    """These tests need no cluster."""


def replace_pages(monkeypatch, replaced_method, make_page):
    """Return the methods of all later requests."""
    call_service, methods = s3fs.S3FileSystem._call_s3, []

    async def call_or_reply(file_system, method, **options):
        methods.append(method)
        assert len(methods) < 20
        if method == replaced_method:
            return make_page(options)
        return await call_service(file_system, method, **options)

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_or_reply)
    return methods


@pytest.mark.parametrize(
    ("marker_names", "is_advancing", "single_count"),
    [
        (("NextKeyMarker", "NextUploadIdMarker"), True, 0),
        (("NextUploadIdMarker",), True, 0),
        (("NextUploadIdMarker",), False, 2),
        ((), False, 2),
    ],
)
def test_uploads_are_confirmed_with_any_markers(
    url, options, monkeypatch, marker_names, is_advancing, single_count
):
    monkeypatch.setattr(fsspec_clients, "_services_without_upload_listing", set())
    store_client = make_store_client(url, options)
    uploads = {key: wait_for(store_client.begin_upload(key)) for key in "abc"}
    items = [{"Key": key, "UploadId": upload.id} for key, upload in uploads.items()]

    def make_page(request):
        marker = request.get("UploadIdMarker") if is_advancing else None
        index = [None, *[item["UploadId"] for item in items]].index(marker)
        markers = {"NextKeyMarker": items[index]["Key"], "NextUploadIdMarker": items[index]["UploadId"]}
        page = {"Uploads": items[index : index + 1], "IsTruncated": index + 1 < len(items)}
        return page | {name: markers[name] for name in marker_names}

    methods = replace_pages(monkeypatch, "list_multipart_uploads", make_page)
    assert wait_for(store_client.confirm_uploads(uploads))
    assert methods.count("list_parts") == single_count
    wait_for(store_client.abort_upload("c", uploads["c"]))
    items.pop()
    assert not wait_for(store_client.confirm_uploads(uploads))


@pytest.mark.parametrize("markers", [{}, {"NextContinuationToken": "same"}])
def test_listing_that_cannot_continue_raises(url, options, monkeypatch, markers):
    replace_pages(monkeypatch, "list_objects_v2", lambda _: {"IsTruncated": True, **markers})
    with pytest.raises(OSError, match=f"the listing of {url}/prefix is incomplete"):
        wait_for(make_store_client(url, options).list_objects("prefix"))


@pytest.mark.parametrize("start_after", ["sorted", "unsorted", "ignored", "too_late", "refused"])
def test_key_ranges_are_complete_for_any_boundaries(url, options, monkeypatch, start_after):
    store_client, generator = make_store_client(url, options), random.Random(0)
    all_names = [f"c/{index}/0" for index in range(40)]
    names = []

    async def list_page(_, method, **request):
        start = int(request.get("ContinuationToken", 0))
        if "StartAfter" in request and start_after != "ignored":
            if start_after == "refused":
                raise OSError("StartAfter is not implemented")
            start = sum(request["Prefix"] + name <= request["StartAfter"] for name in names)
            start += generator.randrange(8) if start_after == "too_late" else 0
        stop = start + generator.randrange(5)
        items = [{"Key": request["Prefix"] + name, "ETag": name} for name in names[start:stop]]
        # Leading zeros make the token of an empty page differ from the previous one.
        token = "0" + request.get("ContinuationToken", str(start)) if stop == start else str(stop)
        return {"Contents": items, "IsTruncated": stop < len(names), "NextContinuationToken": token}

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", list_page)
    for _ in range(100):
        names[:] = generator.sample(all_names, generator.randrange(41))
        if start_after != "unsorted":
            names.sort()
        boundaries = sorted(generator.choices(all_names, k=generator.randrange(8)))
        objects = wait_for(store_client.list_key_ranges("prefix", key_ranges.KeyRanges(boundaries)))
        assert {name: info.version for name, info in objects.items()} == {name: name for name in names}


def test_key_range_that_cannot_continue_raises(url, options, monkeypatch):
    replace_pages(monkeypatch, "list_objects_v2", lambda _: {"IsTruncated": True})
    with pytest.raises(OSError, match=f"the listing of {url}/prefix is incomplete"):
        wait_for(make_store_client(url, options).list_key_ranges("prefix", key_ranges.KeyRanges(["a", "b"])))


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_large_sparse_array_has_the_versions_of_a_sequential_listing(url, options, monkeypatch, zarr_format):
    array = zarr.create_array(
        url, shape=(100, 50), chunks=(1, 1), dtype="i1", zarr_format=zarr_format, storage_options=options
    )
    array[::9, 7] = 1
    call_service, start_keys = s3fs.S3FileSystem._call_s3, set()

    async def call_with_small_pages(file_system, method, **request):
        if method == "list_objects_v2":
            start_keys.add(request.get("StartAfter"))
            request["MaxKeys"] = 2
        return await call_service(file_system, method, **request)

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_with_small_pages)
    versions = make_source(array).snapshot.versions
    assert len(start_keys) == 52 and versions.shape[1] > 12
    monkeypatch.setattr(key_ranges, "MIN_SPLIT_KEY_COUNT", 5001)
    np.testing.assert_array_equal(versions, make_source(array).snapshot.versions)


@pytest.mark.parametrize("key_format", ["c/{}/{}", "{}.{}"])
@pytest.mark.parametrize("counts", [(1000, 1), (12_345, 3), (11, 101), (1, 100_001)])
def test_ranges_of_a_complete_array_list_each_key_about_once(url, options, monkeypatch, key_format, counts):
    names = [key_format.format(*position) for position in np.ndindex(counts)]
    ranges, page_lengths = key_ranges.split_chunk_grid(key_format, counts), []
    assert ranges == key_ranges.split_names(names)
    names = sorted([*names, ".zarray", "zarr.json"])

    async def list_page(_, method, **request):
        start_name = request.get("ContinuationToken", request.get("StartAfter", ""))
        start = bisect_right(names, start_name.removeprefix(request["Prefix"]))
        page = names[start : (stop := start + request["MaxKeys"])]
        page_lengths.append(len(page))
        items = [{"Key": request["Prefix"] + name, "ETag": name} for name in page]
        return {"Contents": items, "IsTruncated": stop < len(names), "NextContinuationToken": page[-1]}

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", list_page)
    assert sorted(wait_for(make_store_client(url, options).list_key_ranges("prefix", ranges))) == names
    assert len(ranges.boundaries) >= 3 and sum(page_lengths) < 1.04 * len(names)


@pytest.mark.parametrize(("array_count", "range_count"), [(4, 128), (8, 64), (200, 16)])
def test_arrays_of_a_dataset_share_their_ranges(array_count, range_count):
    assert len(key_ranges.split_chunk_grid("{}", [10**12], array_count).boundaries) + 1 == range_count


def test_listed_objects_equal_those_of_botocore(url, options):
    file_system = s3fs.S3FileSystem(**options)
    file_system.pipe(
        {f"{url}/{name}": name.encode() for name in ("a b", "a+b", "%41", "<&>", "\u00e9/0", " c ")}
    )
    root = f"{url.removeprefix('s3://bucket/')}/"
    items = file_system.call_s3("list_objects_v2", Bucket="bucket", Prefix=root)["Contents"]
    expected = {
        item["Key"].removeprefix(root): (
            item["Size"],
            item["ETag"].strip('"'),
            item["LastModified"].timestamp(),
        )
        for item in items
    }
    assert len(expected) == 6 and wait_for(make_store_client(url, options).list_objects("")) == expected


@pytest.mark.parametrize(("key_count", "request_count"), [(8, 1), (128, 16), (5000, 50)])
def test_deletions_are_sent_in_short_batches(url, options, monkeypatch, key_count, request_count):
    """A service that deletes serially cannot answer a batch of 1,000 keys before the timeout."""

    async def delete_batch(_, method, **request):
        batches.append([item["Key"].rpartition("/")[2] for item in request["Delete"]["Objects"]])
        return {}

    batches, keys = [], list(map(str, range(key_count)))
    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", delete_batch)
    wait_for(make_store_client(url, options).delete_objects(keys))
    assert sorted(key for batch in batches for key in batch) == sorted(keys)
    assert list(map(len, batches)) == [key_count // request_count] * request_count
