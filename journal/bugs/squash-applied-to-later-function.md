# An earlier error made an executor stale in the middle of a task

- **Found by:** reading the code, in the search for the cause of a false `UnrepeatableResultError`.
- **Symptom:** After a caught error, a task that ran several recomputed functions was refused by an executor that had run no task yet.
  A forwarded pass was then withdrawn, and each function ran again for every consumer.
- **Cause:** A request tells the executor which launches have been discarded. That was evaluated again before each function
  of the task, and the first function then counted as one of the discarded launches.
- **Fix:** The functions of a task get its request without `squashed_sequence`.
- **Cost:** None.
- **Test:** `tests/integration/test_recomputed_results.py::test_first_task_of_an_executor_runs_several_functions_after_an_error`.
