"""State changes that KeyboardInterrupt cannot leave half done.

CPython runs a signal handler only between bytecodes. The front end therefore computes each change as a list
of steps, without side effects, and then applies all of them in a single call that executes no bytecode.
"""

import operator
from _thread import LockType, RLock
from collections import deque
from collections.abc import Callable
from itertools import starmap
from typing import Any

Step = tuple[Any, ...]
"""A built-in function that cannot fail, such as setattr or list.append, followed by its arguments."""


def apply_steps(steps: list[Step]) -> None:
    """Apply all steps, or none if the call is interrupted."""
    deque(starmap(operator.call, steps), 0)


def plan_assignments(target: object, **values: object) -> list[Step]:
    return [(setattr, target, name, value) for name, value in values.items()]


def call_with_lock(lock: LockType | RLock, timeout: float, function: Callable[[], object]) -> bool:
    """Call function with lock held, if that is free within timeout seconds. Return whether it was."""
    outcomes: list[bool] = []
    try:
        # The outcome is stored before a signal handler can run.
        outcomes.extend(map(lock.acquire, [True], [timeout]))
        if outcomes[0]:
            function()
    finally:
        if True in outcomes:
            lock.release()
    return outcomes[0]
