"""Builds the new files of a target in a staging directory, and moves them into the target as one update.

An attempt to write the target NAME owns .NAME.reorder-OWNER/OWNER beside it, or .reorder-OWNER/OWNER inside a
directory that cannot be renamed, such as a mount point or the root of a project quota:

    temporary/  files that are still being written
    staged      the new file, or the new and changed files of a directory. An empty file marks a removal
"""

import errno
import glob
import os
import secrets
import stat
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from reorder.driver.entry import EntryState
from reorder.driver.frontend.session import get_session, is_session_deferred
from reorder.durability import sync_ancestors, sync_path
from reorder.errors import ClusterError
from reorder.files.chunk_files import FileWrite, add_commit_note, make_conflict_error
from reorder.files.owners import STAGING_IDLE_TIMEOUT, has_owner_ended, is_owner_name, make_owner_name
from reorder.files.posix.descriptors import reopen_temporary_files
from reorder.files.posix.filesystem import (
    copy_inner_permissions,
    copy_permissions,
    get_mount_id,
    get_quota_project,
    remove_tree,
)
from reorder.files.posix.fingerprints import read_status
from reorder.files.posix.publication import (
    LOCK_SUFFIX,
    Rename,
    acquire_lock,
    is_locked,
    join_publication,
    publish_renames,
    release_lock,
    wait_for_lock,
)
from reorder.files.posix.renames import rename_path
from reorder.files.zarr_keys import STAGING_PREFIX, get_publication_rank, is_foreign_entry
from reorder.primitives.contexts import contextmanager
from reorder.primitives.nfs import revalidate_directories

_MAX_NAME_BYTES = 128
_WRITE_BUFFER_BYTES = 1 << 18
_COMMIT_POLL_SECONDS = 0.05
_MAX_REMOVAL_ATTEMPTS = 5

_retained_directories: set[str] = set()
"""The staging directories of interrupted writes whose launches have not committed."""


class StagedFileWriter(NamedTuple):
    """See chunk_files.FileWriter.

    An open descriptor would follow its file through publication, so a file enters directory only once it is
    complete. Publication begins by removing temporary_directory, and that rename then fails. Renaming the
    directories would not suffice, because another NFS client reaches them by its cached handles.
    """

    directory: str
    temporary_directory: str

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        prefix = f"{self.temporary_directory}/{secrets.token_hex(8)}"
        names: dict[str, str] = {}
        for name, buffers in writes:
            names[temporary_path := f"{prefix}-{len(names)}"] = name
            with open(temporary_path, "xb", buffering=_WRITE_BUFFER_BYTES) as file:
                file.writelines(buffers)
        for temporary_path in names:
            sync_path(temporary_path)
        subdirectories = {
            name[:end] for name in names.values() for end in range(len(name)) if name[end] == "/"
        }
        # os.makedirs would recreate the staging directory of an attempt that has ended.
        for subdirectory in sorted(subdirectories):
            with suppress(FileExistsError):
                os.mkdir(f"{self.directory}/{subdirectory}")
        for temporary_path, name in names.items():
            rename_path(temporary_path, f"{self.directory}/{name}")
        for subdirectory in ("", *subdirectories):
            sync_path(f"{self.directory}/{subdirectory}")


class Attempt:
    """One try at writing target. Use begin_attempt."""

    def __init__(self, target: str) -> None:
        self.target = target
        self._is_inside = os.path.isdir(target) and not (
            _is_renamable(target) and get_quota_project(target) == get_quota_project(os.path.dirname(target))
        )
        prefix = _get_prefixes(target)[self._is_inside]
        self._owner_name = make_owner_name()
        self._staging_directory = prefix + self._owner_name
        self._lock_path = prefix + LOCK_SUFFIX
        self._directory = os.path.join(self._staging_directory, self._owner_name)
        self._target_identity = _get_identity(target)
        self.is_published = False

    @property
    def staged_path(self) -> str:
        return os.path.join(self._directory, "staged")

    @property
    def temporary_directory(self) -> str:
        return os.path.join(self._directory, "temporary")

    def create_directories(self) -> None:
        if os.path.exists(self.target):
            if not os.access(self.target, os.W_OK, effective_ids=True):
                raise PermissionError(errno.EACCES, "the target is not writable", self.target)
            if not self._is_inside and not _is_renamable(self.target):
                raise PermissionError(
                    f"{self.target} cannot be replaced atomically, because it is a mount point or its "
                    "directory does not let this user rename it"
                )
        os.makedirs(self._directory)
        if os.path.isdir(self.target):
            # New files inherit the group and the default access control list of the target.
            copy_permissions(self.target, self._directory)
            status = os.stat(self._directory)
            if status.st_uid != os.geteuid():
                os.chown(self._directory, os.geteuid(), -1)
            group_bit = stat.S_ISGID if status.st_gid != os.getegid() else 0
            os.chmod(self._directory, stat.S_IMODE(status.st_mode) | stat.S_IRWXU | group_bit)
        elif os.path.exists(self.target):
            os.chmod(self._directory, stat.S_IMODE(os.stat(self._directory).st_mode) & ~0o077)
        os.mkdir(self.temporary_directory)

    def renew_lock(self) -> None:
        """Show progress to the programs that wait for this attempt."""
        os.utime(self._directory)

    def remove_idle_attempts(self, directories: Iterable[str]) -> None:
        """The mtime of this attempt's new directory tells the present time of the file server."""
        present_time = os.stat(self._directory).st_mtime
        for directory in directories:
            with suppress(OSError):
                paths = [Path(directory), *Path(directory).glob("*"), *Path(directory).glob("*/*")]
                if present_time - max(os.lstat(path).st_mtime for path in paths) > STAGING_IDLE_TIMEOUT:
                    _remove_staging_directory(directory)

    def publish(
        self,
        replaced: Collection[str] = ("",),
        validate: Callable[[], None] | None = None,
        node_paths: Collection[str] = (),
    ) -> None:
        """Move the staged files, which the caller has made durable, into the target.

        The paths in replaced, relative to the target, lose their old contents. validate runs while other
        writers are excluded, and may raise to leave the target unchanged. They include the writers of
        the directories above the target, and of those in node_paths, which are relative to it.
        """
        if steps := self._lock_and_plan(replaced, validate, node_paths):
            publish_renames(self._directory, steps)
            self.is_published = True
        if self._target_identity is None:
            sync_ancestors(self.target)

    def _lock_and_plan(
        self, replaced: Collection[str], validate: Callable[[], None] | None, node_paths: Collection[str]
    ) -> list[Rename]:
        if not os.path.isdir(self.temporary_directory):
            raise FileNotFoundError(f"the staging directory of {self.target} was removed during the write")
        for _ in range(_MAX_REMOVAL_ATTEMPTS):  # A late task may be adding files.
            if os.path.isdir(self.temporary_directory):
                remove_tree(self.temporary_directory)
        for path in replaced:
            copy_inner_permissions(os.path.join(self.target, path), os.path.join(self.staged_path, path))
        self._exclude_writers(node_paths)
        revalidate_directories(self._iterate_updated_directories(replaced))
        if _get_identity(self.target) != self._target_identity:
            raise make_conflict_error(self.target)
        if validate is not None:
            validate()
        for path in replaced:
            os.makedirs(os.path.dirname(os.path.join(self.staged_path, path).rstrip("/")), exist_ok=True)
        steps = sorted(self._plan_renames("", replaced), key=lambda step: get_publication_rank(step[1]))
        self._check_destinations(steps)
        for source, destination in steps:
            if source and os.path.exists(destination) and os.path.isdir(source) == os.path.isdir(destination):
                copy_permissions(destination, source)
        return steps

    def _iterate_updated_directories(self, replaced: Collection[str]) -> Iterator[str]:
        """Yield the directories of the target whose entries decide the conflicts and the plan."""
        for directory, subdirectory_names, _ in os.walk(self.staged_path):
            path = directory.removeprefix(self.staged_path).lstrip("/")
            yield os.path.join(self.target, path)
            if path in replaced:
                subdirectory_names.clear()

    def _exclude_writers(self, node_paths: Collection[str]) -> None:
        """Each writer takes its lock before it looks for the other's, and the inner one yields."""
        lock_paths = _list_lock_paths(self.target)
        index = lock_paths.index(self._lock_path)
        locked_directory = os.path.join(self._lock_path, self._owner_name)
        while True:
            self.renew_lock()
            acquire_lock(self._staging_directory, self._lock_path)
            _revalidate_locks(lock_paths)
            if (outer_path := next(filter(is_locked, lock_paths[:index]), None)) is None:
                break
            os.renames(locked_directory, self._directory)
            wait_for_lock(outer_path)
        self._directory = locked_directory
        prefixes = [prefix for path in node_paths for prefix in _get_prefixes(f"{self.target}/{path}")]
        inner_paths = [*lock_paths[index + 1 :], *(prefix + LOCK_SUFFIX for prefix in prefixes)]
        _wait_for_locks(inner_paths, locked_directory)

    def _plan_renames(self, path: str, replaced: Collection[str]) -> Iterator[Rename]:
        source, destination = (
            os.path.join(root, path).rstrip("/") for root in (self.staged_path, self.target)
        )
        if path in replaced and not (self._is_inside and not path):
            if os.path.exists(source) or os.path.lexists(destination):
                yield source if os.path.exists(source) else None, destination
        elif not os.path.isdir(source):
            if os.path.getsize(source):
                yield source, destination
            elif os.path.lexists(destination):
                yield None, destination
        elif os.path.isdir(destination):
            self.renew_lock()
            names = set(list_staged_names(source))
            if path in replaced:
                replaced = names | {name for name in os.listdir(destination) if not is_foreign_entry(name)}
            names.update(os.path.basename(item) for item in replaced if os.path.dirname(item) == path)
            for name in sorted(names):
                yield from self._plan_renames(os.path.join(path, name), replaced)
        else:
            _prepare_new_directory(source)
            yield source, destination

    def _check_destinations(self, steps: list[Rename]) -> None:
        """Raise for a rename that would fail, while the target is still unchanged."""
        mount_id, project_id = get_mount_id(self._directory), get_quota_project(self._directory)
        for parent in {os.path.dirname(destination) for _, destination in steps}:
            if not os.access(parent, os.W_OK, effective_ids=True):
                raise PermissionError(errno.EACCES, "the directory is not writable", parent)
            if get_mount_id(parent) != mount_id:
                raise OSError(errno.EXDEV, f"the directory is on another mount than {self.target}", parent)
            if get_quota_project(parent) not in (0, project_id):
                raise OSError(
                    errno.EXDEV, f"the directory has another quota project than {self.target}", parent
                )
        for _, destination in steps:
            if (
                os.path.isdir(destination)
                and not os.path.islink(destination)
                and not _is_renamable(destination)
            ):
                raise PermissionError(errno.EACCES, "the directory cannot be renamed", destination)

    def close(self) -> None:
        """Free the lock and remove the staging directory. After an error, a later write does that."""
        with suppress(OSError):
            release_lock(os.path.join(self._lock_path, self._owner_name))
        if self._staging_directory not in _retained_directories:
            with suppress(OSError):
                _remove_staging_directory(self._staging_directory)

    def retain_until_commit(self) -> None:
        """Keep the staging directory while a node loss can replay the launch that wrote to it."""
        if is_session_deferred():
            return
        try:
            (session := get_session()).check_open()
        except ClusterError:
            return
        if (entry := session.queue.last_staging_entry) is None:
            return

        def remove_after_commit() -> None:
            while entry.state != EntryState.COMMITTED and not session.is_closed:
                time.sleep(_COMMIT_POLL_SECONDS)
            _remove_staging_directory(self._staging_directory)
            _retained_directories.discard(self._staging_directory)

        _retained_directories.add(self._staging_directory)
        threading.Thread(target=remove_after_commit, name="reorder-staging", daemon=True).start()


def publish_files(attempts: Collection[Attempt]) -> None:
    """Replace the target of each attempt, as one update. An attempt without a staged file removes it."""
    if not attempts:
        return
    leader, *followers = sorted(attempts, key=lambda attempt: attempt.target)
    try:
        steps = leader._lock_and_plan(("",), None, ())
        for attempt in followers:
            leader.renew_lock()
            for source, destination in attempt._lock_and_plan(("",), None, ()):
                link = join_publication(leader._directory, attempt._directory)
                steps.append((source and os.path.join(link, os.path.basename(source)), destination))
        leader._check_destinations([step for step in steps if step[0] is None])
        if steps:
            with reopen_temporary_files(attempt.target for attempt in attempts):
                publish_renames(leader._directory, steps)
                leader.is_published = True
    finally:
        leader.close()
    for attempt in attempts:
        if attempt._target_identity is None:
            sync_ancestors(attempt.target)


def list_staged_names(directory: str) -> list[str]:
    """A change by this host discards the listing that NFS has cached, even on a mount with nocto."""
    with suppress(PermissionError):
        os.utime(directory)
    return os.listdir(directory)


def _prepare_new_directory(directory: str) -> None:
    """Remove the empty files. Advance the ctime of the others, which the rename of directory will not."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(PermissionError):
                os.utime(f"{parent}/{name}")
        if paths := [f"{parent}/{name}" for name in names if not os.path.getsize(f"{parent}/{name}")]:
            for path in paths:
                os.remove(path)
            sync_path(parent)


def _remove_staging_directory(directory: str) -> None:
    # After this rename, neither a late task nor a live writer can use a partly removed tree.
    discarded_path = directory.rpartition(STAGING_PREFIX)[0] + STAGING_PREFIX + make_owner_name()
    with suppress(FileNotFoundError):
        os.rename(directory, discarded_path)
        remove_tree(discarded_path)


def _is_renamable(path: str) -> bool:
    parent = os.path.dirname(path)
    parent_status = os.stat(parent)
    owner_ids = (0, parent_status.st_uid, os.lstat(path).st_uid)
    is_protected = bool(parent_status.st_mode & stat.S_ISVTX) and os.geteuid() not in owner_ids
    is_writable = os.access(parent, os.W_OK, effective_ids=True)
    return is_writable and not is_protected and get_mount_id(path) == get_mount_id(parent)


def _get_identity(path: str) -> tuple[int, ...] | None:
    with suppress(FileNotFoundError):
        status = read_status(path)
        return (status.st_ino,) if stat.S_ISDIR(status.st_mode) else (status.st_ino, status.st_mtime_ns)
    return None


def _get_prefixes(target: str) -> tuple[str, str]:
    """Return the beginning of the paths of staging directories beside target, and of those inside it."""
    parent, name = os.path.split(target)
    if len(encoded_name := os.fsencode(name)) > _MAX_NAME_BYTES:
        name = xxhash.xxh3_128_hexdigest(encoded_name)
    return os.path.join(parent, f".{name}{STAGING_PREFIX}"), os.path.join(target, STAGING_PREFIX)


def _list_lock_paths(*paths: str) -> list[str]:
    """Return the locks of paths and of the directories above them, outermost first."""
    siblings = {os.path.dirname(path): path for path in paths}
    parents = dict.fromkeys(str(item) for path in siblings.values() for item in reversed(Path(path).parents))
    return [prefix + LOCK_SUFFIX for target in (*parents, *paths) for prefix in _get_prefixes(target)]


def _revalidate_locks(lock_paths: Iterable[str]) -> None:
    revalidate_directories(sorted(set(map(os.path.dirname, lock_paths))))


def _wait_for_locks(lock_paths: Collection[str], held_directory: str | None = None) -> None:
    _revalidate_locks(lock_paths)
    for lock_path in lock_paths:
        wait_for_lock(lock_path, held_directory)


def wait_for_publications(*paths: str) -> None:
    """Return once no update of one of paths, or of a store that contains it, is partly published."""
    _wait_for_locks(_list_lock_paths(*paths))


def _list_staging_directories(target: str) -> list[str]:
    """Omit those that this process retains."""
    paths = (path for prefix in _get_prefixes(target) for path in glob.glob(glob.escape(prefix) + "*"))
    return [path for path in paths if is_owner_name(path) and path not in _retained_directories]


@contextmanager
def begin_attempt(target: str) -> Iterator[Attempt]:
    """Yield a new attempt. target is unchanged unless the block calls its publish method."""
    wait_for_publications(target)
    directories = _list_staging_directories(target)
    for directory in filter(has_owner_ended, directories):
        with suppress(OSError):
            _remove_staging_directory(directory)
    for prefix in _get_prefixes(target):
        with suppress(OSError):
            os.rmdir(prefix + LOCK_SUFFIX)
    attempt = Attempt(target)
    try:
        try:
            attempt.create_directories()
            attempt.remove_idle_attempts(directories)
            yield attempt
        except KeyboardInterrupt:
            attempt.retain_until_commit()
            raise
        finally:
            attempt.close()
    except BaseException as error:
        if attempt.is_published:
            add_commit_note(error, target)
        raise
