# Publishing computed results filled the catalog, and rolled back earlier launches

- **Found by:** a test of published objects and read-only clients.
- **Symptom:** The fifth `publish` of a computed Dataset of 33 MB raised `ClusterMemoryError` on an empty cluster of 3 GB, and undid `counter += 1`.
- **Cause:** NumPy variables were part of the pickle, which is a description in the catalog of 128 MiB. That limit is checked at the commit.
- **Fix:** A NumPy variable above 256 KiB is uploaded, and the pickle refers to it by a negative index, which no earlier pickle has. `get_published` gathers it again,
  a read-only client loads it lazily, and a checkpoint stores it as the NumPy array that it was. Indexes, attributes and Python objects stay in the pickle. If that is
  large, the earlier launches commit first, so a refusal undoes only the `publish`.
- **Failed attempts:** The first version registered only distributed variables for refills, so `get_published` raised `DataLostError` right after a loss. It also gathered
  inside the unpickler, whose fallback for changed classes caught the errors of those reads. An upload dropped `dtype.metadata`.
  A smaller cluster could not resume the variables. Leaving them in the pickle in that case was undone: the catalog refused them after some names had been
  committed, and those later superseded newer values. They are now [references to the checkpoint](interrupted-resumption.md).
- **Rejected:** Storing the whole pickle as blocks would make every reader download all variables.
- **Cost:** Such a variable takes capacity, also when a checkpoint is resumed. Like a distributed one, it needs a durable sync or a checkpoint to survive the loss of both holders.
- **Test:** `tests/integration/test_published_numpy_variables.py`.
