"""Joining, padding and rechunking, against NumPy."""

import numpy as np
import pytest

from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array
from reorder.driver.frontend.session import get_session
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_object
from tests.array_support import assert_same, get_stored_bytes, make_pair

pytestmark = pytest.mark.usefixtures("client")


@pytest.mark.long
@pytest.mark.parametrize(
    "function",
    [
        lambda x: np.concatenate([x, x[:0], x[::-2], np.ones((1, 9, 5), np.float32)]),
        lambda x: np.concatenate([x > 0, x.astype(np.int8)], -1),
        lambda x: np.concatenate([x, x[0]], None, dtype=np.float32),
        lambda x: np.concatenate([x[:2], x[3:5]], out=np.zeros_like(x[:4])),
        lambda x: np.stack([x[index].sum() for index in range(7)]),
        lambda x: np.stack([x, x + 1], 2),
        lambda x: np.pad(x, 2),
        lambda x: np.pad(x, ((0, 3), (1, 0), (2, 2)), constant_values=((1, 2), (3, 4), (np.nan, 6))),
        *[
            lambda x, mode=mode: np.pad(x, ((9, 1), (0, 0), (2, 12)), mode)
            for mode in ("edge", "wrap", "reflect", "symmetric", "mean", "linear_ramp")
        ],
        lambda x: np.pad(x[:, :1], 2, "reflect"),
        lambda x: np.pad(x, (1, 2), "reflect", reflect_type="odd"),
        lambda x: np.roll(x, 50),
        lambda x: np.roll(x, (2, -11, 1), (0, 1, 0)),
        lambda x: np.repeat(x, 3, 1),
        lambda x: np.repeat(x, 2),
        lambda x: x.repeat([1, 0, 2, 3, 0], -1),
        lambda x: np.tile(x, (2, 1, 3, 2)),
        lambda x: np.tile(x[0, 0], 0),
    ],
)
def test_joining(function):
    expected, array = make_pair()
    assert_same(function(array), function(expected), rtol=1e-12)


def test_joining_rejects_mismatched_shapes():
    _, array = make_pair()
    for function in (np.concatenate, np.stack):
        with pytest.raises(ValueError, match="shape"):
            function([array, array[:, 1:]])


@pytest.mark.parametrize(
    ("chunks", "expected_chunks"),
    [
        (-1, ((7,), (9,), (5,))),
        ({0: -1, -1: 1}, ((7,), (4, 4, 1), (1,) * 5)),
        (((1, 6), None, 4), ((1, 6), (4, 4, 1), (4, 1))),
        (("auto", 3, -1), ((7,), (3, 3, 3), (5,))),
    ],
    ids=str,
)
def test_rechunk(chunks, expected_chunks):
    expected, array = make_pair()
    result = array.rechunk(chunks)
    array += 1
    assert result.chunks == expected_chunks
    assert_same(result, expected)


def test_rechunk_moves_nothing_if_the_blocks_fit(client):
    expected, array = make_pair((48, 8), (4, 8))
    stored_bytes = get_stored_bytes(client)
    result = array.rechunk((2, 4))
    assert get_stored_bytes(client) == stored_bytes
    assert_same(result.map_blocks(lambda tile: tile * 0 + tile.size), np.full_like(expected, 8))


def test_all_to_all_rechunk_through_an_intermediate_layout(monkeypatch):
    monkeypatch.setattr("reorder.array.core.redistribution.MAX_FAN_IN", 2)
    expected, array = make_pair((25, 23), (1, 23))
    assert_same(array.rechunk((25, 1)), expected)


def test_lazy_expressions_stay_shallow():
    expected, array = make_pair((6, 4), 2)
    for _ in range(400):
        expected, array = expected.T.reshape(6, 4), array.T.reshape(6, 4)
    assert_same(array, expected)


def make_logging_source(values, chunks):
    """Return a file-like lazy array. Each read prints the number of elements that it returns."""

    class LoggingReader:
        def __getitem__(self, key):
            print(values[key].size)
            return values[key]

    tiles = normalize_chunks(chunks, values.shape, values.dtype)
    with get_session().begin_launch("open") as launch:
        return create_array(
            launch, Source(values.shape, values.dtype.str, pack_object(LoggingReader())), tiles
        )


def test_files_are_read_on_use_and_once(client, capsys):
    def count_elements_read():
        client.sync()
        return sum(map(int, capsys.readouterr().out.split()))

    values = np.arange(12.0 * 30).reshape(12, 30)
    joined = np.concatenate([make_logging_source(part, (1, 30)) for part in np.split(values, 3)])
    lazy = np.pad(joined.copy().rechunk((2, 30)), ((1, 0), (0, 0)))[[1, 6]]
    assert count_elements_read() == 0
    assert_same(lazy + 0, values[[0, 5]])
    assert count_elements_read() == 60
    assert len(joined[5:7].get_expression().base.operands) == 1
    series = joined.rechunk((-1, 5))
    assert count_elements_read() == values.size
    assert_same(series, values)
    assert count_elements_read() == 0
