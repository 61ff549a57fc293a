# A result that fitted in the cluster filled one node (partly open)

- **Found by:** random programs on nodes of 112 MiB without a disk.
- **Symptom:** `ClusterMemoryError` ("a copy of the data could not be stored") and a rollback, also with scratch, for programs that work on larger data.
  A product with a small matrix along time raised "the output does not fit" although it stored almost nothing.
- **Cause:** Only rechunks and their functions compared the bytes of each node, and only with their own inputs. Every other result was stored if the total fitted.
  The product split its tiles along the new axis, so each task fetched the whole large operand.
- **Fix:** Functions, arithmetic, scans, products, assignments and `persist()` count the result and the 16 largest live arrays on each node, if the result takes over an
  eighth of the free capacity (a third for a function). If a node would be over 95% full, the result goes to scratch or stays an expression. Tiles are split along the axes of the large operand.
- **Open:** The buffers of a pass are limited only in sum. If blocks take several percent of a node that has no free disk, they and the fetched inputs can fill it.
  See [the runs](../measurements/random-programs-beyond-capacity.md).
- **Failed attempts:** Checking a function of uncommitted inputs too made a loop of rechunks fail in 5 of 29 runs: its expression kept an input that the loop would
  have freed before any backup. Such a function is stored without the check (0 of 50 runs failed), so `y = f(x)` directly after `x` can still fill a node. Counting only the launch's inputs left 2 of 12 seeds failing, because another array was uneven in the same way. Buffers of 42% of the free
  storage instead of 60% let 6 of 12 failing seeds pass, and would add 40% more passes for every cluster, so they were not kept.
- **Cost:** Such a result is computed again by its consumers, or read from scratch. Arithmetic on arrays above an eighth of the free capacity takes the client's general path.
- **Test:** `tests/integration/test_uneven_results.py`.
