# A second `recover_arrays()` after a loss raised

Seed 931 of `stale_snapshots` raised "the launch refers to a version that has been freed". The first call had returned the snapshot's values and
ended its pin. A lost name was still published, so the snapshot could not advance, and the second call offered its values again. The program had
dropped them, and a version that only the snapshot holds can be bound only while it is pinned. The call now pins it until its bindings commit.
