# Review of dask.delayed on the nodes

| Tried on a `LocalCluster` | Result |
| --- | --- |
| Changing a global, a closure variable, an array or a dataset | Was lost silently. Now right, or an error after an effect. Two cases remain known issues |
| Results of 65 MiB and 4 GiB | Ran twice. Now run once, on a node |
| A function that imports `reorder` in its body | Now runs in the client |
| A changing call beside four that append to files, in 16 orders and timings | 8 right values, 8 errors, and no file written twice |
| Writing NetCDF files and reading them in the graph; `open_mfdataset(parallel=True)`, `to_netcdf(compute=False)`, `from_delayed`, a bag's `to_delayed` | Right |
| Deferred mode, a loop of launches, a killed node, Ctrl-C, a forked child, `print` | Right |
| `np.random.seed` in the client | Does not apply, as in `ro.map`. Documented |
| `connect` while `dask._task_spec` cannot be imported | Warns, and leaves Dask's scheduler |

The check takes 15 µs for a chain with small arguments. `dask.dataframe` was not tried.

`test_untransferable_result_is_computed_in_the_client` required the second run. Tests that count the effects replace it.
