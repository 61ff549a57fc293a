# Slow or large functions repeated a kept random stream

**Found by.** client leads; earlier records.

**Symptom.** Tiles got the same numbers (`large_function_repeats_kept_random_stream`, `slow_function_repeats_random_stream`).

**Cause.** The check was skipped for a pickle of 1 MiB, an unpicklable state, a global seed in a slow function, and a task
that was split.

**Fix.** It runs in those cases.

**Failed attempts.** None.

**Cost.** Up to three more runs of one tile, once per executor.

**Test.** `test_a_kept_stream_of_a_slow_or_large_function_is_rejected`.
