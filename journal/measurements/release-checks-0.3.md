# What the last checks of 0.3 found

Each of these had passed the tests of the change that brought it.

| Check | Defect | Outcome |
| --- | --- | --- |
| The audit's `object_stores` schedule | A new epoch during a slow launch that read a remote store raised `ExecutorCrashError`. The replay computed input keys in a confined executor, where loading the source raised a `BaseException` | Fixed |
| Its `executors` schedule, in CI | A task with effects that stopped before its first tile raised a false `SourceChangedError`: a file that a function names counts as read unless the task writes it | Fixed |
| 102,000 simulator seeds; 16,000 had been clean | A `Free` missed a shard's former holder, which kept the block. Arithmetic that can fail ran on the chunks of a file, so its fault named no tile | Both fixed. The second only where three copies of the operand fit |
| The same seeds again | The simulated runahead lacked a method | Added to the test double |
| Python 3.15 | `None` is loaded by `LOAD_COMMON_CONSTANT`, so a package's global that starts as `None` was no constant, and **a task missed the client's assignment** | Fixed. Every use of `dis` needs a run on the newest Python, which CI now has |
| The same, from conda | Its time zone files counted as the user's, and a stored description could require h5py | Both fixed |
| The same, with xarray 2026.12 | A description that release 0.2 stored for `engine="scipy"` under xarray 2026.9 holds a pickle of xarray's file manager, whose state has changed. Reading that array raises `ValueError`, and two cases of `test_descriptions.py` fail there | Fixed: a description names no private class of xarray, and old ones are converted ([description-format-2.md](../decisions/description-format-2.md)) |
| A test that counts stored bytes, once | It saw 160 bytes too many. I assume that an earlier test had left an array on the shared cluster, but did not find which | The fixtures now clear the cluster, and warn of what they found |
| 70,000 simulator seeds at cc7e647 | A shuffle's parts were used again after their executor had died. Another seed failed on a fault of the checker | Both fixed, and the checker's change was reviewed |
| `test_package_state.py`, once | A failure without a traceback. Very probably two test modules of the same name | The collision is gone. The cause is inferred, not proven |
| `test_reduction_plans.py`, once in ten runs | "internal error in the driver" at teardown, without a traceback | **Open.** Not reproduced |
| 40,000 seeds of the scenarios, at 72278a0 | `lasting_partition` 1208: neither end of the driver's broken link could be evicted. Each epoch took 12 s, and an eviction restarted the count of 8, so `NodeLostError` was more than 150 s away | Fixed: 5 epochs without a change of members suffice. Several links that break in turn can still add up |
| The same | `resumed_launches` 1267 reported a wrong value. The checker recorded only the last nonce of a fused task, and the value was right | The checker is fixed, and the change was reviewed. The launches of a chain share a nonce; one per slot would be stricter |
| 102,000 seeds at 72278a0 | 501070: a failing write through `x[::-1]`, where `x` is the formula `s + s[::-1]` on a file, named the mirrored region | Fixed for that kind of node. **Open** for a `concatenate` or `stack` that repeats elements of a file: 8 of 3,060 generated faults, and 40 before. Next: let a write report its view, instead of matching leaves |
| The review of the fix for 1208 | The lower limit also counted a suspended driver that attached again, so five suspensions during one task raised `NodeLostError` | Fixed: only consecutive epochs count |
| `test_output_and_warnings_appear_once_and_in_order[deferred]`, once at a load of 60 on 32 cores | Values and output were right, but no chain had been undone. Probably none formed, because the nodes kept up with the client | That test now queues its launches first. **Open:** six other tests in its file assert the same counters, so `force_fusion` should do it |
