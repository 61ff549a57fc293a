# `recover_variables()` returned the value of an earlier cell

- **Found by:** a script that stops the cluster during a cell.
- **Cause:** A client whose cluster had stopped recorded no names, and left those of the cell before. `previous = state` kept the old value alive, so its fingerprint still matched.
- **Fix:** Recording needs no cluster, so it continues until a later client has written its own names.
- **Test:** `test_cell_during_which_the_cluster_stops_records_its_names`.
