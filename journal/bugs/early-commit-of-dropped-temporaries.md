# A write's early commit included temporaries that were already dropped

`test_reduction_runs_after_a_fault_has_lowered_the_capacity` failed in 40 of 48 runs under load: `to_zarr` on a full cluster that had lost a node
raised `ClusterMemoryError`.

A write requests its commit before it starts. That request ended at the last launch, so its cut could begin before the drops behind that
launch had retired. The cut then held `array % 7` of the previous line, and needed a second copy of `array`, for which no space remained.
Elsewhere it would have copied dead temporaries. The request now includes the drops, like the commit that the write waits for later.
