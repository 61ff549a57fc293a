# An interrupted `connect` left names that superseded later values

- **Found by:** a review of the resumption, then reproduced with an injected `KeyboardInterrupt`.
- **Symptom:** After Ctrl-C during the first `connect`, another cluster advanced `counts` from 0 to 100. The first cluster then returned 0, and its next `publish` wrote that value over the 100.
  A smaller cluster could not resume large NumPy variables at all, and a checkpoint dropped `dtype.metadata`.
- **Cause:** Each name had its own commit, and the cluster's record came last. Without a record, any name on the cluster counted as the program's own. NumPy variables were read and uploaded.
- **Fix:** One launch publishes all names. That is not enough, because the client can still end between the commit and the record. So the origin of each resumed value names the cluster's id,
  and a `connect` without a record removes such names before it resumes the latest checkpoint. NumPy variables above 256 KiB are references to the checkpoint, which `get_published` reads.
  The pickle and the manifest carry a dtype with metadata beside the plain array, also for the fields of a structured one.
- **Rejected:** Writing the record first. A client that then ends before its commit leaves a record whose names the cluster lacks, which means that they were unpublished.
- **Cost:** A read-only client needs access to the store for a resumed NumPy variable, as for a distributed one. Metadata that needs a pickle is refused like such an attribute, and was dropped before.
- **Tests:** `tests/integration/test_partial_resumption.py`, and the tests of metadata, references and capacity in `tests/integration/test_published_numpy_variables.py`.
