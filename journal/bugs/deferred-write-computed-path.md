# `compute=False` replaced a file that its own task opens by a computed path

- **Found by:** review of the fix for graphs that name their source.
- **Symptom:** The task read the new, empty file, and the old values were lost.
- **Cause:** Only paths that appear in the graph were compared with the target.
- **Fix:** When a target is replaced, every Dask array whose graph holds code that is neither a known library's nor provably
  stateless is loaded first. The arrays are computed as one graph, so a shared task runs once.
  If they exceed a quarter of the available memory, or fail with an error that may be transient, the call raises and the target stays.
- **Failed attempts:** The first fix let such arrays pass, so that a large template could be written again, and the loss remained for
  them. They cannot be made safe: the first update must publish the new metadata, because other programs write regions into it, and a
  task opens the public path with any library, in any process, so it cannot be given the old files afterwards.
  It also assumed that libraries get only constant paths. The third test of the changes passed them joined paths and patterns
  (`deferred_write_loses_file_read_by_computed_path`), so directories above the target, patterns, and `dask.delayed` calls with computed
  arguments now count too. That took the attribute names of Dask's layers, such as `output`, for directories, as the third test of the file
  fixes found (`template_below_output_directory_raises`). A string that is an identifier now counts only in a `dask.delayed` call.
- **Cost:** Over an existing target, such a graph runs at the call, even if the result is never computed. A large one is refused
  until the target is removed, although it may not read it.
- **Test:** `tests/integration/test_deferred_writes.py`
