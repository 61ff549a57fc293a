"""Functions that generated statements call, in tasks, in the driver and in the NumPy model."""

import functools
import importlib
import mmap
import os
import sys
import time
import warnings

import numpy as np
import xxhash
import zarr

NOISE_GRID = 4
INVALID_VALUE = 0x5EED_0BAD_5EED
ERROR_TYPES = {
    item.__name__: item for item in (ValueError, ZeroDivisionError, KeyError, OSError, FloatingPointError)
}
"""With getattr(builtins, name), a launch of fail_tile would wait in deferred mode."""
FILE_ROUTES = ("read", "size", "listing", "memory_map", "memoized")
PACKAGE_DIRECTORY_NAME = "site-packages"
PACKAGE_SOURCES = (
    "import {0}\ndef get_offset(): return {0}.OFFSET\n",
    "from {0} import OFFSET\ndef get_offset(): return OFFSET\n",
    "def get_offset():\n    import {0}\n    return {0}.OFFSET\n",
)
LAYER_COUNT = 32
CAPACITY_LAYER_COUNT = 28
"""In profiles with results that do not fit, the driver plans as if the cluster held this many layers."""
SCRATCH_LAYER_COUNT = 72
"""Not even one copy of this many layers fits."""
CHECKPOINT_VARIABLES = ("a0", "a1", "b0", "b1", "noise", "constant")


def compute_digest(values):
    values = np.asarray(values)
    return f"{values.dtype}{list(values.shape)}{xxhash.xxh3_64_hexdigest(values.tobytes())}"


def describe_array(array):
    """Return the digest, and one element per noise tile, from which the model rebuilds a noise array."""
    values = np.asarray(array)
    description = {"digest": compute_digest(values)}
    if values.ndim == 2 and min(values.shape) >= NOISE_GRID:
        step = max(values.shape) // NOISE_GRID
        description["samples"] = values[::step, ::step].tolist()
    return description


def make_values(seed, size):
    return np.random.default_rng(seed).integers(-(2**62), 2**62, (size, size))


def make_indices(seed, size, count, invalid_index=None):
    indices = np.random.default_rng(seed).permutation(size)[:count]
    if invalid_index is not None:
        indices[invalid_index] = size + 7
    return indices


def make_exponents(size, negative_index):
    exponents = np.full(size, 3)
    exponents[negative_index] = -1
    return exponents


def mix_values(values, constant):
    return (values ^ (values >> 17)) * 6364136223846793005 + constant


def mix_tile(tile, constant, delay=0.0, block_id=None):
    if delay and block_id == (0, 0):
        time.sleep(delay)
    return mix_values(tile, constant)


def step_tile(tile, lineno, action, first_tile, block_id=None):
    """A function that can be fused. action is None, "print" at first_tile, or "fail" from first_tile on."""
    if action == "print" and block_id == first_tile:
        print(f"output {lineno} task {block_id}")
    if action == "fail" and block_id >= first_tile:
        raise ValueError(f"line {lineno} tile {block_id}")
    return mix_values(tile, lineno)


def mix_item(lineno, first_failing_index, item):
    index, values = item
    if first_failing_index is not None and index >= first_failing_index:
        raise ValueError(f"line {lineno} item {index}")
    return mix_values(values, index)


def add_neighbors(values):
    return values + 3 * np.roll(values, 1, axis=0) + 5 * np.roll(values, -1, axis=1)


def make_noise_tile(tile, delay=0.0):
    time.sleep(delay)
    return np.full_like(tile, np.random.default_rng().integers(2**62))


def make_clock_tile(tile):
    """Not deterministic, although two runs in quick succession usually agree."""
    return np.full_like(tile, int(4 * time.time()))


def write_source(path, seed, size):
    """Create or replace a Zarr store without the runtime's knowledge."""
    values = make_values(seed, size)
    zarr.create_array(path, data=values, chunks=(size // 2, size // 2), compressors=None, overwrite=True)


def make_archive(seed, size, layer_count):
    return make_values(seed, size)[None] * np.arange(1, layer_count + 1)[:, None, None]


def write_archive(path, seed, size, layer_count):
    """Create the store once. The rename hides the partial write of a killed driver."""
    if not os.path.exists(path):
        values, staging_path = make_archive(seed, size, layer_count), f"{path}.partial"
        zarr.create_array(staging_path, data=values, chunks=(4, size, size), compressors=None, overwrite=True)
        os.rename(staging_path, path)


def add_layer_neighbors(values):
    return values + 3 * np.roll(values, 1, axis=1) + 5 * np.roll(values, -1, axis=2)


def stack_checkpoint(values):
    """Return the arrays of a restored checkpoint as one, so that one digest shows a mixture of two."""
    return np.stack([np.asarray(values[name]) for name in CHECKPOINT_VARIABLES])


def write_dataset(array, path, **options):
    """Write array as the variable v of a Zarr group, through plain xarray."""
    import xarray  # The import takes a second, and few profiles need it.

    xarray.Dataset({"v": (("y", "x"), array)}).to_zarr(path, consolidated=False, **options)


def write_parameter(directory, value):
    """Make value the result of read_parameter by every route. It must not be lower than the previous one."""
    os.makedirs(directory, exist_ok=True)
    for index in range(value):
        with open(f"{directory}/{index}", "wb") as file:
            file.write(bytes([value]) * value)


def read_parameter(directory, route):
    path = f"{directory}/0"
    if route == "size":
        return os.stat(path).st_size
    if route == "listing":
        return len(os.listdir(directory))
    if route == "memory_map":
        with open(path, "rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)[0]
    if route == "memoized":
        return vars(sys).setdefault("audit_cache", functools.cache(read_parameter))(directory, "read")
    with open(path, "rb") as file:
        return file.read()[0]


def add_parameter(tile, directory, route, delay=0.0):
    time.sleep(delay)
    return tile + read_parameter(directory, route)


def install_package(directory, name, value, import_index):
    """Create or upgrade a package whose get_offset returns value, from a module that it imports."""
    os.makedirs(directory, exist_ok=True)
    sources = {
        f"{name}_constants": f"OFFSET = {' + '.join('1' * value)}\n",
        name: PACKAGE_SOURCES[import_index % len(PACKAGE_SOURCES)].format(f"{name}_constants"),
    }
    if directory not in sys.path:
        sys.path.append(directory)
    for module_name, source in sources.items():
        path = f"{directory}/{module_name}.py"
        if module_name != name or not os.path.exists(path):
            with open(path, "w") as file:
                file.write(source)
        importlib.invalidate_caches()
        importlib.reload(importlib.import_module(module_name))


def find_offset_function(name):
    return sys.modules[name].get_offset


def check_offset_tile(tile, label, delay, get_offset, *arguments, block_id=None):
    return check_tile(tile, label, delay, block_id) + get_offset(*arguments)


def stack_layers(values, array_module):
    """Return LAYER_COUNT different layers. They take more than the capacity of the cluster."""
    options = {} if array_module is np else {"chunks": 4}
    return values[None] + array_module.arange(LAYER_COUNT, **options)[:, None, None]


def fail_layer(tile, lineno, first_layer_index, block_id=None):
    if block_id[0] >= first_layer_index:
        raise ValueError(f"line {lineno} tile {block_id}")
    return tile


def set_executor_state(tile, lineno, failing_tile, block_id=None):
    """Only launches that are certain to be discarded call this."""
    sys.audit_offset = lineno
    if block_id == failing_tile:
        raise KeyError(f"line {lineno} tile {block_id}")
    return tile


def add_executor_state(tile):
    return tile + (sys.audit_offset if hasattr(sys, "audit_offset") else 0)


def check_tile(tile, label, delay, block_id=None):
    time.sleep(delay)
    print(f"output {label} task {block_id}")
    if (tile == INVALID_VALUE).any():
        raise ValueError(f"line {label} tile {block_id}")
    return mix_values(tile, label)


def print_tile(tile, lineno, block_id=None):
    print(f"output {lineno} task {block_id}")
    return tile + 1


def warn_tile(tile, lineno, block_id=None):
    warnings.warn(f"output {lineno} warning {block_id}", stacklevel=1)
    return tile + 1


def spin_tile(tile, iteration_count):
    """Unlike a sleep, this takes longer on a throttled node."""
    sum(range(iteration_count))
    return tile + 1


def append_line(tile, lineno, path, iteration_count=0, block_id=None):
    """An external effect."""
    with open(path, "a") as file:
        file.write(f'{{"type": "effect", "lineno": {lineno}, "tile": "{block_id}"}}\n')
    sum(range(iteration_count))
    return tile + 1


def fail_tile(tile, lineno, error_type, tiles, delay, block_id=None):
    """Fail on tiles, or on every tile if it is None. The least failing tile fails last, after delay."""
    if block_id in ((0, 0), (0, 1)):
        print(f"output {lineno} squashed {block_id}")
    if tiles is not None and block_id not in tiles:
        return tile - 1
    if block_id == (min(tiles) if tiles else (0, 0)):
        time.sleep(delay)
    raise ERROR_TYPES[error_type](f"line {lineno} tile {block_id}")


def crash_tile(tile, crashing_tile, block_id=None):
    if block_id == crashing_tile:
        os._exit(3)
    return tile - 1
