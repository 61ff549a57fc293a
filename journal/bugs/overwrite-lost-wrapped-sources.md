# An overwrite destroyed live arrays whose source was wrapped

- **Found by:** connector test
- **Symptom:** After a write of the same program, a live array raised `SourceChangedError` or had the new values, if it read the target through a cache, a wrapper store,
  or decoded references. An append loaded the whole of a selection that was chunked later.
- **Cause:** A write looked for the optional attributes `path`, `paths` and `allow_changes`, and each wrapper forwarded another subset. A wrapped store had the URL of its wrapper.
- **Fix:** `VersionedSource` is abstract in `paths`, and `SourceWrapper` forwards the whole protocol; a wrapper only maps a region. A store has the URL of its innermost
  store, for readers and for writers. The directories that an engine or an unknown store names count as inputs, and so do the objects behind references.
- **Failed attempts:** None. Counting the directory of every wrapped store was rejected, because an append would load all its arrays.
- **Cost:** Replacing a file below a directory that an engine names now loads the arrays of that engine. The home and working directories and their parents do not count, nor does a relative name that could be an attribute's, unless that directory was passed to `open_dataset`.
- **Test:** `tests/integration/stores/test_source_protocol.py`; `tests/integration/test_reopened_files.py`: `test_write_into_the_directory_of_an_engine_keeps_its_values`.
