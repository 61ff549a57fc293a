# Refilling lost blocks

**Problem.** After half of the hosts had died, a published name was resumed from its checkpoint, but every array that the program held raised
`DataLostError`, although the store had its values.

## Options

| Option | Verdict |
| --- | --- |
| Bind the registers to the checkpoint, as for published names | Needs no memory. But launches that have returned already name the lost version, so they would be rolled back with an error |
| Substitute the source in each descriptor | Reads of the client, partial writes and cuts would each need the same substitution, and the shard would never count as repaired |
| A node's repair reads the store itself | A node runs no code outside a launch, and would need the credentials and the map |
| One dispatch at the start of an epoch computes the lost blocks under their old keys | Chosen. Every later launch, read, cut and repair is unchanged |

## As built

- The driver maps a `Version`, by identity, to up to three sources. An id is never a key, so one that repeats after a restore matches nothing.
  The map is not stored: a later client resumes published names by their digests.
- A checkpoint of an array, or of a transpose, flip or reshape of it, adds a source. So does storing a verified source: a restored array, one in
  scratch, or a fingerprinted file. A partial write inherits the sources of its base for the blocks that it does not touch, and a
  stage that copies a whole version inherits all of them.
- The driver does not know which blocks are lost. It dispatches all, and the task of a block first waits for the primary's own repair. Only a
  block that no member has is read. `RetryRepairs` then lets the backups copy it.
- The view shows a lost shard by its absent hosts. Holders that restart empty leave no such trace, so the first lost block of a version with a
  source requests another epoch. That epoch replays the window behind the refill, which spares a second way to order the two.
- An unreadable source is skipped for this refill only. After the program has received the error, the next loss tries again.

## Limits

- Nothing else runs during a refill. One that the program has not needed [yields after 2 s](../bugs/refill-was-all-or-nothing.md), and a requested one reads all arrays of the same stores.
  Ctrl-C and `cancel()` end it. A node also fails a read of one block after 300 s, and the driver then skips that store for all arrays, so a batch job
  gets `DataLostError` or the next source. A timeout in the driver was rejected, because it cannot tell a hung read from a long repair that the tasks wait for.
- The blocks must fit beside the reserve that a repair leaves. Without it, a refill that did not fit left no space for any task. With two of four nodes left, an array of 59% of the earlier capacity was refilled, and one of 77% was not (both before the reserve).
- A checkpoint of a part of an array refills nothing, and no hold keeps a checkpoint for a refill.

## Checks

`tests/faults/test_refill.py` kills both holders of a shard among four hosts during a loop of launches, in both modes. `tests/simulation/test_refill.py`
restarts three or all of six nodes with empty disks, up to six times per seed and also during a refill, and checks values, repair and leaks.
In 23 further runs, four random hosts of eight died during a loop of functions, xarray arithmetic, rechunks and `to_zarr` on 60 MB. All gave NumPy's values
without an error, 18 of them by a refill. The slowest step took 0.4 to 1.5 s in those, against up to 0.3 s without a fault (three cores of a loaded host).
The random programs of `tests.simulation.system` write no checkpoint.
