"""Protects the arrays that lazily read a file from a write to that file."""

import os
from collections.abc import Collection

from reorder.driver.frontend.session import Session
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.primitives.expressions import Expression, Source, iterate_leaves


def materialize_dependents(session: Session, paths: Collection[str]) -> None:
    """Commit every earlier launch, and the values of every live array that reads a file in or below paths.

    A source names its file or directory in the attribute path.
    """
    session.sync()
    prefixes = tuple(path + os.sep for path in paths)
    for register in list(session.get_registers()):
        value = register.value
        if value is None or not _reads_below(value.expression, prefixes):
            continue
        try:
            with session.begin_launch("materialize", wait=True) as launch:
                launch.assign(register, launch.evaluate(value.expression, value.tiles))
        except SourceChangedError:
            # The array is already unreadable, and will report that when it is used.
            continue
        except CorruptSourceError as error:
            error.add_note(
                f"The array from {value.origin.filename}:{value.origin.lineno} reads the target, "
                "so it must be loaded first. Delete that array to write without loading it."
            )
            raise
    session.sync()


def _reads_below(expression: Expression, prefixes: tuple[str, ...]) -> bool:
    sources = (leaf.source.load() for leaf in iterate_leaves(expression) if type(leaf) is Source)
    return any((getattr(source, "path", "") + os.sep).startswith(prefixes) for source in sources)
