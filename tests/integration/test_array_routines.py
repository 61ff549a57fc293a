"""Linear algebra, sorting, scans, quantiles and the other routines, against NumPy on ragged tiles."""

import inspect
import warnings

import numpy as np
import pytest

import reorder as ro

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def make_inputs():
    generator = np.random.default_rng(5)
    normal = generator.standard_normal
    gappy = normal((11, 7, 6)).astype(np.float32)
    gappy[generator.random(gappy.shape) < 0.2] = np.nan
    gappy[:, 2, 3] = np.nan
    stack = normal((5, 4, 3, 3))
    return {
        "cube": (normal((11, 7, 6)), (4, 3, 4)),
        "gappy": (gappy, (3, 7, 4)),
        "counts": (generator.integers(0, 9, (11, 7, 6)).astype(np.int16), (5, 2, 6)),
        "mask": (generator.random((11, 7, 6)) < 0.4, (2, 4, 5)),
        "area": (generator.random((7, 6)), (4, 4)),
        "stack": (stack, (2, 3, 2, 3)),
        "gram": (stack @ stack.mT + np.eye(3), (2, 3, 3, 3)),
        "tall": (normal((83, 4)), (17, 3)),
        "square": (normal((11, 11)), (4, 5)),
        "wide": (normal((11, 50)), (3, 13)),
        "waves": (normal((9, 10)) + 1j * normal((9, 10)), (4, 3)),
        "series": (normal(83), 10),
        "ties": (np.where(generator.random(301) < 0.1, np.nan, generator.integers(0, 12, 301)), 37),
        "codes": (generator.integers(0, 20, 301), 41),
        "times": (np.datetime64("2001-01-01") + generator.integers(0, 900, (21, 3)), (4, 2)),
        "empty": (np.empty((0, 3)), 2),
    }


INPUTS = make_inputs()
COORDINATES = np.array([0.0, 1, 2, 3, 4, 6, 7, 8, 9, 12, 13])
DESIGN = np.vander(COORDINATES, 3)
QUANTILE_METHODS = (
    *("inverted_cdf", "averaged_inverted_cdf", "closest_observation", "interpolated_inverted_cdf", "hazen"),
    *("weibull", "linear", "median_unbiased", "normal_unbiased", "lower", "higher", "midpoint", "nearest"),
)


def reconstruct_svd(matrix):
    left, values, right = np.linalg.svd(matrix, full_matrices=False)
    return (left * values[..., None, :]) @ right, values, left.mT @ left


def reconstruct_qr(matrix):
    orthogonal, triangle = np.linalg.qr(matrix)
    return orthogonal @ triangle, abs(triangle), orthogonal.mT @ orthogonal, abs(np.linalg.qr(matrix, "r"))


CASES = {
    "solve": lambda gram, stack: np.linalg.solve(gram, stack[..., :2]),
    "solve_broadcast": lambda gram, stack: [
        np.linalg.solve(gram, np.arange(3)),
        np.linalg.solve(gram[0], stack),
    ],
    "solve_many_columns": lambda square, wide: np.linalg.solve(square, wide),
    "inverse": lambda gram: [np.linalg.inv(gram), np.linalg.cholesky(gram, upper=True), np.linalg.cond(gram)],
    "determinant": lambda stack: [np.linalg.det(stack), np.linalg.slogdet(stack)],
    "eigenvalues": lambda gram, stack: [
        np.linalg.eigh(gram),
        np.linalg.eigvalsh(gram),
        np.linalg.eigvals(stack),
    ],
    "eig_real_and_complex": lambda gram, stack: [np.linalg.eig(gram), np.linalg.eig(stack)],
    "svd": lambda tall, stack: [reconstruct_svd(tall), reconstruct_svd(stack)],
    "svd_wide": lambda tall: [reconstruct_svd(tall.T), np.linalg.svdvals(tall.T), np.linalg.svd(tall[:5])],
    "qr": lambda tall, stack: [reconstruct_qr(tall), np.linalg.qr(stack, "complete")],
    "pinv": lambda stack: [np.linalg.pinv(stack), np.linalg.pinv(stack, rtol=np.linspace(0, 0.6, 4))],
    "rank": lambda stack: [np.linalg.matrix_rank(stack), np.linalg.matrix_rank(stack, tol=0.5)],
    "lstsq": lambda wide: np.linalg.lstsq(DESIGN, wide),
    "lstsq_deficient": lambda wide: np.linalg.lstsq(
        DESIGN[:, [0, 0, 1]], wide.astype(np.float32), rcond=1e-9
    ),
    "lstsq_tall": lambda tall, series: np.linalg.lstsq(tall, series),
    "matrix_power": lambda stack: [np.linalg.matrix_power(stack, power) for power in (0, 5, -2)],
    "vector_norms": lambda waves: [
        np.linalg.norm(waves, order, 0) for order in (None, 0, 1, 3, np.inf, -np.inf)
    ],
    "matrix_norms": lambda cube: [
        np.linalg.norm(cube, order, (2, 0), True) for order in ("fro", "nuc", 1, -2, np.inf)
    ],
    "matmul": lambda square, wide: [square @ wide, wide.T @ square, square @ wide[:, 0], wide[0] @ wide[1]],
    "matmul_stacks": lambda stack, gram: [stack @ gram[:, :1], stack @ np.eye(3), np.ones(3) @ stack],
    "matmul_exact": lambda counts, mask: [counts @ counts.mT, mask @ mask.mT],
    "matmul_empty": lambda empty: [empty.T @ empty, empty @ np.ones((3, 2))],
    "dot": lambda cube, area: [
        np.dot(cube, area.T),
        np.inner(cube, area),
        np.dot(2.0, area),
        np.vdot(area, area),
    ],
    "tensordot": lambda cube, area: [np.tensordot(cube, area), np.tensordot(cube, cube, ([2, 0], [2, 0]))],
    "vecdot": lambda waves: [
        np.vecdot(waves, waves[0]),
        np.vecdot(waves, waves, axis=0),
        np.vecmat(waves[:, 0], waves),
    ],
    "outer": lambda series, area: [np.outer(series, area), np.kron(area, area[:2]), np.trace(area, 1)],
    "cross": lambda stack, gram: np.cross(stack, gram, axis=-2),
    "einsum_weighted": lambda gappy, mask, area: [
        np.einsum("...ab,ab->...", values, area) for values in (gappy, mask)
    ],
    "einsum_correlation": lambda cube: np.einsum("tyx,tyx->xy", cube, cube),
    "einsum_single": lambda square: [
        np.einsum(subscripts, square) for subscripts in ("ii", "ii->i", "ji", "ij->j")
    ],
    "einsum_chain": lambda square, wide: np.einsum("ij,jk,lk,l", square, wide, wide, COORDINATES),
    "einsum_sublists": lambda cube, area: np.einsum(cube, [0, ..., 2], area[:1], [..., 2], [..., 0]),
    "fft": lambda waves: [np.fft.fft(waves, 7, 0), np.fft.ifftn(waves, norm="ortho"), np.fft.hfft(waves)],
    "real_fft": lambda cube: [np.fft.rfftn(cube, (8, 5), (0, 2)), np.fft.irfft2(np.fft.rfft2(cube))],
    "fftshift": lambda cube: [np.fft.fftshift(cube), np.fft.ifftshift(cube, 0)],
    "sort": lambda gappy, waves, empty: [
        np.sort(gappy, 0),
        np.sort(gappy, None),
        np.sort(waves),
        np.sort(empty, 0),
    ],
    "sort_long": lambda ties, codes, times, mask: [
        np.sort(ties),
        np.sort(codes),
        np.sort(times, 0),
        np.sort(mask, None),
    ],
    "argsort": lambda ties, counts, tall: [
        np.argsort(values, 0, stable=True) for values in (ties, counts, tall)
    ],
    "take_along_axis": lambda cube, counts: [
        np.take_along_axis(cube, counts[:3], 0),
        np.take_along_axis(cube[:, :1], counts, 0),
    ],
    "take_along_long_axis": lambda tall, codes: np.take_along_axis(tall, -codes[:, None], 0),
    "searchsorted": lambda ties, counts: [
        np.searchsorted(np.sort(ties), counts[0, :2], "right"),
        np.searchsorted(ties, counts, sorter=np.argsort(ties)),
        np.searchsorted(COORDINATES, counts),
    ],
    "lookup": lambda cube, counts, codes: [
        np.digitize(cube, [1, 0, -1], right=True),
        np.interp(counts, COORDINATES, cube[:, 0, 0], left=-1),
        np.isin(counts, [2, 5]),
        np.isin(codes, counts, invert=True),
    ],
    "cumsum": lambda cube, counts, mask: [
        np.cumsum(cube, 0),
        np.cumsum(counts),
        np.cumsum(mask, -1),
        cube.cumprod(1),
    ],
    "cumsum_long": lambda tall, ties: [np.cumsum(tall, 0), np.nancumsum(ties), np.maximum.accumulate(tall)],
    "nancumsum": lambda gappy: [
        np.nancumsum(gappy, 0),
        np.nancumprod(gappy, 1),
        np.cumsum(gappy, 0, np.float64),
    ],
    "cumsum_long_rows": lambda ties, series: np.nancumsum(series[:5, None] * ties, 0),
    "cumulative_initial": lambda counts, empty: [
        np.cumulative_prod(counts, axis=1, include_initial=True),
        np.cumulative_sum(empty, axis=0, include_initial=True),
    ],
    "median": lambda cube, counts, gappy: [
        np.median(cube, (0, 2), keepdims=True),
        np.median(counts),
        np.median(gappy, 2),
    ],
    "nanmedian": lambda gappy, ties: [
        np.nanmedian(gappy, 0),
        np.nanmedian(gappy, (1, 2)),
        np.nanmedian(ties),
    ],
    "quantile": lambda gappy, counts: [
        np.quantile(gappy, 0.3, 2),
        np.percentile(counts, [[0, 35], [50, 100]], 0),
    ],
    "quantile_times": lambda times: [np.quantile(times, [0.2, 0.5], 0), np.median(times - times[0], 1)],
    "nanquantile": lambda gappy: [
        np.nanquantile(gappy, [0.1, 0.9], 0, keepdims=True),
        np.nanpercentile(gappy, 40),
    ],
    "quantile_methods": lambda gappy: [
        np.nanquantile(gappy, [0, 0.25, 0.6, 1], 0, method=name) for name in QUANTILE_METHODS
    ],
    "unique": lambda ties, counts, empty: [
        np.unique(values, True, True, True) for values in (ties, counts, empty)
    ],
    "unique_all": lambda ties, codes: [np.unique_all(ties), np.sort(np.unique_values(codes))],
    "set_operations": lambda codes, counts: [
        np.union1d(codes, counts),
        np.intersect1d(codes, counts),
        np.setdiff1d(codes, counts),
    ],
    "nonzero": lambda mask, ties: [
        np.nonzero(mask),
        np.argwhere(mask),
        np.flatnonzero(ties),
        np.where(ties > 99),
    ],
    "selection": lambda cube, mask, codes: [
        np.compress([0, 1, 1], cube, 1),
        np.extract(mask, cube),
        np.delete(cube, [0, 4], 0),
        np.unravel_index(codes, (4, 5)),
        np.ptp(cube, 1),
    ],
    "putmask": lambda cube, mask: [np.putmask(target := cube.copy(), mask, -cube), target][1],
    "joining": lambda area, series: [
        np.vstack([area, series[:6]]),
        np.hstack([series, 1]),
        np.dstack([area, area]),
        np.column_stack([area, series[:7]]),
        np.append(area, series),
    ],
    "splitting": lambda area: [
        np.array_split(area, 3),
        np.split(area, [1, 4], 1),
        np.unstack(area, axis=1),
        np.rot90(area, -1),
        np.fliplr(area),
    ],
    "bincount": lambda codes, series: [np.bincount(codes, minlength=30), np.bincount(codes[:83], series)],
    "histogram": lambda cube, gappy, counts: [
        np.histogram(cube),
        np.histogram(gappy, 5, (-1, 1), weights=counts),
        np.histogram(counts, [0, 1, 4, 8], density=True),
    ],
    "histogramdd": lambda tall, series: [
        np.histogramdd(tall[:, :3], 3, density=True),
        np.histogram2d(series, tall[:, 0], [3, [0, 1, 2]]),
    ],
    "diff": lambda cube, mask, times: [
        np.diff(cube, 2, 0, 1, cube[:2]),
        np.diff(mask),
        np.diff(times, axis=0),
    ],
    "gradient": lambda cube, counts: [np.gradient(cube), np.gradient(counts, 0.5, axis=0, edge_order=2)],
    "gradient_coordinates": lambda gappy: [
        np.gradient(gappy, spacing, axis=0) for spacing in (COORDINATES, np.arange(11))
    ],
    "trapezoid": lambda cube: [
        np.trapezoid(cube, COORDINATES, axis=0),
        np.trapezoid(cube, dx=2),
        np.unwrap(cube * 4),
    ],
    "convolve": lambda series: [
        np.convolve(series, [1, 2, 3, 5], mode) for mode in ("full", "same", "valid")
    ],
    "covariance": lambda tall, series: [
        np.cov(tall, rowvar=False),
        np.corrcoef(tall.T, series),
        np.cov(series, ddof=0),
    ],
    "polyfit": lambda wide, series: [
        np.polyfit(COORDINATES, wide, 2),
        np.polyval([1, 2, 3], series),
        np.polyfit(series, series**3, 1),
    ],
    "apply_along_axis": lambda cube: [
        np.apply_along_axis(lambda lane, scale: np.outer(lane[:2], lane) * scale, 1, cube, 3),
        np.apply_along_axis(np.argmax, 0, cube),
    ],
    "triangles": lambda cube, series: [
        np.tril(cube, -1),
        np.triu(cube, 2),
        np.diag(series[:5], -2),
        np.diag(series[:5], 1),
    ],
    "meshgrid": lambda series, area: [
        np.meshgrid(series, area[0], [1, 2]),
        np.meshgrid(series, area, indexing="ij", sparse=True),
    ],
    "comparisons": lambda gappy, cube: [
        np.isclose(gappy, cube, atol=0.5),
        np.allclose(gappy, gappy + 1e-9, equal_nan=True),
        np.array_equal(gappy, gappy),
        np.array_equal(gappy, gappy, equal_nan=True),
        np.array_equiv(cube, cube[0]),
    ],
    "elementwise": lambda gappy, waves: [
        np.nan_to_num(gappy / 0, nan=7),
        np.angle(waves, True),
        np.sinc(gappy),
        np.isneginf(gappy / 0),
    ],
    "select": lambda cube, mask, counts: [
        np.select([mask, cube > 0], [counts, 0.5], -1),
        np.choose(counts % 2, [cube, 3]),
    ],
}


def assert_same_result(actual, expected):
    if isinstance(expected, tuple | list):
        assert getattr(actual, "_fields", None) == getattr(expected, "_fields", None)
        for pair in zip(actual, expected, strict=True):
            assert_same_result(*pair)
        return
    assert isinstance(actual, ro.Array) or not np.ndim(expected)
    actual, expected = np.asarray(actual), np.asarray(expected)
    if expected.dtype.kind in "fc":
        tolerance = 1e-5 if np.finfo(expected.dtype).bits == 32 else 1e-10
        np.testing.assert_allclose(actual, expected, rtol=tolerance, atol=tolerance, strict=True)
    else:
        np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.fixture(params=[1 << 23, 16], ids=["whole_lanes", "split_lanes"])
def sized_client(request, shared_cluster):
    """With 16 elements per block, most lanes take the algorithms for axes that are too long for one task."""
    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=request.param) as client:
        yield client


@pytest.mark.long_except(
    "whole_lanes-*",
    "split_lanes-*sort*",
    "split_lanes-*cumsum*",
    "split_lanes-*median",
    "split_lanes-quantile",
    "split_lanes-unique",
    "split_lanes-take_along*",
    "split_lanes-fft",
    "split_lanes-lstsq_tall",
    "split_lanes-matmul",
    "split_lanes-svd",
    "split_lanes-convolve",
    "split_lanes-nonzero",
)
@pytest.mark.parametrize("name", CASES)
def test_result_equals_numpy(sized_client, name):
    inputs = [INPUTS[parameter] for parameter in inspect.signature(CASES[name]).parameters]
    actual = CASES[name](*(ro.asarray(values, chunks=chunks) for values, chunks in inputs))
    assert_same_result(actual, CASES[name](*(values for values, _ in inputs)))


INVALID_CALLS = {
    "not_square": lambda cube: np.linalg.inv(cube),
    "vector_determinant": lambda series: np.linalg.det(series),
    "solve_mismatch": lambda gram, area: np.linalg.solve(gram, area),
    "half_precision": lambda gram: np.linalg.inv(gram.astype(np.float16)),
    "lstsq_mismatch": lambda tall: np.linalg.lstsq(DESIGN, tall),
    "norm_order": lambda area: np.linalg.norm(area, 3),
    "matmul_mismatch": lambda area: area @ area[:1],
    "matmul_scalar": lambda area: area @ 2,
    "einsum_output": lambda area: np.einsum("ij->k", area),
    "einsum_lengths": lambda area: np.einsum("ij,ji", area, area),
    "fft_length": lambda area: np.fft.fft(area, 0),
    "sort_axis": lambda area: np.sort(area, 2),
    "quantile_range": lambda area: np.quantile(area, 1.5),
    "quantile_method": lambda area: np.quantile(area, 0.5, method="unknown"),
    "unsorted_bins": lambda area: np.digitize(area, [0, 2, 1]),
    "negative_bincount": lambda codes: np.bincount(codes - 5),
    "histogram_nan": lambda gappy: np.histogram(gappy),
    "gradient_short": lambda area: np.gradient(area[:1], axis=0),
    "index_out_of_range": lambda cube, counts: np.take_along_axis(cube, counts, 2),
    "not_positive_definite": lambda gram: np.linalg.cholesky(-gram),
}


@pytest.mark.parametrize("name", INVALID_CALLS)
def test_error_type_equals_numpy(client, name):
    inputs = [INPUTS[parameter] for parameter in inspect.signature(INVALID_CALLS[name]).parameters]
    with pytest.raises((ValueError, TypeError, IndexError)) as expected:
        INVALID_CALLS[name](*(values for values, _ in inputs))
    arrays = [ro.asarray(values, chunks=chunks) for values, chunks in inputs]
    with pytest.raises(expected.type):
        INVALID_CALLS[name](*arrays)


def test_singular_matrix_names_its_tile_and_retry_succeeds(client):
    values = np.tile(np.eye(2) + 1, (7, 9, 1, 1))
    values[4, 8] = 1
    gram, rhs = ro.asarray(values, chunks=(3, 4, 2, 2)), ro.ones((7, 9, 2, 1), chunks=(3, 4, 2, 1))
    with pytest.raises(np.linalg.LinAlgError) as raised:
        ro.linalg.solve(gram, rhs)
    tile_slices = ro.get_fault(raised.value).tile_slices[:2]
    assert tile_slices == (slice(3, 6), slice(8, 9))
    gram[tile_slices] += np.eye(2)
    values[tile_slices] += np.eye(2)
    assert_same_result(ro.linalg.solve(gram, rhs), np.linalg.solve(values, np.ones((7, 9, 2, 1))))


def test_lane_function_raises_at_the_call(client):
    def reject_large(lane):
        if lane[0] > 10:
            raise KeyError(int(lane[0]))
        return lane.sum()

    with pytest.raises(KeyError, match="12"):
        np.apply_along_axis(reject_large, 1, ro.asarray(np.arange(24).reshape(8, 3), chunks=2))


def test_all_nan_lane_raises_if_warnings_are_errors(client):
    gappy = ro.asarray(INPUTS["gappy"][0], chunks=4)
    with warnings.catch_warnings(action="error"), pytest.raises(RuntimeWarning, match="All-NaN"):
        np.nanmedian(gappy, axis=0)


@pytest.mark.parametrize("function", [np.linalg.inv, np.fft.fft, np.cumprod])
def test_oversized_task_is_rejected(client, function):
    matrix = ro.ones((300, 300), chunks=50)
    client.max_gather_bytes = 2000
    with pytest.raises(MemoryError, match=r"single task.*max_gather_bytes=2000"):
        function(matrix)


def test_long_axes_need_no_large_task(shared_cluster):
    values = np.random.default_rng(1).standard_normal(20_011)
    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=2000) as client:
        array = ro.asarray(values, chunks=1500)
        client.max_gather_bytes = values.nbytes // 4
        for function in (
            np.median,
            lambda x: np.argsort(x)[::50],
            lambda x: np.cumsum(x)[::50],
            lambda x: x @ x,
        ):
            assert_same_result(function(array), function(values))


def test_large_matmul_is_split_along_all_axes(shared_cluster):
    generator = np.random.default_rng(2)
    left, right = generator.random((211, 403)), generator.random((403, 197))
    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=4000):
        first, second = ro.asarray(left, chunks=(50, 90)), ro.asarray(right, chunks=70)
        assert_same_result(first @ second, left @ right)
        assert_same_result(np.einsum("ij,jk,lk->li", first, second, second), (left @ right @ right.T).T)


@pytest.mark.long
@pytest.mark.parametrize("dtype", ["int8", "uint16", "int64", "float16", "float32", "float64"])
def test_order_statistics_of_long_lanes_with_extreme_values(shared_cluster, dtype):
    generator = np.random.default_rng(3)
    values = np.frombuffer(generator.bytes(3001 * np.dtype(dtype).itemsize), dtype).copy()
    if values.dtype.kind == "f":
        values[np.isnan(values)] = np.nan
        tiny = np.finfo(dtype).smallest_subnormal
        values[::3] = generator.choice([0.0, -0.0, tiny, -tiny, np.inf, -np.inf, np.nan, -np.nan], 1001)
    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=300):
        array = ro.asarray(values, chunks=211)
        for fractions in ([0, 0.03, 0.41, 0.46, 0.5, 0.54, 0.97, 1], np.linspace(0, 1, 40)):
            expected = np.nanquantile(values, fractions, method="lower")
            np.testing.assert_array_equal(
                np.nanquantile(array, fractions, method="lower").compute(), expected
            )
        for lanes, expected in ((array, values), (np.sort(array)[::-1], np.sort(values)[::-1])):
            np.testing.assert_array_equal(np.sort(lanes).compute(), np.sort(expected))
            np.testing.assert_array_equal(np.argsort(lanes).compute(), np.argsort(expected, stable=True))
