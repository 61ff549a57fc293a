# The audit ignored a rollback into its own snapshot

**Symptom.** The history `too_few_nodes-deferred-hosts-160127` failed with `P2: the arrays match no prefix from line 249 to 250`.

**Cause.** The checker was wrong, and the system right. A snapshot reads each published name with `get_published`, which is a
launch. One of the two nodes was killed during a snapshot, so that launch did not commit. Lines 243 to 249 returned, and the
`publish` of line 250 raised `NodeLostError`: "Rolled back from launch 90 (get_published) at workload.py:222". The next snapshot
found the six arrays and three registers of the previous one with the same digests, and no array of lines 243 to 249. That is the
last committed state, as P5 requires. The checker took a rollback point only from faults in the generated program (since c06e46ba), so it
expected the lines that had returned to survive.

**Fix.** A fault that names a launch of the previous snapshot squashes the whole segment. The checker then accepts one state:
each array and register of that snapshot has its digest, no array of the segment is readable, and no line of the segment had committed.
The workload marks errors that arise during a snapshot, because these name a launch that follows the segment.
The recorded history passes unchanged. `tests/audit/test_audit_snapshot_rollback.py` has the valid history and six invalid ones.

**Rejected.** A `sync()` at the end of each snapshot would remove this rollback from the workload instead of checking it.

**Limit.** A fault that names a launch in `tests/audit/functions.py` still gives no rollback point, so a rollback to one is reported as a violation.
