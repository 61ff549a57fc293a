"""Checks a Zarr codec of the user's module, which travels by name and so lacks the client's assignments."""

import pickle
import threading
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.files.zarr_layout import ChunkCodec, Selection
from reorder.user_code.module_constants import Constants, override_constants

_override_lock = threading.RLock()


class CheckedCodec(NamedTuple):
    """Raises if the client's constants give other values. Those may be valid only in the client."""

    codec: ChunkCodec
    constants: Constants

    def encode(self, values: NDArray[Any]) -> Any:
        """A sink carries its modules by value."""
        return self.codec.encode(values)

    def decode_into(
        self, data: bytes, shape: tuple[int, ...], selection: Selection, out: NDArray[Any]
    ) -> None:
        with _override_lock:
            self.codec.decode_into(data, shape, selection, out)
            with override_constants(self.constants) as names:
                if not names:
                    return
                try:
                    self.codec.decode_into(data, shape, selection, expected := np.empty_like(out))
                except Exception:  # A constant says that the client has a resource which this process lacks.
                    return
        if not ((out == expected) | ((out != out) & (expected != expected))).all():
            raise pickle.PicklingError(
                f"the Zarr codec gives other values with the client's {', '.join(names)} than with those of "
                "the module that this process imported. Keep the value in the configuration of the codec, or "
                "put it in the module's file and restart the cluster"
            )
