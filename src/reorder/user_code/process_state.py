"""Detects and undoes a user function's use of the state that belongs to the whole process."""

import os
import pickle
import posix
import random
import sys
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from functools import wraps
from types import FrameType, ModuleType
from typing import Any

import numpy as np

from reorder.user_code.package_scope import is_platform_module
from reorder.user_code.user_modules import is_installed_module

_ABSENT = object()
_FALLBACK_DIRECTORY = "/proc"
"""Replaces a working directory that this host lacks. A relative path can name no file of the user in it."""


class _CheckedEnvironment(type(os.environ)):  # type: ignore[misc]
    unsent_names: Collection[bytes] = ()

    def __getitem__(self, name: str) -> Any:
        try:
            return super().__getitem__(name)
        except KeyError:
            if self.unsent_names and os.fsencode(name) in self.unsent_names and _is_called_by_user():
                raise RuntimeError(
                    f"the function read the environment variable {name}, which the client has inherited and "
                    "this node lacks. Only the variables that a function names as a string are sent, so name "
                    "it there, or pass its value as an argument"
                ) from None
            raise


def _is_called_by_user() -> bool:
    frame: FrameType | None = sys._getframe(2)
    while frame is not None and frame.f_globals.get("__name__") in (
        "os",
        "collections.abc",
        "_collections_abc",
    ):
        frame = frame.f_back
    return frame is not None and not is_installed_module(frame.f_globals.get("__name__"))


def assign_variables(variables: dict[bytes, bytes | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environb.pop(name, None)
        elif os.environb.get(name) != value:
            os.environb[name] = value
    if b"TZ" in variables:
        time.tzset()


@contextmanager
def override_variables(variables: dict[bytes, bytes | None]) -> Iterator[None]:
    original_variables = {name: os.environb.get(name) for name in variables}
    assign_variables(variables)
    try:
        yield
    finally:
        assign_variables(original_variables)


def get_working_directory() -> bytes:
    try:
        return os.getcwdb()
    except FileNotFoundError:
        return b""


def enter_directory(path: bytes) -> None:
    try:
        os.chdir(path)
    except OSError:
        os.chdir(_FALLBACK_DIRECTORY)


class ProcessState:
    """There must be only one per process, because its hooks cannot be removed."""

    def __init__(self, is_importing: Callable[[], bool]) -> None:
        self._is_importing = is_importing
        self._has_used_entropy = False
        self._module_snapshots: list[tuple[dict[str, Any], dict[str, Any]]] = []
        self._original_variables: dict[bytes, bytes | None] = {}
        """Of the environment variables that the client's settings or the task have changed."""
        # numpy.random.default_rng, secrets and uuid4 all end in one of these.
        urandom = self._wrap_entropy_source(os.urandom)
        os.urandom = posix.urandom = random._urandom = urandom  # type: ignore[attr-defined]
        seed = random.Random.seed
        seed_from_entropy = self._wrap_entropy_source(seed)
        random.Random.seed = wraps(seed)(  # type: ignore[method-assign]
            lambda self, a=None, version=2: (seed_from_entropy if a is None else seed)(self, a, version)
        )
        for name in ("putenv", "unsetenv"):
            setattr(os, name, self._wrap_environment_change(getattr(os, name)))
        os.environ.__class__ = _CheckedEnvironment
        self._reseed_generators()

    def set_variables(
        self, variables: dict[bytes, bytes | None], unsent_names: Collection[bytes] = ()
    ) -> None:
        """Set environment variables until finish_task. None removes one.

        If the user's code looks for one of unsent_names and this process lacks it, the lookup raises.
        """
        _CheckedEnvironment.unsent_names = unsent_names
        assign_variables(variables)

    def take_entropy_use(self) -> bool:
        """Return whether entropy has been requested since the last call of this or begin_task."""
        has_used_entropy, self._has_used_entropy = self._has_used_entropy, False
        return has_used_entropy

    def begin_task(self, assignable_modules: Iterable[str]) -> None:
        """Call this after unpickling the function, which imports the modules that it refers to.

        PackageState restores the modules of other packages than the platform's.
        """
        self._has_used_entropy = False
        namespaces = [
            vars(sys.modules[name])
            for name in assignable_modules
            if name in sys.modules and is_platform_module(name)
        ]
        self._module_snapshots = [(namespace, dict(namespace)) for namespace in namespaces]

    def finish_task(self) -> bool:
        """Restore the state, and return whether the task drew unseeded random numbers or changed a module."""
        has_drawn = (random.random(), np.random.random()) != (
            self._python_replica.random(),
            self._numpy_replica.random(),
        )
        is_irreproducible = self._restore_modules() or has_drawn or self._has_used_entropy
        if has_drawn:
            self._reseed_generators()
        self.set_variables(dict(self._original_variables))
        self._original_variables.clear()
        return is_irreproducible

    @property
    def has_used_entropy(self) -> bool:
        return self._has_used_entropy

    def has_drawn(self) -> bool:
        """Return whether the running task has used a global generator."""
        numpy_states = (np.random.get_state(), self._numpy_replica.get_state())
        return (
            random.getstate() != self._python_replica.getstate()
            or len(set(map(pickle.dumps, numpy_states))) > 1
        )

    def _restore_modules(self) -> bool:
        has_changed = False
        for namespace, snapshot in self._module_snapshots:
            for name, value in list(namespace.items()):
                original = snapshot.get(name, _ABSENT)
                if value is not original and not _is_set_by_import(namespace, name, value):
                    has_changed = True
                    if original is _ABSENT:
                        del namespace[name]
                    else:
                        namespace[name] = original
        self._module_snapshots = []
        return has_changed

    def _reseed_generators(self) -> None:
        """Forks would otherwise all draw the same numbers, and a task would inherit another's seed."""
        python_seed, numpy_seed = os.urandom(16), np.frombuffer(os.urandom(16), np.uint32)
        random.seed(python_seed)
        np.random.seed(numpy_seed)
        # These stay in step with the global generators until a task uses one.
        self._python_replica, self._numpy_replica = (
            random.Random(python_seed),
            np.random.RandomState(numpy_seed),
        )

    def _wrap_entropy_source(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def record_and_call(*arguments: Any) -> Any:
            self._has_used_entropy |= not self._is_importing()
            return function(*arguments)

        return record_and_call

    def _wrap_environment_change(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def save_and_call(name: Any, *arguments: Any) -> Any:
            if not self._is_importing():
                self._original_variables.setdefault(os.fsencode(name), os.environb.get(os.fsencode(name)))
            return function(name, *arguments)

        return save_and_call


def _is_set_by_import(namespace: dict[str, Any], name: str, value: object) -> bool:
    """An import adds a submodule to its package, and a lazy loader adds the package's own definitions."""
    if name.startswith("__") or isinstance(value, ModuleType):
        return True
    package_name = namespace["__name__"].partition(".")[0]
    return "__getattr__" in namespace and str(getattr(value, "__module__", "")).startswith(package_name)
