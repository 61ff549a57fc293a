"""A model of S3 in memory that costs little per request, so that a benchmark finds the limits of its client.

Usage: python -m benchmarks.harness.s3_model SECONDS. It prints its port, and delays each response by SECONDS.
It has one bucket, and completes any upload id. POST /?keys adds the JSON list of keys in its body as objects,
POST /?pending adds the uploads in a JSON list of keys and ids, and GET /?counts takes the counts of requests.
"""

import asyncio
import json
import re
import sys
from bisect import bisect_left, bisect_right
from collections import Counter
from contextlib import suppress
from hashlib import md5
from urllib.parse import parse_qsl, unquote

Response = tuple[int, bytes, str]
"""The status, the body and the ETag."""

_NOT_FOUND: Response = (404, b"<Error><Code>NoSuchKey</Code></Error>", "")
_TIME = "<LastModified>2020-01-01T00:00:00.000Z</LastModified>"


def _make_document(tag: str, text: str = "") -> Response:
    return 200, f'<{tag} xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{text}</{tag}>'.encode(), ""


class Bucket:
    def __init__(self) -> None:
        self._objects: dict[str, tuple[bytes, str]] = {}
        self._sorted_keys: list[str] = []
        """Also has deleted keys."""
        self._known_keys: set[str] = set()
        self._is_sorted = True
        self._uploads: list[list[str]] = []
        self._counts: Counter[str] = Counter()

    def _add_object(self, key: str, data: bytes = b"0") -> str:
        if key not in self._known_keys:
            self._known_keys.add(key)
            self._sorted_keys.append(key)
            self._is_sorted = False
        self._objects[key] = data, (tag := md5(data[:1000]).hexdigest())
        return tag

    def _list_objects(self, query: dict[str, str]) -> Response:
        if not self._is_sorted:
            self._sorted_keys.sort()
            self._is_sorted = True
        keys, prefix, entries, last_key = self._sorted_keys, query.get("prefix", ""), list[str](), ""
        start_key = query.get("continuation-token", query.get("start-after", ""))
        index = max(bisect_left(keys, prefix), bisect_right(keys, start_key))
        while index < len(keys) and (key := keys[index]).startswith(prefix):
            index += 1
            if key not in self._objects:
                continue
            if len(entries) == int(query.get("max-keys", 1000)):
                entries.append(
                    f"<IsTruncated>true</IsTruncated><NextContinuationToken>{last_key}</NextContinuationToken>"
                )
                break
            if query.get("delimiter") and (length := key.find("/", len(prefix)) + 1):
                entries.append(f"<CommonPrefixes><Prefix>{key[:length]}</Prefix></CommonPrefixes>")
                index = bisect_left(keys, last_key := f"{key[:length]}~")
            else:
                (data, tag), last_key = self._objects[key], key
                entries.append(
                    f'<Contents><Key>{key}</Key>{_TIME}<ETag>"{tag}"</ETag><Size>{len(data)}</Size>'
                    "<StorageClass>STANDARD</StorageClass></Contents>"
                )
        return _make_document("ListBucketResult", "".join(entries))

    def _list_uploads(self, query: dict[str, str]) -> Response:
        stop = (start := int(query.get("key-marker", 0))) + 1000
        text = "".join(
            f"<Upload><Key>{key}</Key><UploadId>{name}</UploadId></Upload>"
            for key, name in self._uploads[start:stop]
        )
        if stop < len(self._uploads):
            text += f"<IsTruncated>true</IsTruncated><NextKeyMarker>{stop}</NextKeyMarker>"
        return _make_document("ListMultipartUploadsResult", text)

    def handle_request(self, method: str, target: str, headers: dict[str, str], body: bytes) -> Response:
        path, _, query_text = target.partition("?")
        key, query = unquote(path[1:].partition("/")[2]), dict(parse_qsl(query_text, keep_blank_values=True))
        names = ("counts", "keys", "pending", "list-type", "delete", "uploads", "uploadId")
        operation = f"{method} {next((name for name in names if name in query), '')}".strip()
        operation = "COPY" if "x-amz-copy-source" in headers else operation
        self._counts[operation] += path != "/"
        match operation:
            case "GET counts":
                counts, self._counts = +self._counts, Counter()
                return 200, json.dumps(counts).encode(), ""
            case "POST keys":
                for name in json.loads(body):
                    self._add_object(name)
            case "POST pending":
                self._uploads = json.loads(body)
            case "GET list-type":
                return self._list_objects(query)
            case "GET uploads":
                return self._list_uploads(query)
            case "POST delete":
                for name in re.findall("<Key>(.*?)</Key>", body.decode()):
                    self._objects.pop(name, None)
                return _make_document("DeleteResult")
            case "POST uploads":
                self._uploads.append([key, name := f"upload-{len(self._uploads)}"])
                return _make_document("InitiateMultipartUploadResult", f"<UploadId>{name}</UploadId>")
            case "PUT uploadId":
                return 200, b"", "0"
            case "POST uploadId":
                self._add_object(key)
                return _make_document("CompleteMultipartUploadResult")
            case "COPY":
                if (
                    source := self._objects.get(unquote(headers["x-amz-copy-source"]).partition("/")[2])
                ) is None:
                    return _NOT_FOUND
                return _make_document("CopyObjectResult", f"<ETag>{self._add_object(key, source[0])}</ETag>")
            case "PUT" if key:
                if "if-none-match" in headers and key in self._objects:
                    return 412, b"<Error><Code>PreconditionFailed</Code></Error>", ""
                return 200, b"", self._add_object(key, body)
            case "GET" | "HEAD" if key:
                return (200, *self._objects[key]) if key in self._objects else _NOT_FOUND
        return 200, b"", ""


async def serve_requests(latency_seconds: float) -> None:
    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                first_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().splitlines()
                headers = {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}
                if "expect" in headers:
                    writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                method, target, _ = first_line.split()
                status, data, tag = bucket.handle_request(method, target, headers, body)
                await asyncio.sleep(latency_seconds)
                head = f'HTTP/1.1 {status} -\r\nContent-Length: {len(data)}\r\nETag: "{tag}"\r\n\r\n'
                writer.write(head.encode() + (b"" if method == "HEAD" else data))
        writer.close()

    bucket, server = Bucket(), await asyncio.start_server(serve_connection, "127.0.0.1", 0, backlog=4096)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_requests(float(sys.argv[1])))
