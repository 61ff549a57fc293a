# A retry of `ro.map` over files keeps no items

## Problem

One of 100 input files is corrupt. The user fixes it and runs the line again. Items of 0.2 s on 4 executors, with item 90 corrupt, one run each:

| Function | Failed call | Retry | Items adopted |
| --- | --- | --- | --- |
| Takes the bytes as its item | 4.7 s | 0.9 s | 86 |
| Calls `np.load(path)` | 4.8 s | 5.1 s | 0 |
| Calls `xr.open_dataset(path)` | 5.0 s | 5.3 s | 0 |
| The same with `return_exceptions=True`, then a map of the failed item | 5.2 s | 0.2 s | The program keeps 99 |

## Why they are not adopted

A result may be adopted only if it is certainly the same. That needs the complete set of files that the item read, and the user has just changed files.

| Option | Counterexample |
| --- | --- |
| Fingerprint the path in the item | The function also reads a mask or a sidecar file, and that is what she fixed |
| Fingerprint the paths that the audit hook reports | netCDF4, HDF5, GDAL and ecCodes open files in C, which the hook does not see. These are the usual readers |
| Record the paths in the kernel | The seccomp filter cannot read a path, so it needs a supervisor for each `open` and `stat`. A library that keeps a file or its values from an earlier item also makes no call for the later one |
| Rely on the retry's sample | It finds a change that affects most items. Here a second replaced file affects one |

Adoption could be made safe for functions that read only through Python and use no package with a cache. That excludes NetCDF, and needs a record of
reads for each item instead of each task.

## Decision

Nothing is adopted. `return_exceptions=True` keeps the finished items in the program, which knows what it has changed. The API reference says so.
