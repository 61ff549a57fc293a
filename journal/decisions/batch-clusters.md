# Clusters in batch jobs

## Problem

On an HPC site the routine failure is the end of a job. `reorder slurm` puts the coordinators and all copies into one job, so its wall time
lost everything, a durable sync reported success on disks that were about to be erased, and the next operation waited 30 s for
coordinators that could not return. Nothing submitted jobs, and many sites run PBS.

## Submission: own code, not PSI/J

PSI/J (psij-python) was judged by reading its Slurm and PBS executors. It was not run.

| Need | PSI/J, in the versions read |
| --- | --- |
| Why a job is queued | Its Slurm executor keeps a reason only for a failed job, and replaces it with its own text |
| Any reason that a site can give | It asserts that `squeue` prints three words and that the reason is in its table. `ReqNodeNotAvail, Reserved for maintenance` is neither |
| The time left | Not in a job's status |
| PBS without job history | It always passes `-x`, and checks the exit status of the whole listing |
| `job_script()`, with dask-jobqueue's prologue and skipped directives | It renders its own template, around its own launcher |

Each of these would need a subclass that replaces the part which we would have used. The three commands for two schedulers take
about 250 lines. dask-jobqueue needs `distributed`, and gave only the parameter names. PSI/J is worth another look for LSF or Flux.

`qstat -f` is parsed as text, which needs no release with `-F json`. The states, messages and exit statuses are from OpenPBS's manual
pages and from `qstat.c`, where the message about missing history comes with exit status 0.

## The controller is a process

| Option | Verdict |
| --- | --- |
| A thread of the notebook | A cell that holds the GIL delays a drain past the wall time, and nothing cancels queued jobs after SIGKILL |
| The leading coordinator | Blocking commands do not belong in a replicated state machine |
| A process that owns the coordinators and polls its parent | Chosen. `death_timeout` in the nodes covers its own death |

It writes the table of jobs beside the connection file, so any client, and the dashboard, can give the scheduler's reason.

## Replacement

Staggering lifetimes, as Dask users do, would start three epochs per job, and each can restart running tasks. Instead the
replacements are submitted early and together, and the old jobs drain in one step. Only when the replacements cannot start, as under a
limit on running jobs, do half of the jobs leave first.

`benchmarks/job_generations.py`: a stencil over 256 MiB on two jobs of two cores, with a wall time of one minute against one hour. Slurm
22.05 on one machine of 32 cores, whose load average was 31 to 70.

| Method | Expiring | Lasting | Ratio |
| --- | --- | --- | --- |
| Alternately, three generations replaced | 121.9, 122.2, 125.3 s | 127.4, 97.1, 107.3 s | 0.96, 1.26, 1.17 |
| At the same time on two Slurm controllers, five generations replaced | 201.8 s | 186.6 s | 1.08 |

The load changed between the alternating runs. The longest step took 1.6 s, against 0.2 s in the median. A third run beside the last pair, on
lasting jobs that had been scaled to four and back, took 195.8 s. So about 5 of the 8 points come from the shard map, which doubles while old
and new jobs overlap and never shrinks. Giving a draining node's shards to the node that replaces it would remove that.

## Wrong guesses

- `ClusterStatus.replica_count` is 0 before the first epoch, so the first version did not wait for any node.
- The nodes' metrics are up to a second old. A scale-down right after a sync passed the check, and failed only in the drain, after 12 s.
- A job that failed before joining was never replaced, to avoid a loop on a bad script. One broken host would then have shrunk a working
  cluster. The rule is now whether any job has joined.
- Under a limit of two running jobs, cancelling only when both were overdue let the second run into its wall time.

## Storage without locks

Ignoring the error of `lockf` would let a job remove the temporary directory of another job on its host, and let two hosts share a data
directory. Refusing a directory that another host had used would need a manual step after each wall time. So the owner records its process,
and renews a lease file for other hosts. The errors were injected into `fcntl`; no such file system was available.
