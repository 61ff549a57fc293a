# `groupby_bins` of large `float32` labels had other edges beside bottleneck

- **Found by:** client test, as a lead.
- **Symptom:** With an integer `bins`, labels within rounding of an edge fell into another bin than in plain xarray.
- **Cause:** The edges came from `pd.cut` of the sorted extrema. With bottleneck installed, pandas computes those of sorted labels in
  single precision, and those of any others in double precision.
- **Fix:** If the two differ, the cluster checks whether the labels are sorted.
- **Failed attempts:** None.
- **Cost:** In that case, one more pass over the labels.
- **Test:** `tests/integration/test_bin_edges.py`.
