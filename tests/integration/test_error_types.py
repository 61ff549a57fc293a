"""An exception that contextlib's context managers would replace arrives with its own type."""

import dataclasses

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.primitives.contexts import contextmanager


@dataclasses.dataclass(frozen=True)
class RangeError(Exception):
    index: int


def raise_error(tile, error_type):
    raise error_type(1)


@pytest.mark.parametrize("error_type", [StopIteration, RangeError])
@pytest.mark.parametrize("has_scratch", [False, True])
def test_error_of_a_task_keeps_its_type(shared_cluster, tmp_path, error_type, has_scratch):
    with ro.connect(shared_cluster.address, scratch=has_scratch and str(tmp_path)):
        for launch in (
            lambda: ro.map(lambda item: raise_error(item, error_type), range(4)),
            lambda: ro.map_blocks(raise_error, ro.arange(4, chunks=1), error_type, dtype=int),
            lambda: ro.map_blocks(raise_error, ro.arange(4, chunks=1), error_type),
            lambda: xr.DataArray(np.ones(4)).chunk(2).map_blocks(raise_error, [error_type]),
        ):
            with pytest.raises(error_type):
                launch()


@pytest.mark.parametrize("error", [StopIteration(), RangeError(1), RuntimeError()])
@pytest.mark.parametrize("step", ["enter", "body", "exit"])
def test_context_manager_passes_an_error_on(error, step):
    def raise_at(name):
        if name == step:
            raise error

    @contextmanager
    def run_steps():
        raise_at("enter")
        yield
        raise_at("exit")

    with pytest.raises(type(error)) as raised, run_steps():
        raise_at("body")
    assert raised.value is error


def test_context_manager_can_suppress_an_error():
    @contextmanager
    def record_error(errors):
        try:
            yield 1
        except KeyError as error:
            errors.append(error)

    with record_error(errors := []) as value:
        raise KeyError(value)
    assert [error.args for error in errors] == [(1,)]


@pytest.mark.parametrize("error_type", [StopIteration, RangeError])
@pytest.mark.parametrize("method_name", ["to_zarr", "to_netcdf"])
def test_error_of_a_reader_keeps_its_type_in_a_write(client, tmp_path, error_type, method_name):
    class FailingArray(xr.backends.BackendArray):
        shape, dtype = (200_000,), np.dtype(float)

        def __getitem__(self, key):
            raise error_type(1)

    values = xr.core.indexing.LazilyIndexedArray(FailingArray())
    dataset = xr.Dataset({"rain": xr.Variable("time", values)}).chunk(time=100_000)
    with pytest.raises(error_type):
        getattr(dataset, method_name)(tmp_path / "rain")
