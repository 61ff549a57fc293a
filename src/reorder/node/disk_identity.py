"""The files that tell which node, in which history of a cluster, wrote the segments beside them."""

import logging
import os
import secrets
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import DecodeError, Struct, json

from reorder.durability import check_ownership, sync_path
from reorder.errors import ClusterError
from reorder.protocol.cluster import HistoryPosition
from reorder.protocol.coordination import ORIGINAL_HISTORY_ID
from reorder.protocol.identifiers import ID_BITS_PER_EPOCH
from reorder.storage.segment import find_conflicting_segments, list_version_ids
from reorder.storage.store import BlockStore

logger = logging.getLogger(__name__)

IDENTITY_FILE_NAMES = ("identity", "identity.copy")
_FILE_BYTES = 512
"""One sector is overwritten in place, which is atomic and needs no free space."""
_TOKEN_PREFIX = "history-"
"""One file is named after the latest token. A copy over the directory adds the file of its own token."""


class _Content(Struct):
    node_id: str | None
    position: HistoryPosition
    history_id: str = ORIGINAL_HISTORY_ID


def _list_epochs(directory: Path) -> dict[Path, int]:
    """Return the epoch of each segment. Cached blocks have epoch 0, and are omitted."""
    epochs = {path: value >> ID_BITS_PER_EPOCH for path, value in list_version_ids(directory).items()}
    return {path: epoch for path, epoch in epochs.items() if epoch}


def _read_content(directory: Path, last_epoch: int) -> _Content | None:
    """The copy replaces a missing or corrupt file, but not one that an operator has emptied."""
    is_corrupt = False
    for name in IDENTITY_FILE_NAMES:
        with suppress(FileNotFoundError):
            if not (data := (directory / name).read_bytes()).strip():
                return None
            with suppress(DecodeError, UnicodeDecodeError):
                return json.decode(data, type=_Content)
            is_corrupt = True
    # Releases up to 0.3 have neither these files nor tokens.
    return None if is_corrupt else _Content(None, HistoryPosition(0, last_epoch, 0))


def _write_content(directory: Path, content: _Content, is_durable: bool) -> None:
    flags = os.O_WRONLY | os.O_CREAT | (os.O_SYNC if is_durable else 0)
    for name in IDENTITY_FILE_NAMES:
        path = directory / name
        is_linked = (
            path.exists() and path.stat().st_nlink > 1
        )  # A backup by hard links must keep its content.
        new_path = path.with_name(f"{name}.{secrets.token_hex(8)}") if is_linked else path
        with open(os.open(new_path, flags | (os.O_SYNC * is_linked), 0o600), "wb") as file:
            check_ownership()
            file.write(json.encode(content).ljust(_FILE_BYTES))
        if is_linked:
            check_ownership()
            new_path.replace(path)
            sync_path(directory)


def _list_token_files(directory: Path) -> dict[int, Path]:
    paths = {path.name.removeprefix(_TOKEN_PREFIX): path for path in directory.glob(f"{_TOKEN_PREFIX}*")}
    return {int(suffix): path for suffix, path in paths.items() if suffix.isdecimal()}


def assign_history_id(directory: Path, history_id: str) -> None:
    """Make the segments of a restored directory part of the history with history_id."""
    epochs = _list_epochs(directory)
    if epochs and (content := _read_content(directory, max(epochs.values()))) is not None:
        _write_content(directory, _Content(content.node_id, content.position, history_id), is_durable=False)


class DiskIdentity:
    def __init__(
        self, directory: Path, node_id: str, check_directory: Callable[[], None] = lambda: None
    ) -> None:
        self._directory = directory
        self._node_id = node_id
        self._check_directory = check_directory
        self._recorded_content: _Content | None = None
        self._has_failed = False
        self.history_id: str | None = None
        self.tokens: tuple[int, ...] = ()
        """Both are set by load_position, for the coordinators to check."""
        self.orphan_paths: set[Path] = set()
        """Segments that are newer than the identity, as on a disk that was rolled back by a copy. The store
        must ignore them. They are renamed only once the coordinators have accepted the position."""

    def load_position(self) -> HistoryPosition | None:
        """Return None if any cluster may take this node. Raise if the segments belong to another node."""
        directory = self._directory
        if not (epochs := _list_epochs(directory)):
            return None
        if (content := _read_content(directory, max(epochs.values()))) is None:
            logger.warning(
                "%s/identity is empty or corrupt, so the segments' origin is not checked", directory
            )
            return None
        if content.node_id not in (None, self._node_id):
            raise ClusterError(
                f"{directory} has the blocks of node_id={content.node_id}, but this node has "
                f"node_id={self._node_id}; restore the directory's name, or remove it"
            )
        self.orphan_paths = {path for path in epochs if epochs[path] > content.position.epoch}
        if names := [path.name for path in find_conflicting_segments(epochs.keys() - self.orphan_paths)]:
            raise ClusterError(
                f"{directory} has segments of one block with different contents, {names}, as after a copy "
                "over another history; use `reorder restore`, or delete the older file if nothing was copied"
            )
        if self.orphan_paths:
            logger.warning(
                "%d segments are newer than %s/identity, and are not used", len(self.orphan_paths), directory
            )
        self.history_id, self.tokens = content.history_id, tuple(_list_token_files(directory))
        return content.position

    def record_position(self, position: HistoryPosition, history_id: str, store: BlockStore) -> None:
        """Write position. A new epoch is durable before any segment that the store writes later."""
        previous = None if self._has_failed else self._recorded_content
        if (content := _Content(self._node_id, position, history_id)) != previous:
            is_new_epoch = previous is None or position.epoch != previous.position.epoch
            self._recorded_content, self._has_failed = content, False
            store.submit_write(partial(self._write_files, content, is_new_epoch))

    def rewrite_file(self, store: BlockStore) -> None:
        """The file may have been deleted, together with the segments that a final save writes again."""
        if self._recorded_content is not None:
            store.submit_write(partial(self._write_files, self._recorded_content, True))

    def _write_files(self, content: _Content, is_new_epoch: bool) -> None:
        try:
            self._check_directory()
            for path in list(self.orphan_paths):
                with suppress(FileNotFoundError):
                    path.rename(path.with_suffix(".orphan"))
                self.orphan_paths.remove(path)
            if is_new_epoch:
                with suppress(OSError):  # A full disk must not prevent the write of the identity.
                    self._record_token(content.position.token)
            _write_content(self._directory, content, is_new_epoch)
        except OSError as error:
            logger.debug("Cannot write %s/identity: %s", self._directory, error)
            self._has_failed = True

    def _record_token(self, token: int) -> None:
        token_path = self._directory / f"{_TOKEN_PREFIX}{token}"
        for path in _list_token_files(self._directory).values():
            path.rename(token_path)
        token_path.touch(0o600)
        token_path.write_text(f"{token}\n")
