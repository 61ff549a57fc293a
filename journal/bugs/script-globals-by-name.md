# globals() lacked the script's variables

**Found by.** client test.

**Symptom.** `globals().get` returned its default (`notebook_function_misses_global_looked_up_by_name`).

**Cause.** Only globals in the bytecode were sent for `__main__`.

**Fix.** Such a function gets the globals that its strings name and all numbers. The others are placeholders whose use
raises.

**Failed attempts.** None.

**Cost.** Its retry adopts no tile once the script has gained a global.

**Test.** `tests/integration/test_object_graph.py`.
