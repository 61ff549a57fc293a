# `publish` and durable syncs refused a large array after an update

- **Found by:** a program that repairs and publishes a stored array of over half the capacity.
- **Symptom:** After `x += 1`, an assignment by a mask or 150 assigned series, `publish` and `sync(durable=True)` raised `ClusterMemoryError`, also with
  `allow_references=True`. After 20 assignments both passed.
- **Cause:** Such an array is a graph or a kernel, which is streamed like a file. Both calls evaluated it, as if its values depended on one.
- **Fix:** An expression of stored arrays, literals and built-in operations is stored if it fits, and is otherwise saved as its description.
  With scratch, `publish` still writes its values there. A file, a user's function or an unstored random array is still refused.
- **Failed attempts:** None. Never storing it was rejected: a read-only client cannot evaluate a graph, and the operands may need more disk space than the result.
- **Cost:** None for arrays that fit. A read-only client gets `TypeError` for a name that is such a description, and only tasks can checkpoint it.
- **Test:** `tests/integration/test_saved_expressions.py`.
