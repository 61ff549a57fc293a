# Automatic checkpoints

**Problem.** The end of a batch job lost every array, also the published ones. A checkpoint is a launch, and a cluster has one driver.

## Who writes

| Option | Verdict |
| --- | --- |
| The controller, as a second driver | The coordinators admit one driver. A second would need its own epochs, cuts and memory accounting |
| A thread of the client alone | A launch holds the session's lock. After `publish(); long_launch()`, the result would wait for hours |
| `publish` alone | A value that is published within the interval would never be written from an idle notebook |
| Both, and a standby process while no client is attached | Chosen. All three write through one class |

A value that is published within the interval, and followed at once by a launch of several intervals, used to wait for that launch.

| Option during a launch | Verdict |
| --- | --- |
| Tasks behind the launch | Nodes admit tasks in program order, so they start when the launch ends |
| A new epoch that begins with the checkpoint, like a [refill](refill.md) | Scales with the nodes, but repeats the tasks of a launch with effects. Not built |
| The client reads the committed blocks and writes them | Chosen. It needs no executor and no lock. It shares the unchanged names unread, and is limited by the client's link |

The client's write does not restart the interval. Otherwise a loop of launches slightly shorter than it would never write by tasks, or prune.

- The thread must not receive the program's errors. It waits for the commit without rolling back, and gives up if a failure is pending. Only
  near the deadline does it roll back, and it then leaves the error for the program's next call.
- The checkpoint's launches have their own fault history, because a fault there would release the arrays of the program's latest fault.

[The second design](checkpoint-obligations.md) has the standby, the ends of a cluster and the failures.

## What has changed

A digest of each published description is compared with a record in the store. Version serials are random per client, so they do not repeat
after a restore, as version ids do. The record also says that a cluster has resumed. Without it, a second client would take a cluster whose names
were all unpublished for a fresh one. A wrong inequality costs one incremental checkpoint.

A marker object says which checkpoints are automatic. The manifest names its writer too, because a fence must be atomic with the manifest.

## After a loss

At first, every name whose digest equalled the recorded one was published again as a reference, on the guess that this does no harm. It
[freed intact durable copies](../bugs/checkpoint-replaced-intact-names.md). Now lost blocks are [refilled](refill.md), and only a name that a read shows to be lost is resumed.

## Measurements

Slurm 22.05 with four `slurmd` daemons on one machine at a load average of 40 to 80, and a Jupyter kernel. One run each.

| Case | Result |
| --- | --- |
| `reorder slurm` on 4 nodes reaches its limit of one minute during a launch of 500 s. A published array of 128 MiB is in no checkpoint | The launch is cancelled about 10 s before the limit, and the array is written |
| The next cell after Slurm's `TIMEOUT` | Raises after 0.4 s, and names the checkpoint |
| Resuming on 3 nodes | `connect` takes 2.4 s, including the start of the cluster, and reads 0 bytes. The value is the last published one |
| `scancel --signal=KILL`, with `checkpoint_interval=5` | 8.8 s of results are lost, which is more than the interval. The previous write had taken about 3 s, and the limit of 10% had postponed the next |
| `LocalCluster(3)` with `checkpoint_interval=0`, publishing 32 MiB in each of 321 steps | 13 checkpoints take 8.9% of the time |
| `SlurmCluster`: four jobs expire while the partition is down; three resume | No value is lost whose `publish` had returned (`tests/integration/test_hpc_guide.py`) |
