# Checkpoints: pages in objects, and generations

The end of a batch job lost every array, published or durable. A checkpoint had to be atomic, to cost at most 1.2 times `to_zarr`, and to write
at most 5% of the bytes after 1% has changed. [The format](../../docs/reference/checkpoint-format.md) is the result.

## The unit of an increment

| Option | Outcome |
| --- | --- |
| One content-named object per tile | Not built. The main job's results have tiles that span all times, so a change of 1% of the times rewrites 100% |
| Small objects | Not built. 5% needs about 50 kB each at 1 GB: 20,000 files with an `fsync` each, and 600 million at 30 TB |
| Pages inside an object, whose header may point into earlier objects | Chosen. As few files as `to_zarr`, and a partial read is verified without reading the whole object |

Pages are boxes, so that a slab along any axis touches few. The first axis is split first. Bytes after a change of 1% of the times, rows and columns:

| Largest page that is not split | Tiles of 32 MB | Tiles of 430 kB | CPU-seconds against `to_zarr`, in `/dev/shm` |
| --- | --- | --- | --- |
| 64 KiB, chosen | 1.9%, 5.7%, 5.9% | 1.9%, 1.9%, 14.9% | 1.00, 1.16 |
| 32 KiB | 2.3%, 5.7%, 2.9% | 2.2%, 1.9%, 8.5% | 1.19, 1.21 |
| 64 KiB, with deltas | 1.8%, 1.1%, 1.2% | 1.9%, 1.8%, 1.3% | Unchanged for a full checkpoint |

Whole pages miss 5% for spatial slabs of this 0.93 GiB array. Smaller pages do not meet it either, and cost the time target. So a page of which
little has changed is stored as its XOR with an earlier whole page, compressed with Zstandard. A delta never has a delta as its base, so a read
takes two frames at most. Four pages of each box are tried first, so that an array that has changed everywhere hardly reads its parent.
The increment of the columns takes 1.84 CPU-seconds instead of 1.60 (one run each). The page count per axis grows with the array until it is 64. The machine had other load: one run on its disk took 1.88 times
`to_zarr` with 1.08 times the CPU, and its repetition 0.86.

XXH3-128 is the hash, because the project already depends on it and the threat is damage. A second hash covers the compressed frame, so that
Blosc never decodes damaged input.

## Size

The manifest names one table per array, of which a task reads one page. With 470,000 objects of 32 bytes, on two executors, the manifest has 484
bytes and a restored array's source 361. The write took 135 s, of which 6.5 CPU-seconds and a peak of 550 MB were the client's. Restoring took
under 10 ms, reading one element 30 ms, and a prune 5 s.

## Pruning

With names that depend on contents alone, a delayed prune can delete an object that a later write has just created again. A grace period would
be a guess. So a name also has the generation of its write, and a prune deletes only earlier generations. Its random part lets a failed write
delete its own objects, which leaves a full store as it was. The cost is that a write during a prune starts again.

A hold is an object outside the sequence, so that a restore does not take a number, and works in a read-only store. It has no expiry: a published
array can outlive any client.

An unchanged restored array was shared unread, so a prune could delete the last intact copy of a damaged object. Tasks now compare its frames with
their checksums, without decompressing them. A write that cannot afford that, or must not fail for it, lists the array in its manifest, and
the prune reads it.

Removing each of five checks of the protocol fails `tests/faults/test_checkpoint_faults.py`. Two such changes passed its first version,
which lacked two consecutive prunes and the restore of an old checkpoint. Eight kills of all processes of one or two writing and pruning clusters,
and a full `tmpfs`, left every listed checkpoint intact. A power loss, NFS, Lustre and GCS were not tried.

## Metadata

`publish` pickles an xarray object. A checkpoint may be another person's, and must outlast library upgrades, so it has tagged JSON over the same
public constructors, and refuses a type without a tag. Zarr's conventions were not used, because they lose `MultiIndex`, intervals and attribute types.
