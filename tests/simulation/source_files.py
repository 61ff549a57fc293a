"""Simulated source files, and which registers may still read which of their generations."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

from reorder.errors import SourceChangedError
from reorder.files.source_protocol import VersionedSource

SOURCE_PATHS = ("/simulated/first", "/simulated/second")


@dataclass(frozen=True)
class SimulatedSource(VersionedSource):
    """One generation of a fingerprinted file."""

    generations: ClassVar[Counter] = Counter()
    """The current generation of each path."""

    path: str
    generation: int
    size: int

    @property
    def paths(self):
        return (self.path,)

    def make_values(self):
        factor = 1000 * SOURCE_PATHS.index(self.path) + 7 * self.generation + 11
        return factor * np.arange(1, self.size**2 + 1).reshape(self.size, -1)

    def __getitem__(self, slices):
        if self.generations[self.path] != self.generation:
            raise SourceChangedError(f"{self.path} has changed since generation={self.generation}")
        return self.make_values()[slices]


def get_current_source(path, size):
    return SimulatedSource(path, SimulatedSource.generations[path], size)


class SourceFiles:
    def __init__(self, size):
        SimulatedSource.generations.clear()
        self.dependencies = defaultdict(frozenset)
        """By register key, a superset of the sources that its expression reads."""
        self._size = size
        self._changed_sources = set()

    def change_file(self, path):
        """Replace the file without the runtime's knowledge."""
        self._changed_sources.add(get_current_source(path, self._size))
        self.overwrite_file(path)

    def overwrite_file(self, path):
        """Replace the file as a writer of the runtime does, which must make no array unreadable."""
        SimulatedSource.generations[path] += 1

    def has_changed(self, sources):
        return not self._changed_sources.isdisjoint(sources)
