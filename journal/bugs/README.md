# Bugs

One file for each bug, in the order of their names: symptom, cause, fix, failed attempts, cost and test.

- [An abandoned drain removed the only copies](abandoned-drain-removes-blocks.md)
- [An aborted `find_failures` reports a rollback of committed launches](aborted-failure-search-resets-launch-count.md)
- [Writes to parts of different absent chunks conflicted](absent-chunks-conflict.md)
- [What a process could not see, it created again](absent-directory-is-created-again.md)
- [Publishing a durable name with more parts lost both values](added-part-of-durable-name.md)
- [An error advised removing the only key of a stored cluster](advice-to-remove-connection-file.md)
- [A failed or discarded write changed aliasing](aliasing-after-failed-write.md)
- [The refusal of an append to native times named no cause](append-to-native-times.md)
- [apply_ufunc cut a tuple of parameters into tiles](apply-ufunc-split-a-tuple.md)
- [Calls read an array outside the lock](array-read-outside-the-lock.md)
- [A `numpy.dtype` that a program assigns to an encoding counts as inherited (open)](assigned-dtype-counts-as-inherited.md)
- [A durable array stayed unreadable after a lost value was assigned to it](assigned-lost-value.md)
- [Values that were assigned to a large array were lost with their file](assigned-values-stay-lazy.md)
- [An assignment to shape corrupted the array](assignment-to-shape.md)
- [An assignment to the result of `to_numpy()` does not change the variable](assignment-to-to-numpy.md)
- [A committed assignment to an array of an unlisted store could not be recovered](assignment-to-unlisted-store.md)
- [The audit ignored a rollback into its own snapshot](audit-ignores-rollback-into-snapshot.md)
- [A failed launch killed the background process of an earlier one](background-process-killed.md)
- [A backup without hard links exceeded `disk_limit` after its restore](backup-without-hard-links.md)
- [Dead or undersized jobs were not replaced, and a working launch was cancelled](batch-jobs-not-replaced.md)
- [`groupby_bins` of large `float32` labels had other edges beside bottleneck](bin-edges-with-bottleneck.md)
- [A crash changed the bits of a built-in ufunc](bits-depend-on-locality.md)
- [Boolean sums added raw bytes](boolean-sum-of-raw-bytes.md)
- [A broadcast NumPy array was uploaded in full](broadcast-upload.md)
- [A buffer read a temporary array in scratch before it was written](buffer-reads-scratch-too-early.md)
- [A full file system killed executors with SIGBUS](bus-error-on-full-file-system.md)
- [A strided big-endian array became little-endian in tasks](byte-order-in-pickles.md)
- [An unchanged archive behind a cache raised `SourceChangedError`](cached-archive-false-change.md)
- [A returned closure cannot take a cached helper with it (open)](cached-helper-of-returned-closure.md)
- [A cached NetCDF URL was stale, and a cached mapper could not be opened](cached-netcdf-url-was-stale.md)
- [A launch that wrote scratch did not read the cache](cached-input-of-scratch.md)
- [A function's result that fits was only cached](cached-result-counts-as-committed.md)
- [Reading `simplecache::s3://` raised an event-loop error](cached-url-event-loop.md)
- [An engine that caches its open file in globals read another file](caches-of-user-engines.md)
- [`np.vectorize` could not be launched after a call in the client](called-vectorize.md)
- [A drop during a repair of the cache made a read hang](cancelled-listing-of-a-cache-repair.md)
- [A function cannot capture a pint registry (open)](captured-pint-registry.md)
- [A function that used a sentinel of the program failed on the nodes](captured-sentinel.md)
- [Writes to a captured memmap or text file were lost](captured-writable-files.md)
- [A function that uses ecCodes was refused after the client had called it](cffi-type-cache.md)
- [Two chained functions restarted executors without end](chain-restarts-executors.md)
- [A published DataArray with a distributed coordinate was in no automatic checkpoint](checkpoint-of-a-distributed-coordinate.md)
- [The loss of one array replaced intact names by their checkpoint](checkpoint-replaced-intact-names.md)
- [Unequal clocks, and stores that differ by host or fail in part, lost published values](checkpoint-stores-that-fail-in-part.md)
- [The latest checkpoint was superseded by older values, or pruned](checkpoint-superseded-or-pruned.md)
- [A replaced file could lose its NFSv4 access control list](chmod-rewrites-nfs4-acl.md)
- [chunk() aliased variables of Python objects](chunk-of-python-objects.md)
- [Rebuilding a class ran its creation hooks again](class-creation-hooks.md)
- [Instances were rebuilt before their class had methods](class-load-order.md)
- [The second use of pint's default registry raised `RecursionError`](class-of-lazy-object.md)
- [A client's clock that is ahead hid a change to a computed path (partly open)](clock-of-deferred-client.md)
- [`close()` reported the loss of a value whose `publish` had raised](close-reports-unacknowledged-publish.md)
- [`close()` fails for an upload that does not fit on disk (open)](close-saves-upload-on-full-disk.md)
- [`LocalCluster.close()` only warned when the only copy was not saved](close-warns-about-only-copy.md)
- [One node's crash stopped the cluster if stderr was unwritable](closed-terminal-stops-cluster.md)
- [Closures lost their shared variables](closure-cells.md)
- [One node's restart failed the next update of a saved array](commit-during-repair-lacks-disk.md)
- [The mask of an operand was dropped](comparison-with-masked-nan.md)
- [A module imported by a computed name lacked the client's globals (partly open)](computed-module-name.md)
- [Concurrent reads of a zip:: or tar:: URL failed or gave wrong values](concurrent-archive-reads.md)
- [Small matrix products lost floating-point errors](conditions-of-small-matrix-products.md)
- [A Zarr codec of the user decoded with other globals](constants-of-user-codecs.md)
- [A captured `scipy.stats.Normal` became the standard normal](constructor-selects-another-class.md)
- [A task's `StopIteration` or frozen exception arrived with another type](context-manager-replaces-error.md)
- [The controller decided from counts and clocks where the copies are](controller-cancels-only-copies.md)
- [Instances of converting subclasses were converted twice](converting-subclasses.md)
- [A coordinator that had missed a restore erased the later commits](coordinator-missed-restore.md)
- [A coordinator on a restored copy overwrote the original logs](coordinator-missed-undone-restore.md)
- [Both copies of a shard were on one host or in one failure domain](copies-in-one-domain.md)
- [A copy of a lost array blocked all commits](copy-of-lost-array.md)
- [Lazy arithmetic stalled after assignments to bands of a large file](coverage-test-stalls-driver.md)
- [A chunk was read although an assignment had covered it](covered-chunk-is-read.md)
- [A node's crash destroyed the uploads that it was completing](crash-destroys-upload.md)
- [A crash killed the tasks with effects on healthy nodes](crash-kills-healthy-effects.md)
- [A recovered reference to S3 ignores the client's credentials](credentials-of-later-client.md)
- [A durable binding without data kept clients from attaching](dangling-durable-binding.md)
- [Dask ran deferred writes as its own tasks](dask-runs-deferred-writes.md)
- [Dask's worker processes wrote to staged files unobserved](dask-workers-write-staged-files.md)
- [A data directory with `..` depended on the working directory](data-directory-through-working-directory.md)
- [`ds[indexer] = value` was half applied on a full cluster](dataset-assignment-without-capacity.md)
- [A stateless function ignored the decimal context of its object operands](decimal-context-of-object-operands.md)
- [Opened integers with units="days" or an integer scale_factor could not be saved](decoded-integers-cannot-be-saved.md)
- [The default `disk_limit` of a resumed cluster exceeded its file system](default-disk-limit-counts-links.md)
- [A deferred block waited only for the latest client](deferred-block-with-two-clients.md)
- [The deferred file check missed changes](deferred-file-check.md)
- [The second update of `to_netcdf(compute=False)` repeated the whole call](deferred-netcdf-write-repeats-the-call.md)
- [`compute=False` replaced a file that its own task opens by a computed path](deferred-write-computed-path.md)
- [A deferred write ignored a changed fill value or changed labels](deferred-write-ignores-fill-value.md)
- [`compute=False` replaced the source of its own Dask data](deferred-write-replaces-dask-source.md)
- [`dask.delayed` lost writes and changed values on the nodes](delayed-default-scheduler.md)
- [A delayed drop of a saved array left its successor unsaved](delayed-drop-of-saved-array.md)
- [A delete marker could hide a chunk of an update](delete-marker-hides-upload.md)
- [A publication hung in the deletion of its manifests](deletion-batch-outlasts-timeout.md)
- [Leases of a deposed leader outlived the fence](deposed-leader-grants-leases.md)
- [A subprocess in its own session outlived its task](detached-subprocess.md)
- [Details of exceptions, output and fault queries](details-of-faults.md)
- [A store that compresses chunks on demand raised `SourceChangedError`](digest-of-gzip-header.md)
- [A store whose bytes differ at each read raised `SourceChangedError`](digest-of-unstable-bytes.md)
- [A directory bucket refused every new store](directory-bucket-lists-own-uploads.md)
- [An append in a directory raised although it was applied](directory-update-raises-after-commit.md)
- [A discarded += makes a Dataset unreadable](discarded-addition-to-dataset.md)
- [A rollback of `ds += other` discarded the dataset](discarded-in-place-dataset-arithmetic.md)
- [A notebook's function could not call `display`](display-in-tasks.md)
- [A write through x[k] was lost for a distributed k](distributed-scalar-index.md)
- [`x / masked` gave infinity where NumPy masks the result](division-by-unmasked-zero.md)
- [A NaN made a contraction copy all of its sliding windows](dot-with-nan-copies-windows.md)
- [`reorder down` deleted the copies on temporary nodes before the others were saved](down-deletes-temporary-copies.md)
- [`reorder down` reported a failed save for an unrelated directory](down-reports-unrelated-directory.md)
- [`reorder down` returned before the blocks were saved](down-returns-early.md)
- [`reorder down` left the nodes running if the leader was paused](down-with-paused-leader.md)
- [A drain succeeded without a handover](drain-without-handover.md)
- [A drained node that was killed in its final save failed the cluster's close](drained-node-killed-in-its-save.md)
- [A draining node whose links broke was never evicted](draining-node-with-broken-links.md)
- [Dropping a durable scalar failed a commit](drop-of-durable-scalar.md)
- [A task's `logger.info` appeared nowhere](dropped-log-records.md)
- [Masks were dropped on several routes](dropped-masks.md)
- [A dropped variable in a reference cycle failed a durable sync](dropped-reference-fails-durable-sync.md)
- [Another thread's error prevented the correction of a dtype](dtype-correction-after-error-of-other-thread.md)
- [Time bounds could not be saved after Dataset.map_blocks](dtype-of-mapped-time-bounds.md)
- [An expression over a file replaced a durable array](durable-successor-over-file.md)
- [An update by rebinding ended an array's durability](durable-successors.md)
- [A durable sync returned while an array had one disk copy](durable-sync-during-repair.md)
- [An earlier version of a NetCDF object raised `SourceChangedError`](earlier-object-version-raised.md)
- [An earlier verification of a segment was trusted](earlier-verification-trusted.md)
- [A write's early commit included temporaries that were already dropped](early-commit-of-dropped-temporaries.md)
- [One full or failed disk raised before its shards could move](early-disk-fault.md)
- [Spilling zeroed bytes on a file system without `fallocate`](emulated-fallocate-zeroes-bytes.md)
- [The encoder accepted fractions in integers, and values that encode to the fill value](encoder-accepts-lossy-values.md)
- [The result of xr.map_blocks had no encoding](encodings-of-mapped-results.md)
- [Tiles of xr.map_blocks had no encoding](encodings-of-mapped-tiles.md)
- [An endless tile with effects hid an earlier error](endless-tile-with-effects.md)
- [An ENVI header named the staging directory](envi-header-names-staging-path.md)
- [Each new epoch restarted a write](epochs-restart-writes.md)
- [Segments with equal inode numbers became one block](equal-inode-numbers.md)
- [A task's error in `close()` freed both values of a saved array](error-in-close-frees-successor.md)
- [An error in `close()` freed the successor of an array in a reference cycle](error-in-close-keeps-cycle.md)
- [An error page, or nothing, became the values of a NetCDF 3 file on HTTP](error-page-became-netcdf-values.md)
- [Each caught error replaced the executors](error-replaces-all-executors.md)
- [NumPy suppressed errors and interrupts](error-suppressed-by-numpy.md)
- [A function with `@np.errstate` could not be launched](errstate-decorator.md)
- [A node estimated all tasks of a stage by the first](estimate-of-first-block.md)
- [A full disk moved both copies to one host](evacuation-to-one-host.md)
- [A file system without free inodes failed every durable update](exhausted-inodes.md)
- [The exit of the interpreter freed durable arrays](exit-freed-durable-arrays.md)
- [The exit freed a saved accumulator that began as a constant](exit-frees-accumulator.md)
- [The return from `main()` freed an updated saved array](exit-frees-last-successor.md)
- [The exit freed a saved array beside another of its shape](exit-frees-unreplaced-array.md)
- [An update of thousands of saved arrays stalled the client](exit-keys-quadratic.md)
- [The exit lost a change of shape that followed an update](exit-loses-append.md)
- [The exit lost the last update of a saved local](exit-loses-last-update.md)
- [The exit kept only the base of a last view](exit-loses-last-view.md)
- [The exit lost the updates of a saved array in a reference cycle (partly open)](exit-loses-update-of-array-in-cycle.md)
- [Many small locals can fail the exit's commit (open)](exit-with-many-locals.md)
- [A reader destroyed the old store of a plan whose uploads had expired](expired-upload-destroys-store.md)
- [A variable behind an HDF5 external link took new values](external-link-was-not-checked.md)
- [A node with a failed or stalled disk kept its shards](failed-disk-keeps-shards.md)
- [A failed NetCDF write kept the disk full until the client ended](failed-netcdf-write-keeps-disk-space.md)
- [A `publish` that raised had replaced the earlier array](failed-publish-replaces-name.md)
- [A failed request for a sidecar file unmasked a VRT, or a raster with an opener](failed-sidecar-request-of-vrt.md)
- [A failed request for a sidecar file unmasked a raster](failed-sidecar-request.md)
- [A failed request at opening disabled the check of a URL's version](failed-version-request.md)
- [A source whose transfers failed hid the copy of a former holder](failing-source-hides-former-holder.md)
- [A running cluster lost its lease, and killed itself](false-takeover-kills-cluster.md)
- [An error of two tiles named a third](fault-of-whole-block.md)
- [The fault of a corrupt chunk covered an intact neighbor](fault-region-covers-intact-chunk.md)
- [The fault of `rolling_exp` had a transposed region](fault-region-of-rolling-exp.md)
- [Arrays of few blocks fill some nodes first (open)](few-blocks-unbalance-nodes.md)
- [A result of a file replaced a durable array, and was not stored](file-result-replaces-durable-array.md)
- [The files of one write were published one by one](files-are-published-one-by-one.md)
- [find_failures listed good tiles after an overwrite](find-failures-after-overwrite.md)
- [A launch of long tasks seemed to stand still (partly open)](finished-tasks-reported-late.md)
- [The first attribute of a package's function did not reach tasks](first-attribute-of-package-function.md)
- [Fixes by release](fixes-by-release.md)
- [The test of interrupted locks ended early](flaky-lock-test.md)
- [float16 with NaN was not sorted](float16-sort.md)
- [flox filled a group of NaN if its labels were distributed](flox-default-min-count.md)
- [flox rejects `min_count` without `fill_value` if its labels are distributed (open)](flox-probe-has-empty-groups.md)
- [flox ignored `sort=False` if its labels were distributed](flox-unsorted-groups.md)
- [After 48 repairs, the corrupt chunks were read again](folded-patches-read-corrupt-chunks.md)
- [A predicted result was recovered under another line](forwarded-result-recovered.md)
- [A frozen dataclass arrived as `FrozenInstanceError`](frozen-exception.md)
- [A full cluster was unusable after the loss of a node](full-cluster-after-a-loss.md)
- [A full node keeps too many shards after a host returns (open)](full-node-exceeds-quota-after-host-returns.md)
- [One full file system failed every durable update](full-node-keeps-shards.md)
- [A primary without space made its blocks unreadable](full-primary-hides-copy.md)
- [A chain of unstored function results took exponential time (partly open)](function-chain-is-exponential.md)
- [Fused launches shared the globals of the first](fused-launches-share-globals.md)
- [Fusion changed the values of functions with state](fusion-of-stateful-functions.md)
- [A cluster resumed without its last nodes](gap-in-node-directories.md)
- [A gather after a launch in passes took thousands of launches](gather-in-tiny-slabs.md)
- [Tasks ignored rasterio.Env](gdal-configuration.md)
- [The reader of a raster ignored GDAL's environment variables](gdal-environment-variables.md)
- [A generated response counted as changed if the server's clock differed](generated-response-with-clock-skew.md)
- [Fault regions were guessed](guessed-fault-regions.md)
- [A failed assignment to a Dataset changed some variables](half-applied-dataset-assignment.md)
- [Five faults of `deferred(wait=False)`](handles-of-blocks.md)
- [A backup by hard links could not be restored](hard-link-backup-advances.md)
- [A new hard link to an installed file counted as a change of the package](hard-link-replaces-executors.md)
- [HDF5 lost write errors, or crashed after them](hdf5-loses-write-errors.md)
- [A file with a filter of hdf5plugin counted as corrupt](hdf5plugin-filters.md)
- [Heartbeats queued behind large cuts and views](heartbeats-behind-large-messages.md)
- [Calls of `ro.map` saw the last value of a variable that the iterator changes](helper-of-generated-lambda.md)
- [The helper of a returned closure lost its task's globals (partly open)](helper-of-returned-closure.md)
- [Changes to pandas' holiday calendars were ignored or stayed in executors](holiday-calendars.md)
- [An array on HTTP, or in a bucket without chunks, mixed two versions](http-array-mixed-two-versions.md)
- [Over HTTP, only a later modification time counted as a change](http-versions.md)
- [A dataset without chunks missed an update of its Icechunk session](icechunk-dataset-missed-own-update.md)
- [A returned marker, `np.nan` or top-level function lost its identity](identity-of-returned-values.md)
- [An item of `map` was a copy of the object that the function captures](identity-of-unstable-items.md)
- [Some settings did not reach tasks](ignored-settings.md)
- [Tasks executed the source of a module implicitly](implicit-source-execution.md)
- [A repair by fault.indexers after resample(...).map(f) changed the wrong year](indexers-of-a-group.md)
- [A write missed live arrays that read its target under another name](indirect-readers.md)
- [Indirectly named sources of a VRT were not checked](indirect-vrt-source.md)
- [Inherited encodings and string codecs changed values](inherited-encoding-changes-kind.md)
- [A task could not return an instance whose class has a cached method](instance-with-cached-method-not-returned.md)
- [Floats with an integer scale_factor were saved undecodable, or read back as other values](integer-packing-of-floats.md)
- [Integers with an integer scale_factor were saved undecodable or rounded](integer-packing.md)
- [A linear ramp of a large integer array was off by one](integer-ramp-is-off-by-one.md)
- [Tests that failed now and then](intermittent-tests.md)
- [A class that interns its instances and has `__getnewargs__` failed in tasks](interning-class-with-getnewargs.md)
- [Linear `interp` along `float32` coordinates returned `float64`](interp-along-float32-coordinates.md)
- [Linear `interp` to `int16` targets returned `float32`](interp-to-small-integer-targets.md)
- [Most methods of `interp` rounded to `float32`](interpolation-of-float32.md)
- [Ctrl-C in `sync()` discarded a deferred error](interrupt-discards-deferred-error.md)
- [Ctrl-C during task output discarded a deferred error](interrupt-discards-error.md)
- [Ctrl-C was lost while a runahead fork started](interrupt-during-runahead-fork.md)
- [Ctrl-C could hang a write through the client](interrupt-hangs-streamed-write.md)
- [Ctrl-C became a `RuntimeError` while a runahead fork started](interrupt-in-thread-start.md)
- [Ctrl-C inside a write of HDF5 published a damaged file](interrupt-inside-hdf5-write.md)
- [Ctrl-C during to_netcdf blocked every later NetCDF access](interrupt-leaks-hdf5-lock.md)
- [Ctrl-C did not cancel `reorder drain`](interrupt-leaves-drain-running.md)
- [An interrupt of `cancel()` replaced the error of a rollback](interrupt-replaces-error-in-cancel.md)
- [Ctrl-C in h5netcdf's `close` crashed the client](interrupt-skips-hdf5-close.md)
- [An interrupted connect blocked the cluster](interrupted-connect.md)
- [Ctrl-C during the import of h5py broke all later writes](interrupted-import-of-h5py.md)
- [An interrupted `connect` left names that superseded later values](interrupted-resumption.md)
- [An interrupted write failed in its replay](interrupted-write-is-replayed.md)
- [A closure in a library option had the variables of the last item](item-option-closure.md)
- [The options of a library that the iterator imported applied to earlier items](item-settings-miss-late-import.md)
- [An iterator's changes to an attribute or a file reached no call](iterator-changes-attribute-or-file.md)
- [The calls of `map` missed the settings that the iterator of their items changes (partly open)](iterator-settings.md)
- [The calls of `map` missed changes by the iterator of their items (partly open)](iterator-variables.md)
- [A join repeated finished fast tasks with effects](join-repeats-effects.md)
- [A join rolled back a launch whose file had been removed](join-repeats-file-launch.md)
- [Slow or large functions repeated a kept random stream](kept-streams.md)
- [A kernel restart inside a with block freed all arrays](kernel-restart-inside-with-block.md)
- [The state of a notebook's kernel counted as a change to packages](kernel-state-in-packages.md)
- [A kill during the final save was not reported](kill-during-save-not-reported.md)
- [One SIGKILL of the controller lost every array](killed-controller-loses-arrays.md)
- [A drain that lacked space outlived its command](killed-drain-command.md)
- [One host that kills its executors failed a correct launch](killed-executors-blame-the-task.md)
- [A KML or KMZ overlay could not be saved](kml-cannot-be-saved.md)
- [idxmax converted integer labels to floats](labels-of-idxmax.md)
- [A lambda item reset a global that the task had initialized](lambda-item-resets-global.md)
- [Assignments that did not fit were refused](large-assignments-refused.md)
- [Large values in a task's exception arrive as text (open)](large-exception-values.md)
- [A padded array could not be read](large-padding-refused.md)
- [A large tile took a full node above its memory limit](large-tile-on-full-node.md)
- [Some ufuncs were refused on a file larger than the cluster (partly open)](large-ufunc-results-refused.md)
- [Attempts on eight open bugs of loss and wrong values](last-attempts-on-loss.md)
- [Last attempts at the expected failures before release 0.5](last-attempts-on-stops.md)
- [Last attempts on the wrong values of arrays, errors and functions](last-attempts-on-wrong-values.md)
- [A stop deleted all arrays after the last node with a data directory had left](last-data-directory-leaves.md)
- [A source's version was taken after a part of it had been read](late-source-versions.md)
- [A launch raised while another thread imported a library](launch-during-import.md)
- [A fallible launch inside a constructor of xarray crashed](launch-inside-xarray-constructor.md)
- [The multipart uploads of a dead node stay](leaked-uploads.md)
- [A deferred function saw later files in its output directory (partly open)](listing-of-output-directory.md)
- [Writers of a root and of its group held different locks](locks-of-nested-paths.md)
- [The log migration edited values of the user](log-migration-edits-values.md)
- [`reorder logs` did not say how to read a stopped cluster](logs-after-down.md)
- [`reorder logs` merged by local time](logs-merged-by-local-time.md)
- [Long chains of spatial and temporal operations did not finish](long-chains-of-halos.md)
- [An extended lease outlived a leader change](long-lease-after-leader-change.md)
- [Assignments visit every block, and long joins are refused (open)](loops-over-large-arrays.md)
- [An error of the clean-up replaced the note that a write may have committed](lost-commit-note.md)
- [Valid definitions lost parts in tasks](lost-definitions.md)
- [An unstored `xr.map_blocks` result of release 0.3.0 could not be read](map-blocks-of-release-0.3.md)
- [The results of ro.map accumulated on a node's heap](map-results-on-heap.md)
- [Dataset.map_blocks refused time bounds in a model calendar](mapped-time-bounds.md)
- [A stack of masked copies of a large file was refused](masked-copies-are-refused.md)
- [`map` refused a generator of unchanged Matplotlib objects](matplotlib-items.md)
- [A member that restarted on an older processor made an unstored result unreadable](member-restarts-on-older-processor.md)
- [Opening a remote array described every chunk](memory-of-chunk-names.md)
- [`xr.merge` and shifts of Booleans gathered a whole variable](merge-and-shift-gather.md)
- [The states of a grouped reduction did not fit beside its input](group-tree-states.md)
- [Idle time counted toward `recovery_timeout`](idle-time-counts-as-recovery.md)
- [A method that a package holds was bound to a copy of its object](method-of-package-object.md)
- [Mirrors with their own ETags count as a changed file](mirrors-with-own-etags.md)
- [A mispredicted drop made a result depend on its source](mispredicted-drop.md)
- [A missing block directory passed the disk probe](missing-directory-counts-as-healthy.md)
- [The directory of an own module counted as read](module-directory-counted-as-read.md)
- [An own module was taken for the standard library's](module-with-standard-name.md)
- [`reorder metrics` and `status --watch` kept old coordinator addresses](monitor-keeps-old-coordinators.md)
- [A function could not use the program's own `msgspec.Struct`](msgspec-struct.md)
- [A rejected client listed its former published names](names-of-stopped-client.md)
- [The sign of NaN in a formula depended on the evaluated region](nan-sign-depends-on-region.md)
- [A second node on a full file system prevented the evacuation of the first](neighbor-vetoes-evacuation.md)
- [Nested passes did not finish](nested-passes.md)
- [Regridding an anomaly took minutes](nested-selections-multiply-ranges.md)
- [A background thread closed an unclosed NetCDF file](netcdf-file-closed-by-driver-thread.md)
- [`to_netcdf` reset native signal handlers and their flags](netcdf-write-resets-native-signal-handlers.md)
- [Nodes from another history were accepted](node-from-another-history.md)
- [A crash during passes raised ClusterMemoryError](node-loss-as-memory-error.md)
- [The history of a notebook kept the updates of a saved array from being saved](notebook-history-delays-drop.md)
- [A loop of a Numba function compiled it three times](numba-compiles-three-times.md)
- [A Numba function mixed old and new globals](numba-dispatcher-reuse.md)
- [The instances in an object array miss an edit that `%autoreload` applies](object-array-ignores-autoreload.md)
- [The objects of an array used the globals of its creation](object-array-keeps-old-globals.md)
- [Object arrays with equal elements share them in the client (open)](object-arrays-share-elements.md)
- [A function with object results ran outside any launch](object-results-ran-in-the-client.md)
- [`close()` freed a successor with Python objects](object-successor-is-freed.md)
- [The recovery from old coordinator directories deleted recorded blocks](old-record-discards-moved-blocks.md)
- [An older replacement node made an unstored result unreadable](older-processor-lowers-level.md)
- [One costly block got a whole launch refused](one-costly-block-refused.md)
- [One name or one failure of the store stopped all checkpoints](one-failure-stopped-all-checkpoints.md)
- [The wait at the opening of a large remote array had no margin](opening-wait-without-margin.md)
- [An unrelated array took the disk space of a durable update](optional-arrays-fill-the-disk.md)
- [A captured set had another order in tasks](order-of-captured-sets.md)
- [fault.arrays listed recovered arrays last](order-of-fault-arrays.md)
- [Orderly ends lost published values](orderly-ends-lost-published-values.md)
- [An orderly stop lost committed blocks silently](orderly-stop-loses-blocks.md)
- [Functions that use click, Jinja, mpmath or Pygments raised](ordinary-package-objects.md)
- [An outage of an HTTP server counted as a removed file](outage-counts-as-removal.md)
- [An outage at opening makes an unwritten chunk unreadable (open)](outage-for-unwritten-chunk.md)
- [Text of a rolled-back launch was shown without notice](output-before-rollback.md)
- [An append of another program makes a partial last chunk unreadable (open)](outside-append-to-partial-chunk-raises.md)
- [Overflow blocks had no checksum](overflow-without-checksum.md)
- [The blocks of a pass did not fit on small nodes](oversized-blocks-of-passes.md)
- [An overwrite kept the old chunks that a listing omitted](overwrite-keeps-unlisted-chunks.md)
- [An overwrite destroyed live arrays whose source was wrapped](overwrite-lost-wrapped-sources.md)
- [close() freed a successor that had been overwritten](overwritten-successor.md)
- [Cached tables, weak dictionaries and deleted globals of packages were ignored](package-caches.md)
- [The packing of a template rounded a saved result to zero](packing-of-template.md)
- [Comparisons with a DatetimeIndex were always false](pandas-time-containers.md)
- [Comparisons with a pandas Timestamp were always false](pandas-time-scalars.md)
- [Parent directories had the mode of the umask](parent-directory-modes.md)
- [The partial states of a mean filled a small cluster](partial-states-fill-small-cluster.md)
- [A chunk that arrived with its directory passed as unchanged](partly-covered-chunks.md)
- [The buffer of a pass overfilled half of the nodes](pass-overfills-nodes.md)
- [A periodic signal made `to_netcdf` raise or hang](periodic-signal-fails-netcdf-write.md)
- [A discarded launch consumed a pipe](pipe-of-discarded-launch.md)
- [fault.inputs of map_overlap began with a placeholder](placeholder-in-fault-inputs.md)
- [Planning delayed the heartbeats of a node](planning-delays-heartbeats.md)
- [xarray's `polyfit` over dates or years gave an inaccurate curve](polyfit-loses-accuracy.md)
- [`polyfit` differed for an unusual `rcond`, and raised for an empty complex series](polyfit-rcond-and-complex-series.md)
- [The error of a pool's job kept the job's arrays alive](pool-error-retains-arrays.md)
- [A new cluster took the port of one that was restarting](port-of-restarting-cluster.md)
- [One assigned key of an encoding passed on the precision of the input](precision-of-mapped-input.md)
- [Shards returned to a node whose overflow file had failed](probe-ignores-overflow-file.md)
- [A program's own fsspec file system could not be read](protocol-registered-twice.md)
- [A publish after another cluster's checkpoint was never written](publish-does-not-supersede.md)
- [Published objects needed the classes of their metadata](published-metadata-after-upgrade.md)
- [Publishing computed results filled the catalog, and rolled back earlier launches](published-numpy-variables.md)
- [A `qmc` engine in an item of `ro.map` repeated its points](quasi-random-engine-in-item.md)
- [A draw with an array parameter was refused even with scratch](random-draw-refused-with-scratch.md)
- [The check of a written raster refused valid files](raster-check-refuses-valid-files.md)
- [Tasks lacked the HTTP credentials of a raster](raster-credentials.md)
- [The readers of a raster in a bucket ignored the program's settings (partly open)](raster-ignores-aws-settings.md)
- [A chunked raster lacked the keys and the endpoint of its program](raster-lacked-program-keys.md)
- [rio.to_raster dropped the band scales of integer counts](raster-loses-band-scales.md)
- [A raster's missing cells were stored as a wrapped nodata value](raster-nodata-wraps.md)
- [A raster whose opener is a cache raised](raster-opener-with-cache.md)
- [A failed `to_raster` to a URL destroyed the old raster](raster-urls-written-in-place.md)
- [Some raster writes were not staged, and none was checked](raster-writes-skip-staging.md)
- [A passing read error deleted durable blocks](read-error-deletes-segment.md)
- [A read-only client refused a few points, and reported a loss too early](read-only-points-and-timeouts.md)
- [A result could not be read on a nearly full cluster](read-tile-exceeds-storage.md)
- [A package that a file's reader imported had the wrong environment variables](reader-imports-without-variables.md)
- [A read-only client could not read a checkpointed name after a restart](reader-of-lost-checkpointed-name.md)
- [Readers of overwritten files were refused or lost](readers-of-overwritten-files.md)
- [Recovering a plan overwrote another tool's write](recovered-plan-overwrites.md)
- [After a redirect changed its target, an array had the values of the other store](redirect-to-another-store.md)
- [A reduction is refused while live arrays exceed a lowered capacity (open)](reduction-above-lowered-capacity.md)
- [A refill gave up too early, ran without need, and delayed unrelated work](refill-was-all-or-nothing.md)
- [A refused mask file looks absent (open)](refused-mask-looks-absent.md)
- [A refused node had already renamed its segments](refused-node-renames-segments.md)
- [A refused range made an intact chunk unreadable](refused-ranges.md)
- [Valid functions raised at their launch](refused-valid-functions.md)
- [The fault of a formula with its own transpose named a valid tile](region-of-formula-with-transpose.md)
- [A codec that the program registers cannot be used in a shard (open)](registered-codec-in-shard.md)
- [New reductions broke objects that had worked](regressions-of-copied-objects.md)
- [Relinked equal blocks made a repair endless](relinking-across-shards.md)
- [A replaced NetCDF file on a server gave its new values](remote-netcdf-versions.md)
- [A raster at a URL had the values of another version](remote-raster-versions.md)
- [A remote raster without chunks could mix two versions](remote-raster-without-chunks.md)
- [A remount hides the locks of running servers (open)](remount-hides-locks.md)
- [After a remount, the nodes saved nothing at a stop](remount-prevents-save.md)
- [A removed input failed unrelated writes](removed-input-fails-writes.md)
- [A file that was renamed into place just after the opening passed as unchanged](rename-in-the-tick-of-the-opening.md)
- [A file that was opened again after `cp` had the old packing](reopened-file-had-old-metadata.md)
- [A repair did not reach its dataset](repair-after-dataset-assignment.md)
- [Full nodes waited for each other in a repair](repair-deadlock.md)
- [Repairs and commits copied a shared block once per version](repair-duplicates-shared-blocks.md)
- [A repair stopped for good at one node's `disk_limit`](repair-stops-at-disk-limit.md)
- [A corrupt chunk could not be overwritten from the array that had repaired it](repaired-chunk-cannot-be-written.md)
- [The retry after thousands of repairs evicted every node](repairs-evict-nodes.md)
- [A repeated cut withheld an array without its last write](repeated-cut-withholds-stale-array.md)
- [A large opened variable could not be published again under its name](repeated-publish-of-large-variable.md)
- [A repeated `--replace` stopped its coordinator](repeated-replacement.md)
- [A replaced coordinator keeps running after `reorder down` (open)](replaced-coordinator-outlives-shutdown.md)
- [A replaced unpicklable global had the value of its source (partly open)](replaced-handle.md)
- [A remote zip archive, or a raster with another reader, took the values of its replacement](replaced-remote-archive.md)
- [Replacing a store reset the modes of its files](replaced-store-modes.md)
- [A replacement coordinator imposed its default settings](replacement-coordinator-changes-settings.md)
- [A replacement discarded the append of another program](replacement-discards-other-write.md)
- [Replacing the wrong coordinator ended the quorum](replacement-ends-quorum.md)
- [close() freed the array that had replaced a saved one](replacement-of-saved-array.md)
- [A commit freed a durable array before its replacement had been read](replacement-without-file.md)
- [A replay freed a cached rechunk while the launch that fills it ran](replay-frees-cache-in-use.md)
- [`rerun_task` gave a generated lambda the last value of a global](rerun-of-generated-lambda.md)
- [`rerun_task()` read cached blocks that its launch had freed](rerun-reads-freed-cache.md)
- [A restarted cluster reported the members of its last run as ready](restart-returns-before-first-epoch.md)
- [A copy at other coordinator addresses changed the original cluster](restore-at-other-addresses.md)
- [A newer backup, restored over another history, gave that history's values](restore-of-newer-backup.md)
- [A restore over existing directories kept newer segments](restore-over-directories.md)
- [A backup of killed nodes was refused over a replaced disk](restore-over-replaced-disk.md)
- [A power cut just after a restore left empty identity files](restored-files-not-synced.md)
- [A rewritten file with its old mtime passed as unchanged](restored-mtime.md)
- [`LocalCluster` and `reorder up` imposed their default settings on a stored cluster](resumed-cluster-changes-settings.md)
- [Resumed blocks could mix two processor levels](resumption-across-levels.md)
- [A retry into scratch repeated every tile, or conflicted with itself](retry-into-scratch.md)
- [A function that a task returned after a closure lost its identity](returned-helper-loses-identity.md)
- [A function of the script that a task returned was a copy](returned-script-function.md)
- [A returning node repeated running and finished tasks](returning-node-repeats-tasks.md)
- [A class kept the attributes of another launch](reused-classes.md)
- [Deferred raster writes and rasters in memory raised](rioxarray-idioms-raise.md)
- [One thread's ClusterError silently undid the writes of another](rollback-of-other-thread.md)
- [A route search ignored the relay that another had found](route-search-ignores-new-relay.md)
- [A loop over the rows of an opened array wrote to copies](rows-of-opened-array.md)
- [Runahead updated the result of locals()](runahead-updates-locals.md)
- [Two launches returned as safe and then failed](safe-launches-that-failed.md)
- [The final save filled a disk that had room for every block](save-duplicates-overflow.md)
- [A cluster saved its blocks into the directory of the next one](save-into-directory-of-next-cluster.md)
- [A node saved its blocks without its identity, and was refused](save-without-identity.md)
- [`publish` and durable syncs refused a large array after an update](saved-expression-is-refused.md)
- [A published or durable variable was only a reference to its file](saved-variable-is-reference.md)
- [apply_ufunc passed NumPy values in place of Python scalars](scalar-types-of-apply-ufunc.md)
- [`scancel` left the blocks on every host](scancel-leaves-blocks.md)
- [SciPy ufuncs ignored scipy.special.errstate](scipy-error-state-of-ufuncs.md)
- [A retry of a SciPy function reused no tile](scipy-retry-reuses-nothing.md)
- [SciPy wrote a scalar variable over a record](scipy-scalar-overwrites-record.md)
- [A SciPy ufunc with `where=` corrupted its executor](scipy-ufunc-with-where.md)
- [Other users could read scratch, and its reader ran a task's pickle](scratch-is-readable-and-reader-unpickles.md)
- [Setting scratch made a function of one large tile fail](scratch-refuses-large-tile.md)
- [globals() lacked the script's variables](script-globals-by-name.md)
- [A handler that another handler installed could raise inside HDF5](second-interrupt-inside-hdf5-write.md)
- [A second `recover_arrays()` after a loss raised](second-recovery-of-a-snapshot.md)
- [A regression seed no longer reached its broken link](seed-of-broken-link.md)
- [One segment with a corrupt version field stopped its node](segment-with-unknown-version.md)
- [Items and object operands were separate from the function](separate-pickles.md)
- [Shared blocks counted once per version](shared-blocks-counted-twice.md)
- [A successful launch leaves its changes to the shared objects of libraries (open)](shared-library-objects.md)
- [Functions shared read-only tiles](shared-tiles.md)
- [A node with a full file system got its shards back at once](shortage-ends-during-write.md)
- [np.random.shuffle duplicated rows](shuffle-of-rows.md)
- [Two of three coordinators could not resume after `reorder down`](shutdown-marker-invalidates-stamp.md)
- [A restarted node obeyed the shutdown of its earlier run](shutdown-reaches-restarted-node.md)
- [The shutdown of a host killed the nodes before they saved](sighup-kills-saving-nodes.md)
- [A signal during the stop hid a failed save](signal-interrupts-stop.md)
- [SIGTERM to all processes hid a failed save](sigterm-hides-failed-save.md)
- [`reorder up` took SIGTERM of its coordinators for `reorder down`](sigterm-of-coordinators-ends-up.md)
- [SIGTERM deleted the only copies while the coordinators were down](sigterm-without-coordinators-deletes-blocks.md)
- [Repeated cached calls, imports in codecs and omitted cache entries gave wrong values](silent-values-of-caches-and-imports.md)
- [A test failed after a simulation in the same process](simulator-changes-working-directory.md)
- [Each slab of a launch repeated its indices](slabs-repeat-indices.md)
- [A slow disk counted as stalled](slow-disk-counts-as-stalled.md)
- [A host with a slow link kept its shards, or got them back after each eviction](slow-link-keeps-its-shards.md)
- [A scan of an unstored array of nested scans takes minutes (open)](slow-nested-scans.md)
- [The first Slurm host removed the credentials of a running cluster](slurm-connection-file-removed.md)
- [One Slurm host ended or blocked the whole cluster](slurm-host-failures.md)
- [A small elementwise result was refused where a large one was not](small-result-refused-on-full-cluster.md)
- [Small results filled one pair of nodes](small-results-on-one-node.md)
- [The comparison of a VRT's source masks hung, warned and raised in correct programs](source-mask-comparison-regressions.md)
- [A module that travels as source was compared incompletely](source-module-comparison.md)
- [A module that travels as source truncated its file in each task](source-module-truncates-file.md)
- [A program in a string counted as a library after a `groupby`](source-string-counts-as-library.md)
- [str.split raised for chunked strings](split-of-chunked-strings.md)
- [An earlier error made an executor stale in the middle of a task](squash-applied-to-later-function.md)
- [A store that is opened again through a cache mixes two versions (open)](stale-cached-chunks.md)
- [Stale caches of NFS could drop a part of an update](stale-caches-drop-part-of-update.md)
- [A stale task with effects overwrote later output](stale-effect-tasks.md)
- [A retry ignored an attribute added to NumPy](stale-manifest.md)
- [A replaced raster left its projection and world files](stale-raster-sidecars.md)
- [`recover_variables()` returned the value of an earlier cell](stale-variable-names-after-stop.md)
- [A withheld drop kept a stale value](stale-withheld-array.md)
- [A stalled coordinator disk hung every commit](stalled-coordinator-disk.md)
- [No process wrote the final checkpoint while a killed standby waited for its restart](standby-restart-delay.md)
- [A node cannot start on a file system without a free block](start-without-free-block.md)
- [Tasks applied a setup's wrapper twice, and its registered functions kept old globals](state-after-setup.md)
- [A discarded task left state in its executor](state-of-discarded-tasks.md)
- [The reader of a program's own engine had other globals in tasks](state-of-user-engines.md)
- [Captured objects lost state that their pickles omit](state-that-pickles-omit.md)
- [Statistics of constant series were infinite](statistics-of-constant-series.md)
- [The status showed no repair while blocks had one copy](status-hides-single-copy.md)
- [A stop request reached a slot whose task had finished](stop-request-for-a-vacated-slot.md)
- [The processes that talk to object stores were not counted (partly open)](store-clients-exceed-memory-limit.md)
- [A store's name resolved to another place for writing](store-names.md)
- [A path with `#`, `?` or `;` opened another store](store-path-parsed-as-url.md)
- [Stored bytecode ran on another Python version](stored-bytecode-version.md)
- [Generators in items and seed sequences gave wrong streams](streams-of-items.md)
- [A class variable of a `msgspec.Struct` became a field in tasks](struct-class-variable-becomes-field.md)
- [A join repeated finished tiles of a function with effects and a slow setup](subtasks-with-effects.md)
- [An error that NumPy suppressed in a worker reached no thread](suppressed-error-of-idle-worker.md)
- [A suspended client got NodeLostError from a healthy cluster](suspended-client.md)
- [An array took the values of a copy that was renamed into its place](swapped-store-changed-values.md)
- [Reductions were quadratic, and selections by a mask leaked memory](tasks-decode-long-grids.md)
- [A truncated file among many gave wrong times](tasks-opened-truncated-files.md)
- [Each task of a scan or a climatology read every block](tasks-read-every-block.md)
- [A copy of a temporary directory was removed](temporary-directory-copy-removed.md)
- [An open temporary file missed the write to its name](temporary-file-stays-empty.md)
- [Servers with temporary directories took over durable state](temporary-server-in-persistent-cluster.md)
- [Threads of a client crashed while they read a NetCDF source](threads-crashed-in-netcdf-sources.md)
- [Three wrong results that no change removes](three-wrong-results-without-a-fix.md)
- [Each tile of a rechunk checked every file chunk](tiles-identify-every-chunk.md)
- [Generated NetCDF files and slowly generated rasters counted as changed](time-of-generated-netcdf-file.md)
- [A raster that a service generates counted as changed](time-of-generated-raster.md)
- [The batch timer could submit a launch that was held for its consumer](timer-flushes-held-launch.md)
- [`--trust-disk` ignored a log with a torn write](trust-disk-torn-log.md)
- [A captured set had another type in tasks (partly open)](type-of-captured-sets.md)
- [Results per lane wrapped silently](unchecked-cast-of-lane-results.md)
- [Fractions in rasters and the packing codecs of Zarr 3 were not checked](unchecked-raster-fractions-and-packing-codecs.md)
- [A dataset without chunks read the file that had replaced its own](unchunked-dataset-reopens-replaced-file.md)
- [An unchunked raster with an opener mixed two versions](unchunked-opener-raster.md)
- [A raster with an opener crashed the client](unclosed-raster-with-opener.md)
- [An annotation under `TYPE_CHECKING` failed `map_blocks`](undefined-deferred-annotation.md)
- [`svd` raised for an underflow of its own products](underflow-in-gram-svd.md)
- [A Zarr filter refused a value that rounds to zero](underflow-in-zarr-filter.md)
- [A result that fitted in the cluster filled one node (partly open)](uneven-results-fill-a-node.md)
- [A task on a stalled mount blocked Ctrl-C and all later writers](unkillable-effect-task.md)
- [Inputs that a reader finds by itself were not checked](unlisted-inputs.md)
- [Unnamed state of platform packages, and pint's registry, did not reach tasks (partly open)](unnamed-platform-state.md)
- [An error of `to_zarr` said "variable None"](unnamed-variable-in-zarr-error.md)
- [`open_mfdataset` of many files refused a lock of `threading`](unpicklable-lock-stopped-many-files.md)
- [Unpickling in the client overwrote a class of the script](unpickling-overwrites-client-class.md)
- [An unreachable server was reported as a removal](unreachable-server-was-a-removal.md)
- [An unrelated array rolled back the update of a saved array](unrelated-array-fails-durable-update.md)
- [Tasks compute some cached results again](unsent-cache-entries.md)
- [Variables with `_Unsigned` were refused, or saved with the wrong sign](unsigned-bytes.md)
- [A failed `to_netcdf` inside a task emptied the old file](unstaged-write-in-task.md)
- [Compiled code saw files at another time than the line](untracked-file-access.md)
- [An unused lazy import of an absent package failed the launch](unused-lazy-import.md)
- [`polyfit` with a large `rcond`, and weighted means of constant integers (open)](unusual-arguments-of-statistics.md)
- [A function stored by 0.3.0 crashed executors of another Python version](unversioned-bytecode.md)
- [An update was assigned to the stored variable without a check](update-ignores-stored-variable.md)
- [An update gave other labels to values that it kept](update-relabels-kept-values.md)
- [An update through the client ended an array's durability](update-through-the-client.md)
- [A NetCDF variable with two fill values could not be updated](update-with-two-fill-values.md)
- [Updates with undecoded times were refused](updates-with-undecoded-times.md)
- [After an upgrade, an early client was rejected](upgrade-rejects-early-client.md)
- [After an upgrade, an unchanged command repeats `--replace` (open)](upgrade-repeats-replacement.md)
- [An upload's lease ended before the node had read it](upload-lease-ends-early.md)
- [Every repetition of a broadcast was uploaded](upload-of-broadcast.md)
- [The new validators raised after an append, and flooded a small server](validators-misjudged-appends-and-flooded-servers.md)
- [Two statistics of a constant series were rounded](variance-of-constant-series.md)
- [The versions of a large archive filled the catalog (partly open)](versions-fill-the-catalog.md)
- [fault.arrays and recovery returned the wrong views](views-of-fault-arrays.md)
- [A cluster on the snapshot of a volume deleted the scratch of its original](volume-snapshot-deletes-scratch.md)
- [An epoch without a crash repeated side effects](voluntary-epochs-repeat-effects.md)
- [The last checkpoint followed a prediction that was often wrong](wall-time-deadline-counts-members.md)
- [Functions missed warning filters](warning-filters-of-functions.md)
- [The weighted mean of a file was a multiple of the right value](weighted-mean-of-file.md)
- [The window was bounded only for the whole cluster](window-per-node.md)
- [The removal of a published name was withheld](withheld-unpublish.md)
- [A task and write-behind cancelled each other forever](write-behind-livelock.md)
- [A write through a reshape of an opened variable was lost](write-through-reshape-of-opened-variable.md)
- [A write through a selection of unstack() or conj() was lost](write-through-unstacked-variable.md)
- [Writes through views of a deep copy were lost](write-through-view-of-copy.md)
- [`dask.array.to_zarr` and `to_icechunk` bypassed the checks](writers-of-other-libraries-skip-checks.md)
- [Writes through isel of two scalars, or views of np.stack, were lost](writes-through-isel-and-stack.md)
- [Zarr filters wrapped values](zarr-filters-are-not-checked.md)
- [A Zarr write did not validate everything that it had read](zarr-read-set.md)
- [An outage of a zip archive's server counted as a removed chunk](zip-outage-counts-as-removal.md)
