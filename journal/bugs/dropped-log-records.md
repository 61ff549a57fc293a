# A task's `logger.info` appeared nowhere

**Found by.** Programs that compare `ro.map` with the list comprehension.

**Symptom.** After `basicConfig(level=INFO)` the messages were missing, and the client's log file got no record of any level. They appeared once a task had called `logging.info`.

**Cause.** Levels travel, but an executor has no handler, and a handler that a task added to the root stayed.

**Fix.** The executor's `logging.lastResort` sends each record with the task's output, and the client passes it to its own logger. The root's handlers are restored after a task.

**Failed attempts.** A handler on the executor's root was rejected before it was built: a record would reach a file twice if a setup adds a handler in both processes.
The first version turned NumPy's numbers into strings, and ignored the client's levels for a function that does not name `logging`.

**Cost.** A record takes about 500 bytes. Those of a library that has a `NullHandler` are still not forwarded.

**Test.** `test_log_records_of_tasks_reach_the_handlers_of_the_client`.
