# One host that kills its executors failed a correct launch

- **Symptom:** A host that is short of memory kills each executor that grows. Its tasks failed with `ExecutorCrashError`, although
  every other host could run them. That breaks P5.
- **Cause:** The primary made all three attempts itself.
- **Options:**

  | Option | Result |
  | --- | --- |
  | Never count SIGKILL | A task that exhausts every host's memory would run forever |
  | The node gives up its shards, and a new epoch replays the launch | Not built: each segfault of a task would move a node's data twice |
  | Grant the task to another node, as for stealing | Chosen. It adds whole blocks to `WorkGrant`, and the crash to `WorkResult` |

- **Fix:** Each further attempt goes to the host, and then the node, on which the task has crashed least. The third crash is the fault,
  provided that two hosts were tried. A SIGKILL does not replace another cause, so the fault names the tile that really crashed. A crashed
  probe adopts nothing. Executors have `oom_score_adj` 1000, so the kernel prefers them to the node.
- **Failed attempt:** The first version sent no payloads. In 41 of 600 seeds of the new scenario `killed_executors`, the receiver had
  replaced its payloads since the dispatch, and returned the task until it had failed 12 times at home. A grant now carries them after the
  second crash; the first does not, because a function can capture hundreds of megabytes. 3,000 seeds then passed.
- **Second failure:** In one later seed, two hosts killed executors one after the other, and the third attempt returned to the second of them.
  An attempt now avoids the host of the previous one, and a task that has only been killed gets six attempts.
- **Side effects:** Such a call is never preempted, so a moved task waited for a later item on each host: beside items of 12 s, a crash of item 0
  was raised after 25 s instead of 1.8 s. It now moves only after a SIGKILL. A receiver that returns the task when it is busy was not built,
  because a busy cluster would then blame a correct task again.
- **Changed test:** `test_third_crash_is_a_fault` now answers the grant of the second attempt.
- **Left:** The host keeps its shards, so each of its tasks costs one failed attempt.
- **Tests:** `tests/faults/test_killed_executors.py`, and the simulator's scenario.
