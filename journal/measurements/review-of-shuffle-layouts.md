# Review of padded layouts and the shuffle of two steps

An independent test of the three changes in [slow-network.md](../decisions/slow-network.md), on local clusters of 3 to 5 hosts with
small blocks. `MAX_FAN_IN` and the least fragment size were lowered, so that small arrays take two steps. Values were compared with NumPy.

| Subject | Cases | Result |
| --- | --- | --- |
| Random chains of pad, trim, concatenate, roll, transpose, gather, assignment and windows, on irregular tiles | 920 chains, with 1,151 shifted layouts | All equal |
| Rechunks in both directions, with permuted axes, six dtypes, padded and trimmed inputs | 80, of which 48 had an aligned layout | All equal |
| Two corrupt chunks | 25 | The error names the earlier chunk's tile. The rechunk succeeds after the repair |
| A node killed during or just after a rechunk from a file | 9, of which 5 recovered within the call | All equal |
| 16 to 96 MiB per node, with and without space on disk | 108, with 69 aligned layouts | No deadlock or wrong value. Two `ClusterMemoryError`s |

One of those errors came from a read on a cluster that live arrays had filled. The other was false, and older than these changes:
`rechunk` checked that the result fits, but not the intermediate layout. A stored array of 40% to 50% of the capacity was refused, although
smaller and larger ones worked. It now takes one step.

The three changes removed or weakened no assertion of an existing test. Not tested: more than 5 nodes, scratch, and paused nodes.
