# Review of the last fixes of values and stops

An independent test of the changes in [wrong values](../bugs/last-attempts-on-wrong-values.md) and [stops](../bugs/last-attempts-on-stops.md).
"Before" is bf7591fc. All runs are single, on three cores of a loaded host.

## Regressions

| Change | Finding | Result |
| --- | --- | --- |
| Rechunk | Its check waited for a commit, which copied an intermediate version and overfilled a node. Of 89 random programs that worked before, at 25% to 52% of the capacity, 24 raised `ClusterMemoryError` | Fixed: it waits for retirement. All 89 work, and so do 56 loops of rechunks, of which 19 fail without the check |
| Coroutines | One task wrote, another caught the rollback's error from `asyncio.to_thread` and ended. The first got no error, so its write was lost silently | Fixed: a handler counts only if the loop has one task. Otherwise the error can arrive twice, as in 0.4 |
| `dask.delayed` | `load()` of a cached variable, such as the strings of a netCDF file, counted as a change, which raised beside an effect. The second read of a removed file raised too | Fixed |
| `dask.delayed` | A call that overwrites the file of its lazily loaded argument raises | Open, as a known issue. Without the check, a change of that argument would be lost silently |
| Exceptions | With `return_exceptions=True`, 200 items of 8 MB that fail to decode took 7.7 GB in the client, instead of 0.14 GB | Fixed: the items share 256 MiB |
| Exceptions | The substitute for a value above 2 KiB made `find_failures` raise for a `SyntaxError`, and changed the type of a group and the messages of three other classes | Fixed |
| Weighted means | 8-bit and 16-bit integers with `float32` weights and `skipna=True` gave `float32`, and xarray gives `float64` | Fixed |

## Other trials

| Trial | Result |
| --- | --- |
| An exception of 160 MB, in both modes. Its node is killed or paused, another is killed, or Ctrl-C arrives, before the `Squash` or up to 0.1 s after it | The whole value arrived in the 18 runs that raised it. Two interrupted launches were cancelled, and none hung. A partition and a retire tree with inner nodes were not tried |
| 10,000 tiles that fail with 8 MB each; a failure in a loop | The least tile's value, in about 0.2 s |
| Memory for an exception of 200 MB, with two executors | Each failing node peaks at 0.7 to 0.85 GB outside its arena, and some held one copy afterwards. Not changed |
| 1,720 weighted means and variances with NaN, infinities, zero and negative weights, integers and offsets | Equal to xarray, except where its own sum overflows, in the last bits of subnormal numbers, and for `0 * inf`, which gives NaN or infinity by the order of the products, as before |
| 200 random chains, scans and rechunks on two nodes of 2 MB, stopped after 8 s | None is wrong. 164 finished, against 160. Two that took over 6 s before were stopped, and none that worked is refused |
| Seven chains with tiles of 2 to 16 MB on two nodes of 128 MiB, stopped after 22 s | Three more finish. Their executors peak at up to 201 MiB, against 178 MiB before the stop, and none was killed. The first line with tiles of 16 MB often finds no space, also before |
| `ro.map` with discovered effects and varying results, a failure, a changed input and a retry | Each effect once, and no stale result. No tile was counted as reused, so the evidence for adoption is `find_result`, which gives a launch with effects only the results of its own serial |

Unchanged: a task that catches the error of its own call, or makes a call in its handler, hides the rollback from the other tasks of its event loop. The unit is the thread, as the guarantees now say.

## Changed tests

| Test | Verdict |
| --- | --- |
| `to_numpy()` is compared with Dask | Accepted. `docs/xarray.md` of 0.4 says that it "is a writable copy, so assigning to it does not change the variable". Its README also listed that as a known issue. Eleven ways to open, chunk or load a variable alias it in the same cases with and without a client. This is a reclassification, and no fix |
| `str(decoded.args[0])` in `test_exception_transport.py` | Accepted: it requires the same text and bound. The argument is no longer a `str` by design, and a new test requires its other uses to raise |
| The chain of misaligned operands, the scan of a `Graph`, the finished coroutine | Accepted: only their marks were removed. `build_chain` gained a parameter whose default gives the same shape and chunks. The coroutine's fixture had changed earlier from full disks to a refused commit, and the test still failed after that. Each fix is partial, and the remainder has a new expected failure |

## A constant series minus `sum() / n`

The percentage of 2,000 constants for which `(x - x.sum(0) / n) / x.std(0)` is infinite, over both precisions and `n` of 60 and 365:

| NumPy | Dask | `reorder` |
| --- | --- | --- |
| 0 | 0 | 92 to 98 |

- **No fix was missed.** `0 / d` is NaN only if `d` is 0 or NaN. So while `mean()` gives the promised NaN and `std()` gives 0, every residue becomes infinite, and for one constant in seven no
  `float64` sum leaves none. A correctly rounded sum would pass the test only because of its five constants. A refusal is impossible, because NumPy divides by 0 too.
- **The case is not exotic.** Sea ice and masks are constant, programs accumulate means from sums, and the infinity survives `nanmean`. NumPy's finite value is meaningless too, but it is bounded.
- **Verdict:** The test stays an expected failure with its row. The only remedy is to withdraw the exact `std`, which harms the more common form.
