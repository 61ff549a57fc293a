"""Detects the changes of a Zarr array on HTTP that pins cannot, because they precede a chunk's first read.

Stored array descriptions name HttpVersions. See journal/decisions/http-validators.md.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import product
from math import prod

import numpy as np

from reorder.files.http_requests import SAMPLE_BYTES, FileSample, Validator, has_generated_time
from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import run_all, run_concurrently
from reorder.files.object_store.store_client import StoreClient
from reorder.files.zarr_layout import ZarrLayout, count_cells

MAX_SAMPLED_FILE_COUNT = 256
"""Shared by the arrays of a dataset. One with more files than its share gets _WITNESS_COUNT samples."""
SAMPLING_TIMEOUT_SECONDS = 10.0
"""On a slow server, the remaining files of an array are judged like those of a large one."""
_MAX_CONCURRENT_SAMPLES = 6
"""Of all openings of a process. More connections at once overflow the backlog of a small server."""
_WITNESS_COUNT = 8
"""So many sampled files are compared on behalf of one whose own validator proves nothing."""


@dataclass(frozen=True)
class HttpVersions:
    client: StoreClient
    prefix: str
    layout: ZarrLayout
    opening_time: int
    """On the server's clock."""
    metadata_name: str
    metadata_validator: Validator
    samples: Mapping[str, FileSample | None]
    """By the name of a file. None if it was absent."""

    async def request_sample(self, name: str) -> FileSample | None:
        return await self.client.read_sample(join_key(self.prefix, name))

    async def find_changed_file(
        self, versions: Mapping[str, str | None], metadata_version: str, shape: tuple[int, ...]
    ) -> tuple[str, str] | None:
        """Return the name of a file that shows a change of the values just read, and that change.

        versions has None for an absent file, and "" if the response did not tell. The other arguments are
        of the metadata, which was read afterwards.
        """
        changes, unproven = dict[str, str](), list[Validator | None]()

        async def check_file(name: str) -> None:
            validator = await self._get_validator(name, versions[name])
            if self.layout.is_extended(name, shape):
                unproven.append(None)  # An append has rewritten it.
            elif change := await self._find_change(name, validator):
                changes[name] = change
            elif name not in self.samples:
                unproven.append(validator)

        await run_concurrently(check_file, versions)
        if changes or not unproven:
            return min(changes.items(), default=None)
        current = await self._get_validator(self.metadata_name, metadata_version)
        if current == self.metadata_validator and self.metadata_validator.modification_time is not None:
            return None
        has_times = all(item is not None and item.modification_time is not None for item in unproven)
        return await self._find_changed_witness(shape, has_times)

    async def _get_validator(self, name: str, version: str | None) -> Validator | None:
        if version == "" or (version and not self.client.has_validator_versions):
            return sample.validator if (sample := await self.request_sample(name)) else None
        return None if version is None else Validator.decode_version(version)

    async def _find_change(self, name: str, validator: Validator | None) -> str | None:
        sample = self.samples.get(name)
        if validator is None:
            return None if sample is None else "removed"
        if sample is None and name in self.samples:
            return "created"
        if sample is not None and sample.has_version(validator):
            return None
        # An append of xarray rewrites the variables without its dimension, with equal bytes.
        if not (sample and self._is_conclusive(name, sample)) and await self._is_rewritten(name, validator):
            return "modified"
        return "modified" if sample and not sample.has_bytes_of(await self.request_sample(name)) else None

    def _is_conclusive(self, name: str, sample: FileSample) -> bool:
        """Return whether sample covers its file, or the size follows the values, as with compression."""
        shape = self.layout.get_file_shape(self.layout.find_position(name) or ())
        is_compressed = (
            not self.layout.is_sharded and (sample.size or 0) < prod(shape) * self.layout.dtype.itemsize
        )
        return sample.size is not None and (sample.size <= SAMPLE_BYTES or is_compressed)

    async def _is_rewritten(self, name: str, validator: Validator) -> bool:
        return validator.is_later_than(self.opening_time) and not await has_generated_time(
            self.client.get_url(self.prefix), partial(self.request_sample, name)
        )

    async def _find_changed_witness(self, shape: tuple[int, ...], has_times: bool) -> tuple[str, str] | None:
        """An update in place does not affect files with earlier times. A store that is moved in does."""
        witnesses = [
            (name, sample)
            for name, sample in self.samples.items()
            if sample is not None and not self.layout.is_extended(name, shape)
        ]
        witnesses = witnesses[:: max(1, len(witnesses) // _WITNESS_COUNT)]
        current_samples = await run_all(*[self.request_sample(name) for name, _ in witnesses])
        for (name, sample), current in zip(witnesses, current_samples, strict=True):
            if sample.has_bytes_of(current):
                continue
            if not (has_times and current and await self._is_rewritten(name, current.validator)):
                return name, "modified" if current else "removed"
        return None


@lru_cache(maxsize=1)
def _get_semaphore(loop: asyncio.AbstractEventLoop) -> asyncio.Semaphore:
    return asyncio.Semaphore(_MAX_CONCURRENT_SAMPLES)


def _choose_names(layout: ZarrLayout, array_count: int) -> list[str]:
    counts = count_cells(layout.shape, layout.file_shape)
    if prod(counts) <= max(_WITNESS_COUNT, MAX_SAMPLED_FILE_COUNT // array_count):
        positions = list(product(*map(range, counts)))
    else:
        positions = np.linspace(0, np.subtract(counts, 1), _WITNESS_COUNT).astype(int).tolist()
    return list(dict.fromkeys(layout.key_format.format(*position) for position in positions))


async def record_http_versions(
    client: StoreClient,
    prefix: str,
    metadata_name: str,
    layout: ZarrLayout,
    opening_time: int | None,
    array_count: int,
) -> HttpVersions | None:
    """Return None if the server sends no validators. opening_time is that of an earlier opening, if any."""
    async with (semaphore := _get_semaphore(asyncio.get_running_loop())):
        metadata = await client.read_sample(join_key(prefix, metadata_name))
    if metadata is None or not any(metadata.validator):
        return None
    samples: dict[str, FileSample | None] = {}

    async def add_sample(name: str) -> None:
        # The error recurs if the file is read.
        with suppress(Exception):
            async with semaphore:
                sample = await client.read_sample(join_key(prefix, name))
            if sample is None or opening_time is None or not sample.validator.is_later_than(opening_time):
                samples[name] = sample

    with suppress(TimeoutError):
        async with asyncio.timeout(SAMPLING_TIMEOUT_SECONDS):
            await run_concurrently(add_sample, _choose_names(layout, array_count))
    if opening_time is None:
        # The clock of the server's file system may be ahead.
        opening_time = max(
            (
                max(sample.server_time, sample.validator.modification_time or 0)
                for sample in (metadata, *samples.values())
                if sample and sample.server_time
            ),
            default=0,
        )
    if not opening_time:
        return None
    return HttpVersions(
        client, prefix, layout, opening_time, metadata_name, metadata.validator, dict(sorted(samples.items()))
    )
