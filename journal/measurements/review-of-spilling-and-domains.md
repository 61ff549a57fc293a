# Review of spilling and of failure domains

## Spilling

| Trial | Result |
| --- | --- |
| 1,841 random chains of steps, takes, masks, reshapes, windows, halos, scans and assignments on segments, with 1 to 3 hosts. Each reader got a copy in which every page that it had not asked to verify was overwritten | No wrong value |
| 1,343 such chains, while bytes were flipped in 15 segments of one node. Few of them met a corrupt page, because the first one causes a repair | No wrong value |
| A repair whose only source has a corrupt page | `DataLostError` |
| 60 random histories of a store with failed requests, with 305 reloads, 25 of them of corrupt segments | No wrong byte, and no durable block lost |
| Shuffles in strips, with four wiped nodes and a truncated source chunk | Right values, and `CorruptSourceError` |
| A real ext4 that another writer filled and emptied for 45 s under overflow buffers of 5.6 MB | Right values or `ClusterMemoryError`; no `SIGBUS`. The nodes restart on it without a free block |
| The same restart with the coordinators on that file system | `ClusterError` names each log and the cause, and 4 MiB of space end it. A vote must be on disk, so this is the documented behavior |

No bytes were flipped in an overflow arena.

## Failure domains

| Trial | Result |
| --- | --- |
| 930 shard maps after random joins and departures: 3 to 50 unequal nodes, 2 or 3 copies, labels, jobs, and jobs on one host | Copies span hosts, domains and jobs, and planning again changes nothing |
| Two clusters stored by release 0.4, with 2 and 3 copies, then over 70 kills of nodes or racks, drains, returns and joins under updates | Right values, and every repair ended |

**Rotation misaligned operands.** Bytes that `(x + y).sum()` moves, as a fraction of `y`, on four hosts of one executor without a disk.
Release 0.4 moves none.

| Blocks | 2 | 3 | 4 | 5 | 7 | 4, after a drain | 24 tiles, after a drain | 2, after a drain |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1 | 0.33 | 0 | 0.4 | 0.14 | 0.25 | 0.13 | 1 |
| After | 0 | 0.33 | 0 | 0.4 | 0.14 | 0 | 0 | 1 |

A loop now stays if each executor gets equally many blocks, or if it uses at most half of the nodes. The rest is the price of the balance,
and needs an array of 1/32 of memory plus disk. Offsets that keep every block on its node leave the fullest node with 1.29 times the mean
for 7 blocks, against 1.07 with all offsets and 1.43 with none. Rotating only once the cluster fills would be better, but
`test_block_balance.py` requires the balance of arrays that never coexist.

**A few nodes of 100 times the size** still cost capacity. With one among 40 hosts it is 0.68 of what the quotas allow, and 0.91 if each
host has a label: without labels, the large host may not back up the hosts with neighboring names. With four it is 0.73 either way,
because a small node holds 2 shards where its quota is 1.5.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_node_storage.py` | Its sizes and final assertions are unchanged, and it has three more. `sync()` must now raise, by the snapshot's contract. A full disk alone no longer lowers the capacity, so that case also kills a node |
| `test_deploy_resources.py` | As strict: six hosts show the spread, and one still has no coordinator |
| `test_former_shard_space.py` | Stricter: it also requires the wait while repairs progress |
| `test_block_balance.py`, `test_host_balance.py`, `test_slow_repair.py`, `test_storage_store.py`, `test_driver_core.py` | Only lost an xfail or gained checks |
