# A launch of long tasks seemed to stand still (partly open)

- **Found by:** A test of a Slurm cluster with tasks of 23 s and a wall time of 60 s.
- **Symptom:** In about one run of three, the launch was cancelled because no task had finished during two replacements of the jobs, although tasks did.
- **Cause:** A task that finishes across an epoch is reported only once a probe has compared its inputs. That probe had the priority of its block, so it waited for every earlier block
  that the node had taken over, until the next epoch.
- **Fix:** A node reports at once that such a task has finished, which counts as progress. The probes of a replay start before all other tasks.
- **Failed attempts:** See [the first fix](batch-jobs-not-replaced.md). The priority of probes alone still failed in three of six runs. A trace showed why: a probe
  needs an executor, and a node with one executor has started a long task by the time that the results of its new shards arrive.
- **Cost:** A launch whose finished results are lost at every replacement is no longer cancelled. Each join or drain still restarts the running tasks of the shards that move.
- **Test:** `test_block_that_finishes_across_an_epoch_is_reported_before_an_earlier_one_starts` in `tests/unit/test_node_scheduler.py`.

Still open: two of four runs raise after both changes. In traces, an epoch comes every 10 to 25 s, a task takes 26 s or more, and each join and drain stops the running tasks of
the shards that move (`tests/known_issues/test_moved_tasks.py`). Those traces could not show whether finished results are lost too. Letting such a task finish would idle
the new primary of its shard for as long. There was no time to build that.
