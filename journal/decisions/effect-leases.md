# Stopping the effects of an evicted node

## Problem

A node was paused during a task with `side_effects=True`, and evicted. The launch ran again elsewhere, a later launch
overwrote its file and committed, and then the node resumed and finished the old task over that file.

## Options

| Option | Result |
| --- | --- |
| The node kills its tasks when it learns of its eviction | That was the behavior. The executor resumes at the same moment as the node, and wins |
| The executor checks a lease in an audit hook and on SIGCONT | Not built: compiled libraries such as HDF5 write without an audit event, and a partition sends no signal |
| A kill timer in the executor, renewed by a thread | Not built: a task that holds the GIL for longer than the lease would be killed on a healthy node |
| A watchdog process that sends the kill | Not built: a suspension by Slurm or a container freeze stops it too, and it then races with the executor |
| Stop the executor instead of killing it | Not built: the SIGCONT that resumes the node resumes it too |
| **A guard process with a kill timer, whose death signals the executors through a pipe** | Chosen. No process has to be scheduled, the executor needs no code, and a task costs one `open` and four `fcntl` calls |

The pipe's `F_SETSIG` is SIGKILL, which acts on stopped processes. The guard exists only while tasks with effects run.

## Processes that a task starts

The signal goes to a process group, which each unconfined executor leads, so it reaches a task's descendants however they were started.
Wrapping `subprocess` and `os.fork` would have missed `os.system` and compiled code, and a cgroup needs a delegation that batch
systems rarely give. The supervisor signals those groups with their node's, and kills one whose node has died, because the pipe
ends with the node. A process that calls `setsid` escapes.

## The lease

It counts from the time at which the node *sent* its heartbeat. Counted from the answer's arrival, a resumed node would
renew it from an answer that had waited in its socket.

Its length is the leader's present failure timeout, so an eviction for silence comes after its end and adds no wait. An
earlier eviction (a reported node, a broken link) sends the driver the remaining time, and only launches with effects wait.
A node whose process has exited needs no wait, which keeps T8. A fixed lease of 10 s would have spared tasks during a
long election, but added 6 s to every silent loss under a writer.

## Limits

- A loss of the quorum for longer than the lease kills running tasks with effects. They run again, and that is not counted as a crash.
- A new leader assumes that its predecessor granted the base timeout. Under overload that may have been up to five times
  as much. Assuming the maximum would stall writers for 20 s after each loss of the leader's host.
- A deposed leader can grant leases for up to an election timeout after its successor has started.

# Related statements

| Defect | Choice | Rejected |
| --- | --- | --- |
| A wait without a quorum said that the call had no effect | It says that nothing was rolled back | Undoing the call: its cut may already be in the log of a majority |
| `cancel()` took effect after it had raised | It withdraws the cancellation, or completes it if it has happened | Documenting it, as before: a later call then raised for no visible reason |
| `fault.arrays` lost an array that another object held | The fault watches the live arrays, and revives one when it is dropped. This also removes a garbage collection of up to 90 ms per deferred error | Pinning them all, which hides their drops from the next fault ([audit](../measurements/audit-of-recomputation.md)). Guessing from variable names which array was rebound |
| `get_fault()` returned an older fault | It raises if the error being handled, or a notebook's last one, is newer and has none | Raising after a `NameError` too: one typing mistake would hide the fault |

## A refusal is no proof of exit

The first version ended a lease when the node refused a connection, so that a crash cost effects no wait. The audit put a firewall that
answers with resets in front of a running node: the replay and the next launch finished in 0.4 s, and the old task overwrote their file 2 s
later. User effects now wait out the lease unless the address is a loopback one (5.5 s in that case, and the right file). File writers still
do not wait, because a late task changes only its staging area or writes the same bytes, and the main job ends in a writer.
