# After 48 repairs, the corrupt chunks were read again

**Found by.** a profile of repairs, whose archive had corrupt chunks.

**Symptom.** 300 corrupt chunks of an archive that does not fit were assigned new values. The retry raised the same `CorruptSourceError`. With 40 it succeeded.

**Cause.** Inside a `Graph`, the base of an `Overlay` was a `Reference`, which has no chunks, and was read as one box.

**Fix.** A reference to a file below patches carries `file_chunks`, and is read as in a tree.

**Failed attempts.** None.

**Cost.** Such a reference shares its reads through the reader of the piece, and not through the graph.

**Test.** `test_many_repaired_chunks_are_not_read`, `test_graph_does_not_read_covered_chunk`.
