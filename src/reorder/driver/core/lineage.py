"""Finds the live arrays that may replace a dropped durable array. In doubt, an array is a successor.

The driver cannot tell `x = f(x)` from `y = f(x); del x`, so every array that has ever held a value computed
from x succeeds it. So does every array that is written after the client has read x, as in
`x = linspace(0, x.max().item())`. The array that is written just before the drop succeeds x if it is untraced
and has the same shape, or if x has no version to trace.

The other arrays of its shape from that line are only possible replacements, which no commit has to save.
"""

from collections.abc import Collection, Container, Iterable, Mapping

from reorder.driver.entry import Entry, StageRecord
from reorder.driver.launch import Value
from reorder.primitives.expressions import Expression, has_source, iterate_leaves
from reorder.protocol.messages import RESULT_CHANNEL
from reorder.protocol.version import Version

_NO_KEYS: frozenset[str] = frozenset()


def _collect_leaf_payloads(expressions: Iterable[Expression]) -> dict[int, bytes]:
    """Return the constants and file references in expressions, by identity."""
    leaves = (leaf for expression in expressions for leaf in iterate_leaves(expression))
    return {id(data): data for leaf in leaves for data in leaf.get_payloads()}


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
        self._root_payloads: dict[str, dict[int, bytes]] = {}
        """By root that has no version, the leaves of its expression."""
        self._last_write: tuple[str, Value] | None = None
        self._last_line: tuple[str, int] | None = None
        self._line_keys: dict[tuple[int, ...], set[str]] = {}
        """By shape, the keys that _last_line has written."""
        self._dropped_saved_keys: set[str] = set()
        """Until their drop commits."""
        self.replacement_shapes: dict[str, tuple[int, ...]] = {}
        """By key, of the arrays that may have taken the name of a saved one, as in `x = f(y)`."""
        self.uncertain_roots: set[str] = set()
        """The roots that an array has only because of a drop after its write. It may be unrelated."""
        self._read_versions: set[Version] = set()
        """The client has read them, possibly before they were durable."""
        self._read_roots = _NO_KEYS
        self._key_read_roots: dict[str, frozenset[str]] = {}
        """Like _key_roots, but through a read and a later write, which may be unrelated."""
        self._uploaded_versions: set[Version] = set()
        """Computed from data that the client has uploaded after a read of a root."""

    def _find_roots(self, versions: Iterable[Version]) -> frozenset[str]:
        return _NO_KEYS.union(*(self._version_roots.get(item, ()) for item in versions)) & self.root_keys

    def _find_payload_roots(self, expressions: Iterable[Expression]) -> set[str]:
        if not self._root_payloads:
            return set()
        payload_ids = _collect_leaf_payloads(expressions).keys()
        return {key for key, payloads in self._root_payloads.items() if not payload_ids.isdisjoint(payloads)}

    def _find_stage_roots(self, record: StageRecord) -> frozenset[str]:
        operands = (operand.expression for operand in record.stage.operands)
        return self._find_roots(record.inputs) | self._find_payload_roots(operands)

    def record_read(self, versions: Collection[Version], expressions: Iterable[Expression]) -> None:
        self._read_versions.update(versions)
        self._read_roots |= self._find_roots(versions) | self._find_payload_roots(expressions)

    def record_write(self, key: str, value: Value, extra_roots: Iterable[str] = ()) -> None:
        roots = self._find_roots(value.versions) | self._find_payload_roots([value.expression])
        if not (roots := roots.union(self._key_roots.get(key, ()), [key], extra_roots) & self.root_keys):
            return
        if key in self.root_keys and (
            self._read_roots & roots.union(self._key_read_roots.get(key, ()))
            or self._read_versions.intersection(value.versions)
        ):
            self._read_roots |= {key}
        self._key_roots[key], self._shapes[key] = roots, value.expression.shape
        self._version_roots.update(dict.fromkeys(value.versions, roots))
        if key in self.root_keys and not value.versions:
            self._root_payloads[key] = _collect_leaf_payloads([value.expression])
        if not value.versions or 0 in value.expression.shape:
            for root in roots:
                self._untraced_shapes.setdefault(root, set()).add(value.expression.shape)

    def _record_last_write(self, key: str, value: Value) -> None:
        if value.origin.line != self._last_line:
            self._forget_last_writes()
        self._last_write, self._last_line = (key, value), value.origin.line
        self._line_keys.setdefault(value.expression.shape, set()).add(key)

    def _forget_last_writes(self) -> None:
        self._last_write, self._line_keys = None, {}

    def _record_replacements(self, key: str, is_saved: bool) -> None:
        """The drop of key counts only if it is saved, or if the next commit would have made it so."""
        shapes = []
        if is_saved:
            self._dropped_saved_keys.add(key)
        if key in self._shapes and (is_saved or self._dropped_saved_keys & self._key_roots[key]):
            shapes.append(self._shapes[key])
        if key in self.replacement_shapes:
            shapes.append(self.replacement_shapes[key])
            if self._last_write is not None:  # As in `x = x.sum()`, which is traced only if x is a root.
                shapes.append(self._last_write[1].expression.shape)
        for shape in shapes:
            self.replacement_shapes.update(dict.fromkeys(self._line_keys.pop(shape, ()), shape))

    def _record_drop(self, key: str) -> None:
        if (write := self._last_write) is None or write[0] == key:
            self._last_write = None
            return
        if self._shapes.get(key) in self._untraced_shapes.get(key, ()) or (
            write[0] not in self._key_roots and write[1].expression.shape == self._shapes.get(key)
        ):
            self.uncertain_roots |= self._key_roots[key].difference(self._key_roots.get(write[0], ()))
            self.record_write(*write, self._key_roots[key])

    def record_entry(self, entry: Entry, saved_keys: Container[str]) -> None:
        if not self.root_keys:
            self._forget_last_writes()
            return
        # The records of a cache plan read cached versions, which have no roots.
        ordinary_records = (entry.cache_plan and entry.cache_plan.ordinary_records) or entry.records
        outputs: set[Version] = set()
        for records, writes in entry.launch_steps or [(ordinary_records, list(entry.writes.items()))]:
            for record in records:
                versions = [output.version for output in record.stage.outputs]
                outputs.update(versions)
                if roots := self._find_stage_roots(record):
                    self._version_roots.update(dict.fromkeys(versions, roots))
                if self._read_roots and (
                    record.stage.is_upload or not self._uploaded_versions.isdisjoint(record.inputs)
                ):
                    self._uploaded_versions.update(versions)
            for key, value in writes:
                if value is not None:
                    self.record_write(key, value)
                if value is None or value.release_index:
                    self._record_replacements(key, key in saved_keys)
                    self._record_drop(key)
                    continue
                self._record_last_write(key, value)
                if self._read_roots:
                    self._key_read_roots[key] = self._read_roots
        for index in {output.key[1] for output in entry.outputs if output.channel == RESULT_CHANNEL}:
            # The tasks have sent arrays of Python objects to the client. Writers of files have no outputs.
            if entry.records[index].stage.outputs:
                self._read_roots |= self._find_stage_roots(entry.records[index])
        for version in outputs.difference(entry.get_output_versions()):
            self.forget_version(version)

    def forget_version(self, version: Version) -> None:
        self._version_roots.pop(version, None)
        self._read_versions.discard(version)
        self._uploaded_versions.discard(version)

    def retain_versions(self, versions: Container[Version]) -> None:
        self._forget_last_writes()
        self._dropped_saved_keys.clear()
        for version in self._read_versions.union(self._version_roots, self._uploaded_versions):
            if version not in versions:
                self.forget_version(version)

    def retain_keys(self, retired: Container[str], committed: Container[str]) -> None:
        for key in [key for key in self._key_roots if key not in retired and key not in committed]:
            del self._key_roots[key], self._shapes[key]
            self._untraced_shapes.pop(key, None)
            self._root_payloads.pop(key, None)
        self._key_read_roots = {
            key: roots for key, roots in self._key_read_roots.items() if key in retired or key in committed
        }
        self._line_keys = {
            shape: live_keys
            for shape, keys in self._line_keys.items()
            if (live_keys := {key for key in keys if key in retired})
        }
        self._dropped_saved_keys = {
            key for key in self._dropped_saved_keys if key in committed and key not in retired
        }
        self._read_roots &= self.root_keys
        self.uncertain_roots &= self.root_keys

    def retain_replacements(self, retired: Container[str], decided_keys: Container[str]) -> None:
        self.replacement_shapes = {
            key: shape
            for key, shape in self.replacement_shapes.items()
            if key in retired and key not in decided_keys
        }

    def find_successors(
        self, dropped_keys: Iterable[str], live: Mapping[str, Value], requires_upload: bool = False
    ) -> dict[str, Value]:
        """Any array of its shape succeeds an untraced value, and any of its rank succeeds an empty one.

        With requires_upload, an array that was written after a read counts only if it has uploaded data.
        """
        keys = set(dropped_keys)
        shapes = {shape for key in keys for shape in self._untraced_shapes.get(key, ())}
        ranks = {len(shape) for shape in shapes if 0 in shape}
        return {
            key: value
            for key, value in (live.items() if keys else ())
            if value.expression.shape in shapes
            or len(value.expression.shape) in ranks
            or not keys.isdisjoint(self._key_roots.get(key, ()))
            or not keys.isdisjoint(self._get_read_roots(key, value, requires_upload))
        }

    def _get_read_roots(self, key: str, value: Value, requires_upload: bool) -> frozenset[str]:
        """An expression over a file cannot be saved, and would withhold the drop of an unrelated array."""
        roots = self._key_read_roots.get(key)
        if not roots or (requires_upload and self._uploaded_versions.isdisjoint(value.versions)):
            return _NO_KEYS
        return _NO_KEYS if has_source(value.expression) else roots

    def is_traced(self, key: str, value: Value) -> bool:
        """Return whether key was computed from a root, or from data that was uploaded after a read of one."""
        roots = self._key_roots.get(key, _NO_KEYS) - {key}  # An attempt to save key has made it a root.
        return bool(roots) or not self._uploaded_versions.isdisjoint(value.versions)

    def find_ancestors(self, keys: Iterable[str], live: Mapping[str, Value]) -> set[str]:
        """Return those of keys from which one of live has been computed."""
        return set(keys) & _NO_KEYS.union(*{self._key_roots.get(key, _NO_KEYS) for key in live})

    def find_predecessors(
        self, keys: Collection[str], live: Mapping[str, Value], requires_upload: bool = False
    ) -> set[str]:
        """Return those of keys for which find_successors is not empty, in a single pass over live.

        With requires_upload, the shape of an untraced value does not count either.
        """
        shapes = set() if requires_upload else {value.expression.shape for value in live.values()}
        ranks = set(map(len, shapes))
        read_roots = _NO_KEYS.union(*{self._get_read_roots(*item, requires_upload) for item in live.items()})
        return self.find_ancestors(keys, live).union(
            key
            for key in keys
            if key in read_roots
            or any(
                shape in shapes or (0 in shape and len(shape) in ranks)
                for shape in self._untraced_shapes.get(key, ())
            )
        )
