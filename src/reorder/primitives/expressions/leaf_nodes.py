"""The nodes without children: stored versions, literals and external data."""

from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut, find_grid_cuts
from reorder.primitives.decoded_cache import decoded_cache
from reorder.primitives.expressions.base_nodes import Node, Reader, TypedNode
from reorder.primitives.payload import Payload
from reorder.primitives.phase_timers import read_timer
from reorder.primitives.regions import slice_array
from reorder.primitives.source_io import read_counter
from reorder.primitives.time_casts import convert_decoded
from reorder.protocol.grid import (
    Grid,
    Region,
    get_region_shape,
    get_region_slices,
)
from reorder.protocol.version import Version


class Stored(Node):
    """A version held by the nodes."""

    version: Version

    @property
    def shape(self) -> tuple[int, ...]:
        return self.version.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.version.dtype

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        return reader(self.version, region)

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        if read_into := getattr(reader, "read_into", None):
            read_into(self.version, region, out)
        else:
            out[...] = reader(self.version, region)


class Literal(TypedNode):
    """A small NumPy array or a scalar. A function receives a Python scalar as it is, for weak promotion."""

    value: Payload

    def get_payloads(self) -> list[bytes]:
        return [self.value.data]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        return slice_array(np.asarray(self.value.load(), self.dtype), get_region_slices(region))


class Source(TypedNode):
    """External data. source is indexed with a tuple of slices, in the task that uses the region.

    Its values may be cached if it has a method check_region(region), which raises if they have changed.
    """

    source: Payload
    chunks: Grid | None = None
    """The units in which the data is decoded. None is a single chunk."""
    is_verified: bool = False
    """Every read returns the values of the opening or raises. False if that is unknown."""
    scratch_name: str = ""
    """If source is a ScratchArray, its name. Its objects are kept while a description has this name."""

    def get_payloads(self) -> list[bytes]:
        return [self.source.data]

    def has_file(self) -> bool:
        return True

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return find_grid_cuts(self.chunks, region) if self.chunks else []

    def read_region(self, region: Region) -> NDArray[Any]:
        """The values must not be written."""
        if (values := self._find_cached_values(region)) is not None:
            return values
        pinned_read_count = read_counter.pinned_read_count
        with read_timer:
            values = convert_decoded(self.source.load()[get_region_slices(region)], self.dtype)
        if values.shape != get_region_shape(region):
            raise ValueError(f"source returned shape={values.shape} for region={region}")
        # Only a read can tell whether a pinned source has changed.
        if self._is_cacheable(region) and read_counter.pinned_read_count == pinned_read_count:
            decoded_cache.add_values(self.source.data, region, values)
        return values

    def _find_cached_values(self, region: Region) -> NDArray[Any] | None:
        if (values := decoded_cache.find_values(self.source.data, region)) is not None:
            with read_timer:
                self.source.load().check_region(region)
        return values

    def _is_cacheable(self, region: Region) -> bool:
        nbytes = prod(get_region_shape(region)) * self.dtype.itemsize
        return decoded_cache.can_hold(nbytes) and hasattr(self.source.load(), "check_region")

    def _get_shared_values(self, region: Region, reader: Reader) -> NDArray[Any] | None:
        get_values = getattr(reader, "get_shared_values", None)
        return get_values(self, region) if get_values else None

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        values = self._get_shared_values(region, reader)
        return self.read_region(region) if values is None else values

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        """This saves a copy if source has a method read_into(region, out)."""
        values = self._get_shared_values(region, reader)
        if values is not None or (values := self._find_cached_values(region)) is not None:
            out[...] = values
        elif not self._is_cacheable(region) and (read_into := getattr(self.source.load(), "read_into", None)):
            with read_timer:
                read_into(region, out)
        else:
            out[...] = self.read_region(region)
