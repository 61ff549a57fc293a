"""Programs that define `function` and `ITEMS`, for which ro.map must equal the list comprehension."""

HEADER = "import abc, collections, dataclasses, enum, functools, numpy as np, sqlite3, typing\n"
FEATURES = {
    "shared nonlocal": """
        def create_function():
            total = 0
            def add_value(value):
                nonlocal total
                total += value
            def function(item):
                nonlocal total
                total = 0
                add_value(item)
                return total
            return function
        function, ITEMS = create_function(), [1, 2]
    """,
    "dataclass keys": """
        @dataclasses.dataclass(frozen=True)
        class Region:
            name: str
            def get_weight(self):
                return WEIGHTS.get(self, 1) + (self in WET)
        WEIGHTS, WET = {Region("ocean"): 2}, {Region("ocean")}
        function, ITEMS = (lambda item: item.get_weight()), [Region("ocean"), Region("land")]
    """,
    "setstate": """
        DIVISORS = {"percent": 100}
        class Calibration(list):
            scale = 1
            def is_default(self):
                return self is DEFAULT
            def __getstate__(self):
                return {"percent": 50}
            def __setstate__(self, state):
                self.scale = state["percent"] / DIVISORS["percent"]
        DEFAULT = Calibration([7])
        DEFAULT.scale = 0.5
        function, ITEMS = (lambda item: (DEFAULT.scale, list(DEFAULT), DEFAULT.is_default())), [0]
    """,
    "subclass registry": """
        REGISTRY = []
        class Forcing:
            def __init_subclass__(cls, *, watts):
                cls.watts = watts
                REGISTRY.append(cls)
        class Solar(Forcing, watts=2):
            pass
        function, ITEMS = (lambda item: [forcing.watts for forcing in REGISTRY]), [0]
    """,
    "metaclass registry": """
        REGISTRY = []
        class RegisteredType(abc.ABCMeta):
            def __init__(cls, *arguments):
                super().__init__(*arguments)
                REGISTRY.append(cls)
        class Solar(metaclass=RegisteredType):
            pass
        function, ITEMS = (lambda item: len(REGISTRY)), [0]
    """,
    "registered result": """
        REGISTRY = {}
        class Scheme:
            def __init_subclass__(cls):
                REGISTRY[cls.__name__] = cls
            def __repr__(self):
                return type(self).__name__
            def __eq__(self, other):
                return type(self) is type(other) is REGISTRY["Penman"]
        class Penman(Scheme):
            pass
        function, ITEMS = (lambda item: Penman()), [0]
    """,
    "global of an item": """
        FORCING = 0
        class Member:
            def get_forcing(self):
                return FORCING
        def function(item):
            global FORCING
            FORCING = 4
            forcing = item.get_forcing()
            FORCING = 0
            return forcing
        ITEMS = [Member(), Member()]
    """,
    "identity of items": """
        class Member:
            pass
        ITEMS = [Member(), Member(), object()]
        WEIGHTS, BASELINE = {ITEMS[1]: 2}, ITEMS[2]
        function = lambda item: item is BASELINE or WEIGHTS.get(item, 1)
    """,
    "enum": """
        class Gas(enum.Enum):
            METHANE = CH4 = (16, 28)
            OZONE = (48, 0)
            def __init__(self, molar_mass, potential):
                self.potential = potential
        function, ITEMS = (lambda item: (item.potential, item is Gas["CH4"], item)), list(Gas)
    """,
    "enum with data": """
        class Level(float, enum.Enum):
            SURFACE = (2.5, 7)
            def __new__(cls, height, code):
                member = float.__new__(cls, height)
                member._value_ = code
                return member
        function, ITEMS = (lambda item: (Level(item) + 0, Level.SURFACE.value)), [7]
    """,
    "converting subclasses": """
        class Station(collections.namedtuple("Station", "height")):
            def __new__(cls, kilometers):
                return super().__new__(cls, 1000 * kilometers)
        class Pressures(dict):
            def __setitem__(self, name, hectopascals):
                super().__setitem__(name, 100 * hectopascals)
        LEVELS = Pressures()
        LEVELS["jet"], LEVELS.units = 250, "Pa"
        function, ITEMS = (lambda item: (item.height, item, LEVELS["jet"], LEVELS.units)), [Station(2)]
    """,
    "virtual subclass": """
        @collections.abc.Sequence.register
        class Series:
            pass
        function, ITEMS = (lambda item: isinstance(item, collections.abc.Sequence)), [Series()]
    """,
    "dictionary as namespace": """
        class Options(dict):
            def __init__(self):
                self.__dict__ = self
        def function(item):
            item["scale"] = 2
            scale, item.scale = item.scale, 1
            return scale
        ITEMS = [Options()]
        ITEMS[0].scale = 1
    """,
    "sets in cycles": """
        class Season(enum.Enum):
            SPRING, SUMMER = 1, 2
            def is_warm(self):
                return self in WARM_SEASONS
        WARM_SEASONS, CORRECTIONS, MONTHS = frozenset(Season), set(), {6, 7, 8}
        class Correction:
            def __init_subclass__(cls):
                CORRECTIONS.add(cls)
        class Bias(Correction): pass
        class Drift(Correction): pass
        def function(item):
            names = [season.name for season in WARM_SEASONS], [part.__name__ for part in CORRECTIONS]
            return names, type(MONTHS) is set
        ITEMS = [0]
    """,
    "singletons": """
        UNITS = {}
        class Unit(str):
            def __new__(cls, name):
                return UNITS.setdefault(str(name), super().__new__(cls, name))
            __eq__, __hash__ = object.__eq__, str.__hash__
        class Configuration:
            instance = None
            def __new__(cls):
                cls.instance = cls.instance or super().__new__(cls)
                return cls.instance
        Configuration().unit = Unit("K")
        function, ITEMS = (lambda item: Configuration().unit), [0]
    """,
    "constant of a named tuple": """
        class Point(typing.NamedTuple):
            x: int
            y: int
            def measure_offset(self):
                return self.x - ORIGIN.x
        ORIGIN = Point(1, 1)
        function, ITEMS = (lambda item: Point(item, item).measure_offset()), [3]
    """,
    "changed caches": """
        FACTORS = []
        @functools.cache
        def register_factors():
            FACTORS.append(2)
        @functools.cache
        def get_settings():
            return {"gain": 1}
        get_settings()["gain"] = register_factors() or 7
        function, ITEMS = (lambda item: register_factors() or sum(FACTORS) * get_settings()["gain"]), [0]
    """,
    "slots": """
        @dataclasses.dataclass(slots=True)
        class Result:
            mean: float
        function, ITEMS = (lambda item: Result(item.mean + 1)), [Result(1)]
    """,
    "attribute order": """
        class Parameters:
            slope: list = [2]
            offset: int = 1
            class Soil(typing.NamedTuple):
                depth: int = 3
        def function(item):
            names = [name for name in vars(Parameters) if name[0] != "_"]
            return names, list(typing.get_type_hints(Parameters)), Parameters.Soil.__qualname__, item
        ITEMS = [Parameters.Soil()]
    """,
    "descriptors": """
        Value = typing.TypeVar("Value")
        class Base(abc.ABC, typing.Generic[Value]):
            @abc.abstractmethod
            def get_area(self):
                return 2
        class Cell(Base[int]):
            def get_area(self):
                return super().get_area() + self.get_margin()
            @staticmethod
            def get_margin():
                return MARGINS[0]
            @functools.cached_property
            def volume(self):
                return 3 * self.get_area()
        MARGINS = [1]
        function, ITEMS = (lambda item: Cell().volume), [0]
    """,
    "singledispatch": """
        @functools.singledispatch
        def function(item):
            return "other"
        @function.register
        def describe_float(item: float):
            return getattr(describe_item, "units", None)
        describe_item, function.units = function, "Pa"
        ITEMS = [1, 1.0]
    """,
    "globals": """
        CORRECTION, TABLE, OFFSET_1 = 2, [3], 4
        def function(item):
            offset = globals().get(f"OFFSET_{item}")
            return globals().get("CORRECTION"), "TABLE" in globals(), eval("TABLE[0]"), offset
        ITEMS = [1, 2]
    """,
    "own module object": """
        import sys
        SCALE = 2
        function, ITEMS = (lambda item: getattr(sys.modules[__name__], item, 1)), ["SCALE", "OFFSET"]
    """,
    "set order": """
        NAMES = {f"name_{index}" for index in range(20)}
        class Model:
            names = {"all": frozenset(NAMES)}
        function = lambda item: (list(NAMES), list(Model.names["all"]), list(item), NAMES)
        ITEMS = [set(NAMES)]
    """,
    "filled caches": """
        OFFSET = 1
        @functools.cache
        def get_offset():
            return OFFSET
        @functools.lru_cache(typed=True)
        def add_offset(value, scale=1):
            return {"sum": scale * value + OFFSET}
        def function(item):
            return get_offset(), add_offset(1), add_offset(1.0, scale=2), add_offset(value=3)
        function(0)
        OFFSET, ITEMS = 2, [0]
    """,
    "nan identity": """
        function, ITEMS = (lambda item, fill=np.nan: (fill is np.nan, item is np.nan)), [np.nan, float("nan")]
    """,
    "array attributes": """
        class PackedField(np.ndarray):
            scale = 1
        FIELD, OCEAN = np.ones(2).view(PackedField), np.ma.masked_array([0], [True], hard_mask=True)
        FIELD.scale = 2
        function, ITEMS = (lambda item: (FIELD.scale, OCEAN.hardmask)), [0]
    """,
    "array views": """
        PADDED = np.zeros((4, 3), order="F")
        INTERIOR = PADDED[-2:0:-1, 1]
        def function(item):
            INTERIOR[:] = item, 2 * item
            return PADDED.tolist()
        ITEMS = [1]
    """,
    "closures as items": """
        SCALE = 3
        function, ITEMS = (lambda item: item()), [lambda index=index: SCALE * index for index in range(3)]
    """,
}
