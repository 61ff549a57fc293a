"""Closes a session that is still open when the interpreter exits."""

import ctypes
import sys
from collections.abc import Callable

from reorder.confinement.interpreter import get_ipython_shell


def is_notebook_kernel() -> bool:
    return hasattr(get_ipython_shell(), "kernel")


def close_at_exit(close: Callable[[bool, bool], None]) -> None:
    """Call close(wait, keep_arrays) as the way in which the program ended requires."""
    # A kernel cannot tell a restart from a shutdown, and is killed if it takes more than a few seconds.
    is_kernel = is_notebook_kernel()
    is_script = not hasattr(sys, "ps1")
    is_interrupted = is_script and isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    try:
        close(not is_kernel and not is_interrupted, is_kernel)
    except (Exception, KeyboardInterrupt) as error:
        sys.excepthook(type(error), error, error.__traceback__)
        _set_exit_status(130 if isinstance(error, KeyboardInterrupt) else 1)


def _set_exit_status(status: int) -> None:
    """Make the process exit with status, which no atexit function can do by raising.

    os._exit would skip the remaining atexit functions and lose the buffers of open files. This calls exit
    again from a C exit handler instead, after which the C library runs the handlers that remain.
    """
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc.exit, ctypes.c_void_p(status), None)
