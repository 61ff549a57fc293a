# Review of the batch clusters

Slurm 22.05 with four `slurmd` daemons on one loaded machine, and a wall time of one minute unless stated. PBS ran on stubs only. The
parameters were compared with NCAR's `ncar-jobqueue.yaml` and dask-jobqueue's manual. The work changed no older test's expectation.

## Found and fixed

| Fault | How it showed | Fix |
| --- | --- | --- |
| Each drain counted as two failures | Tasks of 28 s on three staggered jobs raised "could not commit", with three healthy members | A drain's epochs count as planned, like a join |
| A task that read another job's memory on its host restarted in every epoch | Two of three tasks started twice after one join | Each job is its own memory domain, so jobs on one host copy as separate hosts do |
| Tasks longer than a generation of jobs ran forever | Tasks of 70 s | The waiting call raises after two generations without a finished task |
| With two jobs and a slow queue, one was cancelled before the wall time | Nothing commits then, so the warning to write the results could not be followed | Only if the scheduler's reason names a limit or resources |
| A hanging `squeue` held each step of the controller for 120 s | Reading | The listing runs in a thread |
| A job whose `sbatch` timed out after its acceptance was never drained or cancelled | Scripted scheduler | It is adopted when it joins |
| Replacements that took over 10 minutes to fail were submitted forever | Scripted scheduler | Failures also count since the last join |
| A requeued job was cancelled after 10 minutes; a job that had lost one of its nodes was kept | Scripted scheduler | Queued again; replaced |
| A killed controller left its jobs, without a message | Real Slurm | The parent logs it and closes the cluster |
| An epilogue hid the nodes' exit status, and SIGTERM ended its script at once | bash | `trap`, and `exit` with that status |
| `SBATCH_ACCOUNT` overrode `account=`; `${USER}` stayed in `log_directory` | Reading | Such variables are removed; expanded |
| `connect` before `scale` raised | | The client attaches on first use. Submitting jobs in `connect` would spend allocation unasked |
| Two processes could both take an expired lease, and a paused owner renewed and removed its successor's | Reading | One file per owner, and an owner without its file kills its servers |
| A host with locks and one without did not exclude each other | Errors injected into one launcher | A lock's holder keeps a lease too |
| The lower `disk_limit` in RAM also applied to `LocalCluster` | Against release 0.4 | Only in a batch job |

## Tried without a finding

- The main job, repeated and verified for 140 s across three replacements of all jobs: no eviction.
- The shard map doubles once: 16 shards, then 32 through every later generation, staggered or not.
- SIGKILL for a leaving job, and for a receiving one, during the drain of 512 MiB: the sum is right. In the second case `scale` raises.
- `adapt` grew from two jobs to four and shrank once.
- `job_generations.py` gave ratios of 1.20 and 1.17. Its loop took 28.4 s with a memory domain per job, and 28.9 s with one per host.
- A program inside a job of its own, with `SBATCH_PARTITION` and `SBATCH_WAIT` set, connected before it scaled and read NetCDF.

## Left

- After a replacement the median step is 11 to 13% slower, probably because of the doubled shard map. That is most of the ratio above.
- Waiting for a long task before a drain does not lengthen the time that tasks get. The replacement ages meanwhile, so that time
  stays the wall time minus the lead. A later submission would put the arrays at risk.
- A drain waits 10 s for a commit while a long task runs. With a wall time of one minute, that is the whole margin.
- One job on a second host has to hold a copy of everything, so many small jobs on two hosts can have little capacity.
- A preempted job whose nodes drain and exit with status 0 is replaced only if the scheduler reports the preemption.
