# Journal

The record of how `reorder` was designed: each problem, the options with their numbers, and what failed. An entry describes the
code at its time. The [manual](../README.md#documentation) describes the present.

| Directory | Contents |
| --- | --- |
| [decisions](#decisions) | One file for each design decision |
| [measurements](#measurements) | Benchmarks, audits and reviews |
| [bugs](bugs/README.md) | One file for each bug, with an index of its own |

## Decisions

- [Page faults in the memory arena](decisions/arena-page-faults.md)
- [Lowering NumPy semantics to stages](decisions/array-lowering.md)
- [Lazy sources and atomic publication](decisions/atomic-publication.md)
- [Automatic checkpoints](decisions/automatic-checkpoints.md)
- [Clusters in batch jobs](decisions/batch-clusters.md)
- [Replacing a cached input on nodes with many executors](decisions/block-faces.md)
- [Blocks, fusion and the other mechanisms, each by itself](decisions/blocks-and-fusion.md)
- [Moving array bytes between hosts](decisions/bulk-transfer.md)
- [Cached results after the loss of a node](decisions/cache-repair.md)
- [One cached copy of a rechunk, and results that replace their inputs](decisions/cached-rechunks.md)
- [Cache entries, handles and computed imports](decisions/caches-and-handles.md)
- [Who owes a published value its checkpoint](decisions/checkpoint-obligations.md)
- [Checkpoints: pages in objects, and generations](decisions/checkpoints.md)
- [The opening time of an array on a file server](decisions/clock-of-a-file-server.md)
- [Items, results and sets: a closed list](decisions/closed-list-items.md)
- [Commit and recovery](decisions/commit-and-recovery.md)
- [Listing a large array in concurrent key ranges](decisions/concurrent-listings.md)
- [A fork of the driver that has no observable effect](decisions/confined-fork.md)
- [What `reorder down` knows about the nodes](decisions/confirmed-stop.md)
- [Replicating the record](decisions/consensus.md)
- [A controller of batch jobs that may crash](decisions/controller-restart.md)
- [Cuts that cost more than they protect](decisions/cut-cost.md)
- [The dashboard is a thread of the client that works on request](decisions/dashboard.md)
- [Libraries that were written for Dask](decisions/dask-libraries.md)
- [A cache of decoded chunks](decisions/decoded-cache.md)
- [A block that does not wait, and the reads that bypass it](decisions/deferred-handles.md)
- [A function that can read a file waits at its line](decisions/deferred-reads.md)
- [Running dask.delayed graphs on the nodes](decisions/delayed-graphs.md)
- [Format 2 of array descriptions](decisions/description-format-2.md)
- [The durable state is one whole commit](decisions/durable-snapshot.md)
- [Stopping the effects of an evicted node](decisions/effect-leases.md)
- [Uploads that expire during a publication](decisions/expiring-uploads.md)
- [Failure domains, and few partners per host](decisions/failure-domains.md)
- [A black-box fault harness](decisions/fault-harness.md)
- [Which region a fault names, and which arrays it keeps](decisions/fault-regions.md)
- [Expressions over files](decisions/file-expressions.md)
- [Many files are one table, and xarray combines runs of them](decisions/file-series.md)
- [The first shuffle](decisions/first-shuffle.md)
- [What a function depends on](decisions/function-identity.md)
- [The SVD of a 1:4 matrix uses Gram matrices in rounds](decisions/gram-svd.md)
- [The identity of a restored history](decisions/history-id.md)
- [A source on HTTP is compared with its opening again](decisions/http-validators.md)
- [Ctrl-C at any point](decisions/interrupt-safety.md)
- [Sorts, products and selections that do not fit](decisions/large-sorts-and-products.md)
- [Fusing consecutive launches of a user's function](decisions/launch-fusion.md)
- [Built-in results that do not fit](decisions/lazy-results.md)
- [Checking links before and after an eviction](decisions/link-checks.md)
- [Routing around broken links](decisions/link-relays.md)
- [Functions that need a whole axis](decisions/long-axes.md)
- [A retry of `ro.map` over files keeps no items](decisions/map-retries-over-files.md)
- [Failure detection and the shard map](decisions/membership.md)
- [NetCDF in tasks](decisions/netcdf-tasks.md)
- [The structure of the node](decisions/node-structure.md)
- [Tracebacks, progress and start-up time](decisions/notebook-display.md)
- [Publication in an object store](decisions/object-store-publication.md)
- [Object stores](decisions/object-stores.md)
- [A result over files does not hold back the durable snapshot](decisions/operands-of-a-replacement.md)
- [Two large launches in the window](decisions/overlapping-launches.md)
- [The state of installed packages](decisions/package-state.md)
- [Packet loss and slow pairs between machines](decisions/packet-loss.md)
- [Page checksums for spilled blocks](decisions/page-checksums.md)
- [A rechunk that does not fit: passes over the source](decisions/passes.md)
- [The cost of planning: patches, long grids and heartbeats](decisions/planning-cost.md)
- [A source without versions is pinned at its first read](decisions/pinned-sources.md)
- [Portability and the assumptions about the platform](decisions/portability.md)
- [From precise interrupts to precise exceptions](decisions/precise-interrupts.md)
- [Private tiles without a copy](decisions/private-tiles.md)
- [Starting and stopping processes](decisions/process-launch.md)
- [Read-only clients](decisions/read-only-clients.md)
- [A user function whose result does not fit](decisions/recomputed-results.md)
- [Refilling lost blocks](decisions/refill.md)
- [Checks of remote rasters](decisions/remote-raster-checks.md)
- [A rollback's error can still arrive twice](decisions/repeated-thread-errors.md)
- [A launch that replaces its input needs no cut](decisions/replacing-launches.md)
- [Tasks whose result depends on when or where they run](decisions/reproducible-tasks.md)
- [Tasks send the requests of a large publication](decisions/requests-in-tasks.md)
- [Repeating only what was lost](decisions/restricted-replay.md)
- [A written object or chunk is a finished task](decisions/finished-writes.md)
- [A cache for results that are not stored](decisions/result-cache.md)
- [Reading and raising from retired state](decisions/retired-observation.md)
- [What a retry may keep](decisions/retry-checks.md)
- [Keeping finished work](decisions/reuse.md)
- [When to run ahead, and how far](decisions/runahead.md)
- [Requests to S3, and scratch on it](decisions/s3-transfers.md)
- [Copying a block between two nodes of one host](decisions/same-host-copy.md)
- [Executors share the processes that reach scratch in a bucket](decisions/scratch-relays.md)
- [Shuffles and large results go through scratch](decisions/scratch.md)
- [The first level of a shuffle into scratch stays in memory](decisions/shuffle-exchange.md)
- [Setup functions](decisions/setup-functions.md)
- [Finer shards, unequal nodes and drains](decisions/shard-layers.md)
- [Reductions of one array in scratch share a pass](decisions/shared-scans.md)
- [Kernels that a program uses more than once](decisions/shared-subexpressions.md)
- [A shuffle among many nodes, in waves](decisions/shuffle-waves.md)
- [The whole-system simulator](decisions/simulator.md)
- [The main job on a network that is slower than the processors](decisions/slow-network.md)
- [Hosts with a slow link](decisions/slow-links.md)
- [Small launches](decisions/small-launches.md)
- [Spill and write-behind](decisions/spill-and-write-behind.md)
- [What a coordinator may store of a source](decisions/stored-credentials.md)
- [Stragglers and unhealthy hosts](decisions/stragglers.md)
- [Reductions that stream](decisions/streaming-reductions.md)
- [Effects, output and exceptions of speculative tasks](decisions/task-effects.md)
- [Kinds and states of a node's tasks](decisions/task-states.md)
- [Transport](decisions/transport.md)
- [The user's own modules](decisions/user-modules.md)
- [The user's engines, stores and codecs travel like functions](decisions/user-readers.md)
- [Variable names are recorded beside the connection file](decisions/variable-names-beside-the-connection-file.md)
- [A second request beside a task that waits for an object store](decisions/waiting-for-the-store.md)
- [Overriding xarray's per-group and per-window code](decisions/xarray-grouped-reductions.md)
- [Patching xarray safely](decisions/xarray-patches.md)
- [Reading and writing Zarr chunks](decisions/zarr-chunk-path.md)

## Measurements

- [Auditing the array layer against NumPy](measurements/array-audit.md)
- [Audit of fusion, the cache and the driver's transfers](measurements/audit-of-fusion-and-cache.md)
- [Auditing retired observation, reuse and expressions](measurements/audit-of-recomputation.md)
- [Audit of release 0.5](measurements/audit-of-release-0.5.md)
- [Random programs on data that does not fit](measurements/random-programs-beyond-capacity.md)
- [Auditing the restricted replay, data connections and results that do not fit](measurements/audit-of-restricted-replay.md)
- [The baseline](measurements/baseline.md)
- [What storing a function's result costs the main job](measurements/cost-of-stored-results.md)
- [The executor's cost per task and per tile](measurements/executor-costs.md)
- [Figures of earlier releases](measurements/figures-of-earlier-releases.md)
- [The counts of full size](measurements/full-size-counts.md)
- [Analyses of 35,000 and 350,000 maps](measurements/map-counts.md)
- [A second search for wrong values](measurements/further-cases.md)
- [M6, S1 and T5 against bf7591fc](measurements/main-job-after-the-bug-round.md)
- [The main job on 32 cores](measurements/main-job-on-32-cores.md)
- [The main job on two hosts: roofline and remaining distance](measurements/main-job-on-two-hosts.md)
- [The main job: roofline and profile](measurements/main-job-roofline.md)
- [The main job under memory limits, on an idle machine](measurements/main-job-under-memory-limits.md)
- [Memory growth in the soak](measurements/memory-growth-in-the-soak.md)
- [Missed targets](measurements/missed-targets.md)
- [Round trips of the main job on S3](measurements/object-store-round-trips.md)
- [Memory and speed of built-in kernels on large tiles](measurements/operation-memory.md)
- [Passes over memory in the main job](measurements/passes-of-the-main-job.md)
- [Peak memory](measurements/peak-memory.md)
- [What the last checks of 0.3 found](measurements/release-checks-0.3.md)
- [The last checks of 0.5](measurements/release-checks-0.5.md)
- [Review against the documents of Zarr, S3, NFS, Lustre, Slurm and PBS](measurements/review-against-specifications.md)
- [Review of automatic checkpoints](measurements/review-of-automatic-checkpoints.md)
- [Review of the batch clusters](measurements/review-of-batch-clusters.md)
- [Review of cached rechunks](measurements/review-of-cached-rechunks.md)
- [Review of the fault tests that changed after release 0.4](measurements/review-of-changed-fault-tests.md)
- [Review of the changed tests: capacity, checkpoints, scratch and planning cost](measurements/review-of-changed-tests-at-the-limits.md)
- [Review of the tests changed with the fixes of automatic checkpoints and batch clusters](measurements/review-of-changed-tests-of-checkpoints.md)
- [Review of the changed tests: copies, stored results and intermittent kills](measurements/review-of-changed-tests-of-copies.md)
- [Review of the changed tests of file writers and readers](measurements/review-of-changed-tests-of-files.md)
- [Review of the changed tests: users' functions and publishing](measurements/review-of-changed-tests-of-functions.md)
- [Review of changed tests](measurements/review-of-changed-tests.md)
- [Review of checkpoints, and of the durable snapshot beside files](measurements/review-of-checkpoints.md)
- [Review of the dashboard, `return_exceptions` and moved tasks](measurements/review-of-dashboard-and-moved-tasks.md)
- [Review of dask.delayed on the nodes](measurements/review-of-delayed-graphs.md)
- [Review of the durable snapshot](measurements/review-of-durability.md)
- [Review of effect pauses, refill timeouts, stolen reductions and queued launches](measurements/review-of-effect-pauses.md)
- [Review of the file tables, the sliced planner and the admission limit](measurements/review-of-full-size-counts.md)
- [Review of setups, caches, handles and readers](measurements/review-of-function-state.md)
- [Review of blocks that do not wait, read-only clients and the notebook features](measurements/review-of-handles-and-read-only-clients.md)
- [Review of the history id and the confirmed stop](measurements/review-of-history.md)
- [Review of items, results, sets and deferred reads](measurements/review-of-items-and-deferred-reads.md)
- [Review of the removed passes](measurements/review-of-kernels.md)
- [Review of the last fixes of values and stops](measurements/review-of-last-value-fixes.md)
- [Review of the import cache, seeded functions and cheaper reductions](measurements/review-of-launch-shortcuts.md)
- [Review of directory leases, caches, updates of stores and job replacement](measurements/review-of-leases-and-stores.md)
- [Review of concurrent listings, and the cost of `unique`](measurements/review-of-listings.md)
- [Review of rasters, masked operands and NetCDF finalizers](measurements/review-of-rasters-and-local-values.md)
- [Review of refills, deltas and checkpoints during a launch](measurements/review-of-refills.md)
- [Review of the requests to S3](measurements/review-of-s3-transfers.md)
- [Review of compressed scratch, writer slots, shared passes and forwarded chains](measurements/review-of-scratch.md)
- [Review of padded layouts and the shuffle of two steps](measurements/review-of-shuffle-layouts.md)
- [Review of pinned sources](measurements/review-of-sources.md)
- [Review of spilling and of failure domains](measurements/review-of-spilling-and-domains.md)
- [Review of backup tasks and demotion](measurements/review-of-stragglers.md)
- [Review of the faces, the compaction and the repair of the cache](measurements/review-of-the-cache.md)
- [What the reviews of histories, sources and moved tasks had left](measurements/review-of-the-reviews.md)
- [Review of the private tiles, the kept executors and the write path](measurements/review-of-tile-and-write-speedups.md)
- [Review of the recovery of variables by name](measurements/review-of-variable-names.md)
- [The scale test of release 0.5](measurements/scale-test-of-release-0.5.md)
- [Running on 600 and 1,000 machines](measurements/scale.md)
- [The main job through scratch](measurements/scratch.md)
- [The speed of scratch after each function's result is stored](measurements/speed-of-scratch.md)
- [The main job on 16 and on 600 machines](measurements/separate-machines.md)
- [Three simulator seeds that the checker misjudged](measurements/simulator-checks-of-the-snapshot.md)
- [Spilling the main job](measurements/spilling.md)
- [The targets of release 0.3](measurements/targets-0.3.md)
- [Targets of release 0.5](measurements/targets-of-release-0.5.md)
- [The duration of `make test`](measurements/test-duration.md)
- [Where the main job's time goes on separate machines](measurements/where-the-time-goes.md)
- [The main job on separate machines, with every function's result stored](measurements/main-job-on-separate-machines-with-stored-results.md)
- [The write and the last commit of the main job](measurements/write-path-of-the-main-job.md)
- [xarray analyses beside Dask](measurements/xarray-against-dask.md)
- [Untuned analyses from compressed files (B1)](measurements/xarray-from-files.md)
