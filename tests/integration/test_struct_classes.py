"""Functions that use the program's own subclasses of msgspec.Struct."""

import gc
import pickle

import msgspec
import numpy as np
import pytest

import reorder as ro
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

PROGRAM = """
    import msgspec
    SCALE = 1
    class Point(msgspec.Struct, frozen=True, order=True, tag=True, rename="upper"):
        x: int
        y: float = 2.5
        def get_sum(self): return (self.x + self.y) * SCALE
    class Label(msgspec.Struct, kw_only=True, omit_defaults=True):
        size: int = msgspec.field(default_factory=lambda: SCALE)
        text: str = msgspec.field(name="t")
        def __post_init__(self): self.text *= SCALE
    class Station(Label, kw_only=False):
        point: Point
        names: list[str] = []
    class Row(msgspec.Struct, array_like=True):
        value: int = 0
    def function(point):
        station = Station(point, text="a")
        data = msgspec.json.encode([station, Row(3), Label(text="b")])
        decoded = msgspec.json.decode(msgspec.json.encode(point), type=Point)
        return point.get_sum(), repr(station), data, point < Point(2), {decoded: 1}[point], point
"""


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_msgspec_struct_keeps_its_fields_and_options(client, define_program, location):
    module = define_program(PROGRAM, location)
    points = [module.Point(index) for index in range(12)]
    for scale in (1, 2):
        module.SCALE = scale
        assert ro.map(module.function, points) == list(map(module.function, points))


def test_the_defaults_of_a_struct_have_the_state_of_each_launch(client):
    scales, weights = [0], np.zeros(1)

    class Sample(msgspec.Struct):
        scale: int = msgspec.field(default_factory=lambda: scales[0])
        field: object = weights

    def read_defaults(_):
        gc.freeze()  # The executor keeps the class.
        return Sample().scale, Sample().field[0]

    for value in range(3):
        scales[0] = weights[0] = value
        assert ro.map(read_defaults, range(12)) == [(value, value)] * 12


class Threshold(msgspec.Struct):
    temperature: float

    def __post_init__(self):
        self.temperature += 273


def test_a_struct_that_its_constructor_would_change_is_refused(client):
    class Station(msgspec.Struct, dict=True):
        height: int

    station = Station(2)
    station.label = "summit"
    for value in (Threshold(20), station):
        for function, item in [(repr, value), (lambda _, value=value: repr(value), 0)]:
            with pytest.raises(pickle.PicklingError, match="constructor"):
                ro.map(function, [item])
    with pytest.raises(pickle.PicklingError, match="constructor"):
        ro.map(Threshold, [20])
    assert ro.map(lambda value: Threshold(value).temperature, [20]) == [293]


def test_an_exception_does_not_convert_its_struct_again(client):
    def reject_value(value):
        raise ValueError(Threshold(value))

    with pytest.raises(ValueError, match="temperature=293"):
        ro.map(reject_value, [20])


@pytest.mark.parametrize("options", [{"frozen": True, "cache_hash": True}, {"gc": False}, {"weakref": True}])
def test_a_struct_with_a_hook_keeps_its_options(client, options):
    class Sample(msgspec.Struct, kw_only=True, tag=True, **options):
        value: int

        def __post_init__(self):
            assert self.value > 0

    sample = Sample(value=2)
    assert ro.map(lambda item: (item, msgspec.json.encode(item)), [sample]) == [
        (sample, msgspec.json.encode(sample))
    ]
    assert Sample.__subclasses__() == []


@pytest.mark.parametrize("location", ["script", "module"])
@pytest.mark.parametrize("type_name", ["Station", "Box[Position]"])
def test_a_task_decodes_a_struct_that_is_generic_or_has_string_annotations(
    client, define_program, location, type_name
):
    source = f"""
        import msgspec, typing
        Item = typing.TypeVar("Item")
        class Position(msgspec.Struct): latitude: int
        class Box(msgspec.Struct, typing.Generic[Item]): position: Item
        class Station(msgspec.Struct):
            position: "Position"
            neighbors: list["Station"] = []
        def decode_latitude(text): return msgspec.json.decode(text, type={type_name}).position.latitude
    """
    function = define_program(source, location).decode_latitude
    assert ro.map(function, ['{"position": {"latitude": 1}, "neighbors": []}'] * 12) == [1] * 12


@pytest.mark.parametrize("location", ["script", "module"])
@pytest.mark.parametrize("annotation", ["ClassVar[int]", "'ClassVar[int]'", "'typing.ClassVar[Undefined]'"])
def test_a_class_variable_of_a_struct_does_not_become_a_field(client, define_program, location, annotation):
    source = f"""
        import msgspec, typing
        from typing import ClassVar
        class Station(msgspec.Struct):
            height: int = 0
            RATE: {annotation} = 2
        class Summit(Station):
            name: str = ""
            RATE: {annotation} = 3
        def describe_station(height):
            return Summit(height), Station.RATE, Summit.RATE, list(Station.__annotations__)
    """
    function = define_program(source, location).describe_station
    assert ro.map(function, range(12)) == list(map(function, range(12)))
