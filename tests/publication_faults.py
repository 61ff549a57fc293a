"""Stops a publication at each of its steps, then reads the store and repeats the write."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
import zarr

from reorder.files.sessions import WriteBarrier

NAN = np.nan
OLD_VALUES = {"rain": [1, 2, NAN, NAN, 5], "time": [0, 1, 2, 3, 4]}
"""With chunks of 2 elements, one is absent and the last is partial."""
WRITES = {
    "create": ({"rain": [7, 8, 9], "time": [0, 1, 2]}, {}),
    "replace": ({"rain": [NAN, NAN, 7, 8], "time": [5, 6, 7, 8]}, {"mode": "w"}),
    "append": ({"rain": [6, 7, 8, 9], "time": [5, 6, 7, 8]}, {"append_dim": "time"}),
    "region": ({"rain": [NAN, NAN, 7, 8, 9]}, {"region": {"time": slice(0, 5)}}),
}
"""The values and the options of each kind of write."""


class StepCounter:
    """Counts the steps of a write from the beginning of its publication."""

    def __init__(self, monkeypatch):
        self._fault_index = self._index = None
        self.has_faulted = False
        commit_launches = WriteBarrier.commit_launches

        def commit_and_count(barrier):
            commit_launches(barrier)
            if self._fault_index is not None:
                self.start_counting()

        monkeypatch.setattr(WriteBarrier, "commit_launches", commit_and_count)

    def set_fault_index(self, index):
        self._fault_index, self._index, self.has_faulted = index, None, False

    def start_counting(self):
        self._index = itertools.count()

    def count_step(self):
        """Return whether this is the step with the fault."""
        is_fault = self._index is not None and next(self._index) == self._fault_index
        self.has_faulted |= is_fault
        return is_fault


def write_values(target, values, is_chunked=True, **options):
    dataset = xr.Dataset({name: ("time", np.array(items, float)) for name, items in values.items()})
    (dataset.chunk(time=2) if is_chunked else dataset).to_zarr(**target, **options)


def read_values(target):
    """Open the store with reorder. Return what the consolidated metadata and that of the arrays agree on."""
    try:
        dataset = xr.open_zarr(**target, chunks=None)
    except FileNotFoundError:
        return None
    for name, variable in dataset.variables.items():
        assert zarr.open_array(**target, path=name, mode="r", zarr_format=3).shape == variable.shape
    return format_values({name: variable.values for name, variable in dataset.variables.items()})


def format_values(values):
    return str(sorted((name, list(map(float, items))) for name, items in values.items()))


def run_in_thread(counter, write):
    """Return the states that the outcome permits. The thread's end tells a reader that it is not running."""
    with ThreadPoolExecutor(1) as pool:
        error = pool.submit(write).exception()
    if error is None:
        return {"new"}, counter.has_faulted
    if not isinstance(error, OSError) or not counter.has_faulted:
        raise error
    has_note = "may have committed" in str(getattr(error, "__notes__", ""))
    return {"old", "new"} if has_note else {"old"}, True


def check_each_step(create_target, kind, counter, run_write=run_in_thread, is_chunked=True):
    """Return the state after each fault. create_target(index, has_old_store) returns options of to_zarr."""
    values, options = WRITES[kind]
    new_values = {
        "append": {name: OLD_VALUES[name] + items for name, items in values.items()},
        "region": OLD_VALUES | values,
    }.get(kind, values)
    states = {
        None if kind == "create" else format_values(OLD_VALUES): "old",
        format_values(new_values): "new",
    }
    observed_states = []
    for index in itertools.count():
        target = create_target(index, kind != "create")

        def write(target=target):
            write_values(target, values, is_chunked, **options)

        counter.set_fault_index(index)
        permitted_states, has_faulted = run_write(counter, write)
        counter.set_fault_index(None)
        state = states.get(actual := read_values(target))
        assert state in permitted_states, f"after a fault at step {index}, the store has {actual}"
        if not has_faulted:
            break
        observed_states.append(state)
        if state == "old":
            write()
            assert read_values(target) == format_values(new_values), f"after a fault at step {index}"
    return observed_states
