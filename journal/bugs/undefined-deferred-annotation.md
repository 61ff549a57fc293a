# An annotation under `TYPE_CHECKING` failed `map_blocks`

- **Found by:** test of notebook programs
- **Symptom:** From Python 3.14 on, `NameError` for a partial or decorated function (`type_checking_annotation_fails_map_blocks`).
- **Cause:** `inspect.signature` evaluates deferred annotations.
- **Fix:** They are read as strings.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_a_partial_function_may_have_an_undefined_annotation`.
