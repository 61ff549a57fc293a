# Finer shards, unequal nodes and drains

## Problem

With one shard per executor, a lost one-core node doubled the work of a single partner, a joined node could take no part
of an existing array, and the smallest node set the capacity of all.

## Layers

More shards than executors is the usual answer, but most arrays have one block per executor, and then use only every
k-th shard. Handing arbitrary shards to a joiner gives some node two such blocks, which doubles the time of a launch.
Contiguous ranges per node stay balanced, but a join shifts a quarter to a half of all data. Neither was built.

Instead, shard s is in layer s % k, each layer has exactly one shard per executor, and shards are exchanged only within a
layer. k is fixed when the cluster forms, to give the median node 8 shards; nodes of 8 or more executors keep k = 1, so
views of the largest clusters do not grow. Logs of version 1 mean k = 1.

Planning an eviction among 1,000 nodes and 8,000 shards takes 70 to 90 ms on a loaded host, against 40 ms measured earlier.

## Weights

Primaries follow executors. Backups fill each node to a quota that is proportional to memory plus disk, capped so that a
host holds a shard once. A node whose executors would exceed its quota gets its primaries in the last layers, which only
arrays with many blocks reach. Two nodes of 1,400 units and one of 130 hold 23, 23 and 2 shards.

## Mistakes

- The first map looked perfect for 16 nodes of 4 executors, with 128 distinct (primary, backup) pairs. On real machines 30
  pairs had two blocks, and the slowest pair set the time of the commit. Nodes arrive in batches, and their default disk
  limits differ; a difference of 2% left 65 distinct pairs. Sizes within 10% now count as equal, and a last pass exchanges
  backups within layers. It gives 128 pairs in every order tried, and a join then moves about 15 shards instead of 8.
- A joiner took the first vacancy of each layer separately, so a returning node could own different counts per layer. The
  whole-system simulator crashed the leader with that.
- A second SIGTERM was to abandon a drain. Slurm sends it twice, and a service manager signals both launcher and node.

## When primaries move

A node keeps finished tasks through an epoch only where it stays primary. So a join moves no primary. A later epoch
exchanges old shards, once the driver has nothing uncommitted, and only for arrays that gain: those with more blocks than
executors, or with over 5% of the memory. A client that is never idle postpones this for ever.

A drain first asks the driver to commit, and waits for that up to 10 s, a third of Slurm's default notice. Five launches of
640 tiles of 50 ms on 16 one-core nodes, with the event after 3 s, two runs on a loaded host:

| Event | Total, s | Drain, s |
| --- | --- | --- |
| None | 10.65, 10.56 | |
| One node joins | 10.42, 10.50 | |
| One node drains | 11.16, 10.91 | 3.8, 3.6 |
| Eight nodes drain | 15.11, 15.05 | 4.0, 3.9 |
| One node is killed | 11.58, 11.95 | |
