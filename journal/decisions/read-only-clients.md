# Read-only clients

## Problem

A cluster has one driver, so a second notebook was refused. Nobody could plot a published state while a long cell ran.

## Options

| Decision | Chosen | Rejected, without a prototype |
| --- | --- | --- |
| Who serves the reader | The leader gives descriptions, and the nodes give blocks | The driver as a proxy: it needs a writer, takes its GIL, and does not listen |
| The array type | `PublishedArray`, and xarray's lazy variables over it | `Array` on a session that refuses launches: index arrays are lowered inside a launch, and every helper that takes a session would need a read-only case. With lazy variables, `ds.sel(...).mean()` also works, in the reader's process |
| Connections | New ones for each download | A thread with a persistent link: it would save about 6 ms for each read, but needs a life cycle, and an idle reader would cost the nodes sockets |
| Lifetime | None: a freed value raises | A pin in the catalog: a reader could fill the cluster, and its death would need a timeout in the log |

## What can go wrong, and what prevents it

| Hazard | Measure |
| --- | --- |
| A lease lasts until the end of the epoch, and a reader's death starts no epoch | The node ends a reader's leases with its link, and ends the link after 10 s of silence |
| A data connection can outlive that link, and then reads reused memory | Bytes count only after a `Pong` on the link of the leases. Otherwise the whole batch is downloaded again |
| A node answers neither a pull of an earlier epoch nor one of a freed block | A waiting download asks the leader every 0.5 s |
| Version ids repeat after `reorder restore` | Each request carries the `HistoryPosition` of `get_published`, before and after the download |
| The variables of a dataset come from two commits | All descriptions of a name come in one reply. Shared payloads follow by digest |
| Another processor rounds differently | Only selections and exactly rounded formulas are evaluated. Any other, such as the sine of a concatenation of which only stored parts are selected, raises and names `persist()` |

## Measurements

A local cluster of 3 nodes and its clients on 4 shared cores. The array has 512³ float64 values in 64 blocks. Medians of 20 reads, or of 3 for the last three rows.

| Read | Read-only client | Driver |
| --- | --- | --- |
| `get_published` | 3.5 ms | |
| `x[10:20, 5]` | 6.6 ms | 0.9 ms |
| `x[7]`, 2 MiB | 11.9 ms | 5.8 ms |
| `x[:, 5, 5]` | 8.0 ms | 1.8 ms |
| `x[::10, ::10, ::10]` | 97 ms | 12 ms |
| 10,000 random points | 917 ms | 36 ms |
| All, 1 GiB | 1.31 s | 0.83 s |

Over 300 small reads, each cost the leader 1.3 ms of processor time, and the nodes 0.9 ms. A sparse selection is slower because the driver has the
nodes compact it in a launch, whereas a pull is one box of a block. `read_only/pieces.py` splits by index where that halves the cost.
For 75 s, two readers checked 1,286 selections against NumPy while the driver published 115 values on nodes that spilled to disk, and nodes were
killed, wiped and paused, the leader restarted and one reader suspended. None was wrong. The only errors were 55 reads of a replaced value.

Nothing was measured on many hosts, where a read of every node takes a handshake with each.
