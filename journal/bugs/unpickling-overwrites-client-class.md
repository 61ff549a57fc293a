# Unpickling in the client overwrote a class of the script

- **Found by:** tests of notebook programs and of loops
- **Symptom:** After `get_published`, or `xr.map_blocks` without a template, of an object with an instance in `attrs`, the class
  had its old attributes and its methods ignored later globals (`get_published_resets_client_class`,
  `xarray_map_blocks_freezes_client_class`). The class of an opened `Store` did so after a write.
- **Cause:** cloudpickle finds the original of a class that it has copied, and assigns the pickled state to it.
- **Fix:** The loaders of published objects, templates and sources leave such a class unchanged.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_client_definitions.py`.
