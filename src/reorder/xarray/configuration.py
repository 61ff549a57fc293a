"""Sets xarray's options, and installs the patches, for as long as any client is connected."""

import threading
from collections.abc import Callable
from contextlib import ExitStack

import xarray as xr

import reorder.xarray.accessor  # noqa: F401 (registers the accessor)
from reorder.xarray.compat.features import FEATURES
from reorder.xarray.compat.patching import install_features

_lock = threading.Lock()
_users: set[object] = set()
_undo_stack = ExitStack()


def configure_xarray() -> Callable[[], None]:
    """Make reorder the chunk manager, and keep its arrays on the cluster. Return the function that undoes it.

    Calls may overlap: xarray is restored when all of them have been undone. If this raises, xarray is
    unchanged.
    """
    user = object()
    with _lock:
        if not _users:
            with ExitStack() as changes:
                changes.enter_context(xr.set_options(chunk_manager="reorder"))  # type: ignore[no-untyped-call]
                changes.enter_context(install_features(FEATURES))
                _undo_stack.push(changes.pop_all())
        _users.add(user)

    def restore_xarray() -> None:
        with _lock:
            _users.discard(user)
            if not _users:
                _undo_stack.close()

    return restore_xarray
