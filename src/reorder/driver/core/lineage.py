"""Finds the live arrays that may replace a dropped durable array. In doubt, an array is a successor.

The driver cannot tell `x = f(x)` from `y = f(x); del x`, so every array that has ever held a value computed
from x succeeds it. So does an untraced array of the same shape that is written just before the drop, and
whatever the client uploads after it has read x, as in `x = asarray(f(x.compute()))`.
"""

from collections.abc import Collection, Container, Iterable, Mapping

from reorder.driver.entry import Entry
from reorder.driver.launch import Value
from reorder.primitives.expressions import has_source
from reorder.protocol.version import Version

_NO_KEYS: frozenset[str] = frozenset()


class Lineage:
    def __init__(self) -> None:
        self.root_keys: set[str] = set()
        """The durable keys, and those that the cut in progress may make durable."""
        self._version_roots: dict[Version, frozenset[str]] = {}
        self._key_roots: dict[str, frozenset[str]] = {}
        self._shapes: dict[str, tuple[int, ...]] = {}
        """Of the keys in _key_roots."""
        self._untraced_shapes: dict[str, set[tuple[int, ...]]] = {}
        """By root, of its descendants that had no version to trace: constants and file references."""
        self._last_write: tuple[str, Value] | None = None
        self._read_versions: set[Version] = set()
        """The client has read them, possibly before they were durable."""
        self._read_roots = _NO_KEYS
        self._version_upload_roots: dict[Version, frozenset[str]] = {}
        self._key_upload_roots: dict[str, frozenset[str]] = {}
        """Like _key_roots, but through a read and a later upload, which may be unrelated."""

    def _find_roots(
        self, table: Mapping[Version, frozenset[str]], versions: Iterable[Version]
    ) -> frozenset[str]:
        return _NO_KEYS.union(*(table.get(version, ()) for version in versions)) & self.root_keys

    def record_read(self, versions: Collection[Version]) -> None:
        self._read_versions.update(versions)
        for table in (self._version_roots, self._version_upload_roots):
            self._read_roots |= self._find_roots(table, versions)

    def record_write(self, key: str, value: Value, extra_roots: Iterable[str] = ()) -> None:
        upload_roots = self._find_roots(self._version_upload_roots, value.versions)
        if upload_roots := upload_roots.union(self._key_upload_roots.get(key, ())) & self.root_keys:
            self._key_upload_roots[key] = upload_roots
        roots = self._find_roots(self._version_roots, value.versions)
        if not (roots := roots.union(self._key_roots.get(key, ()), [key], extra_roots) & self.root_keys):
            return
        if key in self.root_keys and (
            self._read_roots & (roots | upload_roots) or self._read_versions.intersection(value.versions)
        ):
            self._read_roots |= {key}
        self._key_roots[key], self._shapes[key] = roots, value.expression.shape
        self._version_roots.update(dict.fromkeys(value.versions, roots))
        if not value.versions or 0 in value.expression.shape:
            for root in roots:
                self._untraced_shapes.setdefault(root, set()).add(value.expression.shape)

    def _record_drop(self, key: str) -> None:
        if (write := self._last_write) is None or write[0] == key:
            self._last_write = None
        elif write[0] not in self._key_roots and write[1].expression.shape == self._shapes.get(key):
            self.record_write(*write, self._key_roots[key])

    def record_entry(self, entry: Entry) -> None:
        if not self.root_keys:
            self._last_write = None
            return
        # The records of a cache plan read cached versions, which have no roots.
        ordinary_records = (entry.cache_plan and entry.cache_plan.ordinary_records) or entry.records
        outputs: set[Version] = set()
        for records, writes in entry.launch_steps or [(ordinary_records, list(entry.writes.items()))]:
            for record in records:
                versions = [output.version for output in record.stage.outputs]
                outputs.update(versions)
                if roots := self._find_roots(self._version_roots, record.inputs):
                    self._version_roots.update(dict.fromkeys(versions, roots))
                if roots := (
                    self._read_roots
                    if record.stage.is_upload
                    else self._find_roots(self._version_upload_roots, record.inputs)
                ):
                    self._version_upload_roots.update(dict.fromkeys(versions, roots))
            for key, value in writes:
                if value is None:
                    self._record_drop(key)
                else:
                    self.record_write(key, value)
                    self._last_write = key, value
        for version in outputs.difference(entry.get_output_versions()):
            self.forget_version(version)

    def forget_version(self, version: Version) -> None:
        self._version_roots.pop(version, None)
        self._version_upload_roots.pop(version, None)
        self._read_versions.discard(version)

    def retain_versions(self, versions: Container[Version]) -> None:
        self._last_write = None
        for version in self._read_versions.union(self._version_roots, self._version_upload_roots):
            if version not in versions:
                self.forget_version(version)

    def retain_keys(self, retired: Container[str], committed: Container[str]) -> None:
        for key in [key for key in self._key_roots if key not in retired and key not in committed]:
            del self._key_roots[key], self._shapes[key]
            self._untraced_shapes.pop(key, None)
        self._key_upload_roots = {
            key: roots for key, roots in self._key_upload_roots.items() if key in retired or key in committed
        }
        self._read_roots &= self.root_keys

    def find_successors(self, dropped_keys: Iterable[str], live: Mapping[str, Value]) -> dict[str, Value]:
        """Any array of its shape succeeds an untraced value, and any of its rank succeeds an empty one."""
        keys = set(dropped_keys)
        shapes = {shape for key in keys for shape in self._untraced_shapes.get(key, ())}
        ranks = {len(shape) for shape in shapes if 0 in shape}
        return {
            key: value
            for key, value in (live.items() if keys else ())
            if value.expression.shape in shapes
            or len(value.expression.shape) in ranks
            or not keys.isdisjoint(self._key_roots.get(key, ()))
            # An expression over a file cannot be saved, and would withhold the drop of an unrelated array.
            or not (keys.isdisjoint(self._key_upload_roots.get(key, ())) or has_source(value.expression))
        }
