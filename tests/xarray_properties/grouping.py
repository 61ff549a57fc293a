"""Properties of groupby and resample."""

from unittest import mock

import numpy as np
import xarray as xr
from xarray.groupers import BinGrouper, SeasonGrouper, SeasonResampler, TimeResampler, UniqueGrouper

from reorder.xarray.compat import lazy_groupers
from tests.xarray_properties.drawing import NUMERIC_DTYPES, register_property


def add_labels(draw, data, name, dimensions):
    """Add a coordinate with gaps between its labels, and some missing labels."""
    shape = [data.sizes[item] for item in dimensions]
    labels = draw.rng.choice(draw.draw_subset([1, 2, 4, 7]), shape)
    if draw.flip_coin():
        labels = np.where(draw.rng.random(shape) < 0.3, np.nan, labels)
        labels.flat[0] = 4
    return data.assign_coords({name: (dimensions, labels, {"long_name": name})})


def draw_groupby(draw, data):
    """Distribute data and group it."""
    if draw.flip_coin(0.15):
        data = data.convert_calendar("all_leap")
    data = add_labels(draw, data, "label", draw.draw_subset(["time", "x", "y"])[:2])
    data = add_labels(draw, data, "row", [draw.choose("time", "y")])
    data = draw.distribute(data.assign_coords(word=data.row.astype(str)))
    bins = BinGrouper(draw.choose(3, [0, 1.5, 3, 3.5, 5]), right=draw.flip_coin())
    if draw.flip_coin(0.2):
        return data.resample(
            time=draw.choose(
                "MS", "45D", "QE", "YS", SeasonResampler(["DJF", "MAM", "JJA", "SON"], drop_incomplete=False)
            )
        )
    return data.groupby(
        draw.choose(
            "label",
            "label",
            "word",
            "time.month",
            draw.choose("x", "y", "time"),
            ["time.year", "time.season"],
            ["label", "row"],
            draw.draw_subset(["x", "y"]),
            {"label": bins},
            {"row": bins, "x": UniqueGrouper()},
            {"time": TimeResampler("2MS"), "y": UniqueGrouper()},
            {"time": SeasonGrouper(["DJFMAM", "MAMJJASON"])},
        )
    )


def draw_dimensions(draw):
    return draw.choose(None, None, None, ..., draw.draw_subset(["time", "x", "y"]))


def draw_reduction(draw):
    name = draw.choose("all", "any", "count", "max", "mean", "median", "min", "prod", "std", "sum", "var")
    options = draw.draw_options(keep_attrs=[True, False])
    if name not in ("all", "any", "count"):
        options |= draw.draw_options(skipna=[True, False])
    if name in ("std", "var"):
        options |= draw.draw_options(ddof=[1])
    if name in ("sum", "prod"):
        options |= draw.draw_options(min_count=[1, 3])
    return name, options


@register_property(
    "ResolvedGrouper.__post_init__", "DataArrayGroupByBase.reduce", "DatasetGroupByBase.reduce", seed_count=60
)
def reduce_groups(draw):
    grouped = draw_groupby(draw, draw.draw_object([*NUMERIC_DTYPES, draw.draw_time_dtype()], True))
    name, options = draw_reduction(draw)
    return getattr(grouped, name)(draw_dimensions(draw), **options)


@register_property("GroupBy.quantile", seed_count=20)
def estimate_group_quantiles(draw):
    # NumPy's dtype for a quantile of float32 depends on the length of the group.
    grouped = draw_groupby(draw, draw.draw_object(["f8", "i4"]))
    options = draw.draw_options(skipna=[True, False], keep_attrs=[True], method=["lower", "hazen"])
    return grouped.quantile(draw.choose(0.25, [0.5], [0.9, 0.1]), draw_dimensions(draw), **options)


@register_property("GroupBy._first_or_last")
def select_group_ends(draw):
    grouped = draw_groupby(draw, draw.draw_object([*NUMERIC_DTYPES, "U", draw.draw_time_dtype()]))
    options = draw.draw_options(skipna=[True, False], keep_attrs=[True, False])
    return getattr(grouped, draw.choose("first", "last"))(**options)


@register_property("GroupBy._binary_op", "GroupBy._raise_if_by_is_chunked", "GroupBy.groups", seed_count=20)
def transform_groups(draw):
    grouped = draw_groupby(draw, draw.draw_object(["f8", "f4", "i4"]))
    return draw.choose(
        lambda: grouped - grouped.mean(),
        lambda: grouped.map(lambda group: group - group.max()),
        lambda: grouped.cumsum(),
        lambda: grouped[next(iter(grouped.groups))],
    )()


@register_property("DataArrayGroupByBase.map", "DatasetGroupByBase.map", "DatasetResample.map")
def map_groups(draw):
    data = draw.distribute(draw.draw_object(["f8", "i4"]))
    grouped = draw.choose(lambda: data.groupby("time.month"), lambda: data.resample(time="YS"))()
    return grouped.map(lambda data, factor, group: factor * data.max("time") + group, (2,), group=1)


@register_property(seed_count=30)
def reduce_with_absent_groups(draw):
    """xarray without flox raises for an empty listed group. The reference omits it and reindexes."""
    data = draw.draw_object(["f8", "i4"])
    data = draw.distribute(add_labels(draw, data, "label", draw.draw_subset(["time", "x", "y"])[:2]))
    if draw.flip_coin(0.7):
        name, labels = "label", np.array(draw.draw_subset([0, 1, 2, 3, 4, 7, 8]), data.label.dtype)
        present = labels[np.isin(labels, data.label)]
        groupers = {"label": UniqueGrouper(labels=present if draw.is_reference else labels)}
    else:
        name, labels = "season", ["DJ", "FM", "AM", "JJ", "AS", "ON"]
        months = (data.time.dt.month.values % 12) // 2
        present = [label for index, label in enumerate(labels) if index in months]
        groupers = {"time": SeasonGrouper(present if draw.is_reference else labels)}
    if name == "label" and draw.flip_coin():
        data = data.assign_coords(label=draw.distribute(data.label).variable)
    with mock.patch.object(lazy_groupers, "MAX_GATHERED_LABELS", 0):
        grouped, dim = data.groupby(groupers), draw.choose(None, ...)
    method_name, options = draw.choose(draw_reduction(draw), draw_reduction(draw), ("quantile", {"q": 0.5}))
    result = getattr(grouped, method_name)(dim=dim, **options)
    if draw.is_reference:
        result = result.reindex({name: labels})
    return result.assign_coords({name: result[name].astype(object)})


@register_property(seed_count=20)
def reduce_by_distributed_labels(draw):
    data = draw.draw_object(["f8", "f4", "i4"])
    labels = add_labels(draw, data, "label", draw.draw_subset(["time", "x", "y"])).label
    labels = draw.distribute(labels.reset_coords(drop=True).rename("label"))
    data = draw.distribute(data)
    name, options = draw_reduction(draw)
    with mock.patch.object(lazy_groupers, "MAX_GATHERED_LABELS", draw.choose(0, 0, 1000)):
        grouped = draw.choose(
            lambda: data.groupby(labels),
            lambda: data.groupby_bins(labels, draw.choose(3, [0, 1.5, 3, 3.5, 5]), right=draw.flip_coin()),
        )()
    return getattr(grouped, name)(draw.choose(None, ...), **options)


@register_property(
    "GroupBy._flox_reduce",
    "GroupBy._flox_scan",
    "groupby.contains_only_chunked_or_numpy",
    "_aggregations.contains_only_chunked_or_numpy",
    required_module="flox",
)
def group_with_flox_enabled(draw):
    """Distributed data gets the results of xarray without flox, and NumPy data those of flox."""
    local = add_labels(draw, draw.draw_array(["f8"]), "label", ["time"]).fillna(1)
    local["label"] = local.label.fillna(1)
    name = draw.choose("mean", "cumsum", "first")
    with xr.set_options(use_flox=not draw.is_reference):
        distributed_result = getattr(draw.distribute(local).groupby("label"), name)()
    with xr.set_options(use_flox=True):
        return distributed_result, getattr(local.groupby("label"), name)()
