"""Frees the arrays that only the traceback of an earlier failed cell keeps alive."""

import gc
from collections.abc import Callable
from functools import partial
from typing import Any

from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.frontend.session import Session

MIN_STORED_BYTES = 1 << 24
"""With less data on the cluster, a garbage collection costs more than it can free."""


def install_cell_cleanup(session: Session) -> Callable[[], None]:
    """Collect garbage after each failed cell. Return the function that undoes this.

    IPython keeps each traceback in a reference cycle. The garbage collector counts objects and not the bytes
    on the cluster, so it may not run for hours.
    """
    shell = get_ipython_shell()
    if shell is None:
        return lambda: None

    def handle_cell_result(result: Any) -> None:
        if result is not None and not result.success and session.channel.stored_bytes >= MIN_STORED_BYTES:
            gc.collect()

    shell.events.register("post_run_cell", handle_cell_result)
    return partial(shell.events.unregister, "post_run_cell", handle_cell_result)
