"""The files that show whether a directory of segments mixes two histories of a cluster.

A node has one, which lists the tokens that it has seen and is named after the last. A restore over the
directory overwrites the identity, but leaves that file beside the backup's. The file of a new disk
starts with the earlier tokens of the cluster, so that it continues the file of the disk that it replaces.
"""

import os
from contextlib import suppress
from pathlib import Path

_PREFIX = "history-"


def _read_histories(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.glob(f"{_PREFIX}*")}


def _continues_history(later: bytes, earlier: bytes) -> bool:
    """A token other than 0 determines all that precede it, including those that a node has missed."""
    return later.startswith(earlier) or bool(set(earlier.split()[-1:]).intersection(later.split()) - {b"0"})


def has_diverged_histories(directory: Path) -> bool:
    """Return whether two files of directory exist of which neither continues the other."""
    if len(list(directory.glob(f"{_PREFIX}*"))) < 2:  # A single file need not be readable.
        return False
    histories = _read_histories(directory).values()
    return not any(all(_continues_history(later, earlier) for earlier in histories) for later in histories)


def record_token(
    directory: Path, previous_token: int | None, token: int, earlier_tokens: tuple[int, ...]
) -> None:
    """Continue the history of previous_token, and delete the others. Their segments must be gone."""
    with suppress(OSError):
        histories, new_path = _read_histories(directory), directory / f"{_PREFIX}{token}"
        if list(histories) == [new_path]:
            return
        path = directory / f"{_PREFIX}{previous_token}"
        if path not in histories:
            path = max(histories, key=lambda path: len(histories[path]), default=new_path)
        for other_path in histories.keys() - {path}:
            other_path.unlink()
        if path != new_path or not histories:
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "w") as file:
                file.writelines(f"{item}\n" for item in (*(() if histories else earlier_tokens), token))
            path.rename(new_path)
