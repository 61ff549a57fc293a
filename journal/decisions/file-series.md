# Many files are one table, and xarray combines runs of them

## Problem

`python -m benchmarks.full_size_counts files` showed two costs per file. xarray opened, chunked and concatenated each
file in the client, although tasks had read the headers. Each file was then an operand of a concatenation, so its
pickle of 0.8 KB travelled in every launch and to every task, and was a binding in the catalog.
[The measurements](../measurements/full-size-counts.md) have the figures.

## The description

| Option | Verdict |
| --- | --- |
| A table stored as blocks, of which a task fetches its rows | A reference to files would depend on stored data: it could be lost, and would need replicas and durability. Not built |
| One source per thousand files | A launch still grows with the files |
| One source whose payload is the table, in compressed pages of 64 rows | Chosen. A large payload already travels once per epoch and is then named by digest, and the catalog stores it once |

A row is the encoded expression that the file had before, with its own fingerprint and decoders. Packing, units and
change detection therefore need no new rule. A node holds the whole compressed table and never opens it; an executor
decompresses the pages that it reads. A write that replaces one file takes that row out of the table first, so only its
values are stored.

## The client's time

Reimplementing `combine_by_coords` would have to follow its options, warnings and errors. Instead a task computes a
*signature* of everything that xarray could use besides the parts along the concatenated dimension: names, dtypes, other
indexes, and, if the options compare them, attributes and the values of the other variables. The first file with a
signature goes to xarray as before. Its followers become one dataset. `tests/integration/test_many_files.py` compares
values, chunks, encodings, variable order and warnings with the path for few files.

The dimension of `combine="by_coords"` is guessed from a few files. A wrong guess finds no runs, and so costs only time.

## What failed

- With only the very first file kept alone, `data_vars="different"` loaded a whole run into the client, because xarray
  loads each dataset up to the first difference.
- The signature first depended on the order of the variables, which SciPy's writer varies with their lengths.

## Limits

- `preprocess`, a new dimension, a nested list, descending or overlapping coordinates, and a file that no task can open
  keep the client's old time per file. They get the table if they only select from each file.
- Files of unequal lengths have unequal tiles, whose run lengths add a few bytes per file to a launch.
- An executor keeps only the payloads of its last launch that had any, so alternating between variables sends it their
  tables again.
