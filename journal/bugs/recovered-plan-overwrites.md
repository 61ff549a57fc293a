# Recovering a plan overwrote another tool's write

**Found by:** connector test

**Symptom:** Opening a store replaced values that zarr-python had written after a client was killed (`s3_opening_reverts_write_of_another_tool`).

**Cause:** The plan had no record of what it replaces.

**Fix:** The plan holds the version of each destination. Recovery first checks that each is unchanged or was written by the plan, and otherwise raises with the way out.

**Failed attempts:** Skipping only the changed keys was rejected: the rest of the plan could land in a store that was replaced. Marking the plan as applied would let a slow owner report success.

**Cost:** One HEAD request per written key of an update. A conflict needs a manual step.

**Test:** `tests/integration/stores/test_other_writers.py`
