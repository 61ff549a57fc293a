"""Shortens the display of an uncaught error. The exception itself keeps all of its frames and notes."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import cache
from itertools import groupby
from pathlib import Path
from traceback import walk_tb
from types import TracebackType
from typing import Any

from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.call_site import LIBRARY_MODULES
from reorder.driver.frontend.faults import describe_fault, get_attached_fault, get_error_chain
from reorder.errors import ClusterError, DiscardedArrayError

_is_enabled = False


def configure_tracebacks(is_enabled: bool) -> None:
    """The setting outlasts the client, which a `with` block closes before its error is displayed."""
    global _is_enabled
    _is_enabled = is_enabled
    if is_enabled:
        _install_hook(get_ipython_shell())


@cache
def _install_hook(shell: Any) -> None:
    if shell is None:
        show_error = sys.excepthook

        def show_short_error(
            error_type: type[BaseException], error: BaseException, traceback: TracebackType | None
        ) -> None:
            with _shorten_error(error, traceback) as (headings, traceback):
                for heading in headings:
                    print(heading, file=sys.stderr)
                show_error(error_type, error, traceback)

        sys.excepthook = show_short_error
    else:
        format_error = shell.InteractiveTB.structured_traceback

        def format_short_error(etype: Any, evalue: Any, etb: Any = None, *args: Any, **kwargs: Any) -> Any:
            if not isinstance(etb, TracebackType):  # IPython passes a tuple for the causes of an error.
                return format_error(etype, evalue, etb, *args, **kwargs)
            with _shorten_error(evalue, etb) as (headings, traceback):
                return headings + format_error(etype, evalue, traceback, *args, **kwargs)

        shell.InteractiveTB.structured_traceback = format_short_error


@contextmanager
def _shorten_error(
    error: BaseException, traceback: TracebackType | None
) -> Iterator[tuple[list[str], TracebackType | None]]:
    """Yield the lines to show first and the short traceback. Meanwhile error's chain is shortened too."""
    headings = []
    with ExitStack() as restoration:
        for link in get_error_chain(error) if _is_enabled else ():
            if not _is_expected(link):
                continue
            restoration.callback(link.with_traceback, link.__traceback__)
            link.with_traceback(remove_runtime_frames(link.__traceback__))
            if link is error:
                traceback = remove_runtime_frames(traceback)
            if (fault := get_attached_fault(link)) is not None and (notes := vars(link).get("__notes__")):
                headings.append(describe_fault(fault))
                restoration.callback(vars(link).__setitem__, "__notes__", notes)
                vars(link)["__notes__"] = [note.removeprefix(f"{headings[-1]}\n") for note in notes]
                lines = {(frame.f_code.co_filename, lineno) for frame, lineno in walk_tb(link.__traceback__)}
                if (fault.filename, fault.lineno) not in lines:
                    headings.append("It is reported at a later sync point:")
        yield headings, traceback


def _is_expected(error: BaseException) -> bool:
    """Whether the runtime raises error by design. Any other may be a bug, whose frames are of interest."""
    is_runtime_error = isinstance(error, ClusterError | DiscardedArrayError | KeyboardInterrupt)
    return is_runtime_error or any(map(get_attached_fault, get_error_chain(error)))


def _find_library(filename: str) -> str | None:
    """Return the array library that filename belongs to. A remote frame has no module to ask."""
    for name in LIBRARY_MODULES:
        if location := getattr(sys.modules.get(name), "__file__", None):
            root = Path(location.removesuffix("__init__.py"))
            if Path(filename).is_relative_to(root):
                return None if Path(filename).is_relative_to(root / "demo") else name
    return None


def remove_runtime_frames(traceback: TracebackType | None) -> TracebackType | None:
    """Return a copy without each run of library frames that passes through this package.

    The frames of a library that the user's own task function called are not in such a run, and stay.
    """
    entries = []
    while traceback is not None:
        entries.append((traceback, _find_library(traceback.tb_frame.f_code.co_filename)))
        traceback = traceback.tb_next
    for _, group in groupby(reversed(entries), key=lambda item: item[1] is None):
        run = list(group)
        if all(library != "reorder" for _, library in run):
            for entry, _ in run:
                traceback = TracebackType(traceback, entry.tb_frame, entry.tb_lasti, entry.tb_lineno)
    return traceback
