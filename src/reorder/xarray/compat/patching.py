"""Checks patches against the installed xarray, and installs them all or none.

A feature is a module with a list PATCHES, or a function list_patches if they depend on the imported modules.
Its optional list PRIVATE_ATTRIBUTES has the attributes that it uses on xarray's objects, as
"module:Class.attribute". It is compatible if it can be imported, those attributes exist, and each patched
function has the parameters that its replacement names.
"""

import functools
import importlib
import inspect
import pkgutil
import sys
import types
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

import wrapt
import xarray as xr

from reorder.xarray.objects import is_distributed

Original = Callable[..., Any]

_VARIADIC_KINDS = (inspect.Parameter.VAR_POSITIONAL, inspect.Parameter.VAR_KEYWORD)

_UNRELATED_PACKAGES = sys.stdlib_module_names | {
    "dask",
    "distributed",
    "matplotlib",
    "numpy",
    "pandas",
    "reorder",
    "scipy",
    "xarray",
    "zarr",
}
"""Their imported names are left alone."""


class Patch(NamedTuple):
    owner: Any
    """A module or a class."""
    name: str
    replacement: Callable[..., Any]
    """Takes the function that it replaces, followed by that function's arguments.

    Their names must match, except for the instance of a method and for positional-only parameters.
    """


class Feature(NamedTuple):
    module_name: str
    description: str
    unsafe_functions: Sequence[str] = ()
    """The public functions that could lose data or give wrong results without the feature, as "xarray:name".

    They are refused if the feature is incompatible. A feature that has none is skipped with a warning.
    """
    is_unsafe_for_all_data: bool = False
    """Whether they are refused even if no argument holds an Array."""
    patched_module: str = "xarray"
    """The feature is installed only once the program has imported this module, which may take a second."""


class IncompatibleFeatureError(Exception):
    """The installed xarray lacks a name or a parameter that a feature uses."""


@contextmanager
def install_features(features: Sequence[Feature]) -> Iterator[None]:
    """Patch xarray for the duration of the context. Nothing is patched before every feature is checked."""
    patches: list[Patch] = []
    skipped, postponed = [], []
    for feature in features:
        if feature.patched_module not in sys.modules:
            postponed.append(feature)
            continue
        try:
            patches += _load_patches(feature)
        except IncompatibleFeatureError as error:
            patches += _make_refusals(feature, str(error))
            if not feature.unsafe_functions:
                skipped.append(f"{feature.description} ({error})")
    if skipped:
        warnings.warn(
            f"reorder cannot patch xarray {xr.__version__} for these operations, which may be slow, gather "
            f"their input or raise: {'; '.join(skipped)}",
            RuntimeWarning,
            stacklevel=1,
        )
    with ExitStack() as undo_stack:
        for owner, name, replacement in patches:
            original = getattr(owner, name)
            if name in vars(owner):
                undo_stack.callback(setattr, owner, name, vars(owner)[name])
            else:
                undo_stack.callback(delattr, owner, name)
            setattr(owner, name, _bind_original(replacement, original))
        for feature in postponed:
            undo_stack.enter_context(_install_after_import(feature))
        yield


@contextmanager
def _install_after_import(feature: Feature) -> Iterator[None]:
    is_active = True

    def install_feature(module: types.ModuleType) -> None:
        if is_active:
            # The import system binds a submodule to its package only after the hook has returned.
            if (names := module.__name__.rpartition("."))[0]:
                setattr(sys.modules[names[0]], names[2], module)
            undo_stack.enter_context(install_features([feature]))

    with ExitStack() as undo_stack:
        wrapt.register_post_import_hook(install_feature, feature.patched_module)
        try:
            yield
        finally:
            is_active = False


def _load_patches(feature: Feature) -> list[Patch]:
    try:
        module = importlib.import_module(feature.module_name)
        for name in getattr(module, "PRIVATE_ATTRIBUTES", ()):
            pkgutil.resolve_name(name)
        patches = module.list_patches() if hasattr(module, "list_patches") else module.PATCHES
        for patch in patches:
            _check_parameters(patch)
    except (ImportError, AttributeError) as error:
        if isinstance(error, ImportError) and (error.name or "").startswith("reorder."):
            raise
        raise IncompatibleFeatureError(str(error)) from error
    return list(patches)


def patch_importers(patches: Sequence[Patch]) -> list[Patch]:
    """Return patches of module functions, and the same for every library that has imported one by name."""
    replacements = {id(getattr(patch.owner, patch.name)): patch.replacement for patch in patches}
    targets = {(patch.owner, patch.name): patch.replacement for patch in patches}
    for module_name, module in list(sys.modules.items()):
        if module_name.partition(".")[0] not in _UNRELATED_PACKAGES and type(module) is types.ModuleType:
            for name, value in list(vars(module).items()):
                if id(value) in replacements:
                    targets[module, name] = replacements[id(value)]
    return [Patch(*target, replacement) for target, replacement in targets.items()]


def _check_parameters(patch: Patch) -> None:
    """Raise unless every call that the patched function accepts means the same to the replacement."""
    original = getattr(patch.owner, patch.name)
    _, *expected = inspect.signature(patch.replacement).parameters.values()
    if isinstance(original, property) or all(item.kind in _VARIADIC_KINDS for item in expected):
        return
    actual = list(inspect.signature(original).parameters.values())
    unnamed_count = max(
        inspect.isclass(patch.owner), sum(item.kind is item.POSITIONAL_ONLY for item in expected)
    )
    names = [item.name for item in actual[unnamed_count:] if item.kind not in _VARIADIC_KINDS]
    positional = [item.name for item in expected[unnamed_count:] if item.kind is item.POSITIONAL_OR_KEYWORD]
    named = {item.name for item in expected[unnamed_count:] if item.kind not in _VARIADIC_KINDS}
    is_variadic = any(item.kind in _VARIADIC_KINDS for item in expected)
    has_names = named <= set(names) if is_variadic else named == set(names)
    if names[: len(positional)] != positional or not has_names:
        raise IncompatibleFeatureError(
            f"{patch.owner.__name__}.{patch.name} has the parameters {[item.name for item in actual]}, "
            f"expected {[item.name for item in expected]}"
        )


def _make_refusals(feature: Feature, reason: str) -> list[Patch]:
    def refuse_call(original: Original, *args: Any, **options: Any) -> Any:
        if feature.is_unsafe_for_all_data or _holds_array([*args, *options.values()]):
            raise NotImplementedError(
                f"{original.__qualname__} is refused while a reorder client is connected, because reorder "
                f"cannot patch xarray {xr.__version__} for {feature.description} ({reason}); "
                "upgrade reorder, or install an earlier xarray"
            )
        return original(*args, **options)

    patches = []
    for path in feature.unsafe_functions:
        owner_path, _, name = path.replace(":", ".").rpartition(".")
        patches.append(Patch(pkgutil.resolve_name(owner_path), name, refuse_call))
    return patches


def _holds_array(value: Any) -> bool:
    return any(map(_holds_array, value)) if isinstance(value, list | tuple) else is_distributed(value)


def _bind_original(replacement: Callable[..., Any], original: Any) -> Any:
    if isinstance(original, property):
        return property(_bind_original(replacement, original.fget))

    @functools.wraps(original)
    def call_replacement(*args: Any, **kwargs: Any) -> Any:
        return replacement(original, *args, **kwargs)

    return call_replacement
