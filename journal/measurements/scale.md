# Running on 600 and 1,000 machines

The figures are of earlier releases. [targets-0.3.md](targets-0.3.md) has the later ones.

The machines were virtual, with one core per node, TLS between all of them, and a tunnelled network (round trip 2 ms or
more) that uses the nodes' own cores.

## Tree against flat

At 600 machines, blocking on each launch of 4,800 tasks, the tree gave 223,000 and 271,000 tasks/s on two clusters, and
a flat retire point 99,000 and 130,000. The flat driver used 64 to 75% of a core and the tree's 15 to 24%. So a flat
point does not stall at the required 40,000 tasks/s, as we had expected it to: it handles one report per node per launch,
not one per task. It doubles the latency of every launch and, extrapolating its CPU use, would saturate the driver
between 130,000 and 200,000 tasks/s.

Runahead gave more than the tree did: 654,000 against 223,000 tasks/s, and 616,000 against 271,000.

## The first run of a job is slow

The main job took 4.9 to 7.4 s the first time and 0.9 to 3.7 s afterwards. The two shuffles, rechunk and station lookup,
took 2.1 and 2.3 s in a first run and 0.4 and 0.2 s in the second. The probable cause is their new TLS connections,
at about 4 ms of CPU each, and the tunnel's delay for a new peer. We did not separate the two.

## Leadership changes at 1,000 nodes

With one-core coordinators and 1,000 nodes, the leader lost its term about 1.5 s after almost every new epoch, 11 times in
four minutes. Every result was right, no node was evicted, and the leader was stable during the 60 s of steady load, but
attaching a client took several seconds longer. The timing points to the leader's broadcast of the view over 1,000 TLS
connections delaying its heartbeats past the 0.8 s election timeout. At 600 nodes it did not happen. Pacing the
broadcast, or sending the view down the tree, should fix it.

It was then reproduced on one host: 1,000 links in 10 processes, TLS, and each coordinator in its own network namespace
behind a token bucket of 15 MB/s. Eight epochs, 4 s apart, one run each, at a load average of 25 to 47 on 32 cores:

| | Changes of leader | First commit after an epoch, median and worst |
| --- | --- | --- |
| The leader sends every view (7cd7d75) | 6 | 1,835 and 1,982 ms |
| Views down a tree of fan-out 32, and an election timeout of 0.8 s times (1 + nodes / 500) | 0 | 75 and 81 ms |

The two changes were not measured separately, but only the tree can explain the commit time: the leader's appends had
queued behind the views. Pacing was rejected without measuring, because it delays the last node's view by the same
seconds. A node that the tree misses gets the view from the leader at its first heartbeat after 0.5 s. The longer timeout
costs a silent leader's failover 2.4 to 3.6 s at 1,000 nodes; a killed leader is still replaced at once. This has not
been repeated on 1,000 machines.

## Wrong guess: a hang on the first multi-machine run

The first run of the main job on 8 machines hung, and we suspected the transport. The nodes had an older build, so
decoding a task's exception failed in the driver; the cancellation that followed raced with the pending failure, and
`close` waited for a condition that could no longer hold. Ctrl-C could cause the same race, and a test now covers it.
