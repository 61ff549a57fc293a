"""The event loop, the descriptor limit and the allocator settings of a server process."""

import asyncio
import ctypes
import logging
import os
import resource
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

CRASH_EXIT_CODE = 70
MIN_DESCRIPTOR_LIMIT = 65536
"""The usual soft limit of 1,024 is less than one connection per node of a large cluster."""

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_MALLOC_OPTIONS = {_M_TRIM_THRESHOLD: 12 << 20, _M_MMAP_THRESHOLD: 1 << 20}
"""By default glibc returns the buffer of each record or large frame to the kernel, and faults it in again."""


def raise_descriptor_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(soft_limit, min(hard_limit, MIN_DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def run_server(main: Coroutine[Any, Any, Result]) -> Result:
    """Run main on uvloop. An exception in a callback or a background task terminates the process.

    A state machine that raised is in an unknown state, whereas the cluster tolerates a crash.
    """
    raise_descriptor_limit()
    for option in _MALLOC_OPTIONS.items():
        ctypes.CDLL(None).mallopt(*option)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_exception_handler(_exit_on_exception)
        return runner.run(main)


def _exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if "exception" not in context:
        loop.default_exception_handler(context)
        return
    logger.critical("Exiting: %s", context["message"], exc_info=context["exception"])
    os._exit(CRASH_EXIT_CODE)
