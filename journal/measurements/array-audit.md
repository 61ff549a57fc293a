# Auditing the array layer against NumPy

The array layer passed its own tests and the array API suite. The question was whether it still gave wrong answers,
lost errors, or returned a launch as safe that then failed. Reference: NumPy 2.4.6. Cluster: 2 nodes of 2 executors,
on a host with a load average of 40 to 55 on 32 cores. The regression tests are in
`tests/integration/test_array_corner_cases.py`.

## What was tried

| Method | Amount | Result |
| --- | --- | --- |
| Reading `array/`, most of `array_api/`, fusion and expression evaluation, then probing each suspicion by hand | About 160 calls | Most of the bugs below |
| Random calls from about 130 templates: 20 dtypes, 0 to 3 axes, empty axes, ragged tiles, NaN, NaT, extreme integers, `out=`, `where=`; `max_block_elements` of 4 and the default | 15,388 calls in runs that finished | The read that never returned, and the smaller dtype and argument bugs |
| Random programs of views, windows, broadcasts, takes, overlapping writes and one-line (fused) chains, with NumPy operands overwritten after each call | 13,440 statements on small arrays, 2,960 on arrays of about 400,000 elements | No difference |
| The same failing call under three block sizes, comparing the fault | 33 calls | Two faults that depended on the blocks; three lost errors; one spurious error |
| Columnsort on random lengths, including those around 2 * columns^3: sort, stable sort and argsort | 2,710 inputs | No difference after the signed-zero fix |

Random arguments rarely produce a cancellation or an overflow in just one block. Those bugs all came from asking what
a regrouping changes. The first failures of the program generator were its own: it copied a basic slice on the NumPy
side only. NumPy itself crashed with SIGSEGV on some calls of `cumsum(out=)`, so that template was removed in the end.

## Wrong answers

| Call | Was | Cause and fix |
| --- | --- | --- |
| Floating-point `prod` with a zero before large factors | NaN or 0, by block size | A later block overflowed alone (found by reading). A lane is now one task, as in `cumprod`. A mantissa and exponent state would split, but would differ from NumPy wherever NumPy overflows |
| `float32` mean of 6,000,000 x 2 times 0.1 along axis 0, Fortran order | 0.09851; NumPy 0.1 | Stored in C order, the axis is summed sequentially. Runs of 1,024 terms are now added in `float64`: 0.099999. CPU time of a 24,000 x 1,000 mean: 26.8 ms before, 28.6 ms after |
| `sum`, `prod`, `mean`, `var`, `ufunc.reduce`, scans, `trace`, `einsum`, `concatenate`, `round` with a wider `out=` | 0.0 for the product of 2^40 and 2^40 | Computed in the input's dtype and then cast. `out` now takes part in choosing the dtype |
| `float16` products and long `cumsum` | NaN for 0; infinity for 60,000 | Partial results were `float16` |
| `convolve` with a non-finite weight | NaN at the edges | Zero padding was multiplied. Each block now convolves itself and a halo |
| `x ** 2`, `** 0.5`, `** -1` | `int64` for Booleans; other complex special cases | `ndarray` uses `square`, `sqrt` and `reciprocal` |
| Stable sort of a long lane | -0.0 and 0.0 reordered | The indices are now carried for stable sorts of floats |
| `quantile` with integer `q` next to an infinity | NaN | NumPy does not interpolate there |
| `arange` with `float32` bounds; `rfftn` with a repeated axis | Wrong length | Arithmetic in `float64`; length taken after the first transform |
| `choose` with a Python scalar | Wider dtype | The scalar was not weak |
| `Array * np.matrix` | Elementwise product | Now `TypeError` |

## Errors

| Problem | Fix |
| --- | --- |
| Safe launches that failed: histograms and `bincount` with complex or `longdouble` data, `power` of strings with `dtype=`, `gradient(edge_order=0)`, a non-numeric `ddof` | NumPy skips some checks when there are no elements, so an empty probe proves nothing. Histograms are fallible; the others are checked or corrected |
| A string quantile had dtype `S0`, and reading it never returned | The probe keeps an axis, and a stage rejects a string dtype without a length |
| A fault while merging partial results (`nanargmax`, `average`) had slices and inputs in the coordinates of the partial results: 0:2 or 0:6 for an axis of 12 | A stage can name the operands that its fault reports |
| With two bad index arrays, the reported tile depended on whether the array was split | Each index is checked in turn, as in NumPy |
| Under `errstate(over="raise")`, small matrix products and lazy Boolean results did not raise | `einsum` reads no floating-point flags, so a block with an infinity is repeated with ufuncs. Only functions that never set a flag stay lazy then |
| `var` raised an underflow of its own correction terms | Ignored in those terms |
| `out=` of a larger shape was filled by broadcasting; `kind`, `min` with `a_min`, `hermitian`, an integer `where`, fractional `repeats` and `ddof` were not checked | They raise |

## Left as it is

- Lazy results over windows emit no floating-point warning. Keeping the warning mode would attribute it to a later
  line, repeat it for each reader, and apply that line's filters. An extra pass only for warnings would double the
  work. Errors are not affected, since such a result is evaluated at once if they are set to raise.
- A `float64` sum whose partial sums overflow near 1e308 depends on the blocks.
- A small matrix product reports an overflow, but not an underflow or an invalid operation that yields only NaN.
- `take_along_axis` names a group of lanes, or for an axis above `max_block_elements` a tile of the index.

## The unexplained failure of test_sort

Six runs of `test_sort` and `test_argsort` (300 examples each, `max_block_elements=4`) gave 11 passes and one failure,
of `test_argsort`: `hypothesis.errors.FailedHealthCheck`, because generating 9 inputs on the overloaded cluster took
30 s. No run was `Flaky`. The original output is lost, so this is the likely cause and not a proven one. The kernels
write every output element, and the regions that they read do not depend on values or timing.

## Speed

CPU milliseconds of all processes, least of five runs, 24,000,000 elements, 4 executors:

| Call | NumPy | `reorder` |
| --- | --- | --- |
| `sum`, for reference | 16.8 | 38.3 |
| `norm` | 27.6 | 44.8 |
| Matrix times vector | 12.8 | 30.8 |
| `einsum("ti,ti->i")` | 29.8 | 56.8 |
| `bincount` | 46.1 | 170.2 |
| `sort` of 20,000,000 | 438 | 1,689 |
| `nanmean` of 10 of 3,650 rows of 1,200 | 0.1 | 3.9 |

`norm`, the product and `einsum` exceed NumPy by about the same 20 ms as a plain `sum`, so the cause is not in their
kernels. `bincount` made a pass for the minimum, which the counting task checks anyway, and gave NumPy whole blocks.
Without that pass and in strips, it went from 159 to 96 ms of CPU on 8 executors (both changes measured together,
once). Columnsort sorts everything three times; only a data-dependent exchange such as sample sort would remove that.
Using it for shorter lanes on idle executors was tried and dropped: at 8 executors it only equals one NumPy thread
(95 against 77 to 92 ms). The small take was not changed.
