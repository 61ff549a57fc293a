# The counts of full size

`benchmarks/full_size_counts.py` measures them. Opening 4,000 files took the client 3.7 ms per file before
[the table of files](../decisions/file-series.md), and 0.5 ms with it, on a loaded machine.
