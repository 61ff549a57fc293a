"""The file that tells which node, in which history of a cluster, wrote the segments beside it."""

import logging
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import DecodeError, Struct, json

from reorder.errors import ClusterError
from reorder.node.history_files import has_diverged_histories, record_token
from reorder.protocol.cluster import HistoryPosition
from reorder.protocol.identifiers import ID_BITS_PER_EPOCH
from reorder.storage.segment import find_conflicting_segments, list_version_ids
from reorder.storage.store import BlockStore

logger = logging.getLogger(__name__)

_FILE_NAME = "identity"
_FILE_BYTES = 512
"""One sector is overwritten in place, which is atomic and needs no free space."""


class _Content(Struct):
    node_id: str
    position: HistoryPosition


class _Manifest(Struct):
    """The segments that a node had when it stopped. Another history can use the same epochs and keys."""

    position: HistoryPosition
    segment_names: set[str]


class DiskIdentity:
    def __init__(
        self, directory: Path, node_id: str, check_directory: Callable[[], None] = lambda: None
    ) -> None:
        self._check_directory = check_directory
        self._path = directory / _FILE_NAME
        self._copy_path = self._path.with_suffix(".copy")
        self._manifest_path = directory / "manifest"
        self._node_id = node_id
        self._position: HistoryPosition | None = None
        self._has_failed = False
        self._written_token: int | None = None
        self.earlier_tokens: tuple[int, ...] = ()
        """Those of the latest View. A new history file starts with them."""
        self.orphan_paths: set[Path] = set()
        """Segments of another history, as after a restore over the directory. The store must ignore them.
        They are renamed only once the coordinators have accepted the file's position."""

    def load_position(self) -> HistoryPosition | None:
        """Return None if any cluster may take this node. Raise if the segments belong to another node."""
        epochs = {
            path: value >> ID_BITS_PER_EPOCH for path, value in list_version_ids(self._path.parent).items()
        }
        if not (epoch := max(epochs.values(), default=0)):
            with suppress(OSError, DecodeError, UnicodeDecodeError):  # It selects the history to continue.
                self._written_token = self._read_content().position.token
            return None
        try:
            content = self._read_content()
        except FileNotFoundError:
            self._check_segment_conflicts(epochs)
            return HistoryPosition(0, epoch, 0)  # Releases up to 0.3 have neither this file nor tokens.
        except (DecodeError, UnicodeDecodeError):
            logger.warning("%s is empty or corrupt, so the origin of the segments is not checked", self._path)
            return None
        if content.node_id != self._node_id:
            raise ClusterError(
                f"{self._path.parent} has the blocks of node_id={content.node_id}, but this node has "
                f"node_id={self._node_id}; restore the directory's name, or remove it"
            )
        self.orphan_paths = {path for path in epochs if epochs[path] > content.position.epoch}
        if (segment_names := self._read_manifest(content.position)) is not None:
            self.orphan_paths.update(path for path in epochs if path.name not in segment_names)
        elif has_diverged_histories(self._path.parent):
            raise ClusterError(
                f"{self._path.parent} has segments of two histories of the cluster, and no manifest that "
                "tells them apart; restore the backup into empty directories"
            )
        else:
            self._check_segment_conflicts(epochs)
        if self.orphan_paths:
            logger.warning(
                "%d segments are from another history than %s, and are not used",
                *(len(self.orphan_paths), self._path),
            )
        self._position, self._written_token = content.position, content.position.token
        return content.position

    def _check_segment_conflicts(self, epochs: dict[Path, int]) -> None:
        """Detect a history that has left no history file. Cached blocks have epoch 0, and are exempt."""
        paths = (path for path, epoch in epochs.items() if epoch and path not in self.orphan_paths)
        if names := [path.name for path in find_conflicting_segments(paths)]:
            raise ClusterError(
                f"{self._path.parent} has segments of one block with different contents, {names}, as after a "
                "restore over another history; restore the backup into empty directories, or delete the "
                "older file if nothing was restored"
            )

    def _read_manifest(self, position: HistoryPosition) -> set[str] | None:
        with suppress(FileNotFoundError, DecodeError, UnicodeDecodeError):
            manifest = json.decode(self._manifest_path.read_bytes(), type=_Manifest)
            if manifest.position == position:  # Otherwise the node has run since, and was killed.
                return manifest.segment_names
        return None

    def _read_content(self) -> _Content:
        """The copy replaces a missing or corrupt file, but not one that an operator has emptied."""
        with suppress(FileNotFoundError):
            data = self._path.read_bytes()
            try:
                return json.decode(data, type=_Content)
            except (DecodeError, UnicodeDecodeError):
                if not (data.strip() and self._copy_path.exists()):
                    raise
        return json.decode(self._copy_path.read_bytes(), type=_Content)

    def record_position(self, position: HistoryPosition | None, store: BlockStore) -> None:
        """Write position. A new epoch is durable before any segment that the store writes later."""
        previous = None if self._has_failed else self._position
        if position is not None and position != previous:
            is_new_epoch = previous is None or position.epoch != previous.epoch
            self._position, self._has_failed = position, False
            data = json.encode(_Content(self._node_id, position)).ljust(_FILE_BYTES)
            store.submit_write(
                partial(self._write_file, data, position.token, self.earlier_tokens, is_new_epoch)
            )

    def rewrite_file(self, store: BlockStore) -> None:
        """The file may have been deleted, together with the segments that a final save writes again."""
        position, self._position = self._position, None
        self.record_position(position, store)

    def write_manifest(self) -> None:
        """Call this after the store has closed. A torn file is not valid JSON, and is ignored."""
        if self._position is not None:
            try:
                self._check_directory()
                names = {path.name for path in list_version_ids(self._path.parent).keys() - self.orphan_paths}
                flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
                with open(os.open(self._manifest_path, flags, 0o600), "wb") as file:
                    file.write(json.encode(_Manifest(self._position, names)))
            except OSError as error:
                logger.warning("Cannot write %s: %s", self._manifest_path, error)

    def _write_file(self, data: bytes, token: int, earlier_tokens: tuple[int, ...], is_durable: bool) -> None:
        flags = os.O_WRONLY | os.O_CREAT | (os.O_SYNC if is_durable else 0)
        try:
            self._check_directory()
            for path in list(self.orphan_paths):
                with suppress(FileNotFoundError):
                    path.rename(path.with_suffix(".orphan"))
                self.orphan_paths.remove(path)
            if is_durable:
                record_token(self._path.parent, self._written_token, token, earlier_tokens)
                self._written_token = token
            for path in (self._path, self._copy_path):
                with open(os.open(path, flags, 0o600), "wb") as file:
                    file.write(data)
        except OSError as error:
            logger.debug("Cannot write %s: %s", self._path, error)
            self._has_failed = True
