"""Checks an update of an existing group against what is stored, before anything is staged."""

import posixpath
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple, cast

import numpy as np
import xarray as xr

from reorder.files.zarr_keys import is_at_or_below
from reorder.xarray.compat.writing.encoding import encode_like, holds_times, normalize_calendar
from reorder.xarray.compat.writing.stored_variables import get_time_units

_INTERPRETING_ATTRIBUTES = ("units", "calendar", "scale_factor", "add_offset")


class TreeUpdate(NamedTuple):
    """The groups of a write and those of its target, by paths without a leading slash."""

    datasets: Mapping[str, xr.Dataset]
    open_stored: Callable[[str], xr.Dataset]
    """Returns an existing group, which is not decoded."""
    list_children: Callable[[str], Iterable[str]]

    def iterate_scope(self, path: str, name: Hashable) -> Iterator[str]:
        """Yield path, and the stored groups below it that inherit its coordinate name."""
        yield path
        stored = self.open_stored(path)
        is_inheritable = name in stored.variables and stored.variables[name].dims == (name,)
        paths = list(self.list_children(path)) if is_inheritable else []
        for child_path in paths:
            child = self.open_stored(child_path)
            if name not in child.variables and child.sizes.get(name) in (None, stored.sizes[name]):
                yield child_path
                paths.extend(self.list_children(child_path))

    def find_kept_variable(self, path: str, name: Hashable, dimensions: Iterable[Hashable]) -> str | None:
        """Return a variable that the coordinate name of the group at path labels, and the write keeps."""
        for group in self.iterate_scope(path, name):
            written = self.datasets[group].variables if group in self.datasets else ()
            for other, item in self.open_stored(group).data_vars.variables.items():
                if set(dimensions) <= set(item.dims) and other not in written:
                    return posixpath.join(group, str(other))
        return None

    def is_shared(self, path: str, name: Hashable) -> bool:
        """Return whether a coordinate labels both written and kept values."""
        dimensions = set(self.datasets[path].variables[name].dims)
        # A write of coordinates alone is the way to correct them.
        labels_new_values = any(
            dimensions <= set(item.dims)
            for group, dataset in self.datasets.items()
            if is_at_or_below(group, path)
            for item in dataset.data_vars.values()
        )
        return labels_new_values and self.find_kept_variable(path, name, dimensions) is not None


def hash_labels(values: Any) -> int:
    return hash(str(np.asarray(values).tolist()))


def _list_undecoded_times(dataset: xr.Dataset) -> set[Hashable]:
    """Return the names of the variables that hold dates as numbers."""
    attributes = {name: dict(variable.attrs) for name, variable in dataset.variables.items()}
    for name, variable in dataset.variables.items():
        if "bounds" in variable.encoding:
            attributes[name].setdefault("bounds", variable.encoding["bounds"])
    return {name for name in get_time_units(attributes) if dataset.variables[name].dtype.kind in "iuf"}


def decode_shared_variables(dataset: xr.Dataset, stored: xr.Dataset) -> Mapping[Hashable, xr.Variable]:
    """Return the variables of stored, which is not decoded, that dataset also has. They stay lazy.

    Dates that dataset holds as numbers stay numbers, because their units may have no decoder.
    """
    shared = stored.drop_vars(stored.variables.keys() - dataset.variables.keys())
    undecoded_names = _list_undecoded_times(dataset)
    decode_times: Any = {name: name not in undecoded_names for name in shared.variables}
    return xr.decode_cf(shared, decode_times=decode_times).variables


def check_zarr_update(update: TreeUpdate, path: str, append_dim: Hashable, region: Any) -> None:
    """Raise unless the group at path stays consistent, and the new values keep their meaning in it."""
    dataset, stored = update.datasets[path], update.open_stored(path)
    if append_dim is not None:
        if append_dim not in stored.dims:
            return  # xarray raises.
        old_names, new_names = (
            {name for name, variable in item.variables.items() if append_dim in variable.dims}
            for item in (stored, dataset)
        )
        if old_names != new_names:
            raise ValueError(
                f"an append must have the same variables along append_dim={append_dim!r} as the store: "
                f"missing {sorted(map(str, old_names - new_names))}, "
                f"new {sorted(map(str, new_names - old_names))}"
            )
    decoded = decode_shared_variables(dataset, stored)
    for name, variable in decoded.items():
        _check_meaning(name, dataset.variables[name], stored.variables[name], variable)
        if dataset.variables[name].chunks is None:
            encode_like(dataset.variables[name], name, variable)
    if region is None:
        check_coordinates(update, path, decoded, append_dim)
    elif isinstance(region, Mapping) or region == "auto":
        _check_region(
            update, path, decoded, dict.fromkeys(dataset.dims, region) if region == "auto" else region
        )


def _add_inherited_coordinates(
    update: TreeUpdate, path: str, decoded: Mapping[Hashable, xr.Variable]
) -> Mapping[Hashable, xr.Variable]:
    """Add the written index coordinates that the stored group takes from its ancestors."""
    dataset, sizes, labels = update.datasets[path], update.open_stored(path).sizes, dict(decoded)
    while path and (names := (dataset.xindexes.keys() & sizes.keys()) - labels.keys()):
        ancestor = decode_shared_variables(dataset, update.open_stored(path := posixpath.dirname(path)))
        labels |= {
            name: ancestor[name] for name in names & ancestor.keys() if ancestor[name].shape == (sizes[name],)
        }
    return labels


def _check_region(
    update: TreeUpdate, path: str, decoded: Mapping[Hashable, xr.Variable], region: Mapping[Any, Any]
) -> None:
    dataset, stored = update.datasets[path], update.open_stored(path)
    slices = {name: part for name, part in region.items() if isinstance(part, slice)}
    # xarray finds an automatic region by the labels, and does not write index coordinates.
    automatic_names = region.keys() - slices.keys()
    for name in automatic_names & dataset.sizes.keys():
        start = 0
        if name in decoded and dataset.sizes[name]:
            start = decoded[name].to_index().get_indexer(dataset.variables[name].to_index()[:1])[0]
        if start < 0:
            return  # xarray raises.
        slices[name] = slice(start, start + dataset.sizes[name])
    labels = _add_inherited_coordinates(update, path, decoded)
    for name in (dataset.coords.keys() & labels.keys()) - automatic_names:
        is_written: Any = True
        if name not in dataset.xindexes:
            if not update.is_shared(path, name):
                continue
            # In a template, a chunked coordinate has the fill value until its first region write.
            raw = stored.variables[name].isel(slices, missing_dims="ignore").compute()
            fill_value = raw.encoding.get("fill_value", raw.attrs.get("_FillValue", np.zeros((), raw.dtype)))
            is_written = (raw.values != fill_value) & (raw.values == raw.values)
        old = labels[name].isel(slices, missing_dims="ignore")
        if error := _find_label_error(name, dataset.variables[name], old, is_written):
            raise error


def check_coordinates(
    update: TreeUpdate, path: str, decoded: Mapping[Hashable, xr.Variable], append_dim: Hashable = None
) -> None:
    """Raise if the update would give other lengths or labels to values that it does not replace."""
    dataset, stored = update.datasets[path], update.open_stored(path)
    for dimension in (dataset.sizes.keys() & stored.sizes.keys()) - {append_dim}:
        if (length := dataset.sizes[dimension]) == stored.sizes[dimension]:
            continue
        is_index_kept = dimension in stored.variables and dimension not in decoded
        if (
            kept_name := dimension
            if is_index_kept
            else update.find_kept_variable(path, dimension, [dimension])
        ):
            raise ValueError(
                f"dimension {dimension!r} has length {length}, but the stored variable "
                f"{kept_name!r} has length {stored.sizes[dimension]}"
            )
    labels = _add_inherited_coordinates(update, path, decoded)
    for name in dataset.coords.keys() & labels.keys():
        if append_dim not in (variable := dataset.variables[name]).dims:
            # An index is in memory, so comparing it first spares listing the groups below.
            if name in dataset.xindexes and not _find_label_error(name, variable, labels[name]):
                continue
            is_shared = append_dim is not None or update.is_shared(path, name)
            if is_shared and (error := _find_label_error(name, variable, labels[name])):
                raise error


def _find_label_error(
    name: Hashable, variable: xr.Variable, stored: xr.Variable, is_written: Any = True
) -> ValueError | None:
    if not set(variable.dims) <= set(stored.dims):
        return None  # The writer raises.
    variable = variable.to_base_variable().set_dims(stored.dims)  # type: ignore[no-untyped-call]
    if variable.shape != stored.shape:
        return None
    units, stored_units = (get_time_units({name: item.attrs}).get(name, {}) for item in (variable, stored))
    if stored_units and not units.items() <= ({"calendar": "standard"} | stored_units).items():
        return ValueError(f"coordinate {name!r} has the time units {units}, but the store has {stored_units}")
    try:
        new, old = (encode_like(item, name, stored) for item in (variable, stored))
    except ValueError as error:
        return error
    if (is_different := np.asarray((new != old) & ((new == new) | (old == old)) & is_written)).any():
        return ValueError(
            f"coordinate {name!r} has the label {variable.values[is_different][0]} where the store has "
            f"{stored.values[is_different][0]}; reindex the dataset like the store, or drop the coordinate"
        )
    return None


def _check_meaning(name: Hashable, variable: xr.Variable, raw: xr.Variable, decoded: xr.Variable) -> None:
    """Raise if the attributes of the stored variable, which the update keeps, would misinterpret variable."""
    attributes = dict(variable.attrs)
    if variable.dtype.hasobject and variable.size and holds_times(variable):
        attributes["calendar"] = variable.values.flat[0].calendar
    for key in _INTERPRETING_ATTRIBUTES:
        new, old = cast(tuple[Any, Any], (attributes.get(key), raw.attrs.get(key)))
        if key == "calendar" and new is not None and old is not None:
            new, old = normalize_calendar(new), normalize_calendar(old)
        if (
            new is not None
            and (old is not None or key not in ("units", "calendar"))
            and not np.array_equal(new, old)
        ):
            raise ValueError(f"variable {name!r} has {key}={new!r}, but the store has {key}={old!r}")
    if raw.dtype.kind in "Mm" and variable.size:
        raise ValueError(
            f"variable {name!r} is stored as dtype={raw.dtype}, but xarray writes times as numbers with units"
        )
    is_stored_date = "since" in str(decoded.encoding.get("units"))
    is_date = holds_times(variable) and variable.dtype.kind != "m"
    is_raw_date = "since" in str(attributes.get("units"))
    is_unconverted = variable.dtype.kind == "m" and "units" not in decoded.encoding
    is_text, is_stored_text = (
        item.dtype.kind in "OSUT" and not holds_times(item) for item in (variable, decoded)
    )
    if variable.size and (
        (is_date != is_stored_date and not is_raw_date) or is_unconverted or is_text != is_stored_text
    ):
        raise ValueError(
            f"variable {name!r} has dtype={variable.dtype}, but the store has dtype={decoded.dtype}"
        )
