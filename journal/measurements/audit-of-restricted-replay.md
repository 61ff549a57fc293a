# Auditing the restricted replay, data connections and results that do not fit

## Problem

Release 0.3 changed how bytes move, what a replay repeats and what is stored. The [previous audit](audit-of-recomputation.md)
reached none of these paths, and its random histories had found nothing while reading the code had found five wrong values.
So this audit did both again: it extended the histories, and it read the new code and tried each suspected hole on real processes.

## Changes to the histories

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How does a result not fit on any cluster? | The workload lowers the capacity with which the driver plans to 28 arrays, and binds results of 32 | Small node limits: with `--address` the cluster is not ours, and the mixed program would meet legal `ClusterMemoryError`s |
| How does the main job enter a history? | One statement that returns whether each output is within the tolerance of the NumPy reference. Without shared files the archive is uploaded | Digests: float sums may differ between cluster sizes |
| And in deferred mode? | Without the singular cell and the bad station, because the job's handlers enclose one line | |
| How are links broken? | The routed cluster of the benchmarks: all or only large packets, in one direction or both | Filters on loopback ports: they cannot tell which process sent a packet |
| How is the restricted replay reached? | Chains of slow launches with `commit_interval=30`. In twelve histories of the large results, 46 replays were restricted and 7 full | Lower thresholds: they would not test the defaults |

## Defects

| Found by | Defect | Outcome |
| --- | --- | --- |
| Reading | After an edit of an installed package, a retry returned 9 of 24 tiles with the old value. The key followed neither `from module import CONSTANT` nor an import inside a function. The sampled check ran no tile, because every kept block was partial and had fewer than 8 matches | Fixed. `changed_dependencies` now draws all three forms of import |
| Reading | The coordinator took a refused connection as proof that a node had exited, and dropped its lease. Behind a firewall that sends resets, the old task overwrote a file 2 s after a later launch had written it | Fixed |
| `unfit_results`, deferred | A forwarded pass ran with the consumer's own versions. If it succeeded and was not adopted, the driver ended with an internal error. It needed no fault, only a printing producer and one that the consumer does not read | Fixed |
| Three schedules, deferred | After a failed read, the fault revived the unreadable array when the program dropped it, so each later `sync(durable=True)` failed. Release 0.2 freed it | Fixed |

Two more follow from the code and were not reproduced:

- On S3 the version in a conditional deletion is the ETag, a hash of the content. A writer that is suspended just before that
  request can delete a chunk that a later write has restored with the same bytes. `docs/guide/files.md` now states this limit.
- The function of a forwarded pass travels as a literal, so resumption took the pass for built-in code. A function that
  changed between two runs could then leave a kept merge block that disagrees with the recorded digests. This is fixed.

## Suspicions that were wrong

| Suspicion | Why it holds |
| --- | --- |
| A cancelled gather writes into the buffer of its retry | The request gets a new buffer whenever a read is abandoned |
| A paused transfer process writes into a recycled block | The target stays pinned until the connection's last event, or until the process is reaped |
| An owner recycles a leased buffer during a read | It publishes the new epoch first, and the last record follows a check of the epoch. On exit it kills the transfer processes before it closes the store |
| A segment's path names other bytes later | Each path has 64 random bits |
| A restored block has other bytes under its old key | Every block with an id is compared with its first digest. Only uploads and copies are exempt, and their bytes are fixed |
| A resumed launch keeps blocks whose input is computed again | An input is stable only if it has retired or is built-in code on stable inputs, and the full replay discards all kept outputs |
| The hasher of input keys confuses temporary expressions that share an `id` | No node creates a child on demand |
| A recomputed function leaks state, settings or its directory into its consumer; a mutated argument changes the result; a changed file gives new values | 20 targeted programs in both modes gave the right value or the documented error |
| Forwarding adopts a prediction whose serials name other values | The pass reads only versions that existed at the first producer's line, and uploads are part of the key |

Several hundred random programs of producers, consumers and in-place writes at four capacities, some with a node restarting,
matched NumPy in values, errors and output. About 1% were refused with `ClusterMemoryError`, where two stored results had
left too little for a third.

One violation was the workload's own: a traceback's cycle kept a large result alive into the next durable sync, which
rightly refused it.

## Keys and nonces of data connections

No defect was found.

| Property | Reason |
| --- | --- |
| No nonce repeats under a key | Each end adds 32 fresh random bytes to the salt, so its sending key is new even if the peer's salt is replayed. The counter never resets, also not at a rekey |
| No reflection | The sender's role is in the key derivation |
| No truncation | A part needs all its bytes and an authenticated final record |
| Unauthenticated plaintext | It can reach the target buffer, which is then released without a name |
| The unauthenticated length | It is bounded by the target or the request limit before anything is allocated, and is associated data |
| A request for a route | Its HMAC covers the acceptor's nonce, the target and the service, and has its own prefix. It does not bind the rest of the stream, which is safe because links then use TLS, also on loopback, and data connections need the access key |

The owner does not check a request against its leases, so an access key reads all of that node's blocks. That matches the
single trust level. There is no forward secrecy within one run of a node, as `docs/operations/security.md` says.
