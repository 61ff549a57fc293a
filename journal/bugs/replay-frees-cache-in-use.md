# A replay freed a cached rechunk while the launch that fills it ran

- **Found by:** one hang in about 900 runs of the [review of the cache](../measurements/review-of-the-cache.md#open). The simulator had no program that used the cache.
  With that run's program and a kill just after the stencil's dispatch, it hung in 1 of 528 seeds, and freed a version in use in 15 of 118. A third of the seeds forced a full replay.
- **Symptom:** In deferred mode, a read waited forever after the loss of a node. The nodes waited for blocks of the rechunk.
- **Cause:** The rechunk had retired without a commit, and the stencil had begun to free its blocks. A full replay dispatched the rechunk again, with new ids. The stencil then took its
  ordinary plan, and as the recorded consumer freed what remained of its input, which was now the new copy. Each slab waits for the previous one, so a
  `Free` that arrived after a slab's blocks and before their readers stopped the launch. It usually arrived before any block existed.
- **Fix:** The dispatch of a fill clears the consumer of that result.
- **Failed attempts:** 1,300 simulated kills found nothing, because they hit the rechunk, or a stencil that did not replace its input.
- **Cost:** None.
- **Test:** `tests/simulation/test_cached_stencils.py`. Every simulation now checks that no running launch has a freed version, and
  `python -m tests.simulation.cached_stencils` runs the random stencil programs. The original hang left no state to compare, so only its program and symptom tie it to this cause.
