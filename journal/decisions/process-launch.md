# Starting and stopping processes

## Problem

A local cluster of 1,000 nodes must start quickly from a notebook, and leave nothing behind however its owner ends.
An interpreter that imports the package takes 0.5 to 0.8 s and about 65 MiB of RSS, so 2,000 of them are out of
the question, and the user's process may have threads and a large heap, so it cannot be forked.

## Choice

One fresh launcher imports everything, calls `gc.freeze()` and forks each server. A node and its executor then
cost 15 to 16 MiB of PSS together.

| Nodes | Start (three runs, on a busy host) | Close |
| --- | --- | --- |
| 64 | 1.5, 1.9, 1.6 s | 0.3, 0.5, 0.3 s |
| 600 | 8.0, 7.8, 8.1 s | 2.8, 3.0, 3.3 s |
| 1,000 | 14.4, 16.9, 17.9 s | 4.8, 4.2, 3.9 s |

In a quieter run of 600 nodes, the forks ended after 4.9 s and the cluster was ready 0.3 s later. The launcher had
used 3.4 s of system time, or 5.6 ms per fork, so the serial `fork` is the limit. Several launchers would divide
it; that was not tried.

## Detecting the owner's death

These were rejected by reasoning, and the tests cover each case.

| Option | Why not |
| --- | --- |
| EOF on a pipe | The runahead fork, or any other fork of the owner, keeps the pipe open |
| `PR_SET_PDEATHSIG` on the launcher | It fires when the creating *thread* exits |
| Poll `getppid` every 0.2 s | Chosen |

The launcher has one thread, so its servers do use `PR_SET_PDEATHSIG`. If the owner and the launcher are both
killed with SIGKILL, the processes end but the temporary directory stays.

## Ports

The replicated record holds the coordinators' addresses, so they must be known before the start and stay the same.
The launcher binds each port without listening and then sets `SO_REUSEADDR`, which admits the coordinator and
excludes everything else. The ports are below the ephemeral range, where an outgoing connection could take them
while a persistent cluster is stopped.

## Data directories

A block's key determines its bytes only within one cluster. A node that took an old directory to another cluster
could serve a block of the same key and different content, so each directory records a hash of its cluster's
certificate and any other cluster refuses it.

## Failures on the way

- A one-node cluster passed `replicas=2` to the coordinators and could never commit. It is now capped at the start.
- Slurm 22.05 would not start in a network namespace whose only address was 127.0.0.1, as `getaddrinfo` failed. It
  ran once 127.0.0.2 was added. With four `slurmd` daemons, both `reorder down` and `scancel` left no file behind.
- A bare `srun --mem=1000` without control groups did not limit the default: each node took 47 GiB of block memory.
