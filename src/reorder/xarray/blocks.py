"""Applies a function of xarray objects to each tile, as one launch."""

from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.creation import asarray
from reorder.array.core.file_stages import launch_stage
from reorder.array.core.lowering import create_array, find_session, pack_kernel
from reorder.array.sorting.columnsort import differs_ignoring_nan
from reorder.driver.launch import OutputSpec
from reorder.primitives.exceptions import load_in_client
from reorder.primitives.execution import TaskContext
from reorder.primitives.kernel_results import DtypeMismatchError
from reorder.primitives.payload import Payload, pack_object
from reorder.primitives.stage import AxisMap, Operand
from reorder.protocol.grid import Chunks, encode_chunks, get_bounds, get_grid_shape, get_region_slices
from reorder.xarray.objects import VALUES_NAME, Labelled, convert_to_dataset, get_variables, is_distributed

MAX_TEMPLATE_BYTES = 1 << 20
_LINK_KEYS = ("grid_mapping", "bounds", "cell_measures")
"""The keys of an encoding that name other variables, and suit any values."""
_COMPRESSION_KEYS = ("zlib", "complevel", "shuffle")
_SCALING_DEFAULTS = {"scale_factor": 1, "add_offset": 0, "units": None}
_STORAGE_KEYS = {*_SCALING_DEFAULTS, "dtype", "_FillValue", "missing_value", "_Unsigned"}
"""They are valid only together."""


class PartialObject(NamedTuple):
    """An xarray object without the values of some of its variables."""

    rest: xr.Dataset
    missing_variables: dict[Hashable, tuple[tuple[Hashable, ...], dict[Any, Any]]]
    """The dimensions and attributes of each variable whose values are missing."""
    names: tuple[Hashable, ...]
    coordinate_names: frozenset[Hashable]
    array_name: Hashable
    encodings: Mapping[Hashable, dict[Any, Any]] = {}
    """Of the missing variables. The stored functions of release 0.3.0 lack this field."""

    def drop_storage_encodings(self, names: Sequence[Hashable]) -> "PartialObject":
        """Return a copy in which the encodings of the missing variables in names have only _LINK_KEYS."""
        encodings = {
            name: {key: value for key, value in encoding.items() if name not in names or key in _LINK_KEYS}
            for name, encoding in self.encodings.items()
        }
        return self._replace(encodings=encodings)

    def assemble_object(self, arrays: Sequence[Any]) -> Labelled:
        """Return the object with arrays as its missing variables."""
        rest = self.rest
        variables = dict(rest.variables)
        for (name, (dimensions, attributes)), values in zip(
            self.missing_variables.items(), arrays, strict=True
        ):
            variables[name] = xr.Variable(dimensions, values, attributes, self.encodings.get(name))
        coordinates = {name: variables[name] for name in self.names if name in self.coordinate_names}
        dataset = xr.Dataset(
            {name: variables[name] for name in self.names if name not in coordinates},
            xr.Coordinates(coordinates, dict(rest.xindexes)),
            rest.attrs,
        )
        if VALUES_NAME not in variables:
            return dataset
        array = dataset[VALUES_NAME]
        array.name = self.array_name
        return array


def _remove_variables(data: Labelled, missing_names: Sequence[Hashable]) -> PartialObject:
    dataset = convert_to_dataset(data)
    variables = dataset.variables
    return PartialObject(
        dataset.drop_vars(missing_names),
        {name: (variables[name].dims, variables[name].attrs) for name in missing_names},
        tuple(variables),
        frozenset(dataset.coords),
        data.name if isinstance(data, xr.DataArray) else None,
        {name: variables[name].encoding for name in missing_names},
    )


class _PackedObject(NamedTuple):
    """xarray's objects fill caches when they are read. A kernel that held one would appear to keep state."""

    payload: Payload

    def assemble_tile(self, arrays: Iterator[NDArray[Any]], indexers: Mapping[Any, slice]) -> Labelled:
        """The function may write to the variables that are not distributed, so they are copies."""
        whole: PartialObject = self.payload.load()
        tile = whole._replace(rest=whole.rest.isel(indexers, missing_dims="ignore").copy(deep=True))
        result = tile.assemble_object([next(arrays) for _ in tile.missing_variables])
        if isinstance(result, xr.Dataset):
            result.encoding = whole.rest.encoding
        return result


@dataclass(frozen=True)
class TileCall:
    """The user's call, with a _PackedObject for each xarray argument."""

    function: Callable[..., Any]
    arguments: Sequence[Any]
    keywords: Mapping[str, Any]
    dimensions: tuple[Hashable, ...]
    """One per axis of the loop."""

    def assemble_arguments(self, context: TaskContext, arrays: Sequence[NDArray[Any]]) -> list[Any]:
        indexers = dict(zip(self.dimensions, get_region_slices(context.region), strict=True))
        remaining = iter(arrays)
        return [
            item.assemble_tile(remaining, indexers) if type(item) is _PackedObject else item
            for item in self.arguments
        ]

    def assemble_objects(self, context: TaskContext, arrays: Sequence[NDArray[Any]]) -> list[Labelled]:
        """Return the xarray arguments of one tile, without the changes that the function made to its own."""
        return [item for item in self.assemble_arguments(context, arrays) if isinstance(item, Labelled)]

    def run(self, context: TaskContext, arrays: Sequence[NDArray[Any]]) -> Labelled:
        result = self.function(*self.assemble_arguments(context, arrays), **self.keywords)
        if not isinstance(result, Labelled):
            raise TypeError(f"the function must return a Dataset or DataArray, not {type(result).__name__}")
        return result


class Template(NamedTuple):
    """The whole result. Its missing variables are the outputs of the launch."""

    partial_object: PartialObject
    dtypes: list[np.dtype[Any]]
    chunks: dict[Hashable, Chunks]
    inherited: dict[Hashable, int]
    """The index of the xarray argument from which the result takes each of these coordinates."""


def map_blocks(
    func: Callable[..., Any],
    obj: Labelled,
    args: Sequence[Any] = (),
    kwargs: Mapping[str, Any] | None = None,
    template: Labelled | None = None,
) -> Any:
    """Call func(tile of obj, *args, **kwargs) for each tile on the cluster, and combine the results.

    The arguments mean what they do in xarray.map_blocks. Without template, func is first called on the first
    tile alone to find the structure of the result, and must keep the length of every dimension that is split.
    """
    keywords = dict(kwargs or {})
    if not isinstance(obj, Labelled):
        raise TypeError(f"obj must be a Dataset or DataArray, not {type(obj).__name__}")
    if any(map(is_distributed, keywords.values())):
        raise TypeError(
            "kwargs cannot hold distributed objects; pass them in args, or call .compute() on them"
        )
    arguments = [obj, *args]
    if not any(map(is_distributed, arguments)):
        return func(*arguments, **keywords)
    positions = [index for index, item in enumerate(arguments) if isinstance(item, Labelled)]
    objects = xr.unify_chunks(*xr.align(*[arguments[index] for index in positions], join="exact", copy=False))
    variables: list[xr.Variable] = []
    for index, data in zip(positions, objects, strict=True):
        distributed = {name: item for name, item in get_variables(data).items() if is_distributed(item)}
        arguments[index] = _PackedObject(pack_object(_remove_variables(data, list(distributed))))
        variables += distributed.values()
    chunks = {
        dimension: tiles
        for variable in sorted(variables, key=lambda item: -item.ndim)
        for dimension, tiles in zip(variable.dims, variable.data.tiles, strict=True)
    }
    call = TileCall(func, arguments, keywords, tuple(chunks))
    if template is None:
        plan = _infer_template(call, variables, chunks, objects)
    else:
        plan = _convert_template(template, chunks)
    while True:
        try:
            result = plan.partial_object.assemble_object(_launch_tiles(call, variables, chunks, plan))
        except DtypeMismatchError as error:
            if find_session(item.data for item in variables).faults.has_error(error):
                raise  # Only the mismatch of an earlier, deferred launch is recorded as a fault.
            # Libraries pass their input as the template, whatever the dtype of the result.
            outputs = zip(plan.partial_object.missing_variables, plan.dtypes, error.args[1], strict=True)
            widened_names = [name for name, declared, actual in outputs if declared != actual]
            plan = plan._replace(
                partial_object=plan.partial_object.drop_storage_encodings(widened_names),
                dtypes=list(error.args[1]),
            )
        else:
            _set_bounds_dtypes(get_variables(result))
            return result


def _set_bounds_dtypes(variables: Mapping[Hashable, xr.Variable]) -> None:
    """Time bounds are saved in the units of their coordinate, in which they may be fractions."""
    for variable in variables.values():
        encoding = variable.encoding
        if variable.dtype.kind == "M" and "units" in encoding and np.dtype(encoding.get("dtype")) != np.int64:
            bounds = variables.get(str(variable.attrs.get("bounds", encoding.get("bounds"))))
            if bounds is not None and is_distributed(bounds):
                bounds.encoding = {"dtype": "float64", **bounds.encoding}


def _is_split(chunks: Chunks) -> bool:
    return len(get_bounds(chunks)) > 2


def _make_operands(call: TileCall, variables: Sequence[xr.Variable]) -> list[Operand]:
    return [
        Operand(item.data.get_expression(), tuple(AxisMap(call.dimensions.index(name)) for name in item.dims))
        for item in variables
    ]


def _select_assigned_encoding(encoding: dict[Any, Any], inputs: Sequence[xr.Variable]) -> dict[Any, Any]:
    """Omit the entries that equal an input's, because its precision may not suit the new values."""
    inherited_keys = {
        key
        for variable in inputs
        for key in variable.encoding.keys() & encoding.keys() - {*_LINK_KEYS, *_COMPRESSION_KEYS}
        if repr(variable.encoding[key]) == repr(encoding[key])
    }
    if any(
        np.any(encoding[key] != _SCALING_DEFAULTS[key]) for key in inherited_keys & _SCALING_DEFAULTS.keys()
    ):
        inherited_keys |= _STORAGE_KEYS
    elif {"dtype", "scale_factor"} & (encoding.keys() - inherited_keys):
        inherited_keys -= _STORAGE_KEYS
    return {key: value for key, value in encoding.items() if key not in inherited_keys}


def _list_object_variables(data: Labelled) -> list[Hashable]:
    """Return the data variables of Python objects, which cannot be outputs, if there is another output."""
    variables = {name: item for name, item in get_variables(data).items() if name not in data.coords}
    names = [name for name, item in variables.items() if item.dtype.hasobject and item.chunks is None]
    return names if len(names) < len(variables) else []


@dataclass(frozen=True)
class ProbeKernel:
    """Writes a pickled description of the result of one tile."""

    call: TileCall
    split_dimensions: frozenset[Hashable]

    def __call__(self, context: TaskContext, *arrays: NDArray[Any]) -> None:
        arguments, result = self.call.assemble_objects(context, arrays), self.call.run(context, arrays)
        variables = get_variables(result)
        inherited = {
            name: index
            for index, argument in reversed(list(enumerate(arguments)))
            for name in (
                *(result.coords.keys() & argument.coords.keys()),
                *(get_variables(argument).keys() & _list_object_variables(result)),
            )
            if variables[name].equals(get_variables(argument)[name])  # type: ignore[no-untyped-call]
        }
        computed = [
            name
            for name, variable in variables.items()
            if name not in inherited
            and (name not in result.coords or self.split_dimensions.intersection(variable.dims))
        ]
        if changed_indexes := set(computed) & set(result.xindexes):
            raise ValueError(f"the function changed the split indexes {changed_indexes}; pass template")
        # As in xarray, the result keeps the packing that the function sets, and inherits none from an input.
        inputs = [item for argument in arguments for item in get_variables(argument).values()]
        partial_object = _remove_variables(result, computed)
        partial_object = partial_object._replace(
            rest=partial_object.rest.drop_vars(list(inherited)),
            encodings={
                name: _select_assigned_encoding(variables[name].encoding, inputs) for name in computed
            },
        )
        attributes = {name: variables[name].attrs for name in inherited}
        dtypes = [variables[name].dtype for name in computed]
        data = cloudpickle.dumps((partial_object, dtypes, dict(result.sizes), inherited, attributes))
        if len(data) > MAX_TEMPLATE_BYTES:
            raise ValueError(
                f"the new coordinates and attributes exceed {MAX_TEMPLATE_BYTES} bytes; pass template"
            )
        buffer, length = context.outputs
        buffer[...] = np.frombuffer(data.ljust(MAX_TEMPLATE_BYTES, b"\0"), np.uint8)
        length[...] = len(data)


def _copy_as_coordinates(dataset: xr.Dataset) -> xr.Dataset:
    """Turn the data variables into coordinates. An assignment to the result must not change an input."""
    return dataset.assign_coords({name: item.variable.copy() for name, item in dataset.data_vars.items()})


def _infer_template(
    call: TileCall,
    variables: Sequence[xr.Variable],
    chunks: dict[Hashable, Chunks],
    objects: Sequence[Labelled],
) -> Template:
    split = {name: tiles for name, tiles in chunks.items() if _is_split(tiles)}
    first_tile = tuple(((tiles[0][0], 1),) for tiles in chunks.values())
    with find_session(item.data for item in variables).begin_launch("map_blocks", wait=True) as launch:
        outputs = [
            OutputSpec((MAX_TEMPLATE_BYTES,), np.dtype(np.uint8), (None,)),
            OutputSpec((1,), np.dtype(np.int64), (None,)),
        ]
        operands, kernel = _make_operands(call, variables), pack_object(ProbeKernel(call, frozenset(split)))
        loop = launch.plan_loop(first_tile, operands, per_tile=True)
        results = launch.add_stage(loop, kernel, operands, outputs, per_tile=True, takes_context=True)
        buffer, length = (create_array(launch, stored, stored.version.blocks) for stored in results)
    partial_object, dtypes, sizes, inherited, attributes = load_in_client(
        buffer[: length.item()].compute().data
    )
    for name, tiles in split.items():
        if sizes.get(name, tiles[0][0]) != tiles[0][0]:
            raise ValueError(
                f"dimension {name!r} is split into tiles, and the function changed its length from "
                f"{tiles[0][0]} to {sizes[name]}; pass template, or use .chunk({{{name!r}: -1}})"
            )
    for index, data in enumerate(objects):
        # assemble_object decides which of them are coordinates of the result.
        coordinates = convert_to_dataset(data)
        coordinates = coordinates.drop_vars(
            [name for name in coordinates.variables if inherited.get(name) != index]
        )
        coordinates = _copy_as_coordinates(coordinates).copy()
        for name, variable in coordinates.variables.items():
            variable.attrs = attributes[name]
        partial_object = partial_object._replace(rest=partial_object.rest.assign_coords(coordinates.coords))
    result_chunks = {name: split.get(name, ((size, 1),)) for name, size in sizes.items()}
    return Template(partial_object, dtypes, result_chunks, inherited)


def _convert_template(template: Labelled, input_chunks: Mapping[Hashable, Chunks]) -> Template:
    if not isinstance(template, Labelled):
        raise TypeError(f"template must be a DataArray or Dataset, not {type(template).__name__}")
    if all(item.chunks is None for item in get_variables(template).values()):
        raise ValueError("template must be a chunked Dataset or DataArray; call .chunk() on it")
    template = template.unify_chunks()
    variables, copied_names = get_variables(template), {*template.coords, *_list_object_variables(template)}
    computed = [
        name
        for name, item in variables.items()
        if name not in copied_names or (item.chunks is not None and item.ndim)
    ]
    chunks = {
        name: encode_chunks(template.chunksizes.get(name, (size,))) for name, size in template.sizes.items()
    }
    for name in {**input_chunks, **chunks}:
        counts = [len(get_bounds(grid.get(name, ((1, 1),)))) - 1 for grid in (input_chunks, chunks)]
        if counts[0] != counts[1]:
            raise ValueError(
                f"dimension {name!r} has {counts[0]} tiles in the input, {counts[1]} in template"
            )
    # The template is often the input, whose packing would round the result or overflow.
    partial_object = _remove_variables(template, computed).drop_storage_encodings(computed)
    partial_object = partial_object._replace(rest=_copy_as_coordinates(partial_object.rest))
    return Template(partial_object, [variables[name].dtype for name in computed], chunks, {})


@dataclass(frozen=True)
class TileKernel:
    """Checks the result of one tile against the template, and returns its variables."""

    call: TileCall
    output_dimensions: dict[Hashable, tuple[Hashable, ...]]
    chunks: dict[Hashable, Chunks]
    coordinates: Payload
    """A Dataset with the variables of the template that are neither computed nor distributed."""
    distributed_coordinates: dict[Hashable, int | None]
    """Those that are distributed and not computed, with the index of the argument that has them, if any."""
    coordinate_names: tuple[Hashable, ...]

    def __call__(self, context: TaskContext, *arrays: NDArray[Any]) -> Any:
        result = self.call.run(context, arrays)
        variables, coordinates = get_variables(result), self.coordinates.load()
        positions = dict(zip(self.call.dimensions, context.tile_index, strict=True))
        ranges = {
            name: get_bounds(chunks)[positions.get(name, 0) :][:2] for name, chunks in self.chunks.items()
        }
        expected_sizes = {name: stop - start for name, (start, stop) in ranges.items()}
        if dict(result.sizes) != expected_sizes:
            raise ValueError(f"the function returned sizes={dict(result.sizes)}, not {expected_sizes}")
        known_names = {*self.output_dimensions, *coordinates.coords, *self.distributed_coordinates}
        if extra_names := set(variables) - known_names:
            raise ValueError(f"the function returned variables that the template lacks: {extra_names}")
        if moved_names := (set(variables) & set(self.coordinate_names)) ^ set(result.coords):
            raise ValueError(
                f"the function and the template disagree on whether {moved_names} are coordinates"
            )
        slices = {name: slice(*span) for name, span in ranges.items()}
        expected_coordinates = {
            name: item.isel(slices, missing_dims="ignore") for name, item in coordinates.variables.items()
        }
        if inherited := {key: item for key, item in self.distributed_coordinates.items() if item is not None}:
            arguments = self.call.assemble_objects(context, arrays)
            expected_coordinates |= {
                name: arguments[index][name].variable for name, index in inherited.items()
            }
        for name, expected in expected_coordinates.items():
            if name not in variables and name in coordinates.xindexes:
                raise ValueError(f"the function returned no index {name!r}, which the template has")
            if name in variables and not variables[name].broadcast_equals(expected):  # type: ignore[no-untyped-call]
                kind = "coordinate" if name in self.coordinate_names else "variable of Python objects"
                raise ValueError(f"the function returned a {kind} {name!r} that differs from the template's")
        object_names = set(coordinates.coords).difference(self.coordinate_names)
        if missing_names := {*self.output_dimensions, *object_names} - set(variables):
            raise ValueError(
                f"the function returned no variable {missing_names.pop()!r}, which the template has"
            )
        values = [
            np.broadcast_to(variables[name].set_dims(dimensions).values, output.shape)  # type: ignore[no-untyped-call]
            for (name, dimensions), output in zip(
                self.output_dimensions.items(), context.outputs, strict=True
            )
        ]
        declared = tuple(output.dtype for output in context.outputs)
        dtypes = tuple(map(_widen_dtype, declared, values))
        if dtypes != declared:
            raise DtypeMismatchError(f"the function returned dtypes {dtypes}, not {declared}", dtypes)
        return values[0] if len(values) == 1 else values


def _widen_dtype(declared: np.dtype[Any], values: NDArray[Any]) -> np.dtype[Any]:
    """A template is not a request to cast: a result that its dtype would round or truncate widens it."""
    return declared if np.can_cast(values.dtype, declared) else np.promote_types(values.dtype, declared)


def _launch_tiles(
    call: TileCall, variables: Sequence[xr.Variable], input_chunks: dict[Hashable, Chunks], template: Template
) -> list[Array]:
    """Return one array per missing variable of template.

    Every output of a stage has all the split axes of its loop, in order. Where a variable lacks one, each
    tile writes one element along it, and these must all be equal.
    """
    missing, rest = template.partial_object.missing_variables, template.partial_object.rest
    split = {name: axis for axis, name in enumerate(call.dimensions) if _is_split(input_chunks[name])}
    output_dimensions, outputs, output_tiles = {}, [], []
    for (name, (dimensions, _)), dtype in zip(missing.items(), template.dtypes, strict=True):
        stored_dimensions = (*split, *[item for item in dimensions if item not in split])
        tiles = tuple(
            template.chunks[item] if item in dimensions else ((1, len(get_bounds(input_chunks[item])) - 1),)
            for item in stored_dimensions
        )
        axes = tuple(
            AxisMap(split[item], chunks) if item in split else None
            for item, chunks in zip(stored_dimensions, tiles, strict=True)
        )
        output_dimensions[name] = stored_dimensions
        outputs.append(OutputSpec(get_grid_shape(tiles), dtype, axes))
        output_tiles.append(tiles)
    distributed = {
        name: template.inherited.get(name) for name, item in rest.variables.items() if item.chunks is not None
    }
    whole = template.partial_object
    kernel = TileKernel(
        call,
        output_dimensions,
        template.chunks,
        pack_object(rest.drop_vars(distributed)),
        distributed,
        tuple(name for name in whole.names if name in whole.coordinate_names),
    )
    session = find_session(item.data for item in variables)
    # Only a launch that waits can be repeated with wider dtypes. No real number widens float64.
    may_widen = not all(np.can_cast(float, dtype) and dtype.kind in "fc" for dtype in template.dtypes)
    arrays = launch_stage(
        partial(session.begin_launch, "map_blocks", fallible=True, wait=may_widen),
        lambda _: (tuple(input_chunks.values()), _make_operands(call, variables), outputs, output_tiles),
        pack_object(kernel),
        per_tile=True,
        takes_context=True,
    )
    return [
        _drop_repeated_axes(name, array, output_dimensions[name], dimensions)
        for array, (name, (dimensions, _)) in zip(arrays, missing.items(), strict=True)
    ]


def _drop_repeated_axes(
    name: Hashable, array: Array, stored_dimensions: Sequence[Hashable], dimensions: Sequence[Hashable]
) -> Array:
    kept = [item for item in stored_dimensions if item in dimensions]
    if repeated := {item: axis for axis, item in enumerate(stored_dimensions) if item not in dimensions}:
        label = "the result" if name == VALUES_NAME else f"variable {name!r}"
        kernel = pack_kernel(_take_common_values, label, list(map(str, repeated)), tuple(repeated.values()))
        chunks = [sizes for axis, sizes in enumerate(array.chunks) if axis not in repeated.values()]
        (array,) = apply_blockwise("map_blocks", kernel, [(array, stored_dimensions)], [(kept, array.dtype)])
        array = asarray(array, chunks=chunks)
    return array.transpose([kept.index(item) for item in dimensions])


def _take_common_values(
    label: str, dimensions: list[str], axes: tuple[int, ...], values: NDArray[Any]
) -> Any:
    first = values[tuple(slice(1) if axis in axes else slice(None) for axis in range(values.ndim))]
    if differs_ignoring_nan(values, first).any():
        raise ValueError(
            f"{label} lacks the split dimensions {dimensions}, but differs between their tiles; "
            "keep those dimensions and pass template, or put each in one tile"
        )
    return first.squeeze(axes)
