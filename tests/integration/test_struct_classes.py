"""Functions that use the program's own subclasses of msgspec.Struct."""

import gc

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


def test_a_struct_is_not_initialized_again(client):
    class Threshold(msgspec.Struct, dict=True):
        temperature: float

        def __post_init__(self):
            self.temperature += 273

    def describe_threshold(item):
        return item.temperature, item.label

    threshold = Threshold(20)
    threshold.label = "warm"
    assert ro.map(describe_threshold, [threshold]) == [(293, "warm")]
    assert ro.map(lambda _: describe_threshold(threshold), [0]) == [(293, "warm")]
    assert ro.map(Threshold, [20]) == [threshold]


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
