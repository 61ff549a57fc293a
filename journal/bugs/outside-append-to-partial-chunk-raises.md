# An append of another program makes a partial last chunk unreadable (open)

- **Found by:** connector test
- **Symptom:** An open array raises `SourceChangedError`, although none of its values has changed. No value is wrong.
- **Cause:** The append rewrites the last chunk, and only the version of its file is compared.
- **Why it stays open:** An append leaves the same times, inodes and metadata as an append that also corrects the previous step, and the old file is gone. Only something read from that chunk at the
  opening can tell them apart, and the opening promises to read only metadata.
- **Failed attempts:** A digest of the last row of chunks at the opening was timed, and not built: 87 to 123 ms for nine global maps on a local disk, in place of 8 to 10 ms, for every
  variable of every opening, and in a bucket a download of 35 MB. A limit on its size would fix only small arrays. Accepting the chunk whenever the array has grown would turn this error into wrong values; it is
  done only where no value was fixed before, for pinned sources and for datasets that are chunked later.
- **Test:** `tests/known_issues/test_file_reads.py`: `test_append_of_another_program_to_a_partial_chunk_keeps_the_old_values`, expected to fail.
