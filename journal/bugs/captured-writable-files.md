# Writes to a captured memmap or text file were lost

**Found by.** client leads.

**Symptom.** The launch succeeded and the file was unchanged (`writes_to_captured_memmap_and_file_are_lost`).

**Cause.** Both pickle as writable copies in memory.

**Fix.** The copies are read-only, so a write raises and a read still works.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_captured_memmap_or_text_file_can_be_read_but_not_written`.
