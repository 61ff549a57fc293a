"""Services differ in the markers of a truncated page. No listing loops, or passes a part off as the whole."""

import pytest
import s3fs

from reorder.files.object_store import fsspec_clients
from reorder.files.object_store.event_loop import wait_for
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
