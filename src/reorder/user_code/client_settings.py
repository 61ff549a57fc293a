"""The environment variables and library options that a function would see in the client.

They can contain credentials. They travel with each launch, and are part of no stored description.
"""

import os
import pickle
import posix
import re
import sys
from collections.abc import Iterable
from functools import cache, lru_cache

import psutil
from msgspec import Struct, msgpack

from reorder.user_code.assigned_globals import pickle_assigned_globals
from reorder.user_code.classification import CodeManifest
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.library_settings import (
    LIBRARIES,
    Options,
    copy_nested,
    find_changes,
    is_equal,
    read_library_options,
)
from reorder.user_code.package_scope import find_dependencies
from reorder.user_code.package_versions import PackageVersions, find_package_versions
from reorder.user_code.setups import Setups
from reorder.user_code.user_modules import get_imported_module, is_third_party_path

_EXECUTOR_VARIABLES = re.compile(
    rb"\w+_(NUM|MAX|MAXIMUM)_THREADS|KMP_\w+|NPY_\w+_CPU_FEATURES|OPENBLAS_CORETYPE|MPLBACKEND|PYTHON\w+"
)
"""They configure the executor's process, so the client's values never apply."""
_HOST_VARIABLES = re.compile(
    rb"HOME|HOST(NAME)?|USER|LOGNAME|PWD|TMP(DIR)?|TEMP|(LD_LIBRARY_)?PATH|\w+_VISIBLE_DEVICES"
    rb"|(SLURMD?|PBS|LSB|OMPI|PMIX?|XDG)_\w+"
)
"""They describe a host or a job, so the client's values apply only if the program has changed them."""


class ClientSettings(Struct, frozen=True, array_like=True, gc=False):
    variables: dict[bytes, bytes | None] = {}
    """None stands for a variable that the client has removed."""
    options: dict[str, bytes] = {}
    """The pickled library_settings.Changes, by key of LIBRARIES."""
    lasting_assignments: bytes = b""
    task_assignments: tuple[bytes, bytes] = (b"", b"")
    """Both as in assigned_globals.Assignments."""
    import_variables: tuple[bytes, ...] = ()
    """The variables that the function's packages read when they are imported."""
    unsent_variables: tuple[bytes, ...] = ()
    """The names of the other variables, if the function reads any. It may compute one of these names."""
    package_versions: PackageVersions = ()
    """Of the packages that the function names."""
    named_files: object = None
    """Unused. It keeps the position that it has in the stored calls of release 0.4."""


setup_unit_registries: dict[Setups, tuple[str, ...]] = {}
"""The result of describe_unit_registry in an executor."""
_NO_SETTINGS = ClientSettings()
_last_variables: dict[bytes, bytes] = {}
_changed_names: set[bytes] = set()
_pickled_options: dict[str, tuple[Options, bytes]] = {}
"""By library, its options at the last launch and the pickle of their changes."""


def record_changed_variables() -> dict[bytes, bytes]:
    """Return the present variables. Call this also before starting nodes, which inherit those values."""
    # os.environ keeps its contents in posix.environ, and takes 50 times as long to copy.
    if posix.environ != _last_variables:
        _last_variables.clear()
        _last_variables.update(posix.environ)
        _changed_names.update(name for name, _ in _last_variables.items() ^ _read_initial_variables().items())
    return posix.environ


def get_changed_variable_names() -> set[str]:
    """Return the names of the variables that this process has set or removed since it started."""
    record_changed_variables()
    return set(map(os.fsdecode, _changed_names))


@cache
def _read_initial_variables() -> dict[bytes, bytes]:
    """Return the variables with which this process started, before the program could change any."""
    return {os.fsencode(name): os.fsencode(value) for name, value in psutil.Process().environ().items()}


def _select_names(manifest: CodeManifest, package_names: Iterable[bytes] = ()) -> set[bytes]:
    named = record_changed_variables().keys() & {*map(os.fsencode, manifest.named_variables), *package_names}
    return _changed_names.union(name for name in named if not _HOST_VARIABLES.fullmatch(name))


def select_variables(
    manifest: CodeManifest, package_names: Iterable[bytes] = ()
) -> dict[bytes, bytes | None]:
    """Return ClientSettings.variables. The function's packages may read package_names."""
    names, variables = sorted(_select_names(manifest, package_names)), posix.environ
    return {name: variables.get(name) for name in names if _is_sent(name, variables.get(name, b""))}


def capture_settings(manifest: CodeManifest, setups: Setups = ()) -> bytes:
    """Return the encoded ClientSettings for a function at this moment. Equal settings give equal bytes."""
    if manifest.is_stateless:  # It can still format an array.
        data = _pickle_changes("numpy", LIBRARIES["numpy"].read_options(sys.modules["numpy"]))
        return msgpack.encode(ClientSettings(options={"numpy": data})) if data else b""
    _check_unit_registry(manifest, setups)
    assignments = pickle_assigned_globals(manifest, setups)
    settings = ClientSettings(
        select_variables(manifest, named := assignments.named_variables),
        {
            name: data
            for name, options in read_library_options().items()
            if (name in manifest.library_modules or not LIBRARIES[name].is_sent_if_named)
            and (data := _pickle_changes(name, options))
        },
        assignments.lasting,
        assignments.per_task,
        assignments.import_variables,
        tuple(sorted(filter(_is_program_variable, posix.environ.keys() - _select_names(manifest, named))))
        if manifest.reads_variables
        else (),
        find_package_versions(frozenset(manifest.packages)),
        None,
    )
    return b"" if settings == _NO_SETTINGS else msgpack.encode(settings)


def describe_unit_registry(_: object = None) -> tuple[str, ...]:
    """Return the changes to pint's unpicklable registry without which a task would give other numbers."""
    if (pint := get_imported_module("pint")) is None:
        return ()
    state = vars(registry := pint.application_registry.get())  # An attribute would initialize a lazy one.
    contexts = state["_active_ctx"].contexts if "_active_ctx" in state else ()
    system = state.get("_default_system_name", "mks") if registry is pint._DEFAULT_REGISTRY else "mks"
    changes = [str(item) for context in contexts for item in context.redefinitions]
    return tuple(changes if system == "mks" else [*changes, str(system)])


def _check_unit_registry(manifest: CodeManifest, setups: Setups) -> None:
    if describe_unit_registry() != setup_unit_registries.get(setups, ()) and "pint" in find_dependencies(
        manifest.packages, follows_platform=False
    ):
        raise pickle.PicklingError(
            "the program has redefined units or changed default_system in pint's application registry, which "
            "cannot be sent to the nodes. Make that change in a function that you pass to "
            "client.register_setup"
        )


@lru_cache(maxsize=1024)
def _is_sent(name: bytes, value: bytes) -> bool:
    """A library may export the path of its own data on import, which each node's copy does for itself."""
    return not (_EXECUTOR_VARIABLES.fullmatch(name) or is_third_party_path(os.fsdecode(value)))


@lru_cache(maxsize=1024)
def _is_program_variable(name: bytes) -> bool:
    return not (_EXECUTOR_VARIABLES.fullmatch(name) or _HOST_VARIABLES.fullmatch(name))


def pickle_option_changes(name: str, old: Options, new: Options) -> bytes:
    """Return the pickle of the Changes that tasks receive for a library, or nothing if there are none."""
    differences = find_changes(old, new)
    changes = {path: value for path, value in differences.items() if LIBRARIES[name].is_sent(path[0])}
    try:
        return pickle_with_modules(changes)[0] if changes else b""
    except Exception as error:
        error.add_note(f"Tasks receive the options {list(map('.'.join, changes))} of {name}.")
        raise


def _pickle_changes(name: str, options: Options) -> bytes:
    if name not in _pickled_options or not is_equal(_pickled_options[name][0], options):
        data = pickle_option_changes(name, _read_defaults(name), options)
        _pickled_options[name] = (copy_nested(options), data)
    return _pickled_options[name][1]


@cache
def _read_defaults(name: str) -> Options:
    return LIBRARIES[name].read_defaults(sys.modules[name])


@lru_cache(maxsize=16)
def decode_settings(data: bytes) -> ClientSettings:
    return msgpack.decode(data, type=ClientSettings) if data else _NO_SETTINGS
