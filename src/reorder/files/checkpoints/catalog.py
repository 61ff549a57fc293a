"""The sequence of manifests, which says which checkpoints exist, and the holds of restored arrays.

Each checkpoint and each prune creates the next manifest by a conditional write. The number of the last prune
is the generation. A write names its objects by the generation in which it began, and is published only in
that generation. A prune deletes only objects of earlier generations, so it may be delayed for any time.
"""

import errno
import json
import re
import secrets
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import msgspec
from msgspec import Struct, field
from xxhash import xxh3_128_hexdigest

from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.arrays import ArrayEntry
from reorder.primitives.block_store import TEMPORARY_SUFFIX, BlockStore

FORMAT_NAME = "reorder-checkpoint"
FORMAT_VERSION = 2
"""Version 1 has no deltas, and is otherwise equal."""
HOLD_PREFIX = "holds"
AUTOMATIC_PREFIX = "automatic"
CLUSTER_PREFIX = "clusters"
RESERVE_KEY = "reserve"
RESERVE_BYTES = 256 << 10
"""A prune deletes this object if the store has no space for its manifest."""
NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT)

_MANIFEST_PATTERN = re.compile(r"manifest-([1-9]\d*)")
_HOLD_PATTERN = re.compile(r"([1-9]\d*)-[\w-]+")


class Manifest(Struct, kw_only=True):
    number: int
    generation: int
    """The number of the last prune, which is number in the manifest of a prune, or 0."""
    nonce: str = field(default_factory=lambda: secrets.token_hex(16))
    """Tells its writer whether a repeated conditional write was its own."""
    time: datetime = field(default_factory=lambda: datetime.now(UTC))
    kept_numbers: list[int] = []
    """Of a prune: the checkpoints that remain."""
    values: dict[str, Any] = {}
    """By name, as xarray.checkpoint_values encodes them."""
    arrays: dict[str, ArrayEntry] = {}
    written_bytes: int = 0
    unverified_arrays: dict[str, str] = {}
    """By key, those whose earlier objects it shares although they were not read, or had the given damage."""
    writer: str = ""
    """Of an automatic checkpoint: the id of its cluster. Without it, only the marker has that."""
    cut_number: int = 0
    """The commit of that cluster which it stores."""
    digests: dict[str, str] = {}
    """Of the description of each value in that cluster, by name."""


@dataclass(frozen=True)
class CheckpointRecord:
    """Describes one checkpoint."""

    number: int
    time: datetime
    names: tuple[str, ...]
    nbytes: int
    """Of its arrays, before compression."""
    written_bytes: int
    """Of the objects that it added to the store."""


def describe_checkpoint(manifest: Manifest) -> CheckpointRecord:
    nbytes = sum(entry.layout.nbytes for entry in manifest.arrays.values())
    return CheckpointRecord(
        manifest.number, manifest.time, tuple(manifest.values), nbytes, manifest.written_bytes
    )


def get_manifest_key(number: int) -> str:
    return f"manifest-{number}"


def create_manifest(store: BlockStore, manifest: Manifest) -> bool:
    """Return False if another manifest has its number."""
    body = json.dumps(msgspec.to_builtins(manifest), separators=(",", ":"), allow_nan=False).encode() + b"\n"
    header = {"format": FORMAT_NAME, "format_version": FORMAT_VERSION, "xxh3_128": xxh3_128_hexdigest(body)}
    return store.create_object(get_manifest_key(manifest.number), [json.dumps(header).encode(), b"\n", body])


def read_manifest(store: BlockStore, number: int) -> Manifest:
    url = store.get_url(key := get_manifest_key(number))
    if (data := store.read_object(key)) is None:
        raise CorruptSourceError(f"checkpoint manifest {url} is missing")
    first_line, _, body = data.partition(b"\n")
    try:
        header = json.loads(first_line)
        version, is_intact = header["format_version"], header["xxh3_128"] == xxh3_128_hexdigest(body)
    except (ValueError, TypeError, KeyError):
        version, is_intact = FORMAT_VERSION, False
    if version not in range(1, FORMAT_VERSION + 1):
        raise ValueError(
            f"{url} has format_version={version!r}, and this release reads 1 to {FORMAT_VERSION}; "
            "upgrade reorder"
        )
    if not is_intact or (manifest := msgspec.convert(json.loads(body), Manifest)).number != number:
        raise CorruptSourceError(
            f"checkpoint manifest {url} is damaged: it does not match its hash or its name"
        )
    return manifest


@dataclass(frozen=True)
class Catalog:
    """The state of a store at one time."""

    stored_numbers: list[int]
    """Of all manifests, in ascending order. A prune may not yet have deleted those that it has dropped."""
    generation: int
    checkpoint_numbers: list[int]
    """In ascending order."""

    @property
    def next_number(self) -> int:
        return max(self.stored_numbers, default=0) + 1


def list_manifest_numbers(store: BlockStore) -> list[int]:
    return sorted(
        int(match[1]) for name in store.list_names() if (match := _MANIFEST_PATTERN.fullmatch(name))
    )


def list_abandoned_manifests(store: BlockStore, number: int) -> list[str]:
    """Return the temporary files of the manifests up to number, which can no longer be published."""
    matches = filter(None, map(_MANIFEST_PATTERN.match, store.list_names()))
    return [
        item.string for item in matches if item.string.endswith(TEMPORARY_SUFFIX) and int(item[1]) <= number
    ]


def read_catalog(store: BlockStore) -> Catalog:
    """A listing is not atomic and a prune deletes manifests, so two listings have to agree."""
    numbers = list_manifest_numbers(store)
    while True:
        catalog = _interpret_manifests(store, numbers)
        if (numbers := list_manifest_numbers(store)) == catalog.stored_numbers:
            return catalog


def _interpret_manifests(store: BlockStore, numbers: list[int]) -> Catalog:
    """An unreadable manifest counts as a prune that has kept everything, which is safe whatever it was."""
    if not numbers:
        return Catalog([], 0, [])
    generation = numbers[-1]
    with suppress(CorruptSourceError):
        if not (generation := (latest := read_manifest(store, generation)).generation):
            return Catalog(numbers, 0, numbers)
        fence = latest if generation == latest.number else read_manifest(store, generation)
        if fence.generation == generation:
            later_numbers = [item for item in numbers if item > generation]
            return Catalog(numbers, generation, fence.kept_numbers + later_numbers)
    return Catalog(numbers, generation, [item for item in numbers if not _is_prune(store, item)])


def _is_prune(store: BlockStore, number: int) -> bool:
    try:
        return read_manifest(store, number).generation == number
    except CorruptSourceError:
        return False


def select_number(store: BlockStore, catalog: Catalog, number: int | None) -> int:
    """Return number if that checkpoint exists. None selects the latest."""
    if not (numbers := catalog.checkpoint_numbers):
        raise FileNotFoundError(errno.ENOENT, "no checkpoint", store.url)
    if number is not None and number not in numbers:
        message = f"no checkpoint has number={number!r}; the latest are {numbers[-10:]}"
        raise FileNotFoundError(errno.ENOENT, message, store.url)
    return numbers[-1] if number is None else number


def list_marked_numbers(store: BlockStore) -> set[int]:
    """Return the numbers that have the marker of an automatic checkpoint."""
    return {int(name) for name in store.list_names(AUTOMATIC_PREFIX) if name.isdecimal()}


def find_automatic_number(store: BlockStore, catalog: Catalog) -> int | None:
    """Return the latest automatic checkpoint. Its writer may not have created the marker yet."""
    if AUTOMATIC_PREFIX not in (names := store.list_names()) and CLUSTER_PREFIX not in names:
        return None
    marked_numbers = list_marked_numbers(store)
    for number in reversed(catalog.checkpoint_numbers):
        with suppress(CorruptSourceError):
            if number in marked_numbers or read_manifest(store, number).writer:
                return number
    return None


def list_holds(store: BlockStore) -> dict[str, int]:
    """Return the number of the checkpoint that each hold keeps, by its key."""
    matches = filter(None, map(_HOLD_PATTERN.fullmatch, store.list_names(HOLD_PREFIX)))
    return {f"{HOLD_PREFIX}/{match[0]}": int(match[1]) for match in matches}
