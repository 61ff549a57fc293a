"""A generator of ro.map's items may yield Matplotlib objects, whose pickling advances a counter."""

import pickle

import pytest

import reorder as ro

pytest.importorskip("matplotlib")
from matplotlib.colors import Normalize
from matplotlib.figure import Figure

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.long]


def create_figure(maximum):
    figure = Figure()
    figure.colorbar(figure.subplots().imshow([[0, maximum]]))
    return figure


@pytest.mark.parametrize("create_object", [lambda maximum: Normalize(0, maximum), create_figure])
def test_new_object_may_be_yielded_with_captured_settings(create_object):
    settings = {"value": 2.0}
    items = ((create_object(maximum), settings) for maximum in (4, 8))
    assert ro.map(lambda item: item[1] is settings, items) == [True, True]


def test_yielded_axes_belong_to_the_captured_figure():
    figure = create_figure(1)
    assert ro.map(lambda axes: figure.axes.index(axes), (axes for axes in figure.axes)) == [0, 1]


def test_change_of_the_captured_figure_after_a_yield_raises():
    def generate_axes():
        for axes in figure.axes:
            axes.set_title("title")
            yield axes

    figure = create_figure(1)
    with pytest.raises(pickle.PicklingError, match="changes the variable 'figure'"):
        ro.map(lambda axes: figure.axes.index(axes), generate_axes())
