"""The pickle of a published xarray object restores it whole, and names no private class of xarray."""

import datetime

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from reorder.xarray.publishing import join_object, split_object


def make_dataset():
    dataset = xr.Dataset(coords={"time": xr.date_range("2000", periods=3, tz="UTC"), "x": ["a", "bc"]})
    dataset["t"] = ("time", "x"), np.arange(6.0).reshape(3, 2), {"units": "K"}, {"dtype": "int16"}
    dataset["kind"] = "x", pd.Categorical(["land", "sea"])
    dataset["objects"] = "x", np.array([None, None])
    dataset["objects"].values[:] = datetime.datetime(2000, 1, 1)
    dataset = dataset.assign_coords(
        height=2.0, label=("x", np.array([7, 5], "i2")), bins=pd.interval_range(0, 2)
    )
    dataset.x.attrs["axis"], dataset.time.encoding["units"] = "X", "days since 2000-01-01"
    dataset.attrs["title"], dataset.encoding["unlimited_dims"] = "test", {"time"}
    return dataset


OBJECTS = {
    "dataset": lambda data: data,
    "array": lambda data: data.t,
    "unnamed array": lambda data: data.t.rename(None),
    "coordinate": lambda data: data.x,
    "scalar": lambda data: data.t[0, 0],
    "stacked": lambda data: data[["t"]].stack(z=["time", "x"]),
    "other indexes": lambda data: data.drop_indexes("x").set_xindex("label"),
    "calendar": lambda data: data.assign_coords(time=xr.date_range("2000", periods=3, calendar="360_day")),
    "tree": lambda data: xr.DataTree.from_dict({"/": data[["x"]], "a/b": data}, name="root"),
    "subtree": lambda data: xr.DataTree.from_dict({"/": data[["x"]], "a/b": data})["a"],
}


def describe_object(data):
    if isinstance(data, xr.DataTree):
        return [(node.name, describe_object(node.to_dataset())) for node in data.subtree]
    variables = (
        data.variables if isinstance(data, xr.Dataset) else {"": data.variable, **data.coords.variables}
    )
    return (
        [(name, item.dtype, item.encoding) for name, item in variables.items()],
        {name: type(index) for name, index in data.indexes.items()},
        data.encoding,
    )


@pytest.mark.parametrize("name", OBJECTS)
def test_published_object_is_restored_by_public_constructors(name):
    expected = OBJECTS[name](make_dataset())
    pickled, arrays = split_object(expected)
    assert b"xarray.core" not in pickled
    actual = join_object(pickled, arrays)
    xr.testing.assert_identical(actual, expected.copy())
    assert describe_object(actual) == describe_object(expected)
