"""Checks patches against the installed xarray, and installs them all or none.

A feature is a module with a list PATCHES, or a function list_patches if they depend on the imported modules.
Its optional list PRIVATE_ATTRIBUTES has the private names that it uses without importing them, as
"module:name" or "module:Class.attribute". It is compatible if it can be imported, those names exist, and each
patched function has the parameters that its replacement names, and otherwise only optional ones.
"""

import dis
import functools
import importlib
import inspect
import pkgutil
import sys
import types
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

import wrapt
import xarray as xr

from reorder.xarray.objects import is_distributed

Original = Callable[..., Any]

_VARIADIC_KINDS = (inspect.Parameter.VAR_POSITIONAL, inspect.Parameter.VAR_KEYWORD)

_CONTEXT_METHODS = ("__enter__", "__exit__")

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

    Their names must match, except for the instance of a method and for positional-only parameters. It is not
    called if an optional parameter that it does not accept has a value other than its default.
    For __enter__ and __exit__ it takes only the instance, and returns the function that `with` calls.
    """


class Feature(NamedTuple):
    module_name: str
    description: str
    unsafe_functions: Sequence[str] = ()
    """The public functions that could lose data or give wrong results without the feature, as "xarray:name".

    They are refused if the feature is incompatible. A feature that has none is skipped. Both cases warn.
    """
    is_unsafe_for_all_data: bool = False
    """Whether they are refused even if no argument holds an Array."""
    patched_module: str = "xarray"
    """The feature is installed only once the program has imported this module, which may take a second."""


class _ContextMethod:
    """Calls replacement when a `with` statement looks up the method, which precedes entering the context."""

    def __init__(self, replacement: Callable[..., Any], original: Original) -> None:
        self._replacement = replacement
        self._original = original

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        return self._original if instance is None else self._replacement(self._original, instance)


class IncompatibleFeatureError(Exception):
    """The installed xarray lacks a name or a parameter that a feature uses."""


@contextmanager
def install_features(features: Sequence[Feature]) -> Iterator[None]:
    """Patch xarray for the duration of the context. Nothing is patched before every feature is checked."""
    patches: list[Patch] = []
    messages, postponed = [], []
    for feature in features:
        if feature.patched_module not in sys.modules:
            postponed.append(feature)
            continue
        try:
            patches += _load_patches(feature)
        except IncompatibleFeatureError as error:
            patches += _make_refusals(feature, str(error))
            messages.append(f"{feature.description} ({error}): {_describe_consequence(feature)}")
    if messages:
        warnings.warn(
            f"reorder cannot patch xarray {xr.__version__} for {'; for '.join(messages)}",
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
            bind = _ContextMethod if name in _CONTEXT_METHODS else _bind_original
            setattr(owner, name, bind(replacement, original))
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


def _describe_consequence(feature: Feature) -> str:
    if not feature.unsafe_functions:
        return "these operations may be slow, gather their input or raise"
    names = ", ".join(path.partition(":")[2] for path in feature.unsafe_functions)
    return f"{names} will raise NotImplementedError"


def list_feature_patches(feature: Feature) -> list[Patch]:
    """Import the module of feature, and return its patches unchecked."""
    module = importlib.import_module(feature.module_name)
    return list(module.list_patches() if hasattr(module, "list_patches") else getattr(module, "PATCHES", ()))


def _load_patches(feature: Feature) -> list[Patch]:
    try:
        patches = list_feature_patches(feature)
        for path in getattr(sys.modules[feature.module_name], "PRIVATE_ATTRIBUTES", ()):
            _check_attribute(path)
        return [_adapt_parameters(patch, feature) for patch in patches]
    except (ImportError, AttributeError) as error:
        if isinstance(error, ImportError) and (error.name or "").startswith("reorder."):
            raise
        raise IncompatibleFeatureError(str(error)) from error


def _resolve_owner(path: str) -> tuple[Any, str]:
    """Return the module or class that has the attribute "module:name" or "module:Class.name", and name."""
    module_name, _, qualified_name = path.partition(":")
    class_name, _, name = qualified_name.rpartition(".")
    return pkgutil.resolve_name(f"{module_name}:{class_name}"), name


def _check_attribute(path: str) -> None:
    """Raise unless the owner has the attribute, or is a class with a method that assigns it."""
    owner, name = _resolve_owner(path)
    if not hasattr(owner, name) and not any(
        instruction.opname == "STORE_ATTR" and instruction.argval == name
        for base in getattr(owner, "__mro__", ())
        for method in vars(base).values()
        if inspect.isfunction(method)
        for instruction in dis.get_instructions(inspect.unwrap(method))
    ):
        raise IncompatibleFeatureError(f"{owner.__name__} has no attribute {name}")


def patch_importers(patches: Sequence[Patch]) -> list[Patch]:
    """Return patches of module functions, and the same for every library that has imported one by name."""
    replacements = {id(getattr(patch.owner, patch.name)): patch.replacement for patch in patches}
    # Every call of id runs the audit hooks of the process, so it is made only for values of these types.
    function_types = tuple({type(getattr(patch.owner, patch.name)) for patch in patches})
    targets = {(patch.owner, patch.name): patch.replacement for patch in patches}
    for module_name, module in list(sys.modules.items()):
        if module_name.partition(".")[0] not in _UNRELATED_PACKAGES and type(module) is types.ModuleType:
            for name, value in vars(module).copy().items():
                if type(value) in function_types and id(value) in replacements:
                    targets[module, name] = replacements[id(value)]
    return [Patch(*target, replacement) for target, replacement in targets.items()]


@functools.lru_cache(maxsize=1024)
def _get_replacement_parameters(replacement: Callable[..., Any]) -> tuple[inspect.Parameter, ...]:
    return tuple(inspect.signature(replacement).parameters.values())


def _adapt_parameters(patch: Patch, feature: Feature) -> Patch:
    """Return a patch to which every call of the patched function means the same as to that function."""
    if patch.name in _CONTEXT_METHODS:
        return patch
    function = getattr(patch.owner, patch.name)
    _, *expected = _get_replacement_parameters(patch.replacement)
    if isinstance(function, property) or all(item.kind in _VARIADIC_KINDS for item in expected):
        return patch
    signature = inspect.signature(function)
    unnamed_count = max(
        inspect.isclass(patch.owner), sum(item.kind is item.POSITIONAL_ONLY for item in expected)
    )
    actual = list(signature.parameters.values())[unnamed_count:]
    expected = expected[unnamed_count:]
    names = [item.name for item in actual if item.kind not in _VARIADIC_KINDS]
    positional = [item.name for item in expected if item.kind is item.POSITIONAL_OR_KEYWORD]
    named = {item.name for item in expected if item.kind not in _VARIADIC_KINDS}
    is_variadic = any(item.kind in _VARIADIC_KINDS for item in expected)
    if names[: len(positional)] == positional and (named <= set(names) if is_variadic else named == {*names}):
        return patch
    added = [item for item in actual if item.name in names and item.name not in named]
    if (
        [name for name in names if name in positional] != positional
        or not named <= set(names)
        or any(item.default is item.empty for item in added)
        or any(item.kind in (item.POSITIONAL_ONLY, item.VAR_POSITIONAL) for item in actual)
    ):
        raise IncompatibleFeatureError(
            f"{patch.owner.__name__}.{patch.name} has the parameters {[item.name for item in actual]}, "
            f"expected {[item.name for item in expected]}"
        )
    defaults = {} if is_variadic else {item.name: item.default for item in added}

    def call_by_keyword(original: Original, *args: Any, **options: Any) -> Any:
        signature.bind(*args, **options)
        leading, keywords = (
            args[:unnamed_count],
            dict(zip(names, args[unnamed_count:], strict=False), **options),
        )
        for name, default in defaults.items():
            value = keywords.pop(name, default)
            if value is default or (type(value) is type(default) and value == default):
                continue
            if _is_unsafe_call(feature, args, options):
                raise _make_refusal_error(feature, original, f"its parameter {name} is unknown")
            return original(*args, **options)

        # The replacement passes positional arguments in its own order, which lacks the added parameters.
        @functools.wraps(original)
        def call_original(*values: Any, **named_values: Any) -> Any:
            named_values.update(zip(positional, values[unnamed_count:], strict=False))
            return original(*values[:unnamed_count], **named_values)

        return patch.replacement(call_original, *leading, **keywords)

    return patch._replace(replacement=call_by_keyword)


def _is_unsafe_call(feature: Feature, args: Sequence[Any], options: Mapping[str, Any]) -> bool:
    return bool(feature.unsafe_functions) and (
        feature.is_unsafe_for_all_data or _holds_array([*args, *options.values()])
    )


def _make_refusal_error(feature: Feature, function: Original, reason: str) -> NotImplementedError:
    return NotImplementedError(
        f"{function.__qualname__} is refused while a reorder client is connected, because reorder cannot "
        f"patch xarray {xr.__version__} for {feature.description} ({reason}); upgrade reorder, or install an "
        "earlier xarray"
    )


def _make_refusals(feature: Feature, reason: str) -> list[Patch]:
    def refuse_call(original: Original, *args: Any, **options: Any) -> Any:
        if _is_unsafe_call(feature, args, options):
            raise _make_refusal_error(feature, original, reason)
        return original(*args, **options)

    return [Patch(*_resolve_owner(path), refuse_call) for path in feature.unsafe_functions]


def _holds_array(value: Any) -> bool:
    return any(map(_holds_array, value)) if isinstance(value, list | tuple) else is_distributed(value)


def _bind_original(replacement: Callable[..., Any], original: Any) -> Any:
    if isinstance(original, property):
        return property(_bind_original(replacement, original.fget))

    @functools.wraps(original)
    def call_replacement(*args: Any, **kwargs: Any) -> Any:
        return replacement(original, *args, **kwargs)

    return call_replacement
