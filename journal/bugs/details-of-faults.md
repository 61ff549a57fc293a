# Details of exceptions, output and fault queries

- **Found by:** client test
- **Symptom:** `fault_and_output_details_differ_from_documents`: a tile of 320 kB in an exception became text,
  `rerun_task` saw later class attributes, `find_failures` raised `SystemExit`, and alternating output ended after 256
  records.
- **Cause:** A limit per value, the client's own class objects, `except Exception` per tile, and a limit on all records.
- **Fix:** One value may use the whole budget of 384 KiB. Larger values still become text, because an exception travels
  in one control message. The rerun sets the captured data attributes until it ends. `SystemExit` is collected like
  other errors. Only warnings are counted.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** The last four tests of `tests/integration/test_debugging.py`.
