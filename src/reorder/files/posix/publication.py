"""Publishes a set of renames as one update, with a redo log.

A writer locks its target by renaming its staging directory to the target's lock path, which fails while that
is occupied. It records the plan there, applies it and removes the lock. Whoever finds an abandoned lock
renames the directory in it, which stops the earlier owner, and completes a partly applied plan.

An update of several targets locks all of them, and has one plan in the first lock, to which the others link.
"""

import errno
import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from reorder.durability import sync_path
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended, is_owner_name, make_owner_name
from reorder.files.posix import renames
from reorder.files.posix.filesystem import remove_tree
from reorder.primitives.nfs import suppress_removal

LOCK_SUFFIX = "publishing"
_PLAN_NAME = "plan.json"
_PLAN_FORMAT = 1
_LEADER_LINK_NAME = "leader"
_POLL_SECONDS = 0.005

Rename = tuple[str | None, str]
"""A staged path, or None for a removal, and its destination."""


class PlanStep(NamedTuple):
    """Paths are relative to the directory of the plan, so that they work at any mount point."""

    source: str | None
    destination: str
    old_state: list[int] | None
    new_inode: int | None


def _get_state(path: str) -> list[int] | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        status = os.lstat(path)
        return [status.st_ino, status.st_mtime_ns]
    return None


def is_abandoned(directory: str, idle_timeout: float) -> bool:
    if has_owner_ended(directory):
        return True
    paths = [Path(directory), *Path(directory).glob("*"), *Path(directory).glob("*/*")]
    return (
        is_owner_name(directory)
        and time.time() - max(os.lstat(path).st_mtime for path in paths) > idle_timeout
    )


def acquire_lock(staging_directory: str, lock_path: str) -> None:
    """Rename staging_directory, which holds one directory with the name of its owner, to lock_path."""
    while True:
        try:
            renames.rename_path(staging_directory, lock_path)
            return
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                raise
        wait_for_lock(lock_path)


def is_locked(lock_path: str) -> bool:
    with suppress_removal():
        return os.path.isdir(lock_path) and bool(os.listdir(lock_path))
    return False


def join_publication(leader_directory: str, directory: str) -> str:
    """Link the owner's directories in two locks. Return the path by which the plan must name directory."""
    link = os.path.join(leader_directory, os.path.basename(directory))
    os.symlink(os.path.relpath(directory, leader_directory), link)
    os.symlink(
        os.path.relpath(os.path.dirname(leader_directory), directory), Path(directory, _LEADER_LINK_NAME)
    )
    for path in (Path(directory), *Path(directory).parents[:2]):
        sync_path(path)
    return link


def wait_for_lock(lock_path: str, requires_plan: bool = False) -> None:
    """Return once no update is being published, after completing one that was abandoned.

    With requires_plan, a writer that may still be waiting for other locks does not count.
    """
    while os.path.isdir(lock_path):
        with suppress_removal():
            if not (owners := os.listdir(lock_path)):
                return
            directory = os.path.join(lock_path, owners[0])
            if not is_owner_name(directory):
                raise FileExistsError(f"{directory} is not the directory of a write; remove it")
            if requires_plan and _PLAN_NAME not in os.listdir(directory):
                return
            if is_abandoned(directory, LOCK_IDLE_TIMEOUT):
                # The plan of another user would be applied with the permissions of this one.
                if (user_id := os.lstat(directory).st_uid) != os.geteuid():
                    raise PermissionError(
                        f"an interrupted write of uid={user_id} holds {lock_path}; that user must open the "
                        "store with reorder to complete it"
                    )
                release_lock(directory)
                continue
        time.sleep(_POLL_SECONDS)


def publish_renames(directory: str, steps: list[Rename]) -> None:
    """Apply steps durably. directory is the owner's directory in the lock, and holds their sources."""
    plan = [
        PlanStep(
            source and os.path.relpath(source, directory),
            os.path.relpath(destination, directory),
            _get_state(destination),
            os.lstat(source).st_ino if source else None,
        )
        for source, destination in steps
    ]
    plan_path = os.path.join(directory, _PLAN_NAME)
    is_one_rename = len(plan) == 1 and not os.path.isdir(steps[0][1])
    if not is_one_rename:
        Path(f"{plan_path}.new").write_text(json.dumps([_PLAN_FORMAT, plan]))
        sync_path(f"{plan_path}.new")
        renames.rename_path(f"{plan_path}.new", plan_path)
        for path in (Path(directory), *Path(directory).parents[:2]):
            sync_path(path)
    if len(steps) > 1:
        _apply_in_subprocess(directory, steps)
    else:
        renames.apply_renames(directory, steps)
    _sync_destinations(directory, plan)
    Path(plan_path).unlink(missing_ok=True)


def _apply_in_subprocess(directory: str, steps: list[Rename]) -> None:
    process = subprocess.run(
        [sys.executable, "-I", "-S", renames.__file__],
        input=json.dumps([directory, steps]),
        text=True,
        capture_output=True,
        start_new_session=True,
    )
    if process.returncode:
        cause = process.stderr.strip().rpartition("\n")[2] or f"returncode={process.returncode}"
        raise OSError(
            f"the renames that publish {os.path.commonpath([step[1] for step in steps])} failed: {cause}"
        )


def _sync_destinations(directory: str, plan: list[PlanStep]) -> None:
    for parent in {os.path.dirname(step.destination) for step in plan}:
        sync_path(os.path.normpath(os.path.join(directory, parent)))


def release_lock(directory: str) -> None:
    """Take over directory, which is in a lock, complete its plan if that has begun, and free the lock."""
    if (link := Path(directory, _LEADER_LINK_NAME)).is_symlink():
        wait_for_lock(os.path.normpath(Path(directory, link.readlink())), requires_plan=True)
    lock_path, owner_name = os.path.dirname(directory), make_owner_name()
    renames.rename_path(directory, directory := os.path.join(lock_path, owner_name))
    plan_path = Path(directory, _PLAN_NAME)
    if plan_path.exists():
        plan_format, rows = json.loads(plan_path.read_text())
        if plan_format != _PLAN_FORMAT:
            raise OSError(f"{plan_path} has format={plan_format}, expected {_PLAN_FORMAT}; upgrade reorder")
        plan = [PlanStep(*row) for row in rows]
        if steps := _get_remaining_steps(directory, plan):
            renames.apply_renames(directory, steps)
        with suppress(FileNotFoundError):
            _sync_destinations(directory, plan)
    # Removing the old files can take long, so it happens outside the lock.
    renames.rename_path(directory, discarded_path := lock_path.removesuffix(LOCK_SUFFIX) + owner_name)
    with suppress(OSError):
        os.rmdir(lock_path)
    remove_tree(discarded_path)


def _get_remaining_steps(directory: str, plan: list[PlanStep]) -> list[Rename]:
    """Return no step if none has begun, or if another program has changed a destination since."""
    remaining: list[Rename] = []
    has_begun = any(name.startswith("previous-") for name in os.listdir(directory))
    for step in plan:
        destination = os.path.normpath(os.path.join(directory, step.destination))
        source, state = step.source and os.path.join(directory, step.source), _get_state(destination)
        if (state and state[0]) == step.new_inode:
            has_begun = True
        elif state in (step.old_state, None) and os.path.isdir(os.path.dirname(destination)):
            remaining.append((source, destination))
        else:
            return []
    is_intact = all(source is None or os.path.lexists(source) for source, _ in remaining)
    return remaining if has_begun and is_intact else []
