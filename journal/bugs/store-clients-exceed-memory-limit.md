# The processes that talk to object stores were not counted (partly open)

- **Found by:** sampling the memory of nodes that read and write S3.
- **Symptom:** A node of 256 MiB with two executors held 280 MiB while it copied an archive, and more with scratch in the bucket.
- **Cause:** Each slot could start an unconfined executor, a reader and a writer of scratch. Each imports s3fs, takes about 75 MB, and stays. No budget had them.
- **Fix:** The node finds the library's name in the pickles of a stage. Tasks that need such a process use only as many slots as fit in the quarter beside the
  arena. The processes count like temporaries, also between tasks, so the arena evicts blocks for them. The node above now holds 208 MiB.
- **Later:** Once the first level of a shuffle stayed in the arena, that node held 260 to 276 MiB even without a bucket. Unconfined executors that write files had no
  share either, and now take 32 MB each from the arena (225 MiB). A further writer of scratch must leave half of the arena (239 to 246 MiB with a bucket, in six runs).
  Counting only its 32 MB left 257 to 260 MiB, because it starts while the arena is empty.
- **Open:** Readers and writers of scratch now [share relays](../decisions/scratch-relays.md), but one process of each kind always starts. With the archive and scratch in a bucket, that node held 258 MiB (303 before), because without a disk its arena cannot evict.
- **Failed attempts:** None was built. Measuring the processes comes too late, because the first tasks start in all slots at once. A smaller capacity for
  every cluster would refuse programs that use no bucket. Importing s3fs before the fork saves only a third.
- **Cost:** Below about 340 MB of `memory_limit` per executor, fewer executors talk to the store at once.
- **Test:** `tests/integration/stores/test_client_memory.py`, and `test_node_with_scratch_stays_within_memory_limit` in `test_scratch_store.py` beside it.
