"""Publishes a set of renames as one update, with a redo log.

A writer locks its target by renaming its staging directory to the target's lock path, which fails while that
is occupied. It records the plan there, which is the commit, applies it and removes the lock. The owner renews
the lock by changing the mtime of its directory. Whoever sees no renewal for LOCK_IDLE_TIMEOUT renames that
directory, which stops the earlier owner, and completes the plan.

An update of several targets locks all of them, and has one plan in the first lock, to which the others link.
"""

import errno
import json
import os
import stat
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from reorder.durability import sync_path
from reorder.files.chunk_files import add_commit_note
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended, is_owner_name, make_owner_name
from reorder.files.posix import renames
from reorder.files.posix.filesystem import remove_tree
from reorder.files.posix.fingerprints import read_status
from reorder.primitives.nfs import revalidate_directories, suppress_removal

LOCK_SUFFIX = "publishing"
_PLAN_NAME = "plan.json"
_PLAN_FORMAT = 1
_LEADER_LINK_NAME = "leader"
_MIN_POLL_SECONDS = 0.005
_MAX_POLL_SECONDS = 0.1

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
        if not stat.S_ISLNK((status := os.lstat(path)).st_mode):
            status = read_status(path)
        return [status.st_ino, status.st_mtime_ns]
    return None


def _get_identity(path: str) -> list[int] | None:
    """Return the part of the state that a rename keeps. It can change the mtime of a directory."""
    state = _get_state(path)
    return state[:1] if state and os.path.isdir(path) else state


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


def wait_for_lock(lock_path: str, held_directory: str | None = None, follower_name: str = "") -> None:
    """Return once no update is being published, after completing one that was abandoned.

    held_directory is in a lock of the caller, which is renewed meanwhile. With follower_name, only the update
    that the owner of this name has joined counts.
    """
    last_renewal, deadline, delay = None, 0.0, _MIN_POLL_SECONDS
    while os.path.isdir(lock_path):
        if held_directory is not None:
            os.utime(held_directory)
        with suppress_removal():
            if not (owners := os.listdir(lock_path)):
                return
            directory = os.path.join(lock_path, owners[0])
            if not is_owner_name(directory):
                raise FileExistsError(f"{directory} is not the directory of a write; remove it")
            if follower_name and follower_name not in os.listdir(directory):
                return
            status = read_status(directory)
            if (renewal := (directory, status.st_mtime_ns)) != last_renewal:
                last_renewal, deadline = renewal, time.monotonic() + LOCK_IDLE_TIMEOUT
            if has_owner_ended(directory) or time.monotonic() >= deadline:
                # The plan of another user would be applied with the permissions of this one.
                if status.st_uid != os.geteuid():
                    raise PermissionError(
                        f"an interrupted write of uid={status.st_uid} holds {lock_path}; that user must open "
                        "the store with reorder to complete it"
                    )
                release_lock(directory)
                continue
        time.sleep(delay)
        delay = min(2 * delay, _MAX_POLL_SECONDS)


def publish_renames(directory: str, steps: list[Rename]) -> None:
    """Apply steps durably. directory is the owner's directory in the lock, and holds their sources.

    After an error without the note of add_commit_note, no destination has changed or will change.
    """
    plan = [
        PlanStep(
            source and os.path.relpath(source, directory),
            os.path.relpath(destination, directory),
            _get_state(destination),
            os.lstat(source).st_ino if source else None,
        )
        for source, destination in steps
    ]
    new_identities = [_get_identity(source) if source else None for source, _ in steps]
    destinations = [destination for _, destination in steps]
    try:
        _commit_and_apply(directory, steps, plan)
    except BaseException as error:
        is_applied = is_unchanged = False
        with suppress(OSError):
            with suppress_removal():
                release_lock(directory)
            wait_for_lock(os.path.dirname(directory))  # Another program may be completing the plan.
            revalidate_directories(sorted(set(map(os.path.dirname, destinations))))
            is_unchanged = list(map(_get_state, destinations)) == [step.old_state for step in plan]
            _sync_destinations(directory, plan)
            is_applied = list(map(_get_identity, destinations)) == new_identities
        if is_applied and isinstance(error, Exception):
            return
        if not is_unchanged:
            add_commit_note(error, os.path.commonpath(destinations))
        raise


def _commit_and_apply(directory: str, steps: list[Rename], plan: list[PlanStep]) -> None:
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
    """Take over directory, which is in a lock, complete its plan if it has one, and free the lock."""
    lock_path, previous_name = os.path.split(directory)
    if (link := Path(directory, _LEADER_LINK_NAME)).is_symlink():
        revalidate_directories([os.path.dirname(leader_path := _resolve_link(link))])
        wait_for_lock(leader_path, follower_name=previous_name)
    owner_name = make_owner_name()
    renames.rename_path(directory, directory := os.path.join(lock_path, owner_name))
    if _PLAN_NAME in (names := os.listdir(directory)):
        _complete_plan(directory)
    followers = [_resolve_link(Path(directory, name)) for name in names if is_owner_name(name)]
    # Removing the old files can take long, so it happens outside the lock.
    renames.rename_path(directory, discarded_path := lock_path.removesuffix(LOCK_SUFFIX) + owner_name)
    with suppress(OSError):
        os.rmdir(lock_path)
    for follower in followers:  # Each would otherwise have a timeout of its own.
        with suppress(OSError):
            release_lock(follower)
    remove_tree(discarded_path)


def _resolve_link(link: Path) -> str:
    return os.path.normpath(link.parent / link.readlink())


def _complete_plan(directory: str) -> None:
    """Even a plan that has not begun is applied, because a rename of its earlier owner may be in flight."""
    plan_path = Path(directory, _PLAN_NAME)
    plan_format, rows = json.loads(plan_path.read_text())
    if plan_format != _PLAN_FORMAT:
        raise OSError(f"{plan_path} has format={plan_format}, expected {_PLAN_FORMAT}; upgrade reorder")
    plan = [PlanStep(*row) for row in rows]
    steps = _get_remaining_steps(directory, plan)
    try:
        renames.apply_renames(directory, steps)
    except OSError as error:
        # If the first rename is refused, the plan is dropped and the old files remain.
        if any(_get_state(_get_destination(directory, step)) != step.old_state for step in plan):
            error.add_note(
                f"The update in {os.path.dirname(directory)} is partly applied. The next reorder program "
                "that opens its target continues it."
            )
            raise
    with suppress(FileNotFoundError):
        _sync_destinations(directory, plan)


def _get_destination(directory: str, step: PlanStep) -> str:
    return os.path.normpath(os.path.join(directory, step.destination))


def _get_remaining_steps(directory: str, plan: list[PlanStep]) -> list[Rename]:
    """After a change by another program, return no step, or raise if that leaves a part of the update."""
    revalidate_directories(sorted({os.path.dirname(_get_destination(directory, step)) for step in plan}))
    remaining: list[Rename] = []
    changed_paths: list[str] = []
    has_begun = any(name.startswith("previous-") for name in os.listdir(directory))
    has_new_file = has_old_file = has_blocked_step = False
    for index, step in enumerate(plan):
        if index % renames.HEARTBEAT_RENAME_COUNT == 0:
            os.utime(directory)
        source, destination = (
            step.source and os.path.join(directory, step.source),
            _get_destination(directory, step),
        )
        # The source is examined first, so that a concurrent rename counts as applied.
        is_staged = source is None or (_get_state(source) or [])[:1] == [step.new_inode]
        state = _get_state(destination)
        if (state and state[0]) == step.new_inode:
            has_new_file |= state is not None
            continue
        has_old_file |= state is not None and state == step.old_state
        if is_staged and state in (step.old_state, None) and os.path.isdir(os.path.dirname(destination)):
            remaining.append((source, destination))
            continue
        changed_paths.append(destination)
        is_overwritten = (source is None or not is_staged) and state != step.old_state
        has_begun |= is_overwritten and source is not None
        has_blocked_step |= not is_overwritten
    if not changed_paths:
        return remaining
    if (remaining or has_blocked_step) and (has_new_file or (has_begun and has_old_file)):
        raise OSError(
            f"an interrupted update cannot be completed, because another program has changed "
            f"{changed_paths[0]} or its staged form since. The target holds a part of that update. To use it "
            f"as it is, remove {os.path.dirname(directory)}"
        )
    return []
