"""Makes a `with` statement on a lock of xarray as safe against KeyboardInterrupt as on a primitive lock.

CPython runs a signal handler at the entry of a Python __exit__. That would leave the process-wide HDF5 lock
acquired, and block every later access to a NetCDF file.
"""

from _thread import LockType, RLock, get_ident
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from itertools import chain, repeat, starmap
from operator import call
from types import MethodType
from typing import Any, NamedTuple

from xarray.backends import CachingFileManager
from xarray.backends.locks import CombinedLock, SerializableLock

from reorder.driver.frontend.atomic import Step, apply_steps, plan_assignments
from reorder.driver.netcdf_finalizers import call_in_user_thread
from reorder.xarray.compat.patching import Original, Patch

_REENTRANT_SLOTS = ("__weakref__", "_count", "_lock", "_owner")
"""Those of the reentrant lock that xarray 2026.12 implements in Python."""


class _LockPlan(NamedTuple):
    lock: LockType | RLock
    entry_steps: list[Step]
    """Applied once lock is acquired."""
    exit_steps: list[Step]


def _plan_locks(lock: Any) -> list[_LockPlan] | None:
    """Return the plans in the order of acquisition, or None if lock includes an unknown type of lock."""
    plans = []
    for member in lock.locks if isinstance(lock, CombinedLock) else [lock]:
        item: Any = member.lock if isinstance(member, SerializableLock) else member
        if type(item) in (LockType, RLock):
            plans.append(_LockPlan(item, [], [(item.release,)]))
        elif getattr(item, "__slots__", None) != _REENTRANT_SLOTS:
            return None
        elif getattr(item, "_owner", None) != get_ident():  # Otherwise an enclosing block releases it.
            entry_steps = plan_assignments(item, _owner=get_ident(), _count=1)
            exit_steps = [*plan_assignments(item, _owner=None, _count=0), (item._lock.release,)]
            plans.append(_LockPlan(item._lock, entry_steps, exit_steps))
    return plans


def _list_exit_steps(plans: list[_LockPlan]) -> list[Step]:
    return [step for plan in reversed(plans) for step in plan.exit_steps]


def _acquire_locks(plans: list[_LockPlan]) -> bool:
    outcomes: list[bool] = []
    try:
        # Each outcome is stored before a signal handler can run.
        outcomes.extend(map(call, [plan.lock.acquire for plan in plans]))
        apply_steps([step for plan in plans for step in plan.entry_steps])
    except BaseException:
        apply_steps(_list_exit_steps(plans[: len(outcomes)]))
        raise
    return True


def make_enter_function(original: Original, lock: Any) -> Callable[..., Any]:
    plans = _plan_locks(lock)
    return MethodType(original, lock) if plans is None else MethodType(_acquire_locks, plans)


def make_exit_function(original: Original, lock: Any) -> Callable[..., Any]:
    """Return a function that accepts the arguments of __exit__, and executes no bytecode.

    The first call of key applies the steps. All keys are 0, so max returns its first argument, None.
    """
    if (plans := _plan_locks(lock)) is None:
        return MethodType(original, lock)
    keys = chain(filter(None, starmap(call, _list_exit_steps(plans))), repeat(0))
    return partial(max, None, key=partial(next, keys))


def get_optional_lock(original: Original, manager: Any, needs_lock: bool) -> Any:
    """xarray's generator would hold the lock for as long as the traceback of an interrupt is alive."""
    return manager._lock if needs_lock else nullcontext()


def finalize_manager(original: Original, manager: Any) -> None:
    """The lock does not make a close in a background thread safe, since xarray reads metadata without it."""
    call_in_user_thread(partial(original, manager))


PATCHES = [
    Patch(CachingFileManager, "__del__", finalize_manager),
    *[Patch(owner, "__enter__", make_enter_function) for owner in (CombinedLock, SerializableLock)],
    *[Patch(owner, "__exit__", make_exit_function) for owner in (CombinedLock, SerializableLock)],
    Patch(CachingFileManager, "_optional_lock", get_optional_lock),
]
PRIVATE_ATTRIBUTES = [
    "xarray.backends:CachingFileManager._lock",
    "xarray.backends.locks:CombinedLock.locks",
    "xarray.backends.locks:SerializableLock.lock",
]
