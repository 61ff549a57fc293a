"""The clients of stores on an HTTP server."""

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, SuffixByteRequest

from reorder.files.cached_stores import ValidatedCacheStore
from reorder.files.http_requests import FileSample, read_sample, read_with_validator
from reorder.files.object_store.fsspec_clients import FsspecClient


class HttpClient(FsspecClient):
    has_samples = has_validator_versions = True

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        try:
            data, validator = await read_with_validator(
                self.store.fs, self._get_path(key), *_get_bounds(byte_range)
            )
        except self.store.allowed_exceptions:
            return None, None
        return data, validator.encode_version()

    async def read_sample(self, key: str) -> FileSample | None:
        return await read_sample(self.store.fs, self._get_path(key))


class CachedHttpClient(FsspecClient):
    store: ValidatedCacheStore
    has_samples = True

    async def read_sample(self, key: str) -> FileSample | None:
        return await read_sample(self.store.origin.fs, self._get_path(key))


def _get_bounds(byte_range: ByteRequest | None) -> tuple[int | None, int | None]:
    match byte_range:
        case RangeByteRequest(start, end):
            return start, end
        case OffsetByteRequest(offset):
            return offset, None
        case SuffixByteRequest(length):
            return -length, None
    return None, None
