# A Zarr codec of the user decoded with other globals

- **Found by:** the test of the function fixes (`codec_ignores_assigned_module_global`), and its fix.
- **Symptom:** After an assignment to a global of the codec's module, tasks silently decoded with the old value. Arrays with a codec of the
  script all had the globals of the one that an executor had loaded last.
- **Cause:** A module travels by name, and cloudpickle rebuilds one class per process.
- **Fix:** A codec of the script gets its own copy of its class, like a store. One of a module carries the client's small constants. If they differ,
  a task decodes each chunk with both sets, and raises if the values differ.
- **Open:** Other globals, and edited code. The result of a call, such as a descriptor or a pointer, may be valid only in the client, so even a trial with it is unsafe.
- **Failed attempts:** Using the client's globals: see [the state of engines](state-of-user-engines.md).
- **Cost:** Two decodings per chunk while a constant differs. The threads of a process decode such chunks one at a time.
- **Test:** The tests of codecs in `tests/integration/test_user_engines.py`. The case with an array is an expected failure.

Superseded by [sending readers like functions](../decisions/user-readers.md).
