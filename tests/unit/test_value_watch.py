"""Which replacements of a package's objects leave the pickle of the program's changes valid."""

from collections import deque

import pytest

from reorder.user_code.change_detection import ValueWatch
from reorder.user_code.object_graph import iterate_objects, make_module_site


def create_watch():
    shared = [1]
    state = {"own": [{"a": 1.0}], "twin": [{"a": 1.0}], "left": shared, "right": shared, "queue": deque([1])}
    return state, ValueWatch(item[:2] for item in iterate_objects(state, make_module_site("package"), {}))


def test_an_equal_copy_is_no_change_and_is_watched():
    state, watch = create_watch()
    for _ in range(3):
        state["own"] = [{"a": float("1")}]
        assert not watch.has_changed()
    state["own"][0]["a"] = 2.0
    assert watch.has_changed()


@pytest.mark.parametrize(
    "change",
    [
        lambda state: state.update(own=[{"a": 2.0}]),
        lambda state: state.update(own=[{"a": 1}]),
        lambda state: state.update(own=({"a": 1.0},)),
        lambda state: state.update(own=state["twin"]),
        lambda state: state.update(own=[state["twin"][0]]),
        lambda state: state.update(dict.fromkeys(["own", "twin"], [{"a": 1.0}])),  # noqa: RUF024
        lambda state: state.update(left=[1]),
        lambda state: state.update(queue=deque([1], maxlen=1)),
        lambda state: state.update(own=state.pop("own")),
        lambda state: (state["own"].append(0), state.update(own=[{"a": 1.0}, 0])),
    ],
)
def test_another_value_type_order_or_sharing_is_a_change(change):
    state, watch = create_watch()
    change(state)
    assert watch.has_changed()
