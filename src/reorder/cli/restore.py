"""The restore command, which copies a backup of data directories and starts a new history in the copy."""

import re
import secrets
import shutil
import subprocess
from pathlib import Path

import click

from reorder.consensus.disk import LOG_FILE_NAME
from reorder.coordinator.config import RESTORED_MARKER_NAME
from reorder.deploy.directories import (
    RESTORE_STAGING_NAME,
    check_restore_complete,
    create_private_directory,
    is_directory_locked,
)
from reorder.durability import sync_ancestors, sync_path
from reorder.errors import ClusterError
from reorder.node.disk_identity import assign_history_id
from reorder.protocol.coordination import ORIGINAL_HISTORY_ID

_HISTORY_ID_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")


@click.command("restore")
@click.option(
    "--backup",
    "backup_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    required=True,
    help="A copy of the data directory of a stopped cluster, or of one of its hosts.",
)
@click.option(
    "--data-directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="An empty or new directory.",
)
@click.option(
    "--history-id", help="The id that the first host's restore printed.  [default: a new random id]"
)
def restore_data_directory(backup_directory: Path, data_directory: Path, history_id: str | None) -> None:
    """Restore a cluster's data directory from a backup. This does not load arrays into a running cluster.

    The copy starts a new history, whose servers refuse every directory of another one. For a cluster on
    several hosts, run the command on each host, and pass the --history-id of the first to the others.
    """
    assigned_id = secrets.token_hex(16) if history_id is None else history_id
    restore_backup(backup_directory, data_directory.expanduser(), assigned_id)
    click.echo(f"Restored {backup_directory} into {data_directory} with history_id={assigned_id}")
    if history_id is None:
        click.echo(f"If the cluster has other hosts, restore theirs with --history-id {assigned_id}")


def restore_backup(backup_directory: Path, data_directory: Path, history_id: str) -> None:
    """Copy backup_directory, and assign history_id to every server's directory in the copy."""
    if not _HISTORY_ID_PATTERN.fullmatch(history_id) or history_id == ORIGINAL_HISTORY_ID:
        raise ValueError(
            f"history_id={history_id!r} must match {_HISTORY_ID_PATTERN.pattern}, and differ from "
            f"{ORIGINAL_HISTORY_ID!r}"
        )
    if data_directory.resolve().is_relative_to(backup_directory.resolve()):
        raise ValueError(f"data_directory={data_directory} must be outside backup={backup_directory}")
    if is_directory_locked(backup_directory):
        raise ClusterError(f"backup={backup_directory} is in use by a running cluster; stop it first")
    check_restore_complete(data_directory)
    create_private_directory(data_directory)
    if names := sorted({path.name for path in data_directory.iterdir()} - {"lost+found"}):
        raise ClusterError(
            f"data_directory={data_directory} must be empty, but has {names[:5]}; move it away, or choose "
            "another one"
        )
    # No server starts in data_directory while this exists.
    (staging_directory := data_directory / RESTORE_STAGING_NAME).mkdir(mode=0o700)
    try:
        # Unlike shutil.copytree, cp keeps hard links. A symbolic link would lead the servers into the backup.
        sources = [path for path in backup_directory.iterdir() if path.name != "lost+found"]
        if sources:
            _run_command("cp", "-RL", "--preserve=mode,timestamps,links", "--", *sources, staging_directory)
        # The backup may be read-only, or on a file system without modes.
        _run_command("chmod", "-R", "u+rwX,go=", "--", staging_directory)
        if not _assign_history_ids(staging_directory, history_id):
            raise ClusterError(f"backup={backup_directory} has no directory of a coordinator or a node")
        _run_command("sync", "--file-system", "--", staging_directory)
    except BaseException:
        shutil.rmtree(staging_directory, ignore_errors=True)
        raise
    for path in list(staging_directory.iterdir()):
        path.rename(data_directory / path.name)
    staging_directory.rmdir()
    sync_path(data_directory)
    sync_ancestors(data_directory)


def _assign_history_ids(directory: Path, history_id: str) -> int:
    """Return the number of servers below directory."""
    log_paths, block_directories = list(directory.rglob(LOG_FILE_NAME)), list(directory.rglob("blocks/"))
    for log_path in log_paths:
        marker_path = log_path.parent / RESTORED_MARKER_NAME
        create_private_directory(marker_path.parent)
        marker_path.touch(0o600)
        marker_path.write_text(history_id)
    for block_directory in block_directories:
        assign_history_id(block_directory, history_id)
    return len(log_paths) + len(block_directories)


def _run_command(*arguments: str | Path) -> None:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise OSError(f"{arguments[0]} exited with code {result.returncode}: {result.stderr[:2000].strip()}")
