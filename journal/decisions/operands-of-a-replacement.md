# A result over files does not hold back the durable snapshot

After `x = x + opened`, a result that does not fit commits as a description. If the file is then removed, the new `x` cannot be read, and
no name refers to the old one.

| Option | Outcome |
| --- | --- |
| Store the result if a size rule says that it is mainly stored data | Missed results that do not fit, and those whose file is the larger operand |
| Keep the snapshot while a synced array is gone and any result of a file and an array lives. A sync stores such results or raises | Built, and then replaced. `anomaly = opened - climatology` has the same shape as the update, so ordinary programs raised `ClusterMemoryError`. Four histories of the audit failed: one with that error, and three because a later client was handed the old snapshot |
| The same, but only if the lost array is an operand | Not built: `del climatology` still triggers it |
| **Advance the snapshot, and return the operands on request** | |

The old `x` was never gone. It is an operand of the description, so its blocks are in the snapshot, on two disks. Only a way to name them was
missing, and `Client.recover_operands` is that. If `x` was a view, it returns the view and then its base. No guess decides a lifetime, and no program of release 0.4 raises.

A sync still stores a possible replacement that fits, so that the usual accumulation loop may delete each file after its sync. A result in
scratch keeps no operands, so only that still holds back the snapshot.

`test_replacement_that_does_not_fit_keeps_the_old_value_durable` replaces the test that required the error. It still requires the old value,
in the same client and after a restart. The audit's histories are unchanged, and pass.

Three more histories failed under load, because a plain sync tried to store a temporary whose file had changed, and raised
`SourceChangedError`. It now skips what only a fault holds, and leaves an unreadable result as an expression.
