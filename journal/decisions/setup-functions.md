# Setup functions

**Problem.** Some state of the client cannot be found by any comparison: a registry of a platform package, state in compiled code, the
inside of a handle. Five expected failures showed it. Each added detector had covered one more case and left a silent default for the rest.
That state is now outside the contract, and `Client.register_setup` creates it in every process.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are setups kept? | In the `Environment` of each launch that can fail, at most 1 MiB each. Reuse keys, predictions and recorded calls already cover it, and a late node needs no protocol | A table on the nodes or coordinators: it needs versions for program order, and may hold credentials |
| How do earlier launches avoid them? | The call syncs. An executor with other setups is replaced. A task that recomputes an earlier result starts with that result's setups, and adds the later ones after its operands | Undoing a setup, which needs the detection that is missing |
| Confinement | A new executor runs its setups, and then loads the filter | Running them confined: one `mkdir` would kill the executor, and make every launch one with effects |
| A writable descriptor that a setup leaves | A function that is not stateless stops as at any effect, because the filter allows writes to open descriptors | Ignoring it: a discarded task would write to the log |
| The package comparison | Its new interpreter runs the setups too | A plain import: a handle that the setup made would raise, and a value that the program resets to its default would not be sent |
| What does a setup see? | Its own globals, the environment variables and the directory | The program's changes to packages too: the usual reason for a setup is a change that cannot be sent, which would then refuse the setup |
| Library options that it sets | They are undone in the executor, since each launch sends its differences from the defaults | Keeping them: a later reset in the client would be lost |
| The user's globals that it assigns | Picklable ones travel as usual. Others pickle as a reference to the executor's own | |

A launch that cannot fail carries no setups and runs in any executor of its epoch, so arithmetic pays nothing and never raises a setup's error.

**Wrong guess.** Clearing the caches that tasks have filled also removed the entry that a setup had configured. The entries that exist after a
setup are now written back. That is not possible for a cached function with closure variables.

**Costs.** A setup runs again in each replacement executor and each comparison's interpreter. A consumer of a result that is computed again
with other setups needs up to two new executors per task. If a task needs the later setups first, it raises `UnrepeatableResultError`.

**Tests that now state the contract,** each with the default in tasks and then the remedy: `test_unnamed_state_of_a_platform_package_reaches_tasks`,
`test_a_changed_cached_object_of_a_package_reaches_tasks`, `test_a_change_of_an_unpicklable_object_of_a_package_reaches_tasks` and
`test_a_successful_launch_leaves_no_change_in_numpy`. [The review](../measurements/review-of-function-state.md) has later corrections.

## What changes after a setup

A setup's wrapper was applied twice, and a function that it had registered kept old globals ([the bugs](../bugs/state-after-setup.md)).

| Question | Chosen | Rejected |
| --- | --- | --- |
| What has a setup assigned? | The client copies the namespaces of installed modules and classes around the call, and keeps the user's code among the differences. A launch that reaches it sends the client's copy if that has a pickle, and otherwise tasks use the executor's | Always sending it: a wrapper that holds a connection refuses every launch. Never sending it, which was built first: the executors' copies drew the same random numbers, kept the changes of tasks, and missed changes to objects that the setup had created |
| What does the name of a replaced function mean in a pickle? | The original, which the executor saves before the setup runs, or right after the setup has imported its module | Only omitting the setup's wrapper: a second wrapper, a restored function and `from pandas import read_csv` still reached the executor's wrapper by name |
| A variable of registered code changes | Each launch sends the variables that differ from the state after the setup, and its tasks assign them | Raising: most setups read their globals only once, so ordinary programs would fail. Registering again: the executors would run the setup with other values than the client did |

A value of over 1 MiB is compared by identity, so that a table which a setup has loaded is not hashed at each launch.
