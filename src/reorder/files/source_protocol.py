"""What every source of files tells about itself: the paths that it reads, and how it is versioned.

A wrapper inherits all of it from SourceWrapper, and states only where the elements of its source end up.
"""

from abc import ABC, abstractmethod
from bisect import bisect_left
from collections.abc import Collection
from dataclasses import replace
from typing import Any, NamedTuple, Self

from numpy.typing import NDArray

from reorder.files.zarr_keys import is_at_or_below
from reorder.protocol.grid import Region


class FileChanges(NamedTuple):
    """What one write of this program is about to do. Paths are resolved, and URLs have no credentials."""

    replaced_paths: Collection[str]
    """Everything at or below these is replaced."""
    changed_files: list[str]
    """Sorted."""

    def is_replaced(self, path: str) -> bool:
        """Return whether path, or a part of the directory path, is replaced."""
        return any(is_at_or_below(path, item) or is_at_or_below(item, path) for item in self.replaced_paths)

    def list_changed_names(self, directory: str) -> list[str]:
        # "0" is the character after "/".
        first, last = (bisect_left(self.changed_files, directory + suffix) for suffix in "/0")
        return [file[len(directory) + 1 :] for file in self.changed_files[first:last]]

    def is_affected(self, path: str) -> bool:
        index = bisect_left(self.changed_files, path)
        is_changed = self.changed_files[index : index + 1] == [path]
        return is_changed or self.is_replaced(path) or bool(self.list_changed_names(path))


class VersionedSource(ABC):
    @abstractmethod
    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]: ...

    @property
    @abstractmethod
    def paths(self) -> tuple[str, ...]:
        """Every file, directory and URL that a read depends on, named as in FileChanges."""

    @property
    def detects_changes(self) -> bool:
        """Whether every read gives the values of the opening or raises, as Source.is_verified requires."""
        return False

    def allow_changes(self, changes: FileChanges) -> tuple[Self, Region | None] | None:
        """Return a source that stays readable after changes, and a box around the values that it has lost.

        changes affects one of paths. Return None if no part stays readable.
        """
        return None


class SourceWrapper(VersionedSource):
    """The base of a dataclass whose values are derived from those of its field source."""

    source: Any

    @property
    def paths(self) -> tuple[str, ...]:
        return tuple(self.source.paths)

    @property
    def detects_changes(self) -> bool:
        return bool(self.source.detects_changes)

    def allow_changes(self, changes: FileChanges) -> tuple[Self, Region | None] | None:
        if (result := self.source.allow_changes(changes)) is None:
            return None
        source, region = result
        wrapper = self if source is self.source else replace(self, source=source)  # type: ignore[type-var]
        return wrapper, None if region is None else self.locate_region(region)

    @abstractmethod
    def locate_region(self, region: Region) -> Region | None:
        """Return a box around the elements that depend on region of source, or None if there are none."""
