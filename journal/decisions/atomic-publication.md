# Lazy sources and atomic publication

**Problem.** Files are outside the reorder buffer. A squash cannot undo a write, a task can be repeated after a crash,
and a lazy array would change if its file did. This entry is about correctness on a POSIX file system; the costs are in
`zarr-chunk-path.md` and `netcdf-tasks.md`, and stores without a rename in `object-stores.md`.

## Detecting a changed source

| Option | Why not |
| --- | --- |
| `stat` every chunk at opening | Work and descriptor size per tile in the driver: 470,000 calls for 30 TB |
| Fingerprint the metadata file only | Misses a write to a region, which leaves the metadata alone |
| One time threshold against each chunk's `mtime` | Misses `cp -p` over a chunk |
| One time threshold against `ctime` (chosen) | Also fires on `chmod` and hard links, but that is an error and not a wrong value |

The task checks after reading. For an absent chunk it lists the nearest directory, because NFS caches failed lookups.
File times come from the coarse kernel clock, so a write just after opening could be stamped before it; opening waits
for the next tick, or for the next second if the file system has whole seconds.

Wrong guesses in the first version: that a changed metadata file means changed values (an append invalidated every
reader), and that a path names one file (a retargeted link gave new values with old coordinates). Paths are now resolved
at opening, and only the directory's inode identifies the store. What remains is the assumption that the file server's
clock does not lag the client's: a store that may be read-only offers no way to read that clock.

A truncated NetCDF-3 file reads without an error in the NetCDF library. One cut to 29% of its length gave a sum of
213,063 in plain xarray and 128,132 here, for a true 215,994. A task now compares the file's size with that of its variables.

## Every writer is staged

At first only `ro.to_zarr` and the accessor were atomic. People type plain `ds.to_zarr` and `ds.to_netcdf`, and those
left fill values after a failure, or destroyed their own source.

| Option | Why not |
| --- | --- |
| Reimplement xarray's writers | Every mode, encoding and engine, and again at each release of xarray |
| Let xarray write into a tree of hard links, and swap the tree (first version) | One link and one `fsync` per stored file for each append. The links change `ctime`, so every reader had to be loaded first. Two region writers lost one update |
| Let xarray write into a `Store` that overlays staged files on the target (chosen) | An update is several renames, which need a redo log |

With the overlay an update costs the files that it changes, and a live array loads only the box of those files. The
overlay remembers a digest of everything that it read from the target, and publication compares them under the lock, so
writers of different chunks run concurrently and writers of one chunk conflict.

Staged metadata was synced file by file. 40 files in 40 directories on a busy ext4 disk, three runs: 175 to 317 ms, and
32 to 72 ms with 8 threads, because the journal serves concurrent calls with one commit.

## Repeated and late tasks

A paused node can resume a write task after the store was published. Writing chunks in place under a staging path is not
enough: an open descriptor follows the directory through the rename. A task therefore creates its files in a temporary
directory and renames them into the staged tree. Publication renames both, so a late task fails.

The target is only read until publication, so a task that reads its own target can be repeated. The first version
had to store the margins of partly covered chunks in an earlier launch.

## Publication

`renameat2(RENAME_EXCHANGE)` swaps two stores in one step. NFS and Lustre lack it. A symbolic link to a versioned
directory would be atomic there, but changes what `cp`, `rm` and `tar` do to the user's path. We record the renames in a
plan and apply them in a process of their own session, which survives the client. After a failure of the host, the next
reader or writer completes the plan. No NFS or Lustre mount was available: the test makes the exchange fail with `EINVAL`.

An earlier design recorded the intent to publish in the cut, for recovery to redo. That is unnecessary: the call has
not returned, so either store is a correct outcome, and the coordinators need no access to the file system.

The first version showed that an attempt was alive with `flock`. Where locks are local to a host, a reader on another
host discarded a live write. The lock is now a directory that is taken by a rename, and its owner's name holds the boot
id and thread id. An owner on another host ends by a timeout, and a successor first renames its directory, which fences it.

## Live arrays under successive updates

Before an update, each live array stores the box of changed chunks that it reads. At first that patch was joined with
margins of the source on each side. Random sequences of writes lost a live array in 4 of 150 runs. Either a later box
enclosed a chunk of an earlier write, whose read raised, or a write created a directory that had been absent at opening.
The margins also named the source twice per axis, so the expression doubled with each write.

A source now records the boxes that it has released and no longer reads them, and the patches lie on it in one flat
overlay, the oldest on top. The same 150 sequences pass.
