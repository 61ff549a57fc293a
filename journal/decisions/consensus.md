# Replicating the record

## Problem

Epoch, members, shard map, driver and catalog must survive the loss of any coordinator, including one that comes
back with an empty or old disk. Every read by the user waits for a commit, so latency matters. The product installs
with `pip` alone.

## Options

| Option | Finding | Verdict |
| --- | --- | --- |
| pysyncobj 0.3.17 | From the earlier survey, not repeated here: it never calls fsync, and a member that restarted empty made a replicated read return an old value in 3 of 3 runs | No |
| raftify, rraft-py and the older Python libraries | Experimental or without a release for years. Not run | No |
| etcd | Sound, but a separate 31 MB server to install and operate. Failure detection, the shard map and the distribution of views would still need a leader process of ours, so a commit would gain a hop | No |
| A compare-and-set register without a log (CASPaxos) | Ships the whole state in each commit, whereas a cut must cost only what changed. Not built | No |
| A Raft log of our own | About 900 lines with the disk format | Chosen |

Three replicas on loopback and one virtual disk, a 100-byte value, 1,000 sequential commits per run. The host was
shared (load average 20 to 40 on 32 cores), and a bare `fdatasync` took 0.35 to 0.42 ms.

| | Ours, 4 nodes (two runs) | etcd 3.4.16, defaults (three runs) |
| --- | --- | --- |
| Commit, p50 | 1.1 and 1.9 ms | 3.4 to 3.9 ms |
| Commit, p99 | 2.3 and 4.4 ms | 7.2 to 9.7 ms |
| SIGKILL of the leader to the next commit, 5 kills a run | median 25 and 33 ms, worst 46 ms | 1.08 to 1.46 s (one run) |
| SIGSTOP of the leader to the next commit | median 1.3 s, worst 1.5 s | Not measured |

etcd was called through its JSON gateway, where a local read alone took 1.8 ms, so the commit latencies are about
equal. The real difference is failover: our followers take a closed connection as the signal to campaign.
With 1,000 nodes our commit p50 was about 3 ms, and failover had a median of 0.43 to 0.49 s (worst 0.78 s).
`python -m tests.faults.coordinator_measurements` repeats our side.

## Old disks

A log cannot show that it is an old copy. The rules considered:

| Rule | Outcome |
| --- | --- |
| Only an empty disk must catch up | Unsafe: a restored replica and a lagging one form a majority that lacks a commit |
| Every start must catch up from both others | Safe, but one restart while another replica is down stops the cluster |
| Peers remember how far each disk had got | Unsafe: the peer that remains may have been cut off before the copy was taken |
| The two live replicas record that the third is out | Safe, but then the third cannot stand in when one of the two dies |
| Every start must catch up, unless the file system proves that the disk is current | Chosen |

The rule as built:

- A replica starts as non-voting. A quorum is a majority of voting replicas, or all replicas. The second form
  restarts a whole cluster, and is refused if two of the three disks are empty.
- It votes once it stores a committed entry that was created after its start.
- Failing that, it votes after 0.5 s if its log is intact and the stamp matches: same boot of the kernel, and same
  inode and change time of the log and its directory as at its last write as a voter.
- Bootstrap only writes the list of replicas, and they too start as non-voting. The flag on one wiped replica is
  therefore harmless.

Limits:

- Safe while at most one replica has lost state and not yet caught up. Two old disks look like current ones.
- The stamp misses a rollback that keeps inode and change time without a reboot: a live file-system snapshot, or
  swapping a parent directory. That matters only if another replica is unreachable at the same time.
- After a reboot, or a kill between a write and its stamp, a replica needs both others. If one is gone for good,
  start an empty replica at its address, or start the two with `trust_disk`.
- At most three replicas. With five, a forgotten vote could still be counted by a candidate outside the quorum that
  readmitted the voter.

Two consequences were not obvious. A vote names the candidate's incarnation and not its address, or a candidate that
forgot its campaign could win one term twice. And replacement needs joint consensus: with remove-then-add, a stale
leader whose uncommitted configuration has two members could count itself and a restored replica as "all".

## Simulation

`python -m tests.simulation.coordinator_faults FIRST_SEED COUNT` applies 25 random faults per seed, at about 70 ms a
seed, and checks that views and acknowledged cuts form one history and that progress resumes. It found no wrong
history, and two failures of progress:

- 8 of 4,000 seeds: a delayed heartbeat of a dead driver or node made the leader reject its successor. A rejection
  now needs a round trip that began after the successor appeared.
- 1 of 4,500 seeds: every replica rebooted while the leader was replacing itself. It had the longest log but was not
  in its own configuration, so nobody could be elected. It may now campaign until the change commits.

After both fixes, 12,000 new seeds passed. The tests plant four bugs, and the checks catch each: voting without catching up, acknowledging before the sync,
accepting a cut of an old epoch, and releasing a shard before its repair. The second went unnoticed for 200 seeds
until the schedule gained a power loss during slow syncs.

Real processes showed what the simulation had excused: when all three replicas were replaced between two heartbeats,
the driver lost the cluster. The leader now announces a new address at once.
