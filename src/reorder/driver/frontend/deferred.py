"""Deferred mode for one block of one thread."""

from collections.abc import Callable
from contextlib import ContextDecorator
from contextvars import ContextVar
from functools import partial
from typing import Any, Self
from weakref import ref

_blocks: ContextVar[tuple["DeferredBlock", ...]] = ContextVar("reorder_deferred_blocks", default=())


def is_in_deferred_block() -> bool:
    return any(block.is_active for block in _blocks.get())


def add_sync_function(sync_function: Callable[[], None]) -> None:
    """Have each active block of this thread call sync_function on exit."""
    for block in _blocks.get():
        block.sync_functions[sync_function] = None


class _ExitDescriptor:
    """Gives each `with` statement its own exit function, whose finalization ends the block.

    KeyboardInterrupt can arrive before the first instruction of a method, and must not leave the thread in
    deferred mode.
    """

    def __get__(self, block: "DeferredBlock | None", owner: type["DeferredBlock"]) -> Callable[..., None]:
        if block is None:
            return owner.leave_block
        exit_function = partial(owner.leave_block, block)
        block.exit_reference = ref(exit_function)
        return exit_function


class DeferredBlock(ContextDecorator):
    def __init__(self, find_sync_function: Callable[[], Callable[[], None]]) -> None:
        """On entry, find_sync_function returns the sync point to call on exit."""
        self._find_sync_function = find_sync_function
        self._has_exited = False
        self.sync_functions: dict[Callable[[], None], None] = {}
        """That sync point, and those of the other clients that have made a launch in the block."""
        self.exit_reference: Callable[[], object] = lambda: True

    @property
    def is_active(self) -> bool:
        return not self._has_exited and self.exit_reference() is not None

    @property
    def is_in_context(self) -> bool:
        """True in the body and in the tasks that it starts, and false in other tasks of its event loop."""
        return self in _blocks.get()

    def _recreate_cm(self) -> Self:
        return type(self)(self._find_sync_function)

    def __enter__(self) -> Any:
        self.sync_functions, self._has_exited = {self._find_sync_function(): None}, False
        _blocks.set((*(block for block in _blocks.get() if block.is_active), self))

    def leave_block(self, error_type: type[BaseException] | None, *details: Any) -> None:
        self._has_exited = True
        _blocks.set(tuple(block for block in _blocks.get() if block.is_active))
        if error_type is None or issubclass(error_type, Exception):
            for sync_function in self.sync_functions.copy():
                sync_function()

    __exit__ = _ExitDescriptor()
